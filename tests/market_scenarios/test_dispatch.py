"""A plan is the cheapest one, and each price is the cost of the marginal device."""

import numpy as np
import pytest
from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON
from gridquorum.site.specification import Chp, Storage
from tests.market_scenarios.sites import (
    IMPORT_PRICE,
    create_flexible_load,
    create_generator,
    create_grid,
    create_limit,
    create_load,
    create_profile,
    create_site,
)


def test_merit_order_sets_the_prices(start_district):
    district = start_district(
        create_grid(500),
        create_site("works", create_load(400, "shift"), create_load(300, market="heat")),
        create_site("engine", create_generator(200, 0.1)),
        create_site("standby", create_generator(400, 0.35)),
        create_site("boiler", create_generator(500, 0.07, "heat")),
        profiles={"shift": create_profile(1, 2, range(8, 16))},
    )
    district.run_until(1)
    schedule, is_peak = district.schedule, np.isin(1 + np.arange(HORIZON), range(8, 16))
    assert schedule.prices[ELECTRICITY] == approx(np.where(is_peak, 0.35, IMPORT_PRICE), abs=0.01)
    assert schedule.prices[HEAT] == approx(0.07, abs=0.005)
    assert schedule.power_kw["engine"][ELECTRICITY] == approx(-200, abs=2)
    assert schedule.power_kw["standby"][ELECTRICITY] == approx(-100 * is_peak, abs=10)


def test_battery_moves_energy_to_the_expensive_hours(start_district):
    battery = Storage("electricity", 400, 100, 0, efficiency=0.95)
    district = start_district(
        create_grid(1000, import_price="tariff"),
        create_site("office", create_load(300), battery),
        profiles={"tariff": create_profile(0.1, 0.3, range(48, 80), day_count=1)},
    )
    district.run_until(-14)
    discharged_kwh = (300 - district.schedule.power_kw["office"][ELECTRICITY, 48:80]).sum() / 4
    assert discharged_kwh == approx(400 * 0.95, rel=0.02)


def test_congested_feeder_has_its_own_price(start_district):
    grid, feeders = create_limit("feeder", 500)
    district = start_district(
        grid,
        create_site("works", create_load(400), create_flexible_load(300, 0.6), feeder="east"),
        create_site("office", create_load(200), feeder="west"),
        feeders=feeders,
    )
    district.run_until(35)
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(500, abs=2)
    assert district.schedule.feeder_prices["east"][ELECTRICITY] == approx(0.6, abs=0.02)
    assert district.schedule.prices[ELECTRICITY] == approx(IMPORT_PRICE, abs=0.01)
    assert district.sum_lines("works", LineKind.TRADE) == approx(0.6 * 500 / 2, rel=0.03)
    assert district.sum_lines("office", LineKind.TRADE) == approx(IMPORT_PRICE * 200 / 2, rel=0.03)


@pytest.mark.parametrize("active_set_min_site_count", [0, 200], ids=["active sets", "all sites"])
def test_quadratic_costs_meet_at_one_price(start_district, active_set_min_site_count):
    """A generator supplies (price - cost) / (2 * quadratic_cost), so the optimum has a closed form."""
    quadratic_costs = 1e-4 * 1.5 ** np.arange(12)
    engines = [
        create_site(f"engine-{index}", create_generator(round(0.2 / cost), 0.1, quadratic_cost=cost))
        for index, cost in enumerate(quadratic_costs.tolist())
    ]
    loads_kw = 1500 + 500 * np.sin(np.arange(HORIZON) * 2 * np.pi / HORIZON)
    district = start_district(
        create_grid(100, import_price=0.1),
        create_site("works", create_load(1, "load"), electricity=(3000, 0)),
        *engines,
        profiles={"load": loads_kw},
        parameters=MarketParameters(active_set_min_site_count=active_set_min_site_count),
    )
    district.run_until(1)
    expected = 0.1 + (np.roll(loads_kw, -1) - 100) / (0.5 / quadratic_costs).sum()
    assert district.schedule.prices[ELECTRICITY] == approx(expected, rel=0.02)


def test_chp_couples_the_markets(start_district):
    chp = Chp(max_kw=500, cost_per_kwh=0.25, heat_to_power_ratio=2)
    district = start_district(
        create_grid(1000),
        create_site("works", create_load(600), create_load(400, market="heat")),
        create_site("chp", chp, electricity=(0, 500), heat=(0, 1000)),
        create_site("boiler", create_generator(500, 0.07, "heat")),
    )
    district.run_until(20)
    assert district.schedule.power_kw["chp"][HEAT] == approx(-400, abs=10)
    assert district.schedule.prices[HEAT] == approx((0.25 - IMPORT_PRICE) / 2, abs=0.005)
    assert district.sum_lines("chp") == approx(-0.25 * 200 / 4, rel=0.05)
