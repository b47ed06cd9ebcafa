"""The diagnosis of the ledger, from one validator's view or from the reports of several."""

from collections import Counter
from collections.abc import Collection, Iterable
from typing import Final

from gridquorum.config.times import format_time
from gridquorum.health.clock import CLOCK_TOLERANCE_MS
from gridquorum.health.problems import Problem, ProblemCode, format_duration
from gridquorum.protocol.client_messages import LedgerStatus
from gridquorum.protocol.outcome import FailureCause, SolveEnd
from gridquorum.protocol.units import INTERVAL_MS, MARKETS, MINUTE_MS
from gridquorum.protocol.votes import Committee

# The time within which the ledger resumes once a quorum can communicate.
MAX_STALL_MS: Final = 10_000
# A schedule is due every interval, and its solve may take a minute.
MAX_SCHEDULE_AGE_MS: Final = INTERVAL_MS + 2 * MINUTE_MS


def diagnose_ledger(status: LedgerStatus) -> list[Problem]:
    problems = []
    if status.stall_ms > MAX_STALL_MS:
        cause = f"no block has been finalized for {format_duration(status.stall_ms)} although one is due"
        remedy = (
            "the last schedule stays in force. Run `gridquorum validator status` on each validator, "
            "and restart or reconnect those that it lists as unreachable"
        )
        problems.append(Problem(ProblemCode.HALTED, cause, remedy, status.time_ms - status.stall_ms))
    if status.failed_solve is not None:
        problems += _diagnose_failure(status.failed_solve)
    if (age_ms := status.schedule_age_ms) > MAX_SCHEDULE_AGE_MS:
        cause = f"no schedule has been published for {format_duration(age_ms)}; one is due every 15 min"
        remedy = "sites follow the last one until it ends. Resolve the halt or the failed solve"
        problems.append(Problem(ProblemCode.SCHEDULE_STALE, cause, remedy, status.time_ms - age_ms))
    if status.lead_ms > CLOCK_TOLERANCE_MS:
        cause = (
            f"the ledger's time is {format_duration(status.lead_ms)} ahead of the validators' clocks, "
            f"so it runs at half speed for about {format_duration(2 * status.lead_ms)}"
        )
        remedy = "if their clocks are right, wait; otherwise correct their time server"
        problems.append(Problem(ProblemCode.LEDGER_TIME_AHEAD, cause, remedy))
    return problems


def diagnose_district(statuses: Collection[LedgerStatus], committee: Committee) -> list[Problem]:
    """`statuses` are those of all validators that answer a client."""
    status = merge_statuses(statuses, committee.max_faulty)
    problems = diagnose_ledger(status) if status else []
    if len(statuses) < committee.quorum:
        cause = f"only {len(statuses)} validators answer, and a quorum is {committee.quorum}"
        remedy = "check that they run, and that this machine reaches the ports on their cards"
        problems.append(Problem(ProblemCode.NO_QUORUM, cause, remedy))
    return problems


def merge_statuses(statuses: Collection[LedgerStatus], max_faulty: int) -> LedgerStatus | None:
    """Return what at least `max_faulty` + 1 validators claim; None if there are fewer."""
    if len(statuses) <= max_faulty:
        return None

    def select_value(values: Iterable[int]) -> int:
        return sorted(values)[-1 - max_faulty]

    failure_counts = Counter(status.failed_solve for status in statuses if status.failed_solve)
    return LedgerStatus(
        select_value(status.time_ms for status in statuses),
        select_value(status.lead_ms for status in statuses),
        select_value(status.stall_ms for status in statuses),
        select_value(status.schedule_age_ms for status in statuses),
        next((end for end, count in failure_counts.items() if count > max_faulty), None),
    )


def _diagnose_failure(end: SolveEnd) -> list[Problem]:
    if (failure := end.failure) is None:
        return []
    if failure.cause is FailureCause.INFEASIBLE:
        kind = "shortage" if failure.imbalance_w > 0 else "surplus"
        cause = (
            f"a {kind} of {abs(failure.imbalance_w) / 1000:,.0f} kW of {MARKETS[failure.market]} "
            f"at {format_time(failure.interval * INTERVAL_MS)} cannot be balanced"
        )
        remedy = "check the sites' forecasts and limits for that time, and that their agents run"
    elif failure.cause is FailureCause.TIMEOUT:
        cause = f"it timed out after {end.round_count} rounds"
        remedy = "look for slow sites, validators or links in the gateway's /v1/solves and metrics"
    else:
        cause, remedy = "the ledger halted during it", "wait for the next solve"
    return [
        Problem(ProblemCode.SOLVE_FAILED, f"solve {end.solve} published nothing, because {cause}", remedy)
    ]
