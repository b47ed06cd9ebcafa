"""One charger's WebSocket: it answers the charger's calls, and keeps its charging profiles current."""

import asyncio
import functools
import logging
import math
import time
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Final

import msgspec
from aiohttp import WSMsgType, web
from ocpp.exceptions import OCPPError, TypeConstraintViolationError, UnknownCallErrorCodeError
from ocpp.messages import Call, unpack
from ocpp.routing import on
from ocpp.v16 import ChargePoint, call, call_result

from gridquorum.chargers.connector import Charger, Connector, Limit
from gridquorum.chargers.depot import MAX_TEXT_LENGTH, Depot
from gridquorum.chargers.samples import ALL_LOCATIONS, OUTLET_LOCATIONS, Sample, read_sample
from gridquorum.common.token_bucket import TokenBucket
from gridquorum.config.text_files import quote_cell
from gridquorum.config.times import format_time

# Above this rate a charger's messages wait. Each started block of `BYTES_PER_MESSAGE` counts as one.
MAX_MESSAGES_PER_S: Final = 20
MAX_MESSAGE_BURST: Final = 500
BYTES_PER_MESSAGE: Final = 4096
HEARTBEAT_INTERVAL_S: Final = 60
# A charger that has just booted accepts no call before the answer to its BootNotification.
FIRST_MESSAGE_TIMEOUT_S: Final = 2.0
# A profile begins this much earlier, so that it applies at once on a charger whose clock is behind.
CLOCK_MARGIN_MS: Final = 300_000
# A smaller rise is not worth a message.
MIN_INCREASE_KW: Final = 0.02
FALLBACK_PROFILE_ID: Final = 1
STACK_LEVEL_KEY: Final = "ChargeProfileMaxStackLevel"
# Each stack level of an earlier system's default profiles takes one call to clear.
MAX_CLEARED_STACK_LEVEL: Final = 256

_logger: Final = logging.getLogger(__name__)
# The library would log whole messages, and a traceback for each malformed one.
_library_logger: Final = logging.Logger("ocpp")
_library_logger.disabled = True


def _handle_action(action: str) -> Callable[[Callable[..., Any]], Any]:
    """Check only the fields that the handler names. The library's schemas refuse a call for any other."""

    def register_handler(handler: Callable[..., Any]) -> Any:
        types = {name: item for name, item in handler.__annotations__.items() if name != "return"}

        @functools.wraps(handler)
        def check_fields(link: "ChargerLink", /, **payload: Any) -> Any:
            try:
                fields = {key: msgspec.convert(payload[key], types[key]) for key in types.keys() & payload}
            except msgspec.ValidationError as error:
                link._charger.refused_call_counts[action] += 1
                raise TypeConstraintViolationError(str(error)) from error
            del link._charger.refused_call_counts[action]
            return handler(link, **fields)

        return on(action, skip_schema_validation=True)(check_fields)

    return register_handler


