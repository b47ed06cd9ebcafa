"""False entries are rejected at commit, provable tampering is flagged, and no honest member is."""

import math
from bisect import bisect_right
from itertools import pairwise

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.readings import decode_reading
from tests.promises.checker.timeline import HONEST_SITE_MODES, METER_MODES

MINUTE_MS, HOUR_MS = 60_000, 3_600_000
ROUNDING_ALLOWANCE_WH = 2
# Modbus' value for a register that is not available.
UNAVAILABLE_WH = 0xFFFFFFFF
# The attacks that a site's own entries prove, and the block time within which each gets its flag.
RULE_AND_MINUTES_BY_MODE = {
    "out_of_bounds": ("out_of_bounds", 20),
    "equivocate": ("equivocation", 20),
    "meter_rollback": ("meter_rollback", 35),
    "meter_forge": ("meter_forgery", 20),
}
METER_RULES = {"meter_rollback", "meter_equivocation", "meter_forgery"}
BID_RULES = {"out_of_bounds", "non_convex", "equivocation", "bad_signature", "replay"}


def check_accepted_bids(district, history, ledger, signed, verdict):
    # The simulated sites signed these, which saves most signature checks.
    sent_digests = {record.entry_digest for record in history["BidSigned"]}
    last_rounds = {}
    for solve in ledger.solves.values():
        bounds_w = [signed.get_bounds_w(site, solve.first_height) for site in range(len(district.sites))]
        for height in range(solve.first_height + 1, (solve.last_height or len(ledger.blocks)) + 1):
            for entry, (site, number, round_number, vector, *_) in _list_accepted(
                ledger, height, wire.BID_TAG
            ):
                verdict.count("admitted")
                location = f"site {site}'s bid for round {round_number}, accepted at height {height},"
                power_w, (lower_w, upper_w) = wire.decode_vector(vector), bounds_w[site]
                if entry[:32] != district.sites[site].key:
                    verdict.fail("admitted", f"{location} has another key")
                if (power_w < lower_w).any() or (power_w > upper_w).any():
                    verdict.fail("admitted", f"{location} exceeds its signed bounds")
                if number != solve.number or round_number <= last_rounds.get((site, number), 0):
                    verdict.fail("admitted", f"{location} is a replay")
                if not (
                    wire.hash_leaf(entry) in sent_digests or district.is_entry_signed_by(entry, entry[:32])
                ):
                    verdict.fail("admitted", f"{location} has an invalid signature")
                last_rounds[site, number] = round_number


def check_accepted_readings(district, history, ledger, verdict):
    """No campaign services a meter, so each keeps its founding key and one chain of readings."""
    # The simulated meters signed these, which saves most signature checks.
    sent_digests = {record.entry_digest for record in history["EntrySent"]}
    chains = {}
    for height, block in ledger.blocks.items():
        for entry in block.list_accepted_entries():
            if (reading := decode_reading(entry, height)) is None:
                continue
            verdict.count("admitted")
            key, location = entry[:32], f"reading {reading.sequence}, accepted at height {height},"
            is_authentic = wire.hash_leaf(entry) in sent_digests or district.is_entry_signed_by(entry, key)
            if key not in district.meter_cards or not is_authentic:
                verdict.fail("admitted", f"{location} is not signed by a meter")
                continue
            chain = chains.setdefault(key, [])
            index = bisect_right(chain, reading.sequence, key=lambda item: item.sequence)
            chain.insert(index, reading)
            # One that was overtaken must lie between two others.
            pairs = list(pairwise(chain[max(index - 1, 0) : index + 2]))
            if (pairs and not index) or any(
                old.sequence == new.sequence or old.time_ms > new.time_ms for old, new in pairs
            ):
                verdict.fail("admitted", f"{location} is a replay")
            for old, new in pairs:
                if not _can_follow(district.meter_cards[key], old, new):
                    text = f"{location} moves a register from {old.registers_wh} to {new.registers_wh} Wh"
                    verdict.fail("admitted", text)


