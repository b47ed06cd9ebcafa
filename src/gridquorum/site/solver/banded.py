"""Factors `matrix @ diag(weights) @ matrix.T`, the system behind every Newton step, with LAPACK."""

from functools import lru_cache
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray
from scipy.linalg.lapack import dpbtrf, dpbtrs
from scipy.sparse import csc_array

from gridquorum.protocol.units import FloatArray
from gridquorum.site.solver.program import MAX_CACHED_PATTERN_COUNT

DIAGONAL_INFLATION = 1 + 1e-14  # Keeps the pivots of dependent rows positive despite rounding.


class _BandPattern(NamedTuple):
    """Every pair of entries in one column of the matrix adds their product to one entry of the band."""

    first_entries: NDArray[np.intp]
    second_entries: NDArray[np.intp]
    factors: FloatArray
    indices: NDArray[np.int32]
    pointers: NDArray[np.int32]
    band_width: int


class BandedSystem:
    def __init__(self, matrix: csc_array) -> None:
        self.matrix = matrix
        self.transpose = matrix.T
        pattern = _compute_band_pattern(matrix.indices.tobytes(), matrix.indptr.tobytes())
        products = matrix.data[pattern.first_entries] * matrix.data[pattern.second_entries] * pattern.factors
        self._band_width = pattern.band_width
        shape = (matrix.shape[0] * pattern.band_width, matrix.shape[1])
        self._assembly = csc_array((products, pattern.indices, pattern.pointers), shape=shape)
        self._factor: FloatArray | None = None

    def factor_system(self, weights: FloatArray, regularization: float) -> bool:
        """Factor with `regularization` added to the diagonal. Return False if a pivot is not positive."""
        band = (self._assembly @ weights).reshape(-1, self._band_width).T
        band[0] += regularization
        self._factor, status = dpbtrf(band, lower=1, overwrite_ab=1)
        return bool(status == 0)

    def solve_system(self, right_side: FloatArray) -> FloatArray:
        """Solve with the last factor, overwriting `right_side`."""
        solution: FloatArray = dpbtrs(self._factor, right_side, lower=1, overwrite_b=1)[0]
        return solution


@lru_cache(MAX_CACHED_PATTERN_COUNT)
def _compute_band_pattern(row_bytes: bytes, pointer_bytes: bytes) -> _BandPattern:
    """The arguments are the int32 CSC indices, sorted in each column, and the int32 CSC pointers."""
    rows, pointers = np.frombuffer(row_bytes, np.int32), np.frombuffer(pointer_bytes, np.int32)
    entry_counts = np.diff(pointers)
    first_offsets, second_offsets = np.triu_indices(entry_counts.max())
    columns, pairs = np.nonzero(second_offsets < entry_counts[:, None])
    first, second = pointers[columns] + first_offsets[pairs], pointers[columns] + second_offsets[pairs]
    distances = rows[second] - rows[first]
    band_width = int(distances.max()) + 1
    return _BandPattern(
        first,
        second,
        np.where(distances == 0, DIAGONAL_INFLATION, 1.0),
        rows[first] * band_width + distances,
        np.searchsorted(columns, np.arange(len(pointers))).astype(np.int32),
        band_width,
    )
