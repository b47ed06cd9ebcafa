"""The interface of devices with on/off decisions. docs/commitment.md has the method.

A *pattern* is a device's on/off value in each interval of a plan. Without one the device is *relaxed*, and
may take any power up to its maximum.
"""

from collections.abc import Sequence
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.common.device_state import RunState, State
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.devices.model import DeviceModel, DeviceT, Pattern, PlanContext
from gridquorum.site.forecast import Forecast

# Longer than any minimum time or window, so a greater age changes nothing.
MAX_AGE: Final = 2 * HORIZON
INDEXES: Final = np.arange(HORIZON)


class RoundingTerms(NamedTuple):
    """By interval, what the choice of a pattern weighs. Prices are in currency per kWh of the control."""

    # The power in the plan that is being rounded.
    power_kw: FloatArray
    # What the control earns in the markets.
    values: FloatArray
    # For each kWh by which the control is below, or above, `power_kw`.
    decrease_costs: FloatArray
    increase_costs: FloatArray

    def compute_costs(self, power_kw: FloatArray | float) -> FloatArray:
        """Return by interval the penalty less the earnings, per hour at `power_kw`."""
        change_kw = power_kw - self.power_kw
        penalties = np.maximum(self.increase_costs * change_kw, -self.decrease_costs * change_kw)
        return np.asarray(penalties - self.values * power_kw)


class SwitchableModel(DeviceModel[DeviceT]):
    """It has one control, and its state is a `RunState`.

    `limit_controls` turns any plan into set-points that the device can follow.
    """

    @property
    def min_on_kw(self) -> float:
        raise NotImplementedError

    def compute_on_costs(self, context: PlanContext, terms: RoundingTerms) -> FloatArray:
        """Return by interval how much more it costs per hour to be on than to be off."""
        raise NotImplementedError

    def choose_pattern(
        self, context: PlanContext, state: State, on_costs: FloatArray, start_cost: float = 0.0
    ) -> Pattern:
        """Return the feasible pattern with the lowest sum of `on_costs` and `start_cost` for each start."""
        raise NotImplementedError

    def continue_pattern(self, context: PlanContext, state: State, planned: Pattern) -> Pattern | None:
        """Return the feasible pattern nearest to `planned`, which may end early; None if a run is new."""
        raise NotImplementedError

    def add_pattern_variable(
        self, context: PlanContext, state: State, control: int, on_costs: FloatArray, start_cost: float
    ) -> int:
        """Add and return a binary variable that holds the relaxed `control` to a feasible pattern."""
        raise NotImplementedError

    def list_possible_states(self, forecast: Forecast, interval: int) -> list[RunState]:
        """Return states that together allow each feasible pattern. The first is the likeliest."""
        raise NotImplementedError

    def deduce_state(self, possible_state: RunState, pattern: Pattern) -> RunState:
        """Return the state within the first interval of `pattern`, which follows from `possible_state`."""
        return self.switch_state(possible_state, bool(pattern[0]))

    @property
    def start_cost(self) -> float:
        """In the unit of `compute_on_costs`."""
        return 0.0

    def switch_state(self, state: RunState, is_on: bool) -> RunState:
        """Return the state in an interval once the device has followed a set-point."""
        if is_on == state.is_on:
            return replace(state, has_begun=True)
        return RunState(is_on, -state.has_begun, state.output_kw if is_on else 0.0, has_begun=True)

    def advance_within(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.switch_state(require_run_state(state), controls_kw[0] > 0) if fraction > 0 else state

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        state = self.switch_state(require_run_state(state), controls_kw[0] > 0)
        return RunState(state.is_on, min(state.age + 1, MAX_AGE), float(controls_kw[0]))

    def advance_part(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.advance_state(forecast, interval, state, controls_kw)

    def restore_state(self, forecast: Forecast, state: State, old_interval: int, new_interval: int) -> State:
        """A float is the last output of a generator that was not switchable until an edit."""
        if not isinstance(state, RunState):
            return RunState(bool(state), require_run_state(self.get_initial_state()).age, state)
        if new_interval <= old_interval:
            return state
        return replace(state, age=min(state.age + new_interval - old_interval, MAX_AGE), has_begun=False)


def require_run_state(state: State) -> RunState:
    if not isinstance(state, RunState):
        raise ValueError(f"`state` = {state} of a switchable device is not a RunState")
    return state
