"""A small district with real agents, whose flexible load keeps it at a limit for the first hours."""

import datetime

import numpy as np
from msgspec.structs import replace

from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import (
    ConnectionLimits,
    FixedLoad,
    Grid,
    ShiftableLoad,
    SiteSpecification,
    Storage,
)
from tests.market.metered_district import create_scenario

LIMIT_KW = 1000
PLANT, FLEXIBLE_SITE, GRID = range(3)
# It needs 350 of the 400 kW that the plant leaves, in each interval of its window.
DEPOT = ShiftableLoad(
    market="electricity",
    energy_kwh=350 * 12,
    max_kw=600,
    window_start=datetime.time(0),
    window_end=datetime.time(12),
)
# Its cost keeps it idle unless a limit needs it.
BATTERY = Storage(market="electricity", capacity_kwh=400, max_kw=500, initial_kwh=200, cost_per_kwh=0.5)
LIMIT_KINDS = ("grid", "feeder")


def create_limited_scenario(kind, devices=(DEPOT,), plant_kw=600, **keys):
    """Prices rise through the day. `kind` is the limit of LIMIT_KW."""
    scenario, grid_kw = create_scenario([1], **keys), LIMIT_KW if kind == "grid" else 5 * LIMIT_KW
    scenario.forecast.columns["price"] = np.tile(np.linspace(0.1, 0.3, 96), 3)
    scenario.forecast.columns["contract"] = np.full(288, float(grid_kw))
    grid = Grid(max_import_kw="contract", max_export_kw=grid_kw, import_price="price", export_price=0.05)
    plant, connection = (
        FixedLoad(market="electricity", profile=1.0, scale_kw=plant_kw),
        ConnectionLimits(2000, 2000),
    )
    sites = (
        SiteSpecification("plant", feeder="feeder", electricity=connection, devices=(plant,)),
        SiteSpecification("flexible", feeder="feeder", electricity=connection, devices=tuple(devices)),
        SiteSpecification("grid", electricity=ConnectionLimits(grid_kw, grid_kw), devices=(grid,)),
    )
    feeders = (FeederSpecification("feeder", FlowLimits(LIMIT_KW, LIMIT_KW)),) * (kind == "feeder")
    return replace(scenario, sites=sites, feeders=feeders)


def start_district(*arguments, on_block=None, **keys):
    return InProcessDistrict(create_limited_scenario(*arguments, **keys), on_block=on_block)


def get_planned_flows_kw(district):
    return district.state.schedule.plan.power_w[:GRID, 0].sum(0) / 1000


def list_imports_kw(district):
    """Return each settled interval's metered mean."""
    return [-4 * bills[GRID].metered_wh[0] / 1000 for _, bills in district.bills]
