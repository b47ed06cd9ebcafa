"""Finds the time column of a profile file, and converts its cells to instants."""

import datetime
import re
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.config.text_files import quote_cell
from gridquorum.config.times import load_timezone
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import FloatArray
from gridquorum.site.inputs.profile_format import DateOrder, ProfileFormat

_DATE = re.compile(r"\s*(\d{4}[/.-]\d\d?[/.-]\d\d?|\d\d?[/.-]\d\d?[/.-]\d\d(\d\d)?\b|\d{8}T\d{4})")
_TIME_OF_DAY = re.compile(r"\s*\d\d?:\d\d")
_SPELLED_TIME = re.compile(
    r"(?P<first>\d\d?|\d{4})(?P<mark>[/.-])(?P<second>\d\d?)[/.-](?P<third>\d{4}|\d\d?)"
    r"(?:[T, ]+(?P<hour>\d\d?):(?P<minutes>\d\d(?::\d\d(?:\.\d+)?)?) ?(?P<half>[AP]M)?)?"
    r" ?(?P<offset>Z|UTC|GMT|[+-]\d\d(?::?\d\d)?)?"
)
# A cell may hold its interval's start and end.
_RANGE_SEPARATOR = re.compile(" [-\N{EN DASH}] ")
_END_WORDS = {"end", "ending", "to", "until", "bis", "ende", "tot", "eind", "einde", "fin"}
_ZONE_WORDS = {"utc", "gmt", "wet", "cet", "eet"}


class TimeColumn(NamedTuple):
    # The column of the date, and that of the time of day if it is separate.
    indexes: tuple[int, ...]
    is_end: bool
    # Of times without an offset, if it is declared or in the column's name.
    timezone: ZoneInfo | None


def is_date(cell: str) -> bool:
    return _DATE.match(cell) is not None


def choose_time_column(
    path: Path, header: Sequence[str], row: Sequence[str], named_index: int | None, layout: ProfileFormat
) -> TimeColumn:
    """Without `named_index`, take the first date of `row`, but prefer a start to an end, and a named zone."""
    words = [set(re.findall(r"[a-z]+", re.sub(r"(?<=[a-z])(?=[A-Z])", " ", name).lower())) for name in header]
    index = named_index
    if index is None:
        index = min(
            (index for index, cell in enumerate(row[: len(header)]) if is_date(cell)),
            key=lambda index: (bool(words[index] & _END_WORDS), not words[index] & _ZONE_WORDS),
        )
    indexes: tuple[int, ...] = (index,)
    if (
        index + 1 < min(len(row), len(header))
        and ":" not in row[index]
        and _TIME_OF_DAY.match(row[index + 1])
    ):
        indexes += (index + 1,)
    name_words = set().union(*(words[index] for index in indexes))
    zone_name = layout.timezone or min(name_words & _ZONE_WORDS, default="").upper()
    is_end = layout.time_marks == "end" if layout.time_marks else bool(name_words & _END_WORDS)
    return TimeColumn(indexes, is_end, load_timezone(path, zone_name) if zone_name else None)


class TimeParser:
    """Parses one file's time cells together, since only all of them settle the order of day and month."""

    def __init__(self, path: Path, line_numbers: Sequence[int], cells: Sequence[str]) -> None:
        self._path = path
        self._line_numbers = line_numbers
        self._cells = [_RANGE_SEPARATOR.split(cell, 1)[0].strip().upper() for cell in cells]

    def compute_unix_seconds(
        self, date_order: DateOrder | None, timezone: ZoneInfo | None, local_zone: ZoneInfo, plan_seconds: int
    ) -> FloatArray:
        """Of two valid orders, the wrong one spreads the rows over months, or lies far from the plan."""
        orders: list[DateOrder] = [date_order or "day_first"]
        match = _SPELLED_TIME.fullmatch(self._cells[0])
        is_year_last = match is not None and len(match["first"]) < 4
        if match is not None and is_year_last and date_order is None and match["mark"] != ".":
            orders.append("month_first")
        readings, errors = [], []
        for order in orders:
            try:
                times = self._parse_cells(order)
            except InputError as error:
                errors.append(error)
                continue
            # A date in a locale's own spelling is in local time.
            zone = timezone or (local_zone if is_year_last else self._require_utc(times, local_zone))
            readings.append(_convert_times(times, zone))
        if not readings:
            raise errors[0]
        return min(readings, key=lambda seconds: (np.ptp(seconds), np.abs(seconds - plan_seconds).min()))

    def _parse_cells(self, order: DateOrder) -> list[datetime.datetime]:
        times = []
        for index, cell in enumerate(self._cells):
            try:
                times.append(_parse_time(cell, order))
            except (ValueError, OverflowError):
                problem = "is not a timestamp; write ISO 8601 with an offset, such as 2027-01-11T07:30:00Z"
                raise self._build_error(index, problem) from None
        return times

    def _require_utc(self, times: Sequence[datetime.datetime], local_zone: ZoneInfo) -> datetime.tzinfo:
        for index, time in enumerate(times):
            if time.tzinfo is None and any(local_zone.utcoffset(time.replace(fold=fold)) for fold in (0, 1)):
                raise self._build_error(
                    index,
                    f"has no offset, so it could be UTC or {local_zone} time; append Z or an offset such as "
                    "+01:00, or declare the file's `timezone`",
                )
        return datetime.UTC

    def _build_error(self, index: int, problem: str) -> InputError:
        location = f"{self._path}, line {self._line_numbers[index]}"
        return InputError(f"{location}: {quote_cell(self._cells[index])} {problem}")


def _parse_time(text: str, order: DateOrder) -> datetime.datetime:
    try:
        return datetime.datetime.fromisoformat(text)
    except ValueError:
        if (match := _SPELLED_TIME.fullmatch(text)) is None:
            raise
    if len(match["first"]) == 4:
        year, month, day = match.group("first", "second", "third")
    else:
        day, month = match.group("first", "second")[:: 1 if order == "day_first" else -1]
        year = match["third"].zfill(2).rjust(3, "0").rjust(4, "2")
    hour = int(match["hour"] or 0)
    if hour > (12 if match["half"] else 24):
        raise ValueError(f"hour = {hour} is out of range")
    if match["half"]:
        hour = hour % 12 + 12 * (match["half"] == "PM")
    offset = "Z" if match["offset"] in ("UTC", "GMT") else match["offset"] or ""
    midnight = f"{year}-{int(month):02}-{int(day):02}T00:{match['minutes'] or '00'}{offset}"
    return datetime.datetime.fromisoformat(midnight) + datetime.timedelta(hours=hour)


def _convert_times(times: Sequence[datetime.datetime], zone: datetime.tzinfo) -> FloatArray:
    """Where clocks go back, the second row with a local time is the later instant."""
    step = -1 if times[-1].replace(tzinfo=None) < times[0].replace(tzinfo=None) else 1
    seen_times = set()
    seconds = []
    for time in times[::step]:
        if time.tzinfo is None:
            is_repeated = time in seen_times
            seen_times.add(time)
            time = time.replace(tzinfo=zone, fold=is_repeated)
        seconds.append(time.timestamp())
    return np.array(seconds[::step])
