"""The driver of a Modbus device with a user's register map."""

from decimal import Decimal
from functools import partial

from gridquorum.equipment.config import ModbusConfig
from gridquorum.equipment.driver import Snapshot
from gridquorum.equipment.modbus_bus import ModbusBus
from gridquorum.equipment.register_map import read_points


class ModbusDriver:
    def __init__(self, config: ModbusConfig, bus: ModbusBus) -> None:
        self.description, self.period_s = f"{config.endpoint}, unit {config.unit_id}", config.period_s
        self._points, self._bus = config.points, bus
        self._read_registers = partial(bus.read_registers, config.unit_id)

    async def read_snapshot(self) -> Snapshot:
        values = await read_points(self._read_registers, self._points.get_points())
        return Snapshot(values | {name: Decimal(0) for name in sorted(self._points.absent)}, {})

    def close(self) -> None:
        self._bus.close()
