"""Runs the work that remote ends cause within a share of the event loop's time, and fairly between them."""

import asyncio
import time
from collections.abc import Callable
from heapq import heappop, heappush
from itertools import count
from typing import Final

from gridquorum.common.bounded_map import BoundedMap
from gridquorum.common.token_bucket import TokenBucket

# Wall time beyond this for one item is a stall of the process, which no source may have to repay.
MAX_CHARGED_WALL_TIME_S: Final = 0.1
MAX_REMEMBERED_SOURCE_COUNT: Final = 1 << 16
# The resolution of the event loop's timers.
_MIN_DELAY_S: Final = 0.001

Work = Callable[[], None]


class WorkQueue:
    """Start-time fair queueing. An item's cost is known only afterwards, so none starts while there is debt.

    A source that has used little time thus waits for about one item, however many the others have queued.
    """

    def __init__(
        self, get_share: Callable[[], float], burst_s: float, measure_cpu_s: Callable[[], float]
    ) -> None:
        """After `burst_s` of work without a pause, the event loop gets a turn."""
        self._get_share, self._burst_s, self._measure_cpu_s = get_share, burst_s, measure_cpu_s
        self._budget = TokenBucket(1, burst_s)
        # A source has an entry in `_heap` exactly while it is a key of `_items`.
        self._items: dict[object, dict[object, Work]] = {}
        self._heap: list[tuple[float, float, int, object]] = []
        self._sequence = count()
        self._virtual_time_s = 0.0
        self._finish_times_s: BoundedMap[object, float] = BoundedMap(MAX_REMEMBERED_SOURCE_COUNT)
        self.is_busy = False

    def add(self, source: object, item_id: object, work: Work) -> None:
        """Never runs `work` at once. It replaces a queued item of `source` with the same `item_id`."""
        if source not in self._items:
            self._items[source] = {}
            self._push_source(source)
        self._items[source][item_id] = work
        if not self.is_busy:
            self.is_busy = True
            asyncio.get_running_loop().call_soon(self._run_items)

    def discard(self, source: object, item_id: object) -> None:
        self._items.get(source, {}).pop(item_id, None)

    def _push_source(self, source: object) -> None:
        finish_time_s = self._finish_times_s.get(source, 0.0)
        start_time_s = max(finish_time_s, self._virtual_time_s)
        heappush(self._heap, (start_time_s, finish_time_s, next(self._sequence), source))

    def _run_items(self) -> None:
        self._budget.set_limits(self._get_share(), self._burst_s)
        while self._heap and not (delay_s := self._budget.borrow(0, time.monotonic())):
            self._virtual_time_s, _, _, source = heappop(self._heap)
            if items := self._items[source]:
                self._budget.charge(cost_s := self._measure_cost_s(items.pop(next(iter(items)))))
                self._finish_times_s.put(source, self._virtual_time_s + cost_s)
            if items:
                self._push_source(source)
            else:
                del self._items[source]
        self.is_busy = bool(self._heap)
        if self.is_busy:
            asyncio.get_running_loop().call_later(max(delay_s, _MIN_DELAY_S), self._run_items)

    def _measure_cost_s(self, work: Work) -> float:
        start_s, start_cpu_s = time.monotonic(), self._measure_cpu_s()
        work()
        # By wall time too: a process that gets less than the share of a core could never use up CPU time.
        wall_time_s = min(time.monotonic() - start_s, MAX_CHARGED_WALL_TIME_S)
        return max(wall_time_s, self._measure_cpu_s() - start_cpu_s)
