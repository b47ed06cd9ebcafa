"""A solve survives a halt of the ledger, an outage, and sites that are silent or slow."""

import pytest
from pytest import approx

from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import DeviceOutage, SiteSilent, SiteSlow
from gridquorum.site.specification import Storage
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_profile,
    create_site,
)


def start_engine_district(start_district):
    """If the engine fails, the grid is cheaper than shedding the line."""
    devices = create_load(100, "load"), create_flexible_load(500, 2), create_generator(400, 0.05)
    district = start_district(create_grid(1500), create_site("works", *devices), profiles={"load": [1]})
    district.run_until(2)
    return district


def assert_grid_replaces_engine(district):
    assert district.list_failures() == []
    assert district.schedule.power_kw["grid"][ELECTRICITY, 9:] == approx(-600, abs=2)
    assert district.schedule.prices[ELECTRICITY, 9:] == approx(IMPORT_PRICE, abs=0.01)


@pytest.mark.parametrize(("duration_minutes", "first_interval"), [(3, 2), (20, 3)], ids=["short", "long"])
def test_halted_solve_starts_again(start_district, duration_minutes, first_interval):
    district = start_engine_district(start_district)
    district.halt_ledger(duration_minutes, at_round=1)
    district.run_until(16)
    assert district.list_failures() == []
    assert district.schedule.first_interval == first_interval
    assert district.schedule.held_sites == []


def test_device_that_fails_during_a_solve_is_not_scheduled(start_district):
    district = start_engine_district(start_district)
    district.change_forecast("works", "load", 3, range(1, 5))
    district.start_event(DeviceOutage, "works", device_type="generator", at_solve=3, at_round=2)
    first_solve = district.run_until(3)[0]
    assert first_solve.schedule.power_kw["works"][ELECTRICITY, 4:] == approx(600, abs=2)
    assert_grid_replaces_engine(district)


def test_supplier_that_restarts_during_a_solve_is_awaited(start_district):
    district = start_engine_district(start_district)
    district.start_event(DeviceOutage, "works", device_type="generator")
    district.start_event(SiteSilent, "grid", at_solve=3, at_round=2, duration_seconds=8)
    solves = district.run_until(3)
    index = [solve.schedule.held_sites for solve in solves].index([])
    assert sum(solve.duration_s for solve in solves[: index + 1]) < 60
    assert_grid_replaces_engine(district)


def test_tariff_answers_for_a_silent_grid_connection(start_district):
    district = start_engine_district(start_district)
    district.start_event(SiteSilent, "grid")
    district.start_event(DeviceOutage, "works", device_type="generator")
    district.run_until(16)
    assert district.schedule.held_sites == ["grid"]
    assert_grid_replaces_engine(district)


def test_silent_site_keeps_its_row_until_it_returns(start_district):
    district = start_engine_district(start_district)
    district.start_event(SiteSilent, "works", duration_minutes=20)
    district.run_until(16)
    assert district.schedule.held_sites == ["works"]
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(200, abs=2)
    district.run_until(25)
    assert district.schedule.held_sites == []


def test_slow_supplier_sets_the_price(start_district):
    district = start_engine_district(start_district)
    district.start_event(SiteSlow, "grid", delay_ms=1500)
    district.start_event(DeviceOutage, "works", device_type="generator")
    assert district.run_until(4)[0].duration_s < 60
    assert district.schedule.held_sites == []
    assert_grid_replaces_engine(district)


def test_solve_that_runs_out_of_time_still_balances(start_district):
    """Each round takes 1.9 s, so the search cannot finish in the first half of the timeout."""
    battery = Storage("electricity", 800, 300, 400, efficiency=0.9)
    district = start_district(
        create_grid(500, import_price="tariff"),
        create_site("works", create_load(1, "load"), battery, electricity=(2000, 300)),
        create_site("engine", create_generator(600, 0.3, quadratic_cost=1e-4)),
        profiles={"load": [400], "tariff": create_profile(0.1, 0.2, range(40, 80), day_count=1)},
        parameters=MarketParameters(solve_timeout_ms=30_000),
    )
    district.run_until(1)
    district.start_event(SiteSlow, "grid", "works", "engine", delay_ms=1900, duration_minutes=3)
    district.change_forecast("works", "load", 800, range(40, 80))
    solves = district.run_until(8)
    assert district.list_failures() == []
    assert solves[0].duration_s <= 30
    assert district.schedule.prices[ELECTRICITY, 39:79] == approx(0.3 + 2e-4 * (300 - 72), abs=0.02)
