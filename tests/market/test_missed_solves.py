"""A solve that failed or ended without a site is repeated when that site returns."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import FailureCause, Trigger
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent, SiteSlow
from gridquorum.site.specification import ConnectionLimits, CurtailableLoad, Generator, Storage
from tests.market.limited_district import (
    FLEXIBLE_SITE,
    LIMIT_KINDS,
    LIMIT_KW,
    create_limited_scenario,
    get_planned_flows_kw,
)
from tests.market.plant_district import (
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
)
from tests.market.trades import assert_same_trades

GRID, WORKS = range(2)
PROCESS = CurtailableLoad("electricity", 1.0, 600, 0.0, cost_per_kwh=0.6)
OUTAGE = DeviceOutage(sites=("works",), device_type="generator", at_minute=2)


def start_engine_district(*events, min_fraction=0.0):
    """No reading arrives after the first, so no drift opens a solve."""
    line = CurtailableLoad("electricity", 1.0, 500, min_fraction, cost_per_kwh=2)
    engine = Generator(market="electricity", max_kw=400, cost_per_kwh=0.05)
    sites = (
        create_grid_site(1500, 0),
        create_site("works", create_load(100), line, engine, electricity=(1500, 0)),
    )
    district = start_district(sites, events)
    district.physics.advance = lambda _: []
    return district


def run_in_seconds(district, first_minute, last_minute):
    for time_s in range(60 * first_minute, 60 * last_minute, 5):
        district.run_until(time_s / 60)


def check_grid_covers_outage(district):
    assert (district.solve_ends[-1].trigger, district.solve_ends[-1].failure) == (Trigger.REQUEST, None)
    assert district.state.schedule.plan.power_w[GRID, ELECTRICITY] == pytest.approx(-600_000, abs=1000)
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, rel=0.05)
    assert district.state.missed_solve is None


@pytest.mark.usefixtures("disable_grid_offer")
def test_solve_that_failed_without_a_site_is_repeated_and_costs_nothing():
    silence = SiteSilent(sites=("grid",), at_minute=1, duration_minutes=2)
    district = start_engine_district(OUTAGE, silence, min_fraction=1.0)
    run_in_seconds(district, 1, 3)
    assert [failure.cause for failure in list_final_failures(district)] == [FailureCause.INFEASIBLE]
    assert len(district.state.credit.claims) == 1
    run_in_seconds(district, 3, 4)
    check_grid_covers_outage(district)
    assert district.state.credit.claims == ()


def test_solve_that_discarded_an_outdated_bid_is_repeated():
    district = start_engine_district(
        OUTAGE, SiteSilent(sites=("grid",), at_solve=3, at_round=2, duration_seconds=30)
    )
    run_in_seconds(district, 1, 2)
    district.run_until(2.2)
    assert district.state.schedule.plan.rounds[GRID] == 0
    run_in_seconds(district, 2, 4)
    check_grid_covers_outage(district)


@pytest.mark.parametrize(
    "event",
    [
        SiteSilent(sites=("grid",), at_solve=3, at_round=2, duration_seconds=8),
        SiteSilent(sites=("grid",), at_minute=1.9, duration_seconds=15),
        SiteSlow(sites=("grid",), at_minute=1, delay_ms=3000),
    ],
    ids=["leaves in round 2", "is absent at first", "is slower than the grace period"],
)
@pytest.mark.parametrize("min_fraction", [0.0, 1.0])
@pytest.mark.usefixtures("vary_grid_offer")
def test_nothing_is_traded_without_a_large_supplier_that_returns_within_seconds(event, min_fraction):
    district, punctual = (
        start_engine_district(OUTAGE, *events, min_fraction=min_fraction) for events in ([event], [])
    )
    district.run_until(2)
    district.solve_ends.clear()
    for item in (district, punctual):
        item.run_until(3)
    assert len(district.solve_ends) <= 2 and list_final_failures(district) == []
    check_grid_covers_outage(district)
    assert_same_trades(district, punctual)


def test_slow_site_that_was_silent_in_the_last_solve_is_awaited_after_its_request(monkeypatch):
    monkeypatch.setattr(in_process, "ROUND_MS", 25)
    silence = SiteSilent(sites=("grid",), at_minute=1, duration_minutes=2)
    district = start_engine_district(OUTAGE, silence, SiteSlow(sites=("grid",), at_minute=1, delay_ms=1000))
    run_in_seconds(district, 1, 5)
    check_grid_covers_outage(district)


def test_solve_without_any_bid_ends_early_and_is_repeated_with_every_site():
    silences = [SiteSilent(sites=(site,), at_minute=14, duration_seconds=120) for site in ("grid", "works")]
    district = start_engine_district(*silences)
    district.run_until(15.1)
    assert district.time_ms % 60_000 < 30_000
    assert [failure.cause for failure in list_final_failures(district)] == [FailureCause.TIMEOUT]
    assert district.state.is_site_expected.all()
    run_in_seconds(district, 15, 17)
    assert district.state.schedule.plan.first_interval == district.state.rolled_interval


def start_congested_district(kind, silence, rise_kw=5.0, neighbour_devices=(), device=PROCESS, columns=()):
    """The flexible site takes what the plant leaves of the limit. The plant's load rises on the next day."""
    scenario = create_limited_scenario(kind, [device], events=silence)
    scenario.forecast.columns.update(columns)
    scenario.forecast.columns["load"] = np.where(np.arange(3 * HORIZON) <= HORIZON, 500.0, 500.0 + rise_kw)
    plant = replace(scenario.sites[0], devices=(create_load(1, profile="load"), *neighbour_devices))
    return in_process.InProcessDistrict(replace(scenario, sites=(plant, *scenario.sites[1:])))


