"""Closing among few sites, with the real planners and the central oracle."""

from pathlib import Path

from tests.oracle.comparison import measure_schedule
from tests.oracle.driver import Driver, load_district
from tests.scenario.builders import GENERATOR, build_document, build_load, build_rows, build_scenario


def test_cost_is_within_the_target_when_stores_slide_along_a_nearly_flat_cost():
    """A standby generator sets every price, so only the stores' small losses decide when it runs."""
    driver = Driver(*load_district(str(Path(__file__).parent / "sliding_stores")))
    for step in "crr":
        assert driver.run_step(step).is_published
        assert abs(measure_schedule(driver).cost_gap) < 0.001


def test_high_price_converges_although_a_site_is_not_connected_to_its_market(tmp_path):
    document = build_document([build_load(100), GENERATOR | {"cost_per_kwh": 5}])
    grid, plant = document["sites"]
    grid["devices"][0]["max_import_kw"] = 50
    boiler = {"id": "boiler", "feeder": plant["feeder"], "heat": plant["heat"]}
    document["sites"].append(boiler | {"devices": [GENERATOR | {"market": "heat"}]})
    scenario = build_scenario(tmp_path, document, build_rows(row_count=2 * 96))
    driver = Driver(scenario, scenario.start_interval)
    driver.run_step("c")
    result = driver.run_step("r")
    assert result.is_published
    assert result.round_count < 60
