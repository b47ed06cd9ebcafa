"""The exact dot product of int64 arrays."""

from typing import Annotated, Final

import numpy as np

from gridquorum.kernels import Input, Sum, kernel
from gridquorum.protocol.units import Int64Array

# The sums of the products of such digits fit int64 for up to 2^29 values.
_DIGIT_BITS: Final = 16
_DIGIT_COUNT: Final = 64 // _DIGIT_BITS
_SUM_COUNT: Final = 2 * _DIGIT_COUNT - 1

_Values = Annotated[Int64Array, Input(np.int64, "row")]


def multiply_exactly(first: Int64Array, second: Int64Array) -> int:
    sums = np.zeros(_SUM_COUNT, np.int64)
    _sum_digit_products(0, first.size, first.ravel(), second.ravel(), sums)
    product = 0
    for value in reversed(sums.tolist()):
        product = (product << _DIGIT_BITS) + value
    return product


@kernel
def _sum_digit_products(
    start: int,
    stop: int,
    first: _Values,
    second: _Values,
    sums: Annotated[Int64Array, Sum(np.int64, _SUM_COUNT)],
) -> None:
    for i in range(_DIGIT_COUNT):
        for j in range(_DIGIT_COUNT):
            total = 0
            for row in range(start, stop):
                total += _get_digit(first[row], i) * _get_digit(second[row], j)
            sums[i + j] += total


def _get_digit(value: int, index: int) -> int:
    """The highest digit has the sign."""
    return value >> _DIGIT_BITS * index & (-1 if index == _DIGIT_COUNT - 1 else (1 << _DIGIT_BITS) - 1)
