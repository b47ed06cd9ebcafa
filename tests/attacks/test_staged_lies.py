"""What a site gains by bidding otherwise in the firm stage than while it is relaxed."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve import publication
from gridquorum.protocol.encoding import encode_vector64
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.site.specification import Generator
from tests.attacks.attack_run import ObservedDistrict
from tests.attacks.test_money import PLANT, create_scenario

COST_PER_KWH = 0.25
ENGINE = Generator("electricity", 1000, COST_PER_KWH, min_on_kw=100)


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
        premiums = np.zeros(VECTOR_SHAPE, np.int64)
        premiums[ELECTRICITY] = -round((relaxed_markup if is_relaxed else firm_markup) * PRICE_SCALE)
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
    scenario = create_plant_scenario(replace(ENGINE, cost_per_kwh=0.28, start_cost=50))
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
