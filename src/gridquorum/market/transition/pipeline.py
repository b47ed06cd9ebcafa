"""The state transition of one block, as a fixed sequence of stages."""

from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridquorum.market.balancing.balancing import advance_interval
from gridquorum.market.core.block import BlockInput, Findings, IndexedEntry
from gridquorum.market.credit.credit import record_violations
from gridquorum.market.membership.verdicts import record_verdicts, select_fresh_entries
from gridquorum.market.settlement.penalties import charge_violations
from gridquorum.market.settlement.settlement import extend_secret
from gridquorum.market.solve.controller import advance_solve
from gridquorum.market.solve.round_views import RoundViews
from gridquorum.market.solve.submissions import Submissions
from gridquorum.market.solve.triggers import expedite_due_solve, start_due_solve
from gridquorum.market.state import State
from gridquorum.market.transition.baseline_rows import book_due_baseline
from gridquorum.market.transition.changes import apply_changes, apply_recovery
from gridquorum.market.transition.day_end import advance_final_run
from gridquorum.market.transition.declaration_entries import apply_declarations
from gridquorum.market.transition.entries import (
    ACCOUNT_PAYLOAD_TYPES,
    apply_account_entries,
    apply_block_readings,
)
from gridquorum.market.transition.interval_end import settle_due_interval
from gridquorum.market.transition.sealing import Transition, borders_upgrade, is_checkpoint_due, seal_block
from gridquorum.market.transition.trades import trade_schedule
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Reason


class _SortedEntries(NamedTuple):
    """A block's correctly signed entries."""

    bids: Submissions
    readings: ReadingColumns | None
    declarations: list[IndexedEntry]
    account_entries: list[IndexedEntry]


def execute_block(state: State, block: BlockInput) -> Transition:
    """No entry can make this raise: an invalid one is rejected with a reason."""
    findings, parent_cases, parent_solve = Findings(), state.credit.cases, state.solve_count
    signed = _sort_entries(state, block, findings)
    entries = _select_fresh_entries(state, signed)
    state = trade_schedule(state, block, findings)
    state = apply_declarations(state, entries.declarations, findings, block.time_ms)
    state = advance_solve(state, block, entries.bids, findings)
    state = advance_drift_interval(state, block.time_ms)
    state = apply_account_entries(state, entries.account_entries, findings, block.time_ms, block.height)
    state = _extend_secret(state, entries)
    if entries.readings is not None:
        state = apply_block_readings(state, block, entries.readings, findings)
        state = book_due_baseline(state, block.time_ms)
    state = _record_bid_flags(state, block, findings, parent_solve)
    state = _record_verdicts(state, block, signed, findings)
    # Bills and changes of membership wait for a solve, whose rounds are the critical path.
    if is_between_solves := state.solve is None and findings.solve_end is None:
        state = settle_due_interval(state, block, findings)
        state = apply_changes(state, block, findings)
    state = _trigger_solve(state, block, findings)
    if is_between_solves and not findings.documents:
        state = advance_final_run(state, block, findings)
    state = _record_round_view(state, block)
    return seal_block(state, block, findings, parent_cases)


def execute_recovery(state: State, block: BlockInput, recovery: Recovery) -> Transition:
    """The block has no entries, and its time is not the present, so nothing else happens in it."""
    recovered = _record_round_view(apply_recovery(state, block, recovery), block)
    return seal_block(recovered, block, Findings(handover=recovery), state.credit.cases)


def advance_drift_interval(state: State, time_ms: int) -> State:
    balancing = advance_interval(state.roster.topology, state.balancing, state.settlement.positions, time_ms)
    return structs.replace(state, balancing=balancing)


def _record_round_view(state: State, block: BlockInput) -> State:
    round_views = RoundViews()
    if state.solve is not None:
        round_views = state.round_views.record_round(state.solve.number, state.solve.round, block.view)
    return structs.replace(state, round_views=round_views)


def _sort_entries(state: State, block: BlockInput, findings: Findings) -> _SortedEntries:
    roster, table, bids, readings = state.roster, block.entries, block.bids, block.readings
    is_signed = np.ones(len(table), np.bool_)
    for index in block.forged_indexes:
        findings.reject(index, roster.get_site(table[index].public_key), Reason.BAD_SIGNATURE)
        is_signed[index] = False
    is_signed_bid, has_key = is_signed[bids.indexes], roster.match_bidding_keys(bids.sites, bids.public_keys)
    for index in bids.indexes[is_signed_bid & ~has_key].tolist():
        findings.reject(index, roster.get_site(table[index].public_key), Reason.WRONG_KEY)
    submissions = Submissions(
        table, bids.indexes, bids.sites, bids.solves, bids.rounds, bids.has_notice, bids.is_relaxed
    )
    is_own = is_signed_bid & has_key
    is_abandoned = state.round_views.find_abandoned(bids.solves, bids.rounds, bids.views)[is_own]
    submissions = submissions.keep(is_own).reject(is_abandoned, Reason.WRONG_ROUND, findings)
    if readings is None:
        return _SortedEntries(submissions, None, [], [])
    if block.forged_indexes:
        readings = readings.select(is_signed[readings.indexes])
    entries, others = _SortedEntries(submissions, readings, [], []), table.list_other_indexes()
    for index in others[is_signed[others]].tolist():
        is_account_entry = isinstance((entry := table[index]).payload, ACCOUNT_PAYLOAD_TYPES)
        (entries.account_entries if is_account_entry else entries.declarations).append((index, entry))
    return entries


def _select_fresh_entries(state: State, entries: _SortedEntries) -> _SortedEntries:
    return entries._replace(
        declarations=select_fresh_entries(state.roster, state.membership.histories, entries.declarations),
        account_entries=select_fresh_entries(
            state.roster, state.membership.histories, entries.account_entries
        ),
    )


def _extend_secret(state: State, entries: _SortedEntries) -> State:
    if not (private_entries := [entry for _, entry in entries.declarations + entries.account_entries]):
        return state
    return structs.replace(state, settlement=extend_secret(state.settlement, private_entries))


def _record_bid_flags(state: State, block: BlockInput, findings: Findings, solve: int) -> State:
    if not findings.flags:
        return state
    penalties = charge_violations(state.roster.topology, state.settlement.penalties, findings.flags, solve)
    settlement = structs.replace(state.settlement, penalties=penalties)
    return structs.replace(
        state, credit=record_violations(state.credit, findings.flags, block), settlement=settlement
    )


def _record_verdicts(state: State, block: BlockInput, entries: _SortedEntries, findings: Findings) -> State:
    """`findings` has the rejections of the fresh entries, and gets those of the others."""
    if not (numbered := entries.declarations + entries.account_entries):
        return state
    reasons = {rejection.entry_index: rejection.reason for rejection in findings.rejections}
    histories, rejections = record_verdicts(
        state.roster, state.membership.histories, numbered, reasons, block.time_ms, block.height
    )
    findings.rejections += rejections
    return structs.replace(state, membership=structs.replace(state.membership, histories=histories))


def _trigger_solve(state: State, block: BlockInput, findings: Findings) -> State:
    if findings.solve_end is not None:
        return state
    if state.solve is not None:
        return expedite_due_solve(state, state.solve, block, findings)
    if borders_upgrade(state, findings):
        return state
    opened = start_due_solve(structs.replace(state, is_solve_deferred=False), block)
    # No state with a solve can be encoded, and one solve may follow another without end.
    if (
        opened.solve is not None
        and not state.is_solve_deferred
        and is_checkpoint_due(state, block.height - 1)
    ):
        return structs.replace(state, is_solve_deferred=True)
    return opened
