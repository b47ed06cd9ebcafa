"""A forecast that covers every interval."""

from collections.abc import Collection
from dataclasses import dataclass
from typing import Final
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.profiles import get_offset_interval_count

UTC: Final = ZoneInfo("UTC")


@dataclass(frozen=True, eq=False)
class RepeatingForecast(Forecast):
    """Outside its range it repeats its first or last day, so that a site can always plan."""

    # These columns follow the sun. The others follow the local clock, also across a clock change.
    solar_names: Collection[str] = ()

    def get_series(self, series: float | str, first_interval: int, count: int) -> FloatArray:
        if not isinstance(series, str):
            return super().get_series(series, first_interval, count)
        column = self.columns[series]
        offsets = np.arange(count) + (first_interval - self.first_interval)
        zone = UTC if series in self.solar_names else self.timezone
        for index in np.flatnonzero((offsets < 0) | (offsets >= len(column))).tolist():
            day_start = self.first_interval + (0 if offsets[index] < 0 else len(column) - HORIZON)
            offsets[index] = _find_same_time(first_interval + index, day_start, zone) - self.first_interval
        return column[offsets]


def _find_same_time(interval: int, day_start: int, timezone: ZoneInfo) -> int:
    """Return the interval in the 24 hours from `day_start` that has the local time of `interval`."""
    source = day_start + (interval - day_start) % HORIZON
    shift = get_offset_interval_count(interval, timezone) - get_offset_interval_count(source, timezone)
    return day_start + (source + shift - day_start) % HORIZON
