"""When the next solve starts: at once for a limit, drift or a site's request, or else at the next roll."""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.balancing.corrections import (
    extend_correction,
    find_due_correction,
    find_surplus_correction,
    get_reading_deadline_ms,
    has_new_drift,
    is_correction_expected,
    is_too_late,
    open_correction,
)
from gridquorum.market.balancing.drift_trigger import SLOW_SOLVE_MS, get_gathering_ms, restore_allowances
from gridquorum.market.balancing.projection import MAX_READING_AGE_MS
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.solve_task import CorrectionTask
from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.controller import has_failed_correction, start_shifted_solve, start_solve
from gridquorum.market.solve.correction_releases import reopen_requested_limits
from gridquorum.market.solve.repeats import record_progress
from gridquorum.market.solve.revisions import (
    MAX_TRIGGER_COUNTS,
    may_take_in,
    take_in_drift,
    take_into_correction,
)
from gridquorum.market.solve.search import save_search
from gridquorum.market.solve.site_tracker import PACED_ROUND_MS
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import FailureCause, Revision, SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.units import INTERVAL_MS

# A meter signs 4 to 5 s after a boundary.
FIRST_POWER_TIMEOUT_MS: Final = 6_000
# A correction trades the drift, so a drift solve just before it would only delay it.
LIMIT_READING_TIMEOUT_MS: Final = 4_000
# A correction waits this long for an open solve, and a trigger for an open correction. Most end sooner.
SLOW_REVISION_MS: Final = 3_000
# Projecting the limits after every round would slow a large district's solve.
LIMIT_CHECK_PERIOD_MS: Final = 1_000


def get_next_solve(state: State, time_ms: int) -> tuple[int, Trigger]:
    """Return the start time and trigger of the next solve, as of time_ms. That time may have passed."""
    boundary_ms = state.rolled_interval * INTERVAL_MS
    due_ms, trigger = state.balancing.drift.trigger.due_ms, Trigger.DRIFT
    due_ms = due_ms and max(due_ms, state.drift_delay_end_ms)
    request_ms = _get_request_time_ms(state, time_ms, boundary_ms)
    if request_ms is not None and (due_ms is None or due_ms > request_ms):
        due_ms, trigger = request_ms, Trigger.REQUEST
    delay_ms = state.roster.parameters.roll_delay_ms
    if due_ms is not None and state.solve_count:
        if (start_ms := max(due_ms, time_ms)) < boundary_ms:
            return start_ms, trigger
        # After the boundary the roll serves the same purpose, so it may be only seconds away.
        delay_ms = min(delay_ms, max(start_ms - boundary_ms, FIRST_POWER_TIMEOUT_MS))
    return _get_roll_time_ms(state, boundary_ms, delay_ms), Trigger.ROLL


def _get_request_time_ms(state: State, time_ms: int, boundary_ms: int) -> int | None:
    """Return when the first request or repeat is due, but not before `time_ms`."""
    times_ms = (
        time_ms if state.is_solve_requested else None,
        # A repeat would take the drift that waits for a correction, and plan it without urgency.
        state.drift_delay_end_ms if state.is_repeat_due else None,
        state.deferred_requests.get_due_ms(boundary_ms),
    )
    return min((max(item, time_ms) for item in times_ms if item is not None), default=None)


def _get_roll_time_ms(state: State, boundary_ms: int, delay_ms: int) -> int:
    """A roll briefly awaits each meter's first power, or new forecast errors would open a second solve."""
    until_ms, roll_ms = state.metering.reported_until_ms, boundary_ms + delay_ms
    if ((until_ms > max(boundary_ms - MAX_READING_AGE_MS, 0)) & (until_ms <= boundary_ms)).any():
        return max(
            roll_ms,
            boundary_ms + FIRST_POWER_TIMEOUT_MS + 2 * get_gathering_ms(state.balancing.drift.trigger),
        )
    return roll_ms


def start_due_solve(state: State, block: BlockInput) -> State:
    """A correction has priority, unless one has failed since the last other solve."""
    inputs, (start_ms, trigger) = state.balancing_input, get_next_solve(state, block.time_ms)
    if has_failed_correction(state) and block.time_ms >= start_ms:
        return start_shifted_solve(state, block, trigger)
    correction = find_due_correction(inputs, block.time_ms) or find_surplus_correction(inputs, block.time_ms)
    if correction is None and state.balancing.requested_limits:
        return start_due_solve(reopen_requested_limits(state), block)
    if correction is not None:
        balancing, task = open_correction(inputs, correction, state.schedule, block.time_ms)
        return start_solve(replace(state, balancing=balancing), block, task)
    if block.time_ms < start_ms:
        return state
    delayed = _delay_drift(state, block.time_ms) if trigger == Trigger.DRIFT else None
    return delayed or start_shifted_solve(state, block, trigger)


def _delay_drift(state: State, time_ms: int) -> State | None:
    """Let due drift wait once for an expected correction. Return None if it is to be planned now."""
    has_waited = time_ms < state.drift_delay_end_ms + LIMIT_READING_TIMEOUT_MS
    if has_waited or not is_correction_expected(state.balancing_input, time_ms):
        return None
    end_ms = max(time_ms + LIMIT_READING_TIMEOUT_MS, get_reading_deadline_ms(state.balancing))
    return replace(state, drift_delay_end_ms=end_ms)


