"""Loads that need an amount of energy in each of their windows.

The state is the energy in kWh that the window in progress has received, and 0 between windows.
"""

from collections.abc import Sequence
from typing import NamedTuple, TypeVar
from zoneinfo import ZoneInfo

import numpy as np
from numpy.typing import NDArray

from gridquorum.common.device_state import State
from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, FloatArray
from gridquorum.site.devices.model import (
    ENERGY_SHORTFALL_PENALTY,
    MIN_REPORTED_SHORTFALL_KWH,
    DeviceModel,
    PlanContext,
    require_state,
)
from gridquorum.site.forecast import Forecast
from gridquorum.site.solver.program import ProgramBuilder, Relaxation, Term, create_durations
from gridquorum.site.specification import EvCharger, ShiftableLoad

LoadT = TypeVar("LoadT", bound=ShiftableLoad | EvCharger, covariant=True)


class Window(NamedTuple):
    intervals: range
    energy_kwh: float


class WindowedLoadModel(DeviceModel[LoadT]):
    def get_initial_state(self) -> State:
        return 0.0

    def find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[Window]:
        """Return the whole windows that contain an interval from `first` to `end` - 1."""
        raise NotImplementedError

    def compute_known_shortfall_kwh(self, window: Window) -> float:
        """Return the shortfall that another warning already reports."""
        return 0.0

    def add_controls(self, context: PlanContext, state: State) -> Sequence[int]:
        first, end = context.first_interval, context.first_interval + HORIZON
        max_kw, required = np.zeros(HORIZON), np.zeros(HORIZON)
        continues, is_last = np.zeros(HORIZON, dtype=bool), np.zeros(HORIZON, dtype=bool)
        capacities_kw = context.get_series(self.device.max_kw)
        durations = create_durations(context.first_fraction)
        for window, energy_kwh in self.find_windows(context.forecast.timezone, first, end):
            start, stop = max(window.start, first) - first, min(window.stop, end) - first
            counted = range(max(window.start, self.start_interval), min(window.stop, end))
            remaining_kwh = energy_kwh * len(counted) / len(window)
            if window.start <= first:
                remaining_kwh -= require_state(state)
            max_kw[start:stop] = capacities_kw[start:stop]
            continues[start : stop - 1] = is_last[stop - 1] = True
            reachable_kwh = INTERVAL_HOURS * float(max_kw[start:stop] @ durations[start:stop])
            known_shortfall_kwh = self.compute_known_shortfall_kwh(Window(window, energy_kwh))
            # A capacity that varies may be higher in the window's part after the plan.
            is_certain = window.stop <= end or not isinstance(self.device.max_kw, str)
            if (
                is_certain
                and remaining_kwh > reachable_kwh + known_shortfall_kwh + MIN_REPORTED_SHORTFALL_KWH
            ):
                context.warnings.append(
                    f"{self.label} needs {remaining_kwh:.3f} kWh in a window, "
                    f"but `max_kw` allows only {reachable_kwh:.3f} kWh"
                )
            required[stop - 1] = min(max(remaining_kwh, 0.0), reachable_kwh) / INTERVAL_HOURS

        power = context.builder.add_variable(0.0, max_kw)
        add_energy_row(context.builder, self.label, power, required, continues, is_last)
        return [power]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        if any(
            interval + 1 in window
            for window, _ in self.find_windows(forecast.timezone, interval, interval + 1)
        ):
            return require_state(state) + INTERVAL_HOURS * controls_kw[0]
        return 0.0

    def carry_state(self, forecast: Forecast, state: float, old_interval: int, new_interval: int) -> float:
        if new_interval <= old_interval:
            return state
        # A vehicle's energy counts from its arrival, which may be in the interval before its window.
        windows = self.find_windows(forecast.timezone, old_interval, old_interval + 2)
        return state if windows and all(new_interval in item.intervals for item in windows) else 0.0

    def advance_part(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return self.advance_state(forecast, interval, state, [fraction * controls_kw[0]])

    def advance_within(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float], fraction: float
    ) -> State:
        return require_state(state) + INTERVAL_HOURS * fraction * controls_kw[0]

    def limit_controls(
        self, forecast: Forecast, interval: int, state: State, controls_kw: list[float], fraction: float
    ) -> list[float]:
        """A load that is outside its windows, or has its energy, takes no more."""
        windows = self.find_windows(forecast.timezone, interval, interval + 1)
        remaining_kwh = max(self._compute_remaining_kwh(windows[0], state), 0.0) if windows else 0.0
        controls_kw = self.limit_to_capacity(forecast, interval, controls_kw)
        return [min(controls_kw[0], remaining_kwh / (INTERVAL_HOURS * fraction))]

    def describe_state(self, forecast: Forecast, interval: int, state: State) -> dict[str, float | None]:
        """Return what the window in progress still needs, if there is one."""
        for window in self.find_windows(forecast.timezone, interval, interval + 1):
            if window.intervals.start < interval or state:
                return {"remaining_kwh": self._compute_remaining_kwh(window, state)}
        return {"remaining_kwh": None}

    def _compute_remaining_kwh(self, window: Window, state: State) -> float:
        intervals, energy_kwh = window
        counted_count = intervals.stop - max(intervals.start, self.start_interval)
        return energy_kwh * counted_count / len(intervals) - float(require_state(state))


def add_energy_row(
    builder: ProgramBuilder,
    label: str,
    power: int,
    required: FloatArray,
    continues: NDArray[np.bool_],
    is_last: NDArray[np.bool_],
) -> None:
    """`delivered` accumulates within a window. The row of its last interval takes `required` out."""
    limit = np.where(continues, np.inf, 0.0)
    delivered = builder.add_variable(-limit, limit)
    builder.add_row(
        [Term(power, 1.0), Term(delivered, 1.0, lag=1), Term(delivered, -1.0)],
        required,
        Relaxation(f"{label}: `energy_kwh`", is_last, ENERGY_SHORTFALL_PENALTY, may_increase=False),
    )
