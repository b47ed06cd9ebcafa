"""The physical side of one machine's share: its buildings and their meters, and perhaps the network's.

The feeders' check meters and the grid connection's meter measure the sum of many buildings. One share
simulates them, and every share tells that one what its buildings will draw. A building changes its
power only once that share knows, or the meters would disagree as in a theft.
"""

import asyncio
import logging
from collections.abc import Sequence
from pathlib import Path
from typing import Final

import aiohttp
import msgspec
import numpy as np
from aiohttp import web

from gridquorum.client import Client, QueueFullError, Verifier
from gridquorum.common.device_state import State
from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.network import Clock
from gridquorum.network.http_server import has_bearer_token, listen_http
from gridquorum.protocol.encoding import hash_record
from gridquorum.protocol.shared_limit import list_signed_cards
from gridquorum.simulation.event_schedule import EventSchedule
from gridquorum.simulation.events import DeviceOutage, Event
from gridquorum.simulation.physics.district import PhysicalDistrict, PhysicalState
from gridquorum.simulation.physics.meters import DueReading
from gridquorum.simulation.physics.plant import PlantState
from gridquorum.simulation.trial.building import Building, SitePower
from gridquorum.simulation.trial.founding import Trial

TICK_S: Final = 0.1
POWER_RETRY_PERIOD_S: Final = 1.0
# Unchanged values are sent again, since the network's share may have restarted.
POWER_REPEAT_TICK_COUNT: Final = 300
MAX_POWER_REPORT_BYTES: Final = 64 << 20
REQUEST_TIMEOUT: Final = aiohttp.ClientTimeout(10)

_logger: Final = logging.getLogger(__name__)


class _StoredState(msgspec.Struct, frozen=True):
    physics: PhysicalState
    devices: dict[int, list[State]]
    # By site and device index.
    plants: dict[int, dict[int, PlantState]] = {}


