"""Solves of a district with a depot, against the optimum in which every vehicle has its own variables."""

import datetime

import msgspec
import numpy as np
import pytest

from tests.fleet.depots import draw_vehicles
from tests.oracle.comparison import MAX_COST_GAP, measure_schedule
from tests.oracle.driver import Driver
from tests.scenario.builders import BATTERY, START, build_document, build_load, build_rows, build_scenario

EXPECTED = [
    {"arrival": datetime.time(0, 20), "departure": datetime.time(1, 10), "energy_kwh": 30, "count": 2},
    {
        "arrival": datetime.time(18),
        "departure": datetime.time(6, 5),
        "energy_kwh": 90,
        "weekdays": ["Monday"],
    },
    {"arrival": datetime.time(21), "departure": datetime.time(5), "energy_kwh": 60, "weekdays": ["sun"]},
]


@pytest.mark.parametrize("max_kw", [150, 450])
def test_depots_solves_reach_the_optimum(tmp_path, max_kw):
    generator, rows = np.random.default_rng(max_kw), build_rows(row_count=192)
    for row in rows[1:]:
        row[2] = f"{generator.uniform(0.1, 0.4):.4f}"
    vehicles = draw_vehicles(generator, 6, "night")
    offset = START - vehicles[0].arrival.replace(hour=0, minute=0, second=0, microsecond=0)
    tables = [
        msgspec.to_builtins(item) | {"arrival": item.arrival + offset, "departure": item.departure + offset}
        for item in vehicles
    ]
    fleet = {"type": "ev_fleet", "max_kw": max_kw, "charger_kw": 50, "min_charging_kw": 4.2}
    devices = [fleet | {"expected": EXPECTED, "vehicles": tables}, build_load(40), BATTERY]
    scenario = build_scenario(tmp_path, build_document(devices), rows)
    driver = Driver(scenario, scenario.start_interval)
    for step in "crrdrrr":
        assert driver.run_step(step).is_published
        assert abs(measure_schedule(driver).cost_gap) <= MAX_COST_GAP
