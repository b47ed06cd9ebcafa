"""The driver of a Modbus device with a user's register map."""

from decimal import Decimal
from functools import partial

from gridquorum.equipment.config import ModbusConfig, ModbusEquipmentConfig
from gridquorum.equipment.driver import DeviceError, Snapshot
from gridquorum.equipment.modbus_bus import ModbusBus
from gridquorum.equipment.register_map import read_points
from gridquorum.equipment.set_point_map import SetPointMap, SetPointWriter


class ModbusDriver:
    def __init__(self, config: ModbusConfig | ModbusEquipmentConfig, bus: ModbusBus) -> None:
        self.description, self.period_s = f"{config.endpoint}, unit {config.unit_id}", config.period_s
        self.revert_timeout_s: int | None = None
        self._points, self._serial_registers = config.points.get_points(), config.serial_registers
        self._absent_names = sorted(config.points.absent) if isinstance(config, ModbusConfig) else []
        self._ratio = config.transformer_ratio if isinstance(config, ModbusConfig) else 1.0
        self._bus, self._read_registers = bus, partial(bus.read_registers, config.unit_id)
        self._control: tuple[SetPointWriter, SetPointMap] | None = None
        if isinstance(config, ModbusEquipmentConfig) and config.control:
            self.revert_timeout_s = config.get_revert_timeout_s()
            self._control = bus.create_writer(config), config.control.get_set_point_map()
            # Only a read shows whether the device answers while it has no set-point, or an unchanged one.
            self._points = self._points or {"set_point_w": config.control.set_point_w}

    async def read_snapshot(self) -> Snapshot:
        identity = {}
        if (serial := self._serial_registers) is not None:
            words = await self._read_registers(serial.table, serial.addresses)
            identity["serial_number"] = "".join(f"{word:04X}" for word in words)
        values, _, moduli = await read_points(self._read_registers, self._points)
        return Snapshot(
            values | dict.fromkeys(self._absent_names, Decimal(0)), identity, moduli
        ).multiply_values(self._ratio)

    async def write_set_point(self, power_w: float) -> None:
        if self._control is None:
            raise DeviceError("its register map has no `control` table")
        writer, registers = self._control
        await writer.write_set_point(registers, power_w)

    def close(self) -> None:
        self._bus.close()
