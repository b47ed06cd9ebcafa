"""Finds the time column of a profile file, and converts its cells to instants."""

import datetime
import re
from collections.abc import Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo, available_timezones

import numpy as np

from gridquorum.config.text_files import quote_cell
from gridquorum.config.times import load_timezone
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import FloatArray
from gridquorum.site.inputs.local_times import SECOND, AmbiguousTimeError, convert_times, is_repeated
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
# Without spaces, its end looks like a negative offset.
_TIGHT_RANGE = re.compile(r"(.* \d\d?:\d\d) ?[-\N{EN DASH}] ?(\d\d?:\d\d)")
_CLOCK_TIME = re.compile(r"(\d\d?(?=:)|(?<=T)\d\d):?(\d\d)(?::[\d.]+)? ?([AP]M)?")
_OFFSET = re.compile(r":\d\d(?:\.\d+)? ?(?:Z|([+-])(\d\d):?(\d\d)?)$")
_DAY_MINUTES = 24 * 60
_END_WORDS = {"end", "ending", "to", "until", "bis", "ende", "tot", "eind", "einde", "fin"}
_END_WORDS |= {"endtime", "enddate", "enddatetime", "stop", "stoptime", "till", "finish", "expires", "expiry"}
_START_WORDS = {
    "start",
    "starting",
    "starttime",
    "startdate",
    "begin",
    "beginning",
    "from",
    "von",
    "beginn",
    "van",
}
# These distinguish a date's column from that of its time of day.
_PART_WORDS = {"date", "time", "day", "datum", "zeit", "uhrzeit", "tijd", "enddate", "endtime"}
_WORD_BOUNDARY = re.compile(r"(?<=[a-z])(?=[A-Z])|(?<=[A-Z])(?=[A-Z][a-z])")
_ZONE_COLUMN_WORDS = {"zone", "timezone", "tz", "offset", "zeitzone", "tijdzone"}
_TIME_WORDS = {"time", "zeit", "uhrzeit", "tijd", "start", "from", "von"}
# Unlike an offset such as -05:00 or +0100, it has no colon and no leading zero.
_PLAIN_NUMBER = re.compile(r"\s*[-+]?(?!0\d)\d[^:]*")
_NUMERIC_OFFSET = re.compile(r"[-+]?(?!0\d)\d{1,5}(?:\.\d+)?")
_MAX_OFFSET_HOURS = 14
_ZONE_BY_WORD = {"cet": "CET", "mez": "CET", "eet": "EET", "wet": "WET", "utc": "UTC", "gmt": "GMT"}
# Each names several zones, or one of a zone's offsets, so it can only confirm the site's own zone.
_ZONE_ABBREVIATION = re.compile(r"(a[cew]|ak|nz|[acehmnp])[sd]t|bst|[ce]est|ist|[jk]st|hkt|msk|sast")
_NAMED_OFFSET = re.compile(r"(?:UTC|GMT) ?([-+\N{MINUS SIGN}]) ?(\d\d?)(?::?(\d\d))?", re.IGNORECASE)
_IANA_NAME = re.compile(r"[A-Z]\w+(?:/[A-Z][\w-]+)+")
# Other titles mention a zone for the export's own time, or to say that the rows are not in it.
_ZONE_TITLE = re.compile(
    r"\W*(?i:(?:all )?(?:times|timestamps)(?: are)? in |(?:time ?zone|zeitzone|tijdzone)\W+)"
    rf"(UTC|GMT|CET|MEZ|{_IANA_NAME.pattern})\W*"
)
_DAY = datetime.timedelta(days=1)


class ZoneHint(NamedTuple):
    """What a column's name says of its zone, if that does not settle the offset all year."""

    column_name: str
    abbreviations: set[str]
    offset: datetime.timedelta | None

    def matches(self, time: datetime.datetime) -> bool:
        if self.offset is not None:
            return time.utcoffset() == self.offset
        return str(time.tzname()).lower() in self.abbreviations


class TimeColumn(NamedTuple):
    # The column of the date, and that of the time of day if it is separate.
    indexes: tuple[int, ...]
    is_end: bool
    # Whether `time_marks` has set `is_end`.
    is_declared: bool
    # Of times without an offset, if it is declared or in the column's name.
    timezone: ZoneInfo | ZoneHint | None
    # Likewise of the rows' ends, if the others have their starts.
    end_indexes: tuple[int, ...]
    # The first column that may name each row's zone, unless `timezone` is known.
    zone_indexes: tuple[int, ...]


