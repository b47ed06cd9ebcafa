"""The oracle's optimum on districts whose cost follows from arithmetic. Imports cost 0.2 unless changed."""

import datetime

import numpy as np
import pytest

from tests.oracle.central import solve_central
from tests.oracle.model import PlanInputs
from tests.oracle.program import InfeasibleError
from tests.scenario.builders import (
    BATTERY,
    FREEZER,
    GENERATOR,
    NIGHT_LOAD,
    START,
    build_document,
    build_load,
    build_rows,
    build_scenario,
)


def solve_plant(directory, devices, states=None, start=START, rows=None):
    scenario = build_scenario(directory, build_document(devices, start), rows or build_rows(start))
    return solve_central(scenario, PlanInputs(scenario.start_interval, states={"plant": states}))


@pytest.mark.parametrize(
    ("devices", "expected_cost"),
    [
        ([build_load(100)], 480),
        ([build_load(100), {"type": "pv", "profile": 0.5, "peak_kw": 400}], 0),
        ([build_load(100), GENERATOR | {"quadratic_cost": 0.001}], 24 * (10 + 5 + 2.5)),
        ([GENERATOR | {"min_kw": 10}], 24 * (1 + 0.5)),
        ([FREEZER], 24 * 30 * 0.2),
        ([NIGHT_LOAD], 80 * 0.2),
        ([build_load(90, "heat"), {"type": "heat_pump", "max_kw": 50, "cop": 3}], 24 * 30 * 0.2),
        (
            [
                build_load(100) | {"type": "curtailable_load", "min_fraction": 0.6, "cost_per_kwh": 0.1},
            ],
            24 * (60 * 0.2 + 40 * 0.1),
        ),
        (
            [
                build_load(100),
                build_load(50, "heat"),
                {"type": "chp", "max_kw": 100, "cost_per_kwh": 0.1, "heat_to_power_ratio": 2},
                {"type": "heat_dump", "max_kw": 500, "cost_per_kwh": 0.01},
            ],
            24 * (100 * 0.1 + 150 * 0.01),
        ),
    ],
)
def test_first_plan_cost(tmp_path, devices, expected_cost):
    assert solve_plant(tmp_path, devices).cost == pytest.approx(expected_cost, abs=0.001)


def test_storage_loses_energy_both_ways(tmp_path):
    rows = build_rows()
    for row in rows[49:]:
        row[2] = "1.0"
    optimum = solve_plant(tmp_path, [build_load(100), BATTERY | {"efficiency": 0.8}], rows=rows)
    assert optimum.cost == pytest.approx((1200 + 125) * 0.2 + (1200 - 80) * 1.0)


def test_storage_returns_to_the_files_initial_energy(tmp_path):
    optimum = solve_plant(tmp_path, [BATTERY | {"initial_kwh": 60}], [{"stored_kwh": 10}])
    assert optimum.cost == pytest.approx(50 * 0.2, abs=0.001)


def test_ramp_starts_from_the_previous_output(tmp_path):
    devices = [build_load(100), GENERATOR | {"ramp_kw": 25, "min_kw": 50}]
    assert solve_plant(tmp_path, devices).cost == pytest.approx(240)
    assert solve_plant(tmp_path, devices, [{}, {"output_kw": 0}]).cost == pytest.approx(
        240 + 150 * 0.25 * 0.1
    )
    assert solve_plant(tmp_path, devices, [{}, {"out_of_service": True}]).cost == pytest.approx(480)


def test_window_in_progress_receives_its_remaining_energy(tmp_path):
    draw_kw = solve_plant(tmp_path, [NIGHT_LOAD], [{"remaining_kwh": 7}]).draw_kw["plant"][0]
    assert [draw_kw[:24].sum() / 4, draw_kw[24:88].sum(), draw_kw[88:].sum() / 4] == pytest.approx([7, 0, 20])


def test_window_counts_real_intervals_when_clocks_go_back(tmp_path):
    start = datetime.datetime(2027, 10, 31, tzinfo=datetime.UTC)  # 6 of the window's 9 hours are left.
    draw_kw = solve_plant(tmp_path, [NIGHT_LOAD], start=start).draw_kw["plant"][0]
    assert draw_kw[:24].sum() / 4 == pytest.approx(80 * 6 / 9)


def test_grid_pays_for_rescheduling_only_where_the_target_is_shifted(tmp_path):
    scenario = build_scenario(tmp_path, build_document([build_load(100)]))
    inputs = PlanInputs(scenario.start_interval, previous_kw={"grid": np.full((2, 96), -100.0)})
    inputs.target_kw[0, :8] = -40
    inputs.previous_kw["grid"][0, 8:] = 0
    assert solve_central(scenario, inputs).cost == pytest.approx(480 + 80 * (0.2 + 0.12))


def test_held_site_keeps_its_row(tmp_path):
    scenario = build_scenario(tmp_path)
    inputs = PlanInputs(scenario.start_interval, held_kw={"plant": np.array([[10.0] * 96, [0.0] * 96])})
    assert solve_central(scenario, inputs).cost == pytest.approx(48)


def test_heat_demand_without_supply_is_infeasible(tmp_path):
    with pytest.raises(InfeasibleError):
        solve_plant(tmp_path, [build_load(90, "heat"), {"type": "heat_pump", "max_kw": 10, "cop": 3}])
