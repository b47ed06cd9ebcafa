"""Reports the transactions of OCPP chargers to their fleet, and gives the chargers its division."""

import asyncio
import datetime
import importlib.util
import math
import time
from contextlib import suppress
from typing import Final
from zoneinfo import ZoneInfo

import numpy as np
from msgspec.structs import replace

from gridquorum.chargers.config import RSA_CIPHERS, OcppConfig, TagConfig
from gridquorum.chargers.connector import MAX_SAMPLE_AGE_MS, Connector, Limit
from gridquorum.chargers.depot import Depot, FleetLimits
from gridquorum.chargers.power_meter import Register
from gridquorum.chargers.transactions import TransactionStore
from gridquorum.config.times import convert_to_ms, convert_to_timestamp
from gridquorum.local_io.http import load_certificate
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import DAY_MS, ELECTRICITY, HOUR_MS, INTERVAL_MS
from gridquorum.site.control.device_inputs import compute_max_session_kwh
from gridquorum.site.control.messages import SetPoints, Source, Trip
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.site import LiveSite
from gridquorum.site.specification import EvFleet, Vehicle

PASSWORD_DIRECTORY_NAME: Final = "ocpp-passwords"
TRANSACTION_FILE_NAME: Final = "ocpp-transactions.json"
TICK_S: Final = 1.0
# Meter values alone are reported this often, since each report is divided anew and saved.
MEASUREMENT_PERIOD_MS: Final = 60_000
# An outage's fallback of 0 ends this many days after the present day began, unless the agent renews it.
OUTAGE_DAY_COUNT: Final = 8


def prepare_depot(setup: SiteSetup, config: OcppConfig, clock: Clock) -> tuple[str, Depot, dict[str, str]]:
    """Return the fleet's name, its chargers and their passwords. Missing passwords are generated."""
    if importlib.util.find_spec("ocpp") is None:
        raise InputError(f"{setup.config_path}: [ocpp] needs `ocpp`; install `gridquorum[ocpp]`")
    from gridquorum.chargers.server import ensure_passwords

    devices = zip(setup.device_names, setup.specification.devices, strict=True)
    fleets = {name: device for name, device in devices if isinstance(device, EvFleet)}
    if len(names := [name for name in fleets if config.device in (None, name)]) != 1:
        raise InputError(
            f"{setup.config_path}: `ocpp.device` must name one `ev_fleet`; the device file has "
            f"{', '.join(map(repr, fleets)) or 'none'}"
        )
    fleet, store = fleets[names[0]], TransactionStore(setup.state_directory / TRANSACTION_FILE_NAME)
    site_kw, fallback_limit = setup.specification.limits[ELECTRICITY].max_draw_kw, setup.config.fallback_limit
    site_kw = min(site_kw, fallback_limit.max_draw_kw if fallback_limit else math.inf)
    limits = FleetLimits(fleet.max_kw, fleet.charger_kw, fleet.min_charging_kw, site_kw)
    try:
        depot = Depot(config, limits, store, clock.get_time_ms)
    except InputError as error:
        raise InputError(f"{setup.config_path}, [ocpp]: {error}") from error
    return names[0], depot, ensure_passwords(setup.state_directory / PASSWORD_DIRECTORY_NAME, depot.chargers)


