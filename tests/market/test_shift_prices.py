"""Sites repay drift under any tariff, and the grid connection does not pay for a shift."""

import copy

import pytest

from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import LoadStep
from gridquorum.site.specification import CurtailableLoad, Generator
from tests.market import limited_district
from tests.market.plant_district import create_grid_site, create_load, create_site, get_prices, start_district

LINE = CurtailableLoad(market="electricity", profile=1.0, scale_kw=300, min_fraction=0, cost_per_kwh=0.02)


def create_step(delta_kw, at_minute=5):
    return LoadStep(
        sites=("works",), market="electricity", delta_kw=delta_kw, at_minute=at_minute, duration_minutes=5
    )


def test_drift_is_repaid_under_a_tariff_of_zero():
    works = create_site("works", create_load(1000), LINE, electricity=(2000, 0))
    sites = create_grid_site(3000, 0, import_price="tariff"), works
    district = start_district(sites, [create_step(200)], {"tariff": [0] * 24 + [0.2] * 72})
    district.run_until(61)
    account = district.state.balancing.drift.accounts[ELECTRICITY]
    assert account.repaid_qwh > 0
    assert account.grid_repaid_qwh == pytest.approx(account.repaid_qwh, rel=0.1)


def test_shift_lowers_an_export_price_by_a_share_of_that_price():
    plant = Generator(market="electricity", max_kw=1500, cost_per_kwh=0)
    sites = (
        create_grid_site(3000, 3000, import_price=0.3),
        create_site("works", create_load(1000), electricity=(2000, 0)),
        create_site("plant", plant, electricity=(0, 1500)),
    )
    district = start_district(sites, [create_step(-200)])
    district.run_until(6)
    assert district.state.schedule.plan.shift_w[ELECTRICITY, 0] > 0
    assert get_prices(district)[ELECTRICITY, 0] == pytest.approx(0.85 * 0.05, abs=0.002)


@pytest.mark.parametrize(
    ("load_kw", "change_kw", "cost_per_kwh"), [(900, 300, 0.8), (1100, -300, 0.01)], ids=["import", "export"]
)
def test_grid_connection_buys_back_no_shift_at_a_congested_price(load_kw, change_kw, cost_per_kwh):
    """It has traded 900 of its 1,000 kW at its tariff, so it has little rent to cover a loss."""
    plant = Generator(market="electricity", max_kw=2000, cost_per_kwh=cost_per_kwh)
    sites = (
        create_grid_site(1000, 1000),
        create_site("works", create_load(1, profile="load"), electricity=(2000, 0)),
        create_site("plant", plant, electricity=(0, 2000)),
    )
    district = start_district(sites, [create_step(-change_kw)], {"load": [load_kw] * HORIZON})
    district.run_until(2)
    forecast = copy.deepcopy(district.agents[1].planner.forecast)
    forecast.columns["load"][1:] += change_kw
    district.agents[1].controller.set_forecast(forecast, is_material=True)
    district.run_until(4)
    old_w = district.state.schedule.plan.power_w[0, ELECTRICITY]
    assert get_prices(district)[ELECTRICITY, 0] == pytest.approx(cost_per_kwh, rel=0.1)
    district.run_until(14)
    assert district.state.schedule.plan.power_w[0, ELECTRICITY] == pytest.approx(old_w, abs=1000)
    account = district.state.balancing.drift.accounts[ELECTRICITY]
    assert account.carried_qwh == pytest.approx(-1000 * change_kw / 3, rel=0.05)


@pytest.mark.parametrize("limit_kw", [3000, 1060])
def test_rescheduling_cost_does_not_count_as_congestion(limit_kw):
    sites = create_grid_site(limit_kw, 0), create_site("works", create_load(1000), electricity=(2000, 0))
    district = start_district(sites, [create_step(-200), create_step(-200, at_minute=20)])
    district.run_until(19)
    assert get_prices(district)[ELECTRICITY, 0] > 0.21
    old_w = district.state.schedule.plan.shift_w[ELECTRICITY, :8]
    district.run_until(29)
    assert district.state.schedule.plan.shift_w[ELECTRICITY, :8] - old_w == pytest.approx(8333, rel=0.1)


def test_grid_connection_is_congested_at_its_margin():
    district = limited_district.start_district("grid", feeder_loss_fraction=0.05)
    district.run_until(1)
    position = district.state.settlement.positions[district.state.schedule.plan.first_interval]
    tolerance_w = district.state.roster.parameters.balance_tolerance_w
    assert position.congested_grid_w == pytest.approx(-950 * limited_district.LIMIT_KW, abs=tolerance_w)


def test_shift_does_not_raise_the_monthly_peak():
    sites = (
        create_grid_site(3000, 0, peak_charge_per_kw=15, base_peak_kw=1000),
        create_site("works", create_load(1000, profile="load"), electricity=(2000, 0)),
        create_site("standby", Generator("electricity", 1000, 0.5), electricity=(0, 1000)),
    )
    district = start_district(sites, [create_step(-600)], {"load": [1.1] * 24 + [0.7] * 72})
    district.run_until(14)
    assert -district.state.schedule.plan.power_w[0, ELECTRICITY].min() == pytest.approx(1e6, abs=5000)
    assert district.state.schedule.plan.shift_w[ELECTRICITY, :8].max() == 0
