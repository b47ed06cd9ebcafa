"""Gives a generated district plant that switches on and off, and batch processes."""

import datetime
from collections.abc import Mapping

import numpy as np
from msgspec import structs

from gridquorum.protocol.units import FloatArray
from gridquorum.site import specification as spec

BATCH_FACTORY_SHARE = 0.1
# Of a unit's fuel cost at full output.
RUNNING_COST_SHARE = 0.08
_BATCH_WINDOW_HOURS = ((6, 18), (22, 6), (8, 20), (14, 22))


class PlantGenerator:
    def __init__(self, rng: np.random.Generator, columns: Mapping[str, FloatArray]) -> None:
        self._rng, self._columns = rng, columns

    def generate_batch(self, size_kw: float) -> spec.BatchLoad:
        start, end = map(datetime.time, _BATCH_WINDOW_HOURS[self._rng.integers(len(_BATCH_WINDOW_HOURS))])
        power_kw = size_kw * self._rng.uniform(0.4, 0.8)
        return spec.BatchLoad("electricity", power_kw, self._draw_minutes(2, 4), start, end)

    def make_switchable(self, device: spec.Device, site_kind: str) -> spec.Device:
        """Engines, boilers and an energy centre's heat pump get a minimum load and minimum times."""
        match device:
            case spec.Generator() | spec.Chp():
                cost = device.cost_per_kwh
                cost_per_kwh = float(self._columns[cost].mean()) if isinstance(cost, str) else cost
                is_engine = isinstance(device, spec.Chp) or device.market == "electricity"
                is_base_load = isinstance(device, spec.Chp) or isinstance(cost, str)
                device = structs.replace(device, min_kw=0.0)
            case spec.HeatPump() if site_kind == "energy_centre":
                cost_per_kwh, is_engine, is_base_load = 0.0, False, False
            case _:
                return device
        max_kw, uniform = float(device.max_kw), self._rng.uniform
        return structs.replace(
            device,
            min_on_kw=max_kw * uniform(0.4, 0.5),
            start_cost=max_kw * (uniform(0.03, 0.08) if is_engine else uniform(0.005, 0.015)),
            running_cost_per_hour=RUNNING_COST_SHARE * max_kw * cost_per_kwh,
            min_up_minutes=self._draw_minutes(1, 4),
            min_down_minutes=self._draw_minutes(1, 4),
            initial_on=is_base_load and site_kind != "factory",
        )

    def _draw_minutes(self, min_hours: int, max_hours: int) -> int:
        return spec.INTERVAL_MINUTES * int(self._rng.integers(4 * min_hours, 4 * max_hours + 1))
