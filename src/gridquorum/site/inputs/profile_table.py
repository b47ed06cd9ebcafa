"""Splits one profile CSV file into timestamps and numbers."""

import csv
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridquorum.config.text_files import quote_cell, read_text
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_SECONDS, FloatArray
from gridquorum.site.inputs.profile_cells import (
    choose_decimal_mark,
    find_decimal_mark,
    has_ambiguous_mark,
    is_placeholder,
    parse_number,
)
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_times import TimeColumn, TimeParser, choose_time_column, is_date
from gridquorum.site.inputs.profile_units import Unit, find_fahrenheit
from gridquorum.site.inputs.stated_units import (
    Statement,
    choose_unit,
    find_unit_columns,
    is_name_with_unit,
    list_title_statements,
)
from gridquorum.site.specification import MAX_MAGNITUDE

MAX_PROFILE_FILE_MIB = 256
MAX_ROW_COUNT = 400_000  # Over 11 years of intervals.
MAX_LINE_COUNT = 3 * MAX_ROW_COUNT
MAX_LINE_LENGTH = 1_000_000
MAX_HEADER_LINE_NUMBER = 100
TIMESTAMP_COLUMN = "timestamp"

_DELIMITERS = ",;\t|"
_CELL_SEPARATOR = "\x1f"
_LINE = re.compile(r"(?!\Z)[^\r\n]*+(?:\r\n?|\n)?")
# The time cell of a row such as "Total (48 h)".
_LABEL = re.compile(r"\D*$|\W*[^\W\d]{2}")
_NUMBER_START = re.compile(r"\s*[-+.,]*\d")
_NUMBER_CELL = re.compile(r"\s*[-+]?\d+(?:[.,]\d+)?\s*")
_REPLACEMENT = "\N{REPLACEMENT CHARACTER}"
_MAX_ROW_SECONDS = 3600
_MAX_UNIT_CELL_COUNT = 1000


@dataclass(frozen=True, eq=False)
class ProfileTable:
    """A file's data rows, in file order."""

    path: Path
    header: list[str]
    column_names: list[str]
    """The requested names that the file has, in the order of the columns of `values`."""
    declared_units: list[Unit | None]
    stated_units: list[Unit | None]
    """What the file itself says of the columns that no declared unit applies to."""
    line_numbers: NDArray[np.int64]
    unix_seconds: FloatArray
    is_end_stamped: bool
    stated_minutes: FloatArray
    """Each row's duration by the clock; NaN unless the row states its end."""
    end_name: str | None
    """The column that states the rows' ends, if they have their own."""
    has_offsets: bool
    """Whether starts and ends have offsets, so that a clock change does not distort `stated_minutes`."""
    values: FloatArray
    """NaN where a cell is not a number, which matters only if a plan uses it."""
    rows: list[str]
    decimal_mark: str | None
    mark_conflict: str | None
    """Where a number has the other decimal mark."""
    missing_values: tuple[float, ...]
    """The declared ones but 0, which a plan can really have."""
    fahrenheit_line_number: int | None
    """Of a title, or a cell of the first row, that mentions that scale without naming a column."""

    def get_cell(self, row_index: int, column_index: int) -> str:
        return self.rows[row_index].split(_CELL_SEPARATOR, len(self.column_names) - 1)[column_index]

    def is_cell_blank(self, row_index: int, column_index: int) -> bool:
        cell = self.get_cell(row_index, column_index)
        with suppress(ValueError):
            return parse_number(cell, self.decimal_mark) in self.missing_values
        return is_placeholder(cell)

    def check_cell(self, row_index: int, column_index: int) -> None:
        """Raise an InputError that says why the cell's value is NaN."""
        cell = self.get_cell(row_index, column_index)
        location = (
            f"{self.path}, line {self.line_numbers[row_index]}, column {self.column_names[column_index]!r}"
        )
        try:
            value = parse_number(cell, self.decimal_mark)
        except ValueError as error:
            raise InputError(f"{location}: {error}") from None
        if value in self.missing_values:
            raise InputError(
                f"{location}: {quote_cell(cell)} is one of `missing_values`, but a plan needs it"
            )
        raise InputError(
            f"{location}: {quote_cell(cell)} could have a decimal mark or a thousands separator, since "
            f"{self.mark_conflict} has the other decimal mark; use one decimal mark in the whole file"
        )


