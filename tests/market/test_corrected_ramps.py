"""Corrections move a generator only as far as its ramp allows, and keep the later limits within its reach."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import Revision
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.market.plant_district import list_final_failures
from tests.market.test_price_limits import MILL, create_ramp_scenario
from tests.market_scenarios.district import District
from tests.market_scenarios.sites import (
    create_generator,
    create_grid,
    create_load,
    create_profile,
    create_site,
)

RAMP_KW = 40


def get_output_kw(simulation, site, device):
    set_points = simulation.agents[site].controller.compute_set_points(simulation.time_ms)
    return set_points.devices[device][0].controls_kw["power_kw"]


def test_rolls_are_published_after_corrections_have_asked_for_a_ramping_generator():
    step = LoadStep(("works",), "electricity", 1900, at_minute=20, duration_minutes=2)
    district = InProcessDistrict(replace(create_ramp_scenario(RAMP_KW, 3.5, True), events=(step,)))
    district.run_until(19.9)
    old_kw = get_output_kw(district, MILL, "1")
    district.run_until(23)
    assert any(end.revisions for end in district.solve_ends)
    assert get_output_kw(district, MILL, "1") - old_kw <= RAMP_KW * 10 / 15
    district.solve_ends.clear()
    district.run_until(47)
    assert list_final_failures(district) == []
    assert district.state.schedule.plan.first_interval == district.state.rolled_interval


@pytest.mark.parametrize("keys", [{}, {"min_on_kw": 50, "initial_on": True}])
def test_corrections_of_an_interval_share_the_ramp_of_its_remainder(keys):
    engine = create_site(
        "engine", create_generator(1000, 0.5, ramp_kw=RAMP_KW, min_kw=100 * (not keys), **keys)
    )
    district = District(create_grid(900), create_site("works", create_load(1000)), engine)
    district.run_until(19.9)
    old_kw = get_output_kw(district._simulation, 2, "0")
    district.start_event(LoadStep, "works", market="electricity", delta_kw=80, at_minute=20)
    district.run_until(24)
    assert 20 <= get_output_kw(district._simulation, 2, "0") - old_kw <= RAMP_KW * 10 / 15


@pytest.mark.parametrize(("export_kw", "min_kw", "max_kw"), [(401, 0, 1), (411, 7, 11), (1000, 20, 53)])
def test_single_interval_correction_uses_only_the_room_of_later_limits(export_kw, min_kw, max_kw):
    """The engine follows its costs down to 400 kW by interval 6, where its site's load ends."""
    generator = create_generator(400 + 6 * RAMP_KW, "cost", ramp_kw=RAMP_KW, min_kw=400)
    engine = create_site("engine", create_load(300, "engine"), generator, feeder="east")
    district = District(
        create_grid(1100),
        create_site("works", create_load(1200, "works")),
        engine,
        feeders=(FeederSpecification("east", FlowLimits(1000, export_kw)),),
        profiles={
            "cost": create_profile(0.1, 1, range(6, 96)),
            "engine": create_profile(1.0, 0, range(6, 96)),
            "works": create_profile(1.0, 1, ()),
        },
    )
    district.run_until(19)
    # The later intervals are then infeasible.
    district.change_forecast("works", "works", 1.9, [40])
    district.run_until(19.9)
    old_kw = get_output_kw(district._simulation, 2, "1")
    district.start_event(LoadStep, "works", market="electricity", delta_kw=380, at_minute=20)
    district.run_until(24)
    assert any(Revision.HORIZON in end.revisions for end in district._simulation.solve_ends)
    assert min_kw <= get_output_kw(district._simulation, 2, "1") - old_kw <= max_kw
