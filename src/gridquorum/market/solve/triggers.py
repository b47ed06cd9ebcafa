"""When the next solve starts: at once for a limit, drift or a site's request, or else at the next roll."""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.balancing.corrections import (
    find_due_correction,
    get_reading_deadline_ms,
    is_correction_expected,
    open_correction,
)
from gridquorum.market.balancing.drift_trigger import SLOW_SOLVE_MS, get_gathering_ms, restore_allowances
from gridquorum.market.balancing.projection import MAX_READING_AGE_MS
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.solve.budget import Stage
from gridquorum.market.solve.controller import start_shifted_solve, start_solve
from gridquorum.market.solve.revisions import may_take_in, take_in_drift
from gridquorum.market.solve.site_tracker import PACED_ROUND_MS
from gridquorum.market.solve.solve import Solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import FailureCause, Revision, SolveEnd, SolveFailure, Trigger
from gridquorum.protocol.units import INTERVAL_MS

# A meter signs 4 to 5 s after a boundary.
FIRST_POWER_TIMEOUT_MS: Final = 6_000
# A correction trades the drift, so a drift solve just before it would only delay it.
LIMIT_READING_TIMEOUT_MS: Final = 4_000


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
        max(state.repeat.start_ms, state.drift_delay_end_ms) if state.is_repeat_due else None,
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
    inputs = state.balancing_input
    if correction := find_due_correction(inputs, block.time_ms):
        balancing, task = open_correction(inputs, correction, state.schedule, block.time_ms)
        return start_solve(replace(state, balancing=balancing), block, task)
    start_ms, trigger = get_next_solve(state, block.time_ms)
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


def _may_take_in_drift(state: State, solve: Solve, block: BlockInput) -> bool:
    """Only a round that this block has opened can change. A correction would trade the drift instead."""
    is_searching = block.closes_round and not solve.is_past_search_deadline
    return (
        is_searching
        and block.time_ms >= state.drift_delay_end_ms
        and may_take_in(solve, Revision.DRIFT, block.time_ms)
        and not find_due_correction(state.balancing_input, block.time_ms)
    )


def expedite_due_solve(state: State, solve: Solve, block: BlockInput, findings: Findings) -> State:
    """Replace the open `solve` if it is a repeat, and otherwise let it take in the drift that is due."""
    state = _restore_allowances(state, solve, block.time_ms)
    due_ms, task = state.balancing.drift.trigger.due_ms, solve.task
    if due_ms is not None and due_ms <= block.time_ms:
        state = replace(state, drift_wait_start_ms=state.drift_wait_start_ms or block.time_ms)
        if _may_take_in_drift(state, solve, block):
            delayed = _delay_drift(state, block.time_ms)
            return delayed or take_in_drift(replace(state, drift_wait_start_ms=None), solve, block)
    if not task.is_repeat:
        return state
    successor = start_due_solve(replace(state, solve=None), block)
    if successor.solve is None:
        return replace(successor, solve=state.solve)
    failure = SolveFailure(0, task.first_interval, 0, FailureCause.SUPERSEDED)
    findings.solve_end = SolveEnd(
        solve.number, task.trigger, solve.round - 1, solve.submission_count, 0, failure, is_retried=True
    )
    # A correction may fail, or plan only one interval.
    return replace(successor, is_repeat_due=successor.solve.correction is not None)
