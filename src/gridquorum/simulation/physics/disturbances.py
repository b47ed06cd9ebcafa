"""The physical effects of load steps, outages and phantom supply."""

from collections.abc import Sequence

import numpy as np

from gridquorum.protocol.encoding import decode_vector32
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.simulation.account_unit import choose_account_unit
from gridquorum.simulation.physics.buildings import Buildings, Disturbance
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.planner import SitePlanner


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
        scheduled_w = self._buildings.get_scheduled_w(interval)[self._sites]
        load_w = np.maximum(self._buildings.compute_fixed_load_w(interval)[self._sites], 0)
        power_w[self._sites] += np.where(scheduled_w <= 0, load_w - scheduled_w, 0)


class NearestDelivery(Disturbance):
    """Delivers the nearest plan that a site's devices can follow, instead of a row that they cannot."""

    def __init__(self, site: int, buildings: Buildings, interval: int) -> None:
        scenario = buildings.scenario
        self._site, self._start_interval = site, max(interval + 1, scenario.start_interval)
        self._planner = _create_planner(scenario, site, self._start_interval)
        self._planned_intervals = range(0)

    def apply(self, power_w: FloatArray, interval: int) -> None:
        if interval in self._planned_intervals:
            set_points = self._planner.get_set_points(interval)
            power_w[self._site] = 1000 * np.sum([set_point.draw_kw for set_point in set_points], axis=0)

    def observe_schedule(self, rows: Sequence[ScheduleRow], first_interval: int) -> None:
        row = rows[self._site]
        if row.first_interval >= self._start_interval:
            self._planner.adopt_row(row.first_interval, decode_vector32(row.power_w))
            known = self._planned_intervals
            self._planned_intervals = range(
                known.start if known else first_interval, row.first_interval + HORIZON
            )


class FailedDevices(Disturbance):
    """Removes the devices' share of a site's row, until the site bids a row that is planned without them.

    A row does not show its devices, so the share is that of the site's nearest plan to the row.
    """

    def __init__(self, site: int, device_type: str, buildings: Buildings, interval: int) -> None:
        self._site = site
        interval = max(interval, buildings.scenario.start_interval)
        self._end_interval: int | None = None
        scenario = buildings.scenario
        intervals = range(interval, interval + HORIZON)
        row_w = np.array([buildings.get_scheduled_w(index)[site] for index in intervals]).T
        plan_start = min(interval, (scenario.end_interval or intervals.stop) - HORIZON)
        planner = _create_planner(scenario, site, plan_start)
        planner.adopt_row(plan_start, np.roll(row_w, interval - plan_start, axis=1).astype(np.int64))
        self._lost_w = np.zeros((HORIZON, len(row_w)))
        for index in range(plan_start, plan_start + HORIZON):
            for set_point in planner.get_set_points(index):
                if set_point.device.type_name == device_type:
                    self._lost_w[index % HORIZON] += 1000 * np.array(set_point.draw_kw)

    def apply(self, power_w: FloatArray, interval: int) -> None:
        if self._end_interval is None or interval < self._end_interval:
            power_w[self._site] -= self._lost_w[interval % HORIZON]

    def observe_schedule(self, rows: Sequence[ScheduleRow], first_interval: int) -> None:
        if self._end_interval is None and not rows[self._site].is_held:
            self._end_interval = first_interval


def _create_planner(scenario: Scenario, site: int, start_interval: int) -> SitePlanner:
    planner = SitePlanner(scenario.sites[site], scenario.forecast, start_interval)
    planner.account_unit_value = choose_account_unit(scenario).value
    return planner
