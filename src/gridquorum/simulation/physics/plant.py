"""A switchable device with its own interlocks, which refuse a set-point that the device cannot follow.

It works in milliseconds and shares no logic with the planner's models, so that it checks them.
"""

from collections.abc import Mapping
from enum import StrEnum
from typing import Final, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from gridquorum.common.device_state import State
from gridquorum.protocol.units import INTERVAL_MS, FloatArray
from gridquorum.site.devices.batch_load import BatchLoadModel
from gridquorum.site.devices.switchable import SwitchableModel, require_run_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device

# Set-points have three decimals.
POWER_TOLERANCE_KW: Final = 0.001


class PlantRule(StrEnum):
    MIN_LOAD = "min_load"
    MIN_UP_TIME = "min_up_time"
    MIN_DOWN_TIME = "min_down_time"
    BATCH_RUN = "batch_run"


class BrokenSetPoint(NamedTuple):
    interval: int
    rule: PlantRule


class PlantState(msgspec.Struct, frozen=True):
    is_on: bool
    # Of the latest start or stop.
    switch_ms: int


class SimulatedPlant:
    """A set-point acts only once time has passed under it."""

    def __init__(
        self,
        model: SwitchableModel[Device],
        forecast: Forecast,
        time_ms: int,
        state: State,
        tolerance_ms: int = 0,
    ) -> None:
        """`state` is at the start of the interval of `time_ms`. Its timers may end `tolerance_ms` early."""
        self._model, self._forecast, self._time_ms, self._tolerance_ms = (
            model,
            forecast,
            time_ms,
            tolerance_ms,
        )
        run_state = require_run_state(state)
        self.state = PlantState(run_state.is_on, (time_ms // INTERVAL_MS - run_state.age) * INTERVAL_MS)
        self.is_in_service = True
        self.broken_set_points: set[BrokenSetPoint] = set()
        self._set_points_kw: dict[int, float] = {}

    def set_set_points(self, set_points_kw: Mapping[int, float]) -> None:
        """Replace those of the intervals that are its keys. Without one, the device stays as it is."""
        interval = self._time_ms // INTERVAL_MS
        self._set_points_kw = {key: kw for key, kw in self._set_points_kw.items() if key >= interval}
        self._set_points_kw |= set_points_kw

    def advance(self, time_ms: int) -> None:
        while self._time_ms < time_ms:
            interval = self._time_ms // INTERVAL_MS
            self.state, _, rule = self._follow_set_point(self.state, self._time_ms)
            if rule is not None:
                self.broken_set_points.add(BrokenSetPoint(interval, rule))
            self._time_ms = min(time_ms, (interval + 1) * INTERVAL_MS)

    def project_power_kw(self, intervals: range) -> FloatArray:
        """Return the power from now on, if the set-points stay. `intervals` begin with the present one."""
        state, power_kw = self.state, np.zeros(len(intervals))
        for index, interval in enumerate(intervals):
            state, power_kw[index], _ = self._follow_set_point(
                state, max(interval * INTERVAL_MS, self._time_ms)
            )
        return power_kw

    def _follow_set_point(
        self, state: PlantState, time_ms: int
    ) -> tuple[PlantState, float, PlantRule | None]:
        """Return the next state, the power, and the rule that the set-point breaks."""
        model, interval = self._model, time_ms // INTERVAL_MS
        min_kw, rule = model.min_on_kw, None
        elapsed_count = (time_ms - state.switch_ms + self._tolerance_ms) / INTERVAL_MS
        if isinstance(model, BatchLoadModel) and state.is_on and elapsed_count >= model.device.interval_count:
            # A set-point that stays on begins another run only with an interval.
            is_continued = self._set_points_kw.get(interval, 0.0) > 0 and time_ms % INTERVAL_MS
            state = state if is_continued else PlantState(False, time_ms)
        set_point_kw = self._set_points_kw.get(interval, min_kw * state.is_on)
        is_on, is_available = set_point_kw > 0, self.is_in_service
        if isinstance(model, BatchLoadModel):
            if state.is_on and not is_on:
                is_on, rule = True, PlantRule.BATCH_RUN
        elif (switching := getattr(model.device, "switching", None)) is not None:
            rating = getattr(model.device, "max_kw", 0.0)
            is_available &= bool(self._forecast.get_series(rating, interval, 1)[0] >= min_kw)
            if state.is_on and not is_on and elapsed_count < switching.min_up_count:
                is_on, rule = True, PlantRule.MIN_UP_TIME
            elif is_on and not state.is_on and elapsed_count < switching.min_down_count:
                is_on, rule = False, PlantRule.MIN_DOWN_TIME
        if rule is None and 0 < set_point_kw < min_kw - POWER_TOLERANCE_KW:
            rule = PlantRule.MIN_LOAD
        if not is_available:
            is_on, rule = False, None
        if is_on != state.is_on:
            state = replace(state, is_on=is_on, switch_ms=time_ms)
        return state, max(set_point_kw, min_kw) * is_on, rule
