"""An attacker that its violations hold keeps a stock agent, which asks for a solve whenever it is held."""

import pytest

from gridquorum.protocol.outcome import Trigger
from gridquorum.simulation.simulated_core import SimulatedCore
from gridquorum.site import agent_core
from tests.promises.recorded_district import RecordedDistrict
from tests.scenario import builders

# The agent's spacing doubles from 5 s to an interval in 8 requests, and the attack lasts 7 intervals.
ATTACKER, MAX_REQUEST_COUNT = 2, 8 + 7


def run_attack(directory, monkeypatch, mode):
    monkeypatch.delattr(SimulatedCore, "_request_solve_if_held")
    document = builders.build_document([builders.build_load(100), builders.BATTERY])
    document["sites"].append(document["sites"][1] | {"id": "attacker"})
    document["events"] = [{"type": "site_attack", "sites": ["attacker"], "mode": mode, "at_minute": 1}]
    district = RecordedDistrict(
        builders.build_scenario(directory, document, builders.build_rows(row_count=192))
    )
    district.run_until(110)
    return district


def count_requested_solves(district):
    return sum(end.trigger == Trigger.REQUEST for end in district.solve_ends)


@pytest.mark.parametrize("mode", ["out_of_bounds", "equivocate"])
def test_requests_of_a_held_attacker_are_limited_and_fail_no_solve(tmp_path, monkeypatch, mode):
    district = run_attack(tmp_path, monkeypatch, mode)
    assert count_requested_solves(district) <= MAX_REQUEST_COUNT
    assert [end for end in district.solve_ends if end.failure] == []
    assert {flag.site for flag in district.flags} == {ATTACKER}
    assert district.judge_accounts().violations == {}


def test_held_attacker_exceeds_that_count_without_the_spacing(tmp_path, monkeypatch):
    monkeypatch.setattr(agent_core, "MIN_HELD_REQUEST_SPACING_MS", 0)
    assert count_requested_solves(run_attack(tmp_path, monkeypatch, "out_of_bounds")) > MAX_REQUEST_COUNT
