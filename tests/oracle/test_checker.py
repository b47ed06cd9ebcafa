"""The checker accepts optimal runs and names each kind of fault."""

import json
import shutil

import pytest

from gridquorum.simulation.events import ValidatorFault
from gridquorum.simulation.scenario_events import add_events
from tests.oracle.checker import check_run
from tests.oracle.optimal_run import write_optimal_run
from tests.oracle.run_files import get_schedule_path, get_state_path, read_schedule, write_schedule
from tests.scenario.builders import (
    BATTERY,
    FREEZER,
    GENERATOR,
    NIGHT_LOAD,
    build_document,
    build_load,
    build_rows,
    build_scenario,
)


@pytest.fixture(scope="module")
def optimal_run(tmp_path_factory):
    directory = tmp_path_factory.mktemp("optimal")
    document = build_document([build_load(200), GENERATOR | {"ramp_kw": 5}, BATTERY, FREEZER, NIGHT_LOAD])
    shop = {"id": "shop", "electricity": {"max_draw_kw": 60}, "devices": [build_load(50)]}
    document["sites"].append(shop)
    scenario = build_scenario(directory / "scenario", document, build_rows(row_count=100))
    write_optimal_run(scenario, directory / "output", solve_count=3, shift_kw=-5)
    return directory


@pytest.fixture
def run(optimal_run, tmp_path):
    return shutil.copytree(optimal_run, tmp_path / "run")


def list_problems(run):
    return check_run(run / "scenario", run / "output").problems


def change_schedule(run, changes_kw, intervals):
    path = get_schedule_path(run / "output", 3)
    schedule = read_schedule(path)
    for site_id, change_kw in changes_kw.items():
        schedule.rows_kw[site_id][0, intervals] += change_kw
    write_schedule(path, schedule)


def change_json(path, change):
    document = json.loads(path.read_text())
    change(document)
    path.write_text(json.dumps(document))


def test_optimal_run_passes_in_parallel(optimal_run):
    result = check_run(optimal_run / "scenario", optimal_run / "output", job_count=2)
    assert result.problems == []
    assert [schedule.state_check_count for schedule in result.schedules] == [0, 3, 3]
    assert [schedule.cost_gap for schedule in result.schedules] == pytest.approx([0, 0, 0], abs=1e-5)


def test_dual_bound_at_optimal_prices_is_the_optimum(optimal_run):
    result = check_run(optimal_run / "scenario", optimal_run / "output", job_count=2, uses_dual_bound=True)
    assert result.problems == []
    assert [schedule.state_check_count for schedule in result.schedules] == [0, 3, 3]
    assert [schedule.cost_gap for schedule in result.schedules] == pytest.approx([0, 0, 0], abs=1e-5)


def test_run_without_a_checkable_schedule(run):
    change_json(run / "output" / "report.json", lambda report: report.update(sample_spacing=10))
    assert "no schedule could be checked" in list_problems(run)[-1]


def test_imbalance(run):
    change_schedule(run, {"grid": 10.01}, 50)
    assert "solve 3: electricity is out of balance by 10.010 kW in interval 50" in list_problems(run)


def test_row_that_the_devices_cannot_follow(run):
    change_schedule(run, {"shop": 0.003, "grid": -0.003}, 50)
    assert list_problems(run) == ["solve 3: shop's devices miss its row by 0.0030 kW"]


def test_energy_that_the_battery_never_stored(run):
    change_schedule(run, {"plant": -1, "grid": 1}, slice(None))
    change_schedule(run, {"plant": -200, "grid": 200}, 50)
    assert any("plant's devices miss its row" in problem for problem in list_problems(run))


def test_held_row_is_checked_against_its_connection_only(run):
    change_json(get_state_path(run / "output", 3), lambda state: state["held_sites"].append("shop"))
    change_schedule(run, {"shop": 11, "grid": -11}, 50)
    assert list_problems(run) == ["solve 3: shop exceeds its electricity connection by 1.000 kW"]


@pytest.mark.parametrize("uses_dual_bound", [False, True])
def test_feasible_but_costly_schedule(run, uses_dual_bound):
    change_schedule(run, {"plant": 2, "grid": -2}, slice(None))
    (problem,) = check_run(run / "scenario", run / "output", uses_dual_bound=uses_dual_bound).problems
    assert problem.startswith("solve 3: the cost gap is 0.")


def test_faults_and_missed_rounds_excuse_no_cost(run):
    add_events(run / "scenario", [ValidatorFault(at_solve=3, at_round=1, mode="crash", count=1)])
    change_json(run / "output" / "report.json", lambda report: report["solves"][2].update(round_count=2))
    change_schedule(run, {"plant": 1, "grid": -1}, slice(None))
    result = check_run(run / "scenario", run / "output")
    assert 0.001 < result.schedules[2].cost_gap < 0.005
    assert [problem.endswith("the limit is 0.10%") for problem in result.problems] == [True]


@pytest.mark.parametrize(
    ("device_index", "key", "change"),
    [(1, "output_kw", -20), (2, "stored_kwh", 20), (3, "temperature_c", -1), (4, "remaining_kwh", 6)],
)
def test_state_that_does_not_follow_from_the_previous_schedule(run, device_index, key, change):
    def change_state(state):
        state["sites"]["plant"][device_index][key] += change

    change_json(get_state_path(run / "output", 3), change_state)
    assert "solve 3: plant's device state does not follow from the previous schedule" in list_problems(run)


def test_missing_row(run):
    path = get_schedule_path(run / "output", 3)
    path.write_text("".join(path.read_text().splitlines(keepends=True)[:-1]))
    (problem,) = list_problems(run)
    assert "does not have one finite row for each of the 96 intervals" in problem


def test_schedule_of_a_failed_solve(run):
    change_json(run / "output" / "report.json", lambda report: report["solves"][2].update(outcome="failed"))
    assert list_problems(run) == ["report.json: no published solve matches solve-0003.csv"]
