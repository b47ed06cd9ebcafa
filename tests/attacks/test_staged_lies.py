"""What a site gains by bidding otherwise in the firm stage than while it is relaxed."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve import publication
from gridquorum.protocol.encoding import decode_vector64, encode_power_vector, encode_vector64
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_SCALE
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import ConnectionLimits, Generator
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.test_money import HOSPITAL, PLANT, TARIFF, create_scenario
from tests.known_bugs import mark_known_bug

COST_PER_KWH = 0.25
ENGINE = Generator("electricity", 1000, COST_PER_KWH, min_on_kw=100)
RIVAL = replace(ENGINE, cost_per_kwh=0.28, start_cost=50)
LIES_BUG = "journal/bugs/bug-lies-between-stages.md"


def create_plant_scenario(*rival_devices):
    """The grid lacks 500 kW. The store sheds load at 3 per kWh."""
    scenario = create_scenario(1700, curtailment_cost=3.0)
    hospital, store, plant, grid = scenario.sites
    rivals = [replace(plant, id="rival", devices=rival_devices)] if rival_devices else []
    return replace(scenario, sites=(hospital, store, replace(plant, devices=(ENGINE,)), grid, *rivals))


def lie_between_stages(agent, relaxed_markup, firm_markup):
    """Let `agent` answer as if electricity were that much cheaper. It stays relaxed for as long as it may."""
    answer_request = agent.answer_request

    def answer_falsely(header, request):
        is_relaxed = request.stage is not None and request.stage.kind != StageKind.FIRM
        premiums = request.decode_prices(header.outcome) - decode_vector64(header.outcome.prices)
        premiums[ELECTRICITY] -= round((relaxed_markup if is_relaxed else firm_markup) * PRICE_SCALE)
        entries = answer_request(header, replace(request, premiums=encode_vector64(premiums)))
        return [agent.sign_payload(replace(entry.payload, is_relaxed=is_relaxed)) for entry in entries]

    agent.answer_request = answer_falsely


def run_supplier(scenario, markup):
    """Return the plant's profit from the trades of the first hour's solves, and the highest price."""
    district = ObservedDistrict(scenario)
    lie_between_stages(district.agents[PLANT], 0.0, markup)
    district.run_until(46)
    assert [record.failure for record in district.solves] == [None] * 5 and not district.flags
    prices = district.list_prices()
    costs = {interval: np.array([COST_PER_KWH, 0]) for interval in prices}
    return district.compute_wealth(costs)[PLANT], max(item[ELECTRICITY] for item in prices.values())


def test_supplier_that_raises_its_firm_price_gets_at_most_the_cap(monkeypatch):
    scenario = create_plant_scenario()
    profit, price = run_supplier(scenario, 2.0)
    monkeypatch.setattr(publication, "cap_prices", lambda _topology, _settlement, plan: plan)
    uncapped_profit, uncapped_price = run_supplier(scenario, 2.0)
    assert price == pytest.approx(2 * COST_PER_KWH + 0.1, rel=0.05)
    assert uncapped_price == pytest.approx(COST_PER_KWH + 2, rel=0.05)
    assert profit < uncapped_profit / 2


def test_repair_starts_the_rival_that_the_relaxed_bids_have_kept_off():
    scenario = create_plant_scenario(RIVAL)
    profit, price = run_supplier(scenario, 2.0)
    assert price < 0.3 and profit < run_supplier(scenario, 0.0)[0]


def test_one_site_cannot_cap_its_buy_back_by_a_false_relaxed_bid():
    """The district has no switchable device. The plant hides its outage from the relaxed stage."""
    district = ObservedDistrict(create_scenario(2100, curtailment_cost=1.0))
    district.run_until(1)
    lie_between_stages(district.agents[PLANT], 0.0, 100.0)
    district.run_until(16)
    plan = district.state.schedule.plan
    assert plan.relaxation is not None and not plan.power_w[PLANT].any()
    assert plan.prices[ELECTRICITY, :-1] / PRICE_SCALE == pytest.approx(1.0, rel=0.05)


@mark_known_bug(LIES_BUG)
def test_markup_within_the_band_earns_nothing():
    _, price = run_supplier(create_plant_scenario(RIVAL), 0.3)
    assert price < 0.3


@pytest.mark.parametrize(
    ("engine_kw", "hidden_kw"), [(20, 2000), pytest.param(1000, 300, marks=mark_known_bug(LIES_BUG))]
)
def test_buyer_that_hides_its_demand_from_the_relaxed_stage_pays_the_scarce_price(engine_kw, hidden_kw):
    """An honest engine runs too, but the store must shed load."""
    scenario = create_scenario(2100 - engine_kw, curtailment_cost=1.0)
    hospital, store, plant, grid = scenario.sites
    engine = replace(ENGINE, max_kw=engine_kw, min_on_kw=10)
    district = ObservedDistrict(
        replace(scenario, sites=(hospital, store, replace(plant, devices=(engine,)), grid))
    )
    agent = district.agents[HOSPITAL]
    answer_request = agent.answer_request

    def hide_demand(header, request):
        entries = answer_request(header, request)
        if request.stage is None or request.stage.kind == StageKind.FIRM:
            return entries
        power_w = encode_power_vector(np.outer((2000 - hidden_kw, 0), np.full(HORIZON, 1000)))
        return [
            agent.sign_payload(replace(item.payload, power_w=power_w, is_relaxed=True)) for item in entries
        ]

    agent.answer_request = hide_demand
    district.run_until(1)
    plan = district.state.schedule.plan
    assert plan.relaxation.prices[ELECTRICITY].max() < 0.3 * PRICE_SCALE
    assert plan.prices[ELECTRICITY] / PRICE_SCALE == pytest.approx(1.0, rel=0.05)


def test_cap_reaches_the_utilitys_tariff():
    """The engine's relaxed bids are cheap and cover the whole load, so the grid is never marginal in them."""
    hospital, store, plant, grid = (scenario := create_scenario()).sites
    plant = replace(plant, devices=(replace(ENGINE, max_kw=3000),), electricity=ConnectionLimits(0, 3000))
    grid = replace(grid, devices=(replace(grid.devices[0], import_price="price"),))
    scenario.forecast.columns["price"] = np.where(np.arange(3 * HORIZON) == 10, 0.9, 0.26)
    district = ObservedDistrict(replace(scenario, sites=(hospital, store, plant, grid)))
    lie_between_stages(district.agents[PLANT], 0.0, 2.0)
    district.run_until(-1)
    plan = district.state.schedule.plan
    assert plan.relaxation.prices[ELECTRICITY, 10] / PRICE_SCALE == pytest.approx(COST_PER_KWH, rel=0.2)
    assert plan.prices[ELECTRICITY, 10] / PRICE_SCALE == pytest.approx(0.9, rel=0.02)


