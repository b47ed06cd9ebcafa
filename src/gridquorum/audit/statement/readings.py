"""Reads a site's accepted readings from as few blocks as their pages allow."""

from collections.abc import Callable, Container, Iterable, Sequence
from typing import NamedTuple

from gridquorum.audit.statement.concurrency import gather_results, split_range
from gridquorum.audit.statement.records import AcceptedReading, BilledInterval
from gridquorum.client import VerifyingReader
from gridquorum.protocol.client_messages import HEADER_PAGE_SIZE
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading
from gridquorum.protocol.units import INTERVAL_MS


class ReadingSpan(NamedTuple):
    """The blocks from a time up to a height, whose readings have determined some energy."""

    start_ms: int
    last_height: int


class ReadingScanner:
    def __init__(self, reader: VerifyingReader) -> None:
        self._reader = reader
        self._readings_by_height: dict[int, list[AcceptedReading]] = {}
        self._cross_checked_heights: set[int] = set()
        self._times_ms: set[int] = set()
        self._latest_ms = 0

    def list_readings(self) -> list[AcceptedReading]:
        return [item for _, readings in sorted(self._readings_by_height.items()) for item in readings]

    async def read_boundaries(
        self,
        height: int,
        intervals: Sequence[BilledInterval],
        service_intervals: Container[int],
        on_progress: Callable[[float], None],
    ) -> int:
        """Read from `height` until the last of `intervals` is billed, and return the next height to read."""
        done_count = 0

        async def read_part(indexes: range) -> int:
            nonlocal done_count
            next_height = max(height, intervals[indexes.start - 1].height + 1) if indexes.start else height
            for index in indexes:
                is_serviced = intervals[index].bill.interval in service_intervals
                next_height = await self._read_interval(next_height, intervals[index], is_serviced)
                done_count += 1
                on_progress(done_count / len(intervals))
            if indexes.stop < len(intervals):
                await self.read_heights(range(next_height, intervals[indexes[-1]].height + 1))
            return next_height

        return max(await gather_results(map(read_part, split_range(range(len(intervals))))), default=height)

    async def read_backlog(self, heights: range, end_ms: int) -> None:
        """Read `heights` until the meter has reported up to `end_ms`."""
        for height in heights:
            if self._latest_ms >= end_ms:
                return
            await self.read_heights([height])

    async def read_heights(self, heights: Iterable[int], is_cross_checked: bool = False) -> None:
        """With `is_cross_checked`, ask more validators than may be Byzantine."""
        read = self._reader.collect_own_entries if is_cross_checked else self._reader.read_own_entries
        for height in heights:
            if height in (self._cross_checked_heights if is_cross_checked else self._readings_by_height):
                continue
            result = await read(height)
            rejected_indexes = {item.entry_index for item in result.proof.header.outcome.rejections}
            self._readings_by_height[height] = readings = [
                AcceptedReading(height, entry.public_key, entry.payload)
                for index, entry in result.value.items()
                if isinstance(entry.payload, Reading) and index not in rejected_indexes
            ]
            self._times_ms.update(item.reading.time_ms for item in readings)
            self._latest_ms = max([self._latest_ms, *(item.reading.time_ms for item in readings)])
            if is_cross_checked:
                self._cross_checked_heights.add(height)

    async def _read_interval(self, height: int, interval: BilledInterval, is_serviced: bool) -> int:
        """Read from `height` on, at most up to the bill, and return the next height.

        A page with a reading on both of its boundaries keeps no other, unless a meter was installed or
        removed in it. The blocks between those two are then skipped.
        """
        start_ms = interval.bill.interval * INTERVAL_MS
        end_ms, end_height = start_ms + INTERVAL_MS, max(interval.height + 1, height)
        if start_ms in self._times_ms and not is_serviced:
            if end_ms in self._times_ms:
                return height
            first_height = await self._skip_blocks(height, interval.height, end_ms - MAX_CLOCK_SKEW_MS)
            for next_height in range(first_height, end_height):
                await self.read_heights([next_height])
                if end_ms in self._times_ms:
                    return next_height + 1
        await self.read_heights(range(height, end_height))
        return end_height

    async def _skip_blocks(self, first_height: int, last_height: int, time_ms: int) -> int:
        """Return a height from `first_height` on that skips only blocks before `time_ms`."""
        # A bill follows its interval's end by a few blocks, unless another site's reading was late.
        while last_height > first_height:
            last_height = max(last_height - HEADER_PAGE_SIZE, first_height)
            page = (await self._reader.read_headers(last_height)).value
            if early_count := sum(header.context.time_ms < time_ms for header in page):
                return last_height + early_count
        return first_height
