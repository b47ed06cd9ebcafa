"""Serves simulated units over Modbus TCP, with the functions 3, 4, 6 and 16."""

import asyncio
import struct
from collections.abc import Callable, Mapping
from contextlib import closing, suppress
from typing import Final

from gridquorum.equipment.register_map import MAX_REQUEST_REGISTER_COUNT
from gridquorum.simulation.equipment.units import Unit

# The transaction, the protocol, the length of the rest, and the unit.
_HEADER: Final = struct.Struct(">HHHB")
MAX_PDU_BYTES: Final = 253
ILLEGAL_FUNCTION: Final = 1
ILLEGAL_ADDRESS: Final = 2
ILLEGAL_VALUE: Final = 3
TARGET_FAILED: Final = 11


async def serve_units(
    host: str, port: int, units: Mapping[int, Unit], get_time_s: Callable[[], float]
) -> None:
    """Run until cancelled. `units` are by ID."""
    writers: set[asyncio.StreamWriter] = set()

    async def serve_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        writers.add(writer)
        with closing(writer), suppress(asyncio.IncompleteReadError, ConnectionError):
            while True:
                transaction, protocol, length, unit_id = _HEADER.unpack(
                    await reader.readexactly(_HEADER.size)
                )
                if protocol or not 1 <= length - 1 <= MAX_PDU_BYTES:
                    break
                pdu = answer_request(units.get(unit_id), await reader.readexactly(length - 1), get_time_s())
                writer.write(_HEADER.pack(transaction, 0, len(pdu) + 1, unit_id) + pdu)
                await writer.drain()
        writers.discard(writer)

    with closing(await asyncio.start_server(serve_connection, host, port)):
        try:
            await asyncio.Future()
        finally:
            for writer in list(writers):
                writer.close()


def answer_request(unit: Unit | None, pdu: bytes, time_s: float) -> bytes:
    function = pdu[0]

    def refuse_request(code: int) -> bytes:
        return bytes([function | 0x80, code])

    if unit is None or not unit.is_reachable:
        return refuse_request(TARGET_FAILED)
    if function not in (3, 4, 6, 16):
        return refuse_request(ILLEGAL_FUNCTION)
    address, count = int.from_bytes(pdu[1:3]), int.from_bytes(pdu[3:5])
    is_count_valid = function == 6 or 1 <= count <= MAX_REQUEST_REGISTER_COUNT
    if not is_count_valid or len(pdu) != (6 + 2 * count if function == 16 else 5):
        return refuse_request(ILLEGAL_VALUE)
    if function in (6, 16):
        words = [count] if function == 6 else list(struct.unpack_from(f">{count}H", pdu, 6))
        return pdu[:5] if unit.write_registers(time_s, address, words) else refuse_request(ILLEGAL_ADDRESS)
    table, addresses = unit.tables["holding" if function == 3 else "input"], range(address, address + count)
    if not all(item in table for item in addresses):
        return refuse_request(ILLEGAL_ADDRESS)
    return struct.pack(f">BB{count}H", function, 2 * count, *(table[item] for item in addresses))
