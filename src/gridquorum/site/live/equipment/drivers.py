"""Checks a site's equipment tables against its device file, and creates their drivers."""

from collections.abc import Mapping
from pathlib import Path
from typing import Final, NamedTuple

from gridquorum.config.client_config import resolve_path
from gridquorum.config.toml_files import read_toml
from gridquorum.equipment.config import (
    DeviceConfig,
    EquipmentConfig,
    ModbusConfig,
    ModbusEquipmentConfig,
    RoleName,
    SunSpecEquipmentConfig,
)
from gridquorum.equipment.driver import DeviceError, Driver, Snapshot
from gridquorum.equipment.factory import create_drivers
from gridquorum.equipment.identity_pins import IdentityPins
from gridquorum.protocol.errors import InputError
from gridquorum.site import specification as spec
from gridquorum.site.control.device_inputs import check_device_name
from gridquorum.site.inputs.device_file import list_device_names, read_device_file
from gridquorum.site.live.config import SiteConfig, SiteSetup

LOCAL_METER_TABLE: Final = "local_meter"
PINS_FILE_NAME: Final = "serial-numbers.json"
# A set-point register may round the rating down by this fraction.
RATING_TOLERANCE: Final = 0.01

# Any other device's SunSpec model is that of its own meter.
_ROLE_NAMES: Final[dict[type, RoleName]] = {
    spec.Pv: "pv",
    spec.Storage: "storage",
    spec.Generator: "generator",
    spec.Chp: "generator",
}
# By point that is a state: the device that has it, its key in a measurement, and the factor to that unit.
STATE_POINTS: Final[dict[str, tuple[type, str, float]]] = {
    "soc_percent": (spec.Storage, "soc_percent", 1.0),
    "stored_wh": (spec.Storage, "stored_kwh", 0.001),
    "temperature_c": (spec.ThermalZone, "temperature_c", 1.0),
    "delivered_wh": (spec.EvCharger, "delivered_kwh", 0.001),
}


def format_table_name(device_name: str) -> str:
    return f"equipment.{device_name}"


def get_role_name(device: spec.Device) -> RoleName:
    return _ROLE_NAMES.get(type(device), "meter")


class SiteEquipment(NamedTuple):
    """What a site's config and device file say of its equipment. It needs no key or genesis."""

    config_path: Path
    config: SiteConfig
    specification: spec.SiteSpecification
    devices: dict[str, spec.Device]

    @classmethod
    def from_setup(cls, setup: SiteSetup) -> "SiteEquipment":
        devices = dict(zip(setup.device_names, setup.specification.devices, strict=True))
        return cls(setup.config_path, setup.config, setup.specification, devices)

    @classmethod
    def from_file(cls, path: Path) -> "SiteEquipment":
        config = read_toml(path, SiteConfig)
        site = read_device_file(devices_path := resolve_path(path, config.devices))
        return cls(
            path, config, site, dict(zip(list_device_names(devices_path, site), site.devices, strict=True))
        )

    def list_tables(self) -> Mapping[str, DeviceConfig | EquipmentConfig]:
        tables = {format_table_name(name): item for name, item in self.config.equipment.items()}
        return {**tables, LOCAL_METER_TABLE: self.config.local_meter} if self.config.local_meter else tables

    def create_drivers(self) -> dict[str, Driver]:
        """Return them by the name of their table. Raises InputError if a table does not fit its device."""
        path, config, role_names = self.config_path, self.config, {}
        for name, table in config.equipment.items():
            location = f"{path}, [{format_table_name(name)}]"
            check_device_name(location, name, list(self.devices))
            if isinstance(device := self.devices[name], spec.Grid):
                raise InputError(
                    f"{location}: a grid connection takes no set-point; use [{LOCAL_METER_TABLE}]"
                )
            role_names[format_table_name(name)] = get_role_name(device)
            if isinstance(table, ModbusEquipmentConfig):
                _check_map(location, table, device)
            elif isinstance(device, spec.Pv):
                self._check_hybrid_inverter(location, table)
        if isinstance(config.local_meter, ModbusConfig) and config.local_meter.points.power_w is None:
            raise InputError(f"{path}: [{LOCAL_METER_TABLE}.points] needs `power_w`")
        if config.fallback_limit and not config.local_meter:
            raise InputError(
                f"{path}: [fallback_limit] needs [{LOCAL_METER_TABLE}], which shows the site's power"
            )
        return create_drivers(str(path), self.list_tables(), role_names)

    def _check_hybrid_inverter(self, location: str, solar: SunSpecEquipmentConfig) -> None:
        """Two devices behind one unit are separate only if each is selected by its `model_address`."""
        for name, table in self.config.equipment.items():
            is_selected = None not in (solar.model_address, getattr(table, "model_address", None))
            is_same_unit = (table.endpoint, table.unit_id) == (solar.endpoint, solar.unit_id)
            if isinstance(self.devices.get(name), spec.Storage) and is_same_unit and not is_selected:
                raise InputError(
                    f"{location}: [{format_table_name(name)}] is the same unit, and SunSpec's power and "
                    "limit of a hybrid inverter include its battery; give the solar plant a register map "
                    "with the solar power alone, or remove its table"
                )

    def load_pins(self, is_read_only: bool = False) -> IdentityPins:
        path = resolve_path(self.config_path, self.config.state_directory) / PINS_FILE_NAME
        return IdentityPins(path, self.list_tables(), is_read_only)


def check_values(table: str, snapshot: Snapshot) -> None:
    """Raise DeviceError if a value that the agent uses is not available."""
    for name, value in snapshot.values.items():
        if value is None and name in ("power_w", *STATE_POINTS):
            raise DeviceError(f"`{name}` is not available")


def _check_map(location: str, table: ModbusEquipmentConfig, device: spec.Device) -> None:
    for name in table.points.get_points().keys() & STATE_POINTS.keys():
        if not isinstance(device, STATE_POINTS[name][0]):
            raise InputError(f"{location}: a {device.type_name} has no `{name}`")
    if table.control is None:
        return
    if isinstance(device, spec.FixedLoad):
        raise InputError(f"{location}: a fixed_load takes no set-point; make it a curtailable_load")
    if isinstance(device, spec.Storage) and table.control.set_point_w.data_type.startswith("uint"):
        raise InputError(f"{location}: a store's `set_point_w` is negative for discharge, so it needs a sign")
    point = table.control.set_point_w
    # A rating that is a column, or a scale factor in the device, is not known yet.
    rating_kw = getattr(device, "max_kw", getattr(device, "power_kw", getattr(device, "peak_kw", None)))
    if isinstance(rating_kw, int | float) and point.scale_factor_address is None:
        highest_kw = point.compute_range()[1] / 1000
        if highest_kw < (1 - RATING_TOLERANCE) * rating_kw:
            raise InputError(
                f"{location}: `set_point_w` holds at most {highest_kw:zg} kW, but the device has "
                f"{rating_kw:g} kW; check its `data_type` and `scale`"
            )
