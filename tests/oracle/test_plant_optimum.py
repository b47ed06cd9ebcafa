"""The mixed-integer reference on districts whose cost follows from arithmetic. Imports cost 0.2."""

import datetime
import random

import msgspec
import numpy as np
import pytest

from gridquorum.site import specification as spec
from tests.oracle import parks
from tests.oracle.central import solve_central
from tests.oracle.mixed_integer import Limits, solve_mixed
from tests.oracle.model import PlanInputs, SiteModel
from tests.oracle.plant_optimum import fix_commitments, solve_plant_optimum
from tests.oracle.plant_rules import list_broken_rules
from tests.oracle.program import InfeasibleError, Program
from tests.scenario.builders import GENERATOR, START, build_document, build_load, build_rows, build_scenario

FIRST_INTERVAL = int(START.timestamp()) // 900
LIMITS = Limits(np.inf)
# It saves 0.1 per kWh of the load, and each kWh that it exports loses 0.15.
ENGINE = GENERATOR | {"min_on_kw": 50}
BATCH = {
    "type": "batch_load",
    "market": "electricity",
    "power_kw": 40,
    "duration_minutes": 120,
    "window_start": datetime.time(0),
    "window_end": datetime.time(6),
}


def build_plant(directory, devices, load_kw):
    """The load is `load_kw` in the first intervals, and 0 after them."""
    rows = build_rows()
    for row, power_kw in zip(rows[1:], np.pad(load_kw, (0, 96 - len(load_kw))), strict=True):
        row[1] = str(power_kw)
    return build_scenario(directory, build_document([build_load(1, profile="base_load"), *devices]), rows)


@pytest.mark.parametrize(
    ("device", "state", "load_kw", "expected_cost"),
    [
        (ENGINE, {}, [20] * 4, 4),
        (ENGINE | {"start_cost": 3, "running_cost_per_hour": 2}, {}, [100] * 4, 15),
        (ENGINE | {"start_cost": 11}, {}, [100] * 4, 20),
        (ENGINE | {"start_cost": 11, "initial_on": True}, {}, [100] * 4, 10),
        (ENGINE | {"min_up_minutes": 90}, {}, [100] * 4, 10 + 25 * 0.15),
        (ENGINE | {"min_up_minutes": 90}, {}, [0] * 95 + [100], 2.5),
        (ENGINE | {"min_down_minutes": 30}, {}, [100, 100, 0, 100, 100], 10 + 12.5 * 0.15),
        (ENGINE | {"min_down_minutes": 60, "initial_state_minutes": 30}, {}, [100] * 4, 15),
        (ENGINE | {"min_up_minutes": 60}, {"is_on": True, "state_minutes": 15}, [0], 37.5 * 0.15),
        (ENGINE | {"ramp_kw": 25}, {"output_kw": 0}, [100] * 6, 30 - 0.025 * (50 + 75 + 100) * 2),
        (ENGINE | {"ramp_kw": 25}, {}, [100] * 3, 15 - 0.025 * (100 + 75 + 50)),
        (ENGINE | {"ramp_kw": 25}, {"is_on": True, "output_kw": 100}, [0], (75 + 50) / 4 * 0.15),
        (ENGINE | {"quadratic_cost": 0.0007}, {}, [100] * 4, 20 - 0.1**2 / 4 / 0.0007),
        (ENGINE, {"out_of_service": True}, [100] * 4, 20),
        (BATCH, {}, [-40, 0] * 12, 16 - 40 * 0.2 + 80 * 0.05),
        (BATCH, {"run_start": FIRST_INTERVAL - 96}, [0], 16),
        (BATCH | {"window_start": datetime.time(22)}, {"run_start": FIRST_INTERVAL - 6}, [0], 4),
        (BATCH | {"window_start": datetime.time(22), "window_end": datetime.time(1)}, {}, [0], 0),
        (BATCH | {"weekdays": ["tue"]}, {}, [0], 0),
    ],
)
def test_bound_is_just_below_the_cost(tmp_path, device, state, load_kw, expected_cost):
    scenario = build_plant(tmp_path, [device], load_kw)
    inputs = PlanInputs(FIRST_INTERVAL, states={"plant": [{}, state]})
    optimum = solve_plant_optimum(scenario, inputs, LIMITS)
    assert expected_cost - 0.03 <= optimum.lower_bound <= expected_cost + 1e-4
    fixed_cost = solve_central(scenario, fix_commitments(scenario, inputs, optimum.commitments)).cost
    assert fixed_cost == pytest.approx(expected_cost, abs=0.002)


