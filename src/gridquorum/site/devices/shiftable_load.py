"""Loads that need an amount of energy in a daily window.

The state is the energy in kWh that the window in progress has received, and 0 between windows.
"""

import datetime
from collections.abc import Sequence
from functools import lru_cache
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, INTERVAL_SECONDS, MARKETS
from gridquorum.site.devices.model import (
    ENERGY_SHORTFALL_PENALTY,
    MIN_REPORTED_SHORTFALL_KWH,
    Coupling,
    DeviceModel,
    PlanContext,
    State,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Relaxation, Term
from gridquorum.site.specification import ShiftableLoad

MAX_CACHED_BOUNDARY_COUNT = 4096
_DAY = datetime.timedelta(days=1)


class ShiftableLoadModel(DeviceModel[ShiftableLoad]):
    def get_initial_state(self) -> State:
        return 0.0

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        first, end = context.first_interval, context.first_interval + HORIZON
        max_kw, required = np.zeros(HORIZON), np.zeros(HORIZON)
        continues, is_last = np.zeros(HORIZON, dtype=bool), np.zeros(HORIZON, dtype=bool)
        for window in self._find_windows(context.forecast.timezone, first, end):
            start, stop = max(window.start, first) - first, min(window.stop, end) - first
            counted = range(max(window.start, self.start_interval), min(window.stop, end))
            remaining_kwh = self.device.energy_kwh * len(counted) / len(window)
            if window.start < first:
                remaining_kwh -= require_state(state)
            max_kw[start:stop] = self.device.max_kw
            continues[start : stop - 1] = is_last[stop - 1] = True
            required[stop - 1] = self._limit_energy(context, remaining_kwh, stop - start) / INTERVAL_HOURS

        # `delivered` accumulates within a window. The row of its last interval takes `required` out.
        builder = context.builder
        power = builder.add_variable(0.0, max_kw)
        limit = np.where(continues, np.inf, 0.0)
        delivered = builder.add_variable(-limit, limit)
        builder.add_row(
            [Term(power, 1.0), Term(delivered, 1.0, lag=1), Term(delivered, -1.0)],
            required,
            Relaxation("the shiftable_load's `energy_kwh`", is_last, ENERGY_SHORTFALL_PENALTY),
        )
        return [power]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        if any(
            interval + 1 in window for window in self._find_windows(forecast.timezone, interval, interval + 1)
        ):
            return require_state(state) + INTERVAL_HOURS * controls_kw[0]
        return 0.0

    def get_remaining_kwh(self, forecast: Forecast, interval: int, state: State) -> float | None:
        """Return what the window in progress still needs at the start of `interval`, if there is one."""
        for window in self._find_windows(forecast.timezone, interval, interval + 1):
            if window.start < interval:
                counted_count = window.stop - max(window.start, self.start_interval)
                return self.device.energy_kwh * counted_count / len(window) - require_state(state)
        return None

    def _limit_energy(self, context: PlanContext, energy_kwh: float, interval_count: int) -> float:
        reachable_kwh = self.device.max_kw * INTERVAL_HOURS * interval_count
        if energy_kwh > reachable_kwh + MIN_REPORTED_SHORTFALL_KWH:
            context.warnings.append(
                f"shiftable_load needs {energy_kwh:.3f} kWh in a window, "
                f"but `max_kw` = {self.device.max_kw:g} allows only {reachable_kwh:.3f} kWh"
            )
        return min(max(energy_kwh, 0.0), reachable_kwh)

    def _find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[range]:
        """Return the whole windows that contain an interval from `first` to `end` - 1."""
        load = self.device
        end_offset = _DAY if load.window_end <= load.window_start else datetime.timedelta()
        day, last_day = _get_local_time(first, timezone).date() - _DAY, _get_local_time(end, timezone).date()
        windows = []
        while day <= last_day:
            start = _find_boundary(day, load.window_start, timezone)
            stop = _find_boundary(day + end_offset, load.window_end, timezone)
            if max(start, first) < min(stop, end):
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
