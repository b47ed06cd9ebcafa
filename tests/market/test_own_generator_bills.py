"""A grid site's generator adds no rent and no peak, also in the solve that starts it."""

import copy

import pytest
from msgspec.structs import replace

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON
from gridquorum.simulation.events import DeviceOutage
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.site.agent_core import create_commitment
from gridquorum.site.specification import ConnectionLimits, Generator
from gridquorum.site.tariff import compute_own_draw_kw, create_tariff
from tests.market import limited_district
from tests.market.final_days import finalize_days
from tests.market.plant_district import create_grid_site, create_load, create_site, start_district
from tests.market.test_correction_retries import run_step
from tests.market.test_corrections import create_step, list_corrections, restart_agent, run_until


def get_peak_w(district):
    """Return by how much the month's import has exceeded the base peak."""
    (peak,) = district.state.settlement.peaks.values()
    return peak.excess_w


def start_outage_district(outage_minute):
    """From minute 15 on, the works draws 700 kW, of which the grid site's generator supplies 300 kW."""
    load = create_load(700, profile="load")
    grid = create_grid_site(1000, 0, peak_charge_per_kw=12, base_peak_kw=400).devices[0]
    sites = (
        create_site("grid", grid, Generator("electricity", 400, 0.5), electricity=(0, 1000)),
        create_site("works", load, Generator("electricity", 400, 0.01), electricity=(1200, 0)),
    )
    outage = DeviceOutage(("works",), "generator", at_minute=outage_minute)
    return start_district(sites, [outage], {"load": [outage_minute > 14] + [1] * 95})


def test_generator_that_a_solve_starts_is_no_import():
    district = start_outage_district(14.9)
    district.run_until(31)
    assert district.bills[-1][1][0].metered_wh[0] == pytest.approx(-700_000 / 4, rel=0.01)
    assert get_peak_w(district) == pytest.approx(0, abs=5_000)
    # The connection has no rent in the first interval.
    rent = finalize_days(district.state).sum_lines(0, LineKind.RENT) / 1e6
    assert rent == pytest.approx(100 / 4 * (0.5 - 0.2), rel=0.05)


@pytest.mark.parametrize("restart_minute", [6, 15])
def test_generator_is_no_import_after_a_restart_between_bid_and_publication(restart_minute):
    district = start_outage_district(5)
    district.run_until(4.9)
    agent = district.agents[0]
    agent.adopt_row = lambda *_: False
    district.run_until(5.5)
    agent.request_solve = agent.answer_request = lambda *_: []
    district.run_until(restart_minute)
    restart_agent(district, 0, agent.controller.update_record())
    district.run_until(31)
    assert district.bills[-1][1][0].metered_wh[0] == pytest.approx(-700_000 / 4, rel=0.01)
    assert get_peak_w(district) == pytest.approx(0, abs=5_000)


def run_until_restart(is_row_stored):
    """The agent stops at minute 5, before the tariff of its published bid. Also return that solve's row."""
    district = start_outage_district(5)
    district.run_until(4.9)
    agent, rows = district.agents[0], []

    def record_row(header, row):
        if header.outcome.schedule.binding_interval is None:
            return False
        rows.append(create_commitment(header.outcome.schedule, row, None, None))
        return is_row_stored and type(agent).adopt_row(agent, header, row)

    agent.adopt_row, agent.revise_tariff = record_row, lambda: None
    district.run_until(5.5)
    agent.adopt_row = lambda *_: False
    agent.request_solve = agent.answer_request = agent.declare_limits = lambda *_: []
    district.run_until(20)
    restart_agent(district, 0, agent.controller.update_record())
    return district, rows[-1]


def test_generator_that_a_missed_row_starts_within_its_interval_counts_with_its_mean():
    district, commitment = run_until_restart(is_row_stored=False)
    district.run_until(21)
    controller = district.agents[0].controller
    controller.insert_commitments([commitment], controller.record.height)
    district.run_until(22)
    next_day = district.state.settlement.positions[controller.interval + HORIZON]
    assert next_day.rents[0].terms.base_peak_w == pytest.approx(700_000, abs=5_000)
    district.run_until(31)
    # The generator's 300 kW were missing for 6 of 15 minutes.
    assert get_peak_w(district) == pytest.approx(120_000, abs=5_000)


def test_generator_is_no_import_after_a_stop_between_the_stored_row_and_its_tariff():
    district, _ = run_until_restart(is_row_stored=True)
    district.run_until(31)
    assert get_peak_w(district) == pytest.approx(0, abs=5_000)


