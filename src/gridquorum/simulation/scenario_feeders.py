"""A scenario's `[[feeders]]`. The members approve each series' highest value, and its lowest as firm."""

from collections.abc import Iterator, Sequence

import msgspec
import numpy as np

from gridquorum.protocol.feeder_parents import store_parents
from gridquorum.protocol.founding_limits import store_limits
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.stored_parameters import ParameterValues
from gridquorum.protocol.units import MARKETS, MAX_POWER_W, Int64Array
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Name, PowerSeries


class FlowLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """One market. A limit that is left out does not apply."""

    max_draw_kw: PowerSeries | None = None
    max_supply_kw: PowerSeries | None = None

    def get_columns(self) -> dict[str, str]:
        return {key: value for key, value in msgspec.structs.asdict(self).items() if isinstance(value, str)}

    def compute_limits_w(self, forecast: Forecast) -> Int64Array:
        """Return both limits for each interval of `forecast`; a single pair if they are constant."""
        count = min((len(forecast.columns[name]) for name in self.get_columns().values()), default=1)
        limits_kw = [
            forecast.get_series(np.inf if series is None else series, forecast.first_interval, count)
            for series in (self.max_draw_kw, self.max_supply_kw)
        ]
        limits_w: Int64Array = np.rint(1000 * np.array(limits_kw)).clip(0, MAX_POWER_W).astype(np.int64).T
        return limits_w


class FeederSpecification(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: Name
    electricity: FlowLimits | None = None
    heat: FlowLimits | None = None
    parent: Name | None = None


def list_limits(feeders: Sequence[FeederSpecification]) -> Iterator[tuple[str, int, FlowLimits]]:
    """Yield each limited feeder's id and market."""
    for feeder in feeders:
        for market, limits in enumerate((feeder.electricity, feeder.heat)):
            if limits is not None:
                yield feeder.id, market, limits


def store_feeders(feeders: Sequence[FeederSpecification], forecast: Forecast) -> ParameterValues:
    values = store_parents({feeder.id: feeder.parent for feeder in feeders})
    for feeder_id, market, limits in list_limits(feeders):
        limits_w = limits.compute_limits_w(forecast)
        firm_bounds = Bounds(*limits_w.min(0).tolist()) if limits.get_columns() else None
        values |= store_limits(feeder_id, MARKETS[market], Bounds(*limits_w.max(0).tolist()), firm_bounds)
    return values
