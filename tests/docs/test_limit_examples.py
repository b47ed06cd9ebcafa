"""The worked examples of the pages on limits have the values that the market's rules give."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.credit.ranges import DRAW, compute_bid_ranges
from gridquorum.meter.power_bounds import PowerTracker
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad
from tests.docs.pages import read_section, read_table
from tests.market import limited_district, plant_district
from tests.market.district import District
from tests.market.metered_district import create_scenario
from tests.market.test_corrections import create_step, run_until
from tests.market.test_credit import SITE, give_history


def test_nested_premiums():
    sites = [
        replace(
            plant_district.create_site(
                name, CurtailableLoad("electricity", 1.0, power_kw, 0.0, value), electricity=(1000, 0)
            ),
            feeder=name,
        )
        for name, power_kw, value in (("north", 900, 0.2), ("south", 650, 0.16))
    ]
    feeders = (
        FeederSpecification("ring", FlowLimits(800, 800)),
        *(FeederSpecification(site.id, FlowLimits(700, 700), parent="ring") for site in sites),
    )
    grid = plant_district.create_grid_site(2000, 0, import_price=0.05)
    district = InProcessDistrict(replace(create_scenario([1]), sites=(*sites, grid), feeders=feeders))
    district.run_until(-14)
    plan, tree = district.state.schedule.plan, district.state.roster.topology.tree
    position = district.state.settlement.positions[plan.first_interval]
    unit_value = district.district.genesis.parameters.account_unit.value
    north, south = position.spread_prices(tree)[0][:2, 0] / 1e6 * unit_value
    north_kw, south_kw = plan.power_w[:2, 0, 0] / 1000
    premiums = south - plant_district.get_prices(district)[0, 0], north - south, 0
    values = zip((north_kw + south_kw, north_kw, south_kw), premiums, (south, north, south), strict=True)
    rows = read_table("feeders", "Prices and rent").values()
    for cells, (flow_kw, premium, price) in zip(rows, values, strict=True):
        expected = [flow_kw, premium, price, flow_kw * premium]
        assert list(map(float, cells)) == pytest.approx(expected, rel=0.03)


def test_correction():
    devices = limited_district.DEPOT, limited_district.BATTERY
    district = limited_district.start_district("grid", devices, events=(create_step(300),))
    district.run_until(19.9)
    rows = read_table("corrections", "An example").values()
    for minute, cells in zip((19.95, 20.05, 21), rows, strict=True):
        powers_kw = run_until(district, minute).physics.compute_power_w()[:2, 0] / 1000
        assert list(map(float, cells)) == pytest.approx([*powers_kw, powers_kw.sum()], abs=6)


def test_power_bounds():
    bounds = PowerTracker(resolution_wh=1000, max_age_ms=1000)
    bounds.begin_span(1000)
    lower_kw, upper_kw = (round(item / 1000) for item in bounds.measure_bounds(61_000, 25_000, 0))
    assert f"{lower_kw:,} to {upper_kw:,} kW" in read_section("corrections", "What the meters prove")


def test_trading_limits():
    district = District()
    give_history(district, deposit_micros=144 * 10**6)
    district.open_solve()
    topology, credit = district.state.roster.topology, district.state.credit.ranges
    planned_w = np.zeros(district.upper_w.shape, np.int64)
    ranges = compute_bid_ranges(topology, credit, [], topology.connections_w, planned_w, 0)
    rows = read_table("threat-model", "An example")
    limits_kw = [item[SITE, 0, DRAW] // 1000 for item in (ranges.metered_w, ranges.allowed_w)]
    assert [cells[-1] for cells in rows.values()] == [f"{item:g} kW" for item in limits_kw]
