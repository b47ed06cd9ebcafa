"""A ramp can take the optimal price far beyond `infeasible_price`, which does not make a solve infeasible."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.exchange.update import MAX_PRICE
from gridquorum.market.state import State, decode_snapshot, encode_state
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.market.metered_district import create_scenario
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
)

MILL = 1


def create_ramp_scenario(ramp_kw, shedding_cost, is_feeder_limit):
    """The mill may export 100 kW, by its feeder or its own bounds. Each kW less is shed elsewhere."""
    generator = Generator("electricity", 2000, 0.1, ramp_kw=ramp_kw)
    limits_kw = 6000, 6000 if is_feeder_limit else 100
    mill = create_site("mill", create_load(1000, profile="mill"), generator, electricity=limits_kw)
    shed_load = CurtailableLoad("electricity", 1.0, 1500, 0.0, shedding_cost)
    sites = (
        create_site("works", create_load(500), shed_load, electricity=(6000, 0)),
        replace(mill, feeder="north"),
        create_grid_site(1600, 0, import_price=0.05),
    )
    feeders = (FeederSpecification("north", FlowLimits(1028, 100 if is_feeder_limit else 6000)),)
    scenario = replace(create_scenario([1]), sites=sites, feeders=feeders)
    scenario.forecast.columns["mill"] = 0.6 + 0.4 * np.sin(np.arange(3 * HORIZON) * np.pi / 16 + 2.2)
    return scenario


@pytest.mark.parametrize(("ramp_kw", "shedding_cost"), [(40, 3.5), (20, 3.5), (40, 12)])
def test_ramp_behind_a_feeder_gets_the_plan_of_the_same_limit_as_bounds(ramp_kw, shedding_cost):
    district, expected = (
        InProcessDistrict(create_ramp_scenario(ramp_kw, shedding_cost, item)) for item in (True, False)
    )
    for minute in (-10, 1, 16):
        for item in (district, expected):
            item.run_until(minute)
        assert [end.failure for end in district.solve_ends if end.failure] == []
        plan, expected_w = district.state.schedule.plan, expected.state.schedule.plan.power_w
        assert plan.power_w[MILL, ELECTRICITY].mean() == pytest.approx(
            expected_w[MILL, ELECTRICITY].mean(), abs=1000
        )
        lowest_price = (plan.prices + dict(plan.premiums)[0]).min()
        assert lowest_price < -district.state.roster.parameters.infeasible_price and plan.is_certified


def test_plan_whose_price_passes_the_largest_ordinary_limit_is_certified_and_billed_at_the_cap():
    district = InProcessDistrict(create_ramp_scenario(40, 12, is_feeder_limit=True))
    district.run_until(-14.9)
    plan = district.state.schedule.plan
    assert plan.is_certified and dict(plan.premiums)[0].min() < -MAX_PRICE
    district.run_until(-14)
    state = district.state
    billed = [
        item.get_node_prices(state.roster.topology.tree) for item in state.settlement.positions.values()
    ]
    assert np.min(billed) == -state.roster.parameters.billing.price_cap_micros_per_kwh
    assert decode_snapshot(district.district.genesis, encode_state(state), State).schedule.plan.is_certified


@pytest.mark.parametrize("is_feeder_limit", [True, False])
def test_tolerated_shortage_is_certified_at_the_ordinary_limit(is_feeder_limit):
    scenario = create_ramp_scenario(40, 3.5, is_feeder_limit)
    dryer = create_site("dryer", create_load(1, "heat", "heat"), heat=(500, 0))
    scenario.forecast.columns["heat"] = np.where(np.arange(3 * HORIZON) % HORIZON == 50, 304.0, 200.0)
    district = InProcessDistrict(replace(scenario, sites=(*scenario.sites, dryer, create_boiler_site(300))))
    for minute in (-10, 1, 16):
        district.run_until(minute)
        plan = district.state.schedule.plan
        assert plan.prices[HEAT].max() == district.state.roster.parameters.infeasible_price
        assert plan.is_certified
