"""Switchable generators, CHPs and heat pumps: a minimum load, minimum times, and start and running costs."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np

from gridquorum.common.device_state import RunState, State
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, FloatArray
from gridquorum.site.devices.generator import add_ramp
from gridquorum.site.devices.model import (
    Coupling,
    DeviceModel,
    Pattern,
    PlanContext,
    create_first_interval_values,
)
from gridquorum.site.devices.patterns import PatternRules, find_cheapest_pattern
from gridquorum.site.devices.switchable import (
    INDEXES,
    MAX_AGE,
    RoundingTerms,
    SwitchableModel,
    require_run_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Term, create_durations
from gridquorum.site.specification import INTERVAL_MINUTES, Chp, Generator, HeatPump, Switching

# Covers the local solver's error in an output, and is below the rounding of a set-point.
OUTPUT_TOLERANCE_KW: Final = 1e-4
# Stands in for a `quadratic_cost` of 0 in a division.
MIN_QUADRATIC_COST: Final = 1e-15

Unit = Generator | Chp | HeatPump


class _Limits(NamedTuple):
    """What a unit's state, outage and rating allow in one plan."""

    rules: PatternRules
    max_kw: FloatArray
    # The output in the interval before the plan; None if no ramp applies from there.
    last_kw: float | None
    # The lowest output of the run in progress, if it ramps down at the full rate.
    lowest_kw: FloatArray
    # In a correction, the highest output that the ramp reaches in the first interval.
    first_max_kw: float