class OcppGateway:
    def __init__(self, site: LiveSite, config: OcppConfig, clock: Clock) -> None:
        self._site, self._changed = site, site.subscribe()
        self._name, self._depot, passwords = prepare_depot(site.setup, config, clock)
        from gridquorum.chargers.server import CentralSystem

        self._server = CentralSystem(self._depot, passwords)
        self._certificate = load_certificate(config, site.setup.config_path, RSA_CIPHERS)
        self._depot.on_change = self._changed.set
        # The latest report without its measurements, its time, and by connector the sample that it used.
        self._vehicles: list[Vehicle] | None = None
        self._reported_ms, self._reserves_kw = 0, (0.0, 0.0)
        self._reported_samples: dict[str, Register] = {}
        # The set-points for which the limits' highest sum was computed, and that sum.
        self._max_power: tuple[SetPoints, float] | None = None
        site.ocpp_fleet_name = self._name
        site.problem_sources.append(self._depot.list_problems)
        site.warning_sources += [self._depot.list_warnings, self._server.list_warnings]
        if self._certificate:
            site.problem_sources.append(self._certificate.list_problems)

    async def run(self) -> None:
        async with self._server.listen(self._certificate), asyncio.TaskGroup() as tasks:
            if self._certificate:
                tasks.create_task(self._certificate.run())
            tasks.create_task(self._save_sessions())
            while True:
                self._changed.clear()
                start_s = time.monotonic()
                self._update_fleet()
                # The changes of a burst share one update, and a solve's rounds get half of the time.
                await asyncio.sleep(time.monotonic() - start_s)
                with suppress(TimeoutError):
                    async with asyncio.timeout(TICK_S):
                        await self._changed.wait()

    async def _save_sessions(self) -> None:
        """No limit waits for the disk. The store reports a failed write."""
        while True:
            await asyncio.sleep(TICK_S)
            with suppress(OSError):
                await self._depot.save_sessions()

    def _update_fleet(self) -> None:
        """Until the site has a plan, the chargers keep their fallback."""
        site, time_ms = self._site, self._depot.get_time_ms()
        if (trips := site.get_trips(self._name)) is None:
            return
        trips_by_tag: dict[str, list[Trip]] = {}
        for trip in sorted(trips, key=lambda item: item.departure):
            trips_by_tag.setdefault(trip.id_tag.upper(), []).append(trip)
        connectors = self._depot.connectors
        vehicles = [
            vehicle
            for connector in connectors.values()
            if (vehicle := self._create_vehicle(connector, trips_by_tag, time_ms))
        ]
        is_due = not 0 <= time_ms - self._reported_ms < MEASUREMENT_PERIOD_MS
        reserves_kw = self._depot.compute_reserved_kw(), self._depot.compute_later_reserved_kw()
        is_changed = vehicles != self._vehicles or reserves_kw != self._reserves_kw
        if is_changed or is_due:
            measured = [self._add_measurement(item, connectors[item.charger], time_ms) for item in vehicles]
            if is_changed or measured != vehicles:
                site.report_vehicles(self._name, tuple(measured), reserves_kw)
                self._vehicles, self._reported_ms, self._reserves_kw = vehicles, time_ms, reserves_kw
        set_points = site.set_points
        if self._max_power is None or self._max_power[0] is not set_points:
            self._max_power = set_points, self._compute_max_kw(set_points)
        self._depot.limit_fallbacks(self._find_lasting_limit(time_ms))
        self._server.set_targets(set_points.chargers[self._name], self._max_power[1])

    def _compute_max_kw(self, set_points: SetPoints) -> float:
        """Return the limits' highest sum: an exception's power, or what the other devices leave."""
        present, controller = set_points.devices[self._name][0], self._site.get_controller()
        power_kw = present.controls_kw["power_kw"]
        if controller is None or present.source not in (Source.SCHEDULE, Source.LOCAL):
            return power_kw + self._reserves_kw[0] * (present.source is Source.SITE_LIMIT)
        if not self._site.is_in_service(self._name):
            return 0.0
        planner, interval = controller.planner, controller.interval
        draw_kw, planned = 0.0, planner.list_controls(range(interval, interval + 1))
        for name, timeline, controls_kw in zip(
            controller.record.devices, planner.timelines, planned, strict=True
        ):
            if items := set_points.devices.get(name):
                controls_kw = np.array([*items[0].controls_kw.values()])[:, None]
            if name != self._name:
                draw_kw += timeline.model.compute_draw_kw(planner.forecast, interval, controls_kw)[
                    ELECTRICITY, 0
                ]
        max_kw = planner.specification.limits[ELECTRICITY].max_draw_kw - draw_kw
        if present.source is Source.LOCAL and (limit := self._site.setup.config.fallback_limit):
            # The limiter decides which device yields, but no limit may go beyond the plan meanwhile.
            max_kw = min(max_kw, max(limit.max_draw_kw - draw_kw, power_kw))
        return max(float(max_kw), 0.0)

    def _find_lasting_limit(self, time_ms: int) -> Limit | None:
        """Return the outage or the override that must also hold if the agent is gone."""
        if not self._site.is_in_service(self._name):
            return Limit(0.0, (time_ms // DAY_MS + OUTAGE_DAY_COUNT) * DAY_MS)
        override = self._site.get_override(self._name)
        if override is None or not override.start_ms <= time_ms < override.expiry_ms:
            return None
        return Limit(override.controls_kw.get("power_kw", 0.0), override.expiry_ms)

    def _create_vehicle(
        self, connector: Connector, trips_by_tag: dict[str, list[Trip]], time_ms: int
    ) -> Vehicle | None:
        if (session := connector.session) is None:
            return None
        id_tag, arrival_ms = session.transaction.id_tag, min(session.transaction.start_ms, time_ms)
        if (tag := self._depot.find_tag(id_tag)) is None:
            return None
        energy_kwh, departure_ms = (
            tag.energy_kwh,
            _get_departure_ms(tag, arrival_ms, self._site.setup.timezone),
        )
        for trip in trips_by_tag.get(id_tag.upper(), ()):
            if convert_to_ms(trip.departure) > arrival_ms:
                energy_kwh, departure_ms = trip.energy_kwh, convert_to_ms(trip.departure)
                break
        is_unreachable = self._depot.is_unreachable(connector.charger)
        if departure_ms <= time_ms and not is_unreachable:
            # It is still there, so it gets what it lacks as soon as it can.
            departure_ms = (time_ms // INTERVAL_MS + 2) * INTERVAL_MS
        transaction, register = session.transaction, session.meter.register
        possible_kw = connector.compute_possible_kw(time_ms)
        delivered_kwh = (
            max(register.energy_wh - (transaction.start_wh or 0.0), 0.0) / 1000 if register else 0.0
        )
        max_kw = min(connector.max_kw, tag.max_kw or math.inf, transaction.vehicle_kw or math.inf)
        session.needs_more_power = (
            connector.is_disobedient
            and (drawn_kw := session.measured_kw or possible_kw) < max_kw
            and drawn_kw * (departure_ms - time_ms) / HOUR_MS < energy_kwh - delivered_kwh
        )
        # One that draws too little stays in the division, since only a higher limit can end its excess.
        is_divided = transaction.is_declining or (session.needs_more_power and not connector.charger.refusal)
        is_uncontrolled = is_unreachable or (connector.is_disobedient and not is_divided)
        return Vehicle(
            convert_to_timestamp(arrival_ms),
            convert_to_timestamp(departure_ms),
            0.0 if transaction.is_declining else energy_kwh,
            connector.name,
            max_kw,
            uncontrolled_kw=round(possible_kw, 1) if is_uncontrolled else None,
        )

    def _add_measurement(self, vehicle: Vehicle, connector: Connector, time_ms: int) -> Vehicle:
        """Each sample is used once, with the energy since its time. The model goes on from there."""
        session = connector.session
        sample = session.meter.register if session else None
        if session is None or sample is None or sample is self._reported_samples.get(connector.name):
            return vehicle
        self._reported_samples[connector.name], transaction = sample, session.transaction
        energy_kwh = (sample.energy_wh - (transaction.start_wh or 0.0)) / 1000
        max_kwh = compute_max_session_kwh(connector.max_kw, time_ms - transaction.start_ms)
        age_ms = max(time_ms - sample.time_ms - session.clock.offset_ms, 0)
        if age_ms > MAX_SAMPLE_AGE_MS or not 0 <= energy_kwh <= max_kwh:
            return vehicle
        power_kw = min(session.measured_kw or 0.0, connector.compute_possible_kw(time_ms))
        return replace(vehicle, delivered_kwh=energy_kwh + power_kw * age_ms / HOUR_MS)


def _get_departure_ms(tag: TagConfig, arrival_ms: int, timezone: ZoneInfo) -> int:
    if tag.departure is None:
        return arrival_ms + round(HOUR_MS * (tag.stay_hours or 0.0))
    day = convert_to_timestamp(arrival_ms).astimezone(timezone).date()
    times_ms = (
        convert_to_ms(datetime.datetime.combine(day + datetime.timedelta(offset), tag.departure, timezone))
        for offset in (0, 1)
    )
    return next(item for item in times_ms if item > arrival_ms)
