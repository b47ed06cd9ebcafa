"""A depot's agent with no validator running, and chargers that speak OCPP-J to it over real sockets."""

import asyncio
import base64
import datetime
import json
import math
from contextlib import AsyncExitStack, asynccontextmanager, closing, suppress

import aiohttp

from gridquorum.config.times import format_time
from gridquorum.network import SystemClock
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.agent_store import MemorySolveStore
from gridquorum.site.live.config import load_site_setup
from gridquorum.site.live.ocpp_gateway import PASSWORD_DIRECTORY_NAME, OcppGateway
from gridquorum.site.live.site import LiveSite
from tests.deployment import founders
from tests.deployment.processes import is_listening
from tests.network.support import wait_until

FLEET = "max_kw = 120\ncharger_kw = 100\nmin_charging_kw = 5"
# The default vehicle needs full power throughout.
OCPP = """
default_tag = { energy_kwh = 100, stay_hours = 1 }
tags.Slow = { energy_kwh = 20, stay_hours = 1, max_kw = 20 }
[[ocpp.chargers]]
ids = ["a", "b"]
fallback_kw = 10
"""


def found_depot(root, fleet=FLEET, ocpp=OCPP, max_draw_kw=900):
    """Found a district whose second site is a depot, and return the path of its config."""
    founders.create_cards(root)
    devices = (
        f'id = "depot"\nelectricity = {{ max_draw_kw = {max_draw_kw} }}\n[[devices]]\ntype = "ev_fleet"\n'
    )
    founders.create_site(root, "depot", devices + fleet)
    for card in (root / "cards").glob("*.card"):
        if not card.name.startswith(("validator", "grid")):
            card.unlink()
    (root / "cards" / "depot.site.card").write_bytes(next((root / "depot").glob("*.card")).read_bytes())
    founders.create_genesis(root)
    path = root / "depot" / "site.toml"
    path.write_text(f"{founders.SITE_CONFIG}[ocpp]\nport = {founders.find_free_ports(1)[0]}\n{ocpp}")
    return path