def _can_follow(card, old, new):
    """Each register, less its offset or by itself, advances within the card. No read may have failed."""
    elapsed_ms = new.time_ms - old.time_ms + np.array(card.ages_ms)
    max_wh = (
        np.repeat(card.ratings_w, 2) * elapsed_ms // HOUR_MS + card.resolutions_wh + ROUNDING_ALLOWANCE_WH
    )
    raw_wh = new.registers_wh - old.registers_wh
    steps_wh = np.array((raw_wh, raw_wh - new.offsets_wh + old.offsets_wh)) % wire.REGISTER_MODULUS
    has_failed = (raw_wh != 0) & np.isin(new.registers_wh, (0, UNAVAILABLE_WH))
    return ((steps_wh <= max_wh).any(0) & ~has_failed).all()


def check_flagged_members(ledger, timeline, verdict):
    for height, block in ledger.blocks.items():
        verdict.count("blameless")
        sites, validators = timeline.find_liars(height)
        for flag in block.header.flags:
            verdict.count("flags")
            if flag.site not in {None, *sites} or flag.validator not in {None, *validators}:
                verdict.fail("blameless", f"height {height} has {flag} against an honest member")
            elif flag.site is not None and not _is_flag_explained(flag, height, ledger, timeline):
                verdict.fail("blameless", f"height {height} has {flag} for a lie that the site did not tell")


def _is_flag_explained(flag, height, ledger, timeline):
    """A meter's flag needs a false meter. A bid's flag needs false bids in the open solve or the last one."""
    if flag.rule in METER_RULES:
        faults = timeline.list_faults(-math.inf, timeline.first_seen_ms.get(height, timeline.end_ms))
        return any(flag.site in fault.sites for fault in faults if fault.mode in METER_MODES)
    if flag.rule in BID_RULES:
        solves = [solve for solve in ledger.solves.values() if solve.first_height <= height][-2:]
        faults = [fault for solve in solves for fault in timeline.list_solve_faults(solve)]
        faults += timeline.list_faults(*[timeline.first_seen_ms.get(height, timeline.end_ms)] * 2)
        honest_modes = HONEST_SITE_MODES | METER_MODES
        return any(flag.site in fault.sites for fault in faults if fault.mode not in honest_modes)
    return True


def check_flagged_attacks(ledger, timeline, verdict):
    """Judges the attacks that lasted at least as long as their flag may take."""
    for fault in timeline.faults:
        headers = [
            header
            for height, seen_ms in timeline.first_seen_ms.items()
            if fault.start_ms <= seen_ms < fault.end_ms and (header := ledger.get_header(height))
        ]
        if fault.mode not in RULE_AND_MINUTES_BY_MODE or not (fault.sites and headers):
            continue
        rule, minute_count = RULE_AND_MINUTES_BY_MODE[fault.mode]
        if headers[-1].time_ms < (limit_ms := headers[0].time_ms + minute_count * MINUTE_MS):
            continue
        verdict.count("caught", len(fault.sites))
        flags = [flag for header in headers if header.time_ms <= limit_ms for flag in header.flags]
        if missed_sites := fault.sites - {flag.site for flag in flags if flag.rule == rule}:
            verdict.fail(
                "caught", f"sites {sorted(missed_sites)} have no `{rule}` after {minute_count} minutes"
            )


def check_forged_bids(district, ledger, verdict):
    """A solve flags only the sites that have a bid with an invalid signature in its blocks."""
    for solve in ledger.solves.values():
        heights = range(solve.first_height + 1, (solve.last_height or len(ledger.blocks)) + 1)
        blocks = [ledger.blocks[height] for height in heights]
        flags = [flag for block in blocks for flag in block.header.flags]
        flagged_sites = {flag.site for flag in flags if flag.rule == "bad_signature"}
        for site in flagged_sites:
            key = district.sites[site].key
            entries = (entry for block in blocks for entry in block.entries if entry[:32] == key)
            if all(district.is_entry_signed_by(entry, key) for entry in entries):
                verdict.fail(
                    "blameless", f"site {site} has `bad_signature` in solve {solve.number}, but forged no bid"
                )


def _list_accepted(ledger, height, tag):
    """Return each entry with its payload's fields."""
    payloads = ((entry, decode(entry[96:])) for entry in ledger.blocks[height].list_accepted_entries())
    return [(entry, payload[1:]) for entry, payload in payloads if payload[0] == tag]
