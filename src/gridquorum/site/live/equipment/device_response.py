"""Decides from a device's polls when it has responded to its set-point, and what it has not delivered."""

from typing import Final, NamedTuple

# A device that has not reached its set-point after this long is no longer awaited, or counted on.
RESPONSE_TIMEOUT_MS: Final = 15_000
# What a device may miss of a change, and of its set-point, since its own meter has an error too.
CHANGE_TOLERANCE_FRACTION: Final = 0.2
SET_POINT_TOLERANCE_FRACTION: Final = 0.05


class DevicePoll(NamedTuple):
    """Its powers are in the device's own direction."""

    # Monotonic.
    time_ms: float
    period_ms: float
    # The set-point that the device had before this poll.
    set_point_kw: float | None
    power_kw: float | None


class DeviceResponse:
    """Its times are monotonic. A change of up to `deadband_kw` is not awaited."""

    def __init__(self, is_upper_limit: bool, deadband_kw: float) -> None:
        self._is_upper_limit, self._deadband_kw = is_upper_limit, deadband_kw
        self._set_point_kw: float | None = None
        # The set-point and the power at its latest poll without a pending change or a shortfall.
        self._reference_kw: tuple[float, float] | None = None
        self._first_poll_ms: float | None = None
        # Since when it is no longer awaited; None while it is.
        self.end_ms: float | None = None
        # Its set-point less its power, if that exceeds the tolerance.
        self.shortfall_kw = 0.0

    def update(self, time_ms: float, set_point_kw: float, poll: DevicePoll | None) -> None:
        """A device without polls is assumed to respond at once."""
        if self._set_point_kw is None or abs(set_point_kw - self._set_point_kw) > self._deadband_kw:
            self._set_point_kw, self._first_poll_ms, self.end_ms = set_point_kw, None, None
        if poll is None:
            self.shortfall_kw, self.end_ms = 0.0, time_ms if self.end_ms is None else self.end_ms
            return
        is_settled = self.end_ms is not None and not self.shortfall_kw
        if (self._reference_kw is None or is_settled) and poll.power_kw is not None:
            # An auxiliary load is no shortfall, whenever it starts.
            self._reference_kw = poll.set_point_kw or 0.0, poll.power_kw
        self.shortfall_kw = self._compute_shortfall_kw(set_point_kw, poll.power_kw)
        is_applied = (
            poll.set_point_kw is not None and abs(poll.set_point_kw - set_point_kw) <= self._deadband_kw
        )
        if self.end_ms is not None or not is_applied:
            return
        if self._first_poll_ms is None:
            self._first_poll_ms = poll.time_ms
        if not self.shortfall_kw and poll.power_kw is not None:
            self._reference_kw = set_point_kw, poll.power_kw
        if not self.shortfall_kw or poll.time_ms - self._first_poll_ms >= RESPONSE_TIMEOUT_MS:
            self.end_ms = poll.time_ms

    def _compute_shortfall_kw(self, set_point_kw: float, power_kw: float | None) -> float:
        if (
            power_kw is None
            or self._reference_kw is None
            or (self._is_upper_limit and power_kw <= set_point_kw)
        ):
            return 0.0
        old_set_point_kw, old_power_kw = self._reference_kw
        if self._is_upper_limit:
            old_set_point_kw = min(old_set_point_kw, old_power_kw)
        change_kw, shortfall_kw = set_point_kw - old_set_point_kw, set_point_kw - power_kw
        tolerance_kw = max(self._deadband_kw, CHANGE_TOLERANCE_FRACTION * abs(change_kw))
        if self.end_ms is not None:
            tolerance_kw = max(tolerance_kw, SET_POINT_TOLERANCE_FRACTION * abs(set_point_kw))
        error_kw = min(abs(shortfall_kw), abs(change_kw - (power_kw - old_power_kw)))
        return shortfall_kw if error_kw > tolerance_kw else 0.0
