"""A silent grid connection's tariff gives the plans that its agent would, within the same limits."""

import numpy as np
import pytest

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, PAYLOAD_OFFSET
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import ELECTRICITY, HORIZON
from gridquorum.simulation.events import DeviceOutage, SiteSilent
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import CurtailableLoad, Generator, Grid, Pv
from tests.market.plant_district import (
    create_grid_site,
    create_load,
    create_site,
    get_prices,
    list_final_failures,
    start_district,
    take_out_of_service,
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


def create_stepped_grid_site(*devices):
    """The works of `replan_engine_outage` reaches each import and export step."""
    terms = (150, 100, 0.1, 0.08), (300, 100, 0.25, 0.05), (2000, 2000, 0.4, 0.02)
    grids = (
        Grid(
            max_import_kw=import_kw,
            max_export_kw=export_kw,
            import_price=import_price,
            export_price=export_price,
        )
        for import_kw, export_kw, import_price, export_price in terms
    )
    return create_site("grid", *grids, *devices, electricity=(2000, 2000))


GRIDS = {
    "three grids": create_stepped_grid_site(),
    "three grids and a load": create_stepped_grid_site(create_load(80)),
    "three grids and solar": create_stepped_grid_site(Pv(profile=1.0, peak_kw=80)),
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
    prices, expected_prices = (get_prices(item)[ELECTRICITY] for item in (district, expected))
    assert prices.mean() == pytest.approx(expected_prices.mean(), rel=0.02)
    # A peak charge can be spread over the intervals at the peak in many ways.
    assert "peak" in name or prices == pytest.approx(expected_prices, rel=0.05, abs=0.001)


def test_tariff_fits_an_entry_whatever_its_grids():
    prices = np.random.default_rng(0).uniform(0.1, 0.4, (8, HORIZON))
    grids = [
        Grid(max_import_kw=100, max_export_kw=0, import_price=f"price {index}", export_price=0.0)
        for index in range(len(prices))
    ]
    sites = (
        create_site("grid", *grids, electricity=(0, 800)),
        create_site("works", create_load(50), electricity=(100, 0)),
    )
    district = start_district(sites, columns={f"price {index}": row for index, row in enumerate(prices)})
    district.run_until(1)
    tariff = district.state.settlement.tariffs[GRID]
    assert tariff.is_offer and len(encode(tariff)) <= MAX_ENTRY_SIZE - PAYLOAD_OFFSET


def test_silent_grid_connection_that_is_out_of_service_gets_no_supply():
    outage = DeviceOutage(("grid",), "grid", at_minute=2)
    standby = create_site("standby", Generator("electricity", 1000, 0.5), electricity=(0, 1000))
    works = create_site("works", create_load(500), electricity=(1000, 0))
    district = start_district((create_grid_site(2000, 0), works, standby), (outage, SILENCE))
    district.run_until(31)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert not get_grid_row_w(district).any()


def run_reduced_grid(devices, lost_index, interval_count, *events):
    """The grid site's device `lost_index` is out of service for `interval_count` intervals, or for good.

    From minute 30 on, the works needs 300 kW more. A standby plant supplies what the grids cannot.
    """
    standby = create_site("standby", Generator("electricity", 1000, 0.5), electricity=(0, 1000))
    works = create_site("works", create_load(700), Generator("electricity", 300, 0.01), electricity=(1000, 0))
    sites = create_site("grid", *devices, electricity=(2000, 2000)), works, standby
    district = start_district(sites, (DeviceOutage(("works",), "generator", at_minute=29.9), *events))
    district.run_until(2)
    if lost_index is not None:
        take_out_of_service(district, GRID, lost_index, interval_count)
    district.physics.advance = lambda _: []  # No drift shifts the plan.
    district.run_until(61)
    assert list_final_failures(district) == []
    return district


CHEAP_GRID, MIDDLE_GRID, DEAR_GRID = create_stepped_grid_site().devices


@pytest.mark.parametrize(
    ("devices", "lost_index", "interval_count"),
    [
        pytest.param((DEAR_GRID,), 0, None, id="only grid"),
        pytest.param((DEAR_GRID,), 0, 12, id="only grid, for 3 hours"),
        pytest.param((DEAR_GRID, create_load(80)), 0, 12, id="only grid, beside a load"),
        pytest.param((CHEAP_GRID, MIDDLE_GRID, DEAR_GRID), 0, 12, id="cheapest grid"),
        pytest.param((CHEAP_GRID, MIDDLE_GRID, DEAR_GRID), 2, 12, id="dearest grid"),
        pytest.param(
            (CHEAP_GRID, MIDDLE_GRID, DEAR_GRID, create_load(80)), 0, None, id="grid, beside a load"
        ),
        pytest.param((CHEAP_GRID, create_load(250)), None, None, id="load beyond the contract"),
    ],
)
def test_offer_gives_the_plan_of_the_agent_whose_grids_lack_capacity(devices, lost_index, interval_count):
    expected = run_reduced_grid(devices, lost_index, interval_count)
    district = run_reduced_grid(devices, lost_index, interval_count, SILENCE)
    assert district.state.schedule.plan.rounds[GRID] == 0 and district.state.settlement.tariffs[GRID].is_offer
    assert get_grid_row_w(district) == pytest.approx(get_grid_row_w(expected), abs=5000)
    assert get_prices(district)[ELECTRICITY] == pytest.approx(get_prices(expected)[ELECTRICITY], rel=0.05)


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
    # The first plan at the offer is provisional until its repeat has awaited the agent.
    assert len({id(item) for item in warm_starts if item and item.overdue_count}) == 1


def start_own_generator_district(*events, other_sites=()):
    """Without its engine, the works needs the contract's 500 kW, and 200 kW of the grid site's generator."""
    grid = create_grid_site(500, 500).devices[0]
    sites = (
        create_site("grid", grid, Generator("electricity", 400, 0.5), electricity=(0, 1000)),
        create_site("works", create_load(700), Generator("electricity", 300, 0.01), electricity=(1200, 0)),
    )
    return start_district((*sites, *other_sites), events)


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


def test_offer_stands_if_the_agent_stops_in_a_solve_that_has_started_its_generator():
    """The engine is back before the roll, and the office has closed."""
    district = start_own_generator_district(
        DeviceOutage(("works",), "generator", at_minute=2, duration_minutes=12.9),
        DeviceOutage(("office",), "fixed_load", at_minute=14.9),
        other_sites=[create_site("office", create_load(50), electricity=(100, 0))],
    )
    district.run_until(2)
    agent, update_tariff = district.agents[GRID], district.agents[GRID].update_tariff

    def stop_when_generator_starts():
        if agent._unsigned_plan[2].get_controls()[1].max() > 150:
            district.add_event(SiteSilent(("grid",), at_minute=2))
        return update_tariff()

    agent.update_tariff = stop_when_generator_starts
    district.run_until(16)
    assert district.state.schedule.plan.rounds[GRID] == 0
    assert get_grid_row_w(district)[HORIZON // 2] == pytest.approx(-400_000, abs=10_000)
    assert get_prices(district)[ELECTRICITY, HORIZON // 2] == pytest.approx(0.2, rel=0.05)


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


def test_active_rounds_ask_a_narrow_grid_connection_for_its_offer():
    sites = [create_grid_site(300, 0)]
    for index in range(24):
        load = CurtailableLoad("electricity", 1.0, 10 + index, 0.0, 0.15 + index / 100)
        sites.append(create_site(f"works-{index}", load, electricity=(2000, 0)))
    events = (
        SiteSilent(("grid",), at_minute=1),
        DeviceOutage(("works-23",), "curtailable_load", at_minute=14.9),
    )
    district = start_district(sites, events, parameters=MarketParameters(active_set_min_site_count=0))
    district.run_until(17)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.power_w[GRID, ELECTRICITY] == pytest.approx(-300_000, abs=2000)
