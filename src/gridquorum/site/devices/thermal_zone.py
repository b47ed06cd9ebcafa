"""Heated or refrigerated zones. The state is the temperature in degrees Celsius."""

from collections.abc import Sequence

import numpy as np

from gridquorum.protocol.units import MARKETS
from gridquorum.site.devices.model import (
    INTERVAL_HOURS,
    Coupling,
    DeviceModel,
    PlanContext,
    State,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import ThermalZone

MIN_REPORTED_VIOLATION_K = 0.01


class ThermalZoneModel(DeviceModel[ThermalZone]):
    def __init__(self, device: ThermalZone, start_interval: int) -> None:
        super().__init__(device, start_interval)
        self._kw_per_k = device.capacitance_kwh_per_k / INTERVAL_HOURS
        self._retention = 1 - device.conductance_kw_per_k / self._kw_per_k

    def get_initial_state(self) -> State:
        return self.device.initial_c

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        zone, builder = self.device, context.builder
        start_c = require_state(state)
        min_c, max_c = context.get_series(zone.min_c), context.get_series(zone.max_c)
        self._warn_if_unreachable(context, start_c, min_c[0], max_c[0])

        # The zone's heat content relative to `start_c` is in_band + above - below. If `min_c` exceeds
        # `max_c`, swapping them changes the cost only by a constant.
        power = builder.add_variable(0.0, zone.max_kw)
        in_band = builder.add_variable(
            (np.minimum(min_c, max_c) - start_c) * self._kw_per_k,
            (np.maximum(min_c, max_c) - start_c) * self._kw_per_k,
        )
        above = builder.add_variable(0.0, np.inf, zone.violation_cost / self._kw_per_k)
        below = builder.add_variable(0.0, np.inf, zone.violation_cost / self._kw_per_k)
        terms = [Term(power, -zone.gain)]
        for variable, sign in ((in_band, 1.0), (above, 1.0), (below, -1.0)):
            terms += [Term(variable, sign), Term(variable, -sign * self._retention, lag=1)]
        builder.add_row(terms, zone.conductance_kw_per_k * (context.get_series(zone.ambient_c) - start_c))
        return [power]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        return self._compute_temperature(forecast, interval, require_state(state), controls_kw[0])

    def _compute_temperature(
        self, forecast: Forecast, interval: int, start_c: float, power_kw: float
    ) -> float:
        ambient_c = float(forecast.get_series(self.device.ambient_c, interval, 1)[0])
        return (
            ambient_c + self._retention * (start_c - ambient_c) + self.device.gain * power_kw / self._kw_per_k
        )

    def _warn_if_unreachable(self, context: PlanContext, start_c: float, min_c: float, max_c: float) -> None:
        coldest_c, warmest_c = sorted(
            self._compute_temperature(context.forecast, context.first_interval, start_c, power_kw)
            for power_kw in (0.0, self.device.max_kw)
        )
        if max(coldest_c - max_c, min_c - warmest_c) > MIN_REPORTED_VIOLATION_K:
            context.warnings.append(
                f"thermal_zone starts at {start_c:.2f} C and cannot be between `min_c` = {min_c:g} "
                f"and `max_c` = {max_c:g} after the first interval"
            )
