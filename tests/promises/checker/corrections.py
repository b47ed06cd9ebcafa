"""A correction answers a threat, keeps the shifts, and holds a site between its row and its meter."""

import numpy as np
from msgspec.msgpack import decode

from tests.promises.checker import wire
from tests.promises.checker.correction_shifts import check_later_shifts
from tests.promises.checker.offers import compute_offered_range_w, is_within_range
from tests.promises.checker.positions import list_traded_intervals
from tests.promises.checker.timeline import HONEST_SITE_MODES

MIN_REMAINING_MS = 5000
# The registers' resolution over a span of 4 s.
TOLERANCE_W = 2000
# Of a limit: three standard deviations of the meter noise in a generated district.
NOISE_FRACTION = 0.01


def check_corrections(district, ledger, signed, timeline, verdict):
    shifts_w, planned_shifts_w, rows_w = {}, {}, {}
    for solve in ledger.solves.values():
        rows = ledger.list_planned_rows(solve) if solve.is_published else []
        shift_w = wire.decode_vector(solve.shift)
        if solve.is_amendment:
            _check_amendment(ledger, solve, verdict)
        if solve.is_correction:
            verdict.count("corrected")
            _check_start_time(ledger, solve, verdict)
            check_later_shifts(district, ledger, solve, shifts_w, rows_w, verdict)
            _check_added_shift(district, solve, rows, signed, shifts_w, planned_shifts_w, verdict)
            _check_shift_size(district, solve, rows, signed, shifts_w, rows_w, verdict)
            if solve.first_height == solve.deadline_height:
                _check_threat(district, ledger, solve, signed, verdict)
            if solve.is_published:
                _check_relief(district, ledger, solve, signed, timeline, verdict)
            # A liar may be held within its metered range instead.
            lying_sites, _ = timeline.find_liars(solve.first_height)
            for row, in_force_w in zip(rows, rows_w.get(solve.first_interval, ()), strict=False):
                if not row.round and row.site not in lying_sites:
                    _check_held_mean(district, ledger, solve, row, in_force_w, signed, verdict)
        for interval in list_traded_intervals(ledger, solve):
            column = interval - solve.first_interval
            if column or not solve.is_correction:
                planned_shifts_w[interval] = shift_w[:, column]
            shifts_w[interval], rows_w[interval] = (
                shift_w[:, column],
                [row.power_w[:, column] for row in rows],
            )


def _check_start_time(ledger, solve, verdict):
    remaining_ms = (solve.first_interval + 1) * wire.INTERVAL_MS - ledger.get_header(
        solve.first_height
    ).time_ms
    if not MIN_REMAINING_MS <= remaining_ms <= wire.INTERVAL_MS:
        verdict.fail("corrected", f"solve {solve.number} began {remaining_ms} ms before its interval's end")


def _check_added_shift(district, solve, rows, signed, shifts_w, planned_shifts_w, verdict):
    """The first electricity shift may change by over the grid contract, or back towards the planned one.

    It may also change if a threatened feeder's rows are reversed.
    """
    old_w, planned_w = (int(item.get(solve.first_interval, [0])[0]) for item in (shifts_w, planned_shifts_w))
    if min(old_w, planned_w) <= (new_w := wire.decode_vector(solve.shift)[0, 0]) <= max(old_w, planned_w):
        return
    verdict.count("shifted corrections")
    direction, sign = (1, 1) if new_w > old_w else (0, -1)
    for index, site in enumerate(district.sites):
        if (contract_w := signed.find_contract_w(index, solve)) is not None:
            mean_w, limit_w = signed.project_mean_w(site.meter_key, solve), contract_w[direction]
            is_threatened = mean_w is None or sign * mean_w[0] > limit_w - TOLERANCE_W
            if is_threatened and abs(new_w - old_w) > limit_w:
                return
    for feeder in (feeder for feeder, market in district.feeder_limits_w if market == 0):
        mean_w = signed.project_mean_w(district.check_meter_keys[feeder], solve)
        limit_w = signed.compute_feeder_limits_w(feeder, 0, solve)[direction, 0]
        is_threatened = mean_w is None or -sign * mean_w[0] > limit_w - TOLERANCE_W
        # A failed solve has no rows.
        flow_w = sum(
            row.power_w[0, 0]
            for row in rows
            if feeder in district.list_path(district.sites[row.site].feeders[0])
        )
        if is_threatened and -sign * flow_w <= TOLERANCE_W:
            return
    verdict.fail("corrected", f"solve {solve.number} changes the shift in force from {old_w} to {new_w} W")