def group_column_names(names: Iterable[str]) -> dict[str, list[str]]:
    """Group `names` by their spelling without letter case and spacing."""
    names_by_key: dict[str, list[str]] = {}
    for name in sorted(names):
        names_by_key.setdefault(normalize_name(name), []).append(name)
    return names_by_key


def read_profile_table(
    path: Path,
    layout: ProfileFormat,
    names_by_key: Mapping[str, list[str]],
    timezone: ZoneInfo,
    plan_seconds: int,
    past_count: int = 1,
) -> ProfileTable:
    """Read the times and the columns in `names_by_key`. Other columns may hold anything.

    The rows of the `past_count` intervals before the plan must be as well-formed as its own.
    """
    # A replaced byte is harmless: in a requested name or a number it causes an error that quotes it.
    text = read_text(path, MAX_PROFILE_FILE_MIB, errors="replace")
    lines = _iterate_lines(path, text)
    first_lines = list(itertools.islice(lines, MAX_HEADER_LINE_NUMBER))
    header_line_number, delimiter, header = _find_header(path, first_lines, layout.time_column, names_by_key)
    location = f"{path}, line {header_line_number}"
    indexes = _match_columns(location, header, names_by_key)
    _check_encoding(location, header, names_by_key)
    time_names = group_column_names([layout.time_column or TIMESTAMP_COLUMN])
    named_index = next(iter(_match_columns(location, header, time_names).values()), None)

    titles = first_lines[: header_line_number - 1]
    statements = list_title_statements(str(path), titles)
    # By a column of units and its cell: where that first occurs.
    unit_columns, unit_cells = find_unit_columns(header, indexes), dict[tuple[int, str], str]()
    line_numbers: list[int] = []
    time_cells: list[str] = []
    end_cells: list[str] = []
    zone_cells: list[str] = []
    rows: list[str] = []  # One string per row takes an eighth of the memory of one per cell.
    # Of each row: its number of fields, and whether any field beyond the header's has content.
    shapes: list[tuple[int, bool]] = []
    time_column = footer_error = None
    # Of the columns with numbers in the first row, used or not.
    number_indexes = set(indexes.values())
    unit_row: tuple[str, list[str]] | None = None
    data_lines: Iterator[str] = itertools.chain(first_lines[header_line_number:], lines)
    for line_number, cells in _iterate_rows(path, data_lines, delimiter, header_line_number):
        location = f"{path}, line {line_number}"
        if time_column is None:
            has_date = any(map(is_date, cells[: len(header)]))
            if not has_date and (named_index is None or _is_unit_row(cells, named_index)):
                if unit_row is not None:
                    # Such a row, as in Campbell's TOA5 format, comes with times that mark each row's end.
                    raise InputError(
                        f"{location}: the row has no timestamp; keep one header and one row of units, and "
                        'if a data logger stamps each row with its end, set `time_marks = "end"`'
                    )
                unit_row = location, cells + [""] * len(header)
                continue
            # The unit of a time is its zone.
            labels = (
                header if unit_row is None else list(map(" ".join, zip(header, unit_row[1], strict=False)))
            )
            time_column = choose_time_column(path, labels, cells, named_index, layout, titles)
            time_indexes = {*time_column.indexes, *time_column.end_indexes, *time_column.zone_indexes}
            number_indexes.update(
                index
                for index, cell in enumerate(cells[: len(header)])
                if index not in time_indexes and _NUMBER_CELL.fullmatch(cell)
            )
        time_cell, end_cell, zone_cell = (
            " ".join(cells[index].strip() for index in column_indexes if index < len(cells))
            for column_indexes in (time_column.indexes, time_column.end_indexes, time_column.zone_indexes)
        )
        if _LABEL.match(time_cell):
            # A row such as "Total" is an error only if data follows it.
            footer_error = footer_error or InputError(
                f"{location}: {quote_cell(time_cell)} is not a timestamp; remove a row of totals"
            )
            continue
        if footer_error:
            raise footer_error
        if len(rows) == MAX_ROW_COUNT:
            raise InputError(f"{path}: the file has more than {MAX_ROW_COUNT:,} rows")
        shapes.append((len(cells), any(map(str.strip, cells[len(header) :]))))
        line_numbers.append(line_number)
        for index in unit_columns if len(unit_cells) < _MAX_UNIT_CELL_COUNT else ():
            unit_cells.setdefault((index, "".join(cells[index : index + 1]).strip()), location)
        time_cells.append(time_cell)
        end_cells.append(end_cell)
        zone_cells.append(zone_cell)
        rows.append(_CELL_SEPARATOR.join(["".join(cells[index : index + 1]) for index in indexes.values()]))
    if time_column is None or not rows:
        hint = "; if `curl -d` sent the file without its line ends, use `--data-binary`" * (
            len(first_lines) == 1
        )
        raise footer_error or InputError(f"{path}: there are no rows below the header{hint}")

    parser = TimeParser(path, line_numbers, time_cells, end_cells, zone_cells, time_column, timezone)
    unix_seconds = parser.compute_unix_seconds(layout.date_order, timezone, plan_seconds)
    current_seconds = plan_seconds - past_count * INTERVAL_SECONDS
    for index, problem in _find_shape_errors(shapes, len(header)):
        if unix_seconds[index] >= current_seconds:
            raise InputError(f"{path}, line {line_numbers[index]}: {problem}")
        rows[index] = _CELL_SEPARATOR * (len(indexes) - 1)
    # Other delimiters also come from locales in which 1.234 is an integer.
    is_planned = unix_seconds > current_seconds - _MAX_ROW_SECONDS
    decimal_mark = _find_mark(itertools.compress(rows, is_planned))
    decimal_mark = decimal_mark or ("." if delimiter == "," else _find_mark(rows))
    values, mark_conflict = _parse_values(rows, len(indexes), decimal_mark), None
    if decimal_mark and any(map(has_ambiguous_mark, rows)):
        data_lines = itertools.islice(_iterate_lines(path, text), header_line_number, None)
        planned_lines = set(itertools.compress(line_numbers, is_planned))
        all_rows = _iterate_rows(path, data_lines, delimiter, header_line_number)
        planned_rows = (row for row in all_rows if row[0] in planned_lines)
        mark_conflict = _find_other_mark(planned_rows, time_column, decimal_mark)
    if mark_conflict:
        for row, row_values in zip(rows, values, strict=True):
            row_values[list(map(has_ambiguous_mark, row.split(_CELL_SEPARATOR, len(indexes) - 1)))] = np.nan
    missing_values = tuple(filter(None, layout.missing_values))
    values[np.isin(values, missing_values)] = np.nan
    if unit_row is not None:
        statements += (
            Statement(unit_row[0], *item)
            for item in zip(unit_row[1], map(normalize_name, header), strict=False)
        )
    for index, key in unit_columns.items():
        # A single one after a used column may be meant for all columns.
        is_paired = len(unit_columns) > 1 or index - 1 not in indexes.values()
        if key is None and is_paired and index - 1 in number_indexes:
            unit_columns[index] = normalize_name(header[index - 1])
    statements += (
        Statement(location, cell, unit_columns[index]) for (index, cell), location in unit_cells.items()
    )
    units = [
        choose_unit(layout, header[index].strip(), statements, len(number_indexes))
        for index in indexes.values()
    ]
    return ProfileTable(
        path,
        header,
        list(indexes),
        [None if is_stated else unit for unit, is_stated in units],
        [unit if is_stated else None for unit, is_stated in units],
        np.array(line_numbers),
        unix_seconds,
        parser.is_end,
        parser.stated_minutes,
        header[time_column.end_indexes[0]].strip() if time_column.end_indexes else None,
        parser.has_offsets,
        values,
        rows,
        decimal_mark,
        mark_conflict,
        missing_values,
        _find_fahrenheit_line(first_lines, [*range(1, header_line_number), line_numbers[0]]),
    )


