"""Loads that need an amount of energy in a daily window."""

import datetime
from collections.abc import Sequence
from functools import lru_cache
from zoneinfo import ZoneInfo

from gridquorum.protocol.units import INTERVAL_SECONDS, MARKETS
from gridquorum.site.devices.model import Coupling
from gridquorum.site.devices.windowed_load import Window, WindowedLoadModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import ShiftableLoad

MAX_CACHED_BOUNDARY_COUNT = 4096
_DAY = datetime.timedelta(days=1)


class ShiftableLoadModel(WindowedLoadModel[ShiftableLoad]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[Window]:
        load = self.device
        end_offset = _DAY if load.window_end <= load.window_start else datetime.timedelta()
        day, last_day = _get_local_time(first, timezone).date() - _DAY, _get_local_time(end, timezone).date()
        windows = []
        while day <= last_day:
            start = _find_boundary(day, load.window_start, timezone)
            stop = _find_boundary(day + end_offset, load.window_end, timezone)
            if max(start, first) < min(stop, end):
                windows.append(Window(range(start, stop), load.energy_kwh))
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
