"""A starved agent runs in short bursts. It answers the newest round at once, so its bids are never late."""

import pytest

from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.market.plant_district import (
    create_grid_site,
    create_load,
    create_site,
    list_final_failures,
    start_district,
)
from tests.market.trades import assert_same_trades

STANDBY_COST = 0.4


@pytest.fixture(autouse=True)
def close_rounds_quickly(monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 25)


def replan_outage(site, standby_kw, pause_ms, run_ms, is_certified_only=False):
    """Stall the agent of `site` while an engine fails and returns. The standby plant is marginal throughout.

    Return the district, and the price of the 11th interval in each plan that is published meanwhile.
    """
    mill = CurtailableLoad(market="electricity", profile=1.0, scale_kw=1000, min_fraction=0.1, cost_per_kwh=1)
    engine = Generator(market="electricity", max_kw=500, cost_per_kwh=0.1)
    standby = Generator(
        market="electricity", max_kw=standby_kw, cost_per_kwh=STANDBY_COST, quadratic_cost=1e-5
    )
    sites = (
        create_grid_site(1900, 1500),
        create_site("factory", create_load(1500), engine, electricity=(3000, 500)),
        create_site("mill", mill, electricity=(3000, 200)),
        create_site("standby", standby, electricity=(10, standby_kw)),
    )
    prices = []

    def record_price(_, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plan = transition.state.schedule.plan
            if plan.is_certified or not is_certified_only:
                prices.append(plan.prices[ELECTRICITY, 10] / PRICE_SCALE)

    def delay_entry(entry, *_):
        remaining_ms = -(district.time_ms + 1) % (run_ms + pause_ms)
        return [(entry, remaining_ms + 1 if remaining_ms < pause_ms else 0)]

    outage = DeviceOutage(sites=("factory",), device_type="generator", at_minute=2, duration_minutes=1)
    district = start_district(sites, [outage], on_block=record_price)
    district.run_until(1)
    prices.clear()
    district.agents[[item.id for item in sites].index(site)].apply_faults = delay_entry
    district.run_until(3.5)
    return district, prices


@pytest.mark.parametrize("standby_kw", [700, 1400])
@pytest.mark.parametrize(("pause_ms", "run_ms"), [(1000, 100), (1000, 30), (1500, 100)])
def test_stalling_supplier_determines_the_prices(standby_kw, pause_ms, run_ms):
    """The plant of 700 kW is too small for the retry of a lost supplier."""
    district, prices = replan_outage("standby", standby_kw, pause_ms, run_ms)
    assert list_final_failures(district) == []
    assert len(prices) >= 2
    assert prices == pytest.approx([STANDBY_COST] * len(prices), abs=0.03)


@pytest.mark.parametrize("pause_ms", [2500, 4000])
def test_supplier_that_stalls_beyond_the_grace_period_causes_no_wrong_certificate_or_trade(pause_ms):
    district, prices = replan_outage("standby", 700, pause_ms, 100, is_certified_only=True)
    punctual, _ = replan_outage("standby", 700, 0, 100)
    for item in (district, punctual):
        item.run_until(10)
    assert prices and prices == pytest.approx([STANDBY_COST] * len(prices), abs=0.03)
    assert_same_trades(district, punctual)


@pytest.mark.parametrize("site", ["grid", "mill", "standby"])
@pytest.mark.parametrize("pause_ms", [200, 1900, 4900])
def test_site_that_answers_one_round_per_pause_fails_no_solve(site, pause_ms):
    district, prices = replan_outage(site, 1400, pause_ms, 25)
    assert list_final_failures(district) == []
    assert len(prices) >= 2
    assert not district.flags