@pytest.mark.parametrize("method_name", ["update_tariff", "revise_tariff"])
def test_device_that_is_added_between_a_bid_and_its_tariff_is_declared(method_name):
    """A device is added once the forecast has its column, which can happen at any time in a solve."""
    district = start_outage_district(5)
    district.run_until(4.9)
    agent, solve_count = district.agents[0], len(district.solve_ends)
    site = agent.planner.specification

    def add_device():
        if method_name == "update_tariff" or len(district.solve_ends) > solve_count:
            delattr(agent, method_name)
            devices = create_load(0), *site.devices
            agent.controller.set_devices(replace(site, devices=devices), ["load", "0", "1"])
        return getattr(type(agent), method_name)(agent)

    setattr(agent, method_name, add_device)
    district.run_until(31)
    assert len(agent.planner.timelines) == 3
    assert get_peak_w(district) == pytest.approx(0, abs=5_000)


@pytest.mark.parametrize("later_steps", [(), (create_step(100, 25, 30),)], ids=["one", "two"])
def test_generator_that_corrections_start_counts_with_its_mean(later_steps):
    """The contract's limit is also the base peak, and the corrections keep it."""
    events, limit_kw = (create_step(300, 20, 30), *later_steps), limited_district.LIMIT_KW
    scenario = limited_district.create_limited_scenario("grid", (create_load(390),), events=events)
    *members, site = scenario.sites
    grid = replace(site.devices[0], peak_charge_per_kw=12, base_peak_kw=limit_kw)
    devices = grid, Generator("electricity", 800, 0.5)
    site = replace(site, electricity=ConnectionLimits(2000, 2000), devices=devices)
    district = run_step(replace(scenario, sites=(*members, site)), 20, 31)
    assert len(list_corrections(district)) > len(later_steps)
    assert limited_district.list_imports_kw(district)[1] > limit_kw + 150
    assert -15_000 < get_peak_w(district) <= 0


def test_grid_site_that_restores_an_older_state_keeps_its_battery_s_relief():
    events = (create_step(300, 20, 30),)
    scenario = limited_district.create_limited_scenario("grid", (create_load(390),), events=events)
    *members, site = scenario.sites
    site = replace(
        site, electricity=ConnectionLimits(2000, 2000), devices=(*site.devices, limited_district.BATTERY)
    )
    district = InProcessDistrict(replace(scenario, sites=(*members, site)))

    def get_discharge_kw():
        set_points = district.agents[2].controller.compute_set_points(district.time_ms)
        return set_points.devices["1"][0].controls_kw["discharge_kw"]

    district.run_until(19.9)
    record = copy.deepcopy(district.agents[2].controller.update_record())
    run_until(district, 21)
    expected_kw = get_discharge_kw()
    restart_agent(district, 2, record)
    run_until(district, 21.2)
    assert get_discharge_kw() == pytest.approx(expected_kw, rel=0.05)


@pytest.mark.parametrize(
    ("device", "load_kw"),
    [
        (limited_district.BATTERY, 390),
        (Generator("electricity", 800, 0.5), 390),
        (Generator("electricity", 800, 0.5), 600),
    ],
    ids=["battery", "idle generator", "running generator"],
)
@pytest.mark.parametrize("step_minutes", [(20,), (18, 22)])
@pytest.mark.parametrize("is_wiped", [False, True])
def test_restarted_grid_site_keeps_its_relief_and_its_terms(device, load_kw, step_minutes, is_wiped):
    events = [create_step(300 // len(step_minutes), minute, 30) for minute in step_minutes]
    scenario = limited_district.create_limited_scenario("grid", (create_load(load_kw),), events=events)
    *members, site = scenario.sites
    site = replace(site, electricity=ConnectionLimits(2000, 2000), devices=(*site.devices, device))
    district = InProcessDistrict(replace(scenario, sites=(*members, site)))
    empty_record = copy.deepcopy(district.agents[2].controller.update_record())

    def get_own_draw_and_limit_kw():
        agent = district.agents[2]
        planner, interval = agent.planner, agent.controller.interval
        tariff = create_tariff(
            planner, 2, None, interval, agent.key, agent.controller.record.correction_offset
        )
        return compute_own_draw_kw(planner, interval), tariff.current_limits_w[0] / 1000

    run_until(district, 23)
    expected_kw = get_own_draw_and_limit_kw()
    assert expected_kw[0] < -250
    restart_agent(district, 2, empty_record if is_wiped else district.agents[2].controller.update_record())
    # A rebuilt plan lacks the correction's guard of a few kW, which a further correction restores.
    for minute in (23.01, 23.1, 23.5, 29):
        run_until(district, minute)
        assert get_own_draw_and_limit_kw() == pytest.approx(expected_kw, abs=15 if is_wiped else 0.01)
