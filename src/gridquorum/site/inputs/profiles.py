"""Reads profile CSV files into a forecast with exactly one value per interval."""

import datetime
from collections.abc import Collection, Mapping, Sequence
from dataclasses import dataclass
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_SECONDS, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.profile_table import ProfileTable, group_column_names, read_profile_table

ROW_SPACINGS = (1, 2, 4)  # In intervals: quarter-hourly, half-hourly and hourly rows.
CLOCK_CHANGE_SEARCH_SECONDS = 2 * 3600


@dataclass(frozen=True, eq=False)
class ProfileFile:
    """Where a file's values come from, for messages."""

    path: Path
    header: list[str]
    first_interval: int
    line_numbers: NDArray[np.int64]
    """The line that holds each interval, from `first_interval` on."""

    @property
    def end_interval(self) -> int:
        return self.first_interval + len(self.line_numbers)


@dataclass(frozen=True, eq=False)
class Profiles:
    """The forecast over the intervals that all files cover, and the origin of its columns."""

    forecast: Forecast
    end_interval: int
    files: tuple[ProfileFile, ...]
    file_by_column: Mapping[str, ProfileFile]

    def describe_cell(self, column_name: str, interval: int) -> str:
        file = self.file_by_column[column_name]
        line_number = file.line_numbers[interval - file.first_interval]
        return f"{file.path}, line {line_number}, column {column_name!r}"


def read_profiles(
    paths: Sequence[Path],
    column_names: Collection[str],
    timezone: ZoneInfo,
    first_interval: int,
    min_interval_count: int,
) -> Profiles:
    """Read those of `column_names` that the files have, from `first_interval` on.

    Every file that supplies a column must cover `min_interval_count` intervals. `check_site` reports a
    column that no file has, because it can name the device that needs it.
    """
    files = []
    columns: dict[str, FloatArray] = {}
    file_by_column: dict[str, ProfileFile] = {}
    names_by_key = group_column_names(column_names)
    for path in dict.fromkeys(paths):
        table = read_profile_table(path, names_by_key, timezone)
        file_first_interval, row_indexes = _map_intervals_to_rows(table, timezone)
        file = ProfileFile(path, table.header, file_first_interval, table.line_numbers[row_indexes])
        files.append(file)
        for index, name in enumerate(table.column_names):
            if name in columns:
                raise InputError(f"{path}: column {name!r} is also in {file_by_column[name].path}")
            _check_coverage(file, first_interval, min_interval_count)
            columns[name] = table.values[row_indexes[first_interval - file.first_interval :], index]
            columns[name].flags.writeable = False
            file_by_column[name] = file
    end_interval = min(
        (file.end_interval for file in file_by_column.values()), default=first_interval + min_interval_count
    )
    columns = {name: column[: end_interval - first_interval] for name, column in columns.items()}
    return Profiles(Forecast(first_interval, columns, timezone), end_interval, tuple(files), file_by_column)


def format_interval(interval: int) -> str:
    """Return the start of `interval` in UTC, such as 2027-01-11T07:30Z."""
    start = np.datetime64(int(interval) * INTERVAL_SECONDS, "s")
    return f"{np.datetime_as_string(start, unit='m')}Z"


def _check_coverage(file: ProfileFile, first_interval: int, interval_count: int) -> None:
    if file.first_interval > first_interval or file.end_interval < first_interval + interval_count:
        raise InputError(
            f"{file.path}: the rows cover {format_interval(file.first_interval)} to "
            f"{format_interval(file.end_interval)}, but the plan needs {format_interval(first_interval)} to "
            f"{format_interval(first_interval + interval_count)}"
        )


def _map_intervals_to_rows(table: ProfileTable, timezone: ZoneInfo) -> tuple[int, NDArray[np.intp]]:
    """Return the first interval and the row index of every interval. Nothing is filled in or shifted."""
    if (misaligned := np.flatnonzero(table.unix_seconds % INTERVAL_SECONDS)).size:
        raise InputError(
            f"{table.path}, line {table.line_numbers[misaligned[0]]}: "
            "the timestamp is not the start of a 15-minute interval"
        )
    order = np.argsort(table.unix_seconds, kind="stable")
    intervals = (table.unix_seconds[order] // INTERVAL_SECONDS).astype(np.int64)
    steps = np.diff(intervals)

    def build_error(index: int, problem: str) -> InputError:
        first_line, second_line = table.line_numbers[order[index : index + 2]]
        hint = _describe_clock_change(int(intervals[index]), timezone)
        return InputError(f"{table.path}, lines {first_line} and {second_line}: {problem}{hint}")

    if (repeats := np.flatnonzero(steps == 0)).size:
        index = int(repeats[0])
        raise build_error(index, f"both rows are the same instant, {format_interval(intervals[index])}")
    spacing = int(steps.min()) if steps.size else 1
    if spacing not in ROW_SPACINGS:
        raise build_error(
            int(steps.argmin()),
            f"the rows are {spacing * INTERVAL_SECONDS // 60:,} minutes apart; expected 15, 30 or 60",
        )
    if (gaps := np.flatnonzero(steps != spacing)).size:
        index = int(gaps[0])
        missing_count = (int(steps[index]) - 1) // spacing
        raise build_error(
            index,
            f"{missing_count:,} {'row is' if missing_count == 1 else 'rows are'} missing between them, "
            f"from {format_interval(intervals[index] + spacing)}",
        )
    return int(intervals[0]), np.repeat(order, spacing)


def _describe_clock_change(interval: int, timezone: ZoneInfo) -> str:
    try:
        offsets = {
            datetime.datetime.fromtimestamp(interval * INTERVAL_SECONDS + shift, timezone).utcoffset()
            for shift in (-CLOCK_CHANGE_SEARCH_SECONDS, CLOCK_CHANGE_SEARCH_SECONDS)
        }
    except (ValueError, OverflowError):  # Beyond the years that `datetime` supports.
        return ""
    if len(offsets) == 1:
        return ""
    return f"; {timezone} has a clock change then, so check the offsets of the rows after it"
