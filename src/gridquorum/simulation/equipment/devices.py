"""The physics of one simulated device, by the model that its agent plans with."""

import numpy as np

from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT
from gridquorum.simulation.equipment.units import Unit
from gridquorum.site import specification as spec
from gridquorum.site.control.present_power import compute_net_kw, get_rating_kw
from gridquorum.site.devices import create_model
from gridquorum.site.devices.model import require_state
from gridquorum.site.forecast import Forecast


class SimulatedDevice:
    """Without a set-point, loads and solar plant run freely, a zone has a thermostat, and others are idle."""

    def __init__(self, site: spec.SiteSpecification, device: spec.Device, state: float | None) -> None:
        self._site, self.device, self._model = site, device, create_model(device, start_interval=0)
        # None if it has no table in its site's config.
        self.unit: Unit | None = None
        self.is_ignoring_set_points = False
        self.state: float | None = None
        if isinstance(device, spec.Storage | spec.ThermalZone):
            self.state = require_state(self._model.get_initial_state()) if state is None else state
        self.draws_kw = np.zeros(MARKET_COUNT)
        self._controls_kw = [0.0] * len(self._model.control_names)

    def advance_time(self, forecast: Forecast, time_s: float, elapsed_ms: float) -> None:
        """`forecast` begins with the present interval."""
        model, device, interval = self._model, self.device, forecast.first_interval
        fraction = max(elapsed_ms, 1) / INTERVAL_MS
        set_point_w = self.unit.get_set_point_w(time_s) if self.unit else None
        is_free = set_point_w is None or self.is_ignoring_set_points
        power_kw = self._compute_power_kw(forecast, None if is_free else (set_point_w or 0.0) / 1000)
        controls_kw = [power_kw]
        if isinstance(device, spec.Storage | spec.ThermalZone):
            self.state = require_state(
                model.advance_within(forecast, interval, self.state, self._controls_kw, fraction)
            )
        if isinstance(device, spec.Storage):
            controls_kw = [max(power_kw, 0.0), max(-power_kw, 0.0)]
            controls_kw = model.limit_controls(forecast, interval, self.state, controls_kw, fraction)
        self._controls_kw = controls_kw
        self.draws_kw = model.compute_draw_kw(forecast, interval, np.array(controls_kw)[:, None])[:, 0]

    def get_values(self) -> dict[str, float]:
        """Return them by the name of a point."""
        values = {"power_w": 1000 * compute_net_kw(self._controls_kw)}
        if isinstance(self.device, spec.Storage):
            stored_kwh, capacity_kwh = require_state(self.state), self.device.capacity_kwh
            values |= {"stored_wh": 1000 * stored_kwh, "soc_percent": 100 * stored_kwh / (capacity_kwh or 1)}
        elif isinstance(self.device, spec.ThermalZone):
            values["temperature_c"] = require_state(self.state)
        return values

    def _compute_power_kw(self, forecast: Forecast, set_point_kw: float | None) -> float:
        device, interval = self.device, forecast.first_interval

        def get_value(series: spec.Series) -> float:
            return float(forecast.get_series(series, interval, 1)[0])

        if isinstance(device, spec.FixedLoad | spec.CurtailableLoad | spec.Pv):
            scale_kw = device.peak_kw if isinstance(device, spec.Pv) else device.scale_kw
            available_kw = scale_kw * get_value(device.profile)
            return available_kw if set_point_kw is None else min(available_kw, max(set_point_kw, 0.0))
        if set_point_kw is None and isinstance(device, spec.ThermalZone):
            middle_c = (get_value(device.min_c) + get_value(device.max_c)) / 2
            return get_value(device.max_kw) * (device.gain * (middle_c - require_state(self.state)) > 0)
        rating_kw = get_rating_kw(self._site, device, forecast, interval)
        return min(max(set_point_kw or 0.0, -rating_kw * isinstance(device, spec.Storage)), rating_kw)
