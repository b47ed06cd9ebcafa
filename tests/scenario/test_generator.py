import typing

import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import BatchLoad, Device, EvCharger, EvFleet
from tests.oracle.central import list_path, solve_central, sum_flows
from tests.oracle.model import PlanInputs


def generate_and_load(directory, site_count, season="winter", day_count=1, **options):
    generate_scenario(directory, site_count, season, day_count, seed=1, **options)
    return load_scenario(directory)


@pytest.mark.parametrize("site_count", [4, 25])
@pytest.mark.parametrize("season", ["winter", "spring", "summer", "autumn"])
def test_grid_limit_binds_and_energy_centre_is_dispensable(tmp_path, season, site_count):
    scenario = generate_and_load(tmp_path, site_count, season)
    *_, energy_centre, grid = scenario.sites
    assert (len(scenario.sites), scenario.warnings) == (site_count, ())
    assert {type(device) for site in scenario.sites for device in site.devices} == set(
        typing.get_args(Device)
    ) - {EvCharger, EvFleet, BatchLoad}

    optimum = solve_central(scenario)
    assert -optimum.draw_kw[grid.id][0].min() == pytest.approx(grid.electricity.max_supply_kw, abs=0.01)

    inputs = PlanInputs(scenario.start_interval, held_kw={energy_centre.id: np.zeros((2, 96))})
    assert optimum.cost < solve_central(scenario, inputs).cost < 3 * optimum.cost


def test_summer_district_is_feasible_all_year(tmp_path):
    scenario = generate_and_load(tmp_path, 6, "summer", day_count=366)
    assert scenario.end_interval == scenario.start_interval + 367 * 96 + 1
    coldest_index = int(scenario.forecast.columns["ambient_c"][:-96].argmin())
    for index in (coldest_index, 366 * 96 + 1):
        assert solve_central(scenario, PlanInputs(scenario.start_interval + index)).cost > 0


def test_sizes_are_uneven(tmp_path):
    scenario = generate_and_load(tmp_path, 400)
    sizes_kw = sorted(site.electricity.max_draw_kw for site in scenario.sites[:-2])
    assert sum(sizes_kw[-40:]) > 0.4 * sum(sizes_kw)
    assert len({site.feeder for site in scenario.sites[:-1]}) == 20


def test_seed_determines_the_files(tmp_path):
    contents = []
    for name, seed in (("first", 1), ("second", 1), ("third", 2)):
        generate_scenario(tmp_path / name, 8, "winter", 1, seed)
        contents.append([path.read_bytes() for path in sorted((tmp_path / name).iterdir())])
    assert contents[0] == contents[1] != contents[2]


def test_event_can_be_appended(tmp_path):
    generate_scenario(tmp_path, 4, "winter", 1, 1)
    with (tmp_path / "scenario.toml").open("a") as file:
        file.write('[[events]]\ntype = "site_silent"\nat_minute = 0\nsites = ["factory-000"]\n')
    assert load_scenario(tmp_path).events[0].sites == ("factory-000",)


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        ((3, "winter", 1, 1), "the site count is 3"),
        ((4, "monsoon", 1, 1), "the season is 'monsoon'"),
        ((4, "winter", 367, 1), "the day count is 367"),
        ((4, "winter", 1, -1), "the seed is -1"),
    ],
)
def test_invalid_argument(tmp_path, arguments, expected_message):
    with pytest.raises(InputError, match=expected_message):
        generate_scenario(tmp_path, *arguments)
    assert list(tmp_path.iterdir()) == []


def test_no_site_dominates_a_flat_district(tmp_path):
    generate_scenario(tmp_path, 400, "summer", 1, seed=3, is_flat=True)
    sites = load_scenario(tmp_path).sites
    widths_w = np.array([[limits.upper_w - limits.lower_w for limits in site.limits] for site in sites])
    assert len(sites) == 400
    assert (widths_w.max(axis=0) < 0.1 * widths_w.sum(axis=0)).all()


def test_plant_changes_only_units_and_adds_batches(tmp_path):
    plain, scenario = (generate_and_load(tmp_path / str(flag), 30, has_plant=flag) for flag in (False, True))
    devices = [device for site in scenario.sites for device in site.devices]
    assert scenario.warnings == () and any(isinstance(device, BatchLoad) for device in devices)
    assert all(device.min_on_kw for device in devices if device.type_name in ("generator", "chp"))
    plain_types = [type(device) for site in plain.sites for device in site.devices]
    assert [type(device) for device in devices if not isinstance(device, BatchLoad)] == plain_types


@pytest.mark.parametrize("site_count", range(4, 8))
def test_smallest_districts_can_have_nested_feeders(tmp_path, site_count):
    assert len(generate_and_load(tmp_path, site_count, is_nested=True).sites) == site_count


def test_nested_feeders_have_four_levels_with_limits_that_bind(tmp_path):
    scenario = generate_and_load(tmp_path, 30, is_nested=True)
    paths = [list_path(scenario, site, 0) for site in scenario.sites[:-1]]
    limits_kw = {
        feeder.id: feeder.electricity.max_draw_kw for feeder in scenario.feeders if feeder.electricity
    }
    assert scenario.warnings == () and {len(path) for path in paths} == {4}
    assert all(limits_kw.keys() & level for level in map(set, zip(*paths, strict=True)))
    flows_kw = sum_flows(scenario, solve_central(scenario).draw_kw)
    assert sum(flows_kw[name][0].max() > limit_kw - 0.01 for name, limit_kw in limits_kw.items()) >= 2
