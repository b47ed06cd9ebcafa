"""Corrections of the grid's limit after its agent's return, and where that limit is out of reach."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import PRICE_SCALE
from gridquorum.simulation.events import SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.site.specification import ConnectionLimits, FixedLoad, Generator
from tests.market.limited_district import (
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    create_limited_scenario,
    list_imports_kw,
    start_district,
)
from tests.market.test_correction_bills import create_step_scenario
from tests.market.test_correction_retries import PROCESS, run_step
from tests.market.test_corrections import create_step, list_corrections, restart_agent, run_until

OWN_DEVICES = {
    "none": (),
    "load": (FixedLoad(market="electricity", profile=1.0, scale_kw=20),),
    "generator": (Generator("electricity", 50, 0.4),),
}
# The grid's agent is silent from minute 16.5 to 18, and the last step follows its return.
EARLIER_STEPS = {
    "raised row": (create_step(300, 17, 30),),
    "shift": (create_step(150, 5, 14), create_step(300, 17, 30)),
    "negative shift": (create_step(-150, 5, 14), create_step(300, 17, 30)),
    "own correction first": (create_step(300, 15.5, 30), create_step(60, 17, 30)),
}


@pytest.mark.parametrize("steps", EARLIER_STEPS)
@pytest.mark.parametrize(
    ("devices", "is_restarted"), [("none", False), ("load", False), ("load", True), ("generator", True)]
)
def test_returned_grid_agent_keeps_the_limit_after_its_offer_has_changed_its_row(
    devices, steps, is_restarted
):
    silence = SiteSilent(sites=("grid",), at_minute=16.5, duration_minutes=1.5)
    events = (silence, *EARLIER_STEPS[steps], create_step(200, 19, 30))
    scenario = create_limited_scenario("grid", (PROCESS,), plant_kw=400, events=events)
    grid = scenario.sites[GRID]
    grid = replace(
        grid, electricity=ConnectionLimits(2000, 2000), devices=(*grid.devices, *OWN_DEVICES[devices])
    )
    district = run_step(replace(scenario, sites=(*scenario.sites[:GRID], grid)), 15.5, 17)
    run_until(district, 18.5)
    if is_restarted:
        restart_agent(district, GRID, district.agents[GRID].controller.update_record())
    run_until(district, 20)
    # The generator starts in the first correction that its agent answers.
    start_minute = 15.5 if steps == "own correction first" else 19
    own_kw = {"none": 0, "load": 20, "generator": -50 * (30 - start_minute) / 15}[devices]
    import_kw = list_imports_kw(run_until(district, 31, spacing_s=30))[1] + own_kw
    # The shift repays 10 kW within the contract.
    assert 0.99 * LIMIT_KW - 10 * (steps == "shift") < import_kw <= LIMIT_KW


def test_grid_limit_out_of_reach_is_given_up_beside_a_given_up_feeder():
    scenario = replace(create_step_scenario(610, 30), events=(create_step(500, 16, 30),))
    ends = list_corrections(run_step(scenario, 16, 18))
    assert any(end.failure and end.failure.feeder is None and not end.is_retried for end in ends)


def test_feeder_at_its_limit_gets_no_scarcity_price_in_a_correction_of_the_grid():
    """The rigid feeder is given up, so its rows stay at its limit."""
    premiums = []

    def record_premiums(_, transition):
        if schedule := transition.state.schedule:
            premiums.extend(item.max() / PRICE_SCALE for _, item in schedule.plan.premiums)

    district = InProcessDistrict(create_step_scenario(610, 30), on_block=record_premiums)
    district.run_until(15.9)
    run_until(district, 17)
    assert max(premiums, default=0) < 1


def test_load_within_the_slack_of_its_feeder_s_limit_gets_no_scarcity_price():
    district = InProcessDistrict(create_limited_scenario("feeder", (), plant_kw=LIMIT_KW - 0.2))
    district.run_until(1)
    assert district.state.schedule.plan.premiums == ()


@pytest.mark.parametrize("step_kw", [396, 400, 404, 408, 412])
def test_correction_that_lacks_less_than_the_tolerance_publishes_no_scarcity_price(step_kw):
    """The process can shed 390 kW, and the plan leaves 10 kW."""
    prices = []

    def record_price(_, transition):
        if schedule := transition.state.schedule:
            prices.append(schedule.plan.prices.max() / PRICE_SCALE)

    district = start_district("grid", (PROCESS,), events=(create_step(step_kw),), on_block=record_price)
    district.run_until(19.9)
    run_until(run_until(district, 21), 31, spacing_s=30)
    assert max(prices) < 1
    assert list_imports_kw(district)[1] <= LIMIT_KW + max(step_kw - 395, 0) * 2 / 3


def test_small_excess_is_corrected_although_the_guard_is_out_of_reach():
    process, step = replace(PROCESS, scale_kw=3), create_step(4, 15.5)
    district = run_step(create_limited_scenario("grid", (process,), plant_kw=994.5, events=(step,)), 15.5, 31)
    assert list_imports_kw(district)[1] <= LIMIT_KW


def test_correction_without_any_relief_publishes_no_scarcity_price():
    """Both limits are out of reach, so the retries halve the share until it is within the tolerance."""
    events = create_step(179, 7.1), create_step(77, 7.5)
    scenario = create_limited_scenario("feeder", (), plant_kw=928, events=events)
    scenario.forecast.columns["contract"][:] = 950
    district = run_step(scenario, 7.1, 9)
    assert district.state.settlement.positions[scenario.start_interval].power_w[0, 0] <= 950_000


def run_late_step(kind, step_kw, remaining_s, devices=(PROCESS,)):
    """Return the interval's mean flow and the highest published price. The process can shed 390 kW."""
    prices = []

    def record_prices(_, transition):
        if schedule := transition.state.schedule:
            plan = schedule.plan
            prices.extend((plan.prices + item).max() for item in (0, *dict(plan.premiums).values()))

    step = create_step(step_kw, 30 - remaining_s / 60)
    district = start_district(kind, devices, events=(step,), on_block=record_prices)
    district.run_until(28.9)
    run_until(run_until(district, 30.2, spacing_s=1), 31.5, spacing_s=20)
    return list_imports_kw(district)[1], max(prices) / PRICE_SCALE


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize(("step_kw", "remaining_s"), [(700, 20), (700, 25), (1200, 18), (1200, 20)])
def test_retry_late_in_the_interval_uses_the_relief_that_is_left(kind, step_kw, remaining_s):
    flow_kw, price = run_late_step(kind, step_kw, remaining_s)
    # The plan leaves 10 kW. A reading and two attempts take 11 s.
    assert flow_kw < LIMIT_KW - 10 + (step_kw * remaining_s - 390 * (remaining_s - 11)) / 900
    assert price < 1


@pytest.mark.parametrize(
    ("kind", "step_kw", "remaining_s", "max_flow_kw"),
    [("grid", 1200, 14, 1007), ("grid", 900, 13, 1002), ("feeder", 900, 15, 1003)],
)
def test_short_correction_without_time_for_a_retry_publishes_no_scarcity_price(
    kind, step_kw, remaining_s, max_flow_kw
):
    flow_kw, price = run_late_step(kind, step_kw, remaining_s)
    assert flow_kw < max_flow_kw
    # The process is shed at a cost of 0.60.
    assert 0.59 < price < 1


def test_short_correction_pays_the_cost_of_expensive_relief():
    devices = replace(PROCESS, scale_kw=290), replace(PROCESS, scale_kw=100, cost_per_kwh=3)
    flow_kw, price = run_late_step("grid", 1200, 14, devices)
    assert flow_kw < 1007
    assert 2.99 < price < 6
