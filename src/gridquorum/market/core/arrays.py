"""Array types, and conversions between a site's vector and arrays of all sites."""

import math
from collections.abc import Sequence
from typing import Annotated, Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Indexes, Input, Output, Sum
from gridquorum.protocol.encoding import VECTOR32_SIZE, decode_power_vector
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.steps import StepBits
from gridquorum.protocol.units import MARKET_COUNT, VECTOR_SHAPE, Int64Array

Mask = NDArray[np.bool_]
ScalarT = TypeVar("ScalarT", bound=np.generic)

# The parameters of kernels, which have a row for each site of an exchange.
Rows = Annotated[Int64Array, Input(np.int64, "row", *VECTOR_SHAPE)]
NewRows = Annotated[Int64Array, Output(np.int64, "row", *VECTOR_SHAPE)]
StepRows = Annotated[StepBits, Input(np.uint8, "row", *VECTOR_SHAPE)]
NewStepRows = Annotated[StepBits, Output(np.uint8, "row", *VECTOR_SHAPE)]
RowWidths = Annotated[Int64Array, Input(np.int64, "row", MARKET_COUNT, 1)]
RowMask = Annotated[Mask, Input(np.bool_, "row")]
RowValues = Annotated[Int64Array, Input(np.int64, "row")]
NewRowValues = Annotated[Int64Array, Output(np.int64, "row")]
RowZones = Annotated[Int64Array, Indexes("row", "zone", MARKET_COUNT)]
ZoneValues = Annotated[Int64Array, Input(np.int64, "zone", *VECTOR_SHAPE)]
ZoneSums = Annotated[Int64Array, Sum(np.int64, "zone", *VECTOR_SHAPE)]


def stack_vectors(vectors: Sequence[bytes]) -> Int64Array:
    """Decode power vectors. Only the few whose values exceed int32 are decoded one by one."""
    low_words = b"".join([vector[:VECTOR32_SIZE] for vector in vectors])
    power_w = np.frombuffer(low_words, "<i4").astype(np.int64).reshape(-1, *VECTOR_SHAPE)
    if sum(map(len, vectors)) > len(low_words):
        for index, vector in enumerate(vectors):
            if len(vector) > VECTOR32_SIZE:
                power_w[index] = decode_power_vector(vector)
    return power_w


def split_rows(array: NDArray[Any]) -> list[bytes]:
    """Return the bytes of each site's vector."""
    rows = np.ascontiguousarray(array).reshape(len(array), math.prod(array.shape[1:]))
    row_bytes: list[bytes] = rows.view(f"V{rows.shape[1] * rows.itemsize}").ravel().tolist()
    return row_bytes


def stack_bounds(bounds: Sequence[tuple[Bounds, Bounds]]) -> tuple[Int64Array, Int64Array]:
    """Return the lower and upper limits in W, in a shape that broadcasts against stacked vectors."""
    values_w = (value for site in bounds for item in site for value in (-item.max_supply_w, item.max_draw_w))
    limits_w = np.fromiter(values_w, np.int64).reshape(-1, MARKET_COUNT, 2)
    return limits_w[:, :, :1], limits_w[:, :, 1:]


def find_rows(sorted_sites: Int64Array, sites: Int64Array) -> Int64Array:
    """Return the index of each of `sites` in the distinct `sorted_sites`, or -1."""
    rows = sorted_sites.searchsorted(sites)
    return np.where(np.concatenate((sorted_sites, [-1]))[rows] == sites, rows, -1)


def replace_rows(values: NDArray[ScalarT], indexes: Int64Array, rows: NDArray[ScalarT]) -> NDArray[ScalarT]:
    replaced = values.copy()
    replaced[indexes] = rows
    return replaced


def sum_rows(values: Int64Array, indexes: Int64Array, row_count: int) -> Int64Array:
    """Return the sum of the rows of `values` that have each index."""
    sums = np.zeros((row_count, *values.shape[1:]), np.int64)
    np.add.at(sums, indexes, values)
    return sums


def clip_values(values: Int64Array, limit: int) -> Int64Array:
    """`clip` has five times the fixed cost."""
    return np.maximum(np.minimum(values, limit), -limit)


def clamp(value: int, limit: int) -> int:
    return max(min(value, limit), -limit)
