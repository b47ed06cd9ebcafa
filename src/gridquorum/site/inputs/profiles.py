"""Reads profile CSV files into a forecast with exactly one value per interval.

Besides a clean file, these are read correctly:

- Text in UTF-8, or in UTF-16 with a byte-order mark, with any line ends.
- Fields separated by commas, semicolons, tabs or bars, with quotes or spaces.
- Titles above the header, a row of units below it, and names in any letter case, with spaces for underscores.
- Rows in any order, every 15, 30 or 60 minutes; empty rows, `# ` comments and a last row of totals.
- ISO 8601 times, local times such as `11.01.2027 07:30` or `1/11/27 7:30 AM`, and a date and time in two
  columns. A year-first time without an offset is refused, unless the time zone equals UTC then.
- One decimal mark per file, exponents, percent and currency signs, and unambiguous thousands separators.
"""

import datetime
from collections.abc import Collection, Mapping
from dataclasses import dataclass, replace
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, INTERVAL_SECONDS, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.profile_cells import MISSING_VALUE_CODES
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_table import ProfileTable, group_column_names, read_profile_table
from gridquorum.site.inputs.profile_units import CONVERSIONS, Unit

ROW_SPACINGS = (1, 2, 4)  # In intervals: quarter-hourly, half-hourly and hourly rows.
# Fewer rows with a wider spacing than the file's narrowest are a gap.
MIN_SPACING_RUN_LENGTH = 4
HOUR_INTERVAL_COUNT = 3600 // INTERVAL_SECONDS
# Of a column's highest value, or of 1. An inverter's standby draw and a regression's error are smaller.
MAX_NEGATIVE_NOISE_FRACTION = 0.05
CLOCK_CHANGE_SEARCH_SECONDS = 2 * 3600
_END_STAMP_HINT = (
    'a timestamp marks its interval\'s start, so if these mark ends, declare `time_marks = "end"`'
)


@dataclass(frozen=True, eq=False)
class Column:
    """The values from a day before the plan to the column's last one; NaN where the file has none."""

    path: Path
    unit: Unit | None
    first_interval: int
    values: FloatArray
    line_numbers: NDArray[np.int64]
    # In intervals, of the shortest row.
    row_spacing: int = 1
    # Whether the file itself states `unit`. A declared one is the user's decision, and is not checked.
    is_unit_stated: bool = False
    # Where the file mentions that scale outside its header and its row of units.
    fahrenheit_line_number: int | None = None
    # Whether an energy is a store's level, and not the energy per row.
    is_level: bool = False

    @property
    def end_interval(self) -> int:
        return self.first_interval + len(self.values)


@dataclass(frozen=True, eq=False)
class Profiles:
    """The files' columns, and what messages need to know about their origin."""

    columns: Mapping[str, Column]
    headers: Mapping[Path, list[str]]
    warnings: list[str]

    def create_forecast(self, first_interval: int, timezone: ZoneInfo) -> Forecast:
        """Return the intervals that all columns cover."""
        end_interval = min((column.end_interval for column in self.columns.values()), default=0)
        columns = {
            name: column.values[first_interval - column.first_interval : end_interval - column.first_interval]
            for name, column in self.columns.items()
        }
        return Forecast(first_interval, columns, timezone)

    def clip_noise(self, column_names: Collection[str]) -> "Profiles":
        """Raise the slightly negative values of these columns to 0."""
        columns = dict(self.columns)
        for name in columns.keys() & column_names:
            values = columns[name].values
            noise = MAX_NEGATIVE_NOISE_FRACTION * np.nanmax(values, initial=1)
            values = np.where((-noise <= values) & (values < 0), 0.0, values)
            values.flags.writeable = False
            columns[name] = replace(columns[name], values=values)
        return replace(self, columns=columns)

    def describe_cell(self, column_name: str, interval: int) -> str:
        column = self.columns[column_name]
        if interval >= column.end_interval or not column.line_numbers[interval - column.first_interval]:
            return f"{column.path}, column {column_name!r}, as completed from earlier values"
        line_number = column.line_numbers[interval - column.first_interval]
        return f"{column.path}, line {line_number}, column {column_name!r}"


