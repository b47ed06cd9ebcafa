"""Builds small districts of given devices, which real agents plan in one process."""

import numpy as np
from msgspec.structs import replace

from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.site.specification import ConnectionLimits, FixedLoad, Generator, Grid, SiteSpecification
from tests.market.metered_district import create_scenario

DAY_COUNT = 6


def create_site(site_id, *devices, **limits_kw):
    """`limits_kw` has the largest draw and supply, by market."""
    limits = {market: ConnectionLimits(*values) for market, values in limits_kw.items()}
    return SiteSpecification(site_id, devices=devices, **limits)


def create_load(scale_kw, market="electricity", profile=1.0):
    return FixedLoad(market=market, profile=profile, scale_kw=scale_kw)


def create_grid_site(import_kw, export_kw, *devices, import_price=0.2, **keys):
    grid = Grid(
        max_import_kw=import_kw, max_export_kw=export_kw, import_price=import_price, export_price=0.05, **keys
    )
    return create_site("grid", grid, *devices, electricity=(export_kw, import_kw))


def create_boiler_site(max_kw, **keys):
    boiler = Generator(market="heat", max_kw=max_kw, cost_per_kwh=0.07, **keys)
    return create_site("boiler", boiler, heat=(0, max_kw))


def start_district(sites, events=(), columns=None, **keys):
    """`columns` has a day of each profile. `keys` are the options of InProcessDistrict."""
    scenario = replace(create_scenario([1]), sites=tuple(sites), events=tuple(events), feeders=())
    for name, values in (columns or {}).items():
        scenario.forecast.columns[name] = np.tile(np.asarray(values, float), DAY_COUNT)
    return InProcessDistrict(scenario, **keys)


def get_prices(district):
    """Return the prices in force, in currency per kWh."""
    unit = district.district.genesis.parameters.account_unit
    return district.state.schedule.plan.prices / PRICE_SCALE * unit.value


def list_final_failures(district):
    return [end.failure for end in district.solve_ends if end.failure and not end.is_retried]


def take_out_of_service(district, site, device_index, interval_count=None):
    """The site's agent plans without that device from the next interval on, and asks for a solve."""
    controller = district.agents[site].controller
    interval = controller.interval + 1
    return_interval = interval_count and interval + interval_count
    controller.planner.timelines[device_index].set_service(interval, False, return_interval)
    controller.record.needs_solve = True
