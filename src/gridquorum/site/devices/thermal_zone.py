"""Heated or refrigerated zones. The state is the temperature in degrees Celsius."""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, MARKETS
from gridquorum.site.devices.model import Coupling, DeviceModel, PlanContext, require_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import BoundRelaxation, Term, Values
from gridquorum.site.specification import ThermalZone

MIN_REPORTED_VIOLATION_K = 0.01
STATE_TOLERANCE_K = 1.0
# Keeps rounding from making a bound infeasible that only full power meets.
REACH_MARGIN_K = 1e-6
# A hard limit gives way after other devices' energy requirements, and before the connection limit.
HARD_LIMIT_PENALTY = 30.0


class ThermalZoneModel(DeviceModel[ThermalZone]):
    state_name = "temperature_c"

    def __init__(self, device: ThermalZone, start_interval: int) -> None:
        super().__init__(device, start_interval)
        self._kw_per_k = device.capacitance_kwh_per_k / INTERVAL_HOURS
        self._retention = 1 - device.conductance_kw_per_k / self._kw_per_k
        self._has_hard_limit = device.hard_min_c is not None or device.hard_max_c is not None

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
        power = builder.add_variable(0.0, context.get_series(zone.max_kw))
        lowest_c, highest_c = self._compute_hard_range(context, start_c)
        min_c, max_c = np.sort((min_c, max_c), axis=0).clip(lowest_c, highest_c)
        in_band = builder.add_variable((min_c - start_c) * self._kw_per_k, (max_c - start_c) * self._kw_per_k)
        cost = zone.violation_cost * context.demand_cost_factor / self._kw_per_k
        above = builder.add_variable(0.0, (highest_c - max_c) * self._kw_per_k, cost)
        below = builder.add_variable(0.0, (min_c - lowest_c) * self._kw_per_k, cost)
        terms = [Term(power, -zone.gain)]
        for variable, sign in ((in_band, 1.0), (above, 1.0), (below, -1.0)):
            terms += [Term(variable, sign), Term(variable, -sign * self._retention, lag=1)]
        right_side = zone.conductance_kw_per_k * (context.get_series(zone.ambient_c) - start_c)
        right_side[0] *= context.first_fraction
        builder.add_row(terms, right_side)
        if zone.gain and zone.violation_cost:
            # Only the side that the zone's power relieves is a lack of energy.
            context.unserved_load_terms.append(Term(above if zone.gain < 0 else below, 1 / abs(zone.gain)))
        if self._has_hard_limit and zone.gain:
            # The zone may lack power, but its own power never drives it past a limit.
            excess, penalty = above if zone.gain < 0 else below, HARD_LIMIT_PENALTY / abs(zone.gain)
            builder.bound_relaxations.append(
                BoundRelaxation("the thermal_zone's hard limit", excess, 1, np.inf, penalty)
            )
        return [power]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        return self._compute_temperature(forecast, interval, require_state(state), controls_kw[0])

    def advance_within(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.advance_part(forecast, interval, state, controls_kw, fraction)

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        """Do not heat or cool past a hard limit."""
        zone, controls_kw = self.device, self.limit_to_capacity(forecast, interval, controls_kw)
        limit_c = zone.hard_min_c if zone.gain < 0 else zone.hard_max_c
        if limit_c is None or not zone.gain:
            return controls_kw
        idle_c = require_state(self.advance_part(forecast, interval, state, [0.0], fraction))
        return [min(controls_kw[0], max((limit_c - idle_c) * self._kw_per_k / (zone.gain * fraction), 0.0))]

    def get_state_tolerance(self) -> float:
        return STATE_TOLERANCE_K

    def _compute_hard_range(self, context: PlanContext, start_c: float) -> tuple[Values, Values]:
        """Where a hard limit is out of reach, the bound is the temperature that comes closest to it."""
        zone = self.device
        if not self._has_hard_limit:
            return -np.inf, np.inf
        hard_min_c = -np.inf if zone.hard_min_c is None else zone.hard_min_c
        hard_max_c = np.inf if zone.hard_max_c is None else zone.hard_max_c
        coldest_c = warmest_c = start_c
        lowest_c, highest_c = np.empty((2, HORIZON))
        for index, max_kw in enumerate(context.get_series(zone.max_kw).tolist()):
            cooling_kw, heating_kw = (max_kw, 0.0) if zone.gain < 0 else (0.0, max_kw)
            interval = context.first_interval + index
            coldest_c = self._compute_temperature(context.forecast, interval, coldest_c, cooling_kw)
            warmest_c = self._compute_temperature(context.forecast, interval, warmest_c, heating_kw)
            if not index:
                coldest_c, warmest_c = (
                    item - (item - start_c) * (1 - context.first_fraction) for item in (coldest_c, warmest_c)
                )
            lowest_c[index] = min(hard_min_c, warmest_c - REACH_MARGIN_K)
            highest_c[index] = max(hard_max_c, coldest_c + REACH_MARGIN_K)
        return lowest_c, highest_c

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
            for power_kw in (0.0, context.get_series(self.device.max_kw)[0])
        )
        if max(coldest_c - max_c, min_c - warmest_c) > MIN_REPORTED_VIOLATION_K:
            context.warnings.append(
                f"{self.label} starts at {start_c:.2f} C and cannot be between `min_c` = {min_c:g} "
                f"and `max_c` = {max_c:g} after the first interval"
            )
