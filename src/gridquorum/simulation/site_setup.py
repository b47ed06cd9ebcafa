"""What a site host gets from the launcher, so that its machine needs no scenario files."""

import heapq
from collections.abc import Sequence
from typing import Final
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from gridquorum.common.device_state import State
from gridquorum.protocol.genesis import Genesis
from gridquorum.simulation.control import FleetEnergies
from gridquorum.simulation.events import Event
from gridquorum.simulation.founding import District
from gridquorum.simulation.scenario import Scenario, find_grid
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.input_checks import list_column_names
from gridquorum.site.specification import SiteSpecification, Tariff

# A round's work in units of one site's receiving, signing and sending. Other device types count 1.
STEP_COST_BY_DEVICE_TYPE: Final = {
    "fixed_load": 0.0,
    "thermal_zone": 3.0,
    "storage": 3.0,
    "shiftable_load": 2.0,
    "batch_load": 2.0,
    "ev_fleet": 8.0,
    "generator": 2.0,
    "chp": 2.0,
}


class PlannerStates(msgspec.Struct, frozen=True):
    """Each device's state at the start of `interval`, by site."""

    interval: int
    by_site: dict[int, list[State]]
    # Each site's encoded `DayPlan` records, from which its savings are computed.
    day_plans: dict[int, list[bytes]] = msgspec.field(default_factory=dict)
    fleet_energies: dict[int, FleetEnergies] = msgspec.field(default_factory=dict)


class HostedSite(msgspec.Struct, frozen=True):
    index: int
    specification: SiteSpecification
    bidding_seed: bytes
    # At the setup's `start_interval`; None unless the run is resumed.
    states: list[State] | None
    day_plans: list[bytes]
    fleet_energies: FleetEnergies


class SiteHostSetup(msgspec.Struct, frozen=True):
    genesis: Genesis
    start_interval: int
    sites: tuple[HostedSite, ...]
    events: tuple[Event, ...]
    seed: int
    auditor_seed: bytes
    timezone: str
    forecast_first_interval: int
    # Little-endian float64 values.
    forecast_columns: dict[str, bytes]
    tariff: Tariff | None

    def create_forecast(self) -> Forecast:
        columns = {name: np.frombuffer(data, "<f8") for name, data in self.forecast_columns.items()}
        return Forecast(self.forecast_first_interval, columns, ZoneInfo(self.timezone))


def create_setup(
    scenario: Scenario, district: District, site_indexes: Sequence[int], states: PlannerStates | None = None
) -> SiteHostSetup:
    keys, forecast = district.keys, scenario.forecast
    sites = tuple(
        HostedSite(
            i,
            scenario.sites[i],
            keys.sites[i].bidding.seed,
            states.by_site[i] if states else None,
            states.day_plans.get(i, []) if states else [],
            states.fleet_energies.get(i, {}) if states else {},
        )
        for i in site_indexes
    )
    column_names = list_column_names(tuple(site.specification for site in sites))
    grid = find_grid(scenario)
    tariff = None if grid is None else Tariff(grid.import_price, grid.export_price)
    if tariff is not None:
        column_names |= {item for item in (tariff.import_price, tariff.export_price) if isinstance(item, str)}
    return SiteHostSetup(
        district.genesis,
        states.interval if states else scenario.start_interval,
        sites,
        scenario.events,
        scenario.seed,
        keys.auditor.seed,
        scenario.timezone,
        forecast.first_interval,
        {name: forecast.columns[name].astype("<f8").tobytes() for name in column_names},
        tariff,
    )


def partition_sites(sites: Sequence[SiteSpecification], host_count: int) -> list[list[int]]:
    """Give the costliest remaining site to the least loaded host, since the slowest host sets the pace."""
    costs = [
        1 + sum(STEP_COST_BY_DEVICE_TYPE.get(device.type_name, 1.0) for device in site.devices)
        for site in sites
    ]
    partitions: list[list[int]] = [[] for _ in range(host_count)]
    loads = [(0.0, host) for host in range(host_count)]
    for site in sorted(range(len(sites)), key=costs.__getitem__, reverse=True):
        load, host = loads[0]
        partitions[host].append(site)
        heapq.heapreplace(loads, (load + costs[site], host))
    return partitions
