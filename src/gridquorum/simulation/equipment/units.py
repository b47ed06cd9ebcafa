"""The registers of one simulated Modbus unit, for a user's register map or as SunSpec models."""

import math
import struct
from collections.abc import Mapping
from typing import Final

from gridquorum.equipment.config import ModbusConfig, ModbusEquipmentConfig, RoleName
from gridquorum.equipment.register_map import Point
from gridquorum.equipment.set_point_map import SetPointMap
from gridquorum.equipment.sunspec_models import (
    BASE_ADDRESSES,
    COMMON_MODEL_ID,
    COMMON_TEXT_OFFSETS,
    END_MODEL_ID,
    MARKER,
    ROLES,
)

# By role: the length of each of its models.
_MODEL_LENGTHS: Final[dict[RoleName, dict[int, int]]] = {
    "meter": {1: 66, 203: 105},
    "pv": {1: 66, 103: 50, 121: 30, 123: 24},
    "generator": {1: 66, 701: 153, 704: 65},
    "storage": {1: 66, 701: 153, 704: 65, 713: 7},
}
_MAX_POWER_NUMBER: Final = 30_000
_PERCENT_EXPONENT: Final = -2


class Unit:
    """A set-point applies once every constant has its value, and until the revert timeout."""

    def __init__(
        self, points: Mapping[str, Point], control: SetPointMap | None, watchdog_s: float | None = None
    ) -> None:
        self._points, self._control, self._watchdog_s = points, control, watchdog_s
        self.tables: dict[str, dict[int, int]] = {"holding": {}, "input": {}}
        self.is_reachable = True
        written_points = control.list_points() if control else []
        for point in (*points.values(), *written_points):
            self.tables[point.table] |= dict.fromkeys(point.addresses, 0)
            if point.scale_factor_address is not None:
                self.tables[point.table][point.scale_factor_address] = 0
        self._writable_addresses = {address for point in written_points for address in point.addresses}
        self._revert_s = -math.inf

    def set_values(self, values: Mapping[str, float]) -> None:
        for name, point in self._points.items():
            value, table = values.get(name, 0.0), self.tables[point.table]
            if name in ("drawn_wh", "supplied_wh") and (modulus := point.compute_modulus(table)):
                value %= float(modulus)
            table |= point.encode_value(value, table) or {}

    def write_registers(self, time_s: float, address: int, words: list[int]) -> bool:
        """Return False, and change nothing, if one of them is read-only."""
        new_words, holding = dict(enumerate(words, address)), self.tables["holding"]
        if self._control is None or not new_words.keys() <= self._writable_addresses:
            return False
        holding |= new_words
        if self._control.set_points_w[0].address in new_words:
            register = self._control.revert_timeout_s
            timeout_s = self._watchdog_s if register is None else register.decode_value(holding)
            self._revert_s = time_s + float(timeout_s or math.inf)
        return True

    def get_set_point_w(self, time_s: float) -> float | None:
        control, holding = self._control, self.tables["holding"]
        if control is None or time_s >= self._revert_s:
            return None
        # Of a sequence of commands in one register, the last one stays.
        expected: dict[int, int] = {}
        for constant in (*control.constants_before, *control.constants_after):
            expected |= constant.encode_value(constant.value, holding) or {}
        power_w = control.set_points_w[0].decode_value(holding)
        return float(power_w) if power_w is not None and expected.items() <= holding.items() else None


def create_mapped_unit(config: ModbusConfig | ModbusEquipmentConfig) -> Unit:
    control = config.control if isinstance(config, ModbusEquipmentConfig) else None
    points = config.points.get_points()
    unit = Unit(points, control.get_set_point_map(), control.watchdog_s) if control else Unit(points, None)
    if (serial := config.serial_registers) is not None:
        unit.tables[serial.table] |= dict.fromkeys(serial.addresses, config.unit_id)
    return unit


def create_sunspec_unit(role_name: RoleName, rating_w: float, serial_number: str) -> Unit:
    role, image = ROLES[role_name], dict(enumerate(MARKER, BASE_ADDRESSES[0]))
    addresses: dict[int, int] = {}
    for model_id, length in _MODEL_LENGTHS[role_name].items():
        addresses[model_id] = BASE_ADDRESSES[0] + len(image)
        image |= dict(enumerate([model_id, length, *[0] * length], addresses[model_id]))
    image |= dict(enumerate([END_MODEL_ID, 0], BASE_ADDRESSES[0] + len(image)))
    texts = {"manufacturer": "gridquorum", "model": f"simulated {role_name}", "serial_number": serial_number}
    for name, text in texts.items():
        offsets = COMMON_TEXT_OFFSETS[name]
        words = struct.unpack(f">{len(offsets)}H", struct.pack(f"{2 * len(offsets)}s", text.encode()))
        image |= dict(enumerate(words, addresses[COMMON_MODEL_ID] + offsets.start))

    def set_exponent(point: Point, exponent: int) -> None:
        image[point.scale_factor_address or 0] = exponent & 0xFFFF

    points = {
        name: point.relocate(addresses[model_id])
        for model_id, model_points in {**role.main_points, **role.other_points}.items()
        if model_id in addresses
        for name, point in model_points.items()
    }
    power_exponent = max(math.ceil(math.log10(max(rating_w, 1) / _MAX_POWER_NUMBER)), 0)
    set_exponent(points["power_w"], power_exponent)
    if "soc_percent" in points:
        set_exponent(points["soc_percent"], _PERCENT_EXPONENT)
    registers = None
    if control := next((item for item in role.controls if item.model_id in addresses), None):
        registers = control.registers.relocate(addresses[control.model_id])
        for model_id, point in control.ratings_w:
            if model_id in addresses:
                set_exponent(rating := point.relocate(addresses[model_id]), power_exponent)
                image |= rating.encode_value(rating_w, image) or {}
                registers = registers.relocate(0, float(rating.decode_value(image) or 1) / 100)
                set_exponent(registers.set_points_w[0], _PERCENT_EXPONENT)
    unit = Unit(points, registers)
    unit.tables["holding"] |= image
    return unit
