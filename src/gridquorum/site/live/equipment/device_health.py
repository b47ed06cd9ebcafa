"""Decides from a controlled device's polls whether it follows its set-points, and is in service."""

from typing import Final

from gridquorum.site import specification as spec
from gridquorum.site.control.present_power import UPPER_LIMIT_TYPES

TOLERANCE_PER_RATING: Final = 0.1
# A difference that lasts this long is a problem. A device that has recovered waits as long.
PROBLEM_DELAY_MS: Final = 60_000
OUTAGE_DELAY_MS: Final = 300_000
# Only a set-point shows whether a device that answers obeys again, so it is tried after this long.
RETRY_DELAY_MS: Final = 3_600_000
# Within this of empty or full, a battery's own management lowers its power.
TAPER_SOC_PERCENT: Final = 10.0


def is_following(
    device: spec.Device, set_point_kw: float, power_kw: float, tolerance_kw: float, soc_percent: float | None
) -> bool:
    lowest_kw = highest_kw = set_point_kw
    if isinstance(device, UPPER_LIMIT_TYPES):
        lowest_kw = -float("inf")
    elif soc_percent is not None and soc_percent >= 100 - TAPER_SOC_PERCENT:
        lowest_kw = min(set_point_kw, 0.0)
    elif soc_percent is not None and soc_percent <= TAPER_SOC_PERCENT:
        highest_kw = max(set_point_kw, 0.0)
    return lowest_kw - tolerance_kw <= power_kw <= highest_kw + tolerance_kw


class DeviceHealth:
    """Its times are monotonic. A fault is a failed poll, or a power that does not follow the set-point."""

    def __init__(self, time_ms: float) -> None:
        # Whether the device has a fault, and since when that has been so.
        self._has_fault, self._since_ms = False, time_ms
        self._retry_ms = time_ms
        # The power at its latest lasting fault, and the duration of its earlier ones at that power.
        self._fault_power_kw: float | None = None
        self._earlier_fault_ms = 0.0

    def record_check(
        self, time_ms: float, has_fault: bool, power_kw: float | None = None, tolerance_kw: float = 0.0
    ) -> None:
        """A set-point that the device meets without a change of `power_kw` only interrupts a fault."""
        if self.has_lasting_fault(time_ms):
            if has_fault:
                self._fault_power_kw = power_kw
            else:
                self._earlier_fault_ms += time_ms - self._since_ms
        old_kw = self._fault_power_kw
        if power_kw is None or old_kw is None or abs(power_kw - old_kw) > tolerance_kw:
            self._earlier_fault_ms = 0.0
        if has_fault != self._has_fault:
            self._has_fault, self._since_ms = has_fault, time_ms

    def has_lasting_fault(self, time_ms: float) -> bool:
        return self._has_fault and time_ms - self._since_ms >= PROBLEM_DELAY_MS

    def is_outage_due(self, time_ms: float) -> bool:
        duration_ms = self._earlier_fault_ms + time_ms - self._since_ms
        return self.has_lasting_fault(time_ms) and duration_ms >= OUTAGE_DELAY_MS

    def record_outage(self, time_ms: float, is_reachable: bool) -> None:
        self._retry_ms = time_ms + is_reachable * RETRY_DELAY_MS

    def is_return_due(self, time_ms: float) -> bool:
        return not self._has_fault and time_ms >= max(self._since_ms + PROBLEM_DELAY_MS, self._retry_ms)