@pytest.mark.parametrize("is_silent", [False, True])
def test_silent_member_on_a_congested_feeder_fails_no_roll(is_silent):
    district = start_congested_district("feeder", (SiteSilent(sites=("flexible",), at_minute=5),) * is_silent)
    district.run_until(32)
    assert list_final_failures(district) == []


@pytest.mark.parametrize("devices", [(), (Storage("electricity", 5, 100, 2),)], ids=["rigid", "store"])
@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("rise_kw", [9.5, 60])
def test_fallback_is_cut_only_by_the_overload_and_only_until_its_site_returns(kind, devices, rise_kw):
    silence = SiteSilent(sites=("flexible",), at_minute=5, duration_minutes=60)
    district = start_congested_district(kind, (silence,), rise_kw, devices)
    for minute in (16, 31, 46, 61):
        district.run_until(minute)
        plan = district.state.schedule.plan
        is_risen = np.arange(HORIZON) >= HORIZON - minute // 15
        row_kw = plan.power_w[FLEXIBLE_SITE, 0] / 1000
        assert row_kw[~is_risen] == pytest.approx(500, abs=25)
        assert (row_kw[is_risen] > 480 - rise_kw).all()
        assert get_planned_flows_kw(district).max() <= LIMIT_KW + 10 * (kind == "grid")
        is_cut = np.zeros(HORIZON, np.bool_) if plan.is_cut is None else plan.is_cut[FLEXIBLE_SITE, 0]
        # A store can cover the first intervals of a small rise.
        assert not is_cut[~is_risen].any() and (is_cut[is_risen].all() or (devices and rise_kw < 20))
        assert max(np.abs(prices).max() for _, prices in (*plan.premiums, (0, plan.prices))) < PRICE_SCALE
    district.run_until(66)
    assert district.state.schedule.plan.is_cut is None
    assert list_final_failures(district) == []


def test_silent_generator_that_a_feeder_needs_stops_the_planning_until_it_returns():
    """The next day needs 160 kW of it. The ledger is the same whether it has 150 or 400 kW."""
    silence, roots = SiteSilent(sites=("flexible",), at_minute=5, duration_minutes=15), set()
    for later_kw in (150, 400):
        generator = Generator("electricity", "capacity", 0.6)
        capacity_kw = np.where(np.arange(3 * HORIZON) <= HORIZON, 400.0, later_kw)
        district = start_congested_district(
            "feeder", (silence,), 60, [create_load(600)], generator, {"capacity": capacity_kw}
        )
        district.run_until(16)
        roots.add(district.state.root)
        assert [failure.feeder_name for failure in list_final_failures(district)] == ["feeder"]
    assert len(roots) == 1
    district.run_until(21)
    assert len(list_final_failures(district)) == 1
    assert district.state.schedule.plan.first_interval == district.state.rolled_interval


