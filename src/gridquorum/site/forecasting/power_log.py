"""Averages reported powers over each interval."""

from typing import Final

import numpy as np

from gridquorum.protocol.units import INTERVAL_MS, FloatArray
from gridquorum.site.forecasting.load_attribution import TRACKED_INTERVAL_COUNT

# A power applies until the next report, but no longer than this.
MAX_HOLD_MS: Final = INTERVAL_MS
MIN_COVERED_FRACTION: Final = 0.5


class PowerLog:
    """The powers of one device, by market."""

    def __init__(self) -> None:
        self.latest_kw: FloatArray | None = None
        self._latest_ms = 0
        # By interval: the integral over time in kW ms, and the time that it covers.
        self._sums: dict[int, tuple[FloatArray, int]] = {}

    def add_sample(self, time_ms: int, powers_kw: FloatArray | None) -> None:
        """None begins a gap. A sample that is older than the latest one applies from that one's time."""
        if time_ms < self._latest_ms - MAX_HOLD_MS:  # The clock has stepped back.
            self._latest_ms, self._sums = time_ms, {}
        time_ms = max(time_ms, self._latest_ms)
        for interval in (self._latest_ms // INTERVAL_MS, self._latest_ms // INTERVAL_MS + 1):
            self._sums[interval] = self._sum_interval(interval, time_ms)
        first_interval = time_ms // INTERVAL_MS - TRACKED_INTERVAL_COUNT
        self._sums = {key: item for key, item in self._sums.items() if key >= first_interval}
        self.latest_kw, self._latest_ms = powers_kw, time_ms

    def compute_mean_kw(self, interval: int) -> FloatArray | None:
        """Call after `interval` has ended. Return None if the samples cover too little of it."""
        total, covered_ms = self._sum_interval(interval, (interval + 1) * INTERVAL_MS)
        return total / covered_ms if covered_ms >= MIN_COVERED_FRACTION * INTERVAL_MS else None

    def _sum_interval(self, interval: int, time_ms: int) -> tuple[FloatArray, int]:
        """Include the latest sample up to `time_ms`."""
        total, covered_ms = self._sums.get(interval, (np.zeros(1), 0))
        end_ms = min(time_ms, self._latest_ms + MAX_HOLD_MS, (interval + 1) * INTERVAL_MS)
        if self.latest_kw is None or (held_ms := end_ms - max(self._latest_ms, interval * INTERVAL_MS)) <= 0:
            return total, covered_ms
        return total + held_ms * self.latest_kw, covered_ms + held_ms
