"""Simulated time, and the comparison of two machines' monotonic clocks."""

import math

from gridquorum.network.clock import SystemClock


class SimulatedClock(SystemClock):
    """Runs at wall-clock speed. Raising `offset_ms` skips time, and `max_time_ms` stops it."""

    def __init__(self) -> None:
        self.offset_ms, self.max_time_ms = 0.0, math.inf

    def get_time_ms(self) -> int:
        return math.floor(min(self.get_monotonic_ms() + self.offset_ms, self.max_time_ms))

    def set_time(self, time_ms: int) -> None:
        self.offset_ms = time_ms - self.get_monotonic_ms()


class SkewEstimate:
    """Bounds how far a remote monotonic clock is ahead of the local one."""

    def __init__(self) -> None:
        self._lower_ms, self._upper_ms = -math.inf, math.inf

    @property
    def skew_ms(self) -> float:
        # Processes of one machine share a clock, so for them this is exact.
        if self._lower_ms <= 0 <= self._upper_ms:
            return 0.0
        return (self._lower_ms + self._upper_ms) / 2

    def add_sample(self, sent_ms: float, remote_ms: float, received_ms: float) -> None:
        """The remote clock read `remote_ms` between the local times `sent_ms` and `received_ms`."""
        lower_ms, upper_ms = remote_ms - received_ms, remote_ms - sent_ms
        if lower_ms > self._upper_ms or upper_ms < self._lower_ms:  # The clocks have drifted apart.
            self._lower_ms, self._upper_ms = lower_ms, upper_ms
        else:
            self._lower_ms, self._upper_ms = max(self._lower_ms, lower_ms), min(self._upper_ms, upper_ms)
