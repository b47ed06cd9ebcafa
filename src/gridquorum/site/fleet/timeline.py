"""A fleet's set-points in force, and what each of its vehicles has received along them."""

from functools import cached_property
from zoneinfo import ZoneInfo

import numpy as np
from msgspec.structs import replace

from gridquorum.config.times import convert_to_timestamp
from gridquorum.protocol.units import HORIZON, HOUR_MS, INTERVAL_MS, FloatArray
from gridquorum.site.devices.ev_fleet import EvFleetModel
from gridquorum.site.devices.model import DeviceModel
from gridquorum.site.fleet.division import Division
from gridquorum.site.fleet.stays import FleetState, Stay, list_stays
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import Device, EvFleet, Vehicle
from gridquorum.site.timeline import DeviceTimeline


class Period:
    """From `state.time_ms` until the next period, the vehicles share `row_kw`."""

    def __init__(
        self, fleet: EvFleet, state: FleetState, stays: list[Stay], row_kw: FloatArray, limit_kw: float
    ) -> None:
        self._fleet, self.state, self.stays, self._row_kw, self._limit_kw = (
            fleet,
            state,
            stays,
            row_kw,
            limit_kw,
        )

    @cached_property
    def division(self) -> Division:
        return Division(self._fleet, self.stays, self.state.time_ms, self._row_kw, self._limit_kw)

    def project_state(self, time_ms: int) -> FleetState:
        if time_ms <= self.state.time_ms or not len(self._row_kw):
            return replace(self.state, time_ms=time_ms)
        delivered_kwh, has_reports = dict(self.state.delivered_kwh), self.state.vehicles is not None
        for stay, kwh in zip(self.stays, self.division.compute_delivered_kwh(time_ms).tolist(), strict=True):
            if stay.departure_ms <= time_ms and not has_reports:
                delivered_kwh.pop(stay.key, None)
            elif kwh and (stay.charger is not None or not has_reports):
                delivered_kwh[stay.key] = delivered_kwh.get(stay.key, 0.0) + kwh
        return replace(self.state, time_ms=time_ms, delivered_kwh=delivered_kwh)