def has_column(path: Path, name: str) -> bool:
    """Whether a line that may be the header has a cell with `name`."""
    text = read_text(path, MAX_PROFILE_FILE_MIB, errors="replace")
    lines = itertools.islice(_iterate_lines(path, text), MAX_HEADER_LINE_NUMBER)
    rows = (_split_line(line, delimiter) for line in lines for delimiter in _DELIMITERS)
    return any(normalize_name(name) in map(normalize_name, row) for row in rows)


def _find_fahrenheit_line(lines: list[str], line_numbers: list[int]) -> int | None:
    numbered_lines = enumerate(lines, start=1)
    return next(
        (number for number, line in numbered_lines if number in line_numbers and find_fahrenheit(line)), None
    )


def _is_unit_row(cells: list[str], time_index: int) -> bool:
    """A row of data whose time is misspelled or missing still has a digit at the start of a cell."""
    is_label = _LABEL.match("".join(cells[time_index : time_index + 1]))
    return bool(is_label) and not any(_NUMBER_START.match(cell) and cell.strip() != "1" for cell in cells)


def _find_other_mark(
    rows: Iterable[tuple[int, list[str]]], time_column: TimeColumn, decimal_mark: str
) -> str | None:
    """Describe the first number, in any column, that can only have the other decimal mark."""
    other_mark, time_indexes = ".,".replace(decimal_mark, ""), time_column.indexes + time_column.end_indexes
    for line_number, cells in rows:
        for index, cell in enumerate(cells):
            if other_mark in cell and index not in time_indexes and choose_decimal_mark([cell]) == other_mark:
                return f"{quote_cell(cell)} in line {line_number}"
    return None


