"""Exact integer division of energy and money, and arrays stored as immutable bytes."""

from typing import Final

import numpy as np

from gridquorum.protocol.units import MARKET_COUNT, Int64Array

PPM: Final = 1_000_000
# One value for each market.
ZERO_PAIR: Final = (0,) * MARKET_COUNT


def divide_evenly(total: int, count: int) -> list[int]:
    """Return `count` shares that sum to `total`, each within 1 of exact."""
    return [total * (index + 1) // count - total * index // count for index in range(count)]


def clip_magnitude(value: int, limit: int) -> int:
    return max(-limit, min(value, limit))


def pack_array(array: Int64Array) -> bytes:
    return array.astype("<i8", copy=False).tobytes()


def unpack_array(data: bytes, *row_shape: int) -> Int64Array:
    """Return a read-only view whose first dimension follows from the length of `data`."""
    return np.frombuffer(data, "<i8").reshape(-1, *row_shape)


def pack_zeros(count: int) -> bytes:
    return bytes(8 * count)
