"""Judges a city's run against its targets. Whatever the run did not measure counts as a failure."""

from dataclasses import dataclass, field
from typing import NamedTuple

from benchmarks.resolve import list_load_step_delays_s
from benchmarks.waits import format_distribution
from gridquorum.simulation.report import Report, SolveReport

MAX_RE_SOLVE_S = 15
MAX_FAULTY_RE_SOLVE_S = 40
MAX_LOAD_STEP_DELAY_S = 60
MAX_RECONNECTION_S = 30
MAX_MEMORY_GB = 6


class Criterion(NamedTuple):
    name: str
    is_met: bool
    evidence: str

    def __str__(self):
        return f"{'pass' if self.is_met else 'FAIL'}  {self.name}: {self.evidence}"


@dataclass
class RunRecord:
    """What is known of a run, however it has ended."""

    validator_count: int
    fault_minute: float
    # Those whose files are complete.
    solves: list[SolveReport] = field(default_factory=list)
    # None if `error` has ended the run.
    report: Report | None = None
    error: str | None = None

    def list_re_solves(self, is_faulty):
        return [solve for solve in self.solves[1:] if (solve.start_minute >= self.fault_minute) == is_faulty]


def judge_run(run):
    error = run.error or (run.report.halt and run.report.halt.message)
    return [
        Criterion("The run reaches its end", not error, error or f"in {run.report.wall_seconds:.0f} s"),
        _judge_publication(run.solves),
        _judge_durations("Re-solve", run.list_re_solves(is_faulty=False), MAX_RE_SOLVE_S),
        _judge_durations("Re-solve with faults", run.list_re_solves(is_faulty=True), MAX_FAULTY_RE_SOLVE_S),
        *(_judge_report(run) if run.report else ()),
        _judge_replicas(run),
    ]


def judge_schedules(run, expected_count, results, error):
    """`results` are the oracle's for a sample of `expected_count` schedules, unless `error` has ended it."""
    solves = {solve.solve: solve for solve in run.solves}
    lines = [f"{len(results)} of {sum(not solve.failure for solve in run.solves)} checked"]
    for result in results:
        solve = solves[result.solve]
        kind = f"{solve.trigger}, {'certified' if solve.is_certified else 'provisional'}"
        gap = f"solve {solve.solve} ({kind}): {result.cost_gap:+.4%} above the dual bound"
        lines += [gap, *result.problems[:3]]
    is_met = 0 < len(results) == expected_count and not any(result.problems for result in results)
    return Criterion("Schedules pass the oracle", is_met, "\n        ".join(filter(None, [*lines, error])))


def _judge_limit(name, values, limit, unit):
    is_met = bool(values) and max(values) <= limit
    return Criterion(f"{name} within {limit}{unit}", is_met, format_distribution(values, unit, 1))


def _judge_durations(name, solves, limit_s):
    """With fewer than 100 solves, the p99 is the slowest."""
    criterion = _judge_limit(name, [solve.duration_seconds for solve in solves], limit_s, " s")
    triggers = {solve.trigger for solve in solves}
    missing = "".join(f"; no {trigger} solve" for trigger in ("roll", "drift") if trigger not in triggers)
    return Criterion(criterion.name, criterion.is_met and not missing, criterion.evidence + missing)


def _judge_publication(solves):
    complete_count = sum(not (solve.failure or solve.missing_row_count) for solve in solves)
    evidence = (
        f"{complete_count} of {len(solves)}; {sum(bool(solve.is_certified) for solve in solves)} certified; "
        f"at most {max((solve.held_site_count for solve in solves), default=0)} sites held"
    )
    return Criterion("Solves publish, and all sites get rows", 0 < complete_count == len(solves), evidence)


def _judge_report(run):
    report = run.report
    faults = [event for event in report.events if event.type == "validator_fault" and event.fired]
    failed_count = len({index for event in faults for index in event.validators})
    height = max((event.start_height for event in faults), default=0)
    solve = next((solve for solve in run.solves if 0 < height < solve.height), None)
    is_in_roll = bool(solve) and solve.trigger == "roll" and solve.height - solve.round_count <= height
    yield Criterion(
        "f validators fail in a roll",
        is_in_roll and failed_count == (run.validator_count - 1) // 3,
        f"{failed_count} at height {height}"
        + (f"; solve {solve.solve} ({solve.trigger}) ended at height {solve.height}" if solve else ""),
    )
    yield _judge_limit("Load step to schedule", list_load_step_delays_s(report), MAX_LOAD_STEP_DELAY_S, " s")
    times_s = [event.reconnection_seconds for event in faults]
    yield Criterion(
        f"They serve all their clients within {MAX_RECONNECTION_S} s of their return",
        bool(times_s) and all(time_s is not None and time_s <= MAX_RECONNECTION_S for time_s in times_s),
        "; ".join(
            f"{event.description}: voting after {_format_time(event.voting_seconds)}, "
            f"all connections after {_format_time(event.reconnection_seconds)}"
            for event in faults
        ),
    )
    peaks_gb = [usage.peak_memory_bytes / 1e9 for usage in report.validator_usage]
    yield _judge_limit("A validator's memory", peaks_gb, MAX_MEMORY_GB, " GB")


def _format_time(time_s):
    return "more than the run lasted" if time_s is None else f"{time_s:.1f} s"


def _judge_replicas(run):
    name = f"All {run.validator_count} replicas are identical"
    if run.report is None:
        return Criterion(name, False, "not compared")
    replicas = run.report.validators
    digest_count = len({replica.content_hash for replica in replicas if not replica.error})
    evidence = f"{len(replicas)} read, with {digest_count} distinct digests"
    evidence += "".join(f"; validator {item.index}: {item.error}" for item in replicas if item.error)
    return Criterion(name, run.report.replicas_identical and len(replicas) == run.validator_count, evidence)
