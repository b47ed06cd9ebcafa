"""Many charging points with one set-point. Every row that it plans can be divided among its vehicles."""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_HOURS, INTERVAL_MS
from gridquorum.site.devices.model import Coupling, DeviceModel, PlanContext
from gridquorum.site.devices.windowed_load import add_energy_row
from gridquorum.site.fleet.division import MIN_ENERGY_KWH
from gridquorum.site.fleet.grouping import create_lanes
from gridquorum.site.fleet.stays import FleetState, Slots, Stay, list_stays
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term
from gridquorum.site.specification import EvFleet


class EvFleetModel(DeviceModel[EvFleet]):
    """It has no scalar state. A `FleetTimeline` gives each plan a model with the vehicles at its start."""

    def __init__(self, device: EvFleet, start_interval: int, start_ms: int = 0) -> None:
        """`start_ms` is the time of the vehicles' needs, if that is within the plan's first interval."""
        super().__init__(device, start_interval)
        self._start_ms = start_ms

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, ELECTRICITY, 1.0)]

    def describe_state(self, forecast: Forecast, interval: int, state: State) -> dict[str, float | None]:
        return {
            f"remaining_kwh of {item.charger}": item.energy_kwh
            for item in self.device.vehicles
            if item.arrival.timestamp() * 1000 < max(self._start_ms, interval * INTERVAL_MS)
        }

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        """A lane's variable is its energy in each interval. The control is a power, as for any device."""
        first, builder = context.first_interval, context.builder
        start_ms = max(self._start_ms, (first + context.outage_length) * INTERVAL_MS)
        end_ms = (first + HORIZON) * INTERVAL_MS
        stays = list_stays(self.device, FleetState(start_ms), context.forecast.timezone, end_ms, first - 1)
        slots = Slots(self.device, stays, start_ms, first + HORIZON)
        is_in_interval = (slots.intervals - first)[:, None] == np.arange(HORIZON)
        fractions = is_in_interval * (slots.hours / INTERVAL_HOURS)[:, None]
        upper = slots.max_kw @ fractions
        energies = np.array([_compute_share_kwh(stay, start_ms, end_ms) for stay in stays]) / INTERVAL_HOURS
        energies = np.minimum(energies, upper.sum(axis=1))
        is_planned = energies > MIN_ENERGY_KWH
        upper, energies = upper[is_planned], energies[is_planned]
        # By vehicle and interval: its power while it is there, per unit of its variable.
        peak_factors = np.array([stay.max_kw for stay in stays])[is_planned, None] / upper.clip(1e-9)
        limit_kw = np.where(is_in_interval, slots.limit_kw[:, None], np.inf).min(axis=0)
        is_limited = np.isfinite(limit_kw)

        power = builder.add_variable(0.0, np.inf)
        durations = np.ones(HORIZON)
        durations[0] = (fractions[:, 0].sum() or context.first_fraction) / context.first_fraction
        sum_terms, peak_terms = [Term(power, durations)], []
        for lane in create_lanes(upper / energies[:, None], energies):
            lane_upper, required, peak_kw = np.zeros((3, HORIZON))
            continues, is_last = np.zeros((2, HORIZON), bool)
            for group in lane:
                member_upper, intervals = group.shapes * energies[group.members, None], group.intervals
                lane_upper += member_upper.sum(axis=0)
                peak_kw += (member_upper * peak_factors[group.members]).sum(axis=0)
                continues[intervals.start : intervals[-1]] = is_last[intervals[-1]] = True
                required[intervals[-1]] = energies[group.members].sum()
            variable = builder.add_variable(0.0, lane_upper)
            add_energy_row(builder, self.label, variable, required, continues, is_last)
            sum_terms.append(Term(variable, -1.0))
            peak_terms.append(Term(variable, is_limited * peak_kw / lane_upper.clip(1e-12)))
        builder.add_row(sum_terms, slots.uncontrolled_kw @ fractions)
        if is_limited.any():
            peak = builder.add_variable(0.0, np.where(is_limited, limit_kw, 0.0))
            builder.add_row([*peak_terms, Term(peak, -1.0)], 0.0)
        return [power]


def _compute_share_kwh(stay: Stay, start_ms: int, end_ms: int) -> float:
    """A stay that the plan's end cuts receives a proportional share of its energy."""
    first_ms = max(stay.arrival_ms, start_ms)
    return stay.energy_kwh * (min(stay.departure_ms, end_ms) - first_ms) / (stay.departure_ms - first_ms)
