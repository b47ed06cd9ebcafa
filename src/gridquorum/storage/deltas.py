"""Lossless delta coding of integer rows that belong to *tracks*, such as one signer's vectors.

All arithmetic wraps, so any values survive.
"""

from typing import Any, Final

import numpy as np
import zstandard
from numpy.typing import NDArray

from gridquorum.protocol.units import Int64Array

Matrix = NDArray[np.signedinteger[Any]]
# A bitmap of the values that are not 0, then one plane for each byte of those values. Each is compressed.
PackedValues = list[bytes]

COMPRESSION_LEVEL: Final = 3


def compress_column(data: bytes) -> bytes:
    return zstandard.compress(data, COMPRESSION_LEVEL)


def pack_values(values: Matrix) -> PackedValues:
    """Compress little-endian `values` of which most are 0 or small."""
    is_nonzero = values != 0
    nonzero = values[is_nonzero]
    # Zigzag coding clears the high bytes of small negative values too.
    zigzag = (nonzero << 1) ^ (nonzero >> (8 * values.itemsize - 1))
    planes = zigzag.view(np.uint8).reshape(-1, values.itemsize).T
    return [compress_column(column.tobytes()) for column in (np.packbits(is_nonzero), *planes)]


class PackedRows:
    """Packed values in rows, of which only those that are read get unpacked."""

    def __init__(self, packed: PackedValues, row_count: int, row_size: int) -> None:
        """Raises ValueError unless `row_size` is a multiple of 8, or there is one row."""
        bitmap, *self._planes = (np.frombuffer(zstandard.decompress(column), np.uint8) for column in packed)
        self._bitmap, self._row_size = bitmap.reshape(row_count, -(-row_size // 8)), row_size
        self._counts = np.bitwise_count(self._bitmap).sum(1, np.int64)
        self._stops = self._counts.cumsum()

    def read_rows(self, rows: Int64Array) -> Matrix:
        counts, size = self._counts[rows], len(self._planes)
        indexes = np.repeat(self._stops[rows] - counts.cumsum(), counts) + np.arange(counts.sum())
        zigzag = np.stack([plane[indexes] for plane in self._planes], 1).view(f"<u{size}").ravel()
        values = np.zeros((len(rows), self._row_size), f"<i{size}")
        is_nonzero = np.unpackbits(self._bitmap[rows], 1, self._row_size).view(np.bool_)
        values[is_nonzero] = ((zigzag >> 1) ^ -(zigzag & 1)).view(values.dtype)
        return values


def unpack_values(packed: PackedValues, count: int) -> Matrix:
    values: Matrix = PackedRows(packed, 1, count).read_rows(np.zeros(1, np.int64))[0]
    return values


def subtract_predecessors(rows: Matrix, tracks: Int64Array, bases: Matrix | None = None) -> Matrix:
    """Return `rows` sorted by track, each less the one before it.

    A track's first row has its row of `bases` subtracted, which is indexed by track.
    """
    order, starts = _sort_tracks(tracks)
    rows = rows[order]
    deltas = np.empty_like(rows)
    np.subtract(rows[1:], rows[:-1], out=deltas[1:])
    deltas[starts] = rows[starts] if bases is None else rows[starts] - bases[tracks[order[starts]]]
    return deltas


def add_predecessors(deltas: Matrix, tracks: Int64Array, bases: Matrix | None = None) -> Matrix:
    """The inverse of `subtract_predecessors`. It overwrites `deltas`."""
    order, starts = _sort_tracks(tracks)
    if bases is not None:
        deltas[starts] += bases[tracks[order[starts]]]
    # Cancelling each track's sum at the start of the next one lets one running sum serve all tracks.
    deltas[starts[1:]] -= np.add.reduceat(deltas, starts, dtype=deltas.dtype)[:-1]
    rows = np.empty_like(deltas)
    rows[order] = np.cumsum(deltas, 0, out=deltas)
    return rows


def _sort_tracks(tracks: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the stable order by track, and the index in it at which each track starts."""
    order = np.argsort(tracks, kind="stable")
    return order, np.flatnonzero(np.diff(tracks[order], prepend=-1))
