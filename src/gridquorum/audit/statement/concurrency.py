"""Splits a long period into parts that are read concurrently.

Each bill and each row names the one before it, so one sequence of reads takes a round trip for each.
"""

import asyncio
from collections.abc import Awaitable, Iterable
from typing import Final, TypeVar

T = TypeVar("T")

MAX_PART_COUNT: Final = 16
# Finding a part's start costs about as many reads as this many intervals.
MIN_PART_INTERVAL_COUNT: Final = 24


def split_range(indexes: range) -> list[range]:
    size = max(-(-len(indexes) // MAX_PART_COUNT), MIN_PART_INTERVAL_COUNT)
    return [indexes[start : start + size] for start in range(0, len(indexes), size)]


async def gather_results(reads: Iterable[Awaitable[T]]) -> list[T]:
    """Like `asyncio.gather`, but an error cancels the other reads."""
    tasks = [asyncio.ensure_future(read) for read in reads]
    try:
        return await asyncio.gather(*tasks)
    finally:
        for task in tasks:
            task.cancel()
