"""Corrections of the grid's limit after its agent's return, and where that limit is out of reach."""

from msgspec.structs import replace

from gridquorum.simulation.events import SiteSilent
from gridquorum.site.specification import ConnectionLimits, FixedLoad
from tests.known_bugs import mark_known_bug
from tests.market.limited_district import GRID, LIMIT_KW, create_limited_scenario, list_imports_kw
from tests.market.test_correction_bills import create_step_scenario
from tests.market.test_correction_retries import PROCESS, run_step
from tests.market.test_corrections import create_step, list_corrections, run_until


def measure_import_after_return_kw(own_devices=()):
    """The grid's offer raises its row from 790 kW to the limit. A second step follows the agent's return."""
    silence = SiteSilent(sites=("grid",), at_minute=16.5, duration_minutes=1.5)
    events = (silence, create_step(300, 17, 30), create_step(200, 19, 30))
    scenario = create_limited_scenario("grid", (PROCESS,), plant_kw=400, events=events)
    grid = scenario.sites[GRID]
    grid = replace(grid, electricity=ConnectionLimits(2000, 2000), devices=(*grid.devices, *own_devices))
    district = run_step(replace(scenario, sites=(*scenario.sites[:GRID], grid)), 17, 18.5)
    run_until(district, 20)
    return list_imports_kw(run_until(district, 31, spacing_s=30))[1]


def test_returned_grid_agent_keeps_the_limit_after_its_offer_has_changed_its_row():
    assert 0.99 * LIMIT_KW < measure_import_after_return_kw() <= LIMIT_KW


@mark_known_bug("the agent attributes the offer's change of its row to its own devices")
def test_returned_grid_agent_with_its_own_load_keeps_the_limit():
    load = FixedLoad(market="electricity", profile=1.0, scale_kw=20)
    assert measure_import_after_return_kw((load,)) <= LIMIT_KW


@mark_known_bug("each retry succeeds without any further relief, so the limit is never given up")
def test_grid_limit_out_of_reach_is_given_up_beside_a_given_up_feeder():
    scenario = replace(create_step_scenario(610, 30), events=(create_step(500, 16, 30),))
    ends = list_corrections(run_step(scenario, 16, 18))
    assert any(end.failure and end.failure.feeder is None and not end.is_retried for end in ends)
