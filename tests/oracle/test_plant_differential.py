"""A small district with plant passes the comparison, and each planted defect fails it."""

import dataclasses
import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.price_bands import compute_band
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.oracle.checker import check_run
from tests.oracle.driver import Driver
from tests.oracle.optimal_run import write_optimal_run
from tests.oracle.plant_differential import PlantVerdict, judge_plant_solve, list_missed_targets
from tests.oracle.plant_model import bound_switches
from tests.oracle.run_files import get_state_path
from tests.oracle.test_checker import change_json
from tests.oracle.test_plant_optimum import BATCH, ENGINE, LIMITS
from tests.scenario.builders import build_document, build_load, build_rows, build_scenario

DAY_BATCH = BATCH | {"window_start": datetime.time(12), "window_end": datetime.time(18)}


def build_district(directory, engine=ENGINE, batch=DAY_BATCH):
    """The engine runs in the two peaks of the price, which are the intervals 0 to 1 and 6 to 47."""
    rows = build_rows(row_count=104)
    for index, row in enumerate(rows[1:]):
        row[2] = "0.25" if index < 2 or 6 <= index < 48 else f"{0.02 + abs(index - 60) / 5000:.4f}"
    document = build_document([build_load(80), batch])
    limits = {"max_supply_kw": 200}
    document["sites"].append(
        {"id": "engine", "feeder": "feeder-2", "electricity": limits, "devices": [engine]}
    )
    return build_scenario(directory, document | {"balance_tolerance_kw": 1}, rows)


def run_solves(scenario, steps="c"):
    driver = Driver(scenario, scenario.start_interval)
    for step in steps:
        assert driver.run_step(step).is_published
    return driver


def create_verdict(**values):
    return dataclasses.replace(PlantVerdict(1, 0, 3, "cold", False, 10, 10, is_published=True), **values)


def list_violations(driver, **values):
    verdict = create_verdict(**values)
    judge_plant_solve(driver, verdict, LIMITS)
    return {text.partition(":")[0] for text in verdict.violations}


def change_plan(driver, **values):
    schedule = driver.state.schedule
    driver.state = replace(driver.state, schedule=replace(schedule, plan=replace(schedule.plan, **values)))


def test_batch_whose_cheap_intervals_are_fewer_than_its_run_covers_them(tmp_path):
    assert list_violations(run_solves(build_district(tmp_path, batch=BATCH))) == set()


def test_rolls_and_an_outage_pass(tmp_path):
    driver = run_solves(build_district(tmp_path))
    assert list_violations(driver) == set()
    for step in "rrrr":
        driver.change_inputs(step)
        if driver.interval % 2:
            driver.toggle_outage(2, "generator")
        assert driver.run_solve(step).is_published
        assert list_violations(driver, is_after_outage=True) == set()


@pytest.mark.parametrize(
    ("steps", "engine_keys", "batch_keys", "expected_violation"),
    [
        ("c", {"min_on_kw": 90}, {}, "minimum load"),
        ("c", {"min_up_minutes": 45}, {}, "minimum up time"),
        ("c", {"min_down_minutes": 120}, {}, "minimum down time"),
        ("crr", {"min_up_minutes": 45}, {}, "minimum up time"),
        ("crrrr", {"min_down_minutes": 120}, {}, "minimum down time"),
        ("c", {"ramp_kw": 10}, {}, "ramp"),
        ("c", {}, {"duration_minutes": 135}, "whole run"),
        ("c", {}, {"window_start": datetime.time(15)}, "whole run"),
        ("c", {"start_cost": 200}, {}, "cost above the bound"),
    ],
)
def test_site_that_plans_with_other_keys_is_detected(
    tmp_path, steps, engine_keys, batch_keys, expected_violation
):
    """After a roll, the last switch is before the plan."""
    driver = run_solves(build_district(tmp_path), steps)
    driver.scenario = build_district(tmp_path, ENGINE | engine_keys, DAY_BATCH | batch_keys)
    assert list_violations(driver) == {expected_violation}


