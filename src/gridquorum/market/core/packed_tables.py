"""Immutable tables of integers that take few bytes, and of which any rows can be read without the others.

Each column uses patched frame-of-reference encoding: a value is `base` plus `width` bytes, and the few that
do not fit are listed as exceptions. The encoding is a function of the values alone.
"""

from typing import Final

import numpy as np

from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

_WORD_SIZE: Final = 8
_EXCEPTION_TYPE: Final = np.dtype([("row", "<i4"), ("value", "<i8")])
# By width: the least difference from the base that does not fit.
_WIDTH_LIMITS: Final = 1 << (8 * np.arange(_WORD_SIZE + 1)).clip(max=62)
# This fraction of the values may lie below the base, as a grid connection's power does below the sites'.
_LOW_OUTLIER_DIVISOR: Final = 256


class PackedColumn(Record, frozen=True):
    base: int
    width: int = 0
    data: bytes = b""
    # Of _EXCEPTION_TYPE, sorted by row.
    exceptions: bytes = b""


class PackedTable(Record, frozen=True):
    """The rows from `row_count` on are zero."""

    row_count: int
    columns: tuple[PackedColumn, ...]


def pack_table(values: Int64Array) -> PackedTable:
    """`values` is by row and column. The magnitudes are at most 2^61."""
    row_count = int(np.flatnonzero(values.any(1)).max(initial=-1)) + 1
    return PackedTable(row_count, tuple(map(_pack_column, np.ascontiguousarray(values[:row_count].T))))


def read_rows(table: PackedTable, rows: Int64Array) -> Int64Array:
    """Return the values of `rows`, by row and column."""
    values = np.zeros((len(table.columns), len(rows)), np.int64)
    if table.row_count:
        stored_rows = np.minimum(rows, table.row_count - 1)
        for index, column in enumerate(table.columns):
            _read_column(column, stored_rows, values[index])
        values[:, rows >= table.row_count] = 0
    return values.T


def replace_rows(table: PackedTable, rows: Int64Array, values: Int64Array) -> PackedTable:
    """`rows` are distinct. Return `table` itself if it has these `values` already."""
    if np.array_equal(read_rows(table, rows), values):
        return table
    all_values = read_rows(table, np.arange(max(table.row_count, int(rows.max()) + 1)))
    all_values[rows] = values
    return pack_table(all_values)


def _pack_column(values: Int64Array) -> PackedColumn:
    if not len(values) or values.min() == values.max():
        return PackedColumn(int(values[0]) if len(values) else 0)
    ordered = np.sort(values)
    # By width. Without any bytes, the best base is the most common value.
    bases = ordered[[len(values) // 2, *[len(values) // _LOW_OUTLIER_DIVISOR] * _WORD_SIZE]]
    ends = bases + _WIDTH_LIMITS
    exception_counts = len(values) - np.searchsorted(ordered, ends) + np.searchsorted(ordered, bases)
    width = int((np.arange(len(bases)) * len(values) + _EXCEPTION_TYPE.itemsize * exception_counts).argmin())
    rows = np.flatnonzero((values < bases[width]) | (values >= ends[width]))
    exceptions = np.zeros(len(rows), _EXCEPTION_TYPE)
    exceptions["row"], exceptions["value"] = rows, values[rows]
    words = (values - bases[width]).astype("<i8", copy=False).view(np.uint8).reshape(-1, _WORD_SIZE)
    # The padding lets the last value be read as a whole word.
    data = words[:, :width].tobytes() + bytes(_WORD_SIZE - width) if width else b""
    return PackedColumn(int(bases[width]), width, data, exceptions.tobytes())


def _read_column(column: PackedColumn, rows: Int64Array, values: Int64Array) -> None:
    """Write to `values`, which is zero."""
    if column.width:
        count = (len(column.data) - _WORD_SIZE) // column.width + 1
        values[:] = np.ndarray(count, "<i8", column.data, strides=column.width)[rows]
        if column.width < _WORD_SIZE:
            values &= (1 << 8 * column.width) - 1
    if column.base:
        values += column.base
    if column.exceptions:
        exceptions = np.frombuffer(column.exceptions, _EXCEPTION_TYPE)
        exception_rows = exceptions["row"].astype(np.int64)
        indexes = np.minimum(np.searchsorted(exception_rows, rows), len(exceptions) - 1)
        is_exception = exception_rows[indexes] == rows
        values[is_exception] = exceptions["value"][indexes[is_exception]]
