"""A published schedule balances, stays within signed bounds, and consists of what the sites signed."""

from itertools import product

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.caps import compute_cap_w, compute_metered_range_w, widen_cap_w
from tests.promises.checker.fallback_cuts import compute_fallback_cuts_w
from tests.promises.checker.offers import compute_offered_range_w, is_within_range
from tests.promises.checker.positions import list_traded_intervals

# A bid counts for 12 rounds after its own, and its site is then treated as heard for 12 more.
MAX_ROW_AGE_ROUNDS = 24
# A feeder limit of 0 holds only to the rounding of its sites' rows.
MIN_LIMIT_W = 100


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


def check_schedules(district, ledger, signed, bills, timeline, verdict):
    previous_rows, in_force_w = None, {}
    for solve in ledger.solves.values():
        if not solve.is_published:
            continue
        verdict.count("balanced")
        leaves = ledger.get_schedule_leaves(solve.last_height) or []
        rows = ledger.list_planned_rows(solve)
        if [row[:2] for row in rows] != [(site, solve.first_interval) for site in range(len(district.sites))]:
            verdict.fail("balanced", f"solve {solve.number}'s schedule was not served with a row per site")
            continue
        verdict.count("schedules with a shift", any(solve.shift))
        imbalance_w = np.abs(sum(row.power_w for row in rows) - wire.decode_vector(solve.shift)).max()
        if imbalance_w > district.tolerance_w or not (
            solve.is_amendment or decode(leaves[0])[3] == solve.shift
        ):
            verdict.fail("balanced", f"solve {solve.number} misses its target by {imbalance_w} W")
        _check_feeders(district, solve, rows, in_force_w, signed, verdict)
        fallback_cuts_w = compute_fallback_cuts_w(district, ledger, signed, solve, rows, previous_rows)
        lying_sites, _ = timeline.find_liars(solve.first_height)
        for row in rows:
            if district.is_shared_limit(row.site):
                # Its round is the last that its offer has answered.
                row = row._replace(round=0)
            previous_row = previous_rows and previous_rows[row.site]
            caps_w = []
            if row.site in lying_sites and not row.round:
                caps_w.append(compute_cap_w(district, bills, row.site, solve.terms_height))
                interval = ledger.get_header(solve.terms_height).time_ms // wire.INTERVAL_MS
                mean_w = signed.project_mean_w(district.sites[row.site].meter_key, solve, interval)
                if interval in in_force_w and mean_w is not None:
                    caps_w.append(
                        widen_cap_w(district, caps_w[0], row, in_force_w[interval][row.site], mean_w)
                    )
                if previous_row:
                    caps_w.append(compute_metered_range_w(district, bills, previous_row, solve.terms_height))
            offered_w = (
                None if row.round else compute_offered_range_w(district, ledger, signed, solve, row.site)
            )
            _check_row(solve, row, previous_row, caps_w, offered_w, fallback_cuts_w, signed, verdict)
        _check_inclusion(solve, rows, timeline.find_excused_sites(ledger, solve), verdict)
        previous_rows, power_w = wire.decode_rows(leaves), np.array([row.power_w for row in rows])
        for interval in list_traded_intervals(ledger, solve):
            in_force_w[interval] = power_w[..., interval - solve.first_interval]


def _check_feeders(district, solve, rows, in_force_w, signed, verdict):
    for feeder, market in district.feeder_limits_w:
        verdict.count("limited feeders")
        is_member = district.find_covered_sites(feeder)[:, market]
        flow_w = sum(row.power_w[market] for row in rows if is_member[row.site])
        max_draw_w, max_supply_w = signed.compute_feeder_limits_w(feeder, market, solve).clip(MIN_LIMIT_W)
        if solve.is_correction:
            # A limit that has fallen in the interval in progress may be out of reach.
            old_flow_w = in_force_w[solve.first_interval][is_member, market].sum()
            max_draw_w[0], max_supply_w[0] = max(max_draw_w[0], old_flow_w), max(max_supply_w[0], -old_flow_w)
        if (overload_w := np.maximum(flow_w - max_draw_w, -flow_w - max_supply_w).max()) > 0:
            verdict.fail("bounded", f"solve {solve.number} overloads feeder {feeder} by {overload_w} W")


def _check_row(solve, row, previous_row, caps_w, offered_w, fallback_cuts_w, signed, verdict):
    location = f"site {row.site}'s row of solve {solve.number}"
    verdict.count("bounded")
    lower_w, upper_w = signed.get_bounds_w(row.site, solve.terms_height)
    if (row.power_w < lower_w).any() or (row.power_w > upper_w).any():
        verdict.fail("bounded", f"{location} exceeds its signed bounds")
    verdict.count("signed")
    if row.round:
        expected_w = signed.get_bid_w(row.site, solve, row.round)
    else:
        expected_w = signed.compute_held_w(row, previous_row, solve.terms_height).clip(lower_w, upper_w)
        if is_within_range(row.power_w[0], offered_w):
            verdict.count("offered rows")
            expected_w[0] = row.power_w[0]
        expected_w -= fallback_cuts_w[row.site]
        if solve.is_correction:  # `check_corrections` checks that value.
            expected_w[:, 0] = row.power_w[:, 0]
            expected_w[:, 1:] *= not solve.is_amendment
    if np.array_equal(row.power_w, expected_w):
        return
    if _is_capped(row.power_w, expected_w, caps_w):
        verdict.count("capped rows")
    else:
        verdict.fail("signed", f"{location} is not its signed {'bid' if row.round else 'fallback'}")


def _is_capped(power_w, held_w, caps_w):
    """A cap expires, so each market and direction may be at one of its caps or have none."""
    return held_w is not None and all(
        any(
            np.array_equal(power_w[market], held_w[market].clip(*limits_w))
            for limits_w in product(
                (-np.inf, *(lower_w[market] for lower_w, _ in caps_w)),
                (np.inf, *(upper_w[market] for _, upper_w in caps_w)),
            )
        )
        for market in range(len(power_w))
    )


def _check_inclusion(solve, rows, excused_sites, verdict):
    honest_rows = [row for row in rows if row.site not in excused_sites]
    verdict.count("included", len(honest_rows))
    min_round = max(solve.round_count - MAX_ROW_AGE_ROUNDS, 1)
    if omitted := {row.site: row.round for row in honest_rows if row.round < min_round}:
        text = f"solve {solve.number} has {solve.round_count} rounds, and these honest sites' last: {omitted}"
        verdict.fail("included", text)