def _check_shift_size(district, solve, rows, signed, shifts_w, rows_w, verdict):
    """A shift may grow to what the limits' meters show beyond the sites' rows and meters, and no further."""
    interval, new_w = solve.first_interval, wire.decode_vector(solve.shift)[0, 0]
    sign = -np.sign(new_w)
    if not rows or interval not in rows_w or sign * (shifts_w[interval][0] - new_w) <= 0:
        return
    flow_w = sum_w = 0
    for index, (site, row_w) in enumerate(zip(district.sites, rows_w[interval], strict=False)):
        if (mean_w := signed.project_mean_w(site.meter_key, solve)) is None:
            return
        if signed.find_contract_w(index, solve) is None:
            # `_check_held_mean` judges a held row, which is 0 for a site that has just left.
            expected_w = (row_w[0], mean_w[0]) if rows[index].round else (rows[index].power_w[0, 0],)
            sum_w += min(sign * item for item in expected_w)
        else:
            # A retry may keep the rows in force, which sum to the shift in force.
            flow_w = max(-sign * mean_w[0], sign * (shifts_w[interval][0] - row_w[0]))
    if abs(new_w) > flow_w - sum_w + TOLERANCE_W * len(district.sites) + abs(flow_w) * NOISE_FRACTION:
        verdict.fail("corrected", f"solve {solve.number} has a shift of {new_w} W, beyond the untraded flow")


def _list_limits(district, solve, signed):
    """Each has the meter's key, the market, and the limits of what that meter counts as draw and supply."""
    limits = [
        (
            district.check_meter_keys[feeder],
            market,
            signed.compute_feeder_limits_w(feeder, market, solve)[:, 0],
        )
        for feeder, market in district.feeder_limits_w
    ]
    for index, site in enumerate(district.sites):
        if (contract_w := signed.find_contract_w(index, solve)) is not None:
            limits.append((site.meter_key, 0, contract_w[::-1]))
    return limits


def _check_threat(district, ledger, solve, signed, verdict):
    """A limit's own meter must project a mean beyond it, or be inexact and have sized an earlier relief."""
    has_relief = any(
        other.is_correction and other.is_published and other.first_interval == solve.first_interval
        for other in ledger.solves.values()
        if other.number < solve.number
    )
    for key, market, (max_draw_w, max_supply_w) in _list_limits(district, solve, signed):
        mean_w, registers = signed.project_mean_w(key, solve), slice(2 * market, 2 * market + 2)
        cards = (district.meter_cards[item] for item in signed.list_member_keys(key) or [key])
        if has_relief and any(
            max(card.resolutions_wh[registers]) > 1 or any(card.ages_ms[registers]) for card in cards
        ):
            return
        if mean_w is None or not -max_supply_w <= mean_w[market] <= max_draw_w:
            return
    verdict.fail("corrected", f"solve {solve.number} began although no limit's meter showed a threat")


def _check_relief(district, ledger, solve, signed, timeline, verdict):
    """A threatened limit's meter must end the interval within it, or else nearer to it if relief was short.

    Rows cannot show that: those of a correction that sheds nothing, or that no site can follow, keep it too.
    """
    if _is_disturbed(ledger, solve, timeline):
        return
    is_short = any(
        other.is_correction and other.failure_interval == solve.first_interval
        for other in ledger.solves.values()
    )
    # A correction may buy the excess instead.
    priced_keys = [
        site.meter_key for index, site in enumerate(district.sites) if signed.get_excess_price(index, solve)
    ]
    for key, market, (max_draw_w, max_supply_w) in _list_limits(district, solve, signed):
        means_w = signed.project_mean_w(key, solve), measure_mean_w(signed, key, solve.first_interval)
        if any(mean_w is None for mean_w in means_w) or key in priced_keys:
            continue
        old_w, new_w = (
            max(mean_w[market] - max_draw_w, -mean_w[market] - max_supply_w) for mean_w in means_w
        )
        limit_w = max_draw_w if means_w[0][market] > 0 else max_supply_w
        tolerance_w = max(TOLERANCE_W, limit_w * NOISE_FRACTION)
        if old_w <= tolerance_w:
            continue
        verdict.count("relieved limits")
        if new_w >= old_w or (new_w > tolerance_w and not is_short):
            verdict.fail(
                "corrected", f"solve {solve.number} leaves {new_w:.0f} W of an excess of {old_w:.0f} W"
            )


