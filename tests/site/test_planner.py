import dataclasses
import weakref

import numpy as np
import pytest
from numpy.testing import assert_allclose, assert_array_equal

from gridquorum.site import specification as spec
from gridquorum.site.forecast import ForecastError
from tests.site.builders import (
    adopt_answer,
    answer_prices,
    create_planner,
    create_steps,
    create_vector,
    list_set_points,
    set_outage,
)
from tests.site.random_sites import START_INTERVAL as START

LOAD = spec.FixedLoad("electricity", 1.0, 100)
STORE = spec.Storage("electricity", 100, 40, 50)
RISING_PRICES = np.arange(96) / 100


def test_state_follows_the_newest_plan_of_each_interval():
    planner = create_planner(STORE)
    adopt_answer(planner, START, RISING_PRICES)
    assert planner.project_states(START + 3) == [pytest.approx(80)]
    adopt_answer(planner, START + 2, -RISING_PRICES)
    assert planner.project_states(START + 3) == [pytest.approx(60)]


def test_solve_that_was_not_adopted_changes_nothing():
    planner = create_planner(STORE)
    adopt_answer(planner, START, RISING_PRICES)
    answer_prices(planner.create_problem(START + 1), -RISING_PRICES)
    assert list_set_points(planner, START + 1)[0].draw_kw == pytest.approx((40, 0))


def test_measured_state_replaces_the_projection_from_its_interval_on():
    planner = create_planner(STORE)
    adopt_answer(planner, START, RISING_PRICES)
    planner.project_states(START + 4)
    planner.record_state(0, START + 2, 5.0)
    assert [planner.project_states(START + offset)[0] for offset in (1, 2, 4)] == pytest.approx([60, 5, 25])
    with pytest.raises(ValueError, match="not finite"):
        planner.record_state(0, START + 2, float("nan"))


def test_problem_is_frozen_against_later_changes():
    planner = create_planner(spec.Pv(1.0, 30))
    problem = planner.create_problem(START)
    set_outage(planner, "pv", START, True)
    assert_array_equal(answer_prices(problem, 0.1).power_w[0], -30_000)
    assert_array_equal(answer_prices(planner.create_problem(START), 0.1).power_w[0], 0)


INPUT_CHANGES = {
    "state": lambda planner: planner.record_state(0, START + 1, 5.0),
    "plan": lambda planner: adopt_answer(planner, START, -RISING_PRICES),
    "outage": lambda planner: set_outage(planner, "storage", START + 1, True),
    "forecast": lambda planner: setattr(
        planner, "forecast", dataclasses.replace(planner.forecast, columns={"load": np.full(97, 2.0)})
    ),
    "limits": lambda planner: np.array([[0, 110_000], [0, 0]]),
}


@pytest.mark.parametrize("change", INPUT_CHANGES)
def test_prepared_problem_is_used_only_while_its_inputs_hold(change):
    answers = []
    for is_prepared in (False, True):
        planner = create_planner(STORE, spec.FixedLoad("electricity", "load", 100), load=np.ones(97))
        adopt_answer(planner, START, RISING_PRICES)
        if is_prepared:
            planner.prepare_problem(START + 1)
            planner.prepare_problem(START + 2)  # The forecast does not cover this one.
            unchanged = planner.create_problem(START + 1)
            assert planner.create_problem(START + 1) is unchanged
        result = INPUT_CHANGES[change](planner)
        problem = planner.create_problem(START + 1, trading_limits_w=result if change == "limits" else None)
        answers.append(answer_prices(problem, RISING_PRICES).power_w)
    assert_allclose(*answers, atol=1)
    assert np.abs(answer_prices(unchanged, RISING_PRICES).power_w - answers[0]).max() > 1000


def test_generator_ramps_up_from_zero_after_an_outage(caplog):
    planner = create_planner(spec.Chp(100, 0.1, 1.0, min_kw=50, ramp_kw=20))
    adopt_answer(planner, START, 0.3)
    set_outage(planner, "chp", START + 1, True)
    assert [list_set_points(planner, START + offset)[0].draw_kw for offset in (0, 1)] == [
        (-100, -100),
        (0, 0),
    ]
    assert_array_equal(adopt_answer(planner, START + 2, 0.3).power_w, 0)
    set_outage(planner, "chp", START + 3, False)
    assert_array_equal(adopt_answer(planner, START + 4).power_w[0, :4], [-20_000, -40_000, -50_000, -50_000])
    assert "cannot reach its output range" in caplog.text