def test_cap_does_not_fall_below_a_traded_price():
    """The plant sells a day at 0.95, and then lowers its relaxed bids alone."""
    district = ObservedDistrict(create_plant_scenario())
    agent = district.agents[PLANT]
    lie_between_stages(agent, 0.7, 0.7)
    district.run_until(44)
    del agent.answer_request
    lie_between_stages(agent, 0.0, 0.7)
    district.run_until(46)
    prices = district.state.schedule.plan.prices[ELECTRICITY] / PRICE_SCALE
    assert prices[:-1] == pytest.approx(0.95, rel=0.02) and prices[-1] < 0.85


def test_cap_behind_a_congested_feeder_follows_that_feeders_relaxed_price():
    scenario = create_plant_scenario()
    *sites, grid = scenario.sites
    limits = FeederSpecification("f", FlowLimits(1200, 1200))
    plant = replace(
        sites[PLANT], devices=(replace(ENGINE, max_kw=1100),), electricity=ConnectionLimits(0, 1100)
    )
    district = ObservedDistrict(replace(scenario, sites=(*sites[:PLANT], plant, grid), feeders=(limits,)))
    lie_between_stages(district.agents[PLANT], 0.0, 2.0)
    district.run_until(-1)
    plan = district.state.schedule.plan
    ((_, premiums),) = plan.premiums
    assert plan.prices[ELECTRICITY] / PRICE_SCALE == pytest.approx(TARIFF, rel=0.02)
    assert premiums[ELECTRICITY] / PRICE_SCALE == pytest.approx(2 * COST_PER_KWH + 0.1 - TARIFF, rel=0.1)