def is_date(cell: str) -> bool:
    return _DATE.match(cell) is not None


def choose_time_column(
    path: Path,
    header: Sequence[str],
    row: Sequence[str],
    named_index: int | None,
    layout: ProfileFormat,
    titles: Sequence[str],
) -> TimeColumn:
    """Without `named_index`, take the first date of `row`, but prefer a start to an end, and a named zone."""
    words = [set(re.findall(r"[a-z]+", _WORD_BOUNDARY.sub(" ", name).lower())) for name in header]
    index = named_index
    if index is None:
        index = min(
            (index for index, cell in enumerate(row[: len(header)]) if is_date(cell)),
            key=lambda index: (bool(words[index] & _END_WORDS), words[index].isdisjoint(_ZONE_BY_WORD)),
        )
    indexes: tuple[int, ...] = (index,)
    if (
        index + 1 < min(len(row), len(header))
        and ":" not in row[index]
        and _TIME_OF_DAY.match(row[index + 1])
    ):
        indexes += (index + 1,)
    elif index < len(row) and _DATE.fullmatch(row[index].strip()) and not _CLOCK_TIME.search(row[index]):
        times = [
            other
            for other, cell in enumerate(row[: len(header)])
            if _TIME_OF_DAY.match(cell) and words[other].isdisjoint(_ZONE_COLUMN_WORDS)
        ]
        times.sort(key=lambda other: not words[other] <= _TIME_WORDS)
        indexes += tuple(sorted(times, key=lambda other: bool(words[other] & _END_WORDS))[:1])
    name_words = set().union(*(words[index] for index in indexes))
    is_end, end_indexes = bool(name_words & _END_WORDS), _find_end_indexes(row, words, indexes)
    states_marks = is_end or end_indexes or name_words & _START_WORDS
    if layout.time_marks and not (layout.is_shared and states_marks):
        is_end = layout.time_marks == "end"
    zone = _find_zone(" ".join(header[index] for index in indexes), name_words)
    zone_indexes = tuple(
        index for index, cell in enumerate(row[: len(header)]) if _is_zone_column(words[index], cell)
    )
    if not (zone or zone_indexes):
        zone = _find_title_zone(titles)
    if layout.timezone:
        cells = filter(None, (row[index].strip() for index in zone_indexes[:1]))
        stated = [zone] if zone else [item for cell in cells for item in _list_stated_zones(cell)]
        declared = load_timezone(path, layout.timezone)
        if not (layout.is_shared and stated) or any(_agrees_with(path, item, declared) for item in stated):
            zone = layout.timezone
    timezone = load_timezone(path, zone) if isinstance(zone, str) else zone
    end_indexes, zone_indexes = () if is_end else end_indexes, () if zone else zone_indexes[:1]
    return TimeColumn(indexes, is_end, bool(layout.time_marks), timezone, end_indexes, zone_indexes)


def _find_title_zone(titles: Sequence[str]) -> str | ZoneHint | None:
    match = next(filter(None, map(_ZONE_TITLE.fullmatch, titles)), None)
    return match and _find_zone(match[1], {match[1].lower()})


def _agrees_with(path: Path, stated: str | ZoneHint, declared: ZoneInfo) -> bool:
    """A name such as CET also stands for standard time all year."""
    times = [datetime.datetime(2025, month, 15, tzinfo=declared) for month in (1, 7)]
    if isinstance(stated, ZoneHint):
        return any(map(stated.matches, times))
    offsets = [time.replace(tzinfo=load_timezone(path, stated)).utcoffset() for time in times]
    return [time.utcoffset() for time in times] in (offsets, offsets if "/" in stated else [offsets[0]] * 2)


def _is_zone_column(words: set[str], cell: str) -> bool:
    """A number under `zone_min_c` or `price_offset` is a value, and one under `utc_offset` a zone."""
    if words.isdisjoint(_ZONE_COLUMN_WORDS):
        return False
    if cell.strip()[:1].isdigit() and _PLAIN_NUMBER.fullmatch(cell):
        # Without a sign it may be a row's index, or a tariff's zone.
        return "offset" in words and not words.isdisjoint({"utc", "gmt", "tz", "timezone"})
    explicit_words = {"time", "utc", "gmt", *_ZONE_COLUMN_WORDS} - {"zone", "offset"}
    return words == {"offset"} or bool(words & explicit_words) or not _PLAIN_NUMBER.fullmatch(cell)


