import signal
import time

import pytest

from benchmarks.city.__main__ import record_errors
from benchmarks.city.sample import is_sampled
from benchmarks.city.verdict import RunRecord, judge_run, judge_schedules
from gridquorum.simulation.errors import SimulationError
from gridquorum.simulation.report import (
    EventReport,
    HaltReport,
    ProcessUsage,
    Report,
    SolveReport,
    ValidatorReport,
)
from tests.oracle.checker import ScheduleResult

MINUTE_BY_SOLVE = {1: -15, 2: 0, 3: 3, 4: 6, 5: 15, 6: 17}


def create_run():
    solves = [
        SolveReport(
            solve=solve,
            trigger="drift" if minute % 15 else "roll",
            outcome="published",
            round_count=10,
            submission_count=0,
            duration_seconds=40 if minute >= 15 or solve == 1 else 15,
            height=100 * solve,
            max_imbalance_kw=0,
            start_minute=minute,
            target_minute=minute,
            first_interval_start="",
            is_certified=True,
        )
        for solve, minute in MINUTE_BY_SOLVE.items()
    ]
    fault = EventReport("validator_fault", fired=True, start_height=490, validators=[0])
    fault.voting_seconds, fault.reconnection_seconds = 20, 30
    report = Report(
        site_count=20,
        validator_count=4,
        solves=solves,
        events=[fault, EventReport("load_step", fired=True, start_minute=3)],
        rejections=[],
        redundant_entries=[],
        flags=[],
        validators=[ValidatorReport(index, 600, "a", "b", "c", None) for index in range(4)],
        replicas_identical=True,
        halt=None,
        intervals=[],
        balancing_account={},
        validator_usage=[ProcessUsage(0, 1, 1, 6 * 10**9, 0, 0, 1, {})],
        site_host_usage=[],
        simulated_minutes=24,
        wall_seconds=100,
    )
    return RunRecord(4, 15, solves, report)


def list_failures(run):
    return [criterion.name for criterion in judge_run(run) if not criterion.is_met]


def test_run_at_every_limit_passes():
    assert list_failures(create_run()) == []


@pytest.mark.parametrize(
    ("select", "name", "value", "expected_start"),
    [
        (lambda report: report, "halt", HaltReport("timeout", False), "The run reaches"),
        (lambda report: report.solves[2], "missing_row_count", 1, "Solves publish"),
        (lambda report: report.solves[1], "duration_seconds", 15.1, "Re-solve within"),
        (lambda report: report.solves[1], "trigger", "drift", "Re-solve within"),
        (lambda report: report.solves[5], "duration_seconds", 40.1, "Re-solve with faults"),
        (lambda report: report.events[0], "start_height", 489, "f validators fail"),
        (lambda report: report.events[0], "start_height", 590, "f validators fail"),
        (lambda report: report.events[0], "validators", [], "f validators fail"),
        (lambda report: report.events[0], "reconnection_seconds", 30.1, "They serve"),
        (lambda report: report.events[0], "reconnection_seconds", None, "They serve"),
        (lambda report: report.events[1], "start_minute", 5, "Load step"),
        (lambda report: report.validator_usage[0], "peak_memory_bytes", 7 * 10**9, "A validator's memory"),
        (lambda report: report, "replicas_identical", False, "All 4 replicas"),
        (lambda report: report, "validators", [], "All 4 replicas"),
    ],
)
def test_each_miss_fails_its_criterion(select, name, value, expected_start):
    run = create_run()
    setattr(select(run.report), name, value)
    [failure] = list_failures(run)
    assert failure.startswith(expected_start)


def test_run_that_never_started_meets_nothing():
    run = RunRecord(4, 15, error="2 workers did not join")
    assert not any(item.is_met for item in (*judge_run(run), judge_schedules(run, 0, [], None)))


def test_sample_has_both_rolls_and_a_drift_solve_and_needs_each_result():
    run = create_run()
    assert [solve.solve for solve in run.solves if is_sampled(run, solve)] == [2, 3, 5]
    results = [ScheduleResult(solve) for solve in (5, 2, 3)]
    assert judge_schedules(run, 3, results, None).is_met
    assert not judge_schedules(run, 3, results[:2], "timed out").is_met
    assert not judge_schedules(run, 3, [*results[:2], ScheduleResult(3, ["out of balance"])], None).is_met


def test_errors_and_timeouts_are_recorded():
    errors, handlers = [], {number: signal.getsignal(number) for number in (signal.SIGALRM, signal.SIGTERM)}
    with record_errors(errors, 60):
        raise SimulationError("validator-03 exited")
    with record_errors(errors, 60):
        signal.raise_signal(signal.SIGTERM)
    with record_errors(errors, 1):
        time.sleep(60)
    assert errors == ["validator-03 exited", "interrupted", "timed out after 1 s"]
    assert handlers == {number: signal.getsignal(number) for number in handlers}
