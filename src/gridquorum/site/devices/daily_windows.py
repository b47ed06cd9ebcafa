"""Converts a window in local time to the intervals of each of its days."""

import datetime
from functools import lru_cache
from zoneinfo import ZoneInfo

from gridquorum.protocol.units import INTERVAL_SECONDS
from gridquorum.site.specification import INTERVAL_MINUTES, DailyWindow

MAX_CACHED_BOUNDARY_COUNT = 4096
_DAY = datetime.timedelta(days=1)


def find_daily_windows(
    window: DailyWindow, timezone: ZoneInfo, first: int, end: int, min_count: int = 0
) -> list[range]:
    """Return the whole windows that contain an interval from `first` to `end` - 1.

    One that a clock change shortens below `min_count` intervals ends later: at most after its usual length,
    and by the next day's start.
    """
    min_count = min(min_count, window.nominal_minutes // INTERVAL_MINUTES)
    end_offset = _DAY if window.end <= window.start else datetime.timedelta()
    day, last_day = _get_local_time(first, timezone).date() - _DAY, _get_local_time(end, timezone).date()
    windows = []
    while day <= last_day:
        start = _find_boundary(day, window.start, timezone)
        stop = _find_boundary(day + end_offset, window.end, timezone)
        if stop - start < min_count:
            stop = min(start + min_count, _find_boundary(day + _DAY, window.start, timezone))
        if day.weekday() in window.weekdays and max(start, first) < min(stop, end):
            windows.append(range(start, stop))
        day += _DAY
    return windows


def _get_local_time(interval: int, timezone: ZoneInfo) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(interval * INTERVAL_SECONDS, timezone).replace(tzinfo=None)


@lru_cache(MAX_CACHED_BOUNDARY_COUNT)
def _find_boundary(day: datetime.date, time: datetime.time, timezone: ZoneInfo) -> int:
    """Return the first interval that starts at or after this local time, which may be skipped or repeated."""
    local_time = datetime.datetime.combine(day, time)
    interval = int(local_time.replace(tzinfo=timezone).timestamp()) // INTERVAL_SECONDS
    while _get_local_time(interval - 1, timezone) >= local_time:
        interval -= 1
    return interval