def read_profiles(
    layout_by_path: Mapping[Path, ProfileFormat],
    column_names: Collection[str],
    timezone: ZoneInfo,
    first_interval: int,
    required_intervals: range,
    level_names: Collection[str] = (),
) -> Profiles:
    """Read those of `column_names` that the files have. No plan uses the rows before `first_interval`.

    Every column must begin by the start of `required_intervals` and reach its stop. `check_site` reports a
    column that no file has, because it can name the device that needs it.
    """
    columns: dict[str, Column] = {}
    headers, warnings = {}, []
    names_by_key = group_column_names(column_names)
    for path, layout in layout_by_path.items():
        table = read_profile_table(path, layout, names_by_key, timezone, first_interval * INTERVAL_SECONDS)
        headers[path] = table.header
        check_unit_names(path, layout, table.header)
        if not table.column_names:
            continue
        rows = RowMap(table, layout, timezone, first_interval, required_intervals)
        warnings += rows.warnings
        for index, name in enumerate(table.column_names):
            if name in columns:
                raise InputError(f"{path}: column {name!r} is also in {columns[name].path}")
            columns[name] = rows.create_column(index, required_intervals.stop, is_level=name in level_names)
    return Profiles(columns, headers, warnings)


def check_unit_names(path: Path, layout: ProfileFormat, column_names: Collection[str]) -> None:
    keys = set(map(normalize_name, column_names))
    for name in (name for name in layout.units if normalize_name(name) not in keys):
        raise InputError(
            f"{path}: `units` names {name!r}, which is no column{suggest_name(name, column_names)}"
        )


def format_interval(interval: int) -> str:
    """Return the start of `interval` in UTC, such as 2027-01-11T07:30Z."""
    start = np.datetime64(int(interval) * INTERVAL_SECONDS, "s")
    return f"{np.datetime_as_string(start, unit='m')}Z"


