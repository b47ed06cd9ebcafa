"""Exact integer division of energy and money, and arrays stored as immutable bytes."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from gridquorum.protocol.units import Int64Array

PPM: Final = 1_000_000


def divide_in_proportion(total: int, weights: Sequence[int]) -> list[int]:
    """Return shares that sum to `total`, each within 1 of exact. Equal shares if all `weights` are 0."""
    if not any(weights):
        weights = [1] * len(weights)
    weight_sum = sum(weights)
    shares = []
    cumulative_weight = allocated = 0
    for weight in weights:
        cumulative_weight += weight
        shares.append(total * cumulative_weight // weight_sum - allocated)
        allocated += shares[-1]
    return shares


def clip_magnitude(value: int, limit: int) -> int:
    return max(-limit, min(value, limit))


def pack_array(array: Int64Array) -> bytes:
    return array.astype("<i8", copy=False).tobytes()


def unpack_array(data: bytes, *row_shape: int) -> Int64Array:
    """Return a read-only view whose first dimension follows from the length of `data`."""
    return np.frombuffer(data, "<i8").reshape(-1, *row_shape)


def pack_zeros(count: int) -> bytes:
    return bytes(8 * count)
