"""Confirms a published schedule, and books it as trades.

Trading in the block after the publishing one also keeps that work off the solve's critical path.
"""

from msgspec.structs import replace

from gridquorum.market.balancing.balancing import record_correction
from gridquorum.market.balancing.drift import record_shifts
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.schedule import Plan, confirm_schedule
from gridquorum.market.credit.ranges import record_redispatch
from gridquorum.market.settlement.capped_prices import list_capped_prices, publish_capped_prices
from gridquorum.market.settlement.late_corrections import record_delay
from gridquorum.market.settlement.settlement import book_plan
from gridquorum.market.settlement.unseen_rows import waive_unseen_rows
from gridquorum.market.state import State


def trade_schedule(state: State, block: BlockInput, findings: Findings) -> State:
    state = _record_correction_delay(state, block)
    settlement = waive_unseen_rows(state.settlement, state.confirmation_ms, state.time_ms, block.time_ms)
    state = replace(state, settlement=settlement)
    if state.schedule is not None and not state.schedule.is_confirmed:
        schedule = confirm_schedule(state.schedule, block.time_ms)
        plan, binding_interval = schedule.plan, schedule.reference.binding_interval
        state = trade_confirmed_plan(state, plan, binding_interval or plan.first_interval, block.time_ms)
        state = replace(state, schedule=schedule, confirmation_ms=block.time_ms)
        publish_capped_prices(list_capped_prices(state.settlement.positions, plan.first_interval), findings)
    return state


def trade_confirmed_plan(state: State, plan: Plan, binding_interval: int, time_ms: int) -> State:
    topology, old_positions = state.roster.topology, state.settlement.positions
    settlement, credit = book_plan(topology, state.settlement, state.credit, plan, binding_interval)
    drift = record_shifts(state.balancing.drift, settlement.positions, plan.shift_w)
    state = replace(
        state, settlement=settlement, credit=credit, balancing=replace(state.balancing, drift=drift)
    )
    if (correction := plan.correction) is None or binding_interval != correction.interval:
        return state
    old_position, position = old_positions[binding_interval], settlement.positions[binding_interval]
    change_w = position.power_w - correction.expected_w
    ranges = record_redispatch(
        credit.ranges, binding_interval, old_position.power_w, change_w, correction.untraded_w
    )
    balancing = record_correction(state.balancing_input, old_position, correction, time_ms)
    return replace(state, credit=replace(credit, ranges=ranges), balancing=balancing)


def _record_correction_delay(state: State, block: BlockInput) -> State:
    """A halt may delay the finality of a correction's confirmation, which only the next block shows."""
    if (schedule := state.schedule) is None or block.height != schedule.reference.height + 2:
        return state
    if (correction := schedule.binding_correction) is None:
        return state
    position = (positions := state.settlement.positions)[correction.interval]
    # A grid connection's successor may have joined since the rows were published.
    members, height = state.roster.members, schedule.reference.height
    grid_sites = [site for site in state.roster.topology.grid_sites if members.has_leaf(site, height)]
    uncorrected_w = correction.compute_uncorrected_w(position.power_w, grid_sites)
    position = record_delay(position, uncorrected_w, correction.start_ms, block.time_ms)
    return replace(
        state, settlement=replace(state.settlement, positions=positions | {correction.interval: position})
    )
