"""Splits one profile CSV file into timestamps and numbers."""

import csv
import itertools
import re
import unicodedata
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridquorum.config.text_files import read_text
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import FloatArray
from gridquorum.site.inputs.profile_cells import find_decimal_mark, parse_number, parse_timestamp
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
_DIGIT = re.compile(r"\d")


@dataclass(frozen=True, eq=False)
class ProfileTable:
    """A file's data rows, in file order."""

    path: Path
    header: list[str]
    column_names: list[str]
    """The requested names that the file has, in the order of the columns of `values`."""
    line_numbers: NDArray[np.int64]
    unix_seconds: FloatArray
    values: FloatArray


def group_column_names(names: Iterable[str]) -> dict[str, list[str]]:
    """Group `names` and the timestamp column by their spelling without letter case and spacing."""
    names_by_key: dict[str, list[str]] = {}
    for name in sorted({TIMESTAMP_COLUMN, *names}):
        names_by_key.setdefault(_normalize_name(name), []).append(name)
    return names_by_key


def read_profile_table(path: Path, names_by_key: Mapping[str, list[str]], timezone: ZoneInfo) -> ProfileTable:
    """Read the timestamps and the columns in `names_by_key`. Other columns may hold anything."""
    # A replaced byte is harmless: in a requested name or a number it causes an error that quotes it.
    lines = _iterate_lines(path, read_text(path, MAX_PROFILE_FILE_MIB, errors="replace"))
    header_line_number, delimiter, header = _find_header(path, lines)
    indexes = _match_columns(f"{path}, line {header_line_number}", header, names_by_key)
    timestamp_index = indexes.pop(TIMESTAMP_COLUMN)
    value_indexes = list(indexes.values())

    line_numbers: list[int] = []
    unix_seconds: list[float] = []
    rows: list[str] = []  # One string per row takes an eighth of the memory of one per cell.
    row_width = None
    footer_error = None
    for line_number, cells in _iterate_rows(path, lines, delimiter, header_line_number):
        try:
            _check_field_count(cells, len(header), row_width)
            timestamp = parse_timestamp(cells[timestamp_index], timezone)
        except ValueError as error:
            row_error = InputError(f"{path}, line {line_number}: {error}")
            if timestamp_index < len(cells) and _DIGIT.search(cells[timestamp_index]):
                raise row_error from None
            # A row such as "Total" is an error only if data follows it.
            footer_error = footer_error or InputError(f"{row_error}; remove a row of units or totals")
            continue
        if footer_error:
            raise footer_error
        if len(rows) == MAX_ROW_COUNT:
            raise InputError(f"{path}: the file has more than {MAX_ROW_COUNT:,} rows")
        row_width = len(cells)
        line_numbers.append(line_number)
        unix_seconds.append(timestamp.timestamp())
        rows.append(_CELL_SEPARATOR.join([cells[index] for index in value_indexes]))
    if not rows:
        raise footer_error or InputError(f"{path}: there are no rows below the header")

    values = _parse_values(path, rows, line_numbers, list(indexes), delimiter)
    return ProfileTable(path, header, list(indexes), np.array(line_numbers), np.array(unix_seconds), values)


def _normalize_name(name: str) -> str:
    return re.sub(r"[\s_]+", "_", unicodedata.normalize("NFKC", name).strip().casefold())


def _iterate_lines(path: Path, text: str) -> Iterator[str]:
    for line_number, match in enumerate(_LINE.finditer(text), start=1):
        if line_number > MAX_LINE_COUNT:
            raise InputError(f"{path}: the file has more than {MAX_LINE_COUNT:,} lines")
        if match.end() - match.start() > MAX_LINE_LENGTH:
            raise InputError(f"{path}, line {line_number}: more than {MAX_LINE_LENGTH:,} characters")
        yield match.group()


def _find_header(path: Path, lines: Iterator[str]) -> tuple[int, str, list[str]]:
    """Consume `lines` up to the header; return its line number, its delimiter and its cells."""
    line_number = 0
    for line_number, line in enumerate(itertools.islice(lines, MAX_HEADER_LINE_NUMBER), start=1):
        if TIMESTAMP_COLUMN not in line.casefold():
            continue
        for delimiter in _DELIMITERS:
            try:
                cells = next(csv.reader([line], delimiter=delimiter, skipinitialspace=True))
            except csv.Error:
                continue
            if TIMESTAMP_COLUMN in map(_normalize_name, cells):
                while not cells[-1].strip():
                    cells.pop()
                return line_number, delimiter, cells
    if line_number == 0:
        raise InputError(f"{path}: the file is empty")
    raise InputError(
        f"{path}: no CSV header with a `{TIMESTAMP_COLUMN}` column in the first "
        f"{MAX_HEADER_LINE_NUMBER} lines; fields are separated by commas, semicolons, tabs or bars"
    )


def _match_columns(location: str, header: list[str], names_by_key: Mapping[str, list[str]]) -> dict[str, int]:
    """Map each requested name that is present to its index. An exact match beats a normalized one."""
    indexes_by_key: dict[str, list[int]] = {}
    for index, name in enumerate(header):
        indexes_by_key.setdefault(_normalize_name(name), []).append(index)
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
            if any(map(str.strip, cells)) and not cells[0].startswith("# "):
                yield line_number, cells
            line_number = header_line_number + reader.line_num + 1
    except csv.Error as error:
        raise InputError(f"{path}, line {line_number}: {error}; is a quote left open?") from error


def _check_field_count(cells: list[str], column_count: int, row_width: int | None) -> None:
    """Allow empty trailing cells only if all rows have them, since a split number also adds a cell."""
    if len(cells) < column_count or any(map(str.strip, cells[column_count:])):
        expected_count = column_count
    elif row_width is not None and len(cells) != row_width:
        expected_count = row_width
    else:
        return
    hint = "; does a number contain the delimiter?" if len(cells) > expected_count else ""
    raise ValueError(f"the row has {len(cells)} fields where {expected_count} are expected{hint}")


def _parse_values(
    path: Path, rows: list[str], line_numbers: list[int], column_names: list[str], delimiter: str
) -> FloatArray:
    values = np.empty((len(rows), len(column_names)))
    if not column_names:
        return values
    # Semicolons come from locales in which 1.234 is an integer.
    decimal_mark = next(filter(None, map(find_decimal_mark, rows)), None if delimiter == ";" else ".")
    for row_index, row in enumerate(rows):
        if _parse_plain_row(row, decimal_mark, values[row_index]):
            continue
        for index, cell in enumerate(row.split(_CELL_SEPARATOR, len(column_names) - 1)):
            try:
                values[row_index, index] = parse_number(cell, decimal_mark)
            except ValueError as error:
                location = f"{path}, line {line_numbers[row_index]}, column {column_names[index]!r}"
                raise InputError(f"{location}: {error}") from None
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
