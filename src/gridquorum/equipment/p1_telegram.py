"""Decodes the telegrams of a P1 port, as DSMR 4 and 5 define them.

A telegram is "/", an identification, one line for each OBIS code, "!" and a hexadecimal CRC of all that.
"""

import re
from decimal import Decimal
from typing import Final

from gridquorum.equipment.driver import DeviceError, Snapshot

_CRC_POLYNOMIAL: Final = 0xA001
# By point name: the quantity in its OBIS code.
_ENERGY_QUANTITIES: Final = {"drawn_wh": 1, "supplied_wh": 2}
_HEADER: Final = re.compile(rb"/[^/\r\n]*(?<!\))\r\n")
_EQUIPMENT_IDENTIFIER: Final = re.compile(r"^0-0:96\.1\.1\(([^()\r\n]{1,96})\)", re.MULTILINE)
_NUMBER: Final = re.compile(r"\((\d{1,15}(?:\.\d{1,9})?)\*(k?)(Wh?)\)")


def compute_crc(data: bytes) -> int:
    """CRC-16/ARC. Modbus starts from another value."""
    crc = 0
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ _CRC_POLYNOMIAL * (crc & 1)
    return crc


def decode_telegram(data: bytes) -> Snapshot:
    """`data` ends with the line of the CRC, and may start with the rest of an earlier telegram."""
    # An identification has no "/", and other lines have one only inside parentheses.
    start = max((match.start() for match in _HEADER.finditer(data)), default=-1)
    if start < 0:
        raise DeviceError("a telegram has no header")
    body, _, crc_text = data[start:].rpartition(b"!")
    if not crc_text.strip():
        raise DeviceError("a telegram has no CRC, as before DSMR 4")
    # Some meters omit leading zeros.
    if crc_text.strip().upper().zfill(4) != b"%04X" % compute_crc(body + b"!"):
        raise DeviceError("a telegram has a wrong CRC")
    text = body.decode("ascii", "replace")
    values = {name: _decode_energy_wh(text, quantity) for name, quantity in _ENERGY_QUANTITIES.items()}
    drawn_w, supplied_w = (_decode_numbers(text, rf"{quantity}\.7", "W").get("0") for quantity in (1, 2))
    values["power_w"] = None if drawn_w is None or supplied_w is None else drawn_w - supplied_w
    identity = {"model": text[1:].partition("\r")[0]}
    if match := _EQUIPMENT_IDENTIFIER.search(text):
        identity["serial_number"] = match[1]
    return Snapshot(values, identity)


def _decode_energy_wh(text: str, quantity: int) -> Decimal | None:
    """Return the total, which is tariff 0, or else the sum of all tariffs."""
    by_tariff = _decode_numbers(text, rf"{quantity}\.8", "Wh")
    if "0" in by_tariff or not by_tariff:
        return by_tariff.get("0")
    values_wh = [value_wh for value_wh in by_tariff.values() if value_wh is not None]
    return sum(values_wh, Decimal(0)) if len(values_wh) == len(by_tariff) else None


def _decode_numbers(text: str, code_pattern: str, unit: str) -> dict[str, Decimal | None]:
    """Return the values of the electricity codes by tariff, with None for one that is no number in `unit`."""
    numbers: dict[str, Decimal | None] = {}
    for tariff, field in re.findall(
        rf"^1-[01]:{code_pattern}\.(\d+)(?:\*255)?(\([^\r\n]*)", text, re.MULTILINE
    ):
        match = _NUMBER.fullmatch(field)
        is_repeated, numbers[tariff] = tariff in numbers, None
        if match and match[3] == unit and not is_repeated:
            numbers[tariff] = Decimal(match[1]).scaleb(3 if match[2] else 0)
    return numbers
