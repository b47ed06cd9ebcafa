"""Splits one profile CSV file into timestamps and numbers."""

import csv
import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping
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
    is_placeholder,
    parse_number,
)
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_times import TimeParser, choose_time_column, is_date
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
_REPLACEMENT = "\N{REPLACEMENT CHARACTER}"
_MAX_ROW_SECONDS = 3600


@dataclass(frozen=True, eq=False)
class ProfileTable:
    """A file's data rows, in file order."""

    path: Path
    header: list[str]
    column_names: list[str]
    """The requested names that the file has, in the order of the columns of `values`."""
    header_names: list[str]
    """The same columns, as the header spells them."""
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

    def get_cell(self, row_index: int, column_index: int) -> str:
        return self.rows[row_index].split(_CELL_SEPARATOR, len(self.column_names) - 1)[column_index]

    def is_cell_blank(self, row_index: int, column_index: int) -> bool:
        return is_placeholder(self.get_cell(row_index, column_index))

    def check_cell(self, row_index: int, column_index: int) -> None:
        try:
            parse_number(self.get_cell(row_index, column_index), self.decimal_mark)
        except ValueError as error:
            line_number, name = self.line_numbers[row_index], self.column_names[column_index]
            raise InputError(f"{self.path}, line {line_number}, column {name!r}: {error}") from None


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
) -> ProfileTable:
    """Read the times and the columns in `names_by_key`. Other columns may hold anything."""
    # A replaced byte is harmless: in a requested name or a number it causes an error that quotes it.
    lines = _iterate_lines(path, read_text(path, MAX_PROFILE_FILE_MIB, errors="replace"))
    first_lines = list(itertools.islice(lines, MAX_HEADER_LINE_NUMBER))
    header_line_number, delimiter, header = _find_header(path, first_lines, layout.time_column, names_by_key)
    location = f"{path}, line {header_line_number}"
    indexes = _match_columns(location, header, names_by_key)
    _check_encoding(location, header, names_by_key)
    time_names = group_column_names([layout.time_column or TIMESTAMP_COLUMN])
    named_index = next(iter(_match_columns(location, header, time_names).values()), None)

    line_numbers: list[int] = []
    time_cells: list[str] = []
    end_cells: list[str] = []
    zone_cells: list[str] = []
    rows: list[str] = []  # One string per row takes an eighth of the memory of one per cell.
    # Of each row: its number of fields, and whether any field beyond the header's has content.
    shapes: list[tuple[int, bool]] = []
    time_column = footer_error = None
    data_lines = itertools.chain(first_lines[header_line_number:], lines)
    for line_number, cells in _iterate_rows(path, data_lines, delimiter, header_line_number):
        location = f"{path}, line {line_number}"
        if time_column is None:
            if named_index is None and not any(map(is_date, cells[: len(header)])):
                raise InputError(f"{location}: the row has no timestamp; remove a row of units")
            time_column = choose_time_column(path, header, cells, named_index, layout)
        time_cell, end_cell, zone_cell = (
            " ".join(cells[index].strip() for index in column_indexes if index < len(cells))
            for column_indexes in (time_column.indexes, time_column.end_indexes, time_column.zone_indexes)
        )
        if _LABEL.match(time_cell):
            # A row such as "Total" is an error only if data follows it.
            footer_error = footer_error or InputError(
                f"{location}: {quote_cell(time_cell)} is not a timestamp; remove a row of units or totals"
            )
            continue
        if footer_error:
            raise footer_error
        if len(rows) == MAX_ROW_COUNT:
            raise InputError(f"{path}: the file has more than {MAX_ROW_COUNT:,} rows")
        shapes.append((len(cells), any(map(str.strip, cells[len(header) :]))))
        line_numbers.append(line_number)
        time_cells.append(time_cell)
        end_cells.append(end_cell)
        zone_cells.append(zone_cell)
        rows.append(_CELL_SEPARATOR.join(["".join(cells[index : index + 1]) for index in indexes.values()]))
    if time_column is None or not rows:
        raise footer_error or InputError(f"{path}: there are no rows below the header")

    parser = TimeParser(path, line_numbers, time_cells, end_cells, zone_cells, time_column, timezone)
    unix_seconds = parser.compute_unix_seconds(layout.date_order, timezone, plan_seconds)
    current_seconds = plan_seconds - INTERVAL_SECONDS
    for index, problem in _find_shape_errors(shapes, len(header)):
        if unix_seconds[index] >= current_seconds:
            raise InputError(f"{path}, line {line_numbers[index]}: {problem}")
        rows[index] = _CELL_SEPARATOR * (len(indexes) - 1)
    # Other delimiters also come from locales in which 1.234 is an integer.
    decimal_mark = _find_mark(itertools.compress(rows, unix_seconds > current_seconds - _MAX_ROW_SECONDS))
    decimal_mark = decimal_mark or ("." if delimiter == "," else _find_mark(rows))
    return ProfileTable(
        path,
        header,
        list(indexes),
        [header[index].strip() for index in indexes.values()],
        np.array(line_numbers),
        unix_seconds,
        parser.is_end,
        parser.stated_minutes,
        header[time_column.end_indexes[0]].strip() if time_column.end_indexes else None,
        parser.has_offsets,
        _parse_values(rows, len(indexes), decimal_mark),
        rows,
        decimal_mark,
    )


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
    raise InputError(
        f"{path}: no CSV header with a `{time_name or TIMESTAMP_COLUMN}` column in the first "
        f"{MAX_HEADER_LINE_NUMBER} lines{'' if time_name else ', nor one with a column that a device uses'}; "
        "fields are separated by commas, semicolons, tabs or bars"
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
