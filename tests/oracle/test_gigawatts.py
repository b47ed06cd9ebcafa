"""Real planners and the central solver on a district whose grid connection has 15 GW."""

import tomllib

import numpy as np
import tomli_w

from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import SCENARIO_FILE_NAME, load_scenario
from tests.oracle.comparison import measure_schedule
from tests.oracle.driver import Driver


def scale_powers(value, factor, key=""):
    if isinstance(value, dict):
        return {name: scale_powers(item, factor, name) for name, item in value.items()}
    if isinstance(value, list):
        return [scale_powers(item, factor, key) for item in value]
    if isinstance(value, str) or "per_kw" in key or "_kw" not in f"_{key}":
        return value / factor if "per_kw2" in key or "quadratic" in key else value
    return value * factor


def test_solves_of_a_15_gigawatt_district_reach_the_optimum(tmp_path):
    generate_scenario(tmp_path, 20, day_count=1, seed=5)
    document = tomllib.loads((tmp_path / SCENARIO_FILE_NAME).read_text())
    factor = 15e6 / document["sites"][-1]["electricity"]["max_supply_kw"]
    document = scale_powers(document, factor) | {"balance_tolerance_kw": 1000.0}
    (tmp_path / SCENARIO_FILE_NAME).write_text(tomli_w.dumps(document))
    scenario = load_scenario(tmp_path)
    driver = Driver(scenario, scenario.start_interval)
    for step in "cro":
        assert driver.run_step(step).is_published
        assert np.abs(driver.state.schedule.plan.power_w).max() > 2**33
        assert abs(measure_schedule(driver).cost_gap) < 0.001
