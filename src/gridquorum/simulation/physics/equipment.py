"""One building's devices: they obey their set-points, and those with a sensor keep their true state."""

from collections.abc import Mapping
from typing import Final

import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.units import INTERVAL_MS, FloatArray
from gridquorum.simulation.physics.plant import SimulatedPlant
from gridquorum.site.devices import create_model
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device, Storage, ThermalZone

# A building polls its agent, so it may start a device this much later than the agent assumes.
TIMER_TOLERANCE_MS: Final = 60_000


class SimulatedDevice:
    def __init__(self, device: Device, forecast: Forecast, time_ms: int, state: State = None) -> None:
        self.model = create_model(device, forecast.first_interval)
        self._outage_count = 0
        self._forecast, self._time_ms = forecast, time_ms
        self.state = self.model.get_initial_state() if state is None else state
        # By interval, in the order of the model's `control_names`.
        self._controls_kw: dict[int, list[float]] = {}
        self.plant = None
        if isinstance(self.model, SwitchableModel):
            self.plant = SimulatedPlant(self.model, forecast, time_ms, self.state, TIMER_TOLERANCE_MS)

    @property
    def is_in_service(self) -> bool:
        return not self._outage_count

    def change_outage(self, is_start: bool) -> None:
        """Outages may overlap."""
        self._outage_count += 1 if is_start else -1
        if self.plant is not None:
            self.plant.is_in_service = self.is_in_service

    def set_controls(self, controls_kw: Mapping[int, Mapping[str, float]]) -> None:
        """Replace the set-points of the intervals that are the keys of `controls_kw`."""
        interval, names = self._time_ms // INTERVAL_MS, self.model.control_names
        self._controls_kw = {key: item for key, item in self._controls_kw.items() if key >= interval}
        self._controls_kw |= {key: [item[name] for name in names] for key, item in controls_kw.items()}
        if self.plant is not None:
            self.plant.set_set_points({key: self._controls_kw[key][0] for key in controls_kw})

    def advance(self, time_ms: int) -> None:
        if self.plant is not None:
            self.plant.advance(time_ms)
        while self._time_ms < time_ms:
            interval = self._time_ms // INTERVAL_MS
            end_ms = min(time_ms, (interval + 1) * INTERVAL_MS)
            if isinstance(self.model.device, Storage | ThermalZone):
                controls_kw, fraction = self._get_controls(interval), (end_ms - self._time_ms) / INTERVAL_MS
                self.state = self.model.advance_part(
                    self._forecast, interval, self.state, controls_kw, fraction
                )
            self._time_ms = end_ms

    def compute_draw_kw(self, intervals: range) -> FloatArray:
        """Return the draw by market and interval."""
        controls_kw = np.array([self._get_controls(interval) for interval in intervals]).T
        if self.plant is not None:
            controls_kw[0] = self.plant.project_power_kw(intervals)
        return self.model.compute_draw_kw(self._forecast, intervals.start, controls_kw)

    def _get_controls(self, interval: int) -> list[float]:
        controls_kw = None if self._outage_count else self._controls_kw.get(interval)
        return controls_kw or [0.0] * len(self.model.control_names)
