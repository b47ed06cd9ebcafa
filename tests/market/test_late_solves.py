"""A step, an outage or its end gets its plan in time, whatever the schedule covers and whoever is slow."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSlow
from gridquorum.simulation.generator import generate_scenario
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario import load_scenario
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_generator,
    create_grid,
    create_load,
    create_site,
)


@pytest.mark.parametrize("delay_ms", [0, 1800, 6000])
def test_outage_gets_a_certified_plan_within_20_s_beside_a_slow_site_of_1_kw(tmp_path, delay_ms):
    """The district's clock is simulated."""
    generate_scenario(tmp_path, 12, seed=1)
    scenario = load_scenario(tmp_path)
    centre_id = next(site.id for site in scenario.sites if site.kind == "energy_centre")
    events = DeviceOutage((centre_id,), "chp", at_minute=8), SiteSlow(("kiosk",), delay_ms, at_minute=5)
    sites, times_ms = (create_site("kiosk", create_load(1)), *scenario.sites), []

    def record_certificate(block, transition):
        end = transition.outcome.solve_end
        if end and not end.failure and transition.state.schedule.plan.is_certified:
            times_ms.append(block.time_ms)

    district = InProcessDistrict(replace(scenario, sites=sites, events=events), on_block=record_certificate)
    district.run_until(8 + 20 / 60)
    outage_ms = scenario.start_interval * INTERVAL_MS + 8 * MINUTE_MS
    assert any(outage_ms < time_ms <= outage_ms + 20_000 for time_ms in times_ms)


def test_generator_that_returns_relieves_an_overloaded_limit_within_60_s():
    engine = create_site("engine", create_generator(400, 0.1))
    district = District(create_grid(500), create_site("hospital", create_load(800)), engine)
    district.run_until(29)
    district.start_event(DeviceOutage, "engine", device_type="generator", duration_minutes=17)
    district.run_until(45.9)
    assert any(solve.trigger == Trigger.CORRECTION and solve.schedule for solve in district.run_until(47))


def test_requests_behind_an_infeasible_limit_do_not_block_the_correction_of_another():
    hospital = create_site("hospital", create_load(400, "load"), feeder="east")
    works = create_site("works", create_load(100), create_flexible_load(300, 0.8), feeder="west")
    feeders = tuple(FeederSpecification(name, FlowLimits(450, 0)) for name in ("east", "west"))
    district = District(create_grid(5000), hospital, works, feeders=feeders, profiles={"load": [1.0]})
    district.run_until(16)
    district.start_event(LoadStep, "hospital", market="electricity", delta_kw=200)
    district.run_until(17)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=200)
    solves = []
    for index in range(1, 16):
        district.change_forecast("hospital", "load", 1 + index / 1000, [50])
        solves += district.run_until(17 + index / 60)
    corrections = [solve for solve in solves if solve.trigger == Trigger.CORRECTION]
    assert any(solve.schedule for solve in corrections)
    assert not all(solve.schedule for solve in corrections)
