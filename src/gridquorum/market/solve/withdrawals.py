"""A site's inputs are frozen during a solve, so a site whose plant fails withdraws its bids.

The solve then starts again under a new number, for which every site freezes its inputs anew. No withdrawal
can be checked, so they are few and early, and the deadline stays.
"""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.solve.solve import Phase, Solve, Task
from gridquorum.protocol.outcome import FailureCause

MAX_WITHDRAWAL_COUNT: Final = 2
# A withdrawal counts while no more than this fraction of the solve's timeout is used up.
WITHDRAWAL_TIMEOUT_DIVISOR: Final = 2


def withdraw_bids(solve: Solve, time_ms: int, timeout_ms: int) -> Solve:
    """End `solve`, if it may start again."""
    task = solve.task
    has_time = task.deadline_ms - time_ms >= timeout_ms - timeout_ms // WITHDRAWAL_TIMEOUT_DIVISOR
    if not has_time or task.withdrawal_count >= MAX_WITHDRAWAL_COUNT:
        return solve
    progress = replace(solve.progress, phase=Phase.FAILED)
    return replace(solve, progress=progress, failure_cause=FailureCause.WITHDRAWN)


def plan_restart(task: Task, time_ms: int) -> Task:
    """The phases divide the remaining time anew, or a withdrawal could make the search inaccurate."""
    closing_deadline_ms = (time_ms + task.deadline_ms) // 2
    return replace(task, closing_deadline_ms=closing_deadline_ms, withdrawal_count=task.withdrawal_count + 1)