def test_defects_of_a_schedule_are_detected(tmp_path, monkeypatch):
    driver = run_solves(build_district(tmp_path))
    plan, scenario = driver.state.schedule.plan, driver.scenario
    assert list_violations(driver, is_published=False) == {"false failure"}
    for changes_w, expected_violation in (
        ([5, 0, -5], "row that cannot be followed"),
        ([2000, 0, 0], "imbalance"),
    ):
        power_w = plan.power_w.copy()
        power_w[:, 0, 60] += changes_w
        change_plan(driver, power_w=power_w)
        assert list_violations(driver) == {expected_violation}
    power_w = plan.power_w.copy()
    power_w[:, 0, 30:48] += np.array([[-20_000], [0], [20_000]])
    change_plan(driver, power_w=power_w)
    assert list_violations(driver) >= {
        "cost gap with fixed commitments",
        "lost opportunity with fixed commitments",
    }
    change_plan(driver, power_w=plan.power_w, prices=plan.prices * 11 // 10)
    assert "price error with fixed commitments" in list_violations(driver)
    change_plan(driver, prices=plan.prices)
    driver.scenario = replace(scenario, feeders=(FeederSpecification("feeder-2", FlowLimits(None, 79)),))
    assert list_violations(driver) == {"overload"}
    driver.scenario = scenario
    driver.outages.add((2, "generator"))
    assert list_violations(driver) == {"outage"}
    driver.outages.clear()
    # A model that admits too little gives a bound that is too high.
    monkeypatch.setattr("tests.oracle.model.bound_switches", forbid_free_starts)
    assert list_violations(driver) == {"cost below the bound"}


def test_capped_plan_is_judged_by_the_prices_of_its_search(tmp_path):
    driver = run_solves(build_district(tmp_path))
    plan, prices = driver.uncapped_plan, driver.uncapped_plan.prices.copy()
    prices[0, 60] = compute_band(plan.relaxation.prices)[1, 0, 60]
    change_plan(driver, prices=prices)
    assert list_violations(driver) == set()
    prices[0, 30] += prices[0, 30] // 10
    driver.uncapped_plan = replace(plan, prices=np.where(np.arange(96) == 30, prices, plan.prices))
    assert "price error with fixed commitments" in list_violations(driver)


def forbid_free_starts(unit, max_kw, commitment):
    return [(0, 0)] * 3 if commitment is None else bound_switches(unit, max_kw, commitment)


@pytest.mark.parametrize(
    ("met", "missed", "others"),
    [
        ({"cost_gap": 0.005}, {"cost_gap": 0.0051}, {}),
        ({"cost_gap": 0.015}, {"cost_gap": 0.0151}, {"is_after_outage": True}),
        ({"round_count": 20}, {"round_count": 21}, {}),
        ({"start_count": 15}, {"start_count": 16}, {"solver_start_count": 10}),
        ({"executed_start_count": 15}, {"executed_start_count": 16}, {"solver_executed_start_count": 10}),
    ],
)
def test_targets_of_a_sample(met, missed, others):
    assert [len(list_missed_targets([create_verdict(**values, **others)])) for values in (met, missed)] == [
        0,
        1,
    ]


@pytest.mark.parametrize(
    ("change", "engine_keys", "expected_problem"),
    [
        ({}, {}, None),
        ({"commitment": "0" * 96}, {}, "engine's devices miss its row"),
        ({"commitment": ""}, {}, "has no `commitment`"),
        ({"state_minutes": 600}, {}, "on/off state does not follow"),
        ({}, {"min_down_minutes": 120}, "engine has no feasible plan"),
        ({}, {"start_cost": 200}, "the cost gap for any commitments"),
    ],
)
def test_checker_of_a_run(tmp_path, change, engine_keys, expected_problem):
    write_optimal_run(build_district(tmp_path / "scenario"), tmp_path, solve_count=2)
    build_district(tmp_path / "scenario", ENGINE | engine_keys)
    change_json(get_state_path(tmp_path, 2), lambda state: state["sites"]["engine"][0].update(change))
    problems = check_run(tmp_path / "scenario", tmp_path).problems
    assert any(expected_problem in problem for problem in problems) if expected_problem else problems == []
