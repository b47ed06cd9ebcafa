"""The sites' actual power: the schedule in force, forecast errors and disturbances."""

from collections.abc import Sequence

import numpy as np

from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, MARKETS, FloatArray
from gridquorum.simulation.physics.meters import NoiseSource, create_generator
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.specification import FixedLoad

# A plan and the interval in progress.
_RING_SIZE = 2 * HORIZON


class Disturbance:
    """Makes sites leave their schedule."""

    def apply(self, power_w: FloatArray, interval: int) -> None:
        """Change `power_w`, which is indexed by site and market, in place."""
        raise NotImplementedError

    def observe_schedule(self, rows: Sequence[ScheduleRow], first_interval: int) -> None:
        """Learn that `rows` are in force from `first_interval` on."""


class Buildings:
    """Before the first schedule, sites run their fixed loads only. After the last, they repeat it daily."""

    def __init__(self, scenario: Scenario) -> None:
        self.scenario = scenario
        self.disturbances: list[Disturbance] = []
        self._scheduled_w = np.zeros((_RING_SIZE, len(scenario.sites), MARKET_COUNT))
        self._scheduled_intervals = range(0)
        # By site, a first interval and the draw from it on, by interval and market.
        self._set_point_w: dict[int, tuple[int, FloatArray]] = {}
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

    def adopt_schedule(self, rows: Sequence[ScheduleRow], first_open_interval: int) -> None:
        """Put every site's row in force, except in the intervals before `first_open_interval`."""
        plan_start = rows[0].first_interval
        first_interval = max(plan_start, first_open_interval)
        intervals = np.arange(first_interval, plan_start + HORIZON)
        if not len(intervals):
            return
        for interval in range(first_open_interval - 1, first_interval):  # These may repeat the last plan.
            self._scheduled_w[interval % _RING_SIZE] = self.get_scheduled_w(interval)
        power_w = np.array([decode_vector32(row.power_w) for row in rows]).transpose(2, 0, 1)
        self._scheduled_w[intervals % _RING_SIZE] = power_w[intervals - plan_start]
        known = self._scheduled_intervals
        self._scheduled_intervals = range(known.start if known else first_interval, plan_start + HORIZON)
        for disturbance in self.disturbances:
            disturbance.observe_schedule(rows, first_interval)

    def adopt_set_points(self, site: int, first_interval: int, power_w: FloatArray) -> None:
        """Make a site draw `power_w`, by interval from `first_interval` on and market, instead of its row."""
        self._set_point_w[site] = first_interval, power_w

    def encode_schedule(self, interval: int) -> bytes:
        """Return the schedule of `interval` and of the plan that follows it."""
        power_w = [self.get_scheduled_w(index) for index in range(interval, interval + 1 + HORIZON)]
        return np.array(power_w, "<i4").tobytes()

    def restore_schedule(self, interval: int, data: bytes) -> None:
        self._scheduled_intervals = range(interval, interval + 1 + HORIZON)
        power_w = np.frombuffer(data, "<i4").reshape(-1, *self._scheduled_w.shape[1:])
        self._scheduled_w[np.array(self._scheduled_intervals) % _RING_SIZE] = power_w

    def get_scheduled_w(self, interval: int) -> FloatArray:
        """Return the schedule by site and market, for the interval in progress or a later one."""
        known = self._scheduled_intervals
        if not known or interval < known.start:
            return self.compute_fixed_load_w(interval)
        if interval >= known.stop:
            interval = known.stop - HORIZON + (interval - known.stop) % HORIZON
        scheduled_w: FloatArray = self._scheduled_w[interval % _RING_SIZE].copy()
        return scheduled_w

    def compute_fixed_load_w(self, interval: int, factors: FloatArray | float = 1.0) -> FloatArray:
        """Return the forecast fixed loads, each times its factor, summed by site and market."""
        scenario = self.scenario
        interval = max(interval, scenario.start_interval)
        if scenario.end_interval is not None:
            interval = min(interval, scenario.end_interval - 1)
        values = np.array([scenario.forecast.get_series(name, interval, 1)[0] for name in self._profiles])
        power_w = np.zeros(self._scheduled_w.shape[1:])
        loads_w = self._load_scales_w * values[self._load_profiles] * factors
        np.add.at(power_w, (self._load_sites, self._load_markets), loads_w)
        return power_w

    def compute_power_w(self, interval: int) -> FloatArray:
        """Return the actual power by site and market, under the disturbances that are active now."""
        power_w = self.get_scheduled_w(interval)
        for site, (first_interval, site_w) in self._set_point_w.items():
            power_w[site] = site_w[min(max(interval - first_interval, 0), len(site_w) - 1)]
        for disturbance in self.disturbances:
            disturbance.apply(power_w, interval)
        if error_fraction := self.scenario.forecast_error_fraction:
            generator = create_generator(self.scenario.seed, NoiseSource.FORECAST_ERROR, interval)
            errors = np.maximum(generator.normal(0, error_fraction, len(self._load_sites)), -1)
            power_w += self.compute_fixed_load_w(interval, errors)
        return power_w
