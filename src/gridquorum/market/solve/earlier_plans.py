"""A solve that has had a publishable plan publishes one.

1. A revision of a balanced solve keeps that result as its *earlier plan*, in place of any older one.
2. The plan lapses with a withdrawal, a changed limit or new drift, and if it passes the new terms' bounds or
   limits. A correction keeps none, since each revision changes what its first interval means.
3. It is published as provisional instead of a failure or a retry, and before the deadline passes. Its repeat
   has the ranges that the solve has reached.
"""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.solve.plan_checks import find_passed_limits
from gridquorum.market.solve.search_state import Verdict
from gridquorum.market.solve.shifts import find_overloading_shifts
from gridquorum.market.solve.site_tracker import MAX_WINDOW_MS
from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import FailureCause, Revision

_INVALIDATING_REVISIONS: Final = frozenset((Revision.DRIFT, Revision.LIMIT, Revision.WITHDRAWAL))
# After a halt the solve starts again, and after an error none of its results is trusted.
_REPLACED_CAUSES: Final = (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED, FailureCause.TIMEOUT)


def is_publishable(topology: Topology, solve: Solve) -> bool:
    """Whether `solve` has balanced with firm bids. Only a correction's shift may pass the grid contract."""
    if not solve.is_published or solve.bids.is_relaxed.any():
        return False
    return solve.correction is not None or not find_overloading_shifts(topology, solve).any()


def keep_earlier_plan(topology: Topology, old: Solve, new: Solve) -> Solve | None:
    """Apply rules 1 and 2 to the revision of `old` that has the terms of `new`."""
    added_revisions = new.task.revisions[len(old.task.revisions) :]
    if new.correction is not None or _INVALIDATING_REVISIONS.intersection(added_revisions):
        return None
    earlier = old.earlier_plan
    if is_publishable(topology, old):
        # Only the admission of further bids needs these arrays.
        bids = replace(old.bids, rounds={}, history=AnswerHistory.create(old.site_count))
        earlier = replace(old, bids=bids, earlier_plan=None)
    if earlier is None or find_passed_limits(earlier.bids.answers.power_w, new).any():
        return None
    return earlier


def is_earlier_plan_due(solve: Solve) -> bool:
    """Whether the open `solve` has an earlier plan, and its next round could end after the deadline."""
    end_ms = solve.time_ms + max(solve.tracker.round_ms, MAX_WINDOW_MS)
    return solve.earlier_plan is not None and end_ms > solve.task.budget.deadline_ms


def select_result(ended: Solve) -> Solve:
    """Apply rule 3: return the earlier plan of `ended` if that replaces its failure, and else `ended`."""
    earlier, is_valid = ended.earlier_plan, _INVALIDATING_REVISIONS.isdisjoint(ended.pending_revisions)
    if earlier is None or not is_valid or ended.failure_cause not in _REPLACED_CAUSES:
        return ended
    return replace(
        earlier,
        search=replace(earlier.search, verdict=Verdict.PROVISIONAL),
        postponed_task=ended.task,
    )
