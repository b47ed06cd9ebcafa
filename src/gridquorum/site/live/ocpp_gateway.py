"""Reports the transactions of OCPP chargers to their fleet, and gives the chargers its division."""

import asyncio
import datetime
import importlib.util
import math
import time
from contextlib import suppress
from typing import Final
from zoneinfo import ZoneInfo

from msgspec.structs import replace

from gridquorum.chargers.config import OcppConfig, TagConfig
from gridquorum.chargers.connector import MAX_SAMPLE_AGE_MS, Connector
from gridquorum.chargers.depot import Depot, FleetLimits
from gridquorum.chargers.samples import Sample
from gridquorum.chargers.transactions import TransactionStore
from gridquorum.config.times import convert_to_ms, convert_to_timestamp
from gridquorum.local_io.http import load_certificate
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS
from gridquorum.site.control.device_inputs import compute_max_session_kwh
from gridquorum.site.control.messages import Trip
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.site import LiveSite
from gridquorum.site.specification import EvFleet, Vehicle

PASSWORD_DIRECTORY_NAME: Final = "ocpp-passwords"
TRANSACTION_FILE_NAME: Final = "ocpp-transactions.json"
TICK_S: Final = 1.0
# Meter values alone are reported this often, since each report is divided anew and saved.
MEASUREMENT_PERIOD_MS: Final = 60_000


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
    limits = FleetLimits(fleet.max_kw, fleet.charger_kw, fleet.min_charging_kw)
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
        self._certificate = load_certificate(config, site.setup.config_path)
        self._depot.on_change = self._changed.set
        # The latest report without its measurements, its time, and by connector the sample that it used.
        self._vehicles: list[Vehicle] | None = None
        self._reported_ms = 0
        self._reported_samples: dict[str, Sample] = {}
        site.ocpp_fleet_name = self._name
        site.problem_sources.append(self._depot.list_problems)
        site.warning_sources += [self._depot.list_warnings, self._server.list_warnings]
        if self._certificate:
            site.problem_sources.append(self._certificate.list_problems)

    async def run(self) -> None:
        async with self._server.listen(self._certificate), asyncio.TaskGroup() as tasks:
            if self._certificate:
                tasks.create_task(self._certificate.run())
            while True:
                self._changed.clear()
                start_s = time.monotonic()
                self._update_fleet()
                # The changes of a burst share one update, and a solve's rounds get half of the time.
                await asyncio.sleep(time.monotonic() - start_s)
                with suppress(TimeoutError):
                    async with asyncio.timeout(TICK_S):
                        await self._changed.wait()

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
        if vehicles != self._vehicles or is_due:
            measured = [self._add_measurement(item, connectors[item.charger], time_ms) for item in vehicles]
            if vehicles != self._vehicles or measured != vehicles:
                site.report_vehicles(self._name, tuple(measured))
                self._vehicles, self._reported_ms = vehicles, time_ms
        self._server.set_targets(site.set_points.chargers[self._name])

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
        is_uncontrolled = is_unreachable or (connector.is_disobedient and not session.is_declining)
        return Vehicle(
            convert_to_timestamp(arrival_ms),
            convert_to_timestamp(departure_ms),
            0.0 if session.is_declining else energy_kwh,
            connector.name,
            min(connector.max_kw, tag.max_kw or math.inf, session.vehicle_kw or math.inf),
            uncontrolled_kw=round(connector.compute_possible_kw(time_ms), 1) if is_uncontrolled else None,
        )

    def _add_measurement(self, vehicle: Vehicle, connector: Connector, time_ms: int) -> Vehicle:
        """Each sample is used once, with the energy since its time. The model goes on from there."""
        session = connector.session
        sample = session.register if session else None
        if session is None or sample is None or sample is self._reported_samples.get(connector.name):
            return vehicle
        self._reported_samples[connector.name], transaction = sample, session.transaction
        energy_kwh = ((sample.register_wh or 0.0) - (transaction.start_wh or 0.0)) / 1000
        max_kwh = compute_max_session_kwh(connector.max_kw, time_ms - transaction.start_ms)
        if time_ms - sample.time_ms > MAX_SAMPLE_AGE_MS or not 0 <= energy_kwh <= max_kwh:
            return vehicle
        power_kw = min(session.measured_kw or 0.0, connector.compute_possible_kw(time_ms))
        return replace(
            vehicle, delivered_kwh=energy_kwh + power_kw * max(time_ms - sample.time_ms, 0) / HOUR_MS
        )


def _get_departure_ms(tag: TagConfig, arrival_ms: int, timezone: ZoneInfo) -> int:
    if tag.departure is None:
        return arrival_ms + round(HOUR_MS * (tag.stay_hours or 0.0))
    day = convert_to_timestamp(arrival_ms).astimezone(timezone).date()
    times_ms = (
        convert_to_ms(datetime.datetime.combine(day + datetime.timedelta(offset), tag.departure, timezone))
        for offset in (0, 1)
    )
    return next(item for item in times_ms if item > arrival_ms)