def measure_mean_w(signed, key, interval):
    """Return a meter's mean by market, or None without a reading at each end of `interval`."""
    if member_keys := signed.list_member_keys(key):
        means_w = [measure_mean_w(signed, item, interval) for item in member_keys]
        return None if any(item is None for item in means_w) else -sum(means_w) * [1, 0]
    energy_wh = signed.meters[key].measure_interval_wh(interval)
    return None if energy_wh is None else 4 * energy_wh


def _is_disturbed(ledger, solve, timeline):
    """Whether a site lies, or an event begins or the ledger halts, in the rest of the solve's interval."""
    end_height = next(
        (
            height
            for height in range(solve.first_height, len(ledger.blocks) + 1)
            if ledger.get_header(height).time_ms // wire.INTERVAL_MS > solve.first_interval
        ),
        len(ledger.blocks),
    )
    start_ms, end_ms = (
        timeline.first_seen_ms.get(height, timeline.end_ms) for height in (solve.first_height, end_height)
    )
    return timeline.get_healthy_since_ms(start_ms, end_ms) > start_ms or any(
        fault.sites and (fault.start_ms > start_ms or fault.mode not in HONEST_SITE_MODES)
        for fault in timeline.list_faults(start_ms, end_ms)
    )


def _check_amendment(ledger, solve, verdict):
    """In its other intervals it repeats the schedule before it, and it ends no later."""
    verdict.count("amended")
    old, new = (
        _tabulate_schedule(ledger.get_schedule_leaves(height))
        for height in (solve.first_height, solve.last_height)
    )
    if not solve.is_correction or new.pop(solve.first_interval, None) is None:
        verdict.fail("corrected", f"solve {solve.number} amends another interval than its own")
    elif changed := [interval for interval, values in new.items() if old.get(interval) != values]:
        verdict.fail("corrected", f"solve {solve.number} also changes the intervals {changed[:3]}")


def _tabulate_schedule(leaves):
    """Return by interval the prices, the shift, the rows and the premiums."""
    _, first_interval, prices, shift, _, premiums, *_ = decode(leaves[0])
    vectors = {row.site: row.power_w for row in wire.decode_rows(leaves)} | {
        "shift": wire.decode_vector(shift)
    }
    for key, data in [("prices", prices), *((f"feeder {feeder}", data) for feeder, data in premiums)]:
        vectors[key] = np.frombuffer(data, "<i8").reshape(2, wire.HORIZON)
    return {
        first_interval + column: {
            key: item[:, column].tolist() for key, item in vectors.items() if item[:, column].any()
        }
        for column in range(wire.HORIZON)
    }


def _check_held_mean(district, ledger, solve, row, in_force_w, signed, verdict):
    if (metered_w := signed.project_mean_w(district.sites[row.site].meter_key, solve)) is None:
        return
    verdict.count("held in a correction")
    lowest_w, highest_w = np.sort([in_force_w, metered_w], axis=0)
    if is_within_range(row.power_w[0], compute_offered_range_w(district, ledger, signed, solve, row.site)):
        lowest_w[0] = highest_w[0] = row.power_w[0, 0]
    if ((row.power_w[:, 0] < lowest_w - TOLERANCE_W) | (row.power_w[:, 0] > highest_w + TOLERANCE_W)).any():
        verdict.fail("corrected", f"solve {solve.number} holds site {row.site} beyond its row and its meter")
