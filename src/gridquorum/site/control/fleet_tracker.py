"""Applies the reports of a site's fleets, and gives each connected vehicle its part of the set-point."""

from collections.abc import Callable, Iterator
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import DAY_MS, ELECTRICITY, INTERVAL_HOURS, INTERVAL_MS
from gridquorum.site.control import device_inputs
from gridquorum.site.control.messages import Measurement, SetPoints, Source
from gridquorum.site.control.records import FleetRecord, SiteRecord
from gridquorum.site.control.set_points import MATERIAL_CUT_FRACTION
from gridquorum.site.fleet.stays import FleetState, get_vehicle_key
from gridquorum.site.fleet.timeline import FleetTimeline, Period
from gridquorum.site.planner import SitePlanner
from gridquorum.site.specification import Vehicle, check_overlaps

# A vehicle that the plan in force leaves shorter than this makes the site plan again.
MAX_SHORTFALL_KWH: Final = 0.01
MAX_PAST_ARRIVAL_COUNT: Final = 4096


class FleetTracker:
    def __init__(self, planner: SitePlanner, record: SiteRecord, follow_row: Callable[[], None]) -> None:
        """`follow_row` plans the devices again from the present on, as near to the row in force as it can."""
        self._planner, self._record, self._follow_row = planner, record, follow_row
        self._fleets: dict[str, FleetTimeline] = {}
        # By fleet, the period that the latest such plan has started. Another would give no more.
        self._replanned_periods: dict[str, Period] = {}
        # By fleet: the energy that its vehicles have gained or lost since a solve's inputs were frozen.
        self._changes_kwh: dict[str, float] = {}

    def clear_changes(self) -> None:
        self._changes_kwh.clear()

    def restore_states(self, time_ms: int) -> None:
        """Call when the planner has new timelines, before they get their plans."""
        pairs, stored = zip(self._record.devices, self._planner.timelines, strict=True), self._record.fleets
        self._fleets = {name: timeline for name, timeline in pairs if isinstance(timeline, FleetTimeline)}
        self._record.fleets = {name: stored.get(name, FleetRecord()) for name in self._fleets}
        for name, timeline in self._fleets.items():
            if (state := self._record.fleets[name].state) is not None:
                timeline.set_state(replace(state, time_ms=min(state.time_ms, time_ms)))

    def update_records(self) -> None:
        for name, timeline in self._fleets.items():
            self._record.fleets[name].state = timeline.project_fleet(timeline.present_ms)

    def set_time(self, time_ms: int) -> None:
        """In a new interval, vehicles that are overdue yield their power. A step back undoes no charging."""
        for timeline in self._fleets.values():
            previous_ms, timeline.present_ms = timeline.present_ms, time_ms
            is_new_interval = time_ms // INTERVAL_MS > previous_ms // INTERVAL_MS
            state = timeline.find_period(previous_ms).state
            if time_ms < previous_ms:
                timeline.set_state(replace(timeline.project_fleet(previous_ms), time_ms=time_ms))
            elif is_new_interval and state.vehicles is not None:
                timeline.set_state(timeline.project_fleet(time_ms))

    def apply_measurement(self, location: str, measurement: Measurement) -> None:
        """Apply its `vehicles` and `trips`. After an InputError nothing has changed."""
        name, measured_ms = measurement.device, convert_to_ms(measurement.time)
        timeline, record = self._fleets[name], self._record.fleets[name]
        max_time_ms = timeline.present_ms + device_inputs.MAX_MEASUREMENT_LEAD_MS
        for key, reported_ms in (("vehicles", record.vehicles_ms), ("trips", record.trips_ms)):
            if getattr(measurement, key) is not None and measured_ms < reported_ms <= max_time_ms:
                raise InputError(f"{location}: a later report of `{key}` is in use")
        if measurement.vehicles is not None:
            _check_vehicles(location, timeline, measurement.vehicles, measured_ms)
            self.replace_vehicles(name, measurement.vehicles, measured_ms)
            record.vehicles_ms = measured_ms
        if measurement.trips is not None:
            record.trips, record.trips_ms = measurement.trips, measured_ms

    def replace_vehicles(
        self,
        name: str,
        vehicles: tuple[Vehicle, ...],
        measured_ms: int,
        reserves_kw: tuple[float, float] = (0.0, 0.0),
    ) -> None:
        """A vehicle without `delivered_kwh` keeps the energy that the model has for it.

        `reserves_kw` are the state's `reserved_kw` and `later_reserved_kw`.
        """
        timeline = self._fleets[name]
        time_ms = timeline.present_ms
        old, measured = timeline.project_fleet(time_ms), timeline.project_fleet(min(measured_ms, time_ms))
        delivered_kwh = {}
        for vehicle in vehicles:
            key = get_vehicle_key(vehicle)
            delivered_kwh[key] = old.delivered_kwh.get(key, 0.0)
            if vehicle.delivered_kwh is not None:
                delivered_kwh[key] += vehicle.delivered_kwh - measured.delivered_kwh.get(key, 0.0)
        arrivals_ms = old.past_arrivals_ms | {
            get_vehicle_key(item): convert_to_ms(item.arrival) for item in old.vehicles or ()
        }
        past_arrivals_ms = [
            (key, arrival_ms)
            for key, arrival_ms in arrivals_ms.items()
            if key not in delivered_kwh and time_ms - DAY_MS < arrival_ms <= time_ms
        ]
        unmeasured = tuple(replace(item, delivered_kwh=None) for item in vehicles)
        old_kwh = _sum_needs_kwh(timeline)
        timeline.set_state(
            FleetState(
                time_ms,
                unmeasured,
                delivered_kwh,
                dict(past_arrivals_ms[-MAX_PAST_ARRIVAL_COUNT:]),
                *reserves_kw,
            )
        )
        change_kwh = self._changes_kwh.get(name, 0.0) + _sum_needs_kwh(timeline) - old_kwh
        self._changes_kwh[name] = change_kwh
        if abs(change_kwh) > _get_material_kwh(timeline):
            self._record.needs_solve = True

    def serve_vehicles(self, set_points: SetPoints) -> bool:
        """Divide any exception's power, and plan again if vehicles are short.

        Return whether that has outdated `set_points`.
        """
        is_outdated = False
        for name, timeline in self._fleets.items():
            present = set_points.devices[name][0]
            is_planned = present.source in (Source.SCHEDULE, Source.LOCAL)
            exception_kw = None if is_planned else present.controls_kw["power_kw"]
            if exception_kw is not None and present.source is Source.SITE_LIMIT:
                # Like the plan, and unlike an override, it leaves out the unreachable chargers.
                exception_kw += timeline.present_period.state.reserved_kw
            if exception_kw is not None or timeline.exception_kw is not None:
                timeline.exception_kw, is_outdated = exception_kw, True
                timeline.set_state(timeline.project_fleet(timeline.present_ms))
        if any(self._needs_plan(name, timeline) for name, timeline in self._fleets.items()):
            self._replan_site()
            return True
        return is_outdated

    def list_charger_powers(self) -> dict[str, dict[str, float]]:
        """Return by fleet the present power of each charger that has a vehicle."""
        powers_kw = {}
        for name, timeline in self._fleets.items():
            time_ms = timeline.present_ms
            period = timeline.find_period(time_ms)
            stay_powers_kw, _ = period.division.compute_powers_kw(time_ms)
            powers_kw[name] = {
                stay.charger: round(power_kw, 3)
                for stay, power_kw in zip(period.stays, stay_powers_kw.tolist(), strict=True)
                if stay.charger is not None and stay.arrival_ms <= time_ms < stay.departure_ms
            }
        return powers_kw

    def list_changes_ms(self, time_ms: int) -> Iterator[int]:
        """Yield for each fleet when the power of a charger next changes."""
        for timeline in self._fleets.values():
            yield timeline.find_period(time_ms).division.compute_powers_kw(time_ms)[1]

    def describe_shortfalls(self) -> list[str]:
        """Return a warning for each known vehicle that will leave without its energy."""
        warnings = []
        for name, timeline in self._fleets.items():
            period = timeline.present_period
            # Any other shortfall is small, and the next roll plans it.
            is_final = period is self._replanned_periods.get(name) or timeline.exception_kw is not None
            shortfalls_kwh, limit = is_final * period.division.shortfalls_kwh, "the site's or fleet's limit"
            if timeline.exception_kw is not None and (override := self._record.devices[name].override):
                shortfalls_kwh = timeline.compute_override_shortfalls_kwh(
                    timeline.exception_kw, override.expiry_ms
                )
                limit = "the override"
            for stay, kwh in zip(period.stays, shortfalls_kwh, strict=True):
                excess_kwh = max(stay.energy_kwh - stay.compute_reachable_kwh(period.state.time_ms), 0.0)
                is_tracked = stay.charger is not None and not stay.is_uncontrolled
                if is_tracked and kwh + excess_kwh > device_inputs.DELIVERED_RESOLUTION_KWH:
                    cause = limit if kwh > excess_kwh else f"its {stay.max_kw:g} kW"
                    warnings.append(
                        f"{timeline.model.label}: the vehicle at {stay.charger!r} will lack "
                        f"{kwh + excess_kwh:.1f} kWh at its departure, because of {cause}"
                    )
        return warnings

    def _replan_site(self) -> None:
        """A large change of the site's draw asks for a solve."""
        planner = self._planner
        old_w = planner.compute_draw_w(planner.present_interval)[ELECTRICITY]
        self._follow_row()
        new_w = planner.compute_draw_w(planner.present_interval)[ELECTRICITY]
        change_kwh = INTERVAL_HOURS * np.abs(new_w[: len(old_w)] - old_w[: len(new_w)]).sum() / 1000
        self._record.needs_solve |= bool(change_kwh > min(map(_get_material_kwh, self._fleets.values())))
        self._replanned_periods = {name: item.present_period for name, item in self._fleets.items()}

    def _needs_plan(self, name: str, timeline: FleetTimeline) -> bool:
        """Whether the shortfall is large, or a vehicle cannot make up for it once the next roll binds."""
        period = timeline.present_period
        if period is self._replanned_periods.get(name) or timeline.exception_kw is not None:
            return False
        roll_ms, division = (self._planner.present_interval + 2) * INTERVAL_MS, period.division
        if division.shortfalls_kwh.sum() > _get_material_kwh(timeline):
            return True
        return any(
            min(shortfall_kwh, stay.energy_kwh - kwh - stay.compute_reachable_kwh(roll_ms))
            > MAX_SHORTFALL_KWH
            for stay, shortfall_kwh, kwh in zip(
                period.stays, division.shortfalls_kwh, division.compute_delivered_kwh(roll_ms), strict=True
            )
        )


def _get_material_kwh(timeline: FleetTimeline) -> float:
    return MATERIAL_CUT_FRACTION * timeline.fleet.max_kw * INTERVAL_HOURS


def _sum_needs_kwh(timeline: FleetTimeline) -> float:
    """Return the energy that the vehicles within the plan still need, and can take."""
    state = timeline.project_fleet(time_ms := timeline.present_ms)
    stays = timeline.list_stays(state, timeline.end_interval)
    return sum(min(stay.energy_kwh, stay.compute_reachable_kwh(time_ms)) for stay in stays)


def _check_vehicles(
    location: str, timeline: FleetTimeline, vehicles: tuple[Vehicle, ...], measured_ms: int
) -> None:
    try:
        check_overlaps(vehicles)
    except ValueError as error:
        raise InputError(f"{location}: {error}") from error
    for vehicle in vehicles:
        max_kw = timeline.fleet.charger_kw if vehicle.max_kw is None else vehicle.max_kw
        device_inputs.check_session_energy(
            f"{location}, charger {vehicle.charger!r}",
            vehicle.delivered_kwh or 0.0,
            max(max_kw, vehicle.uncontrolled_kw or 0.0),
            measured_ms - convert_to_ms(vehicle.arrival),
        )
