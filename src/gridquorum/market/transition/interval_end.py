"""An interval's provisional run, once its readings are in: it checks the meters, opens cases, and bills."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import record_interval
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit.cases import flag_overdue_calls
from gridquorum.market.credit.meter_cases import record_findings
from gridquorum.market.membership.terms import rewind_parameters
from gridquorum.market.metering.installations import NEVER_MS
from gridquorum.market.metering.metering import close_interval, has_all_readings
from gridquorum.market.metering.network import create_network
from gridquorum.market.reconciliation.gap_monitors import check_interval, find_undecided_nodes, list_levels
from gridquorum.market.settlement.billing import (
    BillingInput,
    bill_interval,
    freeze_interval,
    get_position,
)
from gridquorum.market.settlement.clearing import reset_movements
from gridquorum.market.settlement.open_days import get_delay_day_count, get_end_interval
from gridquorum.market.settlement.provisional_bills import create_summary, write_bills
from gridquorum.market.settlement.provisional_run import run_provisionally
from gridquorum.market.state import State
from gridquorum.market.topology.topology import Topology
from gridquorum.market.transition.bill_documents import (
    derive_bill_salts,
    derive_bill_secret,
    publish_interval,
)
from gridquorum.market.transition.installations import mark_delivered_queues
from gridquorum.protocol.units import INTERVAL_MS

# Counted from the first block after the interval's end, so that meters can catch up after a halt.
READING_TIMEOUT_MS: Final = 120_000


def get_settlement_due_ms(state: State) -> int:
    if _is_waiting_for_final_run(state):
        return NEVER_MS
    return state.settlement.deadline_ms or (state.settlement.unsettled_interval + 1) * INTERVAL_MS


def settle_due_interval(state: State, block: BlockInput, findings: Findings) -> State:
    """Settle at most one interval, which bounds a block's work."""
    interval, time_ms = state.settlement.unsettled_interval, block.time_ms
    if time_ms < (end_ms := (interval + 1) * INTERVAL_MS) or _is_waiting_for_final_run(state):
        return state
    deadline_ms = state.settlement.deadline_ms or time_ms + READING_TIMEOUT_MS
    if time_ms < deadline_ms and not has_all_readings(state.roster.topology, state.metering, interval):
        return _set_deadline(state, deadline_ms)
    inputs = measure_next_interval(state, block.height)
    state = _bill_interval(_check_interval(state, inputs, block.height), inputs, block, findings)
    # After a halt, the meters have had the same timeout for every interval that had ended when it began.
    is_shared = end_ms + INTERVAL_MS + READING_TIMEOUT_MS <= deadline_ms <= time_ms
    return _set_deadline(state, deadline_ms if is_shared else None)


def _is_waiting_for_final_run(state: State) -> bool:
    days = state.settlement.days
    return days.next_interval >= get_end_interval(days, get_delay_day_count(state.roster.topology))


def _set_deadline(state: State, deadline_ms: int | None) -> State:
    return replace(state, settlement=replace(state.settlement, deadline_ms=deadline_ms))


def measure_next_interval(state: State, height: int) -> BillingInput:
    topology, settlement = state.roster.topology, state.settlement
    position = get_position(topology, settlement)
    if (
        members := rewind_parameters(topology.members, settlement.unsettled_interval)
    ) is not topology.members:
        topology = Topology(members, topology.quorum)
    network = create_network(topology)
    terms = freeze_interval(topology, network, settlement, state.credit, position, height)
    return BillingInput(
        topology, network, position, terms, run_provisionally(settlement.days, network, terms)
    )


def _check_interval(state: State, inputs: BillingInput, height: int) -> State:
    topology, interval, network = state.roster.topology, state.settlement.unsettled_interval, inputs.network
    energy = inputs.run.observation.energy
    metering = close_interval(topology, state.metering, interval, energy)
    # Drift counts against the published rows, even if a late correction's are billed in part.
    position = state.settlement.positions.get(interval, inputs.position)
    balancing = record_interval(state.balancing_input, position, energy)
    monitors, gaps = check_interval(
        network, list_levels(network), state.reconciliation, inputs.run.observation
    )
    cases = record_findings(topology, state.credit.cases, metering, gaps, energy, height)
    credit = replace(state.credit, cases=cases)
    state = replace(state, metering=metering, reconciliation=monitors, balancing=balancing, credit=credit)
    return mark_delivered_queues(state)


def _bill_interval(state: State, inputs: BillingInput, block: BlockInput, findings: Findings) -> State:
    topology, interval = inputs.topology, state.settlement.unsettled_interval
    is_undecided = find_undecided_nodes(state.reconciliation)
    settlement, credit, postings = bill_interval(
        inputs, state.settlement, state.credit, is_undecided, block.time_ms
    )
    overdue_sites = set(np.flatnonzero(settlement.clearing.calls.overdue_micros).tolist())
    overdue_sites.difference_update(topology.get_departed_sites(interval))
    credit = replace(credit, cases=flag_overdue_calls(credit.cases, overdue_sites, block.height))
    salts = derive_bill_salts(derive_bill_secret(state), range(topology.site_count), interval)
    bills = write_bills(inputs, state.settlement, settlement, postings, salts)
    reference = publish_interval(
        create_summary(inputs, state.settlement, postings), bills, block.height, findings
    )
    settlement = replace(settlement, clearing=reset_movements(settlement.clearing), bills=reference)
    return replace(state, settlement=settlement, credit=credit)
