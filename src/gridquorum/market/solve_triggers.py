"""When the next solve starts: at once for a limit, drift or a site's request, or else at the next roll."""

from gridquorum.market.block import BlockInput
from gridquorum.market.corrections import find_due_correction
from gridquorum.market.solve_lifecycle import start_correction, start_shifted_solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import INTERVAL_MS


def get_next_solve(state: State, time_ms: int) -> tuple[int, Trigger]:
    """Return the start time and trigger of the next solve, as of time_ms. That time may have passed."""
    boundary_ms = state.rolled_interval * INTERVAL_MS
    due_ms, trigger = state.accounts.metering.drift.trigger.due_ms, Trigger.DRIFT
    if state.is_solve_requested and (due_ms is None or due_ms > time_ms):
        due_ms, trigger = time_ms, Trigger.REQUEST
    # After the boundary, the roll is at most `roll_delay_ms` away and serves the same purpose.
    if due_ms is not None and state.solve_count and max(due_ms, time_ms) < boundary_ms:
        return max(due_ms, time_ms), trigger
    return boundary_ms + state.roster.parameters.roll_delay_ms, Trigger.ROLL


def start_due_solve(state: State, block: BlockInput) -> State:
    if correction := find_due_correction(state, block.time_ms):
        return start_correction(state, block, correction)
    start_ms, trigger = get_next_solve(state, block.time_ms)
    if block.time_ms < start_ms:
        return state
    return start_shifted_solve(state, block, trigger)