def test_heat_below_a_pumps_minimum_load_is_infeasible_although_its_relaxation_is_not(tmp_path):
    pump = {"type": "heat_pump", "max_kw": 100, "cop": 3, "min_on_kw": 40}
    scenario = build_plant(tmp_path, [pump, build_load(90, "heat")], [0])
    assert solve_plant_optimum(scenario, PlanInputs(FIRST_INTERVAL)).lower_bound == pytest.approx(144)
    with pytest.raises(InfeasibleError):
        solve_plant_optimum(scenario, PlanInputs(FIRST_INTERVAL), LIMITS)


def test_relaxation_that_the_solver_gives_up_on_proves_nothing(tmp_path, monkeypatch):
    monkeypatch.setattr("tests.oracle.program.MAX_SCALED_VALUE", 0)
    scenario = build_plant(tmp_path, [ENGINE], [100] * 4)
    assert solve_plant_optimum(scenario, PlanInputs(FIRST_INTERVAL), LIMITS).cost == pytest.approx(10)


def draw_case(generator):
    """Return a device, its state and set-points, of which about a third are valid."""
    choose = generator.choice
    if generator.random() < 0.3:
        device, power_kw = BATCH | {"window_start": datetime.time(choose([0, 22]))}, np.zeros(96)
        start = choose([0, 0, 3, 16, 17])
        power_kw[start : start + choose([8, 8, 8, 2, 9])] = 40
        return device, {"run_start": choose([None, None, FIRST_INTERVAL - 6, FIRST_INTERVAL - 90])}, power_kw
    device = ENGINE | choose([{}, {"ramp_kw": 25}, {"ramp_kw": 75}])
    device |= {"min_up_minutes": choose([15, 45]), "min_down_minutes": choose([15, 45])}
    previous_kw, *outputs_kw = (choose([0, 0, 0, 50, 50, 50, 75, 100]) for _ in range(4))
    state = {"is_on": previous_kw > 0, "state_minutes": choose([15, 30, 45])}
    state["output_kw"] = choose([None, previous_kw, previous_kw])
    outputs_kw[0] = choose([outputs_kw[0]] * 8 + [30, 110])
    return device, state, np.pad(np.repeat(outputs_kw, [choose([1, 3]) for _ in outputs_kw]), (0, 96))[:96]


def test_constraints_admit_exactly_the_set_points_that_pass_the_rules(tmp_path):
    forecast, generator, outcomes = build_scenario(tmp_path).forecast, random.Random(1), set()
    for _ in range(400):
        keys, state, power_kw = draw_case(generator)
        device, program = msgspec.convert(keys, spec.Device), Program()
        inputs = PlanInputs(FIRST_INTERVAL, states={"site": [state]})
        model = SiteModel(program, spec.SiteSpecification("site", devices=(device,)), forecast, inputs)
        program.require_zero(model.power_vectors[0] - power_kw)
        broken_rules = list_broken_rules(device, state, forecast, FIRST_INTERVAL, power_kw)
        try:
            solve_mixed(program, LIMITS, 0.0)
        except InfeasibleError:
            assert broken_rules, (keys, state, power_kw[:12])
        else:
            assert not broken_rules, (keys, state, power_kw[:12])
        outcomes.add(tuple(broken_rules))
    rules = ("minimum load", "maximum power", "minimum up time", "minimum down time", "ramp", "whole run")
    assert outcomes >= {(), *((rule,) for rule in rules)}


@pytest.mark.parametrize(
    ("engine_count", "min_on_kw", "is_hard"), [(3, 150, True), (2, 150, False), (3, 400, False)]
)
def test_park_is_hard_only_if_feasible_and_both_roundings_fail(tmp_path, engine_count, min_on_kw, is_hard):
    """The engines share 80 kW in the relaxation, and nothing can be exported."""
    engine = GENERATOR | {"max_kw": 400, "cost_per_kwh": 0.3, "min_on_kw": min_on_kw}
    document = build_document([build_load(380), *[engine] * engine_count])
    document["sites"][0]["devices"][0] |= {"max_import_kw": 300, "max_export_kw": 0}
    assert parks.is_hard(build_scenario(tmp_path, document)) == is_hard
