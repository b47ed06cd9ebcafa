"""Drift is accounted for exactly, and repaid by shifts of the next intervals' balance targets."""

import numpy as np

from tests.promises.checker import wire
from tests.promises.checker.readings import ROUNDING_WH

SHIFTED_INTERVAL_COUNT = 8


def check_shifts(ledger, verdict):
    for solve in ledger.solves.values():
        # A correction keeps the shifts in force, which `check_corrections` checks.
        if not solve.is_correction and wire.decode_vector(solve.shift)[:, SHIFTED_INTERVAL_COUNT:].any():
            verdict.fail("repaid", f"solve {solve.number} shifts an interval after its first eight")


def check_accounts(ledger, positions, verdict):
    """Excess draw is positive drift, which a negative shift repays once its interval is billed."""
    repaid_qwh = np.zeros(2, np.int64)
    for height, block in ledger.blocks.items():
        verdict.count("repaid")
        interval, bills_height, _ = block.header.bills or (None, None, None)
        if bills_height == height and interval in positions:
            repaid_qwh -= positions[interval].shift_w
        for expected_qwh, (drift_qwh, *parts_qwh) in zip(
            repaid_qwh, block.header.drift_accounts, strict=True
        ):
            if drift_qwh != sum(parts_qwh):
                verdict.fail("repaid", f"the drift at height {height} is not the sum of its parts")
            if parts_qwh[0] != expected_qwh:
                verdict.fail("repaid", f"height {height} has repaid {parts_qwh[0]}, expected {expected_qwh}")


def check_metered_drift(district, ledger, meters, positions, documents, verdict):
    """With each bill, the drift is the members' metered less their scheduled energy in the planned intervals.

    It counts all readings so far, also those that have missed their interval's bill.
    """
    corrected_intervals = {solve.first_interval for solve in ledger.solves.values() if solve.is_correction}
    members = {
        index: _SiteDrift(meters[site.meter_key], district.meter_cards[site.meter_key], positions, index)
        for index, site in enumerate(district.sites)
        if not site.is_grid_connection
    }
    old_error_qwh = old_tolerance_qwh = 0
    for document in documents:
        results = [item.measure(document, corrected_intervals) for item in members.values()]
        metered_qwh, tolerance_qwh, interval_counts = map(sum, zip(*results, strict=True))
        drift_qwh = np.array([account[0] for account in ledger.get_header(document.height).drift_accounts])
        rounding_qwh = 4 * ROUNDING_WH * interval_counts
        error_qwh = drift_qwh - metered_qwh
        verdict.count("metered drifts")
        if (abs(error_qwh - old_error_qwh) > tolerance_qwh + old_tolerance_qwh + rounding_qwh).any():
            text = f"the drift after {document.name} is {drift_qwh}"
            verdict.fail("repaid", f"{text}, but its meters show {metered_qwh + old_error_qwh}")
        old_error_qwh, old_tolerance_qwh = error_qwh, tolerance_qwh


class _SiteDrift:
    """Sums one site's deviations from its published rows."""

    def __init__(self, readings, card, positions, site):
        self._readings, self._ratings_w = readings, np.array(card.ratings_w)
        self._rows_w = {interval: item.published_w[site] for interval, item in positions.items()}
        # The sum of the intervals before `_next_interval`, which the readings have covered.
        self._next_interval, self._sum_qwh = None, np.zeros(2)

    def measure(self, document, corrected_intervals):
        """Return the drift by market, its tolerance, and the number of intervals that it has rounded anew."""
        if not (readings := self._readings.select(document.height)):
            return self._sum_qwh, 0, 0
        last_ms, end_ms = readings[-1].time_ms, (document.interval + 1) * wire.INTERVAL_MS
        first_interval = self._next_interval or readings[0].time_ms // wire.INTERVAL_MS
        self._next_interval = max(min(last_ms, end_ms) // wire.INTERVAL_MS, first_interval)
        intervals = range(first_interval, self._next_interval)
        self._sum_qwh = self._sum_qwh + sum(self._measure_interval(readings, item) for item in intervals)
        # The rows after the bill's interval may still change.
        unknown_ms, part_qwh = max(last_ms - end_ms, 0), 0
        if last_ms < end_ms:
            part_qwh = self._measure_interval(readings, self._next_interval)
            # Within a corrected interval, drift counts against the row's power at each time, not its mean.
            unknown_ms = last_ms % wire.INTERVAL_MS * (self._next_interval in corrected_intervals)
        return (
            self._sum_qwh + part_qwh,
            2 * self._ratings_w * unknown_ms // wire.INTERVAL_MS,
            max(len(intervals), 1),
        )

    def _measure_interval(self, readings, interval):
        """The time outside the readings follows the row, and so has no drift."""
        if interval not in self._rows_w:
            return 0
        return 4 * readings.estimate_interval_wh(interval, self._rows_w.get) - self._rows_w[interval]
