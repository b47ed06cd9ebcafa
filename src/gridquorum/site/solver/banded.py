"""The linear algebra behind every Newton step, for use inside a kernel.

The system is `matrix @ diag(weights) @ matrix.T`. Rows link only consecutive intervals, so it is banded.
"""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.units import FloatArray

DIAGONAL_INFLATION = 1 + 1e-14  # Keeps the pivots of dependent rows positive despite rounding.


class SparseMatrix(NamedTuple):
    """In CSC storage, with ascending rows in each column."""

    column_starts: NDArray[np.uint32]
    rows: NDArray[np.uint32]
    entries: FloatArray
    # No column's first and last row are this far apart.
    band_width: int


def dot_column(matrix: SparseMatrix, column: int, vector: FloatArray) -> float:
    total = 0.0
    for entry in range(matrix.column_starts[column], matrix.column_starts[column + 1]):
        total += matrix.entries[entry] * vector[matrix.rows[entry]]
    return total


def subtract_column(matrix: SparseMatrix, column: int, factor: float, vector: FloatArray) -> None:
    for entry in range(matrix.column_starts[column], matrix.column_starts[column + 1]):
        vector[matrix.rows[entry]] -= factor * matrix.entries[entry]


def copy_vector(source: FloatArray, target: FloatArray) -> None:
    for index in range(len(source)):
        target[index] = source[index]


def factor_system(matrix: SparseMatrix, weights: FloatArray, regularization: float, band: FloatArray) -> bool:
    """Write L D L^T to `band`, by column of L, with 1 / D on the diagonal. Fail unless D is positive.

    `regularization` is added to the system's diagonal.
    """
    width, rows, entries = matrix.band_width, matrix.rows, matrix.entries
    row_count = len(band) // width
    for index in range(len(band)):
        band[index] = 0.0
    for column in range(len(weights)):
        if weights[column] != 0.0:
            end = matrix.column_starts[column + 1]
            for first in range(matrix.column_starts[column], end):
                row, factor = rows[first], weights[column] * entries[first]
                band[row * width] += factor * entries[first] * DIAGONAL_INFLATION
                for second in range(first + 1, end):
                    band[row * (width - 1) + rows[second]] += factor * entries[second]
    for row in range(row_count):
        start, count = row * width, min(width, row_count - row)
        pivot = band[start] + regularization
        if not pivot > 0.0:
            return False
        band[start] = inverse = 1.0 / pivot
        for offset in range(1, count):
            if band[start + offset] != 0.0:
                factor = band[start + offset] * inverse
                for other in range(offset, count):
                    band[start + offset * (width - 1) + other] -= factor * band[start + other]
                band[start + offset] = factor
    return True


def solve_system(width: int, band: FloatArray, vector: FloatArray) -> None:
    """Replace the right side in `vector` by the solution. `band` is that of `factor_system`."""
    for row in range(len(vector)):
        value = vector[row]
        for offset in range(1, min(width, len(vector) - row)):
            vector[row + offset] -= band[row * width + offset] * value
    for row in range(len(vector) - 1, -1, -1):
        value = vector[row] * band[row * width]
        for offset in range(min(width, len(vector) - row) - 1, 0, -1):
            value -= band[row * width + offset] * vector[row + offset]
        vector[row] = value