class UnitModel(SwitchableModel[Unit]):
    def __init__(self, continuous_model: DeviceModel[Unit], switching: Switching) -> None:
        """`continuous_model` is that of the same device without `min_on_kw`."""
        super().__init__(continuous_model.device, continuous_model.start_interval)
        self._continuous_model, self._switching, device = continuous_model, switching, self.device
        ramp_kw = None if isinstance(device, HeatPump) else device.ramp_kw
        self._cost_per_kwh = 0.0 if isinstance(device, HeatPump) else device.cost_per_kwh
        self._quadratic_cost = 0.0 if isinstance(device, HeatPump) else device.quadratic_cost
        self._ramp_kw = np.inf if ramp_kw is None else ramp_kw
        # The highest output in the first and the last interval of a run.
        self._edge_kw = max(switching.min_on_kw, self._ramp_kw)

    @property
    def min_on_kw(self) -> float:
        return self._switching.min_on_kw

    @property
    def min_up_count(self) -> int:
        return self._switching.min_up_count

    @property
    def start_cost(self) -> float:
        return self._switching.start_cost / INTERVAL_HOURS

    def get_initial_state(self) -> State:
        return RunState(self._switching.initial_on, self._switching.initial_state_count, None)

    def describe_state(self, forecast: Forecast, interval: int, state: State) -> dict[str, float | None]:
        state = require_run_state(state)
        minutes = INTERVAL_MINUTES * state.age
        return {"output_kw": state.output_kw, "is_on": state.is_on, "state_minutes": minutes}

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return self._continuous_model.get_couplings(forecast, first_interval, count)

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        limits, costs = self._find_limits(context, state), context.get_series(self._cost_per_kwh)
        if (pattern := context.pattern) is None:
            lower_kw, upper_kw, ramps_kw = self._compute_relaxed_bounds(limits)
            costs = costs + self._switching.running_cost_per_hour / limits.max_kw.clip(self.min_on_kw)
        else:
            lower_kw, upper_kw, ramps_kw = self._compute_committed_bounds(limits, pattern)
            start_count = int((pattern & ~np.r_[limits.rules.was_on, pattern[:-1]]).sum())
            on_count = float(create_durations(context.first_fraction) @ pattern)
            context.constant_cost += self.start_cost * start_count
            context.constant_cost += self._switching.running_cost_per_hour * on_count
        output = context.builder.add_variable(lower_kw, upper_kw, costs, 2 * self._quadratic_cost)
        if self._ramp_kw < np.inf:
            add_ramp(self, context, output, ramps_kw, limits.last_kw)
        return [output]

    def compute_on_costs(self, context: PlanContext, terms: RoundingTerms) -> FloatArray:
        """A running unit takes its best output, whatever its ramp."""
        costs, max_kw = context.get_series(self._cost_per_kwh), context.get_series(self.device.max_kw)
        margins, curvature = terms.values - costs, 2 * max(self._quadratic_cost, MIN_QUADRATIC_COST)
        best_kw = terms.power_kw.clip(
            (margins - terms.increase_costs) / curvature, (margins + terms.decrease_costs) / curvature
        )
        best_kw = np.minimum(best_kw, max_kw).clip(self.min_on_kw)
        own_costs = self.compute_running_costs(context, best_kw)
        return np.asarray(own_costs + terms.compute_costs(best_kw) - terms.compute_costs(0.0))

    def compute_running_costs(self, context: PlanContext, power_kw: FloatArray) -> FloatArray:
        """Return by interval the cost per hour of being on at `power_kw`."""
        costs_per_kwh = context.get_series(self._cost_per_kwh) + self._quadratic_cost * power_kw
        return costs_per_kwh * power_kw + self._switching.running_cost_per_hour

    def list_ramp_reaches_kw(self, max_kw: float) -> list[float]:
        """Return the highest output in each of a run's first intervals, until that is `max_kw` or more."""
        reaches_kw = [self._edge_kw]
        while reaches_kw[-1] < max_kw and len(reaches_kw) < HORIZON:
            reaches_kw.append(reaches_kw[-1] + self._ramp_kw)
        return reaches_kw

    def choose_pattern(
        self, context: PlanContext, state: State, on_costs: FloatArray, start_cost: float = 0.0
    ) -> Pattern:
        return find_cheapest_pattern(self._find_limits(context, state).rules, on_costs, start_cost)

    def continue_pattern(self, context: PlanContext, state: State, planned: Pattern) -> Pattern | None:
        """The last value repeats."""
        is_on = np.pad(planned, (0, HORIZON - len(planned)), "edge")
        return self.choose_pattern(context, state, np.where(is_on, -1.0, 1.0))

    def add_pattern_variable(
        self, context: PlanContext, state: State, control: int, on_costs: FloatArray, start_cost: float
    ) -> int:
        builder, limits = context.builder, self._find_limits(context, state)
        rules, scales = limits.rules, 1 / create_durations(context.first_fraction)
        is_on = builder.add_variable(rules.must_run.astype(float), rules.may_run.astype(float), on_costs)
        start, stop = builder.add_variable(0.0, 1.0, start_cost), builder.add_variable(0.0, 1.0)
        was_on = create_first_interval_values(rules.was_on)
        builder.add_row(
            [Term(is_on, 1.0), Term(is_on, -1.0, lag=1), Term(start, -1.0), Term(stop, 1.0)], was_on
        )
        for switch, count, sign in ((start, rules.min_up_count, -1.0), (stop, rules.min_down_count, 1.0)):
            first_switch = Term(switch, rules.has_begun * (count == INDEXES), lag=count)
            switches = [first_switch, *(Term(switch, 1.0, lag) for lag in range(count))]
            builder.add_inequality([*switches, Term(is_on, sign)], max(sign, 0.0))
        upper_kw = np.maximum(limits.max_kw, limits.lowest_kw)
        builder.add_inequality([Term(is_on, self.min_on_kw), Term(control, -scales)], 0.0)
        builder.add_inequality([Term(control, scales), Term(is_on, -upper_kw)], 0.0)
        if self._ramp_kw < np.inf:
            # The relaxed output changes by up to `_edge_kw`, but only a start or a stop allows that much.
            ramps_kw = np.where(rules.may_run, self._ramp_kw, np.inf)
            ramps_kw[0] = np.inf if limits.last_kw is None or rules.has_begun else ramps_kw[0]
            for sign, switch in ((1.0, start), (-1.0, stop)):
                change = [Term(control, sign * scales), Term(control, -sign * np.roll(scales, 1), lag=1)]
                builder.add_inequality(
                    [*change, Term(switch, self._ramp_kw - self._edge_kw)],
                    ramps_kw + create_first_interval_values(sign * (limits.last_kw or 0.0)),
                )
        return is_on

    def list_possible_states(self, forecast: Forecast, interval: int) -> list[RunState]:
        is_on = self._switching.initial_on
        return [RunState(is_on, MAX_AGE, None), RunState(not is_on, MAX_AGE, None)]

    def deduce_state(self, possible_state: RunState, pattern: Pattern) -> RunState:
        """Its last switch counts as the latest one that `pattern` allows, so no minimum time ends early."""
        is_on = bool(pattern[0])
        min_count = self._switching.min_up_count if is_on else self._switching.min_down_count
        kept_count = int(np.logical_and.accumulate(pattern == is_on).sum())
        return RunState(is_on, max(min_count - kept_count, -1), None if is_on else 0.0, has_begun=True)

    def limit_to_capacity(self, forecast: Forecast, interval: int, controls_kw: list[float]) -> list[float]:
        is_available = self.get_max_kw(forecast, interval, 1)[0] >= self.min_on_kw
        return super().limit_to_capacity(forecast, interval, controls_kw) if is_available else [0.0]

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        state, switching = require_run_state(state), self._switching
        max_kw, last_kw = float(forecast.get_series(self.device.max_kw, interval, 1)[0]), state.output_kw
        if state.is_on:
            is_on = controls_kw[0] > 0 or state.age < switching.min_up_count
            is_on |= (last_kw or 0.0) > self._edge_kw + OUTPUT_TOLERANCE_KW
        else:
            is_on = controls_kw[0] > 0 and state.age >= switching.min_down_count
        if not is_on or max_kw < self.min_on_kw:
            return [0.0]
        lower_kw, upper_kw = self.min_on_kw, max_kw
        if last_kw is not None:
            lower_kw = max(lower_kw, last_kw - self._ramp_kw)
            upper_kw = min(upper_kw, last_kw + self._ramp_kw if last_kw else self._edge_kw)
        return [min(max(min(controls_kw[0], upper_kw), lower_kw), max_kw)]

    def _find_limits(self, context: PlanContext, state: State) -> _Limits:
        state, switching, ramp_kw = require_run_state(state), self._switching, self._ramp_kw
        if context.outage_length:
            state = self.switch_state(state, False)
        max_kw = context.get_series(self.device.max_kw)
        # A rating below the minimum load ends a run at once, as an outage does.
        may_run = (max_kw >= self.min_on_kw) & (context.outage_length <= INDEXES)
        ages = state.age + INDEXES
        last_kw = max(state.output_kw, self.min_on_kw) if state.output_kw else state.output_kw
        if last_kw and may_run[0]:
            # A derating cuts the first set-point, whatever the ramp.
            last_kw = min(last_kw, float(max_kw[0]) + ramp_kw)
        # From the interval before the plan on.
        lowest_kw, first_max_kw = np.zeros(HORIZON + 1), np.inf
        if state.is_on and ramp_kw < np.inf:
            if context.controls_kw and (current_kw := context.controls_kw[0]) >= self.min_on_kw:
                last_kw = last_kw and min(max(last_kw, current_kw - ramp_kw), current_kw + ramp_kw)
                first_min_kw, first_max_kw = context.compute_corrected_range_kw(ramp_kw)
                lowest_kw = np.r_[current_kw, first_min_kw - ramp_kw * INDEXES]
            lowest_kw = np.maximum(lowest_kw, (last_kw or 0.0) - ramp_kw * np.arange(HORIZON + 1))
        may_continue = state.is_on & np.logical_and.accumulate(may_run)
        is_ramping_down = lowest_kw[:-1] > self._edge_kw + OUTPUT_TOLERANCE_KW
        rules = PatternRules(
            state.is_on,
            may_continue & ((ages < switching.min_up_count) | is_ramping_down),
            may_run & (state.is_on | (ages >= switching.min_down_count)),
            switching.min_down_count,
            switching.min_up_count,
            state.has_begun,
        )
        return _Limits(rules, max_kw, last_kw, lowest_kw[1:] * may_continue, first_max_kw)

    def _compute_relaxed_bounds(self, limits: _Limits) -> tuple[FloatArray, FloatArray, FloatArray]:
        """Return the lowest and the highest output, and the largest change into each interval."""
        rules = limits.rules
        lower_kw, upper_kw = limits.lowest_kw.clip(self.min_on_kw) * rules.must_run, limits.max_kw.copy()
        upper_kw[0] = min(upper_kw[0], limits.first_max_kw)
        upper_kw = np.maximum(upper_kw, limits.lowest_kw).clip(lower_kw) * rules.may_run
        ramps_kw = np.where(rules.may_run, self._edge_kw, np.inf)
        return lower_kw, upper_kw, self._widen_first_ramp(ramps_kw, limits, lower_kw)

    def _compute_committed_bounds(
        self, limits: _Limits, pattern: Pattern
    ) -> tuple[FloatArray, FloatArray, FloatArray]:
        is_continued = pattern & np.r_[bool(limits.last_kw) and limits.rules.was_on, pattern[:-1]]
        is_edge = ~is_continued
        is_edge[0] &= limits.last_kw is not None
        is_edge[:-1] |= ~pattern[1:]
        lower_kw = (limits.lowest_kw * np.logical_and.accumulate(pattern)).clip(self.min_on_kw) * pattern
        upper_kw = np.where(is_edge, limits.max_kw.clip(max=self._edge_kw), limits.max_kw)
        upper_kw[0] = min(upper_kw[0], limits.first_max_kw)
        ramps_kw = np.where(is_continued, self._ramp_kw, np.inf)
        return lower_kw, upper_kw.clip(lower_kw) * pattern, self._widen_first_ramp(ramps_kw, limits, lower_kw)

    def _widen_first_ramp(self, ramps_kw: FloatArray, limits: _Limits, lower_kw: FloatArray) -> FloatArray:
        """A unit that has started within the first interval may be beyond a ramp of its last output."""
        ramps_kw[0] = max(ramps_kw[0], lower_kw[0] - (limits.last_kw or 0.0)) + OUTPUT_TOLERANCE_KW
        return ramps_kw
