"""A site's inputs are frozen during a solve, so a site whose plant fails withdraws its bids.

The solve then starts again under a new number, for which every site freezes its inputs anew. No withdrawal
can be checked, so they are few and early, and the deadline stays.
"""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.solve.pacing import LATE_BID_TIMEOUT_MS
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.parameters import MarketParameters

MAX_WITHDRAWAL_COUNT: Final = 2
# A withdrawal counts until the first of these fractions of the timeout is used up, and until the second if
# the restart can finish. An early estimate of its duration would mostly measure the slow first rounds.
EARLY_TIMEOUT_DIVISOR: Final = 4
LATE_TIMEOUT_DIVISOR: Final = 2
# Eight of the latest admissible answers, for a large site that misses whole paced rounds.
SLOW_RESTART_MS: Final = 8 * LATE_BID_TIMEOUT_MS
# Closing and late bids add this fraction to the minimum number of rounds.
EXTRA_ROUND_DIVISOR: Final = 8


def withdraw_bids(solve: Solve, time_ms: int, parameters: MarketParameters) -> Solve:
    """End `solve`, if it may start again."""
    timeout_ms, remaining_ms = parameters.solve_timeout_ms, solve.task.deadline_ms - time_ms
    min_ms = timeout_ms - timeout_ms // LATE_TIMEOUT_DIVISOR
    max_ms = timeout_ms - timeout_ms // EARLY_TIMEOUT_DIVISOR
    required_ms = min(max(_estimate_restart_ms(solve, parameters.min_round_count), min_ms), max_ms)
    if remaining_ms < required_ms or solve.task.withdrawal_count >= MAX_WITHDRAWAL_COUNT:
        return solve
    return replace(solve, failure_cause=FailureCause.WITHDRAWN)


def plan_restart(solve: Solve, time_ms: int) -> Task:
    """The phases divide the remaining time anew, or a withdrawal could make the search inaccurate."""
    task = solve.task
    return replace(
        task,
        closing_deadline_ms=(time_ms + task.deadline_ms) // 2,
        withdrawal_count=task.withdrawal_count + 1,
        withdrawn_round_count=task.withdrawn_round_count + solve.round - 1,
    )


def _estimate_restart_ms(solve: Solve, min_round_count: int) -> int:
    """Return an upper estimate of the duration of the rounds that even an overdue restart cannot omit."""
    times_ms = solve.pacing.start_times_ms
    round_count = min_round_count + min_round_count // EXTRA_ROUND_DIVISOR
    rounds_ms = (times_ms[-1] - times_ms[0]) * round_count // max(len(times_ms) - 1, 1)
    return max(rounds_ms, SLOW_RESTART_MS if solve.list_overrunning_sites() else 0)
