"""The sites' actual power: what their set-points draw, forecast errors and disturbances."""

import numpy as np

from gridquorum.protocol.units import HORIZON, MARKET_COUNT, MARKETS, FloatArray, Int64Array
from gridquorum.simulation.physics.meters import NoiseSource, create_generator
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.specification import FixedLoad


class Disturbance:
    """Makes sites leave their set-points."""

    def apply(self, power_w: FloatArray, interval: int) -> None:
        """Change `power_w`, which is indexed by site and market, in place."""
        raise NotImplementedError


class Buildings:
    """Before its first set-points, a site runs only fixed loads. After its last, it repeats them daily."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.disturbances: list[Disturbance] = []
        loads = [
            (site_index, device)
            for site_index, site in enumerate(scenario.sites)
            for device in site.devices
            if isinstance(device, FixedLoad)
        ]
        self._profiles = list(dict.fromkeys(load.profile for _, load in loads))
        profile_indexes = {profile: index for index, profile in enumerate(self._profiles)}
        self._load_profiles = np.array([profile_indexes[load.profile] for _, load in loads], np.intp)
        self._load_sites = np.array([site_index for site_index, _ in loads], np.intp)
        self._load_markets = np.array([MARKETS.index(load.market) for _, load in loads], np.intp)
        self._load_scales_w = np.array([1000 * load.scale_kw for _, load in loads])
        # The set-points' draw by site and market: in the interval in progress, and by time of day after it.
        self._interval = scenario.start_interval - 1
        self._current_w = np.zeros((len(scenario.sites), MARKET_COUNT), np.int64)
        self._daily_w = np.zeros((HORIZON, *self._current_w.shape), np.int64)
        for interval in range(scenario.start_interval, scenario.start_interval + HORIZON):
            self._daily_w[interval % HORIZON] = np.rint(self.compute_fixed_load_w(interval))

    def advance_interval(self, interval: int) -> None:
        if interval > self._interval:
            self._interval, self._current_w = interval, self._daily_w[interval % HORIZON].copy()

    def adopt_set_points(self, site: int, first_interval: int, draw_w: Int64Array) -> None:
        """`draw_w` is by market, and by interval from `first_interval` on. The past does not change."""
        offset, count = self._interval - first_interval, draw_w.shape[1]
        if 0 <= offset < count:
            self._current_w[site] = draw_w[:, offset]
        columns = np.arange(max(offset + 1, 0), min(offset + 1 + HORIZON, count))
        self._daily_w[(first_interval + columns) % HORIZON, site] = draw_w[:, columns].T

    def encode_set_points(self) -> bytes:
        """Return the draw in the interval in progress, and in the day after it."""
        later_w = np.roll(self._daily_w, -self._interval - 1, axis=0)
        return np.concatenate((self._current_w[None], later_w)).astype("<i8").tobytes()

    def restore_set_points(self, interval: int, data: bytes) -> None:
        draw_w = np.frombuffer(data, "<i8").reshape(-1, *self._current_w.shape)
        self._interval, self._current_w = interval, draw_w[0].copy()
        self._daily_w = np.roll(draw_w[1:], interval + 1, axis=0)

    def compute_fixed_load_w(self, interval: int, factors: FloatArray | float = 1.0) -> FloatArray:
        """Return the forecast fixed loads, each times its factor, summed by site and market."""
        scenario = self.scenario
        interval = max(interval, scenario.start_interval)
        if scenario.end_interval is not None:
            interval = min(interval, scenario.end_interval - 1)
        values = np.array([scenario.forecast.get_series(name, interval, 1)[0] for name in self._profiles])
        power_w = np.zeros(self._current_w.shape)
        loads_w = self._load_scales_w * values[self._load_profiles] * factors
        np.add.at(power_w, (self._load_sites, self._load_markets), loads_w)
        return power_w

    def compute_power_w(self) -> FloatArray:
        """Return the actual power by site and market, under the disturbances that are active now."""
        interval, power_w = self._interval, self._current_w.astype(np.float64)
        for disturbance in self.disturbances:
            disturbance.apply(power_w, interval)
        if error_fraction := self.scenario.forecast_error_fraction:
            generator = create_generator(self.scenario.seed, NoiseSource.FORECAST_ERROR, interval)
            errors = np.maximum(generator.normal(0, error_fraction, len(self._load_sites)), -1)
            power_w += self.compute_fixed_load_w(interval, errors)
        return power_w
