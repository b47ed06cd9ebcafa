"""Opens a solve, and decides after each block whether it goes on, is revised, is retried or ends.

When a round has closed, the first of these that applies is done:

1. The solve takes in a withdrawal or a changed limit (see `revisions.py`).
2. A probe or a stage with relaxed bids has ended, and the next one begins (see `commitment.py`).
3. If it is infeasible without a large supplier that has just fallen silent, a retry awaits that site. So it
   does for the slow sites that a late correction needs (see `correction_waits.py`).
4. It gives up a constraint or its on/off decisions, or a retry contains the bids that stop it (see
   `releases.py`). Before such a retry or a failure, it raises its price limit (see `price_limits.py`).
5. If it is balanced, it is published. A repeat follows a provisional plan (see `repeats.py`).
6. It has failed, as it also has after a `SolveError`. A retry follows a halt of the ledger.

A plan that the solve had before a revision replaces a failure or a retry (see `earlier_plans.py`).
A retry has a new number, under which every site starts anew. Unless it follows a halt, it keeps the time
budget and the sites that set the pace.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import plan_target
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.solve.attendance import advance_time, pace_large_sites
from gridquorum.market.solve.budget import Budget, Stage
from gridquorum.market.solve.commitment import plan_next_stage
from gridquorum.market.solve.correction_releases import give_up_limits, reopen_limits
from gridquorum.market.solve.correction_waits import list_needed_sites, may_await_slow_sites
from gridquorum.market.solve.deferred_requests import Priority
from gridquorum.market.solve.deniers import update_missing_sites
from gridquorum.market.solve.earlier_plans import is_earlier_plan_due, select_result
from gridquorum.market.solve.errors import SolveError
from gridquorum.market.solve.failures import describe_missed_solve, list_lost_suppliers
from gridquorum.market.solve.opening import add_first_offer, create_solve, find_creditworthy_sites
from gridquorum.market.solve.price_limits import lacks_proof, raise_prices
from gridquorum.market.solve.publication import charge_failure, find_failure, publish_solve
from gridquorum.market.solve.releases import has_prior_release, may_publish, plan_release
from gridquorum.market.solve.relief_prices import record_first_values
from gridquorum.market.solve.renewals import list_latencies, start_detached_sites
from gridquorum.market.solve.repeats import resume_after_timeout
from gridquorum.market.solve.revisions import (
    defer_late_task,
    revise_solve,
    take_in_pending,
)
from gridquorum.market.solve.rounds import close_round
from gridquorum.market.solve.search_state import Verdict
from gridquorum.market.solve.site_tracker import MIN_LATENCY_MS, SiteState
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.solve.staging import create_staging
from gridquorum.market.solve.submissions import Submissions
from gridquorum.market.state import State
from gridquorum.protocol.outcome import FailureCause, Reason, Revision, SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.stages import StageKind
from gridquorum.protocol.units import INTERVAL_MS

# A cold solve needs three times the rounds of a re-solve, and a failed one leaves the next one cold too.
SITES_PER_COLD_TIMEOUT: Final = 8000


def start_solve(state: State, block: BlockInput, request: SolveTask) -> State:
    trigger_ms, state = state.drift_wait_start_ms or block.time_ms, replace(state, drift_wait_start_ms=None)
    terms, timeout_ms = (
        (request.trigger, request.first_interval, request.shift_w),
        state.roster.parameters.solve_timeout_ms,
    )
    staging = create_staging(state.schedule, request, state.is_outage_reported)
    if request.correction is not None:
        timeout_ms = min(timeout_ms, INTERVAL_MS - block.time_ms % INTERVAL_MS)
        budget = Budget.create(block.time_ms, timeout_ms, trigger_ms, is_urgent=True)
        # Margins that the plan in force could not keep would only cost a release.
        task = Task(*terms, budget, None, state.margin_cuts, request.correction, staging=staging)
        return _open_solve(state, block, task)
    if is_cold := state.warm_start is None:
        timeout_ms *= 1 + len(state.roster.sites) // SITES_PER_COLD_TIMEOUT
    is_repeat = request.trigger == Trigger.REQUEST and state.is_repeat_due and not state.is_solve_requested
    task = Task(*terms, Budget.create(block.time_ms, timeout_ms, trigger_ms, not (is_cold or is_repeat)))
    task = replace(task, awaited_sites=_list_awaited_sites(state, block.time_ms, is_repeat), staging=staging)
    task = replace(task, follows_failed_correction=has_failed_correction(state))
    if is_repeat:
        task = _resume_task(state, block, task)
    else:
        task = replace(task, search=state.repeat.get_accurate_search())
    if state.is_solve_requested or state.deferred_requests.priority is not None:
        # Solves that keep timing out must leave idle time, so a request has the higher priority only once.
        task = replace(
            task, request_priority=Priority.LIMIT if state.is_solve_requested else Priority.ROUTINE
        )
    state = replace(
        state,
        rolled_interval=task.first_interval,
        is_solve_requested=False,
        is_repeat_due=False,
        is_outage_reported=False,
        deferred_requests=state.deferred_requests.record_solve_start(is_repeat),
    )
    # The grace period would end before the slow sites' first bids.
    return _open_solve(state, block, task, task.awaited_sites, state.slow_sites)


def has_failed_correction(state: State) -> bool:
    """Whether a correction has failed since the last other solve ended."""
    last_solve_ms = state.deferred_requests.last_solve_ms
    return last_solve_ms is not None and state.balancing.after_failure_ms > last_solve_ms[1] + 1


def start_shifted_solve(state: State, block: BlockInput, trigger: Trigger) -> State:
    """Open a solve whose target repays the balancing account's drift."""
    balancing, request = plan_target(state.balancing_input, trigger, block.time_ms)
    return start_solve(replace(state, balancing=balancing), block, request)


