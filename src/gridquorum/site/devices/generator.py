"""Generators and combined heat and power. The state is the last output in kW."""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKETS, FloatArray
from gridquorum.site.devices.model import (
    Coupling,
    DeviceModel,
    PlanContext,
    create_first_interval_values,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term, Values, create_durations
from gridquorum.site.specification import Chp, Device, Generator

# In units of account per kWh: it favours plant within its ramp, and is below a scarcity price.
RAMP_EXCESS_COST = 0.25
RAMP_TOLERANCE_KW = 1e-6


class GeneratorModel(DeviceModel[Generator | Chp]):
    state_name = "output_kw"

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        if isinstance(self.device, Chp):
            return [Coupling(0, ELECTRICITY, -1.0), Coupling(0, HEAT, -self.device.heat_to_power_ratio)]
        return [Coupling(0, MARKETS.index(self.device.market), -1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        unit, builder = self.device, context.builder
        state = 0.0 if context.outage_length else _get_output_kw(state)
        if unit.ramp_kw is not None and context.controls_kw and state is not None:
            # After a trip within the interval, the set-point in force is beyond a ramp of the last output.
            current_kw = context.controls_kw[0]
            state = min(max(state, current_kw - unit.ramp_kw), current_kw + unit.ramp_kw)
        if unit.ramp_kw is not None and state is not None:
            # A derating cuts the first set-point, whatever the ramp.
            state = min(state, max(float(context.get_series(unit.max_kw)[0]), 0.0) + unit.ramp_kw)
        lower_kw, upper_kw = self._compute_output_range(context, state)
        if unit.ramp_kw is not None and context.controls_kw and context.first_fraction < 1:
            range_kw = np.outer([-np.inf, np.inf], np.ones(HORIZON))
            range_kw[:, 0] = context.compute_corrected_range_kw(unit.ramp_kw)
            lower_kw, upper_kw = np.clip(range_kw, lower_kw, upper_kw)
        output = builder.add_variable(
            lower_kw, upper_kw, context.get_series(unit.cost_per_kwh), 2 * unit.quadratic_cost
        )
        if unit.ramp_kw is not None:
            add_ramp(self, context, output, np.full(HORIZON, unit.ramp_kw, dtype=np.float64), state)
        return [output]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        return controls_kw[0]

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        """After an outage, the output cannot jump back to that of an earlier plan."""
        ramp_kw, state = self.device.ramp_kw, _get_output_kw(state)
        max_kw = max(float(self.get_max_kw(forecast, interval, 1)[0]), 0.0)
        return [min(controls_kw[0], max_kw, np.inf if ramp_kw is None or state is None else state + ramp_kw)]

    def apply_ramp(self, state: State, controls_kw: FloatArray) -> FloatArray:
        if self.device.ramp_kw is None or (state := _get_output_kw(state)) is None:
            return controls_kw
        reach_kw = self.device.ramp_kw * np.arange(1.0, HORIZON + 1)
        return controls_kw.clip(state - reach_kw, state + reach_kw)

    def _compute_output_range(
        self, context: PlanContext, last_output_kw: float | None
    ) -> tuple[Values, Values]:
        """Where the ramp cannot follow the bounds, as after an outage, they give way to its full rate."""
        unit = self.device
        lower_kw, upper_kw = self.get_bounds(context.forecast, context.first_interval, HORIZON)
        if unit.ramp_kw is None:
            return lower_kw, upper_kw
        ramps_kw = unit.ramp_kw * np.arange(1.0, HORIZON + 1)
        # The lowest later maximum, and the lowest earlier one, limit what the ramp can reach.
        reachable_kw = np.minimum(
            np.minimum.accumulate(upper_kw - ramps_kw) + ramps_kw,
            np.minimum.accumulate((upper_kw + ramps_kw)[::-1])[::-1] - ramps_kw,
        )
        if (lower_kw > reachable_kw + RAMP_TOLERANCE_KW).any():
            context.warnings.append(
                f"{self.label} cannot follow `min_kw` and `max_kw` with `ramp_kw` = {unit.ramp_kw:g}"
            )
            lower_kw = np.minimum(lower_kw, reachable_kw)
        if last_output_kw is None:
            return lower_kw, upper_kw
        if (np.maximum(lower_kw - last_output_kw, last_output_kw - upper_kw) > ramps_kw).any():
            context.warnings.append(
                f"{self.label} cannot reach its output range from {last_output_kw:.3f} kW "
                f"in time with `ramp_kw` = {unit.ramp_kw:g}"
            )
        reach_kw = unit.ramp_kw * (np.arange(1.0, HORIZON + 1) - context.outage_length).clip(0)
        return np.minimum(lower_kw, last_output_kw + reach_kw), np.maximum(
            upper_kw, last_output_kw - reach_kw
        )

    def get_bounds(
        self, forecast: Forecast, first_interval: int, count: int
    ) -> tuple[FloatArray, FloatArray]:
        """A live forecast may contradict itself, and then `max_kw` holds."""
        min_kw, max_kw = (
            forecast.get_series(bound, first_interval, count).clip(0)
            for bound in (self.device.min_kw, self.device.max_kw)
        )
        return np.minimum(min_kw, max_kw), max_kw


def add_ramp(
    model: DeviceModel[Device],
    context: PlanContext,
    output: int,
    limits_kw: FloatArray,
    last_kw: float | None,
) -> None:
    """Limit the change of `output` into each interval. Without `last_kw`, the first is free."""
    builder, durations = context.builder, create_durations(context.first_fraction)
    if last_kw is None:
        limits_kw = limits_kw + create_first_interval_values(np.inf)
    change = builder.add_variable(-limits_kw, limits_kw)
    terms = [Term(output, 1 / durations), Term(output, -1 / np.roll(durations, 1), lag=1), Term(change, -1.0)]
    for sign, (excess_kw, market) in _find_ramp_excesses(model, context).items():
        cost = RAMP_EXCESS_COST * context.account_unit_value
        excess = builder.add_variable(0.0, create_first_interval_values(excess_kw), cost)
        terms.append(Term(excess, -sign))
        context.ramp_excess_terms.setdefault(market, []).append(Term(excess, 1 / excess_kw))
    builder.add_row(terms, create_first_interval_values(last_kw or 0.0))


def _find_ramp_excesses(model: DeviceModel[Device], context: PlanContext) -> dict[float, tuple[float, int]]:
    """Return by direction how far, in kW, the first output may pass the ramp, and for which market."""
    if context.ramp_excesses_kw is None:
        return {}
    couplings = model.get_couplings(context.forecast, context.first_interval, HORIZON)
    outputs_kw = [
        (-float(context.ramp_excesses_kw[market] / factor), market)
        for _, market, factor in couplings
        if factor
    ]
    limits = {sign: max((sign * kw, market) for kw, market in outputs_kw) for sign in (-1.0, 1.0)}
    return {sign: limit for sign, limit in limits.items() if limit[0] > 0}


def _get_output_kw(state: State) -> float | None:
    return None if state is None else require_state(state)
