"""A late supplier neither hides a silent one from the certificate, nor makes a feasible solve time out."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage, SiteSilent, SiteSlow
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import Generator
from tests.market.metered_district import create_scenario
from tests.market.plant_district import (
    DAY_COUNT,
    create_grid_site,
    create_load,
    create_site,
    list_final_failures,
    start_district,
)

ENGINE_OUTAGE = DeviceOutage(sites=("engine",), device_type="generator", at_minute=5)


@pytest.fixture(autouse=True)
def close_rounds_quickly(monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 25)


def create_supplier(site_id, max_kw, cost_per_kwh, quadratic_cost=1e-5, profile_kw=None):
    device = Generator("electricity", profile_kw or max_kw, cost_per_kwh, quadratic_cost=quadratic_cost)
    return create_site(site_id, device, electricity=(0, max_kw))


@pytest.mark.parametrize(
    ("is_needed", "standby_kw", "delay_ms"),
    [(np.arange(HORIZON) // 6 == 11, 500, 4500), (np.ones(HORIZON), 1000, 2100)],
    ids=["repeat", "correction"],
)
def test_no_provisional_plan_hides_the_price_that_a_silent_supplier_would_change(
    is_needed, standby_kw, delay_ms
):
    """Without the standby plant at 0.3, the diesel at 0.8 replaces the engine."""
    sites = (
        create_site("works", create_load(1, profile="works_kw"), electricity=(2500, 0)),
        create_supplier("engine", 500, 0.05, profile_kw="engine_kw"),
        create_supplier("slow-plant", 700, 0.1, 1e-4),
        create_supplier("standby", standby_kw, 0.3),
        create_supplier("diesel", 1000, 0.8),
        create_grid_site(1000, 0),
    )
    events = (
        SiteSlow(sites=("slow-plant",), at_minute=1, delay_ms=delay_ms),
        SiteSilent(sites=("standby",), at_minute=4, duration_minutes=4),
        ENGINE_OUTAGE,
    )
    max_prices = {True: [], False: []}

    def record_price(_, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plan = transition.state.schedule.plan
            max_prices[plan.is_certified].append(plan.prices[ELECTRICITY, 1:].max() / PRICE_SCALE)

    columns = {"works_kw": 1200 + 750 * is_needed, "engine_kw": 500 * is_needed}
    district = start_district(sites, events, columns, on_block=record_price)
    district.run_until(4)
    district.state = replace(district.state, slow_sites=(2,))
    district.run_until(10)
    assert max(max_prices[True]) < 0.4 < max(max_prices[False])
    assert district.state.schedule.plan.is_certified


@pytest.mark.parametrize("delay_ms", [1800, 3000])
def test_small_late_supplier_that_a_feeder_needs_makes_no_solve_time_out(delay_ms):
    feeder_sites = (
        create_site("shop", create_load(200, profile="day"), electricity=(400, 0)),
        create_supplier("engine", 100, 0.15, 0.05 / 100),
        create_supplier("standby", 120, 0.6, 0.05 / 120),
    )
    sites = (
        *(replace(site, feeder="north") for site in feeder_sites),
        create_site("works", create_load(1000, profile="day"), electricity=(2000, 0)),
        create_grid_site(2500, 300),
    )
    events = SiteSlow(sites=("standby",), at_minute=3, delay_ms=delay_ms), ENGINE_OUTAGE
    feeders = (FeederSpecification("north", FlowLimits(140, 200)),)
    scenario = replace(create_scenario([1]), sites=sites, events=events, feeders=feeders)
    scenario.forecast.columns["day"] = 0.85 + 0.3 * np.sin(np.arange(DAY_COUNT * HORIZON) * np.pi / 48)
    district = in_process.InProcessDistrict(scenario)
    district.run_until(7)
    assert FailureCause.TIMEOUT not in {failure.cause for failure in list_final_failures(district)}
    assert not district.state.schedule.plan.power_w[1, :, 1:].any(), "the failed engine is still scheduled"
