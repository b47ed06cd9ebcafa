"""One Modbus connection or serial line on pymodbus, which all devices behind it share."""

import asyncio
import logging
import termios
import time
from contextlib import AsyncExitStack
from functools import partial
from typing import Any, Final

from pymodbus import FramerType, ModbusException
from pymodbus.client import AsyncModbusSerialClient, AsyncModbusTcpClient

from gridquorum.equipment.config import MODBUS_TCP_PORT, EquipmentConfig, ModbusLinkConfig
from gridquorum.equipment.driver import DeviceError, UnreachableError
from gridquorum.equipment.register_map import RegisterTable
from gridquorum.equipment.set_point_map import SetPointWriter

_EXCEPTION_NAMES: Final = {
    1: "illegal function",
    2: "illegal data address",
    3: "illegal data value",
    4: "server device failure",
    6: "server device busy",
    10: "gateway path unavailable",
    11: "gateway target device failed to respond",
}
_GATEWAY_EXCEPTION_CODES: Final = (10, 11)
# After this many unanswered requests in a row, a unit has not merely lost a response, as when it sleeps.
SILENT_FAILURE_COUNT: Final = 3
# A Modbus TCP connection that has worked is replaced after this many timeouts in a row.
MAX_TIMEOUT_COUNT: Final = 2
# After a unit's first failure, the link is left to more urgent units for at most this long.
MAX_PRIORITY_PAUSE_S: Final = 1.0
_READ_RANK: Final = 2
# RTU frames are separated by 3.5 characters of 11 bits, and by at least the second value.
FRAME_GAP_BITS: Final = 38.5
MIN_FRAME_GAP_S: Final = 0.00175

# It logs every failed attempt, whereas a problem is logged at its start and its end.
logging.getLogger("pymodbus").setLevel(logging.CRITICAL)