def test_fixed_load_beyond_the_connection_limit_is_clipped_and_warns(caplog):
    planner = create_planner(LOAD, limits=spec.ConnectionLimits(60.5))
    assert_array_equal(adopt_answer(planner, START).power_w, create_vector(60_500))
    assert "electricity connection limit cannot be met" in caplog.text


@pytest.mark.parametrize("other_devices", [(), (spec.Generator("electricity", 10, 0.1),)])
def test_row_below_the_need_names_the_trading_range_until_a_later_plan_meets_it(other_devices):
    planner = create_planner(LOAD, *other_devices)
    limits_w = np.array([[0, 60_000], [0, 0]])
    planner.adopt_plan(START, answer_prices(planner.create_problem(START, trading_limits_w=limits_w), 0.2))
    (warning,) = planner.warnings
    assert "electricity trading range of 0.0 to 60.0 kW" in warning
    adopt_answer(planner, START + 1)
    assert planner.warnings == []


def test_flexibility_is_spent_on_an_unreachable_connection_limit_at_any_price(caplog):
    generator = spec.Generator("electricity", 30, 50.0)
    load = spec.FixedLoad("electricity", "load", 100)
    planner = create_planner(
        load, generator, limits=spec.ConnectionLimits(60), load=create_steps((1, 4), (0.7, 92))
    )
    plan = adopt_answer(planner, START, -100.0)
    assert_array_equal(plan.power_w[0], 60_000)
    assert_allclose(plan.get_controls()[1][0], create_steps((30, 4), (10, 92)), atol=1e-3)
    assert "electricity connection limit cannot be met" in caplog.text


def test_market_without_a_connection_is_balanced_inside_the_site():
    planner = create_planner(LOAD, spec.Chp(300, 0.1, 1.5), limits=spec.ConnectionLimits())
    plan = planner.create_problem(START).solve_step(create_vector(), create_vector(0, 1000), create_vector())
    assert_array_equal(plan.power_w, create_vector(0, -150_000))


def test_site_without_devices_plans_zero():
    assert_array_equal(adopt_answer(create_planner(), START).power_w, 0)


def test_adopted_row_is_delivered_by_the_cheapest_devices():
    planner = create_planner(spec.Generator("heat", 100, 0.081), spec.Generator("heat", 100, 0.08))
    row_w = create_vector(heat=create_steps((-130_000, 95), (-900_000, 1)))
    plan = planner.adopt_row(START, row_w)
    assert_array_equal(plan.power_w, np.maximum(row_w, -200_000))
    outputs_kw = [set_point.controls_kw["power_kw"] for set_point in list_set_points(planner, START)]
    assert outputs_kw == pytest.approx([30, 100], abs=1e-3)


def test_first_fallback_serves_the_loads_and_trades_nothing():
    planner = create_planner(
        LOAD,
        spec.CurtailableLoad("electricity", 1.0, 20, 0.0, 0.4),
        spec.Generator("electricity", 100, 0.3),
        spec.ThermalZone("heat", 50, 1.0, 100, 2, 0.0, 20, 20.0, 24.0, 40),
    )
    assert_array_equal(planner.compute_fallback(START), create_vector(120_000, 40_000))
    assert_array_equal(create_planner(spec.Grid(500, 200, 0.2, 0.1)).compute_fallback(START), 0)


def test_later_fallback_repeats_the_last_plan_by_time_of_day():
    planner = create_planner(spec.Generator("heat", 100, 0.5))
    plan = adopt_answer(planner, START, heat=RISING_PRICES + 0.005)
    assert_array_equal(planner.compute_fallback(START + 10), np.roll(plan.power_w, -10, axis=1))


def test_intervals_without_a_plan_follow_the_fallback():
    planner = create_planner(spec.ThermalZone("heat", 50, 1.0, 100, 2, 0.0, 20, 20.0, 24.0, 40))
    assert planner.project_states(START + 300) == [pytest.approx(20)]
    assert list_set_points(planner, START + 299)[0].draw_kw == pytest.approx((0, 40))


def test_intervals_outside_the_history_or_the_forecast_are_refused():
    planner = create_planner(spec.Pv("solar", 10), solar=np.ones(300))
    plan = adopt_answer(planner, START + 200)
    with pytest.raises(ValueError, match="precedes"):
        list_set_points(planner, START + 103)
    with pytest.raises(ValueError, match="the plan's is"):
        planner.adopt_plan(START + 201, plan)
    with pytest.raises(ForecastError, match="'solar' has 300 intervals"):
        planner.create_problem(START + 205)


def test_problem_is_freed_without_the_cyclic_garbage_collector():
    problem = create_planner(STORE).create_problem(START)
    answer_prices(problem, RISING_PRICES)
    reference = weakref.ref(problem)
    del problem
    assert reference() is None
