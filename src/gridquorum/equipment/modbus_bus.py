"""One Modbus connection or serial line on pymodbus, which all devices behind it share."""

import asyncio
import logging
import termios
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

# It logs every failed attempt, whereas a problem is logged at its start and its end.
logging.getLogger("pymodbus").setLevel(logging.CRITICAL)


class ModbusBus:
    def __init__(self, config: ModbusLinkConfig) -> None:
        self._config, self._lock = config, asyncio.Lock()
        self._client: Any = None

    async def read_registers(self, unit_id: int, table: RegisterTable, addresses: range) -> list[int]:
        request = f"{table} registers {addresses[0]} to {addresses[-1]}"
        method = "read_holding_registers" if table == "holding" else "read_input_registers"
        response = await self._execute(
            request, method, addresses.start, count=len(addresses), device_id=unit_id
        )
        if len(response.registers) != len(addresses):
            raise DeviceError(f"the response for {request} has {len(response.registers)} registers")
        return list(response.registers)

    async def write_registers(self, unit_id: int, function: int, address: int, words: list[int]) -> None:
        """`function` is the one for a single register, since several always need function 16."""
        request = f"the write of registers {address} to {address + len(words) - 1}"
        if function == 6 and len(words) == 1:
            await self._execute(request, "write_register", address, words[0], device_id=unit_id)
        else:
            await self._execute(request, "write_registers", address, words, device_id=unit_id)

    def create_writer(self, config: EquipmentConfig) -> SetPointWriter:
        read_registers = partial(self.read_registers, config.unit_id)
        write_registers = partial(self.write_registers, config.unit_id, config.write_function)
        return SetPointWriter(read_registers, write_registers, config.revert_timeout_s)

    async def _execute(self, request: str, method: str, *arguments: object, **options: object) -> Any:
        """Call `method` of the client. `request` describes that in errors."""
        async with self._lock:
            if self._client is None or not self._client.connected:
                await self._connect()
            try:
                response = await getattr(self._client, method)(*arguments, **options)
            except (ModbusException, OSError) as error:
                # Discards a late response, which RTU cannot tell from that to the next request.
                self.close()
                raise UnreachableError(
                    f"no valid response for {request} within {self._config.timeout_s:g} s"
                ) from error
        if response.isError():
            code = response.exception_code
            error_type = UnreachableError if code in _GATEWAY_EXCEPTION_CODES else DeviceError
            raise error_type(f"exception {code} ({_EXCEPTION_NAMES.get(code, 'other')}) for {request}")
        return response

    def close(self) -> None:
        if self._client is not None:
            self._client.close()
        self._client = None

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


def _discard_undecodable_frames(protocol: Any) -> None:
    """On TCP, pymodbus raises their errors in a callback, which would log a traceback at every poll."""
    handle_data = protocol.callback_data

    def handle_or_discard_data(data: bytes, addr: object = None) -> int:
        try:
            return int(handle_data(data, addr))
        except ModbusException:
            return len(data)

    protocol.callback_data = handle_or_discard_data