def _find_mark(rows: Iterable[str]) -> str | None:
    marked_rows = filter(find_decimal_mark, rows)
    return choose_decimal_mark(cell for row in marked_rows for cell in row.split(_CELL_SEPARATOR))


def _iterate_lines(path: Path, text: str) -> Iterator[str]:
    for line_number, match in enumerate(_LINE.finditer(text), start=1):
        if line_number > MAX_LINE_COUNT:
            raise InputError(f"{path}: the file has more than {MAX_LINE_COUNT:,} lines")
        if match.end() - match.start() > MAX_LINE_LENGTH:
            raise InputError(f"{path}, line {line_number}: more than {MAX_LINE_LENGTH:,} characters")
        yield match.group()


def _find_header(
    path: Path, lines: list[str], time_name: str | None, names_by_key: Mapping[str, list[str]]
) -> tuple[int, str, list[str]]:
    """Return the header's line number, its delimiter and its cells.

    It has the time column's name. If the file has no such name, it has a requested one, and dates follow it.
    """
    if not lines:
        raise InputError(f"{path}: the file is empty")
    time_key = normalize_name(time_name or TIMESTAMP_COLUMN)
    for keys in ({time_key},) if time_name else ({time_key}, names_by_key.keys()):
        for (index, line), delimiter in itertools.product(enumerate(lines), _DELIMITERS):
            cells = _split_line(line, delimiter)
            if keys.isdisjoint(map(normalize_name, cells)):
                continue
            if time_key in keys or any(
                any(map(is_date, _split_line(row, delimiter))) for row in lines[index + 1 :]
            ):
                while not cells[-1].strip():
                    cells.pop()
                return index + 1, delimiter, cells
    for (index, line), delimiter in itertools.product(enumerate(lines), _DELIMITERS):
        _check_encoding(f"{path}, line {index + 1}", _split_line(line, delimiter), [time_key, *names_by_key])
        check_unit_suffixes(f"{path}, line {index + 1}", _split_line(line, delimiter), names_by_key)
    raise InputError(
        f"{path}: no CSV header with a `{time_name or TIMESTAMP_COLUMN}` column in the first "
        f"{MAX_HEADER_LINE_NUMBER} lines{'' if time_name else ', nor one with a column that a device uses'}; "
        "fields are separated by commas, semicolons, tabs or bars"
    )


def check_unit_suffixes(location: str, header: list[str], names_by_key: Mapping[str, list[str]]) -> None:
    """Refuse a column that is a missing one but for the unit in its name, since it would be ignored."""
    keys = set(map(normalize_name, header))
    for key, cell in itertools.product(sorted(names_by_key.keys() - keys), header):
        if (
            key[:2] == normalize_name(cell)[:2]
            and normalize_name(cell) not in names_by_key
            and is_name_with_unit(cell, key)
        ):
            raise InputError(
                f"{location}: no device uses {quote_cell(cell)}; name it {names_by_key[key][0]!r}, "
                "and put its unit into a row below the header or into `units`"
            )


