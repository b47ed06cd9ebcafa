"""A site's forecasts, indexed by interval number (Unix seconds // 900)."""

from collections.abc import Mapping
from dataclasses import dataclass
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import FloatArray
from gridquorum.site.specification import Series


class ForecastError(ValueError):
    """A forecast column is missing or does not cover the requested intervals."""


@dataclass(frozen=True, eq=False)
class Forecast:
    """Columns with one value per interval, starting at `first_interval`."""

    first_interval: int
    columns: Mapping[str, FloatArray]
    timezone: ZoneInfo

    def get_series(self, series: Series, first_interval: int, count: int) -> FloatArray:
        """Return `count` values from `first_interval` on. The caller must not modify the result."""
        if not isinstance(series, str):
            return np.full(count, float(series))
        column = self.columns.get(series)
        if column is None:
            raise ForecastError(f"no profile column is named {series!r}")
        offset = first_interval - self.first_interval
        if offset < 0 or offset + count > len(column):
            raise ForecastError(
                f"profile {series!r} has {len(column)} intervals, "
                f"but its intervals {offset} to {offset + count - 1} are needed"
            )
        return column[offset : offset + count]
