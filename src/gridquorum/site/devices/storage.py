"""Batteries and heat stores. The state is the stored energy in kWh."""

import itertools
from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, MARKETS, FloatArray
from gridquorum.site.devices.model import (
    ENERGY_SHORTFALL_PENALTY,
    MIN_REPORTED_SHORTFALL_KWH,
    Coupling,
    DeviceModel,
    PlanContext,
    create_first_interval_values,
    net_opposite_flows,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import BoundRelaxation, Term, create_durations
from gridquorum.site.specification import Storage

# A battery reports its charge to a few percent.
STATE_TOLERANCE_PER_CAPACITY = 0.05
_LAST_INTERVAL_MASK = np.arange(HORIZON) == HORIZON - 1


class StorageModel(DeviceModel[Storage]):
    control_names = ("charge_kw", "discharge_kw")
    state_name = "stored_kwh"

    def __init__(self, device: Storage, start_interval: int) -> None:
        super().__init__(device, start_interval)
        self._retention = 1 - device.loss_per_hour * INTERVAL_HOURS
        self._charge_gain = device.efficiency
        self._discharge_gain = -1 / device.efficiency

    def get_initial_state(self) -> State:
        return self.device.initial_kwh

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        market = MARKETS.index(self.device.market)
        return [Coupling(0, market, 1.0), Coupling(1, market, -1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        store, builder = self.device, context.builder
        stored_kwh = self._clip_energy(require_state(state))
        max_kw, min_kwh = context.get_series(store.max_kw), context.get_series(store.min_kwh)
        charge = builder.add_variable(0.0, np.inf, store.cost_per_kwh)
        discharge = builder.add_variable(0.0, np.inf, store.cost_per_kwh)
        unused = builder.add_variable(0.0, np.inf)
        durations = create_durations(context.first_fraction)
        builder.add_row([Term(charge, 1.0), Term(discharge, 1.0), Term(unused, 1.0)], max_kw * durations)
        kept_kwh = stored_kwh * (1 - store.loss_per_hour * INTERVAL_HOURS * context.first_fraction)

        lowest_kwh = self._compute_lowest_levels(context, kept_kwh, max_kw * durations, min_kwh)
        energy = builder.add_variable(lowest_kwh / INTERVAL_HOURS, store.capacity_kwh / INTERVAL_HOURS)
        terms = [
            Term(energy, 1.0),
            Term(energy, -self._retention, lag=1),
            Term(charge, -self._charge_gain),
            Term(discharge, -self._discharge_gain),
        ]
        max_deficit_kwh = np.zeros(HORIZON)
        if context.repeated_heat_kw is not None:
            # The last level counts `deficit` as stored, so the final level is a goal and not a limit.
            max_deficit_kwh = (lowest_kwh - min_kwh).clip(0)
            deficit = builder.add_variable(0.0, max_deficit_kwh / INTERVAL_HOURS)
            terms.append(Term(deficit, -1.0))
            context.final_deficit_terms.append(Term(deficit, 1.0))
        builder.add_row(terms, create_first_interval_values(kept_kwh / INTERVAL_HOURS))
        # Only its losses may take the store below `min_kwh`, since its set-points never do.
        idle_kwh = np.minimum(kept_kwh * self._retention ** np.arange(HORIZON), min_kwh)
        builder.bound_relaxations.append(
            BoundRelaxation(
                "the storage's `min_kwh` or final level" if store.min_kwh else "the storage's final level",
                energy,
                -1,
                (lowest_kwh - max_deficit_kwh - idle_kwh).clip(0) / INTERVAL_HOURS,
                ENERGY_SHORTFALL_PENALTY / HORIZON,
            )
        )
        return [charge, discharge]

    def simplify_controls(self, controls_kw: FloatArray) -> FloatArray:
        """A lossless store gains nothing by charging and discharging in one interval."""
        return controls_kw if self.device.efficiency < 1 else net_opposite_flows(controls_kw)

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        inflow_kw = self._charge_gain * controls_kw[0] + self._discharge_gain * controls_kw[1]
        return self._clip_energy(self._retention * require_state(state) + INTERVAL_HOURS * inflow_kw)

    def advance_within(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.advance_part(forecast, interval, state, controls_kw, fraction)

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        store, hours = self.device, INTERVAL_HOURS * fraction
        charge_kw, discharge_kw = self.limit_to_capacity(forecast, interval, controls_kw)
        min_kwh = float(forecast.get_series(store.min_kwh, interval, 1)[0])
        idle_kwh = require_state(state) * (1 - store.loss_per_hour * hours)
        max_outflow_kw = max(idle_kwh - min_kwh, 0.0) / hours + store.efficiency * charge_kw
        discharge_kw = min(discharge_kw, store.efficiency * max_outflow_kw)
        max_inflow_kw = max(store.capacity_kwh - idle_kwh, 0.0) / hours + discharge_kw / store.efficiency
        return [min(charge_kw, max_inflow_kw / store.efficiency), discharge_kw]

    def get_state_tolerance(self) -> float:
        return STATE_TOLERANCE_PER_CAPACITY * self.device.capacity_kwh

    def _clip_energy(self, energy_kwh: float) -> float:
        return min(max(energy_kwh, 0.0), self.device.capacity_kwh)

    def _compute_lowest_levels(
        self, context: PlanContext, kept_kwh: float, max_kw: FloatArray, min_kwh: FloatArray
    ) -> FloatArray:
        """Return `min_kwh`, and at the end `initial_kwh`, but at most the level of charging at full power."""
        store = self.device
        first_step_kwh, *steps_kwh = (INTERVAL_HOURS * self._charge_gain * max_kw).tolist()
        levels_kwh = itertools.accumulate(
            steps_kwh,
            lambda level_kwh, step_kwh: min(self._retention * level_kwh + step_kwh, store.capacity_kwh),
            initial=self._clip_energy(kept_kwh + first_step_kwh),
        )
        reachable_kwh = np.fromiter(levels_kwh, float)
        if reachable_kwh[-1] < store.initial_kwh - MIN_REPORTED_SHORTFALL_KWH:
            context.warnings.append(
                f"{self.label} can reach only {reachable_kwh[-1]:.3f} kWh by the plan's end, "
                f"not `initial_kwh` = {store.initial_kwh:g}"
            )
        for index in np.flatnonzero(reachable_kwh < min_kwh - MIN_REPORTED_SHORTFALL_KWH)[:1].tolist():
            context.warnings.append(
                f"{self.label} can reach only {reachable_kwh[index]:.3f} kWh in interval {index + 1} "
                f"of the plan, not `min_kwh` = {min_kwh[index]:g}"
            )
        lowest_kwh: FloatArray = np.maximum(_LAST_INTERVAL_MASK * store.initial_kwh, min_kwh)
        return lowest_kwh.clip(max=reachable_kwh)
