"""Opens a solve on the state, and turns an ended one into a schedule, a retry or a recorded failure."""

from typing import Final

import numpy as np
from msgspec import structs

from gridquorum.market.balancing.balancing import plan_target, stack_shifts_w
from gridquorum.market.balancing.corrections import (
    LEAD_MS,
    MIN_REMAINING_MS,
    plan_correction,
)
from gridquorum.market.balancing.limits import list_limits
from gridquorum.market.balancing.margins import compute_margins
from gridquorum.market.core.arrays import Mask, stack_bounds
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.schedule import Correction, Plan, amend_plan, keep_cuts
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.credit.cases import get_flagged_sites, get_quarantined_sites
from gridquorum.market.credit.claims import withdraw_claim
from gridquorum.market.credit.credit import record_failure
from gridquorum.market.credit.ranges import (
    BidRanges,
    clip_to_range,
    compute_bid_ranges,
    find_failing_ranges,
    find_suspended_sites,
    find_trusted_sites,
    measure_range,
)
from gridquorum.market.exchange.update import WarmStart, start_exchange
from gridquorum.market.settlement.prices import compute_highest_usual_prices
from gridquorum.market.solve.admission import BidTable
from gridquorum.market.solve.containment import find_unannounced_departures, plan_containment
from gridquorum.market.solve.correction_retries import relax_correction, reopen_limits
from gridquorum.market.solve.correction_shortages import describe_shortage
from gridquorum.market.solve.drift_deadlines import DriftDeadlines, plan_drift_deadlines
from gridquorum.market.solve.failures import (
    describe_failure,
    describe_missed_solve,
    list_lost_suppliers,
    plan_range_extension,
    relax_ramps,
)
from gridquorum.market.solve.fallback_cuts import apply_fallback_cuts, plan_fallback_cuts
from gridquorum.market.solve.feeder_reversals import attribute_imbalance
from gridquorum.market.solve.grid_offers import create_grid_offer
from gridquorum.market.solve.margin_retries import plan_margin_reduction, plan_margin_removal
from gridquorum.market.solve.pacing import Pacing
from gridquorum.market.solve.participation import Grace, Participation, start_grace
from gridquorum.market.solve.phases import advance_time, close_round, create_search
from gridquorum.market.solve.range_extensions import plan_scarcity_extension
from gridquorum.market.solve.relief_prices import limit_relief_prices, record_first_values
from gridquorum.market.solve.repaired_ranges import find_repaired_sites, project_repaired_ranges
from gridquorum.market.solve.repeats import Repeat, plan_repeat
from gridquorum.market.solve.requests import encode_terms
from gridquorum.market.solve.schedule_document import compute_held_vectors, publish_plan
from gridquorum.market.solve.shifts import (
    compute_price_thresholds,
    describe_harmful_shift,
    find_harmful_shifts,
    find_unfollowed_shifts,
    reduce_shift,
)
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.market.solve.stale_grid import discard_stale_grid_bid
from gridquorum.market.solve.submissions import Submissions
from gridquorum.market.solve.withdrawals import plan_restart
from gridquorum.market.state import State
from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.outcome import FailureCause, Reason, SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array

# A cold solve needs three times the rounds of a re-solve, and a failed one leaves the next one cold too.
SITES_PER_COLD_TIMEOUT: Final = 8000


