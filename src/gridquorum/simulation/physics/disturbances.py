"""The physical effects of load steps and phantom supply."""

import numpy as np

from gridquorum.protocol.units import FloatArray
from gridquorum.simulation.physics.buildings import Buildings, Disturbance


class ExtraLoad(Disturbance):
    def __init__(self, sites: list[int], market: int, delta_w: float) -> None:
        self._sites, self._market, self._delta_w = sites, market, delta_w

    def apply(self, power_w: FloatArray, interval: int) -> None:
        power_w[self._sites, self._market] += self._delta_w


class PhantomSupplier(Disturbance):
    """Delivers none of its scheduled supply, and keeps running its fixed loads."""

    def __init__(self, sites: list[int], buildings: Buildings) -> None:
        self._sites, self._buildings = sites, buildings

    def apply(self, power_w: FloatArray, interval: int) -> None:
        load_w = self._buildings.compute_fixed_load_w(interval)[self._sites].clip(min=0)
        power_w[self._sites] = np.maximum(power_w[self._sites], load_w)