class ModbusBus:
    def __init__(self, config: ModbusLinkConfig) -> None:
        self._config, self._lock = config, asyncio.Lock()
        self._client: Any = None
        self._is_rtu = config.serial_port is not None or config.rtu_over_tcp
        self._frame_gap_s = max(FRAME_GAP_BITS / config.baud_rate, MIN_FRAME_GAP_S) * self._is_rtu
        # By unit id: its unanswered requests in a row.
        self._failure_counts: dict[int, int] = {}
        # One retry at a time waits for the bus, and one silent unit at a time waits for that.
        self._retry_lock, self._silent_lock = asyncio.Lock(), asyncio.Lock()
        # Monotonic: the end of the latest request, and the time from which a unit that has failed may retry.
        self._request_end_s = self._retry_s = 0.0
        # Since the connection's latest response. None before its first.
        self._timeout_count: int | None = None
        # The units that take set-points, and those that are solar plant, which falls silent together at dusk.
        self._written_ids: set[int] = set()
        self.solar_ids: set[int] = set()
        # The number of failures of units that had answered until then, and the latest one's duration.
        self._first_failure_count, self._first_failure_s = 0, 0.0

    async def read_registers(self, unit_id: int, table: RegisterTable, addresses: range) -> list[int]:
        request = f"{table} registers {addresses[0]} to {addresses[-1]}"
        method = "read_holding_registers" if table == "holding" else "read_input_registers"
        response = await self._execute(request, unit_id, method, addresses.start, count=len(addresses))
        if len(response.registers) != len(addresses):
            raise DeviceError(f"the response for {request} has {len(response.registers)} registers")
        return list(response.registers)

    async def write_registers(self, unit_id: int, function: int, address: int, words: list[int]) -> None:
        """`function` is the one for a single register, since several always need function 16."""
        request = f"the write of registers {address} to {address + len(words) - 1}"
        self._written_ids.add(unit_id)
        if function == 6 and len(words) == 1:
            await self._execute(request, unit_id, "write_register", address, words[0])
        else:
            await self._execute(request, unit_id, "write_registers", address, words)

    def create_writer(self, config: EquipmentConfig) -> SetPointWriter:
        read_registers = partial(self.read_registers, config.unit_id)
        write_registers = partial(self.write_registers, config.unit_id, config.write_function)
        return SetPointWriter(read_registers, write_registers, config.revert_timeout_s)

    async def _execute(
        self, request: str, unit_id: int, method: str, *arguments: object, **options: object
    ) -> Any:
        """Call `method` of the client. `request` describes that in errors.

        Units that do not answer get at most half of the bus's time, however many they are.
        """
        failure_count = self._failure_counts.get(unit_id, 0)
        async with AsyncExitStack() as locks:
            if failure_count >= SILENT_FAILURE_COUNT:
                await locks.enter_async_context(self._silent_lock)
            if failure_count:
                await locks.enter_async_context(self._retry_lock)
                if 0 in self._failure_counts.values():
                    await _sleep_until(self._retry_s)
            await self._acquire_bus(unit_id)
            locks.callback(self._lock.release)
            start_s, self._failure_counts[unit_id] = time.monotonic(), 0
            try:
                return await self._send_request(request, method, *arguments, device_id=unit_id, **options)
            except UnreachableError:
                self._failure_counts[unit_id] = failure_count + 1
                self._retry_s = 2 * time.monotonic() - start_s
                if not failure_count:
                    self._first_failure_count += 1
                    self._first_failure_s = time.monotonic() - start_s
                raise

    async def _acquire_bus(self, unit_id: int) -> None:
        """When a unit falls silent, so may those that wait, so they let more urgent units pass."""
        while True:
            failure_count = self._first_failure_count
            await self._lock.acquire()
            answering_ids = (item for item in self._written_ids if not self._failure_counts.get(item))
            rank_gap = self._get_rank(unit_id) - min(map(self._get_rank, answering_ids), default=_READ_RANK)
            if self._first_failure_count == failure_count or rank_gap <= 0:
                return
            self._lock.release()
            await asyncio.sleep(rank_gap * min(self._first_failure_s, MAX_PRIORITY_PAUSE_S))

    def _get_rank(self, unit_id: int) -> int:
        """The lowest is the most urgent."""
        return int(unit_id in self.solar_ids) if unit_id in self._written_ids else _READ_RANK

    async def _send_request(self, request: str, method: str, *arguments: object, **options: object) -> Any:
        await _sleep_until(self._request_end_s + self._frame_gap_s)
        if self._client is None or not self._client.connected:
            await self._connect()
        try:
            response = await getattr(self._client, method)(*arguments, **options)
        except (ModbusException, OSError) as error:
            if self._timeout_count is not None:
                self._timeout_count += 1
            # RTU cannot tell a late response from that to the next request. Some TCP gateways ignore a
            # connection's first seconds, so a new one stays until pymodbus ends it, after five timeouts.
            if self._is_rtu or self._timeout_count == MAX_TIMEOUT_COUNT:
                self.close()
            raise UnreachableError(
                f"no valid response for {request} within {self._config.timeout_s:g} s"
            ) from error
        finally:
            self._request_end_s = time.monotonic()
        self._timeout_count = 0
        if response.isError():
            code = response.exception_code
            error_type = UnreachableError if code in _GATEWAY_EXCEPTION_CODES else DeviceError
            raise error_type(f"exception {code} ({_EXCEPTION_NAMES.get(code, 'other')}) for {request}")
        return response

    def close(self) -> None:
        if self._client is not None:
            self._client.close()
        self._client = self._timeout_count = None

    async def _connect(self) -> None:
        self.close()
        config = self._config
        # The poller retries and reconnects.
        options = {"timeout": config.timeout_s, "retries": 0, "reconnect_delay": 0}
        if config.serial_port:
            self._client = AsyncModbusSerialClient(
                config.serial_port,
                baudrate=config.baud_rate,
                parity=config.parity[0].upper(),
                stopbits=config.stop_bits,
                **options,
            )
            cause = "cannot open the serial port; it is missing, in use, or not permitted to this user"
        else:
            framer = FramerType.RTU if config.rtu_over_tcp else FramerType.SOCKET
            port = config.port or MODBUS_TCP_PORT
            self._client = AsyncModbusTcpClient(config.host, port=port, framer=framer, **options)
            cause = "cannot connect"
        _discard_undecodable_frames(self._client.ctx)
        try:
            is_connected = await self._client.connect()
        except (ValueError, termios.error) as error:
            raise UnreachableError(f"the link's settings are refused: {error}") from error
        # Another device's driver may have closed the bus meanwhile.
        if not is_connected or self._client is None:
            raise UnreachableError(cause)


async def _sleep_until(time_s: float) -> None:
    """uvloop rounds a delay to milliseconds, so one sleep can end early."""
    while (delay_s := time_s - time.monotonic()) > 0:
        await asyncio.sleep(delay_s)


def _discard_undecodable_frames(protocol: Any) -> None:
    """On TCP, pymodbus raises their errors in a callback, which would log a traceback at every poll."""
    handle_data = protocol.callback_data

    def handle_or_discard_data(data: bytes, addr: object = None) -> int:
        try:
            return int(handle_data(data, addr))
        except ModbusException:
            return len(data)

    protocol.callback_data = handle_or_discard_data