class PhysicalShare:
    def __init__(
        self, trial: Trial, sites: Sequence[int], has_network: bool, data_directory: Path, clock: Clock
    ) -> None:
        self._trial, self._clock, self._has_network = trial, clock, has_network
        scenario, keys = trial.scenario, trial.district.keys
        self._physics = PhysicalDistrict(scenario, trial.district)
        self._events = EventSchedule(scenario)
        self._token = hash_record(b"trial network", keys.auditor.seed).hex()
        self._powers: dict[int, SitePower] = {}
        self._unreported_sites: set[int] = set()
        self._state_path = data_directory / "physics.msgpack"
        states: dict[int, list[State]] = {}
        plant_states: dict[int, dict[int, PlantState]] = {}
        if self._state_path.exists():
            stored = msgspec.msgpack.decode(self._state_path.read_bytes(), type=_StoredState)
            self._physics.restore_state(stored.physics)
            states, plant_states = stored.devices, stored.plants
        self.buildings = {
            site: Building(scenario, site, clock, self._adopt_own_power, states.get(site)) for site in sites
        }
        for site, building in self.buildings.items():
            for index, plant in building.plants.items():
                plant.state = plant_states.get(site, {}).get(index, plant.state)
        cards = list_signed_cards(trial.district.genesis.sites)
        self._network_keys = {
            i: keys.sites[i].meter for i, card in enumerate(cards) if card.is_grid_connection
        }
        self._network_keys |= {i: item.check_meter for i, item in enumerate(keys.feeders, start=len(cards))}
        self._network_clients: dict[int, Client] = {}

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._serve_network() if self._has_network else self._report_powers())
            tasks.create_task(self._keep_time())

    async def _keep_time(self) -> None:
        while True:
            await asyncio.sleep(TICK_S)
            time_ms, readings = self._clock.get_time_ms(), []
            while (event_ms := self._events.get_next_time_ms()) is not None and event_ms <= time_ms:
                readings += self._physics.advance(event_ms)
                for event, is_start in self._events.pop_changes(event_ms):
                    self._change_event(event, is_start)
            readings += self._physics.advance(time_ms)
            if own_readings := list(filter(self._is_own_reading, readings)):
                # Otherwise a restart could sign another reading with the same number, which is tampering.
                await asyncio.to_thread(replace_file, self._state_path, self._encode_state(), PRIVATE_MODE)
                for reading in own_readings:
                    self._submit_reading(reading)

    def _change_event(self, event: Event, is_start: bool) -> None:
        if not isinstance(event, DeviceOutage):
            (self._physics.start_event if is_start else self._physics.end_event)(event)
            return
        for site, building in self.buildings.items():
            if self._trial.scenario.sites[site].id in event.sites:
                building.change_outage(event.device_type, is_start)

    def _is_own_reading(self, reading: DueReading) -> bool:
        return self._has_network if reading.meter in self._network_keys else reading.meter in self.buildings

    def _submit_reading(self, reading: DueReading) -> None:
        if reading.meter not in self._network_keys:
            self.buildings[reading.meter].add_reading(reading.entry)
            return
        try:
            self._network_clients[reading.meter].submit(reading.entry)
        except QueueFullError as error:
            _logger.warning("meter %d dropped a reading: %s", reading.meter, error)

    def _encode_state(self) -> bytes:
        states = {site: [item.state for item in value.devices] for site, value in self.buildings.items()}
        plants = {
            site: {index: plant.state for index, plant in building.plants.items()}
            for site, building in self.buildings.items()
        }
        return msgspec.msgpack.encode(_StoredState(self._physics.get_state(), states, plants), enc_hook=float)

    def _adopt_own_power(self, power: SitePower) -> None:
        self._powers[power.site] = power
        self._unreported_sites.add(power.site)
        if self._has_network:
            self._adopt_power(power)

    def _adopt_power(self, power: SitePower) -> None:
        self._physics.buildings.adopt_set_points(power.site, power.first_interval, np.array(power.power_w))

    async def _serve_network(self) -> None:
        async def post_powers(request: web.Request) -> web.Response:
            if not has_bearer_token(request, self._token):
                raise web.HTTPUnauthorized
            for power in msgspec.msgpack.decode(await request.read(), type=list[SitePower]):
                self._adopt_power(power)
            return web.Response(status=204)

        application = web.Application(client_max_size=MAX_POWER_REPORT_BYTES)
        application.router.add_post("/powers", post_powers)
        port = self._trial.network_address[1]
        # A machine may resolve its own name to loopback.
        host = "::" if ":" in self._trial.network_address[0] else "0.0.0.0"
        verifier = Verifier(self._trial.district.genesis)
        self._network_clients = {meter: Client(verifier, key) for meter, key in self._network_keys.items()}
        try:
            async with listen_http(application, self._token, host, port, None, "--first-port"):
                await asyncio.Future()
        finally:
            for client in self._network_clients.values():
                client.close()

    async def _report_powers(self) -> None:
        async with create_session(*self._trial.network_address, self._token) as session:
            while True:
                for _ in range(POWER_REPEAT_TICK_COUNT):
                    is_sent = await self._send_unreported_powers(session)
                    await asyncio.sleep(TICK_S if is_sent else POWER_RETRY_PERIOD_S)
                self._unreported_sites.update(self._powers)

    async def _send_unreported_powers(self, session: aiohttp.ClientSession) -> bool:
        sites, self._unreported_sites = self._unreported_sites, set()
        powers = [self._powers[site] for site in sites]
        if powers and not await _post_powers(session, powers):
            self._unreported_sites |= sites
            return False
        for power in powers:
            self._adopt_power(power)
        return True


async def _post_powers(session: aiohttp.ClientSession, powers: list[SitePower]) -> bool:
    try:
        async with session.post("/powers", data=msgspec.msgpack.encode(powers), raise_for_status=True):
            return True
    except (aiohttp.ClientError, TimeoutError) as error:
        _logger.debug("the network's share does not answer: %r", error)
        return False


def create_session(host: str, port: int, token: str) -> aiohttp.ClientSession:
    url = f"http://[{host}]:{port}" if ":" in host else f"http://{host}:{port}"
    return aiohttp.ClientSession(url, headers={"Authorization": f"Bearer {token}"}, timeout=REQUEST_TIMEOUT)
