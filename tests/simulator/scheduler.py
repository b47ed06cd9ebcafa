"""Virtual time: an event queue, and each host's clock on top of it."""

from concurrent.futures import Future
from heapq import heappop, heappush
from itertools import count


class Scheduler:
    def __init__(self, start_time_ms):
        self.now_ms = 0.0
        # The true wall clock is now_ms plus this offset, which a clock jump increases.
        self.time_offset_ms = start_time_ms
        self.event_count = 0
        self._events = []
        self._sequence = count()

    @property
    def time_ms(self):
        return int(self.now_ms + self.time_offset_ms)

    def call_at(self, due_ms, callback, *arguments):
        heappush(self._events, (due_ms, next(self._sequence), callback, arguments))

    def call_later(self, delay_ms, callback, *arguments):
        self.call_at(self.now_ms + delay_ms, callback, *arguments)

    def run_for(self, duration_ms):
        end_ms, events = self.now_ms + duration_ms, self._events
        while events and events[0][0] <= end_ms:
            self.now_ms, _, callback, arguments = heappop(events)
            self.event_count += 1
            callback(*arguments)
        self.now_ms = end_ms

    def run_until(self, predicate, timeout_ms, poll_interval_ms=20.0):
        """Return whether the predicate held within timeout_ms."""
        deadline_ms = self.now_ms + timeout_ms
        while not predicate():
            if self.now_ms >= deadline_ms:
                return False
            self.run_for(poll_interval_ms)
        return True


class VirtualClock:
    def __init__(self, scheduler, skew_ms):
        self._skew_ms = self.max_skew_ms = skew_ms
        self.monotonic_offset_ms = 0.0
        self._scheduler = scheduler

    @property
    def skew_ms(self):
        return self._skew_ms

    @skew_ms.setter
    def skew_ms(self, skew_ms):
        self._skew_ms, self.max_skew_ms = skew_ms, max(self.max_skew_ms, skew_ms)

    def get_time_ms(self):
        return self._scheduler.time_ms + self.skew_ms

    def get_monotonic_ms(self):
        return self._scheduler.now_ms + self.monotonic_offset_ms


class VirtualLoop:
    """What the real clients use of an asyncio event loop."""

    create_future = Future

    def __init__(self, scheduler):
        self._scheduler = scheduler

    def time(self):
        return self._scheduler.now_ms / 1000

    def call_soon(self, callback, *arguments):
        return self.call_later(0, callback, *arguments)

    def call_later(self, delay_s, callback, *arguments):
        handle = Future()
        self._scheduler.call_later(1000 * delay_s, lambda: handle.cancelled() or callback(*arguments))
        return handle
