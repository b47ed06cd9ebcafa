"""Corrections that keep failing do not keep another solve waiting."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import Trigger
from gridquorum.simulation import in_process
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from tests.market.metered_district import create_scenario
from tests.market.plant_district import create_grid_site, create_load, create_site
from tests.market.test_corrections import run_until


@pytest.mark.parametrize("round_ms", [100, 1000])
def test_request_waits_for_one_failing_correction(monkeypatch, round_ms):
    """Four feeders are overloaded at once, and have no flexibility. Each correction gives up one."""
    names = tuple(f"plant-{index}" for index in range(4))
    sites = (replace(create_site(name, create_load(90), electricity=(500, 0)), feeder=name) for name in names)
    scenario = replace(
        create_scenario([1]),
        sites=(*sites, create_grid_site(5000, 0)),
        feeders=tuple(FeederSpecification(name, FlowLimits(100, 100)) for name in names),
        events=(LoadStep(names, "electricity", 200, at_minute=20),),
    )
    district = in_process.InProcessDistrict(scenario)
    district.run_until(19.9)
    district.solve_ends.clear()
    monkeypatch.setattr(in_process, "ROUND_MS", round_ms)
    run_agents = district._run_agents

    def request_during_correction(header):
        solve = header.outcome.open_solve
        if solve and solve.trigger == Trigger.CORRECTION and not district.solve_ends:
            district.state = replace(district.state, is_solve_requested=True)
        run_agents(header)

    district._run_agents = request_during_correction
    run_until(district, 24)
    ends = [(end.trigger == Trigger.CORRECTION, end.failure is None) for end in district.solve_ends]
    index = ends.index((True, False))
    assert ends[index + 1 : index + 3] == [(False, True), (True, False)]