class FleetTimeline(DeviceTimeline):
    """A set-point is the part of the plan that the vehicles can take.

    A new plan starts a period, and leaves the division before it unchanged, since it was planned from that.
    """

    def __init__(self, model: EvFleetModel, first_interval: int, timezone: ZoneInfo) -> None:
        super().__init__(model, first_interval)
        self.fleet, self._timezone = model.device, timezone
        # No period begins before it, except the one in force.
        self.present_ms = first_interval * INTERVAL_MS
        # The power of an override or another exception that replaces the present interval's plan.
        self.exception_kw: float | None = None
        self._periods: list[Period] = []
        self._models: dict[int, EvFleetModel] = {}
        self.set_state(self._create_initial_state())

    @property
    def present_period(self) -> Period:
        return self.find_period(self.present_ms)

    def find_period(self, time_ms: int) -> Period:
        """A time before the first period belongs to that."""
        return next((item for item in self._periods[::-1] if item.state.time_ms <= time_ms), self._periods[0])

    def project_fleet(self, time_ms: int) -> FleetState:
        return self.find_period(time_ms).project_state(time_ms)

    def set_state(self, state: FleetState) -> None:
        """Make `state.time_ms` the present, and divide the whole plan again from there."""
        self.present_ms = state.time_ms
        self._start_period(state, [])

    def project_model(self, interval: int, fraction: float = 1.0) -> DeviceModel[Device]:
        start_ms = round((interval + 1 - fraction) * INTERVAL_MS)
        start_ms = min(max(start_ms, self.present_ms), (interval + 1) * INTERVAL_MS - 1)
        if start_ms not in self._models:
            state = self.project_fleet(start_ms)
            vehicles = tuple(map(_convert_to_vehicle, self.list_stays(state, interval + HORIZON)))
            fleet = replace(self._get_lasting_fleet(state), vehicles=vehicles, expected=())
            self._models[start_ms] = EvFleetModel(fleet, self.model.start_interval, start_ms)
        return self._models[start_ms]

    def set_plan(self, first_interval: int, planned_kw: FloatArray, is_consistent: bool) -> None:
        super().set_plan(first_interval, planned_kw, is_consistent=True)
        self._divide_from(first_interval)

    def set_service(self, interval: int, is_in_service: bool, return_interval: int | None = None) -> None:
        super().set_service(interval, is_in_service, return_interval)
        self._divide_from(interval)

    def get_controls(self, forecast: Forecast, interval: int) -> list[float]:
        period = self.find_period((interval + 1) * INTERVAL_MS - 1)
        offset = interval - period.state.time_ms // INTERVAL_MS
        # Like any device's, the timeline's set-points reflect no exception.
        if offset < 0 or (self.exception_kw is not None and interval == self.present_ms // INTERVAL_MS):
            return super().get_controls(forecast, interval)
        return [float(period.division.used_kw[offset])]

    def list_controls(self, forecast: Forecast, first_interval: int, end_interval: int) -> FloatArray:
        intervals = range(first_interval, end_interval)
        return np.array([[self.get_controls(forecast, interval)[0] for interval in intervals]])

    def discard_history(self, forecast: Forecast, first_interval: int) -> None:
        super().discard_history(forecast, first_interval)
        # Past set-points stay readable as planned, so only the period in force needs its division.
        first_ms = max(self.present_ms, first_interval * INTERVAL_MS)
        del self._periods[: self._periods.index(self.find_period(first_ms))]

    def compute_override_shortfalls_kwh(self, power_kw: float, end_ms: int) -> FloatArray:
        """Return what each stay of the present period lacks, if the fleet charges freely from `end_ms` on."""
        period = self.present_period
        state, stays = period.state, period.stays
        power_kw, max_kw = max(power_kw - state.reserved_kw, 0.0), self._get_lasting_fleet(state).max_kw
        usable_kw = self._get_usable_fleet(state.reserved_kw).max_kw
        fleet = replace(self.fleet, max_kw=min(max(power_kw, max_kw), usable_kw))
        intervals = np.arange(state.time_ms // INTERVAL_MS, self.end_interval)
        stops_ms = (intervals + 1) * INTERVAL_MS
        free_fractions = ((stops_ms - end_ms) / np.minimum(stops_ms - state.time_ms, INTERVAL_MS)).clip(0, 1)
        is_in_service = np.array([not self.is_out_of_service(item) for item in intervals.tolist()])
        # A row is an interval's mean, so a vehicle that leaves before `end_ms` needs one of its own.
        early_kwh, late_kwh = (
            Period(fleet, state, stays, row_kw * is_in_service, np.inf).division.shortfalls_kwh
            for row_kw in (np.full(len(intervals), power_kw), power_kw + (max_kw - power_kw) * free_fractions)
        )
        # Within an interval, a vehicle takes at most `power_kw` before `end_ms`, and its rating after it.
        min_kwh = [
            min(stay.energy_kwh, stay.compute_reachable_kwh(state.time_ms))
            - stay.compute_reachable_kwh(end_ms)
            - power_kw * (min(end_ms, stay.departure_ms) - state.time_ms) / HOUR_MS
            for stay in stays
        ]
        is_early = [stay.departure_ms <= end_ms for stay in stays]
        return np.maximum(np.where(is_early, early_kwh, late_kwh), min_kwh)

    def _divide_from(self, interval: int) -> None:
        start_ms = max(interval * INTERVAL_MS, self.present_ms)
        earlier = [item for item in self._periods if item.state.time_ms < start_ms]
        self._start_period(self.project_fleet(start_ms), earlier)

    def _start_period(self, state: FleetState, earlier: list[Period]) -> None:
        interval, limit_kw = state.time_ms // INTERVAL_MS, np.inf
        intervals = range(interval, self.end_interval if interval >= self._first_interval else interval)
        row_kw = self.get_plan(interval, intervals.stop)[0, : len(intervals)].clip(0)
        if intervals and self.exception_kw is not None and interval == self.present_ms // INTERVAL_MS:
            row_kw[0] = limit_kw = max(self.exception_kw - state.reserved_kw, 0.0)
        row_kw[[self.is_out_of_service(item) for item in intervals]] = 0.0
        stays = self.list_stays(state, intervals.stop)
        period = Period(self._get_usable_fleet(state.reserved_kw), state, stays, row_kw, limit_kw)
        self._periods, self._models = [*earlier, period], {}

    def _get_usable_fleet(self, reserved_kw: float) -> EvFleet:
        max_kw = max(self.fleet.max_kw - reserved_kw, self.fleet.min_charging_kw)
        return replace(self.fleet, max_kw=max_kw) if reserved_kw else self.fleet

    def _get_lasting_fleet(self, state: FleetState) -> EvFleet:
        """Return the fleet as plans have it, which anticipate no override."""
        return self._get_usable_fleet(state.reserved_kw + state.later_reserved_kw)

    def list_stays(self, state: FleetState, end_interval: int) -> list[Stay]:
        present_interval = self.present_ms // INTERVAL_MS
        return list_stays(self.fleet, state, self._timezone, end_interval * INTERVAL_MS, present_interval)

    def _create_initial_state(self) -> FleetState:
        """If an earlier run's state is unknown, its vehicles are taken to have charged at a constant rate."""
        origin_ms, delivered_kwh = self.model.start_interval * INTERVAL_MS, {}
        for stay in self.list_stays(FleetState(self.present_ms), self._first_interval + 1):
            if (elapsed_ms := self.present_ms - (first_ms := max(stay.arrival_ms, origin_ms))) > 0:
                delivered_kwh[stay.key] = stay.energy_kwh * elapsed_ms / (stay.departure_ms - first_ms)
        return FleetState(self.present_ms, delivered_kwh=delivered_kwh)


def _convert_to_vehicle(stay: Stay) -> Vehicle:
    return Vehicle(
        convert_to_timestamp(stay.arrival_ms),
        convert_to_timestamp(stay.departure_ms),
        # An uncontrolled vehicle's end follows from its energy.
        stay.compute_reachable_kwh(0) if stay.is_uncontrolled else stay.energy_kwh,
        stay.key,
        stay.max_kw,
        uncontrolled_kw=stay.max_kw if stay.is_uncontrolled else None,
    )
