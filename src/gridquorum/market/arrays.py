"""Array types, and conversions between a site's vector and arrays of all sites."""

from collections.abc import Sequence
from typing import Any, Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.encoding import VECTOR32_SIZE, decode_power_vector, encode_power_vector
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

Mask = NDArray[np.bool_]

# An array of this many sites takes 150 KB, so that a formula's temporaries fit a core's own cache.
BLOCK_SITE_COUNT: Final = 100


def split_sites(site_count: int) -> list[slice]:
    """Return the blocks of sites over which to evaluate a formula.

    On whole arrays every operation would be a pass over main memory, which is the limit for a large
    district, and for validators that share a machine.
    """
    return [slice(start, start + BLOCK_SITE_COUNT) for start in range(0, site_count, BLOCK_SITE_COUNT)]


def stack_vectors(vectors: Sequence[bytes]) -> Int64Array:
    """Decode power vectors. Only the few whose values exceed int32 are decoded one by one."""
    low_words = b"".join([vector[:VECTOR32_SIZE] for vector in vectors])
    power_w = np.frombuffer(low_words, "<i4").astype(np.int64).reshape(-1, *VECTOR_SHAPE)
    if sum(map(len, vectors)) > len(low_words):
        for index, vector in enumerate(vectors):
            if len(vector) > VECTOR32_SIZE:
                power_w[index] = decode_power_vector(vector)
    return power_w


def split_vectors(power_w: Int64Array) -> list[bytes]:
    """The inverse of `stack_vectors`."""
    low_words = power_w.astype("<i4")
    vectors = split_rows(low_words)
    for index in np.flatnonzero((low_words != power_w).any((1, 2))).tolist():
        vectors[index] = encode_power_vector(power_w[index])
    return vectors


def split_rows(array: NDArray[Any]) -> list[bytes]:
    """Return the bytes of each site's vector."""
    rows = np.ascontiguousarray(array).reshape(len(array), -1)
    row_bytes: list[bytes] = rows.view(f"V{rows.shape[1] * rows.itemsize}").ravel().tolist()
    return row_bytes


def stack_bounds(bounds: Sequence[tuple[Bounds, Bounds]]) -> tuple[Int64Array, Int64Array]:
    """Return the lower and upper limits in W, in a shape that broadcasts against stacked vectors."""
    limits_w = np.array(
        [[(-market.max_supply_w, market.max_draw_w) for market in site] for site in bounds], np.int64
    ).reshape(-1, VECTOR_SHAPE[0], 2)
    return limits_w[:, :, :1], limits_w[:, :, 1:]


def reduce_by_site(operation: np.ufunc, values: Int64Array) -> Int64Array:
    return _reduce_groups(operation, values, MARKET_COUNT * HORIZON)


def _reduce_groups(operation: np.ufunc, values: NDArray[Any], group_size: int) -> NDArray[Any]:
    """Up to four times faster than `reduce` along so short an axis."""
    return operation.reduceat(values.ravel(), np.arange(0, values.size, group_size))


def find_extremes(power_w: Int64Array) -> Int64Array:
    """Return each market's minimum and maximum, which meet any limit exactly if the whole vector does."""
    extremes_w = [_reduce_groups(operation, power_w, HORIZON) for operation in (np.minimum, np.maximum)]
    return np.stack(extremes_w, -1).reshape(len(power_w), -1, 2)


def find_out_of_bounds(power_w: Int64Array, lower_w: Int64Array, upper_w: Int64Array) -> Mask:
    return np.asarray(((power_w < lower_w) | (power_w > upper_w)).any((1, 2)))


def clip_values(values: Int64Array, limit: int) -> Int64Array:
    """Clipping is rarely needed, and three times slower than finding the extremes."""
    if values.size and (values.max() > limit or values.min() < -limit):
        return values.clip(-limit, limit)
    return values


def divide_magnitudes(dividend: Int64Array, divisor: Int64Array) -> Int64Array:
    """Divide non-negative values. Unsigned division is up to three times faster than signed."""
    return (dividend.view(np.uint64) // divisor.view(np.uint64)).view(np.int64)


def sum_products(first: Int64Array, second: Int64Array) -> Int64Array:
    """Return each site's inner product."""
    products: Int64Array = np.einsum("smi,smi->s", first, second)
    return products
