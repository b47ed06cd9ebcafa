"""Array types, and conversions between a site's vector and arrays of all sites."""

import math
from collections.abc import Iterator, Mapping, Sequence
from typing import Annotated, Any, Final, TypeVar

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Indexes, Input, Output, Sum, kernel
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


# A row takes about as long as a site's vector. Threads would not share a copy below the second size.
_COPIED_ROW_BYTES: Final = 2048
_MIN_SHARED_COPY_BYTES: Final = 8 << 20


class SiteRows(Mapping[int, int]):
    """The index of each of some sites. Unlike a dictionary, it takes no time per site to create."""

    def __init__(self, sites: Int64Array, site_count: int) -> None:
        self._sites, self._rows = sites, np.full(site_count, -1)
        self._rows[sites] = np.arange(len(sites))

    def __contains__(self, site: Any) -> bool:
        return bool(0 <= site < len(self._rows) and self._rows.item(site) >= 0)

    def __getitem__(self, site: int) -> int:
        if site not in self:
            raise KeyError(site)
        return int(self._rows.item(site))

    def __iter__(self) -> Iterator[int]:
        yield from self._sites.tolist()

    def __len__(self) -> int:
        return len(self._sites)


def copy_array(values: NDArray[ScalarT]) -> NDArray[ScalarT]:
    """Threads share the copy of a large array, and the faults of its new pages."""
    if values.nbytes < _MIN_SHARED_COPY_BYTES:
        return values.copy()
    copied = np.empty(values.shape, values.dtype)
    source, target = (array.reshape(-1).view(np.uint8) for array in (np.ascontiguousarray(values), copied))
    row_count, size = len(source) // _COPIED_ROW_BYTES, len(source) // _COPIED_ROW_BYTES * _COPIED_ROW_BYTES
    _copy_rows(0, row_count, *(array[:size].reshape(row_count, -1) for array in (source, target)))
    target[size:] = source[size:]
    return copied


@kernel
def _copy_rows(
    start: int,
    stop: int,
    source: Annotated[NDArray[np.uint8], Input(np.uint8, "row", _COPIED_ROW_BYTES)],
    target: Annotated[NDArray[np.uint8], Output(np.uint8, "row", _COPIED_ROW_BYTES)],
) -> None:
    for row in range(start, stop):
        for index in range(_COPIED_ROW_BYTES):
            target[row, index] = source[row, index]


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
    replaced = copy_array(values)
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


def find_highest(scores: Int64Array, count: int) -> Mask:
    """Return the `count` highest of `scores`. Of equal ones, the first have priority."""
    if len(scores) <= count:
        return np.ones(len(scores), np.bool_)
    threshold = np.partition(scores, -count)[-count]
    is_highest: Mask = scores > threshold
    is_highest[(scores == threshold).nonzero()[0][: count - np.count_nonzero(is_highest)]] = True
    return is_highest