def advance_solve(state: State, block: BlockInput, submissions: Submissions, findings: Findings) -> State:
    """Apply a block's time and bids to the open solve, if there is one."""
    parameters = state.roster.parameters
    solve = state.solve and advance_time(state.solve, block, parameters)
    open_number = solve.number if solve is not None and not solve.has_ended else -1
    current = submissions.reject(submissions.solves != open_number, Reason.WRONG_SOLVE, findings)
    current = current.reject(np.full(len(current), not block.closes_round), Reason.WRONG_ROUND, findings)
    if solve is None:
        return state
    try:
        if solve.has_ended:
            return _end_solve(state, solve, block, findings)
        if not block.closes_round:
            return replace(state, solve=solve)
        solve = add_first_offer(state, block, solve)
        closed = close_round(solve, current, state.roster, block.check_signatures, findings)
        return _decide_next_step(state, record_first_values(closed), block, findings)
    except SolveError:
        # Every leader would meet the same error again, which would halt the ledger.
        return _end_solve(state, solve.fail(FailureCause.ERROR), block, findings)


def _decide_next_step(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    if solve.pending_revisions:
        return take_in_pending(state, solve, block)
    if (task := plan_next_stage(state.roster.topology, solve)) and not has_prior_release(state, solve):
        task = replace(defer_late_task(task, block.time_ms), revisions=(*task.revisions, Revision.COMMITMENT))
        return revise_solve(state, solve, block, task, is_continued=True)
    tolerance_w = state.roster.parameters.balance_tolerance_w
    lost_sites = list_lost_suppliers(solve, state.membership.declarations, tolerance_w)
    if lost_sites := lost_sites or list_needed_sites(solve, _list_correction_latencies(state)):
        # A restarted agent can answer only a solve with a new number.
        task = replace(solve.task, awaited_sites=solve.task.awaited_sites + lost_sites)
        return _end_solve(state, solve, block, findings, task)
    release = plan_release(state, solve)
    if lacks_proof(solve, state.roster.parameters) and (release is None or release[0] is None):
        # A site that contradicts itself would use up the time.
        if solve.has_search_time() and not solve.bids.find_contradictions().any():
            task = defer_late_task(solve.task, block.time_ms)
            return revise_solve(state, raise_prices(solve), block, task, is_continued=True)
        solve = solve.fail(FailureCause.UNCONVERGED) if release is None else solve
    if release:
        revision, task = release
        if revision is None:
            return _end_solve(state, solve, block, findings, task)
        if may_publish(state, solve):
            # The repeat then has the wider ranges, and the time for any other release.
            search = replace(solve.search, verdict=Verdict.PROVISIONAL)
            solve = replace(solve, search=search, postponed_task=task)
            return _end_solve(state, solve, block, findings)
        task = replace(defer_late_task(task, block.time_ms), revisions=(*task.revisions, revision))
        if revision != Revision.COMMITMENT and task.correction is None:
            # What a repair has shown held only under that constraint.
            task = replace(task, staging=replace(task.staging, ended_repair=None))
        return revise_solve(state, solve, block, task, is_continued=False)
    if not solve.has_ended and is_earlier_plan_due(solve):
        solve = solve.fail(FailureCause.TIMEOUT)
    return _end_solve(state, solve, block, findings) if solve.has_ended else replace(state, solve=solve)


def _end_solve(
    state: State, solve: Solve, block: BlockInput, findings: Findings, retry: Task | None = None
) -> State:
    result = select_result(solve)
    failure, max_imbalance_w = find_failure(state, result), solve.max_imbalance_w
    state = reopen_limits(replace(state, solve=None), solve, block.time_ms)
    state = _record_attendance(state, solve, has_plan=failure is None)
    if failure is None:
        state, max_imbalance_w = publish_solve(state, result, block.height, findings)
    elif retry is not None:
        state = _open_retry(state, solve, block, retry)
    else:
        state = _handle_failure(state, solve, failure, block)
    if state.solve is None:
        state = give_up_limits(state, solve, failure)
    # A correction that fails, or that plans one interval, does not make up for the solve before it.
    is_complete = solve.correction is None or not (failure or solve.correction.is_single_interval)
    if state.solve is None and (is_complete or (failure and state.missed_solve is None)):
        state = replace(state, missed_solve=describe_missed_solve(solve, is_failed=failure is not None))
    if state.solve is None and solve.correction is None:
        requests = state.deferred_requests.record_solve_end(solve.task.budget.start_ms, block.time_ms)
        state = replace(state, deferred_requests=requests)
    findings.solve_end = SolveEnd(
        solve.number,
        solve.task.trigger,
        solve.round - 1,
        solve.submission_count,
        max_imbalance_w,
        failure,
        is_retried=state.solve is not None,
        revisions=tuple(dict.fromkeys(solve.task.revisions)),
        shortage=solve.task.correction.shortage if solve.task.correction else None,
    )
    return state


def _handle_failure(state: State, solve: Solve, failure: SolveFailure, block: BlockInput) -> State:
    task = solve.task
    state = replace(state, balancing=replace(state.balancing, after_failure_ms=block.time_ms + 1))
    if (
        failure.cause in (FailureCause.TIMEOUT, FailureCause.INTERRUPTED)
        and task.request_priority is not None
    ):
        state = replace(state, deferred_requests=state.deferred_requests.add_request(task.request_priority))
    if failure.cause == FailureCause.INTERRUPTED:
        return _restart_after_halt(state, solve, block)
    # The solve had only part of its timeout for the requests that it took in.
    if failure.cause != FailureCause.INFEASIBLE and task.senders:
        state = replace(state, is_solve_requested=True)
    if failure.cause == FailureCause.TIMEOUT:
        repeat, is_repeat_due = resume_after_timeout(solve, state.repeat)
        return replace(state, repeat=repeat, is_repeat_due=state.is_repeat_due or is_repeat_due)
    if failure.cause == FailureCause.ERROR or task.correction is not None:
        return state
    return charge_failure(state, solve, failure)


def _record_attendance(state: State, solve: Solve, has_plan: bool) -> State:
    """Record the sites that the next solve awaits."""
    tracker = solve.tracker
    if solve.failure_cause != FailureCause.INTERRUPTED and tracker.heard_rounds.any():
        # Heard at any time: a leader could otherwise strip a site's next grace period by omitting it late.
        missing_sites = update_missing_sites(solve, has_plan)
        state = replace(state, is_site_expected=tracker.heard_rounds > 0, missing_sites=missing_sites)
    if state.roster.parameters.min_round_count:
        return state
    slow_sites, latencies_ms = set(tracker.list_slow_sites()), list_latencies(tracker)
    if solve.correction is not None:
        # A correction awaits only some of the slow sites, and has found the others neither quick nor down.
        is_unobserved = tracker.is_unobserved
        is_slow = is_unobserved | tracker.find_sites(SiteState.LAGGING)
        is_slow[list(state.roster.topology.grid_sites)] = True
        slow_sites.update(site for site in state.slow_sites if is_slow[site])
        latencies_ms |= {site: ms for site, ms in state.site_latencies_ms.items() if is_unobserved[site]}
    latencies_ms = dict(sorted(latencies_ms.items()))
    return replace(state, slow_sites=tuple(sorted(slow_sites)), site_latencies_ms=latencies_ms)


def _list_awaited_sites(state: State, time_ms: int, is_repeat: bool) -> tuple[int, ...]:
    """Apply rule 5 of `deniers.py`."""
    deniers = state.schedule.plan.deniers if state.schedule else ()
    standings, timeout_ms = state.membership.declarations, state.roster.parameters.solve_timeout_ms
    return tuple(
        site
        for site, missing in state.missing_sites.items()
        if missing.next_wait_ms <= time_ms
        and ((is_repeat and site in deniers) or standings[site].has_recent_request(time_ms, timeout_ms))
    )


def _list_correction_latencies(state: State) -> dict[int, int]:
    """Return the latencies in ms by known slow site. A grid connection's offer answers for it at once."""
    large_sites = (site for site in state.slow_sites if site not in state.roster.topology.grid_sites)
    return dict.fromkeys(large_sites, MIN_LATENCY_MS) | state.site_latencies_ms


def _resume_task(state: State, block: BlockInput, task: Task) -> Task:
    repeat, is_trusted = state.repeat, find_creditworthy_sites(state, block.time_ms)[:, None, None]
    return replace(
        task,
        is_repeat=True,
        search=repeat.search,
        min_allowed_w=None if repeat.min_allowed_w is None else repeat.min_allowed_w * is_trusted,
        overdue_count=state.warm_start.overdue_count if state.warm_start else 0,
        range_extensions_w=tuple(item * is_trusted for item in repeat.range_extensions_w),
    )


def _open_solve(
    state: State,
    block: BlockInput,
    task: Task,
    lagging_sites: tuple[int, ...] = (),
    pacing_sites: tuple[int, ...] = (),
    paced_stage: Stage = Stage.BALANCE,
) -> State:
    if task.staging.number:
        # Under a retry's number, the sites know none of their decisions.
        task = replace(task, staging=task.staging.move_on(StageKind.RELAX))
    solve, latencies_ms = create_solve(state, block, task), state.site_latencies_ms
    if task.correction is not None:
        latencies_ms = _list_correction_latencies(state) if may_await_slow_sites(task) else {}
    if lagging_sites or pacing_sites or latencies_ms:
        tracker = solve.tracker.await_sites(lagging_sites + pacing_sites)
        tracker = tracker.await_sites(list(latencies_ms), list(latencies_ms.values()))
        if pacing_sites:
            tracker = tracker.start_pacing(np.isin(np.arange(solve.site_count), pacing_sites), paced_stage)
        solve = replace(solve, tracker=tracker)
        if task.correction is None:
            tracker = pace_large_sites(solve, tracker.is_detached, state.roster.parameters) or tracker
        solve = start_detached_sites(replace(solve, tracker=tracker))
    return replace(state, solve=solve, solve_count=solve.number)


def _open_retry(state: State, ended: Solve, block: BlockInput, task: Task) -> State:
    """It has no time to find the pacing sites again."""
    task, tracker = defer_late_task(task, block.time_ms), ended.tracker
    pacing_sites = tuple(np.flatnonzero(tracker.find_sites(SiteState.LAGGING) & tracker.is_pacing).tolist())
    if lost_sites := task.awaited_sites[len(ended.task.awaited_sites) :]:
        return _open_solve(state, block, task, (), lost_sites + pacing_sites)
    return _open_solve(state, block, task, (), pacing_sites, tracker.paced_stage or Stage.SEARCH)


def _restart_after_halt(state: State, ended: Solve, block: BlockInput) -> State:
    task = ended.task
    if block.time_ms // INTERVAL_MS + 1 == task.first_interval:
        request = SolveTask(task.trigger, task.first_interval, task.shift_w)
        state = start_solve(replace(state, is_repeat_due=task.is_repeat), block, request)
    else:
        state = start_shifted_solve(state, block, Trigger.ROLL)
    if (solve := state.solve) is None:
        return state
    tracker = solve.tracker.start_grace(state.roster.parameters.grace_ms, block.time_ms, is_connecting=True)
    return replace(state, solve=replace(solve, tracker=tracker))
