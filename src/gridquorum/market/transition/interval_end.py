"""Settles an interval once its readings are in: it measures it, checks it, opens cases, and bills it."""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import record_interval
from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.credit.cases import flag_overdue_calls
from gridquorum.market.credit.meter_cases import record_findings
from gridquorum.market.membership.terms import rewind_parameters
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.metering import (
    apply_transfers,
    get_metered_rows_w,
    has_all_readings,
    measure_interval,
)
from gridquorum.market.reconciliation.gap_checks import check_gaps
from gridquorum.market.settlement.billing import bill_interval, get_position
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.state import State
from gridquorum.market.topology.limit_flows import compute_feeder_flows
from gridquorum.market.topology.topology import Topology
from gridquorum.market.transition.bill_documents import (
    derive_bill_salts,
    derive_bill_secret,
    publish_interval,
)
from gridquorum.protocol.units import INTERVAL_MS

# Counted from the first block after the interval's end, so that meters can catch up after a halt.
READING_TIMEOUT_MS: Final = 120_000


def get_settlement_due_ms(settlement: Settlement) -> int:
    return settlement.deadline_ms or (settlement.unsettled_interval + 1) * INTERVAL_MS


def settle_due_interval(state: State, block: BlockInput, findings: Findings) -> State:
    """Settle at most one interval, which bounds a block's work."""
    interval, time_ms = state.settlement.unsettled_interval, block.time_ms
    if time_ms < (end_ms := (interval + 1) * INTERVAL_MS):
        return state
    deadline_ms = state.settlement.deadline_ms or time_ms + READING_TIMEOUT_MS
    if time_ms < deadline_ms and not has_all_readings(state.roster.topology, state.metering, interval):
        return _set_deadline(state, deadline_ms)
    position = get_position(state.roster.topology, state.settlement)
    state, energy, undecided_feeders = _measure_interval(state, position, block.height)
    state = _bill_interval(state, position, energy, undecided_feeders, block, findings)
    # After a halt, the meters have had the same timeout for every interval that had ended when it began.
    is_shared = end_ms + INTERVAL_MS + READING_TIMEOUT_MS <= deadline_ms <= time_ms
    return _set_deadline(state, deadline_ms if is_shared else None)


def _set_deadline(state: State, deadline_ms: int | None) -> State:
    return replace(state, settlement=replace(state.settlement, deadline_ms=deadline_ms))


def _measure_interval(
    state: State, position: Position, height: int
) -> tuple[State, IntervalEnergy, set[int | None]]:
    """Return the energy to bill, and the feeders whose gaps are undecided; None is the district."""
    topology, interval = state.roster.topology, state.settlement.unsettled_interval
    rows_w = get_metered_rows_w(topology, position, interval)
    metering, energy = measure_interval(topology, state.metering, interval, rows_w)
    checks, gaps, undecided_feeders = check_gaps(
        topology, state.reconciliation, energy, compute_feeder_flows(topology, rows_w), metering.table, height
    )
    balancing = record_interval(state.balancing_input, position, energy)
    cases = record_findings(topology, state.credit.cases, metering, gaps, energy.uncovered_ms, height)
    metering, energy = apply_transfers(topology, metering, energy)
    credit = replace(state.credit, cases=cases)
    state = replace(state, metering=metering, reconciliation=checks, balancing=balancing, credit=credit)
    return state, energy, undecided_feeders


def _bill_interval(
    state: State,
    position: Position,
    energy: IntervalEnergy,
    undecided_feeders: set[int | None],
    block: BlockInput,
    findings: Findings,
) -> State:
    topology, interval = state.roster.topology, energy.interval
    salts = derive_bill_salts(derive_bill_secret(state), range(topology.site_count), interval)
    if (members := rewind_parameters(topology.members, interval)) is not topology.members:
        topology = Topology(members, topology.quorum)
    parts = state.settlement, state.credit, state.metering
    settlement, credit, metering, summary, bills = bill_interval(
        topology, *parts, position, energy, undecided_feeders, salts, block.time_ms
    )
    overdue_sites = set(np.flatnonzero(settlement.clearing.calls.overdue_micros).tolist())
    overdue_sites.difference_update(topology.get_departed_sites(interval))
    credit = replace(credit, cases=flag_overdue_calls(credit.cases, overdue_sites, block.height))
    reference = publish_interval(summary, bills, block.height, findings)
    settlement = replace(settlement, unsettled_interval=interval + 1, bills=reference)
    return replace(state, settlement=settlement, credit=credit, metering=metering)
