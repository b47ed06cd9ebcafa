"""Tells a charger's slow clock from its queue, although both make its samples look old."""

from typing import Final

# Timestamps have whole seconds, and a mobile link's delay varies.
LAG_TOLERANCE_MS: Final = 5000
# A queue arrives faster than it was written, so its lag does not stay the same for this long.
MIN_SPAN_MS: Final = 4 * LAG_TOLERANCE_MS


class ClockOffset:
    def __init__(self) -> None:
        # What a charger's timestamp lacks to the agent's time.
        self.offset_ms = 0
        # The lag and the arrival of the first of the latest messages whose lags agree.
        self._first: tuple[int, int] | None = None

    def add_message(self, stated_ms: int, arrival_ms: int) -> None:
        """`stated_ms` is the time of the message's latest sample."""
        lag_ms = max(arrival_ms - stated_ms, 0)
        if self._first is None or abs(lag_ms - self._first[0]) > LAG_TOLERANCE_MS:
            self._first = lag_ms, arrival_ms
        elif arrival_ms - self._first[1] >= MIN_SPAN_MS:
            self.offset_ms = lag_ms if lag_ms > LAG_TOLERANCE_MS else 0
        # No sample is from the future, so the clock has been set.
        self.offset_ms = min(self.offset_ms, lag_ms)
