"""A meter's final bills sum to its registers' advance, and divide that among the intervals as documented."""

import numpy as np

from tests.promises.checker.lines import get_prices
from tests.promises.checker.readings import ROUNDING_WH, compute_net_wh
from tests.promises.checker.wire import INTERVAL_MS

ABSENT, MEASURED, INTERPOLATED, ESTIMATED, SUBSTITUTED, REPAIRED = range(6)
# A final run also reads this many intervals after its day.
LOOKAHEAD_INTERVAL_COUNT = 7


def check_final_energy(district, meters, documents, days, has_false_meter, verdict):
    """Only a false meter causes a repair, which may move energy in any meter of its balance."""
    documents_by_interval = {document.interval: document for document in documents}
    for site, card in enumerate(district.sites):
        billed_wh, previous = np.zeros(2, np.int64), None
        for day in () if district.is_shared_limit(site) else days:
            bill, readings = day.bills[site], meters[card.meter_key].select(day.cutoff_height)
            is_repaired = any(REPAIRED in energy.qualities for energy in bill.energies)
            if (has_false_meter and is_repaired) or not meters.is_regular(card.meter_key, day.cutoff_height):
                break
            billed_wh += [sum(energy.metered_wh) + energy.late_wh for energy in bill.energies]
            steps_wh = readings.measure_steps_wh(
                district.first_interval * INTERVAL_MS, day.intervals.stop * INTERVAL_MS
            )
            if steps_wh is not None:
                verdict.count("register totals")
                if (billed_wh != (net_wh := compute_net_wh(steps_wh))).any():
                    text = f"{bill.name} brings its energy to {billed_wh} Wh"
                    verdict.fail("billed", f"{text}, but its registers have advanced by {net_wh} Wh")
            _check_intervals(card, site, readings, day, documents_by_interval, verdict)
            _check_weights(card, bill, verdict)
            _check_late_energy(site, meters[card.meter_key], previous, day, documents_by_interval, verdict)
            previous = day


def _check_intervals(card, site, readings, day, documents_by_interval, verdict):
    bill, start_ms = day.bills[site], day.intervals.start * INTERVAL_MS
    readings = readings.select(
        min_ms=start_ms, end_ms=(day.intervals.stop + LOOKAHEAD_INTERVAL_COUNT) * INTERVAL_MS + 1
    )
    rows_w = {interval: item.bills[site].scheduled_w for interval, item in documents_by_interval.items()}
    for index, interval in enumerate(day.intervals):
        metered_wh = np.array(day.get_metered_wh(site, index))
        qualities = np.array([energy.qualities[index] for energy in bill.energies])
        if (expected_wh := readings.measure_interval_wh(interval)) is not None:
            verdict.count("measured final intervals")
            # The idle register of a market without a connection may be slow.
            is_wrong = (metered_wh != expected_wh) | (qualities != MEASURED) & np.any(card.bounds, 1)
        # What precedes the day's first reading continues the previous day. The grid's prior is not its row.
        elif not card.is_grid_connection and readings and readings[0].time_ms <= interval * INTERVAL_MS:
            expected_wh = readings.estimate_interval_wh(interval, rows_w.get)
            is_substituted = qualities == SUBSTITUTED
            verdict.count("substituted intervals" if is_substituted.any() else "interpolated intervals")
            # Beyond the readings that the run has, a later one may still end the gap.
            is_open = (qualities != ESTIMATED) & (readings[-1].time_ms < (interval + 1) * INTERVAL_MS)
            is_wrong = (abs(metered_wh - expected_wh) > ROUNDING_WH) & ~is_substituted & ~is_open
            draw_wh, supply_wh = np.transpose(card.bounds) / 4
            is_wrong |= is_substituted & (metered_wh > np.maximum(draw_wh, expected_wh) + ROUNDING_WH)
            is_wrong |= is_substituted & (metered_wh < np.minimum(-supply_wh, expected_wh) - ROUNDING_WH)
        else:
            continue
        if is_wrong.any():
            text = f"{bill.name} has {metered_wh} Wh of quality {qualities} in interval {interval}"
            verdict.fail("billed", f"{text}, but its readings give {expected_wh} Wh")


def _check_weights(card, bill, verdict):
    """A member's weight is the sum of the magnitudes of its intervals' net energy, and at least 1."""
    for energy in bill.energies:
        expected_wh = 0 if card.is_grid_connection else max(sum(map(abs, energy.metered_wh)), 1)
        if energy.weight_wh != expected_wh:
            verdict.fail("billed", f"{bill.name} has a weight of {energy.weight_wh}, expected {expected_wh}")


def _check_late_energy(site, readings, previous, day, documents_by_interval, verdict):
    """It needs an estimate in the previous day, and has the mean price of the intervals since its reading."""
    end_ms, estimated = day.intervals.start * INTERVAL_MS, []
    if previous:
        known = readings.select(previous.cutoff_height, end_ms=end_ms + 1)
        first_interval = known[-1].time_ms // INTERVAL_MS if known else min(documents_by_interval)
        estimated = [documents_by_interval[item] for item in range(first_interval, day.intervals.start)]
    prices = sum(get_prices(item.summary, item.bills[site]) for item in estimated) + np.zeros(2, np.int64)
    for energy, price in zip(day.bills[site].energies, prices // max(len(estimated), 1), strict=True):
        verdict.count("late energies", bool(energy.late_wh))
        if energy.late_wh and not estimated:
            verdict.fail("billed", f"{day.bills[site].name} has late energy, but no earlier estimate")
        elif energy.late_wh and energy.late_price != price:
            verdict.fail(
                "billed", f"{day.bills[site].name} has late energy at {energy.late_price}, expected {price}"
            )