def _find_end_indexes(
    row: Sequence[str], words: Sequence[set[str]], start_indexes: tuple[int, ...]
) -> tuple[int, ...]:
    """The column of ends that is named like the starts has their zone. "Hour ending" is only a label."""
    start_words = set().union(*(words[index] for index in start_indexes))
    indexes = [
        index
        for index, cell in enumerate(row[: len(words)])
        if words[index] & _END_WORDS
        and "hour" not in words[index] - start_words
        and (_TIME_OF_DAY.match(cell) or is_date(cell))
        and index not in start_indexes
        and _are_comparable((row[start_indexes[-1]], cell), (start_words, words[index]))
    ]
    if not indexes:
        return ()
    date_indexes = [index for index in indexes if not _CLOCK_TIME.search(row[index])]
    end_index = min(
        indexes,
        key=lambda index: (index in date_indexes, len(words[index] - _END_WORDS - start_words - _PART_WORDS)),
    )
    if not is_date(row[end_index]):
        for index in date_indexes:
            if words[index] ^ words[end_index] <= _PART_WORDS:
                return index, end_index
    return (end_index,)


def _are_comparable(cells: tuple[str, str], names: tuple[set[str], set[str]]) -> bool:
    """Whether both times have offsets, or the words of their columns' names state no different zones."""
    first, second = (words & {"local", *_ZONE_BY_WORD} for words in names)
    return first <= second or second <= first or all(_OFFSET.search(cell.strip()) for cell in cells)


def _get_offset_minutes(match: re.Match[str]) -> int:
    return (60 * int(match[2] or 0) + int(match[3] or 0)) * (-1 if match[1] == "-" else 1)


def _find_zone(column_name: str, words: set[str]) -> str | ZoneHint | None:
    for name in _IANA_NAME.findall(column_name):
        if name in available_timezones():
            return str(name)
    if match := _NAMED_OFFSET.search(column_name):
        offset = datetime.timedelta(hours=int(match[2]), minutes=int(match[3] or 0))
        return ZoneHint(column_name, set(), offset if match[1] == "+" else -offset)
    zone = next((name for word, name in _ZONE_BY_WORD.items() if word in words), None)
    # Two abbreviations are also ordinary words.
    candidates = (word for word in words if word not in ("est", "ist") or word.upper() in column_name)
    if zone in ("UTC", "GMT", None) and any(map(_ZONE_ABBREVIATION.fullmatch, candidates)):
        return ZoneHint(column_name, words, None)
    return zone


def _list_stated_zones(cell: str) -> list[str | ZoneHint]:
    """Return each possible meaning of a zone cell. A number is an offset in hours, minutes or seconds."""
    zone = _find_zone(f"UTC{cell}" if cell[0] in "+-" else cell, {cell.lower()})
    if not _NUMERIC_OFFSET.fullmatch(cell):
        return [zone] if zone else []
    hour_counts = [float(cell) / units_per_hour for units_per_hour in (1, 60, 3600)]
    zones: list[str | ZoneHint] = [
        ZoneHint(cell, set(), datetime.timedelta(hours=hours))
        for hours in hour_counts
        if abs(hours) <= _MAX_OFFSET_HOURS
    ]
    # +1000 is also 10:00.
    return [*zones, zone] if zone and cell[1:].isdigit() and len(cell) == len("+1000") else zones


def _get_minute_of_day(cell: str) -> int:
    hour, minute, half = match.groups() if (match := _CLOCK_TIME.search(cell)) else ("0", "0", None)
    return 60 * (int(hour) % 12 + 12 * (half == "PM") if half else int(hour)) + int(minute)


def _list_elapsed_minutes(start: str, end: str) -> list[float]:
    """Return one duration for each date order in which `start` and `end` parse."""
    minute_counts = []
    for order in ("day_first", "month_first"):
        with suppress(ValueError, OverflowError):
            minute_counts.append((_parse_time(end, order) - _parse_time(start, order)).total_seconds() / 60)
    return minute_counts


