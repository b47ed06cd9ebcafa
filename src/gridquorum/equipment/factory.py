"""Creates the drivers of a config's devices."""

import importlib.util
from collections.abc import Mapping
from typing import Final

from gridquorum.equipment.config import (
    DeviceConfig,
    EquipmentConfig,
    ModbusConfig,
    ModbusEquipmentConfig,
    P1Config,
    RoleName,
    SunSpecConfig,
)
from gridquorum.equipment.driver import Driver
from gridquorum.equipment.p1 import P1Driver
from gridquorum.protocol.errors import InputError

_BUS_KEYS: Final = ("rtu_over_tcp", "baud_rate", "parity", "stop_bits", "timeout_s")


def create_drivers(
    source: str,
    configs: Mapping[str, DeviceConfig | EquipmentConfig],
    role_names: Mapping[str, RoleName] = {},
) -> dict[str, Driver]:
    """Return them by the name of their table in the file `source`. None of them connects yet.

    A SunSpec device that `role_names` lacks is a meter.
    """
    drivers: dict[str, Driver] = {}
    modbus_configs: dict[str, ModbusConfig | SunSpecConfig | EquipmentConfig] = {}
    for name, config in configs.items():
        is_p1 = isinstance(config, P1Config)
        for module in ["pymodbus"] * (not is_p1) + ["serial"] * (config.serial_port is not None):
            if importlib.util.find_spec(module) is None:
                raise InputError(f"{source}: [{name}] needs `{module}`; install `gridquorum[equipment]`")
        if isinstance(config, P1Config):
            drivers[name] = P1Driver(config)
        else:
            modbus_configs[name] = config
    if modbus_configs:
        drivers |= _create_modbus_drivers(source, modbus_configs, role_names)
    return {name: drivers[name] for name in configs}


def _create_modbus_drivers(
    source: str,
    configs: Mapping[str, ModbusConfig | SunSpecConfig | EquipmentConfig],
    role_names: Mapping[str, RoleName],
) -> dict[str, Driver]:
    """Devices with one endpoint share a bus: a serial line has one client, and many gateways accept one."""
    from gridquorum.equipment.modbus import ModbusDriver
    from gridquorum.equipment.modbus_bus import ModbusBus
    from gridquorum.equipment.sunspec import SunSpecDriver

    drivers: dict[str, Driver] = {}
    # By endpoint, each with the name of its first device.
    buses: dict[str, tuple[str, ModbusBus]] = {}
    for name, config in configs.items():
        first_name, bus = buses.setdefault(config.endpoint, (name, ModbusBus(config)))
        for key in _BUS_KEYS:
            if getattr(config, key) != getattr(configs[first_name], key):
                raise InputError(
                    f"{source}: [{first_name}] and [{name}] share {config.endpoint}, so `{key}` must be equal"
                )
        if role_names.get(name) == "pv":
            bus.solar_ids.add(config.unit_id)
        if isinstance(config, ModbusConfig | ModbusEquipmentConfig):
            drivers[name] = ModbusDriver(config, bus)
        else:
            drivers[name] = SunSpecDriver(config, bus, role_names.get(name, "meter"))
    return drivers