class ManualClock(SystemClock):
    """It begins a minute into the next interval."""

    def __init__(self):
        self.time_ms = (super().get_time_ms() // INTERVAL_MS + 1) * INTERVAL_MS + 60_000

    def get_time_ms(self):
        return self.time_ms


class Charger:
    """`profiles` has each SetChargingProfile. `answer` is their status, or None for silence.

    Like some real ones it has only stack level 0, and it holds an earlier system's default for connector 1.
    """

    def __init__(self, socket, clock):
        self.socket, self.profiles, self.answer, self._clock = socket, [], "Accepted", clock
        self._answers, self._call_count = asyncio.Queue(), 0
        self.receiver = asyncio.create_task(self._receive_messages())
        self.unanswered_ids, self.has_earlier_default = [], True
        self.max_period_count, self.accepts_default, self.disconnects_after_clear = 2, True, False
        self.max_stack_level, self.has_fallback, self.has_been_unlimited = "0", False, False
        self.boots_before_clear = False

    def find_profile(self, purpose="TxProfile"):
        profiles = (item["csChargingProfiles"] for item in self.profiles[::-1])
        return next((item for item in profiles if item["chargingProfilePurpose"] == purpose), None)

    def get_limit(self, purpose="TxProfile"):
        profile = self.find_profile(purpose)
        return profile and profile["chargingSchedule"]["chargingSchedulePeriod"][0]["limit"]

    def compute_limit(self, time_ms):
        """Return the limit in force when its own clock shows `time_ms`. Only a begun schedule applies."""
        if self.find_profile() and time_ms < self.get_expiry_ms():
            return self.get_limit()
        schedule = self.find_profile("TxDefaultProfile")["chargingSchedule"]
        start = schedule.get("startSchedule")
        elapsed_s = time_ms / 1000 - datetime.datetime.fromisoformat(start).timestamp() if start else 0
        limits = [i["limit"] for i in schedule["chargingSchedulePeriod"] if i["startPeriod"] <= elapsed_s]
        return limits[-1] if limits else math.inf

    def get_expiry_ms(self):
        return 1000 * datetime.datetime.fromisoformat(self.find_profile()["validTo"]).timestamp()

    async def wait_for_limit(self, expected, tolerance=150):
        await wait_until(
            lambda: (limit := self.get_limit()) is not None and abs(limit - expected) <= tolerance
        )

    async def send_call(self, action, **payload):
        """Return a result's payload, or an error's code."""
        self._call_count += 1
        await self.socket.send_json([2, f"call-{self._call_count}", action, payload])
        return (await asyncio.wait_for(self._answers.get(), 60))[2]

    async def send_boot(self):
        return await self.send_call("BootNotification", chargePointVendor="Vendor", chargePointModel="Model")

    async def send_status(self, status):
        return await self.send_call("StatusNotification", connectorId=1, errorCode="NoError", status=status)

    async def start_transaction(self, id_tag="truck", age_s=0, **payload):
        timestamp = format_time(self._clock.get_time_ms() - 1000 * age_s)
        payload = {"connectorId": 1, "idTag": id_tag, "meterStart": 5000, "timestamp": timestamp} | payload
        self.start_payload, answer = payload, await self.send_call("StartTransaction", **payload)
        self.transaction_id = answer["transactionId"]
        return answer["idTagInfo"]["status"]

    async def stop_transaction(self):
        timestamp = format_time(self._clock.get_time_ms())
        await self.send_call(
            "StopTransaction", transactionId=self.transaction_id, meterStop=0, timestamp=timestamp
        )

    async def send_sample(self, *values):
        sample = {"timestamp": format_time(self._clock.get_time_ms()), "sampledValue": values}
        return await self.send_call(
            "MeterValues", connectorId=1, transactionId=self.transaction_id, meterValue=[sample]
        )

    async def send_power(self, power_kw):
        await self.send_sample({"value": str(power_kw), "measurand": "Power.Active.Import", "unit": "kW"})

    async def _clear_defaults(self, message):
        if self.boots_before_clear:
            self.boots_before_clear = False
            await self.socket.send_json([2, "boot", "BootNotification", {}])
        criteria = message[3]
        assert criteria["chargingProfilePurpose"] == "TxDefaultProfile"
        connector_id, stack_level = criteria.get("connectorId"), criteria.get("stackLevel")
        clears_earlier = self.has_earlier_default and connector_id in (None, 1) and not stack_level
        clears_fallback = self.has_fallback and not connector_id and not stack_level
        self.has_earlier_default &= not clears_earlier
        self.has_fallback &= not clears_fallback
        self.has_been_unlimited |= not (self.has_earlier_default or self.has_fallback)
        status = "Accepted" if clears_earlier or clears_fallback else "Unknown"
        await self.socket.send_json([3, message[1], {"status": status}])
        if self.disconnects_after_clear:
            await self.socket.close()

    async def _receive_messages(self):
        async for frame in self.socket:
            message = json.loads(frame.data)
            if message[0] != 2:
                self._answers.put_nowait(message)
                continue
            if message[2] == "GetConfiguration":
                key = {"key": "ChargeProfileMaxStackLevel", "readonly": True, "value": self.max_stack_level}
                await self.socket.send_json([3, message[1], {"configurationKey": [key]}])
                continue
            if message[2] == "ClearChargingProfile":
                await self._clear_defaults(message)
                continue
            profile = message[3]["csChargingProfiles"]
            if (
                profile["stackLevel"] > 0
                or len(profile["chargingSchedule"]["chargingSchedulePeriod"]) > self.max_period_count
                or (profile["chargingProfilePurpose"] == "TxDefaultProfile" and not self.accepts_default)
            ):
                await self.socket.send_json([3, message[1], {"status": "Rejected"}])
                continue
            self.profiles.append(message[3])
            self.has_fallback |= profile["chargingProfilePurpose"] == "TxDefaultProfile"
            if self.answer is None:
                self.unanswered_ids.append(message[1])
            else:
                await self.socket.send_json([3, message[1], {"status": self.answer}])


class ChargerClient:
    def __init__(self, session, setup, clock, depot=None):
        self._session, self.setup, self.clock, self._depot = session, setup, clock, depot

    async def wait_for_acceptance(self, connector_name, limit_w):
        """The agent validates an answer on a thread, so no later message shows that it has done so."""
        session = self._depot.connectors[connector_name].session
        await wait_until(lambda: session.accepted and abs(1000 * session.accepted.power_kw - limit_w) <= 1)

    async def save_sessions(self):
        await self._depot.save_sessions()

    def read_password(self, charger_id):
        return (self.setup.state_directory / PASSWORD_DIRECTORY_NAME / charger_id).read_bytes().strip()

    async def connect_charger(self, charger_id, credentials=None, scheme="ws", **options):
        credentials = credentials or f"{charger_id}:".encode() + self.read_password(charger_id)
        socket = await self._session.ws_connect(
            f"{scheme}://127.0.0.1:{self.setup.config.ocpp.port}/ocpp/{charger_id}",
            headers={"Authorization": f"Basic {base64.b64encode(credentials).decode()}"},
            **{"protocols": ["ocpp1.6"]} | options,
        )
        return Charger(socket, self.clock)

    async def boot_chargers(self, *charger_ids):
        chargers = [await self.connect_charger(item) for item in charger_ids]
        for charger in chargers:
            await charger.send_boot()
        await wait_until(lambda: all(item.profiles for item in chargers))
        profiles = [self._depot.chargers[item].default_profile for item in charger_ids] if self._depot else []
        await wait_until(lambda: all(item.is_cleared is not None for item in profiles))
        return chargers


def create_session():
    return aiohttp.ClientSession(connector=aiohttp.TCPConnector(limit=0))


@asynccontextmanager
async def run_agent(path, clock):
    """Yield the site and a `ChargerClient`. Each call is one boot of the agent."""
    setup = load_site_setup(path)
    async with AsyncExitStack() as stack:
        site = stack.enter_context(closing(LiveSite(setup, MemorySolveStore(), clock)))
        session = await stack.enter_async_context(create_session())
        gateway = OcppGateway(site, setup.config.ocpp, clock)
        agent = asyncio.gather(gateway.run(), site.keep_time())
        try:
            await wait_until(lambda: agent.done() or is_listening(setup.config.ocpp.port))
            yield site, ChargerClient(session, setup, clock, gateway._depot)
        finally:
            agent.cancel()
            with suppress(asyncio.CancelledError):
                await agent
            await wait_until(lambda: not is_listening(setup.config.ocpp.port))