def _check_encoding(location: str, header: list[str], keys: Iterable[str]) -> None:
    """Refuse a name that would be a requested one, but for bytes that are not UTF-8."""
    for name in (name for name in header if _REPLACEMENT in name):
        key = normalize_name(name)
        if any(not other.isascii() and _keep_ascii(other) == _keep_ascii(key) for other in keys):
            raise InputError(f"{location}: {quote_cell(name)} is not valid UTF-8; save the file as UTF-8")


def _keep_ascii(text: str) -> bytes:
    return text.encode("ascii", "ignore")


def _split_line(line: str, delimiter: str) -> list[str]:
    try:
        return next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
    except csv.Error:
        return []


def _match_columns(location: str, header: list[str], names_by_key: Mapping[str, list[str]]) -> dict[str, int]:
    """Map each requested name that is present to its index. An exact match beats a normalized one."""
    indexes_by_key: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        indexes_by_key.setdefault(normalize_name(name), []).append(index)
    indexes = {}
    for key, similar_indexes in indexes_by_key.items():
        for name in names_by_key.get(key, ()):
            matches = [index for index in similar_indexes if header[index].strip() == name] or similar_indexes
            if len(matches) > 1:
                raise InputError(
                    f"{location}: columns {matches[0] + 1} and {matches[1] + 1} are both named {name!r}"
                )
            indexes[name] = matches[0]
    return indexes


def _iterate_rows(
    path: Path, lines: Iterator[str], delimiter: str, header_line_number: int
) -> Iterator[tuple[int, list[str]]]:
    """Yield each row that is neither empty nor a comment, with its first line number."""
    reader = csv.reader(lines, delimiter=delimiter, skipinitialspace=True)
    line_number = header_line_number + 1
    try:
        for cells in reader:
            is_multiline = header_line_number + reader.line_num > line_number
            inner_lines = (line for cell in cells if is_multiline for line in cell.splitlines()[1:])
            if any(
                is_date(cell) for line in inner_lines if delimiter in line for cell in line.split(delimiter)
            ):
                raise csv.Error("a cell runs into the rows below it")
            if any(map(str.strip, cells)) and not cells[0].startswith("# "):
                yield line_number, cells
            line_number = header_line_number + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"{path}, line {line_number}: {error}; is a quote left open?") from error


def _find_shape_errors(shapes: list[tuple[int, bool]], column_count: int) -> Iterator[tuple[int, str]]:
    """Allow empty trailing cells only if most rows have them, since a split number also adds a cell."""
    [(usual_width, _)] = Counter(max(width, column_count) for width, _ in shapes).most_common(1)
    for index, (width, has_extra_content) in enumerate(shapes):
        if width != usual_width or has_extra_content:
            expected_count = column_count if width < column_count or has_extra_content else usual_width
            hint = "; does a number contain the delimiter?" if width > expected_count else ""
            yield index, f"the row has {width} fields where {expected_count} are expected{hint}"


def _parse_values(rows: list[str], column_count: int, decimal_mark: str | None) -> FloatArray:
    values = np.empty((len(rows), column_count))
    for row, output in zip(rows, values, strict=True):
        if not column_count or _parse_plain_row(row, decimal_mark, output):
            continue
        for index, cell in enumerate(row.split(_CELL_SEPARATOR, column_count - 1)):
            try:
                output[index] = parse_number(cell, decimal_mark)
            except ValueError:
                output[index] = np.nan
    return values


def _parse_plain_row(row: str, decimal_mark: str | None, output: FloatArray) -> bool:
    """Fill `output` if every cell is an unformatted number in range, which is the common, quick case."""
    if "_" in row or (decimal_mark != "." and "." in row):
        return False
    cells = (row.replace(",", ".") if decimal_mark == "," else row).split(_CELL_SEPARATOR)
    try:
        output[:] = list(map(float, cells))
    except ValueError:
        return False
    return bool(np.abs(output).max() <= MAX_MAGNITUDE)
