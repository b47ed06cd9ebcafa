"""A published schedule balances, stays within signed bounds, and consists of what the sites signed."""

from collections import namedtuple

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire

# A bid counts for 12 rounds after its own, and its site is then treated as heard for 12 more.
MAX_ROW_AGE_ROUNDS = 24

Row = namedtuple("Row", "site first_interval round power_w")


def check_schedule_in_force(ledger, verdict):
    """Only a solve that succeeds changes it."""
    published = {solve.last_height: solve.number for solve in ledger.solves.values() if solve.is_published}
    previous = None
    for height, block in ledger.blocks.items():
        verdict.count("in_force")
        reference = block.header.schedule
        if height in published and (reference is None or reference[:2] != (published[height], height)):
            verdict.fail("in_force", f"solve {published[height]} succeeded, but is not in force")
        elif height not in published and reference != previous:
            verdict.fail("in_force", f"the schedule changed at height {height} without a successful solve")
        previous = reference
    verdict.count("failed solves", sum(solve.failure_cause is not None for solve in ledger.solves.values()))


def check_schedules(district, ledger, timeline, verdict):
    signed = _SignedEntries(district, ledger)
    previous_rows = None
    for solve in ledger.solves.values():
        if not solve.is_published:
            continue
        verdict.count("balanced")
        leaves = ledger.get_schedule_leaves(solve.last_height) or []
        rows = [Row(*fields[:3], wire.decode_vector(fields[3])) for fields in map(decode, leaves[1:])]
        if [row[:2] for row in rows] != [(site, solve.first_interval) for site in range(len(district.sites))]:
            verdict.fail("balanced", f"solve {solve.number}'s schedule was not served with a row per site")
            continue
        imbalance_w = np.abs(sum(row.power_w for row in rows) - wire.decode_vector(solve.shift)).max()
        if imbalance_w > district.tolerance_w or decode(leaves[0])[3] != solve.shift:
            verdict.fail("balanced", f"solve {solve.number} misses its target by {imbalance_w} W")
        for row in rows:
            _check_row(solve, row, previous_rows and previous_rows[row.site], signed, verdict)
        _check_inclusion(solve, rows, timeline, verdict)
        previous_rows = rows


def _check_row(solve, row, previous_row, signed, verdict):
    location = f"site {row.site}'s row of solve {solve.number}"
    verdict.count("bounded")
    lower_w, upper_w = signed.get_bounds_w(row.site, solve.first_height)
    if (row.power_w < lower_w).any() or (row.power_w > upper_w).any():
        verdict.fail("bounded", f"{location} exceeds its signed bounds")
    verdict.count("signed")
    if row.round:
        expected_w = signed.get_bid_w(row.site, solve, row.round)
    else:
        expected_w = signed.compute_held_w(row, previous_row, solve.first_height).clip(lower_w, upper_w)
    if not np.array_equal(row.power_w, expected_w):
        verdict.fail("signed", f"{location} is not its signed {'bid' if row.round else 'fallback'}")


def _check_inclusion(solve, rows, timeline, verdict):
    period_ms = [
        timeline.first_seen_ms.get(h, timeline.end_ms) for h in (solve.first_height, solve.last_height)
    ]
    excused_sites = timeline.find_excused_sites(*period_ms)
    honest_rows = [row for row in rows if row.site not in excused_sites]
    verdict.count("included", len(honest_rows))
    min_round = max(solve.round_count - MAX_ROW_AGE_ROUNDS, 1)
    if omitted := {row.site: row.round for row in honest_rows if row.round < min_round}:
        text = f"solve {solve.number} has {solve.round_count} rounds, and these honest sites' last: {omitted}"
        verdict.fail("included", text)


class _SignedEntries:
    """The entries that the ledger accepted, by tag and site. A signature is checked when it is relied on."""

    def __init__(self, district, ledger):
        self._district = district
        self._bids, self._declarations = {}, {}
        for height, block in ledger.blocks.items():
            for index, entry in enumerate(block.entries):
                tag, site, *fields = decode(entry[96:])
                if index in block.header.rejections:
                    continue
                if tag == wire.BID_TAG:
                    self._bids[site, *fields[:2]] = entry
                elif tag in (wire.FALLBACK_TAG, wire.BOUNDS_TAG):
                    self._declarations.setdefault((tag, site), []).append((height, entry))

    def get_bid_w(self, site, solve, round_number):
        entry = self._bids.get((site, solve.number, round_number))
        is_valid = entry and self._district.is_entry_signed_by(entry, site)
        return wire.decode_vector(decode(entry[96:])[4]) if is_valid else None

    def get_bounds_w(self, site, height):
        change = self._find_declaration(wire.BOUNDS_TAG, site, height)
        bounds = np.array(change[3] if change else self._district.sites[site].bounds)
        return -bounds[:, 1:], bounds[:, :1]

    def compute_held_w(self, row, previous_row, height):
        """The last schedule where it reaches, and beyond it the fallback or else its own daily repeat."""
        intervals = row.first_interval + np.arange(wire.HORIZON)
        power_w, is_covered = np.zeros_like(row.power_w), np.zeros(wire.HORIZON, bool)
        if previous_row:
            offsets = intervals - previous_row.first_interval
            power_w, is_covered = previous_row.power_w[:, offsets % wire.HORIZON], offsets < wire.HORIZON
        if fallback := self._find_declaration(wire.FALLBACK_TAG, row.site, height):
            fallback_w = wire.decode_vector(fallback[4])[:, (intervals - fallback[3]) % wire.HORIZON]
            power_w = np.where(is_covered, power_w, fallback_w)
        return power_w

    def _find_declaration(self, tag, site, max_height):
        for height, entry in reversed(self._declarations.get((tag, site), [])):
            if height <= max_height and self._district.is_entry_signed_by(entry, site):
                return decode(entry[96:])
        return None
