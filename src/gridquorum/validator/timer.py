"""One step's view of time."""

from math import inf

from gridquorum.network.clock import Clock


class Timer:
    """Answers whether deadlines have passed, and remembers the earliest that has not."""

    def __init__(self, clock: Clock) -> None:
        self.now_ms = clock.get_monotonic_ms()
        self.wake_ms = inf
        self._clock = clock
        self._time_ms: int | None = None

    @property
    def time_ms(self) -> int:
        """Most steps do not need the wall clock, which takes longer to read than the rest of them."""
        if self._time_ms is None:
            self._time_ms = self._clock.get_time_ms()
        return self._time_ms

    def has_passed(self, deadline_ms: float) -> bool:
        """The deadline is on the monotonic clock."""
        if deadline_ms <= self.now_ms:
            return True
        self.request_wake(deadline_ms)
        return False

    def request_wake(self, deadline_ms: float) -> None:
        """Ask for another step no later than `deadline_ms`."""
        if deadline_ms < self.wake_ms:
            self.wake_ms = deadline_ms

    def has_time_passed(self, time_ms: int) -> bool:
        """The time is on the wall clock, like a block's."""
        return self.has_passed(self.now_ms + (time_ms - self.time_ms))
