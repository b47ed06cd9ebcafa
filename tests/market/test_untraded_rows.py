"""A held site's row gives way where no schedule has covered it, before a plan fails or a bid is refused."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve.admission import BidTable
from gridquorum.protocol.units import HEAT, HORIZON, MARKETS, PRICE_SCALE
from gridquorum.simulation.events import SiteAttack, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.market.metered_district import create_scenario
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    list_final_failures,
)

WORKS, HELD_SITE = range(2)
FAULTS = {
    "silent": SiteSilent(("held",), at_minute=5),
    "stale": SiteAttack(("held",), "replay", at_minute=5),
    "quarantined": SiteAttack(("held",), "equivocate", at_minute=5, duration_minutes=12),
    "excluded": SiteAttack(("held",), "out_of_bounds", at_minute=5),
}


def create_held_scenario(kind, market, events, loads_kw):
    """`loads_kw` has the fixed load of the works: today, and in the intervals that enter the horizon."""
    works = create_site("works", create_load(1, market, "load"), **{market: (400, 0)})
    load = CurtailableLoad(market, 1.0, 200, 0.0, cost_per_kwh=0.5)
    held, feeders = create_site("held", load, **{market: (200, 0)}), ()
    supplier_kw = 400 if kind == "shortage" else 600
    supplier = create_site("supplier", Generator(market, supplier_kw, 0.09), **{market: (0, 600)})
    if kind == "surplus":
        held = create_site("held", Generator(market, 400, 0.05), **{market: (0, 400)})
    elif kind == "feeder":
        key = "feeder" if market == "electricity" else "heat_feeder"
        works, held = (replace(site, **{key: "north"}) for site in (works, held))
        feeders = (FeederSpecification("north", **{market: FlowLimits(400, 0)}),)
    sites = works, held, supplier, create_grid_site(1, 0)
    scenario = replace(create_scenario([1]), sites=sites, feeders=feeders, events=tuple(events))
    is_changed = np.arange(3 * HORIZON) > HORIZON
    scenario.forecast.columns["load"] = np.where(is_changed, *np.array(loads_kw[::-1], float))
    return scenario


def start_district(*arguments):
    return InProcessDistrict(create_held_scenario(*arguments))


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("market", MARKETS)
@pytest.mark.parametrize(
    ("kind", "loads_kw"), [("feeder", (100, 300)), ("shortage", (100, 300)), ("surplus", (300, 200))]
)
def test_untraded_row_neither_fails_a_roll_nor_displaces_a_bid(kind, loads_kw, market, fault):
    district, index = start_district(kind, market, [FAULTS[fault]], loads_kw), MARKETS.index(market)
    district.run_until(47)
    plan = district.state.schedule.plan
    assert list_final_failures(district) == []
    assert plan.first_interval == district.state.rolled_interval
    assert plan.power_w[WORKS, index, -3:] == pytest.approx(1000 * loads_kw[1], abs=2)
    cut_kw = np.abs(plan.power_w[HELD_SITE, index, -4] - plan.power_w[HELD_SITE, index, -3:]) / 1000
    assert cut_kw == pytest.approx(100, abs=1.5)  # The grid supplies 1 kW.
    if fault != "stale" or not plan.rounds[HELD_SITE]:
        cut_indexes = np.argwhere(plan.is_cut[HELD_SITE]).tolist()
        assert cut_indexes == [[index, HORIZON + item] for item in (-3, -2, -1)]
    assert np.abs(plan.prices[index]).max() < PRICE_SCALE


@pytest.mark.parametrize("fault", FAULTS)
def test_failure_names_the_site_whose_traded_row_causes_it(fault):
    district = start_district("surplus", "heat", [FAULTS[fault]], (300, 300))
    district.run_until(14)
    forecast = copy.deepcopy(district.agents[WORKS].planner.forecast)
    forecast.columns["load"][:] = 200
    district.agents[WORKS].controller.set_forecast(forecast, is_material=True)
    district.run_until(32)
    failures = list_final_failures(district)
    assert failures and all(HELD_SITE in failure.sites for failure in failures)


def test_refused_excess_leaves_no_cut():
    events = FAULTS["silent"], SiteAttack(("works",), "always_maximum", at_minute=5)
    district = start_district("feeder", "electricity", events, (100, 100))
    district.run_until(16)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[HELD_SITE, 0] == pytest.approx(200_000, abs=2)


def test_contradicting_site_is_held_without_refusing_the_bid_that_a_cut_makes_room_for(monkeypatch):
    scenario = create_held_scenario("feeder", "electricity", [FAULTS["silent"]], (100, 300))
    liar = replace(scenario.sites[WORKS], id="liar", devices=(create_load(0.2, profile="load"),))
    district = InProcessDistrict(replace(scenario, sites=(*scenario.sites, liar)))
    district.run_until(14)
    monkeypatch.setattr(BidTable, "find_contradictions", lambda bids: np.arange(len(bids.held_w)) == 4)
    district.run_until(15.1)
    plan = district.state.schedule.plan
    assert (plan.rounds[4], plan.power_w[WORKS, 0, -1]) == (0, 300_000)


@pytest.mark.parametrize("load_kw", [260, 200, 50])
@pytest.mark.parametrize("kind", ["fixed", "curtailable", "backup"])
def test_cut_of_the_only_supplier_leaves_the_load_supplied(kind, load_kw):
    scenario = create_held_scenario("surplus", "heat", [FAULTS["silent"]], (300, load_kw))
    works, held, _, grid = scenario.sites
    if kind == "curtailable":
        works = replace(works, devices=(CurtailableLoad("heat", "load", 1, 0.0, cost_per_kwh=3.0),))
    backup_sites = [create_boiler_site(400, min_on_kw=150)] * (kind == "backup")
    district = InProcessDistrict(replace(scenario, sites=(works, held, *backup_sites, grid)))
    district.run_until(47)
    plan = district.state.schedule.plan
    assert list_final_failures(district) == []
    assert pytest.approx(1000 * load_kw * np.tile([1, -1], (3, 1)), abs=500) == plan.power_w[:2, HEAT, -3:].T
    assert np.abs(plan.prices[HEAT]).max() < PRICE_SCALE


def test_cut_for_a_feeder_keeps_the_export_limit_of_its_parent():
    scenario = create_held_scenario("feeder", "electricity", [FAULTS["silent"]], (100, 300))
    works, held, supplier, _ = scenario.sites
    engine = create_site("engine", Generator("electricity", "run", 0.05, min_kw="run"), electricity=(0, 600))
    scenario.forecast.columns["run"] = np.where(np.arange(3 * HORIZON) > HORIZON, 590.0, 300.0)
    feeders = (
        FeederSpecification("main", FlowLimits(1000, 200)),
        replace(scenario.feeders[0], parent="main"),
    )
    sites = works, held, replace(engine, feeder="main"), supplier, create_grid_site(1000, 1000)
    district = InProcessDistrict(replace(scenario, sites=sites, feeders=feeders))
    district.run_until(47)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[WORKS, 0, -3:] == pytest.approx(300_000, abs=2)


@pytest.mark.parametrize("fault", FAULTS)
@pytest.mark.parametrize("market", MARKETS)
@pytest.mark.parametrize(
    ("kind", "cost"), [("feeder", 8), ("feeder", 1.5), ("shortage", 8), ("shortage", 50)]
)
def test_untraded_row_sheds_no_load_at_a_scarcity_price(kind, cost, market, fault):
    scenario, index = create_held_scenario(kind, market, [FAULTS[fault]], (100, 300)), MARKETS.index(market)
    works = replace(scenario.sites[WORKS], devices=(CurtailableLoad(market, "load", 1, 0.0, cost),))
    district = InProcessDistrict(replace(scenario, sites=(works, *scenario.sites[1:])))
    district.run_until(47)
    power_w = district.state.schedule.plan.power_w[:, index, -3:]
    assert list_final_failures(district) == []
    assert power_w[WORKS] == pytest.approx(300_000, abs=500)
    assert power_w[HELD_SITE] == pytest.approx(100_000, abs=2000)


def test_untraded_row_stays_whole_at_a_high_tariff():
    scenario = create_held_scenario("tariff", "electricity", [FAULTS["silent"]], (100, 300))
    held = replace(scenario.sites[HELD_SITE], devices=(create_load(200),))
    sites = scenario.sites[WORKS], held, create_grid_site(1000, 0, import_price="tariff")
    scenario.forecast.columns["tariff"] = np.where(np.arange(3 * HORIZON) > HORIZON, 1.5, 0.2)
    district = InProcessDistrict(replace(scenario, sites=sites))
    district.run_until(47)
    assert (district.state.schedule.plan.power_w[HELD_SITE, 0] == 200_000).all()
