"""A grid connection with an excess price passes its contract, once no cheaper flexibility is left."""

import datetime

import pytest
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep, SiteSilent
from gridquorum.site.specification import ChargingSession, EvCharger, Grid
from tests.market_scenarios.district import START
from tests.market_scenarios.sites import (
    EXPORT_PRICE,
    IMPORT_PRICE,
    create_flexible_load,
    create_load,
    create_profile,
    create_site,
)

EXCESS_PRICE = 2.0
EVENING = range(70, 74)


def start_park(start_district, contract_kw, *sites, excess_price=EXCESS_PRICE, physical_kw=900, **keys):
    """The works needs 500 kW, and sheds another 100 kW at 0.60."""
    grid = Grid("contract", 0, IMPORT_PRICE, EXPORT_PRICE, excess_price_per_kwh=excess_price, **keys)
    return start_district(
        create_site("grid", grid, electricity=(0, physical_kw)),
        create_site("works", create_load(500), create_flexible_load(100, 0.6)),
        *sites,
        profiles={"contract": contract_kw},
    )


@pytest.mark.parametrize("excess_price", [None, EXCESS_PRICE])
def test_unreachable_evening_does_not_stop_a_truck(start_district, excess_price):
    session = ChargingSession(START, START + datetime.timedelta(hours=2), 150)
    depot = create_site("depot", EvCharger(100, (session,)), electricity=(100, 0))
    district = start_park(start_district, create_profile(800, 300, EVENING), depot, excess_price=excess_price)
    district.run_until(-14)
    if excess_price is None:
        assert district.schedule is None
        return
    schedule = district.schedule
    assert schedule.summary.is_certified
    assert schedule.power_kw["depot"][ELECTRICITY, :8].sum() / 4 == approx(150, abs=0.1)
    assert schedule.power_kw["grid"][ELECTRICITY, EVENING] == approx(-500, abs=2)
    assert schedule.prices[ELECTRICITY, EVENING] == approx(IMPORT_PRICE + EXCESS_PRICE, rel=0.02)


@pytest.mark.parametrize(
    "keys", [{}, {"peak_charge_per_kw": 3, "base_peak_kw": 400}], ids=["no peak charge", "peak charge"]
)
def test_offer_plans_the_excess_like_the_agent(start_district, keys):
    district = start_park(start_district, create_profile(800, 300, EVENING), **keys)
    district.run_until(-14)
    expected = district.schedule
    district.start_event(SiteSilent, "grid")
    district.run_until(1)
    assert district.list_failures() == []
    assert district.schedule.held_sites == ["grid"]
    evening = [interval - 1 for interval in EVENING]
    assert district.schedule.power_kw["grid"][ELECTRICITY, evening] == approx(-500, abs=2)
    assert district.schedule.prices[ELECTRICITY, evening] == approx(
        expected.prices[ELECTRICITY, EVENING], rel=0.05
    )


def test_holder_keeps_the_excess_price_only_on_the_excess(start_district):
    district = start_park(start_district, create_profile(800, 300, range(4)))
    district.run_until(-14)
    district.finish_day()
    assert district.sum_final_lines("works", LineKind.RENT) == approx(-300 * EXCESS_PRICE, rel=0.02)
    utility_cost = (500 + 23 * 600) * IMPORT_PRICE + 200 * EXCESS_PRICE
    assert district.sum_final_lines("grid") == approx(-utility_cost, rel=0.005)


@pytest.mark.parametrize("is_silent", [False, True], ids=["agent", "offer"])
def test_corrections_end_once_the_price_has_the_excess(start_district, is_silent):
    """The step of 250 kW exceeds the contract's room of 20 kW and the 100 kW that can be shed."""
    district = start_park(start_district, [620])
    district.run_until(1)
    if is_silent:
        district.start_event(SiteSilent, "grid")
    district.start_event(LoadStep, "works", market="electricity", delta_kw=250)
    correction = [solve for solve in district.run_until(2) if solve.trigger == Trigger.CORRECTION][-1]
    assert correction.attempts[-1].shortage is None
    assert correction.schedule.prices[ELECTRICITY, 0] == approx(IMPORT_PRICE + EXCESS_PRICE, rel=0.02)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=30)
    assert Trigger.CORRECTION not in [solve.trigger for solve in district.run_until(15.1)]
    assert district.get_metered_kw("grid", 0) == approx(-600 - (150 * 14 + 30 * 13) / 15, abs=5)


def test_physical_limit_is_still_corrected(start_district):
    """The plan already pays the excess price, and the office's load is worth more than that."""
    office = create_site("office", create_flexible_load(200, 3.0))
    district = start_park(start_district, [300], office, physical_kw=750)
    district.run_until(1)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=150)
    district.run_until(15.1)
    assert -750 <= district.get_metered_kw("grid", 0) <= -735
