"""Drift is repaid over the next intervals, unless that would stop a plan or make power scarce."""

import pytest
from pytest import approx

from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY, HEAT
from gridquorum.simulation.events import LoadStep, SiteSlow
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_site,
)


@pytest.mark.parametrize("delta_kw", [200, -200], ids=["excess", "shortfall"])
def test_drift_is_repaid(start_district, delta_kw):
    works = create_site("works", create_load(1000), create_flexible_load(300, 0.2, quadratic_cost=1e-4))
    engine = create_site("engine", create_generator(400, 0.18, quadratic_cost=1e-4))
    district = start_district(create_grid(3000), works, engine)
    district.run_until(5)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=delta_kw, duration_minutes=6)
    first_solve = district.run_until(16)[0]
    assert first_solve.trigger == Trigger.DRIFT
    assert first_solve.end_minute < 6
    district.run_until(150)
    account = district.outcome.drift[ELECTRICITY].convert_to_kwh()
    assert account["drift_kwh"] == approx(delta_kw / 10, rel=0.05)
    assert account["repaid_kwh"] == approx(delta_kw / 10, rel=0.1)
    assert account["grid_repaid_kwh"] == approx(delta_kw / 10, rel=0.15)


def start_heat_district(start_district, *boilers):
    """The first boiler has 3 kW to spare."""
    works = create_site("works", create_load(200), create_load(1000, market="heat"))
    boiler = create_site("boiler", create_generator(1003, 0.07, "heat"), *boilers)
    district = start_district(create_grid(500), works, boiler)
    district.run_until(1)
    return district


def assert_heat_has_no_shift(district):
    assert district.list_failures() == []
    assert district.schedule.shift_kw[HEAT] == approx(0, abs=10)
    assert district.schedule.prices[HEAT].max() < 1
    assert district.schedule.prices[ELECTRICITY] == approx(IMPORT_PRICE, abs=0.02)
    assert district.outcome.drift[HEAT].drift_qwh > 0


def test_shift_that_no_site_can_follow_is_dropped(start_district):
    district = start_heat_district(start_district)
    district.start_event(LoadStep, "works", market="heat", delta_kw=300, duration_minutes=10)
    district.run_until(14)
    assert_heat_has_no_shift(district)


def test_shift_does_not_start_a_plant_at_a_scarcity_price(start_district):
    district = start_heat_district(start_district, create_generator(500, 3, "heat"))
    district.start_event(LoadStep, "works", market="heat", delta_kw=300, duration_minutes=10)
    district.run_until(14)
    assert_heat_has_no_shift(district)


def test_infeasible_shift_leaves_a_slow_site_time_to_answer(start_district):
    district = start_heat_district(start_district)
    district.start_event(SiteSlow, "grid", delay_ms=2800)
    district.start_event(LoadStep, "works", market="heat", delta_kw=300, duration_minutes=10)
    solves = district.run_until(3)
    assert solves[0].duration_s < 60
    assert district.schedule.held_sites == []
    assert_heat_has_no_shift(district)
