"""A site's meter history and credit limit its bids, but must not stop the planning or shed load."""

from pytest import approx

from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import LoadStep
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_site,
)

# A high fee makes the standby plant's credit cover only a few kW.
LOW_CREDIT = MarketParameters(metering=MeteringParameters(deviation_adder_micros_per_kwh=3_000_000))


def start_standby_district(start_district, *devices, parameters=LOW_CREDIT):
    """The grid supplies 1,000 kW. The standby plant has never run."""
    district = start_district(
        create_grid(1000),
        create_site("works", create_load(1, "load"), *devices, electricity=(2000, 0)),
        create_site("standby", create_generator(1000, 0.25)),
        profiles={"load": [900], "process": [0]},
        parameters=parameters,
    )
    district.run_until(2)
    return district


def test_standby_plant_without_credit_ends_a_shortage(start_district):
    district = start_standby_district(start_district)
    district.change_forecast("works", "load", 1100, range(4, 8))
    district.run_until(3)
    assert district.list_failures() == []
    assert district.schedule.power_kw["standby"][ELECTRICITY].min() == approx(-100, abs=10)
    assert district.schedule.prices[ELECTRICITY].max() == approx(0.25, abs=0.02)


def test_credit_sheds_no_load(start_district):
    district = start_standby_district(start_district, create_flexible_load(200, 20, "process"))
    district.change_forecast("works", "process", 1, range(4, 8))
    district.run_until(3)
    assert district.schedule.power_kw["works"][ELECTRICITY].max() == approx(1100, abs=2)
    assert district.schedule.prices[ELECTRICITY].max() == approx(0.25, abs=0.02)


def test_standby_plant_without_credit_keeps_the_grid_contract(start_district):
    district = start_standby_district(start_district)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=250, duration_minutes=13)
    district.run_until(20)
    assert district.list_failures() == []
    assert district.get_metered_kw("grid", 0) == approx(-995, abs=6)


def test_impossible_need_is_cut_and_marked(start_district):
    district = start_district(
        create_grid(1000),
        create_site("office", create_load(300)),
        create_site("works", create_load(1, "load"), electricity=(3000, 0)),
        profiles={"load": [200]},
    )
    district.run_until(20)
    district.change_forecast("works", "load", 2500, [40])
    district.run_until(21)
    assert district.list_failures() == []
    assert district.schedule.cut_sites == ["works"]
    assert district.schedule.power_kw["office"][ELECTRICITY] == approx(300, abs=1)
