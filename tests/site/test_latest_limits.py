"""Set-points are within a device's latest limits, and a forecast alone limits nothing."""

import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.units import HORIZON
from gridquorum.site import specification as spec
from gridquorum.site.forecast import Forecast
from tests.site.builders import adopt_answer, answer_prices, create_planner, create_steps
from tests.site.plant_sites import create_step
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import UTC
from tests.site.test_plant_set_points import BATCH, ENGINE, HIGH_PRICE, override_power, start_site

AMSTERDAM = ZoneInfo("Europe/Amsterdam")


def create_column(value):
    return np.full(3 * HORIZON, float(value))


def set_forecast(site, **columns):
    site.forecast = Forecast(START, columns, UTC)
    site.controller.set_forecast(site.forecast, is_material=False)


def get_present_kw(site):
    return site.controller.compute_set_points(site.time_ms).present_kw["0"]


@pytest.mark.parametrize("max_kw", [0, 30, 100])
@pytest.mark.parametrize("min_on_kw", [None, 50])
@pytest.mark.parametrize("ramp_kw", [None, 60])
def test_derating_cuts_set_points_and_bids_whatever_the_ramp(max_kw, min_on_kw, ramp_kw):
    engine = spec.Generator("electricity", "rating", 0.01, ramp_kw=ramp_kw, min_on_kw=min_on_kw)
    site = start_site(engine, step=HIGH_PRICE, rating=create_column(400))
    site.wait(150)
    set_forecast(site, rating=np.where(np.arange(3 * HORIZON) > site.interval - START, float(max_kw), 400))
    first_kw, *later_kw = site.list_set_points()
    assert first_kw == pytest.approx(400, abs=0.01) and max(later_kw) <= max_kw
    assert -site.bid(HIGH_PRICE).power_w[0].min() <= 1000 * max_kw


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("factor", [0.1, 1.03, 2])
@pytest.mark.parametrize(
    ("device", "price", "expected_kw"),
    [
        (spec.Pv("profile", 500), 0.1, 500),
        (spec.Pv("profile", 500), -0.1, 0),
        (spec.CurtailableLoad("electricity", "profile", 500, 0.5, 5), 0.1, 2000),
        (spec.CurtailableLoad("electricity", "profile", 500, 0.5, 5), 9, 50),
    ],
)
def test_later_forecast_neither_begins_nor_ends_a_curtailment(
    device, price, expected_kw, factor, is_restarted
):
    site = start_site(device, profile=create_column(0.2))
    plan = site.bid(create_step(price))
    set_forecast(site, profile=create_column(0.2 * factor))
    site.adopt_plan(plan)
    site.wait(20)
    if is_restarted:
        site.restart()
    assert get_present_kw(site) == pytest.approx(expected_kw, abs=0.01)
    assert price > 5 or not site.controller.describe_shedding()


def test_solar_plant_with_a_profile_in_kw_takes_an_override():
    site = start_site(spec.Pv("sun", 1), sun=create_column(100))
    override_power(site, 20, 10)
    assert get_present_kw(site) == 20


@pytest.mark.parametrize(
    ("device", "edit"), [(ENGINE, {"min_on_kw": 70}), (BATCH, {"power_kw": 70})], ids=["unit", "batch"]
)
def test_override_follows_an_edit_that_raises_the_minimum_load(device, edit):
    site = start_site(device)
    override_power(site, 50, 10)
    site.specification = replace(site.specification, devices=(replace(device, **edit),))
    site.restart()
    assert get_present_kw(site) == 70


def test_set_points_stay_at_or_above_a_cut_row():
    load = spec.ShiftableLoad("electricity", 260, 400, datetime.time(0), datetime.time(2))
    planner = create_planner(load)
    problem = planner.create_problem(START, trading_limits_w=np.array([[0, 130_000], [0, 0]]))
    plan = answer_prices(problem, create_steps((0.12, 4), (0.1, 92)))
    planner.follow_row(START, plan.power_w, plan)
    assert (planner.compute_draw_w(START) - plan.power_w).min() >= -2


@pytest.mark.parametrize(
    ("device", "expected_kwh"),
    [
        (spec.BatchLoad("electricity", 100, 450, datetime.time(22), datetime.time(6)), 750),
        (spec.BatchLoad("electricity", 100, 30, datetime.time(2), datetime.time(2, 45)), 50),
        (spec.ShiftableLoad("electricity", 30, 40, datetime.time(2), datetime.time(3)), 30),
        (spec.ShiftableLoad("electricity", 70, 40, datetime.time(1), datetime.time(3)), 70),
    ],
)
def test_window_that_a_clock_change_shortens_gets_its_energy(device, expected_kwh):
    start = int(datetime.datetime(2027, 3, 27, 12, tzinfo=AMSTERDAM).timestamp()) // 900
    plan = adopt_answer(create_planner(device, start=start, timezone=AMSTERDAM), start, 0.1)
    assert plan.power_w[0].sum() / 4000 == pytest.approx(expected_kwh, abs=0.01)


def test_batch_that_a_short_day_cannot_hold_is_warned_of():
    start = int(datetime.datetime(2027, 3, 27, 12, tzinfo=AMSTERDAM).timestamp()) // 900
    batch = spec.BatchLoad("electricity", 100, 1410, datetime.time(12), datetime.time(12))
    problem = create_planner(batch, start=start, timezone=AMSTERDAM).create_problem(start)
    assert any("clock change" in item for item in problem.warnings)
