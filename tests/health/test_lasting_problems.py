"""A failed correction and a rejected entry stay in the status for as long as their effect."""

from types import SimpleNamespace

import pytest
from msgspec.structs import replace

from gridquorum.client import SubmitResult
from gridquorum.protocol.outcome import FailureCause, Reason, Revision, SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.payloads import Fallback, SolveRequest
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.rejections import Rejections
from gridquorum.validator.hosting.recent_failures import RecentFailures


def create_end(solve, trigger, cause=None, is_retried=False):
    failure = None if cause is None else SolveFailure(0, 2_000_000, 176_000, cause)
    return SolveEnd(solve, trigger, 20, 100, 0, failure, is_retried)


@pytest.mark.parametrize("poll_spacing", [1, 2, 3, 6])
def test_failed_correction_outlasts_later_solves_and_is_logged_once(caplog, poll_spacing):
    ends = {
        1: create_end(40, Trigger.CORRECTION, FailureCause.INFEASIBLE, is_retried=True),
        2: create_end(41, Trigger.CORRECTION, FailureCause.INFEASIBLE),
        4: create_end(42, Trigger.DRIFT),
        5: create_end(43, Trigger.ROLL, FailureCause.TIMEOUT),
        6: create_end(44, Trigger.CORRECTION),
    }

    def read_header(height):
        context = SimpleNamespace(height=height, time_ms=1000 * height)
        return SimpleNamespace(context=context, outcome=SimpleNamespace(solve_end=ends.get(height)))

    failures = RecentFailures(read_header)
    for height in range(0, 13, poll_spacing):
        failures.read_new_headers(height, 1000 * height)
    assert [record.solve for record in caplog.records] == [41, 43]
    assert caplog.messages[0].startswith("correction: solve 41 published nothing, because a shortage of 176")
    assert failures.get_failed_correction(INTERVAL_MS + 1999) == ends[2]
    assert failures.get_failed_correction(INTERVAL_MS + 2000) is None


@pytest.mark.parametrize("revision", [Revision.RELIEF, Revision.HORIZON])
def test_published_correction_is_reported_if_its_own_interval_was_infeasible(caplog, revision):
    shortage = SolveFailure(0, 2_000_000, 176_000) if revision == Revision.RELIEF else None
    end = replace(create_end(4, Trigger.CORRECTION), revisions=(revision,), shortage=shortage)
    context = SimpleNamespace(height=1, time_ms=2_000_000 * INTERVAL_MS)
    failures = RecentFailures(
        lambda _: SimpleNamespace(context=context, outcome=SimpleNamespace(solve_end=end))
    )
    failures.read_new_headers(1, context.time_ms)
    assert failures.get_failed_correction(context.time_ms) == (shortage and replace(end, failure=shortage))
    assert ("gave only partial relief, because a shortage of 176" in caplog.text) == bool(shortage)


def test_rejection_ends_with_a_saved_entry_and_that_of_a_request_with_a_later_plan():
    def list_causes(schedule_height, is_held=False):
        outcome = SimpleNamespace(schedule=SimpleNamespace(height=schedule_height))
        row = SimpleNamespace(header=SimpleNamespace(outcome=outcome), row=SimpleNamespace(is_held=is_held))
        return "".join(problem.cause for problem in rejections.list_problems(row))

    rejections, fallback = Rejections(), Fallback(0, 1, 0, b"")
    rejections.record_result(SolveRequest(0, 1), SubmitResult(10, 0, Reason.WRONG_KEY))
    rejections.record_result(fallback, SubmitResult(10, 1, Reason.OUT_OF_BOUNDS))
    assert "solve request as wrong_key" in list_causes(9) and "solve request" in list_causes(11, is_held=True)
    assert "solve request" not in list_causes(11) and "fallback as out_of_bounds" in list_causes(11)
    rejections.record_result(fallback, SubmitResult(12, 0, Reason.DUPLICATE))
    assert list_causes(11) == ""
