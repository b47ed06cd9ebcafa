"""Finds a height by its header, on validators that may have moved their earliest heights."""

from collections.abc import Callable
from typing import NamedTuple

from gridquorum.client import ReadError, VerifyingReader
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.client_messages import HEADER_PAGE_SIZE


class FoundHeight(NamedTuple):
    height: int
    # Set if the height before it cannot be read, so that an earlier one may match too.
    error: ReadError | None

    def require(self) -> int:
        if self.error is not None:
            message = f"the period needs height {self.height - 1} or earlier ones: {self.error}"
            raise ReadError(message) from self.error
        return self.height


async def find_height(
    reader: VerifyingReader, tip: Header, is_reached: Callable[[Header], bool]
) -> FoundHeight:
    """Search back from `tip` for the first height at which the monotonic `is_reached` holds.

    Return that of `tip` if there is none.
    """
    low, high, step, error = 1, tip.context.height, HEADER_PAGE_SIZE, None
    while low < high and is_reached(tip):
        middle, step = max((low + high) // 2, high - step), 2 * step
        try:
            header = (await reader.read_header(middle)).value
        except ReadError as read_error:
            low, error = middle + 1, read_error
            continue
        if is_reached(header):
            high = middle
        else:
            low, error = middle + 1, None
    return FoundHeight(high, error)


async def find_time(reader: VerifyingReader, tip: Header, time_ms: int) -> FoundHeight:
    return await find_height(reader, tip, lambda header: header.context.time_ms >= time_ms)


async def has_header(reader: VerifyingReader, height: int) -> bool:
    try:
        await reader.read_header(height)
    except ReadError:
        return False
    return True
