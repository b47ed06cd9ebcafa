"""Shortages that only a costly device can cover, with the real planners and the central oracle."""

import numpy as np
import pytest

from tests.oracle.comparison import measure_schedule
from tests.oracle.driver import Driver
from tests.scenario.builders import BATTERY, GENERATOR, build_document, build_load, build_rows, build_scenario


@pytest.mark.parametrize("cost", [5, 100, 500])
@pytest.mark.parametrize(
    ("import_kw", "fault"), [(350, "none"), (400, "none"), (350, "missing"), (400, "late")]
)
def test_cost_is_within_the_target_when_curtailment_sets_the_price(tmp_path, import_kw, fault, cost):
    """The battery spreads a small shortage over many intervals, and most of the power is not curtailed."""
    rows = build_rows(row_count=2 * 96)
    for index, row in enumerate(rows[1:]):
        row[1] = f"{0.7 + 0.3 * np.sin(index * np.pi / 48):.4f}"
    load = build_load(300, profile="base_load")
    document = build_document([load | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": cost}])
    grid, plant = document["sites"]
    grid["devices"][0]["max_import_kw"] = import_kw
    for name, device in (("store", BATTERY), ("works", GENERATOR), ("office", build_load(100))):
        document["sites"].append(
            plant | {"id": name, "devices": [build_load(60, profile="base_load"), device]}
        )
    scenario = build_scenario(tmp_path, document, rows)
    driver = Driver(scenario, scenario.start_interval, fault)
    # Late answers come from the battery's and the generator's sites.
    driver.is_faulty[:] = False, False, True, True, False
    for step in "cr":
        assert driver.run_step(step).is_published
        assert driver.state.schedule.plan.prices.max() / 2**24 == pytest.approx(cost, rel=0.1)
        assert abs(measure_schedule(driver).cost_gap) < (0.001 if fault == "none" else 0.005)


@pytest.mark.parametrize("cost", [0.5, 5, 100])
@pytest.mark.parametrize("shortage_kw", [4, 12, 50, 180, -12, -50])
def test_small_imbalance_that_enters_a_warm_solve_is_priced_at_its_cost(tmp_path, shortage_kw, cost):
    """Every other interval has converged at once, and only one small site can respond."""
    rows = build_rows(row_count=2 * 96)
    for index, row in enumerate(rows[1:]):
        row[1] = str(int(index == 96))
    # The others draw 700 kW, and the grid connection can supply 1,000 kW or take as much.
    step_kw = shortage_kw + (300 if shortage_kw > 0 else -1700)
    document = build_document([build_load(step_kw, profile="base_load")])
    plant = document["sites"][1]
    plant["electricity"] = {"max_draw_kw": 2000, "max_supply_kw": 2000}
    reserve = [build_load(200) | {"type": "curtailable_load", "min_fraction": 0, "cost_per_kwh": cost}]
    reserve += [{"type": "heat_pump", "max_kw": 200, "cop": 1}]
    reserve += [{"type": "heat_dump", "max_kw": 200, "cost_per_kwh": cost}]
    for index, devices in enumerate([reserve, *[[build_load(50)]] * 10]):
        site = {"id": f"site-{index}", "feeder": plant["feeder"], "electricity": {"max_draw_kw": 400}}
        document["sites"].append(site | {"devices": devices})
    scenario = build_scenario(tmp_path, document, rows)
    driver = Driver(scenario, scenario.start_interval)
    assert [driver.run_step(step).is_published for step in "cr"] == [True, True]
    price = driver.state.schedule.plan.prices[0, -1] / 2**24
    assert price == pytest.approx(np.sign(shortage_kw) * cost, rel=0.05)
