"""A *revision* changes the terms of an open solve, which keeps its number, its rounds and its time budget.

A solve is revised to take in a trigger, to give up a constraint (see `releases.py`), or to begin a stage of
its on/off decisions (see `commitment.py`). Only the sites whose own terms change are *revised*: their bids
are discarded, and they freeze their inputs anew. The others' bids stand, as do their convexity histories and
their violations.

1. New drift changes the shift, a restriction changes a feeder's limit, and a site whose inputs have changed
   withdraws its bids. The search continues from its latest prices and vectors.
2. A trigger can be false, so a solve takes in only a few from each sender, and only while it has time to
   search. Any other waits for the next solve.
3. A constraint that stops a plan drives prices far from their optimum, so after a release the search begins
   again from the last plan.
4. A revision that is not early defers the plan (see `budget.py`), unless it takes in drift.
5. A site that can still follow its bids must not delay the plan. So unless it is the grid connection, its
   request is taken in only by an early solve whose rounds are not paced, in at most two revisions.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import plan_target
from gridquorum.market.balancing.corrections import extend_correction
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.block import BlockInput
from gridquorum.market.core.solve_task import CorrectionTask
from gridquorum.market.exchange.update import WarmStart, start_exchange
from gridquorum.market.solve.budget import BALANCE_ROUND_COUNT, Stage
from gridquorum.market.solve.commitment import find_unprobed_sites, list_staged_sites
from gridquorum.market.solve.earlier_plans import keep_earlier_plan
from gridquorum.market.solve.opening import create_solve
from gridquorum.market.solve.renewals import start_detached_sites
from gridquorum.market.solve.search import save_search
from gridquorum.market.solve.site_tracker import SiteState
from gridquorum.market.solve.solve import Solve, Task, create_search
from gridquorum.market.state import State
from gridquorum.market.topology.limit_flows import GRID_LIMIT
from gridquorum.protocol.outcome import Revision
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS

# For each sender. A load step can reach the ledger in two blocks.
MAX_TRIGGER_COUNTS: Final = {
    Revision.DRIFT: 4,
    Revision.LIMIT: 2,
    Revision.WITHDRAWAL: 2,
    Revision.REQUEST: 1,
}
# Many sites get new forecasts together, and the next solve serves them as well.
MAX_REQUEST_REVISION_COUNT: Final = 2
# A cold search of at most this many steps begins again.
MAX_RESTARTED_STEP_COUNT: Final = 3


def may_take_in(solve: Solve, revision: Revision, time_ms: int, sender: int | None = None) -> bool:
    """Apply rule 2. Only a withdrawal concerns the current interval. A repeat gives way instead.

    `sender` is a site, or for Revision.LIMIT the index of that limit. Drift has none.
    """
    task = solve.task
    is_current = task.first_interval == time_ms // INTERVAL_MS + 1
    # A large change that has no rounds to search would delay the plan of the earlier triggers.
    search_ms = BALANCE_ROUND_COUNT * solve.tracker.round_ms * (revision != Revision.DRIFT)
    count = task.revisions.count(revision) if sender is None else task.senders.count((revision, sender))
    return (
        (is_current or revision == Revision.WITHDRAWAL)
        and not task.is_repeat
        and count < MAX_TRIGGER_COUNTS[revision]
        and solve.has_search_time(time_ms - solve.time_ms + search_ms)
    )


def take_in_request(state: State, site: int, revision: Revision, time_ms: int) -> State | None:
    """Let `site` answer the open solve with new inputs. Return None if that needs the next solve."""
    sender = GRID_LIMIT if revision == Revision.LIMIT else site
    if (solve := state.solve) is None or site >= solve.site_count:
        return None
    if not (
        may_take_in(solve, revision, time_ms, sender) and _may_revise_site(solve, site, revision, time_ms)
    ):
        return None
    solve = replace(solve, withdrawn_sites=tuple(sorted({*solve.withdrawn_sites, site})))
    # A correction may plan only one interval.
    is_requested = state.is_solve_requested or solve.correction is not None
    return replace(state, solve=_add_pending(solve, revision, sender), is_solve_requested=is_requested)


def take_in_restriction(state: State, feeder: int, time_ms: int) -> State | None:
    """Return None if the changed limit of `feeder` needs the next solve."""
    if (solve := state.solve) is None or not may_take_in(solve, Revision.LIMIT, time_ms, 1 + feeder):
        return None
    return replace(state, solve=_add_pending(solve, Revision.LIMIT, 1 + feeder))


def _may_revise_site(solve: Solve, site: int, revision: Revision, time_ms: int) -> bool:
    """Apply rule 5. A held site may be a restarted agent, which skips a solve in which it has bid."""
    task, site_state = solve.task, solve.tracker.states[site]
    if revision != Revision.REQUEST:
        return revision == Revision.WITHDRAWAL or site_state not in (SiteState.HELD, SiteState.EXCLUDED)
    return (
        site_state in (SiteState.EXPECTED, SiteState.ACTIVE)
        and task.budget.is_early(time_ms)
        and solve.tracker.paced_stage is None
        and task.revisions.count(Revision.REQUEST) < MAX_REQUEST_REVISION_COUNT
    )


def take_in_pending(state: State, solve: Solve, block: BlockInput) -> State:
    """`block` has closed a round of `solve`, which continues even if that round has ended it."""
    task = defer_late_task(solve.task, block.time_ms)
    task = replace(task, revisions=task.revisions + solve.pending_revisions)
    # A continued search is a warm one, which would ask too few sites for a cold start.
    is_starting = solve.is_cold and solve.search.step_count <= MAX_RESTARTED_STEP_COUNT
    return revise_solve(state, solve, block, task, solve.failure_cause is None and not is_starting)


def take_in_drift(state: State, solve: Solve, block: BlockInput) -> State:
    """What a release has given up stays so, unless the drift has reversed."""
    balancing, request = plan_target(state.balancing_input, solve.task.trigger, block.time_ms)
    task, shift_w = solve.task, request.shift_w
    if task.released_signs is not None:
        shift_w = np.where(np.sign(shift_w) == task.released_signs, task.shift_w, shift_w)
    task = replace(
        task, shift_w=shift_w, revisions=(*task.revisions, Revision.DRIFT), drift_time_ms=block.time_ms
    )
    return revise_solve(replace(state, balancing=balancing), solve, block, task, is_continued=True)


def take_into_correction(
    state: State, solve: Solve, block: BlockInput, correction: CorrectionTask, due: CorrectionTask | None
) -> State:
    """`correction` is that of `solve`, and `due` has the limits that are threatened now.

    A shift that a release has given up stays so.
    """
    task = solve.task
    balancing, request = extend_correction(state.balancing_input, correction, due, block.time_ms)
    task = replace(
        task,
        shift_w=task.shift_w if Revision.SHIFT in task.revisions else request.shift_w,
        correction=request.correction,
        revisions=(*task.revisions, Revision.DRIFT),
        drift_time_ms=block.time_ms,
    )
    # The correction may fail, or plan only one interval.
    state = replace(state, balancing=balancing, is_solve_requested=True, drift_wait_start_ms=None)
    return revise_solve(state, solve, block, task, is_continued=True)


def defer_late_task(task: Task, time_ms: int) -> Task:
    """Apply rule 4."""
    return task if task.budget.is_early(time_ms) else replace(task, budget=task.budget.defer())


def revise_solve(state: State, solve: Solve, block: BlockInput, task: Task, is_continued: bool) -> State:
    """Give the round that `block` has opened the terms of `task`. That round asks all sites."""
    parameters, new = state.roster.parameters, create_solve(state, block, task)
    tracker = solve.tracker.ask_all_sites().resume_sites()
    tracker = tracker.suspend_sites(find_unprobed_sites(replace(solve, tracker=tracker), task.staging))
    if task.staging.repair is not None and tracker.is_detached.any():
        tracker = tracker.start_pacing(tracker.is_detached, Stage.SEARCH)
    old = replace(solve.include_all_rows(), tracker=tracker)
    is_revised, exchange = _find_revised_sites(state, old, new), new.exchange
    # A probe's requests neither follow from a search, nor lead to one.
    is_continued = is_continued and old.task.staging.repair is None and task.staging.repair is None
    if is_continued:
        width_w, warm_start = new.bids.bounds_w.sum(2, keepdims=True), _continue_search(old, new)
        exchange = start_exchange(parameters, width_w, warm_start, task.first_interval, exchange.zones)
    else:
        # Only a punctual site soon replaces its answer to the abandoned prices.
        is_revised |= ~old.tracker.find_sites(SiteState.ACTIVE)
    bids = old.bids.replace_terms(new.bids, is_revised)
    if not is_continued or exchange.zones.feeders != old.exchange.zones.feeders:
        bids = replace(bids, rounds={})
    search = create_search(new.task, exchange, bids, parameters, new.is_cold and not is_continued, old.round)
    # A stage starts from its own prices, which must not hide what a shift has done to the last plan's.
    is_staged = task.staging.number and exchange.zones.feeders == old.exchange.zones.feeders
    revised = replace(
        new,
        number=old.number,
        search=replace(search, first_prices=(old if is_staged else new).search.first_prices),
        bids=bids,
        tracker=old.tracker.revise_terms(is_revised).start_grace(parameters.grace_ms, block.time_ms),
        term_start_ms=old.term_start_ms,
        round=old.round,
        revision_round=old.round,
        submission_count=old.submission_count,
        is_interrupted=old.is_interrupted,
        earlier_plan=keep_earlier_plan(state.roster.topology, old, new),
    )
    return replace(state, solve=start_detached_sites(revised))


def _add_pending(solve: Solve, revision: Revision, sender: int) -> Solve:
    task = replace(solve.task, senders=(*solve.task.senders, (revision, sender)))
    return replace(solve, task=task, pending_revisions=tuple(sorted({*solve.pending_revisions, revision})))


def _continue_search(old: Solve, new: Solve) -> WarmStart:
    """A correction's first values move with the means that it expects."""
    warm_start = save_search(old.search, old.task.first_interval)
    if old.correction is None or new.correction is None:
        return warm_start
    reference_w = warm_start.reference_w.astype(np.int64)
    reference_w[..., 0] += new.correction.expected_w - old.correction.expected_w
    return replace(warm_start, reference_w=reference_w)


def _find_revised_sites(state: State, old: Solve, new: Solve) -> Mask:
    """Return the sites whose local problems differ, or that have withdrawn or are newly excluded."""
    if new.correction is not None or old.task.ramp_excesses_w != new.task.ramp_excesses_w:
        return np.ones(old.site_count, np.bool_)
    old_w, new_w = (
        np.stack((bids.bounds_w, bids.limits.allowed_w, bids.limits.metered_w))
        for bids in (old.bids, new.bids)
    )
    is_revised: Mask = (old_w != new_w).any((0, 2, 3)) | (new.bids.is_contained & ~old.bids.is_contained)
    is_revised[[*old.withdrawn_sites, *list_staged_sites(old, new.task.staging)]] = True
    # Only the grid connection's costs depend on the direction of the shift.
    old_w, new_w = (
        np.vstack((np.sign(item.task.shift_w[ELECTRICITY]), item.margins.grid_margins_w))
        for item in (old, new)
    )
    is_revised[state.roster.topology.grid_sites] |= (old_w != new_w).any()
    return is_revised