def start_solve(state: State, block: BlockInput, request: SolveTask) -> State:
    if request.correction is not None:
        return _start_correction(state, block, request)
    trigger, first_interval, shift_w = request.trigger, request.first_interval, request.shift_w
    timeout_ms = state.roster.parameters.solve_timeout_ms
    if state.warm_start is None:
        timeout_ms *= 1 + len(state.membership.declarations) // SITES_PER_COLD_TIMEOUT
    task = Task(trigger, first_interval, shift_w, block.time_ms + timeout_ms // 2, block.time_ms + timeout_ms)
    if trigger == Trigger.REQUEST and state.is_repeat_due and not state.is_solve_requested:
        task = _create_repeat_task(state, block, task)
    state = structs.replace(
        state, rolled_interval=first_interval, is_solve_requested=False, is_repeat_due=False
    )
    state = _open_first_attempt(state, block, task)
    # The grace period would end before their first bids.
    return _await_sites(state, state.slow_sites, task.pacing_deadline_ms) if state.slow_sites else state


def start_shifted_solve(state: State, block: BlockInput, trigger: Trigger) -> State:
    """Open a solve whose target repays the balancing account's drift."""
    balancing, request = plan_target(state.balancing_input, trigger, block.time_ms)
    return start_solve(structs.replace(state, balancing=balancing), block, request)


def _start_correction(state: State, block: BlockInput, request: SolveTask) -> State:
    interval, timeout_ms = request.first_interval, state.roster.parameters.solve_timeout_ms
    timeout_ms = min(timeout_ms, (interval + 1) * INTERVAL_MS - block.time_ms)
    shift_w, correction = request.shift_w, request.correction
    deadlines_ms = block.time_ms + timeout_ms // 2, block.time_ms + timeout_ms
    # Margins that the plan in force could not keep would only cost a retry.
    task = Task(Trigger.CORRECTION, interval, shift_w, *deadlines_ms, None, state.margin_cuts, correction)
    return _open_first_attempt(state, block, task)


def advance_solve(state: State, block: BlockInput, submissions: Submissions, findings: Findings) -> State:
    """Apply a block's time and bids to the open solve, if there is one."""
    solve = state.solve
    if solve is not None:
        solve = advance_time(solve, block, state.roster.parameters)
    open_number = solve.number if solve is not None and not solve.has_ended else -1
    current = submissions.reject(submissions.solves != open_number, Reason.WRONG_SOLVE, findings)
    current = current.reject(np.full(len(current), not block.closes_round), Reason.WRONG_ROUND, findings)
    if solve is None:
        return state
    if block.closes_round and not solve.has_ended:
        solve = discard_stale_grid_bid(solve)
        solve = close_round(solve, current, state.roster, block.check_signatures, findings)
        solve = record_first_values(solve)
    if solve.failure_cause == FailureCause.WITHDRAWN:
        return _restart_after_withdrawal(state, solve, block, findings)
    if solve.has_ended:
        return _end_solve(state, solve, block, findings)
    if (is_unfollowed := find_unfollowed_shifts(state.roster.topology, solve)).any():
        failure = describe_harmful_shift(solve.task, is_unfollowed)
        old_shift_w = stack_shifts_w(state.settlement.positions, solve.task.first_interval)
        if retry := reduce_shift(solve, failure.market, old_shift_w):
            return _restart_solve(state, solve, retry, failure, block, findings)
    return structs.replace(state, solve=solve)


def _create_repeat_task(state: State, block: BlockInput, task: Task) -> Task:
    repeat, is_trusted = state.repeat, _find_trusted_sites(state, block)[:, None, None]
    return structs.replace(
        task,
        is_repeat=True,
        search=repeat.search,
        min_allowed_w=None if repeat.min_allowed_w is None else repeat.min_allowed_w * is_trusted,
        overdue_count=state.warm_start.overdue_count if state.warm_start else 0,
        range_extensions_w=tuple(item * is_trusted for item in repeat.range_extensions_w),
    )


def _open_first_attempt(state: State, block: BlockInput, task: Task) -> State:
    deadlines = None
    if state.warm_start is not None and not task.is_repeat:
        timeout_ms = state.roster.parameters.solve_timeout_ms
        deadlines = plan_drift_deadlines(block.time_ms, state.drift_wait_start_ms, timeout_ms)
    return _open_solve(structs.replace(state, drift_wait_start_ms=None), block, task, deadlines)


def _open_solve(
    state: State, block: BlockInput, task: Task, drift_deadlines: DriftDeadlines | None = None
) -> State:
    """A retry does not inherit the drift deadlines, which could end its search at once."""
    task = structs.replace(task, drift_deadlines=drift_deadlines or DriftDeadlines())
    parameters = state.roster.parameters
    lower_w, upper_w = stack_bounds([standing.bounds for standing in state.membership.declarations])
    standing_w, cases = _compute_standing_vectors(state, task), state.credit.cases
    bounds_w = np.concatenate((-lower_w, upper_w), -1)
    # Unlike a fallback, a published row has been paid for.
    planned_w = standing_w if state.schedule is None else state.schedule.plan.power_w
    topology, credit = state.roster.topology, state.credit.ranges
    limits = compute_bid_ranges(
        topology, credit, get_flagged_sites(cases), bounds_w, planned_w, block.time_ms // INTERVAL_MS
    )
    # With a narrower range than a correction's, a site would have to buy back what that has sold.
    is_corrected = task.correction is not None or block.time_ms // INTERVAL_MS in credit.redispatches
    if (repaired_w := project_repaired_ranges(state, block.time_ms, is_corrected)).any():
        is_trusted = _find_trusted_sites(state, block)[:, None, None]
        limits = limits.include_rows(np.minimum(repaired_w, bounds_w) * is_trusted)
    if task.correction is not None:
        limits = _keep_ranges_in_force(state, block, limits, bounds_w, task.first_interval)
    for extension_w in task.range_extensions_w:
        limits = limits.add_excess(np.minimum(extension_w, bounds_w - limits.allowed_w))
    if task.min_allowed_w is not None:
        limits = limits.add_excess((np.minimum(task.min_allowed_w, bounds_w) - limits.allowed_w).clip(0))
    contained_sites = get_quarantined_sites(cases)
    if task.containment is not None:
        np.copyto(standing_w, clip_to_range(standing_w, limits.metered_w), where=task.containment.is_clipped)
        kept_w = measure_range(standing_w) * ~task.containment.had_excess
        limits = limits.remove_excess(task.containment.is_narrowed, task.containment.has_no_margin, kept_w)
        contained_sites += task.containment.held_sites
    errors_w = state.balancing.flow_errors_w
    margins = compute_margins(
        topology,
        list_limits(state.balancing_input, task.first_interval),
        errors_w,
        task.shift_w,
        task.margin_cuts,
    )
    correction, warm_start = None, task.search or state.warm_start
    if task.correction is not None:
        correction, margins, first_shift_w = plan_correction(
            state.balancing_input, task.correction, margins, limits, bounds_w, block.time_ms, task.deadline_ms
        )
        task = structs.replace(task, shift_w=np.column_stack((first_shift_w, task.shift_w[:, 1:])))
        if correction.is_single_interval:
            standing_w[..., 1:] = 0
            task = structs.replace(task, shift_w=task.shift_w * (np.arange(HORIZON) == 0))
        warm_start = warm_start and _include_current_interval(warm_start, task.first_interval, correction)
    held_w = clip_to_range(standing_w, limits.held_w, out=standing_w)
    apply_fallback_cuts(task, held_w)
    if correction is not None:
        held_w[..., 0] = correction.expected_w
    bids = BidTable.create(bounds_w, held_w, limits, correction is not None and correction.is_single_interval)
    grid_sites = topology.grid_sites[-1:] if margins.grid_margins_w.any() else []
    margins_w = {site: encode_power_vector(margins.grid_margins_w) for site in grid_sites}
    zones = margins.create_zones(topology)
    exchange = start_exchange(parameters, upper_w - lower_w, warm_start, task.first_interval, zones)
    solve = Solve(
        number=state.solve_count + 1,
        task=task,
        warm_start=warm_start,
        search=create_search(task, exchange, bids, parameters, is_cold=warm_start is None),
        bids=bids.contain_sites(contained_sites),
        participation=Participation.create(state.is_site_expected),
        term=block.term,
        time_ms=block.time_ms,
        term_start_ms=block.time_ms,
        grace=start_grace(
            parameters.grace_ms, len(lower_w), block.time_ms, 1, is_connecting=False, last=Grace()
        ),
        pacing=Pacing.create(len(lower_w), block.time_ms),
        terms=encode_terms(
            limits, [standing.salt for standing in state.membership.declarations], margins_w, correction
        ),
        margins=margins,
        correction=correction,
        grid_offer=create_grid_offer(state, task.first_interval, bids, margins),
    )
    return structs.replace(state, solve=solve, solve_count=solve.number)


def _keep_ranges_in_force(
    state: State, block: BlockInput, limits: BidRanges, bounds_w: Int64Array, interval: int
) -> BidRanges:
    """Finding the extensions again would delay a correction. The current rows may be an older plan's."""
    bounds_w = np.where(_find_trusted_sites(state, block)[:, None, None], bounds_w, limits.allowed_w)
    extension_w = np.max([np.zeros_like(bounds_w), *state.range_extensions_w.values()], 0)
    limits = limits.add_excess(np.minimum(extension_w, bounds_w - limits.allowed_w))
    # Otherwise each correction's rows would renew an undelivered excess for the next one.
    bounds_w = np.where(find_failing_ranges(state.credit.ranges), limits.allowed_w, bounds_w)
    rows_w = [item.power_w for key, item in state.settlement.positions.items() if key >= interval]
    return limits.include_rows(np.minimum(measure_range(np.stack(rows_w, -1)), bounds_w))


def _record_extensions(state: State, solve: Solve) -> State:
    """The current interval keeps the extensions of the last plan that has covered it."""
    first_interval, old_w = solve.task.first_interval, state.range_extensions_w
    extensions_w = {key: old_w[key] for key in sorted(old_w.keys() - {first_interval})[-1:]}
    extensions_w[first_interval] = sum(solve.task.range_extensions_w, np.zeros_like(solve.bids.bounds_w))
    return structs.replace(state, range_extensions_w=extensions_w)


def _include_current_interval(warm_start: WarmStart, interval: int, correction: Correction) -> WarmStart:
    """The last plan usually begins after `interval`, which then starts from its first prices and weights."""
    columns = (np.arange(HORIZON) + interval - warm_start.first_interval).clip(0, HORIZON - 1)
    columns[-1] = HORIZON - 1
    reference_w = warm_start.reference_w.take(columns, -1)
    reference_w[..., 0] = correction.expected_w
    reference_w[..., 1:] *= not correction.is_single_interval
    prices, weights = warm_start.prices.take(columns, -1), warm_start.weights.take(columns, -1)
    premiums = tuple((feeder, premium.take(columns, -1)) for feeder, premium in warm_start.premiums)
    return WarmStart(interval, prices, reference_w, weights, premiums)


def _compute_standing_vectors(state: State, task: Task) -> Int64Array:
    return compute_held_vectors(state.schedule, state.membership.declarations, task.first_interval)


def _end_solve(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    task, failure, max_imbalance_w = solve.task, None, solve.max_imbalance_w
    state = reopen_limits(structs.replace(state, solve=None), solve, block.time_ms)
    if solve.failure_cause == FailureCause.INTERRUPTED:
        state = _restart_after_halt(state, task, block)
    elif solve.participation.heard_rounds.any():
        # Heard at any time: a leader could otherwise strip a site's next grace period by omitting it late.
        state = structs.replace(state, is_site_expected=solve.participation.heard_rounds > 0)
    if solve.correction is None and not state.roster.parameters.min_round_count:
        state = structs.replace(state, slow_sites=solve.list_overrunning_sites())
    is_harmful = find_harmful_shifts(state.roster.topology, solve)
    scarcity = _plan_scarcity_extension(state, solve, block)
    if lost_sites := list_lost_suppliers(solve, state.membership.declarations):
        cause = FailureCause.UNCONVERGED if solve.failure_cause is None else solve.failure_cause
        failure = _describe_failure(state, structs.replace(solve, failure_cause=cause))
        # A restarted agent can answer only a solve with a new number.
        state = _open_solve(state, block, structs.replace(task, lost_sites=lost_sites))
    # A later retry might not finish, so the plan is then published and repeated.
    elif scarcity and solve.time_ms < task.strict_deadline_ms:
        extension_w, failure = scarcity
        state = _retry_with_extension(state, block, task, extension_w)
    elif is_harmful.any():
        failure = describe_harmful_shift(task, is_harmful)
        state = _open_solve(state, block, structs.replace(task, shift_w=task.shift_w * ~is_harmful))
    elif reduction := plan_margin_reduction(state.roster.topology, solve):
        cuts, failure = reduction
        state = _open_solve(state, block, structs.replace(task, margin_cuts=cuts))
    elif (
        solve.failure_cause is None
        and solve.has_time_for_retry
        and (fallback_cuts := _plan_fallback_cuts(state, solve))
    ):
        retry, failure = fallback_cuts
        state = _open_solve(state, block, retry)
    elif shortage := describe_shortage(state.roster.topology, solve, block.time_ms):
        failure = _name_feeder(state, attribute_imbalance(solve, shortage))
        solve = structs.replace(solve, failure_cause=shortage.cause)
        state = _retry_infeasible(_record_failure_time(state, block), solve, failure, block)
    elif result := limit_relief_prices(state.roster.topology, solve).get_result():
        plan, warm_start = result
        if state.schedule is not None:
            plan = _keep_held_cuts(state.schedule.plan, plan, solve.bids.is_silent)
        if plan.correction is not None and (position := state.settlement.positions.get(plan.first_interval)):
            plan = keep_cuts(plan, position.cut_sites)
        if plan.amended_interval is not None and state.schedule:
            plan = amend_plan(state.schedule.plan, plan)
            max_imbalance_w = int(np.abs(plan.power_w.sum(0) - plan.shift_w).max())
        else:
            state = structs.replace(_withdraw_claim(state, plan), warm_start=warm_start)
            state = structs.replace(
                state, margin_cuts=task.margin_cuts, is_ramp_relaxed=task.ramp_retry_count > 0
            )
            repeat = plan_repeat(solve, warm_start.overdue_count, scarcity[0] if scarcity else None)
            state = structs.replace(state, is_repeat_due=repeat is not None, repeat=repeat or Repeat())
        if plan.correction is None:
            state = _record_extensions(state, solve)
        schedule, document = publish_plan(plan, block.height, state.roster.topology)
        findings.documents.insert(0, document)
        state = structs.replace(state, schedule=schedule)
    else:
        state = _record_failure_time(state, block)
        failure = _describe_failure(state, solve)
        if failure is not None and failure.cause in (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED):
            state = _retry_infeasible(state, solve, failure, block)
        # A restart had only part of the timeout for the requests that it took over.
        if state.solve is None and task.withdrawal_count and solve.failure_cause != FailureCause.INFEASIBLE:
            state = structs.replace(state, is_solve_requested=True)
    state = _pace_retry(state, solve, lost_sites)
    # A correction that fails, or that plans one interval, does not make up for the solve before it.
    is_complete = solve.correction is None or not (failure or solve.correction.is_single_interval)
    if state.solve is None and (is_complete or (failure and state.missed_solve is None)):
        state = structs.replace(state, missed_solve=describe_missed_solve(solve))
    findings.solve_end = SolveEnd(
        solve.number,
        task.trigger,
        solve.round - 1,
        solve.submission_count,
        max_imbalance_w,
        failure,
        is_retried=state.solve is not None,
    )
    return state


def _record_failure_time(state: State, block: BlockInput) -> State:
    return structs.replace(
        state, balancing=structs.replace(state.balancing, after_failure_ms=block.time_ms + 1)
    )


def _keep_held_cuts(old: Plan, new: Plan, is_silent: Mask) -> Plan:
    """A silent site keeps its row of `old`, and so that row's marks."""
    if old.is_cut is None:
        return new
    columns = np.arange(HORIZON) + new.first_interval - old.first_interval
    is_kept = (old.power_w[..., columns % HORIZON] == new.power_w) & (columns // HORIZON == 0)
    is_cut = old.is_cut[..., columns % HORIZON] & is_kept & is_silent[:, None, None]
    if new.is_cut is not None:
        is_cut |= new.is_cut
    return structs.replace(new, is_cut=np.ascontiguousarray(is_cut) if is_cut.any() else None)


def _describe_failure(state: State, solve: Solve) -> SolveFailure | None:
    tolerance_w = state.roster.parameters.balance_tolerance_w
    failure = describe_failure(solve, _compute_standing_vectors(state, solve.task), tolerance_w)
    return failure and _name_feeder(state, attribute_imbalance(solve, failure))


def _name_feeder(state: State, failure: SolveFailure) -> SolveFailure:
    if failure.feeder is None:
        return failure
    return structs.replace(failure, feeder_name=state.roster.members.feeders[failure.feeder].feeder)


def _pace_retry(state: State, ended: Solve, lost_sites: tuple[int, ...]) -> State:
    """A retry shares its deadlines, so it has no time to find the slow sites again."""
    end_ms = ended.task.pacing_deadline_ms if lost_sites else ended.pacing.end_ms
    if (retry := state.solve) is None or end_ms is None or retry.task.deadline_ms != ended.task.deadline_ms:
        return state
    # A large site needs several answers, however late the retry begins.
    if ended.pacing.is_active(ended.task.closing_deadline_ms) and not retry.has_time_for_retry:
        end_ms = retry.extended_pacing_deadline_ms
    return _await_sites(state, (*lost_sites, *np.flatnonzero(ended.is_slow).tolist()), end_ms)


def _await_sites(state: State, sites: tuple[int, ...], end_ms: int) -> State:
    """Pace the solve that has just opened."""
    if (solve := state.solve) is None:
        return state
    pacing = solve.pacing.await_sites(sites, end_ms)
    participation = Participation.create(solve.participation.is_expected | pacing.is_slow)
    return structs.replace(state, solve=structs.replace(solve, pacing=pacing, participation=participation))


def _withdraw_claim(state: State, plan: Plan) -> State:
    if state.missed_solve is None:
        return state
    tolerance_w = state.roster.parameters.balance_tolerance_w
    claims = withdraw_claim(state.credit.claims, plan, state.missed_solve.sites, tolerance_w)
    return structs.replace(state, credit=structs.replace(state.credit, claims=claims))


def _retry_infeasible(state: State, solve: Solve, failure: SolveFailure, block: BlockInput) -> State:
    """A retry has a new number, because a site freezes its inputs for a solve, and the same deadline."""
    task, tolerance_w = solve.task, state.roster.parameters.balance_tolerance_w
    if task.correction is not None:
        is_eligible = _find_extendable_sites(state, solve, block)
        if (extension_w := plan_range_extension(solve, is_eligible, tolerance_w)) is not None:
            return _retry_with_extension(state, block, task, extension_w)
        state, retry = relax_correction(state, task.correction, solve, failure, block.time_ms)
        return state if retry is None else _open_solve(state, block, structs.replace(task, correction=retry))
    interval = block.time_ms // INTERVAL_MS
    covered_count = _count_covered_intervals(state, task)
    is_unannounced = find_unannounced_departures(
        solve, state.membership.declarations, covered_count, tolerance_w
    )
    is_suspended = find_suspended_sites(state.credit.ranges, interval)
    containment = plan_containment(solve, is_suspended, is_unannounced, tolerance_w)
    # A site that contradicts itself would use up the time for the other retries.
    if containment is not None and solve.bids.find_contradictions()[containment.held_sites].any():
        return _open_solve(state, block, structs.replace(task, containment=containment))
    if (
        extension_w := plan_range_extension(solve, _find_trusted_sites(state, block), tolerance_w)
    ) is not None:
        return _retry_with_extension(state, block, task, extension_w)
    if cuts := plan_margin_removal(state.roster.topology, solve):
        return _open_solve(state, block, structs.replace(task, margin_cuts=cuts))
    # After a relaxed plan, the generators are still catching up with their rows.
    may_relax = state.is_ramp_relaxed or _is_schedule_outdated(state, task)
    if may_relax and (relaxed_task := relax_ramps(solve, tolerance_w)):
        return _open_solve(state, block, relaxed_task)
    if containment is not None:
        return _open_solve(state, block, structs.replace(task, containment=containment))
    if fallback_cuts := _plan_fallback_cuts(state, solve):
        return _open_solve(state, block, fallback_cuts[0])
    if unshifted_task := reduce_shift(
        solve, failure.market, stack_shifts_w(state.settlement.positions, task.first_interval)
    ):
        return _open_solve(state, block, unshifted_task)
    vectors_w = solve.bids.answers.power_w, solve.bids.held_w
    prices = solve.exchange.requests.zone_prices[solve.exchange.zones.site_zones]
    zone = 0 if failure.feeder is None else solve.exchange.zones.feeders.index(failure.feeder) + 1
    imbalances_w = solve.find_excesses(tolerance_w)[zone, failure.market]
    topology, positions = state.roster.topology, state.settlement.positions
    credit = record_failure(
        topology, state.credit, positions, failure, task.first_interval, *vectors_w, prices, imbalances_w
    )
    return structs.replace(state, credit=credit)


def _count_covered_intervals(state: State, task: Task) -> int:
    """Return how many of the first intervals of `task` the last schedule covers."""
    return state.schedule.plan.first_interval + HORIZON - task.first_interval if state.schedule else 0


def _plan_fallback_cuts(state: State, solve: Solve) -> tuple[Task, SolveFailure] | None:
    return plan_fallback_cuts(
        solve, state.roster.topology.grid_sites, _count_covered_intervals(state, solve.task)
    )


def _find_trusted_sites(state: State, block: BlockInput) -> Mask:
    return find_trusted_sites(
        state.credit.ranges, get_flagged_sites(state.credit.cases), block.time_ms // INTERVAL_MS
    )


def _find_extendable_sites(state: State, solve: Solve, block: BlockInput) -> Mask:
    """A correction widens ranges only while it has time, and relies on no site that has missed its rows."""
    task, is_trusted = solve.task, _find_trusted_sites(state, block)
    if task.correction is None:
        return is_trusted
    has_time = block.time_ms < min(
        task.strict_deadline_ms, task.deadline_ms - 2 * (LEAD_MS + MIN_REMAINING_MS)
    )
    return np.asarray(is_trusted & ~find_failing_ranges(state.credit.ranges).any((1, 2)) & has_time)


def _plan_scarcity_extension(
    state: State, solve: Solve, block: BlockInput
) -> tuple[Int64Array, SolveFailure] | None:
    first_interval = solve.task.first_interval
    prices = compute_highest_usual_prices(
        state.roster.parameters, state.settlement.price_history, first_interval
    )
    scarcity_price, _ = compute_price_thresholds(state.roster.topology)
    is_failing = np.asarray(find_failing_ranges(state.credit.ranges).any((1, 2)))
    is_eligible = _find_extendable_sites(state, solve, block)
    is_repaired = find_repaired_sites(state, block.time_ms)
    return plan_scarcity_extension(solve, is_eligible, is_failing, is_repaired, prices, scarcity_price)


def _retry_with_extension(state: State, block: BlockInput, task: Task, extension_w: Int64Array) -> State:
    extensions_w = (*task.range_extensions_w, extension_w)
    return _open_solve(state, block, structs.replace(task, range_extensions_w=extensions_w))


def _is_schedule_outdated(state: State, task: Task) -> bool:
    """Whether no solve was published in the interval in which `task` opened, nor in the one before.

    A ramp from the set-points in force could then fail every solve.
    """
    if state.schedule is None:
        return True
    plan = state.schedule.plan
    return plan.first_interval - (plan.correction is None) < task.first_interval - 2


def _restart_after_withdrawal(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    """The header names no site, since that would show whose plant has failed."""
    task, failure = solve.task, SolveFailure(0, solve.task.first_interval, 0, FailureCause.WITHDRAWN)
    # The retry serves the requests so far, unless it may plan only one interval.
    state = structs.replace(state, is_solve_requested=task.correction is not None)
    return _restart_solve(state, solve, plan_restart(solve, block.time_ms), failure, block, findings)


def _restart_solve(
    state: State, solve: Solve, retry: Task, failure: SolveFailure, block: BlockInput, findings: Findings
) -> State:
    counts, imbalance_w = (solve.round - 1, solve.submission_count), abs(failure.imbalance_w)
    findings.solve_end = SolveEnd(solve.number, retry.trigger, *counts, imbalance_w, failure, is_retried=True)
    return _pace_retry(_open_solve(state, block, retry), solve, ())


def _restart_after_halt(state: State, task: Task, block: BlockInput) -> State:
    if block.time_ms // INTERVAL_MS + 1 == task.first_interval:
        state = structs.replace(state, is_repeat_due=task.is_repeat)
        state = start_solve(state, block, SolveTask(task.trigger, task.first_interval, task.shift_w))
    else:
        state = start_shifted_solve(state, block, Trigger.ROLL)
    if solve := state.solve:
        grace = start_grace(
            state.roster.parameters.grace_ms,
            solve.site_count,
            block.time_ms,
            1,
            is_connecting=True,
            last=Grace(),
        )
        state = structs.replace(state, solve=structs.replace(solve, grace=grace))
    return state