@pytest.mark.parametrize("round_number", [3, 4, 5])
def test_grid_connection_that_falls_silent_again_in_the_repeat_leaves_no_stale_bid(round_number):
    district = start_engine_district(
        OUTAGE,
        SiteSilent(("grid",), at_solve=3, at_round=2, duration_seconds=3),
        SiteSilent(("grid",), at_solve=4, at_round=round_number, duration_seconds=30),
    )
    district.run_until(2.2)
    assert district.state.schedule.plan.solve == 4
    check_grid_covers_outage(district)


@pytest.mark.parametrize("round_number", [2, 3, 4])
def test_grid_connection_that_falls_silent_in_a_correction_leaves_no_stale_bid(round_number):
    sites = (
        create_grid_site(1000, 0),
        create_site("works", create_load(300), PROCESS, electricity=(2500, 0)),
        create_site("standby", Generator("electricity", 600, 0.4), electricity=(0, 600)),
    )
    events = (
        LoadStep(("works",), "electricity", 400, at_minute=2),
        SiteSilent(("grid",), at_solve=3, at_round=round_number, duration_seconds=30),
    )
    plans = {}

    def record_plan(_, transition):
        if schedule := transition.state.schedule:
            plans[schedule.plan.solve] = schedule.plan

    run_in_seconds(start_district(sites, events, on_block=record_plan), 2, 3)
    assert plans[3].correction is not None
    assert plans[3].prices[ELECTRICITY, 1:] / PRICE_SCALE == pytest.approx(0.2, rel=0.05)


def run_slow_outage(monkeypatch, grid, silent_site, round_ms, round_number):
    """Return the district after an outage in whose solve `silent_site` stops answering."""
    line = CurtailableLoad("electricity", 1.0, 500, 0, cost_per_kwh=2)
    engine = Generator("electricity", 400, 0.05)
    sites = (
        grid,
        create_site("works", create_load(100), line, engine, electricity=(1500, 0)),
        create_site("standby", Generator("electricity", 900, 0.4), electricity=(0, 900)),
    )
    silence = SiteSilent((silent_site,), at_solve=3, at_round=round_number, duration_seconds=90)
    district = start_district(sites, (OUTAGE, silence))
    district.physics.advance = lambda _: []
    district.run_until(1)
    monkeypatch.setattr(in_process, "ROUND_MS", round_ms)
    district.run_until(2.01)
    return district


@pytest.mark.parametrize(("round_ms", "round_number"), [(1000, 2), (1200, 2), (1500, 2), (700, 3)])
def test_grid_connection_that_falls_silent_in_a_slow_solve_leaves_no_stale_bid(
    monkeypatch, round_ms, round_number
):
    plan = run_slow_outage(
        monkeypatch, create_grid_site(1500, 0), "grid", round_ms, round_number
    ).state.schedule.plan
    assert plan.power_w[GRID, ELECTRICITY] == pytest.approx(-600_000, abs=3000)
    assert plan.prices[ELECTRICITY] / PRICE_SCALE == pytest.approx(0.2, rel=0.05)


def test_first_silence_of_a_grid_connection_keeps_the_supply_of_its_own_generator(monkeypatch):
    grid = create_grid_site(550, 0, Generator("electricity", 300, 0.3))
    grid = replace(grid, electricity=ConnectionLimits(0, 1000))
    plan = run_slow_outage(monkeypatch, grid, "grid", 1000, 8).state.schedule.plan
    assert (plan.power_w[GRID, ELECTRICITY] < -570_000).all()


def test_supplier_that_falls_silent_in_a_slow_solve_trades_at_the_cost_of_its_row(monkeypatch):
    """Its agent is down for 90 s, in which no plan is certified."""
    district = run_slow_outage(monkeypatch, create_grid_site(100, 0), "standby", 1000, 4)
    for minute in (2.5, 3, 3.4):
        assert not district.state.schedule.plan.is_certified
        district.run_until(minute)
    district.run_until(10)
    plan = district.state.schedule.plan
    assert plan.is_certified and (plan.power_w[2, ELECTRICITY] < -10_000).all()
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.4, abs=0.02)
    monkeypatch.undo()
    punctual = run_slow_outage(monkeypatch, create_grid_site(100, 0), "standby", in_process.ROUND_MS, 10**6)
    punctual.run_until(10)
    assert_same_trades(district, punctual)
