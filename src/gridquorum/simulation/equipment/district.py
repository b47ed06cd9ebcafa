"""All simulated devices and meters, by the address at which each is served."""

from collections.abc import Collection, Iterable, Mapping
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np
from msgspec.structs import replace

from gridquorum.config.client_config import resolve_path
from gridquorum.config.times import load_timezone
from gridquorum.config.toml_files import read_toml
from gridquorum.config.validation import suggest_name
from gridquorum.equipment import config as tables
from gridquorum.meter.config import MeterConfig
from gridquorum.network.addresses import is_loopback
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import ELECTRICITY, HOUR_MS, INTERVAL_MS, MARKET_COUNT, MARKETS
from gridquorum.simulation.equipment.config import SimulatorConfig
from gridquorum.simulation.equipment.devices import SimulatedDevice
from gridquorum.simulation.equipment.units import Unit, create_mapped_unit, create_sunspec_unit
from gridquorum.site import specification as spec
from gridquorum.site.inputs.device_file import is_grid_connection
from gridquorum.site.inputs.input_checks import list_column_names
from gridquorum.site.live.equipment.drivers import (
    LOCAL_METER_TABLE,
    SiteEquipment,
    format_table_name,
    get_role_name,
)

# In SunSpec, an energy register of 0 can mean "not available".
INITIAL_ENERGY_WH: Final = 1000.0
# A meter shows this multiple of the connections behind it.
METER_RANGE_PER_LIMIT: Final = 4


class StoredState(msgspec.Struct):
    """It lets a meter's registers continue after a restart."""

    # By "SITE/DEVICE".
    states: dict[str, float] = msgspec.field(default_factory=dict)
    # By meter: the energy drawn and supplied.
    energies_wh: dict[str, list[float]] = msgspec.field(default_factory=dict)


class _Meter(NamedTuple):
    site_ids: frozenset[str]
    market: int

    @property
    def name(self) -> str:
        return f"{MARKETS[self.market]} of {', '.join(sorted(self.site_ids))}"


