"""Closing among few sites, with the real planners and the central oracle."""

from pathlib import Path

import numpy as np
import pytest

from gridquorum.site.specification import CurtailableLoad, Pv, Storage
from tests.market.plant_district import create_grid_site, create_load, create_site, start_district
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


@pytest.mark.parametrize("size_kw", [0.25, 1, 4])
def test_district_of_a_few_kw_is_certified(size_kw):
    hours = np.arange(96) / 4
    columns = {
        "tariff": np.where((hours >= 7) & (hours < 19), 0.25, 0.15),
        "sun": np.sin((hours - 6) * np.pi / 12).clip(0),
        "load": 0.6 + 0.4 * np.sin(hours * np.pi / 12) ** 2,
    }
    battery = Storage("electricity", 2 * size_kw, size_kw, size_kw, efficiency=0.95)
    shop_devices = (
        Pv(profile="sun", peak_kw=size_kw),
        CurtailableLoad("electricity", 1.0, size_kw / 2, 0, 0.2),
    )
    sites = (
        create_site(
            "house", create_load(0.3 * size_kw, profile="load"), battery, electricity=(3 * size_kw, size_kw)
        ),
        create_site("shop", *shop_devices, electricity=(size_kw, size_kw)),
        create_grid_site(2 * size_kw, size_kw, import_price="tariff"),
    )
    district = start_district(sites, columns=columns)
    district.run_until(-14.9)
    assert district.state.schedule.plan.is_certified and district.solve_ends[0].round_count < 100
