"""However late a correction is revised, its request starts within its interval and ends no agent."""

import pytest
from msgspec.structs import replace

from gridquorum.market.solve.revisions import take_in_request
from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.problem import LocalProblem
from gridquorum.site.solver.program import SolverError
from tests.market.limited_district import BATTERY, FLEXIBLE_SITE, start_district
from tests.market.test_corrections import create_step, run_until
from tests.market.test_plant_corrections import STANDBY_ENGINE


def start_stepped_district(**keys):
    """The correction opens about 15 s before minute 30, and needs a repair to start the engine."""
    step = create_step(1000, at_minute=29.7, end_minute=31)
    district = start_district("grid", (STANDBY_ENGINE, BATTERY), plant_kw=995, events=(step,), **keys)
    district.run_until(29.6)
    return district


@pytest.mark.parametrize("rest_ms", [0, 1, 900, 2700, 4000])
def test_revision_starts_within_the_corrected_interval(rest_ms):
    district, start_times_ms = start_stepped_district(), []
    end_ms, choose_time_ms = (
        (district.time_ms // INTERVAL_MS + 1) * INTERVAL_MS,
        district._choose_block_time_ms,
    )

    def choose_delayed_time_ms(run_end_ms):
        """The first round closes `rest_ms` before the end, and revises the correction."""
        solve = district.state.solve
        if solve is None or solve.correction is None or district.time_ms >= end_ms:
            return choose_time_ms(run_end_ms)
        start_times_ms.append(solve.correction.start_ms)
        if solve.round > 1:
            return choose_time_ms(run_end_ms)
        district.state = take_in_request(district.state, FLEXIBLE_SITE, Revision.WITHDRAWAL, district.time_ms)
        return end_ms - rest_ms

    district._choose_block_time_ms = choose_delayed_time_ms
    run_until(district, 30.2, spacing_s=1)
    assert start_times_ms and all(end_ms - INTERVAL_MS <= item < end_ms for item in start_times_ms)


def answer_first_correction(change_request):
    """Return the entries with which the flexible site answers the changed request."""
    district, results = start_stepped_district(), []
    agent = district.agents[FLEXIBLE_SITE]
    answer_request = agent.answer_request

    def answer_changed_request(header, request):
        if results or request.correction is None:
            return answer_request(header, request)
        results.append(answer_request(header, change_request(request)))
        return results[0]

    agent.answer_request = answer_changed_request
    run_until(district, 30.2, spacing_s=1)
    assert district.state.schedule.plan.rounds[FLEXIBLE_SITE]
    return results[0]


@pytest.mark.parametrize("offset_ms", [-1, INTERVAL_MS, INTERVAL_MS + 300])
def test_agent_skips_a_correction_that_starts_outside_its_interval(offset_ms, caplog):
    def move_start(request):
        start_ms = request.correction.start_ms // INTERVAL_MS * INTERVAL_MS + offset_ms
        return replace(request, correction=replace(request.correction, start_ms=start_ms))

    assert answer_first_correction(move_start) == []
    assert "outside its interval" in caplog.text


def test_agent_skips_a_round_in_which_its_solver_fails(monkeypatch, caplog):
    def fail_once(*_):
        monkeypatch.undo()
        raise SolverError("no finite values")

    def break_solver(request):
        monkeypatch.setattr(LocalProblem, "solve_step", fail_once)
        return request

    assert answer_first_correction(break_solver) == []
    assert "no finite values" in caplog.text
