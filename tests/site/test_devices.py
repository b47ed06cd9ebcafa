import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from gridquorum.site import specification as spec
from tests.site.builders import (
    adopt_answer,
    answer_prices,
    create_planner,
    create_steps,
    create_vector,
    list_set_points,
)
from tests.site.random_sites import START_INTERVAL as START


def plan_device(device, electricity=0.0, heat=0.0, **columns):
    return answer_prices(create_planner(device, **columns).create_problem(START), electricity, heat)


def create_cold_store(initial_c):
    return spec.ThermalZone("electricity", 300, -2.0, 2000, 8, 10.0, initial_c, -25.0, -20.0, 500)


@pytest.mark.parametrize(
    ("device", "prices", "expected_w"),
    [
        (spec.FixedLoad("heat", 0.5, 24.681), (9, 9), (0, 12_340)),
        (spec.CurtailableLoad("electricity", 0.5, 200, 0.3, 0.4), (0.3, 0), (100_000, 0)),
        (spec.CurtailableLoad("electricity", 0.5, 200, 0.3, 0.4), (0.5, 0), (30_000, 0)),
        (spec.CurtailableLoad("heat", 0.5, 200, 0.3, 0.4, 0.01), (0, 0.6), (0, 90_000)),
        (spec.Pv(0.5, 100), (0.1, 0), (-50_000, 0)),
        (spec.Pv(0.5, 100), (-0.1, 0), (0, 0)),
        (spec.Generator("heat", 100, 0.2, min_kw=15), (0, 0.1), (0, -15_000)),
        (spec.Generator("electricity", 100, 0.2, quadratic_cost=0.005), (0.6, 0), (-40_000, 0)),
        (spec.Chp(100, 0.2, 1.5), (0.1, 0.07), (-100_000, -150_000)),
        (spec.Chp(100, 0.2, 1.5), (0.1, 0.06), (0, 0)),
        (spec.HeatPump(10, 3.0), (0.14, 0.05), (10_000, -30_000)),
        (spec.HeatPump(10, 3.0), (0.16, 0.05), (0, 0)),
        (spec.HeatDump(70, 0.01), (0, -0.02), (0, 70_000)),
        (spec.HeatDump(70, 0.01), (0, -0.005), (0, 0)),
        (spec.Grid(500, 200, 0.2, 0.1), (0.25, 0), (-500_000, 0)),
        (spec.Grid(500, 200, 0.2, 0.1), (0.15, 0), (0, 0)),
        (spec.Grid(500, 200, 0.2, 0.1), (0.05, 0), (200_000, 0)),
    ],
)
def test_stateless_device_answers_constant_prices(device, prices, expected_w):
    assert_array_equal(plan_device(device, *prices).power_w, create_vector(*expected_w))


def test_step_is_the_proximal_point():
    problem = create_planner(spec.Generator("electricity", 500, 0.25)).create_problem(START)
    plan = problem.solve_step(create_vector(-100_000), create_vector(80_000), create_vector(2**23))
    assert plan.power_w.dtype == np.int64
    assert_array_equal(plan.power_w, create_vector(-100_000 - 80_000 * (0.5 - 0.25)))


def test_ramp_is_free_at_first_and_then_continues_from_the_plan_in_force():
    planner = create_planner(spec.Generator("electricity", 100, 0.2, ramp_kw=30))
    assert_array_equal(adopt_answer(planner, START, 0.3).power_w[0], -100_000)
    expected_w = create_steps((-70_000, 1), (-40_000, 1), (-10_000, 1))
    assert_array_equal(adopt_answer(planner, START + 1, 0.1).power_w[0], expected_w)
    assert_array_equal(adopt_answer(planner, START + 1, 0.1).power_w[0], expected_w)


def test_storage_pays_its_efficiency_twice_and_ends_at_its_initial_level():
    store = spec.Storage("electricity", 100, 400, 40, efficiency=0.8)
    prices = create_steps((1.0, 1), (0.11, 94), (0.1, 1))
    assert_array_equal(
        plan_device(store, prices).power_w[0], create_steps((-128_000, 1), (0, 94), (200_000, 1))
    )


def test_leaking_storage_sells_at_once_and_refills_in_the_last_interval():
    plan = plan_device(spec.Storage("heat", 100, 400, 40, loss_per_hour=0.04), heat=0.1)
    assert_array_equal(plan.power_w[1], create_steps((-160_000 * 0.99, 1), (0, 94), (160_000, 1)))


def test_lossless_storage_never_charges_and_discharges_together():
    planner = create_planner(spec.Storage("heat", 100, 400, 40))
    adopt_answer(planner, START, heat=create_steps((0.2, 1), (0.1, 95)))
    assert list_set_points(planner, START)[0].controls_kw == pytest.approx(
        {"charge_kw": 0, "discharge_kw": 160}
    )


def test_storage_shares_the_interval_when_it_wastes_energy_at_negative_prices():
    plan = plan_device(spec.Storage("electricity", 50, 100, 50, efficiency=0.5), -0.1)
    charge_kw, discharge_kw = plan.get_controls()[0]
    assert_allclose(charge_kw, 80, atol=1e-3)
    assert_allclose(discharge_kw, 20, atol=1e-3)


def test_storage_that_cannot_regain_its_level_charges_throughout_and_warns(caplog):
    planner = create_planner(spec.Storage("electricity", 1000, 10, 900))
    planner.record_state(0, START, 100.0)
    assert_array_equal(adopt_answer(planner, START, 0.3).power_w[0], 10_000)
    assert "can reach only 340.000 kWh" in caplog.text


def test_thermal_zone_holds_the_cheap_edge_of_its_band(caplog):
    assert_array_equal(plan_device(create_cold_store(-20), 0.1).power_w[0], 120_000)
    assert not caplog.text


def test_thermal_zone_that_starts_warm_cools_at_full_power_and_warns(caplog):
    planner = create_planner(create_cold_store(-12))
    assert_array_equal(adopt_answer(planner, START, 0.02).power_w[0], 300_000)
    assert planner.project_states(START + 1) == [pytest.approx(-12 + 0.25 * (-600 + 8 * 22) / 2000)]
    assert "starts at -12.00 C" in caplog.text


def test_thermal_zone_leaves_its_band_when_comfort_costs_more_than_the_violation():
    zone = spec.ThermalZone("heat", 50, 1.0, 100, 2, 0.0, 20, 20.0, 24.0, violation_cost=0.1)
    assert_array_equal(plan_device(zone, heat=0.1).power_w[1], 0)


def test_grid_pays_for_rescheduling_only_where_the_target_is_shifted():
    planner = create_planner(spec.Grid(500, 200, 0.2, 0.1, rescheduling_cost_per_kwh=0.03))
    problem = planner.create_problem(START, np.arange(96) < 8, create_vector(-300_000))
    for price, shifted_w, other_w in (
        (0.22, -300_000, -500_000),
        (0.18, -300_000, 0),
        (0.24, -500_000, -500_000),
    ):
        assert_array_equal(
            answer_prices(problem, price).power_w[0], create_steps((shifted_w, 8), (other_w, 88))
        )
