"""One device's set-points in force, outages and state over time."""

import sys

import numpy as np

from gridquorum.common.device_state import RampProgress, State
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.devices.model import DeviceModel
from gridquorum.site.devices.switchable import SwitchableModel, require_run_state
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device

# A plan that is this near to the forecast curtails nothing.
MAX_UNCURTAILED_FRACTION = 0.01
MAX_UNCURTAILED_KW = 0.01
_OPEN_END = sys.maxsize


class DeviceTimeline:
    """A set-point is the planned control, less what an outage or the projected state rules out.

    The plan itself is kept, so that a wrong measurement has no effect once a right one follows.
    """

    def __init__(self, model: DeviceModel[Device], first_interval: int) -> None:
        self.model = model
        self._first_interval = first_interval
        self._planned_kw: FloatArray = np.empty((len(model.control_names), 0))
        # Those in which the plan is below the forecast that it was made from.
        self.curtailed_intervals: list[int] = []
        # A generator's, at the start of the last correction.
        self.ramp_progress: RampProgress | None = None
        self._outages: list[range] = []
        # The state in each interval for which it is known; later states are projected.
        self._states: dict[int, State] = {first_interval: model.get_initial_state()}
        # Of the recorded states, the fraction of their interval that had elapsed. Others are at its start.
        self._elapsed_fractions = {first_interval: 0.0}
        # From this interval on, the plan was made from the projected state, so it needs no limits.
        self._consistent_interval = _OPEN_END
        # By interval, the limited set-points that follow from `_states`.
        self._limited_kw: dict[int, list[float]] = {}

    @property
    def end_interval(self) -> int:
        """The first interval without a plan."""
        return self._first_interval + int(self._planned_kw.shape[1])

    def project_model(self, interval: int, fraction: float = 1.0) -> DeviceModel[Device]:
        """Return the model for a plan that begins with the last `fraction` of `interval`."""
        return self.model

    def is_out_of_service(self, interval: int) -> bool:
        return any(interval in outage for outage in self._outages)

    def get_return_interval(self) -> int:
        """Return the end of the latest outage, which is `sys.maxsize` if unknown, or 0 without any."""
        return self._outages[-1].stop if self._outages else 0

    def get_outage_length(self, first_interval: int) -> int:
        """Return how many intervals of a plan from `first_interval` on precede the device's return."""
        return min(max(self._outages[-1].stop - first_interval, 0), HORIZON) if self._outages else 0

    def set_plan(self, first_interval: int, planned_kw: FloatArray, is_consistent: bool) -> None:
        """Replace the plan from `first_interval` on. It must be present before that."""
        kept_kw = self._planned_kw[:, : first_interval - self._first_interval]
        self._planned_kw = np.concatenate((kept_kw, self.model.simplify_controls(planned_kw)), axis=1)
        self._consistent_interval = first_interval if is_consistent else _OPEN_END
        self._discard_projections(first_interval)

    def record_curtailment(self, forecast: Forecast, first_interval: int) -> None:
        """The plan from `first_interval` on was made from `forecast`."""
        planned_kw = self.get_plan(first_interval, self.end_interval)[0]
        available_kw = self.model.compute_available_kw(forecast, first_interval, len(planned_kw))
        if available_kw is not None:
            is_curtailed = planned_kw < (1 - MAX_UNCURTAILED_FRACTION) * available_kw - MAX_UNCURTAILED_KW
            kept = [
                item for item in self.curtailed_intervals if self._first_interval <= item < first_interval
            ]
            self.curtailed_intervals = kept + (first_interval + np.flatnonzero(is_curtailed)).tolist()

    def get_plan(self, first_interval: int, end_interval: int) -> FloatArray:
        return self._planned_kw[
            :, first_interval - self._first_interval : end_interval - self._first_interval
        ]

    def set_service(self, interval: int, is_in_service: bool, return_interval: int | None = None) -> None:
        """From `interval` on, the device is in service, or else out until `return_interval`."""
        if is_in_service and not self.get_outage_length(interval):
            return
        self._outages = [
            range(item.start, min(item.stop, interval)) for item in self._outages if item.start < interval
        ]
        if not is_in_service:
            self._outages.append(range(interval, return_interval or _OPEN_END))
        self.reset_projections(interval)

    def record_state(self, interval: int, state: State, elapsed_fraction: float = 0.0) -> None:
        self._states[interval], self._elapsed_fractions[interval] = state, elapsed_fraction
        self.reset_projections(interval)

    def record_switch(self, forecast: Forecast, interval: int) -> None:
        """Record that a switchable device has followed its set-point, which no later plan can then undo."""
        if isinstance(self.model, SwitchableModel) and interval < self.end_interval:
            state = require_run_state(self.project_state(forecast, interval))
            switched = self.model.switch_state(state, self.get_controls(forecast, interval)[0] > 0)
            if switched != state:
                self.record_state(interval, switched, self.get_elapsed_fraction(interval))

    def discard_later_states(self, interval: int) -> None:
        """Forget the states that were recorded after `interval`."""
        self._elapsed_fractions = {
            key: item for key, item in self._elapsed_fractions.items() if key <= interval
        }
        self._discard_projections(interval)

    def reset_projections(self, interval: int) -> None:
        """Call when an input of the projection has changed from `interval` on."""
        self._consistent_interval = _OPEN_END
        self._discard_projections(interval)

    def enforce_limits(self, interval: int) -> None:
        """Limit even a plan that was made from the projected state, as is done for a restored plan."""
        if self._consistent_interval != _OPEN_END:
            self.reset_projections(interval)

    def get_elapsed_fraction(self, interval: int) -> float:
        """Return the point in `interval` to which `project_state` refers."""
        return self._elapsed_fractions.get(interval, 0.0)

    def project_state(self, forecast: Forecast, interval: int) -> State:
        """Return the state that was recorded in `interval`, or else that at its start."""
        known = interval
        while known not in self._states:
            known -= 1
        for index in range(known, interval):
            self._states[index + 1] = self.model.advance_part(
                forecast,
                index,
                self._states[index],
                self.get_controls(forecast, index),
                1 - self.get_elapsed_fraction(index),
            )
        return self._states[interval]

    def project_within(self, forecast: Forecast, interval: int, elapsed_fraction: float) -> State:
        """Return the state after that part of `interval`; None if it changes only between intervals."""
        state, controls_kw = self.project_state(forecast, interval), self.get_controls(forecast, interval)
        fraction = elapsed_fraction - self.get_elapsed_fraction(interval)
        return self.model.advance_within(forecast, interval, state, controls_kw, fraction)

    def get_controls(self, forecast: Forecast, interval: int) -> list[float]:
        if interval in self._limited_kw:
            return self._limited_kw[interval]
        if self.is_out_of_service(interval):
            return [0.0] * len(self._planned_kw)
        planned_kw: list[float] = self._planned_kw[:, interval - self._first_interval].tolist()
        if interval >= self._consistent_interval:
            return planned_kw
        state, fraction = self.project_state(forecast, interval), 1 - self.get_elapsed_fraction(interval)
        self._limited_kw[interval] = self.model.limit_controls(
            forecast, interval, state, planned_kw, fraction
        )
        return self._limited_kw[interval]

    def list_controls(self, forecast: Forecast, first_interval: int, end_interval: int) -> FloatArray:
        """Return the set-points by control and interval."""
        controls_kw = self.get_plan(first_interval, end_interval).copy()
        if intervals := range(first_interval, min(end_interval, self._consistent_interval)):
            controls_kw.T[: len(intervals)] = [self.get_controls(forecast, item) for item in intervals]
        return controls_kw

    def discard_history(self, forecast: Forecast, first_interval: int) -> None:
        """Forget everything before `first_interval`, except its effect on the state."""
        self.project_state(forecast, first_interval)
        for interval in range(self._first_interval, first_interval):
            self._states.pop(interval, None)
            self._elapsed_fractions.pop(interval, None)
            self._limited_kw.pop(interval, None)
        self._planned_kw = self._planned_kw[:, first_interval - self._first_interval :]
        self._outages = [outage for outage in self._outages if outage.stop > first_interval]
        self._first_interval = first_interval

    def _discard_projections(self, changed_interval: int) -> None:
        last_valid = max(changed_interval, self._first_interval)
        self._limited_kw = {key: item for key, item in self._limited_kw.items() if key < last_valid}
        for interval in [interval for interval in self._states if interval > last_valid]:
            if interval not in self._elapsed_fractions:
                del self._states[interval]
