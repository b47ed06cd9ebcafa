"""The readings that billing keeps: one immutable page for each interval that is not final.

A page has each installation's first reading in its interval. It also has the last one, unless the next
interval has a reading on its start. Minimum and maximum are commutative and idempotent, so a page and its
digest depend only on the set of readings, and not on their order, their delay or their repetition.

Registers are stored less the installation's `page_bases_wh`, so that an idle register takes no bytes.
"""

from collections.abc import Mapping
from typing import Final

import numpy as np

from gridquorum.market.core.packed_tables import PackedTable, pack_table, read_rows, replace_rows
from gridquorum.protocol.encoding import Digest, Record, hash_record
from gridquorum.protocol.registers import REGISTER_COUNT
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# The columns of a reading.
TIME_MS: Final = 0
REGISTERS_WH: Final = slice(1, 1 + REGISTER_COUNT)
OFFSETS_WH: Final = slice(1 + REGISTER_COUNT, 1 + 2 * REGISTER_COUNT)
READING_SIZE: Final = OFFSETS_WH.stop
# The TIME_MS of a reading that a page does not have.
MISSING_MS: Final = -1

_EMPTY_TABLE: Final = pack_table(np.zeros((0, READING_SIZE), np.int64))


class ReadingPage(Record, frozen=True):
    """The rows are by installation. TIME_MS counts back from the interval's end, so a row of 0 is missing."""

    first_readings: PackedTable
    last_readings: PackedTable
    digest: Digest


# By interval.
ReadingPages = Mapping[int, ReadingPage]


def add_readings(
    pages: ReadingPages,
    first_interval: int,
    installations: Int64Array,
    readings: Int64Array,
    bases_wh: Int64Array,
) -> dict[int, ReadingPage]:
    """Add the `readings` of `installations`. Those before `first_interval` share the page before it.

    `bases_wh` is by reading, and has its installation's `page_bases_wh`.
    """
    readings = readings.copy()
    readings[:, REGISTERS_WH] -= bases_wh.reshape(-1, REGISTER_COUNT)
    intervals, pages = (readings[:, TIME_MS] // INTERVAL_MS).clip(first_interval - 1), dict(pages)
    order = np.argsort(intervals, kind="stable")
    page_intervals, starts = np.unique(intervals[order], return_index=True)
    for interval, rows in zip(page_intervals.tolist(), np.split(order, starts)[1:], strict=True):
        _merge_readings(pages, interval, installations[rows], readings[rows])
    return dict(sorted(pages.items()))


def load_readings(
    pages: ReadingPages, intervals: range, installations: Int64Array, bases_wh: Int64Array
) -> Int64Array:
    """Return by installation the first and the last reading of each of `intervals`, in the order of time."""
    readings = np.zeros((2 * len(intervals), len(installations), READING_SIZE), np.int64)
    for index, interval in enumerate(intervals):
        if page := pages.get(interval):
            readings[2 * index] = read_rows(page.first_readings, installations)
            if page.last_readings.row_count:
                readings[2 * index + 1] = read_rows(page.last_readings, installations)
    ends_ms = (np.array(intervals).repeat(2)[:, None] + 1) * INTERVAL_MS
    remaining_ms = readings[..., TIME_MS]
    readings[..., TIME_MS] = np.where(remaining_ms, ends_ms - remaining_ms, MISSING_MS)
    readings[..., REGISTERS_WH] += bases_wh.reshape(-1, REGISTER_COUNT)
    return readings.transpose(1, 0, 2)


def limit_pages(pages: ReadingPages, last_interval: int, installations: Int64Array) -> dict[int, ReadingPage]:
    """Return the pages up to `last_interval`, and one more that stands for all later ones.

    That has the next reading of those `installations` that have none in `last_interval`, without its time.
    """
    limited = {interval: page for interval, page in pages.items() if interval <= last_interval}
    if page := pages.get(last_interval):
        installations = installations[read_rows(page.first_readings, installations)[:, TIME_MS] == 0]
    readings = np.zeros((installations.max(initial=-1) + 1, READING_SIZE), np.int64)
    for interval in sorted(pages.keys() - limited.keys()):
        if len(installations):
            readings[installations] = read_rows(pages[interval].first_readings, installations)
            installations = installations[readings[installations, TIME_MS] == 0]
    if readings.any():
        readings[:, TIME_MS] = readings[:, TIME_MS] > 0
        _store_page(limited, last_interval + 1, pack_table(readings), _EMPTY_TABLE)
    return limited


def _merge_readings(
    pages: dict[int, ReadingPage], interval: int, installations: Int64Array, readings: Int64Array
) -> None:
    """Update in place the page of `interval`, and the one before it. This also overwrites `readings`."""
    page, rows = pages.get(interval), np.unique(installations)
    tables = (page.first_readings, page.last_readings) if page else (_EMPTY_TABLE, _EMPTY_TABLE)
    readings[:, TIME_MS] = (interval + 1) * INTERVAL_MS - readings[:, TIME_MS]
    readings = np.vstack((readings, *(read_rows(table, rows) for table in tables)))
    is_present = readings[:, TIME_MS] > 0
    installations, readings = np.concatenate((installations, rows, rows))[is_present], readings[is_present]
    first, last = (_select_least(installations, sign * readings[:, TIME_MS], readings) for sign in (-1, 1))
    is_redundant = last[:, TIME_MS] == first[:, TIME_MS]
    if next_page := pages.get(interval + 1):
        is_redundant |= read_rows(next_page.first_readings, rows)[:, TIME_MS] == INTERVAL_MS
    last[is_redundant] = 0
    _store_page(pages, interval, replace_rows(tables[0], rows, first), replace_rows(tables[1], rows, last))
    if previous := pages.get(interval - 1):
        is_on_boundary = first[:, TIME_MS] == INTERVAL_MS
        last_readings = replace_rows(previous.last_readings, rows[is_on_boundary], 0 * first[is_on_boundary])
        _store_page(pages, interval - 1, previous.first_readings, last_readings)


def _select_least(installations: Int64Array, keys: Int64Array, readings: Int64Array) -> Int64Array:
    """Return each installation's reading with the least key. The other columns break a tie."""
    # Ties are rare, and sorting by all columns takes five times as long.
    order = np.lexsort((keys, installations))
    if not (np.diff(installations[order]) | np.diff(keys[order])).all():
        order = np.lexsort((*readings.T, keys, installations))
    return np.asarray(readings[order[np.diff(installations[order], prepend=-1) > 0]])


def _store_page(pages: dict[int, ReadingPage], interval: int, first: PackedTable, last: PackedTable) -> None:
    old = pages.get(interval)
    if old is None or old.first_readings is not first or old.last_readings is not last:
        pages[interval] = ReadingPage(first, last, hash_record(b"reading page", (interval, first, last)))
