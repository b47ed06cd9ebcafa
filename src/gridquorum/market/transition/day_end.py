"""Advances the oldest day's final run by one step in a block that has no other work.

The run's findings open cases, its energies widen the metered ranges, and its last step
replaces the day's provisional amounts in clearing.
"""

from collections.abc import Sequence

from msgspec.structs import replace

from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit.meter_cases import record_gaps
from gridquorum.market.credit.ranges import record_final_ranges
from gridquorum.market.metering.network import create_network
from gridquorum.market.reconciliation.findings import Finding
from gridquorum.market.settlement.clearing import book_final_day
from gridquorum.market.settlement.interval_terms import list_gap_rulings
from gridquorum.market.settlement.open_days import (
    advance_days,
    get_delay_day_count,
    get_run_due_ms,
    is_run_due,
    is_run_overdue,
)
from gridquorum.market.state import State
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.transition.bill_documents import derive_bill_secret, publish_final_step


def get_final_step_due_ms(state: State) -> int:
    return get_run_due_ms(state.settlement.days, get_delay_day_count(state.roster.topology))


def advance_final_run(state: State, block: BlockInput, findings: Findings) -> State:
    """A solve that this block has started goes first, unless solves have left the run no block for hours."""
    topology, days = state.roster.topology, state.settlement.days
    delay_day_count = get_delay_day_count(topology)
    is_overdue = is_run_overdue(days, delay_day_count)
    if (state.solve is not None and not is_overdue) or not is_run_due(days, block.time_ms, delay_day_count):
        return state
    days, output = advance_days(days, create_network(topology))
    log = publish_final_step(
        state.settlement.final_bills, output, derive_bill_secret(state), block.height, findings
    )
    state = replace(state, settlement=replace(state.settlement, days=days, final_bills=log))
    cases = record_gaps(state.credit.cases, _select_unjudged(state, output.findings))
    ranges = state.credit.ranges
    if output.shown is not None:
        ranges = record_final_ranges(ranges, output.sites, *output.shown)
    state = replace(state, credit=replace(state.credit, cases=cases, ranges=ranges))
    if output.summary is None:
        return state
    return state.replace_clearing(
        book_final_day(
            topology,
            state.settlement.clearing,
            output.postings,
            output.weights_qwh,
            output.exposure,
            block.time_ms,
        )
    )


def _select_unjudged(state: State, gaps: Sequence[Finding]) -> list[Finding]:
    """A ruling has judged all of its node's earlier readings, although their final run comes after it."""
    if not gaps:
        return []
    plans = [terms.plan for terms in state.settlement.days.terms.values()]
    ruled_heights = {node: plan.height for plan in plans for node in plan.ruled_nodes}
    pending_nodes = {ruling.node for ruling in list_gap_rulings(state.credit.cases)}
    return [
        item
        for item in gaps
        if (node := get_node(item.flag.feeder)) not in pending_nodes
        and ruled_heights.get(node, 0) < max(item.flag.heights or (0,))
    ]
