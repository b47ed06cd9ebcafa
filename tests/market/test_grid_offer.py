"""A silent grid connection's tariff gives the plans that its agent would, within the same limits."""

import numpy as np
import pytest

from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import DeviceOutage, SiteSilent
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import CurtailableLoad, Generator, Pv
from tests.market.plant_district import (
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
)

GRID = 0
SILENCE = SiteSilent(("grid",), at_minute=18)


def replan_engine_outage(grid, *events):
    """Without its engine, the works needs 300 kW more: -300 to 700 kW, of which it can shed 400 kW."""
    devices = (
        create_load(1, profile="load"),
        CurtailableLoad("electricity", 1.0, 400, 0.0, 0.9),
        Generator("electricity", 300, 0.01),
        Pv(profile="sun", peak_kw=800),
    )
    columns = {"load": np.repeat([100, 300, 100, 200], 24), "sun": np.arange(HORIZON) // 24 == 2}
    outage = DeviceOutage(("works",), "generator", at_minute=29.9)
    district = start_district(
        (grid, create_site("works", *devices, electricity=(1500, 1500))), (outage, *events), columns
    )
    district.run_until(29)
    district.physics.advance = lambda _: []  # No drift shifts the plan.
    district.run_until(31)
    assert list_final_failures(district) == []
    return district


def get_grid_row_w(district):
    return district.state.schedule.plan.power_w[GRID, ELECTRICITY]


GRIDS = {
    "unlimited": create_grid_site(2000, 2000),
    "limited": create_grid_site(550, 100),
    "own load": create_grid_site(650, 100, create_load(100)),
    "cheap peak": create_grid_site(2000, 2000, peak_charge_per_kw=2, base_peak_kw=450),
    "partly avoided peak": create_grid_site(2000, 2000, peak_charge_per_kw=6, base_peak_kw=450),
    "avoided peak": create_grid_site(2000, 2000, peak_charge_per_kw=20, base_peak_kw=450),
}


@pytest.mark.parametrize("name", GRIDS)
def test_offer_gives_the_plan_of_the_agent(name):
    expected, district = replan_engine_outage(GRIDS[name]), replan_engine_outage(GRIDS[name], SILENCE)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert get_grid_row_w(district) == pytest.approx(get_grid_row_w(expected), abs=5000)
    assert get_prices(district)[ELECTRICITY].mean() == pytest.approx(
        get_prices(expected)[ELECTRICITY].mean(), rel=0.02
    )


def test_silent_grid_connection_that_is_out_of_service_gets_no_supply():
    outage = DeviceOutage(("grid",), "grid", at_minute=2)
    standby = create_site("standby", Generator("electricity", 1000, 0.5), electricity=(0, 1000))
    works = create_site("works", create_load(500), electricity=(1000, 0))
    district = start_district((create_grid_site(2000, 0), works, standby), (outage, SILENCE))
    district.run_until(31)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert not get_grid_row_w(district).any()


def test_silent_grid_connection_whose_load_takes_the_surplus_keeps_the_import_price():
    solar = create_site("solar", Pv(profile=1.0, peak_kw=100), electricity=(0, 200))
    district = start_district((create_grid_site(2000, 2000, create_load(400)), solar), [SILENCE])
    district.run_until(31)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert get_prices(district)[ELECTRICITY] == pytest.approx(0.2, rel=0.05)


def test_silence_beside_a_full_feeder_repeats_no_correction_and_makes_no_roll_overdue(tmp_path):
    generate_scenario(tmp_path, 12, "winter", seed=56, has_feeder_limits=True)
    scenario, warm_starts = load_scenario(tmp_path), []
    district = InProcessDistrict(scenario, on_block=lambda _, item: warm_starts.append(item.state.warm_start))
    grid = scenario.sites[district.state.roster.topology.grid_sites[-1]]
    district.add_event(SiteSilent((grid.id,), at_minute=80))
    district.run_until(80)
    district.solve_ends.clear()
    district.run_until(136)
    assert len(district.solve_ends) <= 12 and list_final_failures(district) == []
    assert not any(item.overdue_count for item in warm_starts if item)


def start_own_generator_district(*events):
    """Without its engine, the works needs the contract's 500 kW, and 200 kW of the grid site's generator."""
    grid = create_grid_site(500, 500).devices[0]
    sites = (
        create_site("grid", grid, Generator("electricity", 400, 0.5), electricity=(0, 1000)),
        create_site("works", create_load(700), Generator("electricity", 300, 0.01), electricity=(1200, 0)),
    )
    return start_district(sites, events)


def test_silent_grid_connection_keeps_the_supply_that_its_generator_has_just_sold():
    district = start_own_generator_district(
        DeviceOutage(("works",), "generator", at_minute=2), SiteSilent(("grid",), at_minute=2.5)
    )
    district.run_until(31)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert district.state.schedule.plan.first_interval == district.state.rolled_interval
    assert district.state.credit.claims == ()


def test_silent_grid_connection_sells_no_power_of_a_generator_that_it_has_just_stopped():
    district = start_own_generator_district(
        DeviceOutage(("works",), "generator", at_minute=2, duration_minutes=30),
        SiteSilent(("grid",), at_minute=32.3),
        DeviceOutage(("works",), "generator", at_minute=40),
    )
    district.run_until(46)
    assert -get_grid_row_w(district).min() <= 500_000


def test_grid_connection_renews_its_offer_after_a_solve_has_started_its_generator():
    outage = DeviceOutage(("works",), "generator", at_minute=2, duration_minutes=12.9)
    district = start_own_generator_district(outage, SiteSilent(("grid",), at_minute=2.5))
    district.run_until(16)
    assert get_grid_row_w(district)[HORIZON // 2] == pytest.approx(-400_000, abs=10_000)


def test_grid_connection_whose_generator_stays_idle_keeps_its_offer():
    district = start_own_generator_district()
    district.run_until(16)
    assert district.state.settlement.tariffs[GRID].is_offer


def test_grid_connection_pays_no_rent_on_its_generators_supply():
    district = start_own_generator_district(DeviceOutage(("works",), "generator", at_minute=2))
    district.run_until(31)
    positions = district.state.settlement.positions
    expected_micros = 500 / 4 * (0.5 - 0.2) * 1e6
    assert positions[max(positions)].rents[GRID].amount_micros == pytest.approx(expected_micros, rel=0.02)


def test_grid_connection_pays_no_rent_on_its_loads_draw():
    """The surplus fills the contract's 100 kW and the grid site's load of 200 kW, so the price is 0."""
    grid = create_site("grid", *create_grid_site(500, 100, create_load(200)).devices, electricity=(500, 500))
    solar = create_site("solar", Pv(profile=1.0, peak_kw=400), electricity=(0, 500))
    district = start_district((grid, solar))
    district.run_until(31)
    positions = district.state.settlement.positions
    assert positions[max(positions)].rents[GRID].amount_micros == pytest.approx(100 / 4 * 0.05e6, rel=0.05)


def test_importing_grid_connection_does_not_declare_its_load():
    works = create_site("works", create_load(300), electricity=(500, 0))
    district = start_district((create_grid_site(1000, 100, create_load(200)), works))
    district.run_until(16)
    assert district.state.settlement.tariffs[GRID].own_flows_w is None
