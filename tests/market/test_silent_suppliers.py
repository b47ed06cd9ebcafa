"""While the marginal supplier's agent is silent and no load changes, every roll is published."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import DeviceOutage, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad, FixedLoad, Generator, Pv
from tests.market.limited_district import GRID, create_limited_scenario
from tests.market.metered_district import create_scenario
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
    take_out_of_service,
)


def create_consumer(site_id, scale_kw, cost_per_kwh, *devices, market="electricity"):
    load = CurtailableLoad(market, 1.0, scale_kw, 0.3, cost_per_kwh=cost_per_kwh)
    return create_site(site_id, load, *devices, **{market: (1.5 * scale_kw, 0)})


@pytest.mark.parametrize("at_minute", [10, 70])
@pytest.mark.usefixtures("vary_grid_offer")
def test_silent_grid_connection_beside_a_full_feeder_fails_no_solve_and_keeps_its_price(at_minute):
    consumers = create_consumer("factory", 800, 0.5), create_consumer("office", 300, 0.9)
    scenario = replace(
        create_scenario([1]),
        sites=(create_grid_site(2000, 1000), *(replace(site, feeder="north") for site in consumers)),
        feeders=(FeederSpecification("north", FlowLimits(1000, 1000)),),
        events=(SiteSilent(sites=("grid",), at_minute=at_minute),),
    )
    district = InProcessDistrict(scenario)
    district.run_until(at_minute + 10)
    assert [end.failure for end in district.solve_ends if end.failure] == []
    assert (district.state.schedule.plan.rounds > 0).tolist() == [False, True, True]
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, rel=0.05)


@pytest.mark.parametrize(("market", "supplier"), [("electricity", "grid"), ("heat", "boiler")])
@pytest.mark.usefixtures("disable_grid_offer")
def test_fallback_after_an_outage_and_its_shift_balances_the_next_day(market, supplier):
    generator = Generator(market=market, max_kw=200, cost_per_kwh=0.01)
    sites = (
        create_grid_site(2000, 1000),
        create_boiler_site(2000),
        create_consumer("factory", 1100, 0.5, generator, market=market),
    )
    events = (
        DeviceOutage(("factory",), "generator", at_minute=32),
        SiteSilent(sites=(supplier,), at_minute=50),
    )
    district = start_district(sites, events)
    district.run_until(95)
    assert list_final_failures(district) == []


@pytest.mark.parametrize("load_kw", [30, 200])
def test_boilers_fallback_follows_a_load_change(load_kw):
    office, laundry = (
        create_site(site_id, FixedLoad("heat", 1.0, scale_kw), heat=(400, 0))
        for site_id, scale_kw in (("office", 300), ("laundry", load_kw))
    )
    events = (
        DeviceOutage(("laundry",), "fixed_load", at_minute=2),
        SiteSilent(sites=("boiler",), at_minute=20),
    )
    district = start_district(
        (create_grid_site(2000, 1000), create_boiler_site(2000), office, laundry), events
    )
    district.run_until(50)
    assert list_final_failures(district) == []


@pytest.mark.usefixtures("disable_grid_offer")
def test_grid_connections_fallback_follows_a_small_load_change():
    office = create_site("office", create_load(30), electricity=(60, 0))
    sites = create_grid_site(2000, 1000), create_consumer("factory", 800, 0.5), office
    events = DeviceOutage(("office",), "fixed_load", at_minute=2), SiteSilent(sites=("grid",), at_minute=20)
    district = start_district(sites, events)
    district.run_until(50)
    assert list_final_failures(district) == []


def list_failures_beside_shiftable_load(at_minute):
    events = (SiteSilent(sites=("grid",), at_minute=at_minute),)
    district = InProcessDistrict(create_limited_scenario("feeder", events=events))
    district.run_until(at_minute + 20)
    return list_final_failures(district)


@pytest.mark.parametrize("at_minute", [16, 76])
@pytest.mark.usefixtures("disable_grid_offer")
def test_held_grid_connections_residual_does_not_void_a_proof_of_infeasibility(at_minute):
    failures = list_failures_beside_shiftable_load(at_minute)
    assert FailureCause.UNCONVERGED not in [failure.cause for failure in failures]


@pytest.mark.parametrize("at_minute", [16, 76])
@pytest.mark.parametrize("has_outage", [False, True])
def test_silent_grid_connection_beside_a_shiftable_load_fails_no_roll(at_minute, has_outage):
    district = InProcessDistrict(
        create_stepped_scenario("two grids", SiteSilent(("grid",), at_minute=at_minute))
    )
    if has_outage:
        take_out_of_service(district, GRID, device_index=1)
    district.run_until(at_minute + 20)
    assert list_final_failures(district) == list_failures_beside_shiftable_load(at_minute) == []


@pytest.mark.parametrize("at_minute", [16, 76])
@pytest.mark.usefixtures("disable_grid_offer")
def test_silent_grid_connection_without_an_offer_fails_no_roll(at_minute):
    assert list_failures_beside_shiftable_load(at_minute) == []


def create_stepped_scenario(kind, *events):
    """The grid site has more than an import and an export price. The plant needs less on the next day."""
    scenario = create_limited_scenario("feeder", events=events)
    scenario.forecast.columns["load"] = np.repeat([600.0, 540.0, 540.0], 96)
    plant, depot, site = scenario.sites
    plant = replace(plant, devices=(create_load(1, profile="load"),))
    devices = {
        "two grids": replace(site.devices[0], max_import_kw=500, import_price=0.5),
        "reversed flow": Pv(profile=1.0, peak_kw=1500),
    }
    return replace(scenario, sites=(plant, depot, replace(site, devices=(*site.devices, devices[kind]))))


@pytest.mark.parametrize("kind", ["two grids", "reversed flow"])
def test_silent_grid_connection_with_further_devices_keeps_the_rolls_and_their_prices(kind):
    expected = InProcessDistrict(create_stepped_scenario(kind))
    district = InProcessDistrict(create_stepped_scenario(kind, SiteSilent(sites=("grid",), at_minute=16)))
    for item in (expected, district):
        item.run_until(76)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert get_prices(district)[ELECTRICITY] == pytest.approx(get_prices(expected)[ELECTRICITY], rel=0.05)


def test_silent_grid_connection_with_two_grids_sells_new_demand_at_the_dearer_one_s_price():
    cheap, dear = (create_grid_site(500, 0, import_price=price).devices[0] for price in (0.1, 0.3))
    works = create_site("works", create_load(700), Generator("electricity", 300, 0.01), electricity=(1000, 0))
    events = SiteSilent(sites=("grid",), at_minute=2), DeviceOutage(("works",), "generator", at_minute=14.9)
    district = start_district((create_site("grid", cheap, dear, electricity=(0, 1000)), works), events)
    district.run_until(16)
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.3, rel=0.05)
