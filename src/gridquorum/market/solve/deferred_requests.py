"""A request for a solve is never refused. Beyond its sender's allowance, it waits for idle time.

All deferred requests share one solve, and any other solve of a whole day serves them too. Since the wait
begins when a solve ends, no number of senders can keep solves open all the time, however long each lasts.
journal/solve-requests.md has the alternatives.
"""

from enum import IntEnum
from typing import Final

from msgspec.structs import replace

from gridquorum.protocol.encoding import Record

ROUTINE_IDLE_MS: Final = 45_000
# A limit waits only as long as the last solve took, and at most this.
MAX_LIMIT_IDLE_MS: Final = 10_000
# A solve must end before the quarter-hour to bind the next interval, so no request waits past this lead.
BOUNDARY_LEAD_MS: Final = 15_000


class Priority(IntEnum):
    ROUTINE = 0
    # A feeder's restriction, or any request of a grid connection.
    LIMIT = 1


class DeferredRequests(Record, frozen=True):
    # The highest among them; None if there are none.
    priority: Priority | None = None
    # The start and the end of the last solve that was no correction; None while one is open, but a repeat.
    last_solve_ms: tuple[int, int] | None = (0, 0)

    def add_request(self, priority: Priority) -> "DeferredRequests":
        return replace(self, priority=max(priority, self.priority or priority))

    def record_solve_start(self, is_repeat: bool = False) -> "DeferredRequests":
        """A repeat counts as idle time, since it may only be waiting for a slow site."""
        return DeferredRequests(None, self.last_solve_ms if is_repeat else None)

    def record_solve_end(self, start_ms: int, end_ms: int) -> "DeferredRequests":
        has_waited = self.priority is not None and self.last_solve_ms is not None
        return self if has_waited else replace(self, last_solve_ms=(start_ms, end_ms))

    def get_due_ms(self, boundary_ms: int) -> int | None:
        """`boundary_ms` is the start of the last plan's first interval."""
        if self.priority is None or self.last_solve_ms is None:
            return None
        start_ms, end_ms = self.last_solve_ms
        is_limit = self.priority == Priority.LIMIT
        due_ms = end_ms + (min(end_ms - start_ms, MAX_LIMIT_IDLE_MS) if is_limit else ROUTINE_IDLE_MS)
        last_start_ms = boundary_ms - BOUNDARY_LEAD_MS
        return min(due_ms, last_start_ms) if end_ms < last_start_ms else due_ms
