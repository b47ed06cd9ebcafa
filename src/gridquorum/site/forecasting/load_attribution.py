"""Attributes a site's metered energy to its load columns, after subtracting the other devices' set-points."""

from collections.abc import Collection, Mapping
from typing import Final, NamedTuple

import numpy as np

from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, MARKETS, FloatArray
from gridquorum.site import specification as spec
from gridquorum.site.inputs.input_checks import (
    MAX_PLAUSIBLE_FRACTION,
    list_column_names,
    list_non_negative_names,
)
from gridquorum.site.inputs.input_limits import list_power_ranges

# A bill follows its interval within a few minutes, and is read within the next.
TRACKED_INTERVAL_COUNT: Final = 8
# Above that of any heat pump.
MAX_COP: Final = 10.0


class LoadColumn(NamedTuple):
    market: int
    # Of all the devices that use it.
    scale_kw: float
    # The connection and the site's other devices can carry no load beyond these.
    min_value: float
    max_value: float
    # A meter shows no demand of a load that only follows its set-point, or that cannot draw through it.
    is_metered: bool


def find_load_columns(site: spec.SiteSpecification) -> dict[str, LoadColumn]:
    """Return the columns that are only profiles of loads in one market."""
    loads = [item for item in site.devices if isinstance(item, spec.FixedLoad | spec.CurtailableLoad)]
    others = spec.SiteSpecification(
        site.id, devices=tuple(item for item in site.devices if item not in loads)
    )
    non_negative_names, columns = list_non_negative_names([site]), {}
    for name in sorted(list_column_names([site]) - list_column_names([others])):
        users = [load for load in loads if load.profile == name]
        if len({load.market for load in users}) == 1 and all(load.scale_kw > 0 for load in users):
            market, scale_kw = users[0].market, sum(load.scale_kw for load in users)
            devices = [item for item in site.devices if item not in users]
            limits = site.limits[MARKETS.index(market)]
            sink_kw, source_kw = (_sum_ratings_kw(devices, market, sign) for sign in (1, -1))
            columns[name] = LoadColumn(
                MARKETS.index(market),
                scale_kw,
                0.0 if name in non_negative_names else -(limits.max_supply_kw + sink_kw) / scale_kw,
                (limits.max_draw_kw + source_kw) / scale_kw,
                limits.max_draw_kw > 0 and any(isinstance(load, spec.FixedLoad) for load in users),
            )
    return columns


def _sum_ratings_kw(devices: Collection[spec.Device], market: spec.Market, sign: int) -> float:
    """Return the most that `devices` can draw, or supply if `sign` is -1. It is infinite if unknown."""
    total_kw = 0.0
    for device in devices:
        # The largest value of the device's column.
        max_value = MAX_COP if isinstance(device, spec.HeatPump) else np.inf
        if isinstance(device, spec.Pv) and device.peak_kw > 1:
            max_value = MAX_PLAUSIBLE_FRACTION
        for item in list_power_ranges(device):
            value = max_value if isinstance(item.series, str) else item.series
            value = np.inf if isinstance(item.rating, str) else value
            factors_kw = [factor for factor in (item.lowest_kw, item.highest_kw) if factor]
            if item.market == market:
                total_kw += max([0.0, *(sign * factor * value for factor in factors_kw)])
    return total_kw


class Expectation(NamedTuple):
    """What the agent has assumed of an interval."""

    # By market: the draw of the set-points, less the load columns' forecast.
    other_kw: FloatArray
    # By column. It lacks those without a forecast.
    values: Mapping[str, float]
    # The columns whose value is the user's own.
    own_names: Collection[str]
    # The columns whose fixed loads are all overridden or out of service. The meter says nothing of them.
    stopped_names: frozenset[str] = frozenset()


class ExpectationLog:
    """It averages the set-points over each interval, since corrections and overrides change them."""

    def __init__(self) -> None:
        self._changes: list[tuple[int, Expectation]] = []

    def record_change(self, time_ms: int, expectation: Expectation) -> None:
        first_ms = (time_ms // INTERVAL_MS - TRACKED_INTERVAL_COUNT) * INTERVAL_MS
        kept = [change for change in self._changes if first_ms <= change[0] < time_ms]
        if kept and kept[-1][0] // INTERVAL_MS == time_ms // INTERVAL_MS:
            last = kept[-1][1]
            if (
                np.array_equal(last.other_kw, expectation.other_kw)
                and last.stopped_names == expectation.stopped_names
            ):
                time_ms = kept.pop()[0]
        elif kept and kept[-1][0] // INTERVAL_MS == time_ms // INTERVAL_MS - 1:
            # An interval's set-points were issued before its start.
            time_ms -= time_ms % INTERVAL_MS
        self._changes = [*kept, (time_ms, expectation)]

    def compute_mean(self, interval: int) -> Expectation | None:
        """Return None unless the log covers all of `interval`."""
        changes = [change for change in self._changes if change[0] // INTERVAL_MS == interval]
        if not changes or changes[0][0] % INTERVAL_MS:
            return None
        durations_ms = np.diff([*(time_ms for time_ms, _ in changes), (interval + 1) * INTERVAL_MS])
        other_kw = durations_ms @ np.array([item.other_kw for _, item in changes]) / INTERVAL_MS
        stopped_names = frozenset(name for _, item in changes for name in item.stopped_names)
        return changes[-1][1]._replace(other_kw=other_kw, stopped_names=stopped_names)


def attribute_load(
    columns: Mapping[str, LoadColumn], expectation: Expectation, metered_kw: FloatArray
) -> dict[str, float]:
    """Return each column's value. A user's own forecast is taken as right while another column has none."""
    values = {name: expectation.values.get(name, 0.0) for name in columns}
    for market in range(MARKET_COUNT):
        names = [name for name, column in columns.items() if column.market == market]
        forecast_kw = sum(columns[name].scale_kw * values[name] for name in names)
        error_kw = float(metered_kw[market] - expectation.other_kw[market]) - forecast_kw
        names = [name for name in names if name not in expectation.stopped_names]
        names = [name for name in names if name not in expectation.own_names] or names
        weights = {name: columns[name].scale_kw * abs(values[name]) for name in names}
        if not all(weights.values()):
            weights = {name: columns[name].scale_kw for name in names}
        for name in names:
            share_kw = error_kw * weights[name] / sum(weights.values())
            column = columns[name]
            value = values[name] + share_kw / column.scale_kw
            values[name] = min(max(value, column.min_value), column.max_value)
    return {name: value for name, value in values.items() if name not in expectation.stopped_names}
