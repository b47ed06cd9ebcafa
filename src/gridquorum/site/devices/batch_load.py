"""Processes that run once in each daily window, at a fixed power and without a pause.

While a batch is off, its state's age counts from the end of its last complete run.
"""

from collections.abc import Sequence

import numpy as np

from gridquorum.common.device_state import RunState, State
from gridquorum.protocol.units import HORIZON, MARKETS, FloatArray
from gridquorum.site.devices.daily_windows import find_daily_windows
from gridquorum.site.devices.model import ENERGY_SHORTFALL_PENALTY, Coupling, Pattern, PlanContext
from gridquorum.site.devices.switchable import (
    INDEXES,
    MAX_AGE,
    RoundingTerms,
    SwitchableModel,
    require_run_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import Relaxation, Term, create_durations
from gridquorum.site.specification import BatchLoad


class BatchLoadModel(SwitchableModel[BatchLoad]):
    @property
    def min_on_kw(self) -> float:
        return self.device.power_kw

    def get_initial_state(self) -> State:
        return RunState(False, MAX_AGE, None)

    def describe_state(self, forecast: Forecast, interval: int, state: State) -> dict[str, float | None]:
        """`run_start` is the first interval of the latest run that was not aborted."""
        state = require_run_state(state)
        run_start = interval - state.age - (0 if state.is_on else self.device.interval_count)
        return {"run_start": None if state.age >= MAX_AGE else run_start}

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int | FloatArray]:
        builder, power_kw = context.builder, self.device.power_kw
        is_running, windows = self._find_runs(context, state)
        all_windows = self._find_windows(
            context.forecast, context.first_interval, context.first_interval + HORIZON
        )
        if any(len(window) < self.device.interval_count for window in all_windows):
            context.warnings.append(f"{self.label} has no run in a window that a clock change shortens")
        if context.pattern is not None:
            if not all(context.pattern[window].any() for window in windows):
                context.warnings.append(f"{self.label} has no run in a window, since a limit rules it out")
            return [np.where(context.pattern, power_kw, 0.0)]
        is_open, is_last = np.zeros((2, HORIZON), bool)
        for window in windows:
            is_open[window] = is_last[window[-1]] = True
        power = builder.add_variable(
            np.where(is_running, power_kw, 0.0), np.where(is_running | is_open, power_kw, 0.0)
        )
        # `delivered` accumulates within a window, and the row of its last interval takes a run's energy out.
        limit = np.where(is_open & ~is_last, np.inf, 0.0)
        delivered = builder.add_variable(-limit, limit)
        builder.add_row(
            [Term(power, 1.0 * is_open), Term(delivered, 1.0, lag=1), Term(delivered, -1.0)],
            power_kw * self.device.interval_count * is_last,
            Relaxation(f"{self.label}: its run", is_last, ENERGY_SHORTFALL_PENALTY, may_increase=False),
        )
        return [power]

    def compute_on_costs(self, context: PlanContext, terms: RoundingTerms) -> FloatArray:
        return terms.compute_costs(self.device.power_kw) - terms.compute_costs(0.0)

    def choose_pattern(
        self, context: PlanContext, state: State, on_costs: FloatArray, start_cost: float = 0.0
    ) -> Pattern:
        (pattern, windows), count = self._find_runs(context, state), self.device.interval_count
        for window in windows:
            start = window.start + int(np.convolve(on_costs[window], np.ones(count), "valid").argmin())
            pattern[start : start + count] = True
        return pattern

    def continue_pattern(self, context: PlanContext, state: State, planned: Pattern) -> Pattern | None:
        is_on = np.pad(planned, (0, HORIZON - len(planned)))
        pattern = self.choose_pattern(context, state, np.where(is_on, -1.0, 0.0))
        is_running, _ = self._find_runs(context, state)
        return None if (pattern & ~is_running & ~is_on).any() else pattern

    def add_pattern_variable(
        self, context: PlanContext, state: State, control: int, on_costs: FloatArray, start_cost: float
    ) -> int:
        builder, count = context.builder, self.device.interval_count
        is_running, windows = self._find_runs(context, state)
        may_start = np.zeros(HORIZON)
        for window in windows:
            may_start[window.start : window.stop - count + 1] = 1.0
        is_on, start = builder.add_variable(0.0, 1.0, on_costs), builder.add_variable(0.0, may_start)
        builder.add_row(
            [Term(is_on, 1.0), *(Term(start, -1.0, lag) for lag in range(count))], is_running.astype(float)
        )
        powers_kw = self.device.power_kw * create_durations(context.first_fraction)
        builder.add_row([Term(control, 1.0), Term(is_on, -powers_kw)], 0.0)
        return is_on

    def list_possible_states(self, forecast: Forecast, interval: int) -> list[RunState]:
        """The window in progress has no run yet, a complete one, or one of any age that fits into it."""
        count, states = self.device.interval_count, [require_run_state(self.get_initial_state())]
        for window in self._find_windows(forecast, interval, interval + 1):
            ages = range(max(interval + count - window.stop, 1), min(interval - window.start, count) + 1)
            states += [RunState(True, age, None) for age in reversed(ages)]
        return states

    def switch_state(self, state: RunState, is_on: bool) -> RunState:
        if state.is_on and state.age >= self.device.interval_count:
            # The run is complete, and a set-point that stays on begins another.
            state = RunState(False, state.age - self.device.interval_count, 0.0, state.has_begun)
        elif state.is_on and not is_on:
            state = RunState(False, MAX_AGE, 0.0, state.has_begun)
        return super().switch_state(state, is_on)

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        state = require_run_state(state)
        is_on = state.is_on and state.age < self.device.interval_count
        if controls_kw[0] > 0 and not is_on:
            is_on = any(item.start == 0 for item in self._list_open_windows(forecast, interval, state, 0))
        return [self.device.power_kw * is_on]

    def may_overrun(self, forecast: Forecast, interval: int, state: RunState) -> bool:
        """Whether its last run is complete by the plan, and no window that needs another has begun."""
        if state.is_on or state.age >= MAX_AGE:
            return False
        return all(
            item.start > state.has_begun for item in self._list_open_windows(forecast, interval, state, 0)
        )

    def _find_windows(self, forecast: Forecast, first: int, end: int) -> list[range]:
        return find_daily_windows(
            self.device.window, forecast.timezone, first, end, self.device.interval_count
        )

    def _find_runs(self, context: PlanContext, state: State) -> tuple[Pattern, list[range]]:
        """Return where the run in progress goes on, and the indexes of each window that needs a run."""
        state = require_run_state(state)
        if context.outage_length:
            state = self.switch_state(state, False)
        is_running = state.is_on & (state.age + INDEXES < self.device.interval_count)
        windows = self._list_open_windows(
            context.forecast, context.first_interval, state, context.outage_length
        )
        return is_running, [window for window in windows if window.stop <= HORIZON]

    def _list_open_windows(
        self, forecast: Forecast, interval: int, state: RunState, outage_length: int
    ) -> list[range]:
        """Return, as offsets from `interval`, the rest of each window in a day that a new run fits into."""
        count = self.device.interval_count
        run_start = -state.age - (0 if state.is_on else count)
        first_start = max(outage_length, state.has_begun, run_start + count)
        return [
            range(max(window.start - interval, first_start), window.stop - interval)
            for window in self._find_windows(forecast, interval, interval + HORIZON)
            if interval + run_start not in window
            and max(window.start - interval, first_start) + count <= window.stop - interval
        ]
