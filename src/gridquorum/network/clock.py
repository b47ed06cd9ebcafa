"""The injected clock."""

import time
from typing import Protocol


class Clock(Protocol):
    def get_time_ms(self) -> int:
        """Return Unix time, which a simulation may advance in jumps."""

    def get_monotonic_ms(self) -> float:
        """Return a time that never jumps, for timeouts and durations."""


class SystemClock:
    def get_time_ms(self) -> int:
        return time.time_ns() // 1_000_000

    def get_monotonic_ms(self) -> float:
        return time.monotonic() * 1000