def _count_minutes(start: str, end: str) -> float:
    """Without offsets, a clock change is not counted."""
    if not (is_date(end) or _TIME_OF_DAY.match(end)):
        return np.nan
    minute_count = _get_minute_of_day(end) - _get_minute_of_day(start)
    if (start_offset := _OFFSET.search(start)) and (end_offset := _OFFSET.search(end)):
        shift_minutes = _get_offset_minutes(start_offset) - _get_offset_minutes(end_offset)
        if shift_minutes:
            default_minutes = (minute_count + shift_minutes) % _DAY_MINUTES
            return min(_list_elapsed_minutes(start, end), key=abs, default=default_minutes)
    dates = [match[1].split("T")[0] for match in map(_DATE.match, (start, end)) if match]
    if len(set(dates)) == 2:
        return minute_count + min(_list_elapsed_minutes(*dates), key=abs, default=_DAY_MINUTES)
    return minute_count % _DAY_MINUTES


def _split_ranges(cells: Sequence[str], local_zone: ZoneInfo) -> list[tuple[str, str]]:
    """Return each cell's start and end, if any. An offset is the same in most rows, and an end is not."""
    matches = [_TIGHT_RANGE.fullmatch(cell) for cell in cells]
    ranges = [(match[1], match[2]) for match in matches if match]
    is_tight = 2 * sum(_count_minutes(*item) in (15, 30, 60) for item in ranges) > len(cells)
    if len(cells) == len(ranges) == 1:
        year = datetime.date.today().year
        offsets = {local_zone.utcoffset(datetime.datetime(year, month, 1)) for month in (1, 7)}
        is_tight |= -datetime.timedelta(minutes=_get_minute_of_day(ranges[0][1])) not in offsets
    parts = (
        list(match.groups()) if match and is_tight else [*_RANGE_SEPARATOR.split(cell, 1), ""]
        for cell, match in zip(cells, matches, strict=True)
    )
    return [(start.strip(), end.strip()) for start, end, *_ in parts]