def _restore_allowances(state: State, solve: Solve, time_ms: int) -> State:
    """A slow solve leaves no time to wait for an allowance, and itself limits the rate of solves."""
    drift = state.balancing.drift
    times_ms = solve.tracker.start_times_ms[-2:]
    is_paced = solve.tracker.paced_stage == Stage.BALANCE and times_ms[-1] - times_ms[0] >= PACED_ROUND_MS
    is_slow = is_paced or time_ms - solve.task.budget.start_ms >= SLOW_SOLVE_MS
    if not (is_slow and (drift.trigger.allowance_times_ms > time_ms).any()):
        return state
    drift = replace(drift, trigger=restore_allowances(drift.trigger, time_ms))
    return replace(state, balancing=replace(state.balancing, drift=drift))


def expedite_due_solve(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    """Let the open `solve` give way to what is due, or take it in."""
    state = _restore_allowances(state, solve, block.time_ms)
    due_ms, task = state.balancing.drift.trigger.due_ms, solve.task
    is_drift_due = due_ms is not None and due_ms <= block.time_ms
    if task.correction is not None:
        is_drift_due = has_new_drift(state.balancing, task.correction)
    if is_drift_due:
        state = replace(state, drift_wait_start_ms=state.drift_wait_start_ms or block.time_ms)
    if task.is_repeat:
        return _supersede_repeat(state, solve, block, findings)
    # Only a round that this block has opened can change.
    if not block.closes_round or solve.is_past_search_deadline:
        return state
    is_slow = block.time_ms - task.budget.start_ms >= SLOW_REVISION_MS
    round_start_ms = solve.tracker.start_times_ms[-2:][0]
    is_checked = is_slow and block.time_ms // LIMIT_CHECK_PERIOD_MS > round_start_ms // LIMIT_CHECK_PERIOD_MS
    due = find_due_correction(state.balancing_input, block.time_ms) if is_checked or is_drift_due else None
    if task.correction is not None:
        has_new_limit = due is not None and (due.is_threatened & ~task.correction.is_threatened).any()
        is_revised = (
            is_slow and (is_drift_due or has_new_limit) and _may_extend_correction(solve, block.time_ms)
        )
        return take_into_correction(state, solve, block, task.correction, due) if is_revised else state
    if due is not None and is_slow and _may_give_way(state, solve):
        return _give_way(state, solve, block, findings, due)
    if not is_drift_due or not may_take_in(solve, Revision.DRIFT, block.time_ms):
        return state
    if due is None:
        if block.time_ms < state.drift_delay_end_ms:
            return state
        if delayed := _delay_drift(state, block.time_ms):
            return delayed
    elif not is_slow:
        return state
    return take_in_drift(replace(state, drift_wait_start_ms=None), solve, block)


def _may_extend_correction(solve: Solve, time_ms: int) -> bool:
    has_room = solve.task.revisions.count(Revision.DRIFT) < MAX_TRIGGER_COUNTS[Revision.DRIFT]
    return has_room and not is_too_late(solve.task.first_interval, time_ms)


def _may_give_way(state: State, solve: Solve) -> bool:
    """Corrections must not starve the solves that extend the horizon, or that plan what they cannot."""
    is_amended = state.schedule is None or state.schedule.plan.amended_interval is not None
    return not (is_amended or solve.task.follows_failed_correction) and solve.task.trigger != Trigger.ROLL


def _give_way(
    state: State, solve: Solve, block: BlockInput, findings: Findings, due: CorrectionTask
) -> State:
    """The correction takes over the drift, the due time and the search of `solve`, which follows it again."""
    budget, warm_start = solve.task.budget, state.warm_start
    wait_start_ms = budget.start_ms - budget.wait_ms if budget.is_urgent else state.drift_wait_start_ms
    balancing, request = open_correction(state.balancing_input, due, state.schedule, block.time_ms)
    inputs = state.balancing_input._replace(balancing=balancing)
    balancing, request = extend_correction(inputs, request.correction or due, None, block.time_ms)
    state = replace(
        state,
        balancing=balancing,
        is_solve_requested=True,
        drift_wait_start_ms=wait_start_ms,
        warm_start=warm_start
        if solve.task.staging.repair
        else save_search(solve.search, solve.task.first_interval),
    )
    successor = replace(start_solve(state, block, request), warm_start=warm_start)
    # A site without a bid is tested against the prices at which it has its row.
    restarted = start_solve(replace(state, warm_start=warm_start), block, request).solve
    if (opened := successor.solve) is not None and restarted is not None:
        search = replace(opened.search, first_prices=restarted.search.first_prices)
        successor = replace(successor, solve=replace(opened, search=search))
    return _record_supersession(successor, solve, block, findings)


def _supersede_repeat(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    successor = start_due_solve(replace(state, solve=None), block)
    if successor.solve is None:
        return replace(successor, solve=state.solve)
    if (repeat := record_progress(state.repeat, solve)) is not state.repeat:
        successor = start_due_solve(replace(state, solve=None, repeat=repeat), block)
    # A correction may fail, or plan only one interval.
    successor = replace(successor, is_repeat_due=bool(successor.solve and successor.solve.correction))
    return _record_supersession(successor, solve, block, findings)


def _record_supersession(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    """`state` has the solve that takes the place of `solve`."""
    failure = SolveFailure(0, solve.task.first_interval, 0, FailureCause.SUPERSEDED)
    findings.solve_end = SolveEnd(
        solve.number, solve.task.trigger, solve.round - 1, solve.submission_count, 0, failure, is_retried=True
    )
    if state.solve is None or state.solve.correction is None:
        return state
    requests = state.deferred_requests.record_solve_end(solve.task.budget.start_ms, block.time_ms)
    return replace(state, deferred_requests=requests)
