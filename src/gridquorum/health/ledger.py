"""The diagnosis of the ledger, from one validator's view or from the reports of several."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import Final

from msgspec.structs import replace

from gridquorum.config.times import format_time
from gridquorum.health.clock import CLOCK_TOLERANCE_MS
from gridquorum.health.problems import Problem, ProblemCode, format_duration
from gridquorum.network.tcp import MAX_ROUND_TRIP_S
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.outcome import FailureCause, SolveEnd
from gridquorum.protocol.units import INTERVAL_MS, MARKETS, MINUTE_MS
from gridquorum.protocol.votes import Committee

# The time within which the ledger resumes once a quorum can communicate.
MAX_STALL_MS: Final = 10_000
# A schedule is due every interval, and its solve may take a minute.
MAX_SCHEDULE_AGE_MS: Final = INTERVAL_MS + 2 * MINUTE_MS
LEDGER_CODES: Final = (
    ProblemCode.HALTED,
    ProblemCode.SOLVE_FAILED,
    ProblemCode.CORRECTION_FAILED,
    ProblemCode.SCHEDULE_STALE,
    ProblemCode.LEDGER_TIME_AHEAD,
)


def list_ledger_codes(status: LedgerStatus) -> list[ProblemCode]:
    """Safe for any validator's claims, unlike the formatting of their figures."""
    conditions = {
        ProblemCode.HALTED: status.stall_ms > MAX_STALL_MS,
        ProblemCode.SOLVE_FAILED: status.failed_solve is not None,
        ProblemCode.CORRECTION_FAILED: status.failed_correction is not None,
        ProblemCode.SCHEDULE_STALE: status.schedule_age_ms > MAX_SCHEDULE_AGE_MS,
        ProblemCode.LEDGER_TIME_AHEAD: status.lead_ms > CLOCK_TOLERANCE_MS,
    }
    return [code for code, is_present in conditions.items() if is_present]


def diagnose_ledger(status: LedgerStatus) -> list[Problem]:
    return [_describe_problem(code, status) for code in list_ledger_codes(status)]


def diagnose_district(
    statuses: Collection[LedgerStatus], committee: Committee, refusal_count: int = 0, timeout_count: int = 0
) -> list[Problem]:
    """`statuses` are those of all validators that answer a client. Others refuse its key, or time out."""
    status = merge_statuses(statuses, committee.max_faulty)
    problems = diagnose_ledger(status) if status else []
    if len(statuses) < committee.quorum:
        if refusal_count > committee.max_faulty:
            problems.append(Problem.from_code(ProblemCode.KEY_REFUSED))
        cause = f"only {len(statuses)} validators answer, and a quorum is {committee.quorum}"
        if timeout_count:
            cause += (
                f"; {timeout_count} timed out, so they are paused, or the link to them is down, filtered, "
                f"or has a round trip of {MAX_ROUND_TRIP_S:g} s or more"
            )
        problems.append(Problem(ProblemCode.NO_QUORUM, cause))
    return problems


def merge_statuses(statuses: Collection[LedgerStatus], max_faulty: int) -> LedgerStatus | None:
    """Return what at least `max_faulty` + 1 validators claim; None if there are fewer."""
    if len(statuses) <= max_faulty:
        return None

    def select_value(values: Iterable[int]) -> int:
        return sorted(values)[-1 - max_faulty]

    def select_end(ends: Iterable[SolveEnd | None]) -> SolveEnd | None:
        return next((end for end, count in Counter(ends).items() if end and count > max_faulty), None)

    return LedgerStatus(
        select_value(status.time_ms for status in statuses),
        select_value(status.lead_ms for status in statuses),
        select_value(status.stall_ms for status in statuses),
        select_value(status.schedule_age_ms for status in statuses),
        select_end(status.failed_solve for status in statuses),
        select_end(status.failed_correction for status in statuses),
    )


def describe_failed_solve(end: SolveEnd) -> str:
    if end.failure is None and end.shortage is not None:
        cause = _describe_failure(replace(end, failure=end.shortage))
        return f"solve {end.solve} gave only partial relief, because {cause}"
    return f"solve {end.solve} published nothing, because {_describe_failure(end)}"


def _describe_problem(code: ProblemCode, status: LedgerStatus) -> Problem:
    if code is ProblemCode.HALTED:
        since_ms = status.time_ms - status.stall_ms
        return Problem(
            code, f"a block has been due since {format_time(since_ms)}, and none is finalized", since_ms
        )
    if code is ProblemCode.SCHEDULE_STALE:
        since_ms = status.time_ms - status.schedule_age_ms
        return Problem(code, f"no schedule has been published since {format_time(since_ms)}", since_ms)
    if code is ProblemCode.SOLVE_FAILED and (end := status.failed_solve):
        return Problem(code, describe_failed_solve(end))
    if code is ProblemCode.CORRECTION_FAILED and (end := status.failed_correction):
        return Problem(code, f"the correction in solve {end.solve} failed, because {_describe_failure(end)}")
    cause = (
        f"the ledger's time is {format_duration(status.lead_ms)} ahead of the validators' clocks, "
        f"so it runs at half speed for about {format_duration(2 * status.lead_ms)}"
    )
    return Problem(code, cause)


def _describe_failure(end: SolveEnd) -> str:
    if (failure := end.failure) is None or failure.cause is FailureCause.INTERRUPTED:
        return "the ledger halted during it"
    if failure.cause is FailureCause.ERROR:
        return "the market met an error of its own"
    if failure.cause is FailureCause.TIMEOUT:
        return f"it timed out after {end.round_count} rounds"
    if failure.cause is FailureCause.UNCONVERGED:
        return f"it did not converge in {end.round_count} rounds"
    if failure.feeder_name is not None:
        return (
            f"feeder {failure.feeder_name!r} would pass its {MARKETS[failure.market]} "
            f"{'draw' if failure.imbalance_w > 0 else 'supply'} limit "
            f"by {abs(failure.imbalance_w) / 1000:,.1f} kW at {format_time(failure.interval * INTERVAL_MS)}"
        )
    kind = "shortage" if failure.imbalance_w > 0 else "surplus"
    return (
        f"a {kind} of {abs(failure.imbalance_w) / 1000:,.0f} kW "
        f"of {MARKETS[failure.market]} at {format_time(failure.interval * INTERVAL_MS)} cannot be balanced"
    )
