"""One device's set-points in force, outages and state over time."""

import sys
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from gridquorum.protocol.units import MARKET_COUNT, FloatArray
from gridquorum.site.devices.model import DeviceModel, State
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device

_OPEN_END = sys.maxsize


@dataclass(frozen=True)
class SetPoint:
    """One device in one interval. A store with both controls above 0 shares the interval between them."""

    device: Device
    controls_kw: Mapping[str, float]
    draw_kw: tuple[float, ...]
    """The resulting draw from each market."""


class DeviceTimeline:
    def __init__(self, model: DeviceModel[Device], first_interval: int) -> None:
        self.model = model
        self._first_interval = first_interval
        self._controls_kw: FloatArray = np.empty((len(model.control_names), 0))
        self._outages: list[range] = []
        # The state at the start of each interval for which it is known; later states are projected.
        self._states: dict[int, State] = {first_interval: model.get_initial_state()}
        self._measured_intervals = {first_interval}

    @property
    def is_in_service(self) -> bool:
        return not self._outages or self._outages[-1].stop != _OPEN_END

    def set_controls(self, first_interval: int, controls_kw: FloatArray) -> None:
        """Replace the set-points from `first_interval` on. Those before it must be present."""
        kept_kw = self._controls_kw[:, : first_interval - self._first_interval]
        self._controls_kw = np.concatenate((kept_kw, self.model.simplify_controls(controls_kw)), axis=1)
        self._discard_projections(first_interval)

    def set_service(self, interval: int, is_in_service: bool) -> None:
        if is_in_service == self.is_in_service:
            return
        if is_in_service:
            self._outages[-1] = range(self._outages[-1].start, interval)
        else:
            self._outages.append(range(interval, _OPEN_END))
        self._discard_projections(interval)

    def record_state(self, interval: int, state: float) -> None:
        self._discard_projections(interval)
        self._states[interval] = state
        self._measured_intervals.add(interval)

    def project_state(self, forecast: Forecast, interval: int) -> State:
        """Return the state at the start of `interval`, along the set-points in force."""
        known = interval
        while known not in self._states:
            known -= 1
        for index in range(known, interval):
            controls_kw = self._get_controls(index)
            self._states[index + 1] = self.model.advance_state(
                forecast, index, self._states[index], controls_kw
            )
        return self._states[interval]

    def get_set_point(self, forecast: Forecast, interval: int) -> SetPoint:
        controls_kw = self._get_controls(interval)
        draw_kw = [0.0] * MARKET_COUNT
        for control, market, factor in self.model.get_couplings(forecast, interval, 1):
            draw_kw[market] += np.asarray(factor).item() * controls_kw[control]
        named_controls_kw = dict(zip(self.model.control_names, controls_kw, strict=True))
        return SetPoint(self.model.device, named_controls_kw, tuple(draw_kw))

    def discard_history(self, forecast: Forecast, first_interval: int) -> None:
        """Forget everything before `first_interval`, except its effect on the state."""
        self.project_state(forecast, first_interval)
        for interval in range(self._first_interval, first_interval):
            self._states.pop(interval, None)
            self._measured_intervals.discard(interval)
        self._controls_kw = self._controls_kw[:, first_interval - self._first_interval :]
        self._outages = [outage for outage in self._outages if outage.stop > first_interval]
        self._first_interval = first_interval

    def _get_controls(self, interval: int) -> list[float]:
        if any(interval in outage for outage in self._outages):
            return [0.0] * len(self._controls_kw)
        controls_kw: list[float] = self._controls_kw[:, interval - self._first_interval].tolist()
        return controls_kw

    def _discard_projections(self, changed_interval: int) -> None:
        last_valid = max(changed_interval, self._first_interval)
        for interval in [interval for interval in self._states if interval > last_valid]:
            if interval not in self._measured_intervals:
                del self._states[interval]