class RowMap:
    """The intervals that each row of a table holds for. Nothing is filled in or shifted."""

    def __init__(
        self,
        table: ProfileTable,
        layout: ProfileFormat,
        timezone: ZoneInfo,
        first_interval: int,
        required: range,
        usual_spacing: int | None = None,
        past_count: int = HORIZON,
    ) -> None:
        """A file with too few rows to show their spacing has `usual_spacing`, that of the file it updates.

        Columns begin `past_count` intervals before `first_interval`.
        """
        self._table, self._layout = table, layout
        self._first_interval, self._past_count = first_interval, past_count
        is_aligned = table.unix_seconds % INTERVAL_SECONDS == 0
        is_past = (table.unix_seconds < (first_interval - 1) * INTERVAL_SECONDS) & is_aligned.any()
        for index in np.flatnonzero(~is_aligned & ~is_past)[:1]:
            raise InputError(
                f"{table.path}, line {table.line_numbers[index]}: "
                "the timestamp is not the start of a 15-minute interval"
            )
        order = np.argsort(table.unix_seconds, kind="stable")
        self._order = order[is_aligned[order]]
        stamps = (table.unix_seconds[self._order] // INTERVAL_SECONDS).astype(np.int64)
        # An end may be the row's last minute.
        stated_durations = np.ceil(table.stated_minutes[self._order] * 60 / INTERVAL_SECONDS)
        stated_spacing = int(stated_durations[0]) if stated_durations[0] in ROW_SPACINGS else None
        if len(stamps) == 1 and stated_spacing:
            self._durations = np.array([stated_spacing])
        elif len(stamps) == 1:
            is_on_grid = _get_local_interval(int(stamps[0]), timezone) % (usual_spacing or 1) == 0
            self._durations = np.array([usual_spacing if usual_spacing and is_on_grid else 1])
        else:
            spacings = self._measure_spacings(stamps, timezone, stated_spacing or usual_spacing)
            self._durations = np.pad(spacings, (1, 0) if table.is_end_stamped else (0, 1), "edge")
        self._starts = stamps - self._durations * table.is_end_stamped
        self._end_interval = int(self._starts[-1] + self._durations[-1])
        self._check_durations(stated_durations, timezone)
        self._check_coverage(required)
        intervals = np.arange(first_interval - past_count, self._end_interval)
        self._positions = np.searchsorted(self._starts, intervals, side="right") - 1
        ends = self._starts + self._durations
        self._is_covered = (self._positions >= 0) & (intervals < ends[self._positions])
        self.warnings: list[str] = []
        if layout.time_marks is None and self._looks_end_stamped(timezone):
            self.warnings.append(
                f"{table.path}: the rows run from just after midnight to midnight; {_END_STAMP_HINT}"
            )

    def _check_durations(self, stated_durations: FloatArray, timezone: ZoneInfo) -> None:
        errors = np.nan_to_num(stated_durations - self._durations)
        is_wrong = (errors != 0) & (self._starts + self._durations + errors.clip(0) >= self._first_interval)
        # Across a clock change, the clock is off by an hour. The next row's start shows the true end.
        is_excused = np.isin(errors % HORIZON, (HOUR_INTERVAL_COUNT, HORIZON - HOUR_INTERVAL_COUNT))
        is_excused[-1] &= bool(_describe_clock_change(int(self._starts[-1]), timezone))
        is_excused[-1] &= not self._table.has_offsets
        for index in self._order[is_wrong & ~is_excused][:1]:
            name = self._table.end_name
            hint = f", or remove the column {name!r} if it is not the row's end" if name else ""
            raise InputError(
                f"{self._table.path}, line {self._table.line_numbers[index]}: the row covers "
                f"{self._table.stated_minutes[index]:,.0f} minutes; write a row for every 15, 30 or 60 "
                f"minutes, without gaps{hint}"
            )

    def _check_coverage(self, required: range) -> None:
        start = int(self._starts[0])
        if start > required.start or self._end_interval < required.stop:
            is_one_row_late = start - self._durations[0] == required.start and not self._table.is_end_stamped
            hint = f"; {_END_STAMP_HINT}" if is_one_row_late else ""
            end_interval = max(self._first_interval + HORIZON, required.stop)
            plan_start, plan_end = map(format_interval, (self._first_interval, end_interval))
            raise InputError(
                f"{self._table.path}: the rows cover {format_interval(start)} to "
                f"{format_interval(self._end_interval)}, but the plan needs {plan_start} to {plan_end}{hint}"
            )

    def _looks_end_stamped(self, timezone: ZoneInfo) -> bool:
        edges = (int(self._starts[0] - self._durations[0]), int(self._starts[-1]))
        starts_utc_day = self._starts[0] % HORIZON == 0
        return not starts_utc_day and all(_is_midnight(interval, timezone) for interval in edges)

    def create_column(
        self, index: int, required_end_interval: int, is_current: bool = False, is_level: bool = False
    ) -> Column:
        """The column ends with its last value: an export leaves the cells of unpublished prices blank.

        With `is_current`, it also applies to the interval before the plan's first.
        """
        table, row_indexes = self._table, self._order[self._positions]
        values = np.where(self._is_covered, table.values[row_indexes, index], np.nan)
        length = len(values)
        required_length = required_end_interval - self._first_interval + self._past_count
        while length > required_length and table.is_cell_blank(row_indexes[length - 1], index):
            length -= 1
        start = self._past_count - is_current
        for offset in np.flatnonzero((np.isnan(values) & self._is_covered)[start:length])[:1]:
            table.check_cell(row_indexes[start + offset], index)
        # Past values may be repeated in the plan, so a code for a missing one must not stay.
        codes = (*np.setdiff1d(MISSING_VALUE_CODES, values[start:]), *self._layout.missing_values)
        values[:start][np.isin(values[:start], codes)] = np.nan
        if unit := table.declared_units[index] or table.stated_units[index]:
            conversion = CONVERSIONS[unit]
            if unit == "percent":  # A cell's own percent sign has already divided it.
                values *= [100 if "%" in table.get_cell(row, index) else 1 for row in row_indexes]
            values = conversion.factor * values + conversion.offset
            if conversion.is_energy and not is_level:
                values /= self._durations[self._positions] * INTERVAL_HOURS
        values.flags.writeable = False
        line_numbers = table.line_numbers[row_indexes] * self._is_covered
        first_interval = self._first_interval - self._past_count
        spacing = int(self._durations[self._positions].min())
        is_stated = table.stated_units[index] is not None
        return Column(
            table.path,
            unit,
            first_interval,
            values[:length],
            line_numbers,
            spacing,
            is_stated,
            table.fahrenheit_line_number,
            is_level,
        )

    def _measure_spacings(
        self, stamps: NDArray[np.int64], timezone: ZoneInfo, usual_spacing: int | None
    ) -> NDArray[np.int64]:
        """Return the spacing between each two rows. A gap or a repeat before the plan is harmless."""
        steps = np.diff(stamps)
        is_used = stamps[1:] + (steps == 0) > self._first_interval

        def build_error(index: int, problem: str) -> InputError:
            first_line, second_line = self._table.line_numbers[self._order[index : index + 2]]
            hint = _describe_clock_change(int(stamps[index]), timezone)
            return InputError(f"{self._table.path}, lines {first_line} and {second_line}: {problem}{hint}")

        for index in np.flatnonzero((steps == 0) & is_used).tolist():
            raise build_error(index, f"both rows are the same instant, {format_interval(stamps[index])}")
        narrowest = int(steps[steps > 0].min()) if steps.any() else 1
        if narrowest not in ROW_SPACINGS:
            raise build_error(
                int(np.argmax(steps == narrowest)),
                f"the rows are {narrowest * INTERVAL_SECONDS // 60:,} minutes apart; expected 15, 30 or 60",
            )
        if usual_spacing and narrowest > usual_spacing and len(stamps) < MIN_SPACING_RUN_LENGTH:
            raise build_error(
                0,
                f"the forecast has a row every {usual_spacing * INTERVAL_SECONDS // 60} minutes, so it is "
                "unclear how long these rows hold; add the rows between them",
            )
        run_indexes = np.cumsum(np.diff(steps, prepend=0) != 0)
        is_regular = np.isin(steps, ROW_SPACINGS) & (
            (steps == narrowest) | (np.bincount(run_indexes)[run_indexes] >= MIN_SPACING_RUN_LENGTH)
        )
        # A gap follows the spacing of the rows before it.
        regular_indexes = np.maximum.accumulate(np.where(is_regular, np.arange(len(steps)), -1))
        spacings = np.where(regular_indexes < 0, narrowest, np.minimum(steps[regular_indexes], steps).clip(1))
        for index in np.flatnonzero(~is_regular & is_used).tolist():
            missing_count = max((int(steps[index]) - 1) // spacings[index], 1)
            raise build_error(
                index,
                f"{missing_count:,} {'row is' if missing_count == 1 else 'rows are'} missing between them, "
                f"from {format_interval(stamps[index] + min(spacings[index], steps[index] - 1))}",
            )
        return spacings


def _get_local_interval(interval: int, timezone: ZoneInfo) -> int:
    return interval + get_offset_interval_count(interval, timezone)


def get_offset_interval_count(interval: int, timezone: ZoneInfo) -> int:
    """Return by how many intervals local time is ahead of UTC."""
    offset = datetime.datetime.fromtimestamp(max(interval, 0) * INTERVAL_SECONDS, timezone).utcoffset()
    return int((offset or datetime.timedelta()).total_seconds()) // INTERVAL_SECONDS


def _is_midnight(interval: int, timezone: ZoneInfo) -> bool:
    return (
        interval > 0
        and datetime.datetime.fromtimestamp(interval * INTERVAL_SECONDS, timezone).time() == datetime.time()
    )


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