class SimulatedDistrict:
    def __init__(self, path: Path, config: SimulatorConfig, stored: StoredState, time_ms: int) -> None:
        self._path, self.stored = path, stored
        sites = [SiteEquipment.from_file(resolve_path(path, item)) for item in config.sites]
        self._sites = {site.specification.id: site.specification for site in sites}
        if len(self._sites) < len(sites):
            raise InputError(f"{path}: two of `sites` have the same `id`")
        self._timezone = load_timezone(sites[0].config_path, sites[0].config.timezone)
        # By host and port, and by unit ID.
        self.units: dict[tuple[str, int], dict[int, Unit]] = {}
        self._meters: dict[Unit, _Meter] = {}
        # By site id and name.
        self._devices: dict[tuple[str, str], SimulatedDevice] = {}
        for site in sites:
            site.create_drivers()  # Checks their tables.
            self._add_site(site)
        for meter_path, site_ids in config.meters.items():
            _check_names(path, "meters", site_ids, self._sites)
            for market, table in read_toml(resolve_path(path, meter_path), MeterConfig).get_devices().items():
                self._add_meter(f"{meter_path}, [{market}]", table, site_ids, MARKETS.index(market))
        self.apply_config(config, time_ms)

    def apply_config(self, config: SimulatorConfig, time_ms: int) -> None:
        """After an InputError nothing has changed."""
        by_name = {"/".join(key): device for key, device in self._devices.items()}
        _check_names(self._path, "extra_load_kw", config.extra_load_kw, self._sites)
        _check_names(self._path, "unreachable", config.unreachable, by_name)
        _check_names(self._path, "ignoring_set_points", config.ignoring_set_points, by_name)
        self._forecast = config.read_values(
            self._path, self._list_column_names(), time_ms // INTERVAL_MS, self._timezone
        )
        self._extra_loads_kw = config.extra_load_kw
        for name, device in by_name.items():
            device.is_ignoring_set_points = name in config.ignoring_set_points
            if device.unit is not None:
                device.unit.is_reachable = name not in config.unreachable

    def advance_time(self, time_s: float, elapsed_ms: float) -> None:
        """It updates `stored`, and `publish_values` then the registers."""
        for meter in set(self._meters.values()):
            energy_wh = self._sum_power_w(meter) * elapsed_ms / HOUR_MS
            self.stored.energies_wh[meter.name][energy_wh < 0] += abs(energy_wh)
        for key, device in self._devices.items():
            device.advance_time(self._forecast, time_s, elapsed_ms)
            if device.state is not None:
                self.stored.states["/".join(key)] = float(device.state)

    def publish_values(self) -> None:
        for device in self._devices.values():
            if device.unit is not None:
                device.unit.set_values(device.get_values())
        for unit, meter in self._meters.items():
            drawn_wh, supplied_wh = self.stored.energies_wh[meter.name]
            unit.set_values(
                {"power_w": self._sum_power_w(meter), "drawn_wh": drawn_wh, "supplied_wh": supplied_wh}
            )

    def _sum_power_w(self, meter: _Meter) -> float:
        draws_kw = [
            item.draws_kw for (site_id, _), item in self._devices.items() if site_id in meter.site_ids
        ]
        draw_kw = float(sum(draws_kw, np.zeros(MARKET_COUNT))[meter.market])
        if meter.market == ELECTRICITY:
            draw_kw += sum(self._extra_loads_kw.get(site_id, 0.0) for site_id in meter.site_ids)
        return 1000 * draw_kw

    def _list_column_names(self) -> set[str]:
        """Costs have no physical effect."""
        devices = [item.device for item in self._devices.values()]
        devices = [
            replace(item, cost_per_kwh=0.0) if isinstance(item, spec.Generator | spec.Chp) else item
            for item in devices
        ]
        return list_column_names([spec.SiteSpecification("all", devices=tuple(devices))])

    def _add_site(self, equipment: SiteEquipment) -> None:
        site, config = equipment.specification, equipment.config
        for name, device in equipment.devices.items():
            if isinstance(device, spec.Grid):
                continue
            simulated = SimulatedDevice(site, device, self.stored.states.get(f"{site.id}/{name}"))
            self._devices[site.id, name] = simulated
            if (table := config.equipment.get(name)) is not None:
                rating_kw = getattr(device, "peak_kw", getattr(device, "max_kw", 0.0))
                if isinstance(rating_kw, str) or rating_kw <= 1:
                    rating_kw = max(item.max_draw_kw + item.max_supply_kw for item in site.limits)
                location = f"{equipment.config_path}, [{format_table_name(name)}]"
                simulated.unit = self._add_unit(location, table, get_role_name(device), rating_kw)
        if config.local_meter is not None:
            location = f"{equipment.config_path}, [{LOCAL_METER_TABLE}]"
            self._add_meter(location, config.local_meter, [site.id], ELECTRICITY)

    def _add_meter(
        self, location: str, table: tables.DeviceConfig, site_ids: Collection[str], market: int
    ) -> None:
        """The grid connection's meter has every site behind it."""
        if market == ELECTRICITY and any(is_grid_connection(self._sites[item]) for item in site_ids):
            site_ids = self._sites
        meter = _Meter(frozenset(site_ids), market)
        self.stored.energies_wh.setdefault(meter.name, [INITIAL_ENERGY_WH] * 2)
        limits = [self._sites[item].limits[market] for item in site_ids]
        rating_kw = METER_RANGE_PER_LIMIT * sum(max(item.max_draw_kw, item.max_supply_kw) for item in limits)
        endpoint, unit_id = _get_address(location, table)
        # An agent and a meter's service may read the same meter.
        unit = self.units.get(endpoint, {}).get(unit_id)
        if unit is None or self._meters.get(unit) != meter:
            self._meters[self._add_unit(location, table, "meter", rating_kw)] = meter

    def _add_unit(
        self,
        location: str,
        table: tables.DeviceConfig | tables.EquipmentConfig,
        role_name: tables.RoleName,
        rating_kw: float,
    ) -> Unit:
        endpoint, unit_id = _get_address(location, table)
        if unit_id in (units := self.units.setdefault(endpoint, {})):
            raise InputError(f"{location}: another device has {table.endpoint} and `unit_id` = {unit_id}")
        if isinstance(table, tables.ModbusConfig | tables.ModbusEquipmentConfig):
            units[unit_id] = create_mapped_unit(table)
        else:
            serial_number = table.serial_number or f"{endpoint[1]}-{unit_id}"
            units[unit_id] = create_sunspec_unit(role_name, 1000 * rating_kw, serial_number)
        return units[unit_id]


def _get_address(
    location: str, table: tables.DeviceConfig | tables.EquipmentConfig
) -> tuple[tuple[str, int], int]:
    if (
        isinstance(table, tables.P1Config)
        or table.rtu_over_tcp
        or not (table.host and is_loopback(table.host))
    ):
        raise InputError(
            f'{location}: the simulator serves only Modbus TCP on loopback; set `host` = "127.0.0.1"'
        )
    return (table.host, table.port or tables.MODBUS_TCP_PORT), table.unit_id


def _check_names(path: Path, key: str, names: Iterable[str], known: Mapping[str, object]) -> None:
    for name in sorted(set(names) - known.keys()):
        hint = suggest_name(name, list(known)) or f"; expected one of {', '.join(known)}"
        raise InputError(f"{path}, `{key}`: {name!r} is unknown{hint}")
