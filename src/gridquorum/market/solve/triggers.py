"""When the next solve starts."""

from gridquorum.market.block import BlockInput
from gridquorum.market.metering.drift_detection import get_trigger_ms
from gridquorum.market.solve.lifecycle import start_shifted_solve
from gridquorum.market.state import State
from gridquorum.protocol.outcome import Trigger
from gridquorum.protocol.units import INTERVAL_MS


def get_next_solve(state: State, time_ms: int) -> tuple[int, Trigger]:
    """Return the start time and trigger of the next solve, as of time_ms. That time may have passed."""
    parameters = state.roster.parameters
    boundary_ms = state.rolled_interval * INTERVAL_MS
    drift_time_ms = max(time_ms, state.solve_start_ms + parameters.min_solve_spacing_ms)
    trigger_ms = get_trigger_ms(state.roster.topology, state.accounts.drift.detector, time_ms)
    if trigger_ms is not None and not state.is_solve_requested:
        drift_time_ms = max(drift_time_ms, trigger_ms)
    # A drift solve must end before its first interval begins.
    if (
        (state.is_solve_requested or trigger_ms is not None)
        and state.solve_count
        and drift_time_ms + parameters.solve_timeout_ms < boundary_ms
    ):
        return drift_time_ms, Trigger.DRIFT
    return boundary_ms + parameters.roll_delay_ms, Trigger.ROLL


def start_due_solve(state: State, block: BlockInput) -> State:
    start_ms, trigger = get_next_solve(state, block.time_ms)
    if block.time_ms < start_ms:
        return state
    return start_shifted_solve(state, block, trigger)