class ChargerLink(ChargePoint):
    def __init__(
        self, depot: Depot, charger: Charger, socket: web.WebSocketResponse, transport: asyncio.Transport
    ) -> None:
        # The library uses only its connection's `send`.
        super().__init__(charger.id, self, depot.config.timeout_s, _library_logger)
        self._depot, self._charger, self._socket = depot, charger, socket
        self._transport = transport
        # It is held while a call is answered, since a profile must follow its transaction's id.
        self._answer_lock = asyncio.Lock()
        self._is_due, self._has_logged_error = asyncio.Event(), False
        self._call_count, self._boot_count, self._awaited_id = 0, 0, ""
        # The monotonic time from which the fallback is sent although it is unchanged.
        self._fallback_due_s = -math.inf
        self._temporary_fallback: Limit | None = None
        self._invalidate_profiles()

    async def run(self) -> None:
        """Return when the connection has ended."""
        try:
            async with asyncio.TaskGroup() as tasks:
                sender = tasks.create_task(self._send_profiles())
                await self._receive_messages()
                sender.cancel()
        except* ConnectionError:
            pass

    def abort(self) -> None:
        self._transport.abort()

    def update_profiles(self) -> None:
        is_ready = self._call_count and self._charger.refusal is None
        if is_ready and (self._is_fallback_due() or any(map(self._find_due_limit, self._charger.connectors))):
            self._is_due.set()

    async def send(self, text: str) -> None:
        if text.startswith("[4,"):
            self._log_error(f"refused a message with {quote_cell(text[text.find(',', 3) + 1 :])}")
        await self._socket.send_str(text)

    @_handle_action("BootNotification")
    def handle_boot(self, charge_point_serial_number: Any = None) -> Any:
        profile, text = self._charger.default_profile, charge_point_serial_number
        serial_number = ascii(text)[:MAX_TEXT_LENGTH] if text else ""
        if profile.serial_number != serial_number:
            profile.serial_number, profile.is_cleared = serial_number, None
        self._invalidate_profiles()
        self._boot_count += 1
        self._depot.on_change()
        self._is_due.set()
        return call_result.BootNotification(self._format_now(), HEARTBEAT_INTERVAL_S, "Accepted")

    @_handle_action("Heartbeat")
    def handle_heartbeat(self) -> Any:
        return call_result.Heartbeat(self._format_now())

    @_handle_action("Authorize")
    def handle_authorize(self, id_tag: str) -> Any:
        return call_result.Authorize(self._authorize_tag(id_tag))

    @_handle_action("StartTransaction")
    async def handle_start(self, connector_id: int, id_tag: str, meter_start: int, timestamp: str) -> Any:
        if (connector := self._charger.find_connector(connector_id)) is None:
            self._log_error(f"refused a transaction at connector {connector_id}; raise `connector_count`")
        transaction_id = await self._depot.start_transaction(connector, id_tag, meter_start, timestamp)
        info = {"status": "Invalid"} if connector is None else self._authorize_tag(id_tag)
        return call_result.StartTransaction(transaction_id, info)

    @_handle_action("StopTransaction")
    async def handle_stop(self, transaction_id: int) -> Any:
        await self._depot.stop_transaction(self._charger, transaction_id)
        self._is_due.set()
        return call_result.StopTransaction()

    @_handle_action("StatusNotification")
    async def handle_status(self, connector_id: int, status: str, timestamp: str | None = None) -> Any:
        if connector := self._charger.find_connector(connector_id):
            await self._depot.record_status(connector, status, timestamp)
        return call_result.StatusNotification()

    @_handle_action("MeterValues")
    async def handle_meter_values(
        self, connector_id: int, meter_value: list[dict[str, Any]], transaction_id: int | None = None
    ) -> Any:
        if connector := self._charger.find_connector(connector_id):
            await self._depot.record_samples(connector, transaction_id, self._read_samples(meter_value))
        return call_result.MeterValues()

    @_handle_action("DataTransfer")
    def handle_data_transfer(self) -> Any:
        return call_result.DataTransfer("UnknownVendorId")

    @_handle_action("SecurityEventNotification")
    def handle_security_event(self) -> Any:
        """A charger queues these like a transaction's messages, and would repeat one that is refused."""
        return call_result.SecurityEventNotification()

    def _read_samples(self, meter_values: list[dict[str, Any]]) -> list[Sample]:
        time_ms = self._depot.get_time_ms()
        samples = [read_sample(item, time_ms, OUTLET_LOCATIONS) for item in meter_values]
        if any((item.register_wh, item.power_kw) != (None, None) for item in samples):
            self._charger.has_outlet_values = True
        if self._charger.has_outlet_values:
            return samples
        return [read_sample(item, time_ms, ALL_LOCATIONS) for item in meter_values]

    def _invalidate_profiles(self) -> None:
        """After a restart or a lost link, the charger may or may not have its profiles."""
        self._fallback_due_s = -math.inf
        for connector in self._charger.connectors:
            if (session := connector.session) and session.accepted:
                power_kw = connector.get_limit_kw(self._depot.get_time_ms())
                expiry_ms = (session.unconfirmed or session.accepted).expiry_ms
                session.accepted, session.unconfirmed = None, Limit(power_kw, expiry_ms)
                session.is_limit_uncertain = True

    async def _receive_messages(self) -> None:
        bucket, loop = TokenBucket(MAX_MESSAGES_PER_S, MAX_MESSAGE_BURST), asyncio.get_running_loop()
        async for frame in self._socket:
            if frame.type is not WSMsgType.TEXT:
                return
            await asyncio.sleep(bucket.borrow(1 + len(frame.data) // BYTES_PER_MESSAGE, loop.time()))
            try:
                message = unpack(frame.data)
            except (OCPPError, ValueError):
                self._log_error(f"ignored a message that is not OCPP: {quote_cell(frame.data)}")
                continue
            # The library would queue any number of answers that nothing waits for.
            if isinstance(message, Call) or (self._awaited_id and message.unique_id == self._awaited_id):
                if not isinstance(message, Call):
                    self._awaited_id = ""
                async with self._answer_lock:
                    await self.route_message(frame.data)
                if not self._call_count:
                    self._is_due.set()

    async def _send_profiles(self) -> None:
        """After a failure it tries again after a timeout, or when a transaction has stopped."""
        timeout_s = FIRST_MESSAGE_TIMEOUT_S
        # The library's `wait_for` can swallow a cancellation before Python 3.12.
        while not (task := asyncio.current_task()) or not task.cancelling():
            with suppress(TimeoutError):
                async with asyncio.timeout(timeout_s):
                    await self._is_due.wait()
            self._is_due.clear()
            timeout_s = self._depot.config.timeout_s
            refusals = [await self._send_limit(connector) for connector in self._charger.connectors]
            if (refusal := next(filter(None, refusals), None)) != self._charger.refusal:
                self._charger.refusal = refusal
                self._depot.on_change()
            if self._is_fallback_due():
                await self._send_fallback()
                await self._clear_default_profiles()
                self._depot.on_change()

    def _is_fallback_due(self) -> bool:
        is_due = time.monotonic() >= self._fallback_due_s or self._charger.default_profile.is_cleared is None
        return is_due or self._temporary_fallback != self._charger.temporary_fallback

    async def _clear_default_profiles(self) -> None:
        """One at a higher stack level, or for a single connector, would outrank the fallback.

        The requests spare the fallback, except at a charger that ignores their criteria or states no highest
        stack level. So it is sent again after each that has removed a profile.
        """
        if (state := self._charger.default_profile).is_cleared is not None:
            return
        criteria: list[dict[str, int]] = [{}]
        if (max_level := await self._read_max_stack_level()) is not None:
            criteria = [{"stack_level": index + 1} for index in range(max_level)]
            criteria += [{"connector_id": item.number} for item in self._charger.connectors]
        boot_count, status = self._boot_count, None
        for fields in criteria:
            was_missing, state.is_missing = state.is_missing, True
            request = call.ClearChargingProfile(charging_profile_purpose="TxDefaultProfile", **fields)
            if (status := await self._call_charger(request)) == "Unknown":
                state.is_missing = was_missing
                continue
            await self._send_fallback()
            if status != "Accepted":
                break
        # After a boot it may be another device.
        if self._boot_count == boot_count:
            state.is_cleared = status in ("Accepted", "Unknown")

    async def _read_max_stack_level(self) -> int | None:
        """Return None unless the charger states one of at most `MAX_CLEARED_STACK_LEVEL`."""
        with suppress(TimeoutError, OCPPError, UnknownCallErrorCodeError, ValueError):
            result = await self._send_call(call.GetConfiguration([STACK_LEVEL_KEY]))
            for item in result.configuration_key or ():
                if item["key"].lower() == STACK_LEVEL_KEY.lower():
                    level = int(item.get("value", ""))
                    return level if 0 <= level <= MAX_CLEARED_STACK_LEVEL else None
        return None

    async def _send_fallback(self) -> None:
        charger, self._fallback_due_s = self._charger, math.inf
        self._temporary_fallback = limit = charger.temporary_fallback
        schedule = self._create_schedule(limit.power_kw if limit else charger.fallback_kw)
        forms = [("Relative", schedule)]
        if limit is not None:
            start_ms = self._get_profile_start_ms()
            (later,) = self._create_schedule(charger.fallback_kw)["charging_schedule_period"]
            later["start_period"] = math.ceil((limit.expiry_ms - start_ms) / 1000)
            periods = [*schedule["charging_schedule_period"], later]
            fields = {"start_schedule": format_time(start_ms), "charging_schedule_period": periods}
            # A charger that accepts only one period keeps the lower power until the agent replaces it.
            forms.insert(0, ("Absolute", schedule | fields))
        # Without an answer it may have either fallback.
        state, (power_kw, expiry_ms) = charger.default_profile, limit or (0.0, 0)
        state.temporary_kw = max(state.temporary_kw, power_kw)
        state.temporary_expiry_ms = min(state.temporary_expiry_ms, expiry_ms)
        for kind, schedule in forms:
            profile = {
                "charging_profile_id": FALLBACK_PROFILE_ID,
                "stack_level": 0,
                "charging_profile_purpose": "TxDefaultProfile",
                "charging_profile_kind": kind,
                "charging_schedule": schedule,
            }
            if (status := await self._call_charger(call.SetChargingProfile(0, profile))) == "Accepted":
                break
        if self._transport.is_closing():
            return
        charger.fallback_refusal = _describe_refusal(profile, status)
        if status == "Accepted":
            state.temporary_kw, state.temporary_expiry_ms, state.is_missing = power_kw, expiry_ms, False
        else:
            self._fallback_due_s = min(self._fallback_due_s, time.monotonic() + self._depot.config.timeout_s)

    async def _send_limit(self, connector: Connector) -> str | None:
        if (session := connector.session) is None or (limit := self._find_due_limit(connector)) is None:
            return None
        start_ms = self._get_profile_start_ms()
        period = {"start_schedule": format_time(start_ms), "duration": (limit.expiry_ms - start_ms) // 1000}
        profile = {
            "charging_profile_id": FALLBACK_PROFILE_ID + connector.number,
            "transaction_id": session.transaction.id,
            # Some chargers have no other, and a TxProfile outranks a default at any level.
            "stack_level": 0,
            "charging_profile_purpose": "TxProfile",
            "charging_profile_kind": "Absolute",
            "valid_to": format_time(limit.expiry_ms),
            "charging_schedule": self._create_schedule(limit.power_kw) | period,
        }
        old = (previous := session.unconfirmed) or limit
        session.unconfirmed = Limit(max(old.power_kw, limit.power_kw), max(old.expiry_ms, limit.expiry_ms))
        boot_count = self._boot_count
        status = await self._call_charger(call.SetChargingProfile(connector.number, profile))
        # A newer link or a boot since the call makes its answer obsolete.
        if connector.session is not session or self._transport.is_closing() or self._boot_count != boot_count:
            return None
        if status == "Accepted":
            connector.record_acceptance(session, limit, self._depot.get_time_ms())
            self._depot.on_change()
        elif status is not None and session.accepted is not None:
            session.unconfirmed = previous
        return _describe_refusal(profile, status)

    def _find_due_limit(self, connector: Connector) -> Limit | None:
        if (session := connector.session) is None or (limit := session.granted) is None:
            return None
        if limit.expiry_ms <= self._depot.get_time_ms():
            return None
        accepted = session.accepted
        if accepted is None or session.unconfirmed is not None or accepted.expiry_ms != limit.expiry_ms:
            return limit
        return None if 0 <= limit.power_kw - accepted.power_kw < MIN_INCREASE_KW else limit

    def _get_profile_start_ms(self) -> int:
        return self._depot.get_time_ms() // 1000 * 1000 - CLOCK_MARGIN_MS

    def _create_schedule(self, power_kw: float) -> dict[str, Any]:
        """A limit is rounded down, to a watt or a tenth of an ampere."""
        config = self._charger.config
        period: dict[str, float] = {"start_period": 0, "limit": math.floor(1000 * power_kw + 1e-6)}
        if config.unit == "A":
            period["limit"] = math.floor(10 * power_kw / config.kw_per_ampere + 0.01) / 10
            period["number_phases"] = config.phase_count
        return {"charging_rate_unit": config.unit, "charging_schedule_period": [period]}

    async def _call_charger(self, request: Any) -> str | None:
        """Return the status of its answer, or None without one."""
        try:
            return str((await self._send_call(request)).status)
        except TimeoutError:
            return None
        except (OCPPError, UnknownCallErrorCodeError):
            return "an error"

    async def _send_call(self, request: Any) -> Any:
        async with self._answer_lock:
            self._call_count += 1
            self._awaited_id = str(self._call_count)
        try:
            return await self.call(request, False, self._awaited_id)
        finally:
            self._awaited_id = ""

    def _authorize_tag(self, id_tag: str) -> dict[str, str]:
        if self._depot.find_tag(id_tag) is not None:
            return {"status": "Accepted"}
        _logger.warning("%s: refused the id tag %r, which is not in `ocpp.tags`", self.id, id_tag)
        return {"status": "Invalid"}

    def _format_now(self) -> str:
        return format_time(self._depot.get_time_ms())

    def _log_error(self, message: str) -> None:
        """Only a connection's first is a warning, so that a faulty charger cannot fill the log."""
        _logger.log(logging.DEBUG if self._has_logged_error else logging.WARNING, "%s: %s", self.id, message)
        self._has_logged_error = True


def _describe_refusal(profile: dict[str, Any], status: str | None) -> str | None:
    if status == "Accepted":
        return None
    purpose = profile["charging_profile_purpose"]
    return f"does not answer a {purpose}" if status is None else f"answers a {purpose} with {status}"