class TimeParser:
    """Parses one file's time cells together, since only all of them settle the order of day and month."""

    def __init__(
        self,
        path: Path,
        line_numbers: Sequence[int],
        cells: Sequence[str],
        end_cells: Sequence[str],
        zone_cells: Sequence[str],
        column: TimeColumn,
        local_zone: ZoneInfo,
    ) -> None:
        self._path = path
        self._line_numbers = line_numbers
        self._timezone, self._zone_cells = column.timezone, zone_cells
        ranges = _split_ranges([cell.strip().upper() for cell in cells], local_zone)
        self._cells = [start for start, _ in ranges]
        # Of a range, the start is kept, whatever the column's name says.
        self.is_end = column.is_end and not ranges[0][1]
        ends = [end or cell.strip().upper() for (_, end), cell in zip(ranges, end_cells, strict=True)]
        self._is_start_assumed = not (column.is_end or column.is_declared or any(ends))
        self.has_offsets = all(_OFFSET.search(cell) for cell in (self._cells[-1], ends[-1]))
        self.stated_minutes = np.full(len(cells), np.nan)
        # An end that rows share is that of something else, such as their hour or the file's validity.
        if all(first != second for first, second in pairwise(ends)):
            self.stated_minutes[:] = list(map(_count_minutes, self._cells, ends))

    def compute_unix_seconds(
        self, date_order: DateOrder | None, local_zone: ZoneInfo, plan_seconds: int
    ) -> FloatArray:
        """Of two valid orders, the wrong one spreads the rows over months, or lies far from the plan."""
        self._check_hour_24()
        orders: list[DateOrder] = [date_order or "day_first"]
        match = _SPELLED_TIME.fullmatch(self._cells[0])
        is_year_last = match is not None and len(match["first"]) < 4
        if match is not None and is_year_last and date_order is None and match["mark"] != ".":
            orders.append("month_first")
        readings, errors = [], []
        for order in orders:
            try:
                times = self._resolve_midnights(self._parse_cells(order))
                zone = self._choose_zone(times, local_zone, is_year_last)
                readings.append(convert_times(times, self._read_zone_cells(times, zone), zone, self.is_end))
            except AmbiguousTimeError:
                problem = "occurs twice, since clocks go back; write ISO 8601 with an offset such as +01:00"
                errors.append(self._build_error(0, problem))
            except InputError as error:
                errors.append(error)
        if not readings:
            raise errors[0]
        # One date's rows span an hour more or less if an order takes it for the day of a clock change.
        min_span_s = 2 * _DAY.total_seconds()
        return min(
            readings, key=lambda item: (max(np.ptp(item), min_span_s), np.abs(item - plan_seconds).min())
        )

    def _check_hour_24(self) -> None:
        """Days that have 24:00 instead of 00:00 are stamped with their rows' ends."""
        if self._is_start_assumed and any("24:00" in cell for cell in self._cells):
            minutes = list(map(_get_minute_of_day, self._cells))
            if _DAY_MINUTES in minutes and 0 not in minutes:
                problem = 'ends its date; if times mark ends, declare `time_marks = "end"`'
                raise self._build_error(minutes.index(_DAY_MINUTES), problem)

    def _parse_cells(self, order: DateOrder) -> list[datetime.datetime]:
        times = []
        for index, cell in enumerate(self._cells):
            try:
                times.append(_parse_time(cell, order))
            except (ValueError, OverflowError):
                problem = "is not a timestamp; write ISO 8601 with an offset, such as 2027-01-11T07:30:00Z"
                raise self._build_error(index, problem) from None
            # A conversion between zones could overflow.
            if times[-1].year in (datetime.MINYEAR, datetime.MAXYEAR):
                raise self._build_error(index, "is in the calendar's first or last year; remove the row")
        return times

    def _resolve_midnights(self, times: list[datetime.datetime]) -> list[datetime.datetime]:
        """A day's last row may end at 00:00 of the same date."""
        resolved = list(times)
        for index, time in enumerate(times):
            if time.time() != datetime.time():
                continue
            neighbours = times[max(index - 1, 0) : index + 1 + self.is_end]
            if any(other.hour == 23 and other.date() == time.date() for other in neighbours):
                if not self.is_end:
                    problem = (
                        'follows the last hour of its date; if times mark ends, declare `time_marks = "end"`'
                    )
                    raise self._build_error(index, problem)
                resolved[index] = time + _DAY
        return resolved

    def _choose_zone(
        self, times: Sequence[datetime.datetime], local_zone: ZoneInfo, is_year_last: bool
    ) -> datetime.tzinfo:
        if self._timezone is None:
            # A date in a locale's own spelling is in local time.
            return local_zone if is_year_last else self._require_utc(times, local_zone)
        if not isinstance(hint := self._timezone, ZoneHint):
            return hint
        for index, time in enumerate(times):
            if time.tzinfo is None and not hint.matches(time.replace(tzinfo=local_zone)):
                raise self._build_error(
                    index,
                    f"has no offset, and the zone in {quote_cell(hint.column_name)} is not {local_zone} time "
                    "then; declare the file's `timezone`, such as Etc/GMT-1 for UTC+1 all year",
                )
        return local_zone

    def _read_zone_cells(self, times: Sequence[datetime.datetime], zone: datetime.tzinfo) -> list[int | None]:
        """Refuse a row whose own zone contradicts the default one. Return the folds that the cells settle."""
        stated_zones = {cell: _list_stated_zones(cell) for cell in set(self._zone_cells) - {""}}
        folds: list[int | None] = [None] * len(times)
        # CET names standard time, unless the file also has it in summer.
        rows = zip(times, self._zone_cells, strict=True)
        summer_cells = {cell for time, cell in rows if cell and time.replace(tzinfo=zone, fold=1).dst()}
        for index, (time, cell) in enumerate(zip(times, self._zone_cells, strict=True)):
            if time.tzinfo is not None or not stated_zones.get(cell):
                continue
            hints = [item for item in stated_zones[cell] if isinstance(item, ZoneHint)]
            hints += [
                ZoneHint(cell, set(), load_timezone(self._path, name).utcoffset(time.replace(fold=fold)))
                for name in stated_zones[cell]
                if isinstance(name, str)
                for fold in ((0, 1) if "/" in name or cell in summer_cells else (1,))
            ]
            # A row that ends at a clock change may have the zone of either side.
            is_first, is_second, is_before = (
                any(hint.matches(item.replace(tzinfo=zone)) for hint in hints)
                for item in (time, time.replace(fold=1), time - SECOND)
            )
            if not (is_first or is_second or is_before):
                problem = f"is in {quote_cell(cell)}, which is not {zone} time; declare the file's `timezone`"
                raise self._build_error(index, problem)
            if is_first != is_second and is_repeated(time, zone):
                folds[index] = int(is_second)
        return folds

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
