"""The state transition of one block, and the questions that a validator asks of a state."""

from collections.abc import Collection
from typing import NamedTuple

import numpy as np
from msgspec import structs

from gridquorum.market.balancing.corrections import list_check_times_ms
from gridquorum.market.core.block import BlockInput, Findings, IndexedEntry
from gridquorum.market.core.schedule import confirm_schedule
from gridquorum.market.credit.cases import Cases, list_changes
from gridquorum.market.credit.late_supply import record_late_supply
from gridquorum.market.exchange.update import get_starting_prices
from gridquorum.market.membership.roster import Roster
from gridquorum.market.membership.verdicts import is_fresh, record_verdicts, select_fresh_entries
from gridquorum.market.settlement.accounts import (
    Accounts,
    advance_drift_interval,
    book_correction,
    book_plan,
    record_bid_flags,
)
from gridquorum.market.settlement.capped_prices import list_capped_prices, list_migrated_prices
from gridquorum.market.settlement.unseen_rows import waive_unseen_rows
from gridquorum.market.solve.lifecycle import advance_solve
from gridquorum.market.solve.submissions import Submissions
from gridquorum.market.solve.triggers import expedite_due_solve, get_next_solve, start_due_solve
from gridquorum.market.state import SnapshotParts, State, compute_checkpoint_root, list_snapshot_parts
from gridquorum.market.transition.changes import apply_changes, list_change_times_ms
from gridquorum.market.transition.declaration_entries import apply_declarations, is_declaration_pending
from gridquorum.market.transition.entries import (
    ACCOUNT_PAYLOAD_TYPES,
    apply_account_entries,
    apply_readings,
    is_account_entry_pending,
)
from gridquorum.market.transition.interval_end import (
    extend_secret,
    get_settlement_due_ms,
    settle_due_interval,
)
from gridquorum.protocol.changes import Upgrade
from gridquorum.protocol.encoding import Digest, encode_vector64, hash_record
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.merkle import Document, Inclusion
from gridquorum.protocol.outcome import DocumentKind, Outcome, Reason
from gridquorum.protocol.payloads import Bid
from gridquorum.protocol.rules import RULES_VERSION


class Transition(NamedTuple):
    state: State
    outcome: Outcome
    # A published schedule is the first.
    documents: tuple[Document, ...]
    state_root: Digest
    # The encoded state, if the block is a checkpoint.
    snapshot: SnapshotParts | None

    @property
    def is_checkpoint(self) -> bool:
        return self.snapshot is not None


class OpenRound(NamedTuple):
    solve: int
    round: int
    awaited_sites: frozenset[int]


class _SortedEntries(NamedTuple):
    """A block's correctly signed entries."""

    bids: Submissions
    readings: ReadingColumns
    declarations: list[IndexedEntry]
    account_entries: list[IndexedEntry]


def execute_block(state: State, block: BlockInput) -> Transition:
    """No entry can make this raise: an invalid one is rejected with a reason."""
    findings = Findings()
    parent_cases = state.accounts.cases
    state = _record_late_supply(state, block)
    state = _confirm_schedule(waive_unseen_rows(state, block.time_ms), block.time_ms, findings)
    if state.is_migrated:
        findings.capped_prices = list_migrated_prices(
            state.accounts.positions, state.accounts.unsettled_interval
        )
    signed = _sort_entries(state.roster, block, findings)
    entries = _select_fresh_entries(state, signed)
    state = apply_declarations(state, entries.declarations, findings, block.time_ms)
    state = advance_solve(state, block, entries.bids, findings)
    state = structs.replace(state, accounts=_advance_accounts(state, block, entries, findings))
    state = _record_verdicts(state, block, signed, findings)
    if state.solve is None and findings.solve_end is None:
        state = apply_changes(state, block, findings)
        if not _borders_upgrade(state, findings):
            state = start_due_solve(state, block)
    elif state.solve is not None and findings.solve_end is None:
        state = expedite_due_solve(state, state.solve, block, findings)
    return _seal_block(structs.replace(state, time_ms=block.time_ms), block, findings, parent_cases)


def get_request(state: State, site: int) -> Inclusion | None:
    """Return None unless a round is open and asks `site`."""
    if (solve := state.solve) is None or (index := solve.leaf_indexes.get(site)) is None:
        return None
    return solve.request_document.get_inclusion(index)


def get_asked_sites(state: State) -> Collection[int]:
    return () if state.solve is None else state.solve.leaf_indexes.keys()


def get_open_round(state: State) -> OpenRound | None:
    solve = state.solve
    return None if solve is None else OpenRound(solve.number, solve.round, solve.awaited_sites)


def get_missed_round_counts(state: State) -> dict[int, int]:
    """Return the sites that did not answer the last round, with their counts of consecutive missed rounds."""
    if (solve := state.solve) is None:
        return {}
    participation = solve.participation
    counts = solve.round - 1 - np.maximum(participation.heard_rounds, participation.skipped_rounds)
    sites = np.flatnonzero(counts > 0)
    return dict(zip(sites.tolist(), counts[sites].tolist(), strict=True))


def get_due_time_ms(state: State) -> int:
    """Return the earliest block time at which an empty block is needed, if no round is open."""
    if state.is_migrated or (state.schedule is not None and not state.schedule.is_confirmed):
        return state.time_ms
    solve_ms, settlement_ms = get_next_solve(state, state.time_ms)[0], get_settlement_due_ms(state.accounts)
    return min(solve_ms, settlement_ms, *list_change_times_ms(state), *list_check_times_ms(state))


def is_pending(state: State, entry: Entry) -> bool:
    """Whether committing this correctly signed entry could still take effect."""
    payload = entry.payload
    if isinstance(payload, Bid):
        return (
            state.solve is not None
            and state.roster.is_bidding_key(payload.site, entry.public_key)
            and state.solve.is_bid_pending(payload)
        )
    if not is_fresh(state.histories, entry):
        return False
    if isinstance(payload, ACCOUNT_PAYLOAD_TYPES):
        return is_account_entry_pending(state.roster.topology, state.accounts, entry, state.time_ms)
    return is_declaration_pending(state, entry)


def _borders_upgrade(state: State, findings: Findings) -> bool:
    """The last block of one rules version and the first of the next are checkpoints."""
    return state.is_migrated or isinstance(findings.handover, Upgrade)


def _confirm_schedule(state: State, time_ms: int, findings: Findings) -> State:
    """Trading in the block after the publishing one also keeps that work off the solve's critical path."""
    if state.schedule is None or state.schedule.is_confirmed:
        return state
    schedule = confirm_schedule(state.schedule, time_ms)
    binding_interval = schedule.reference.binding_interval or schedule.plan.first_interval
    accounts = book_plan(state.roster.topology, state.accounts, schedule.plan, binding_interval)
    if (correction := schedule.plan.correction) and binding_interval == correction.interval:
        old_position = state.accounts.positions[binding_interval]
        accounts = book_correction(state.roster.topology, accounts, old_position, correction, time_ms)
    findings.capped_prices = list_capped_prices(accounts.positions, schedule.plan.first_interval)
    return structs.replace(state, schedule=schedule, accounts=accounts, confirmation_ms=time_ms)


def _record_late_supply(state: State, block: BlockInput) -> State:
    """Apply only to the block after the one that has confirmed a correction."""
    if (schedule := state.schedule) is None or block.height != schedule.reference.height + 2:
        return state
    correction, accounts = schedule.plan.correction, state.accounts
    if correction is None or schedule.reference.binding_interval != correction.interval:
        return state
    row_w = schedule.plan.power_w[..., correction.interval - schedule.plan.first_interval]
    credit = record_late_supply(accounts.credit, correction, row_w, block.time_ms)
    return structs.replace(state, accounts=structs.replace(accounts, credit=credit))


def _advance_accounts(
    state: State, block: BlockInput, entries: _SortedEntries, findings: Findings
) -> Accounts:
    topology = state.roster.topology
    accounts = advance_drift_interval(topology, state.accounts, block.time_ms)
    accounts = apply_account_entries(
        topology, accounts, entries.account_entries, findings, block.time_ms, block.height
    )
    accounts = extend_secret(accounts, [entry for _, entry in entries.declarations + entries.account_entries])
    if len(entries.readings.indexes):
        accounts, rejections = apply_readings(topology, accounts, block, entries.readings)
        findings.rejections += rejections
    if findings.flags:
        accounts = record_bid_flags(topology, accounts, findings.flags, block.time_ms, block.height)
    # Bills can wait for the solve, whose rounds are the critical path.
    if state.solve is None and findings.solve_end is None:
        accounts, bills = settle_due_interval(topology, accounts, block.time_ms, block.height)
        if bills is not None:
            findings.documents.append(bills)
    return accounts


def _sort_entries(roster: Roster, block: BlockInput, findings: Findings) -> _SortedEntries:
    table, is_signed = block.entries, np.ones(len(block.entries), np.bool_)
    is_signed[list(block.forged_indexes)] = False
    bids, readings, others = table.read_bids(), table.read_readings(), table.list_other_indexes()
    has_key = roster.match_bidding_keys(bids.sites, bids.public_keys)
    for index in (*block.forged_indexes, *bids.indexes[is_signed[bids.indexes] & ~has_key].tolist()):
        reason = Reason.WRONG_KEY if is_signed[index] else Reason.BAD_SIGNATURE
        findings.reject(index, roster.get_site(table[index].public_key), reason)
    submissions = Submissions(table, bids.indexes, bids.sites, bids.solves, bids.rounds, bids.has_notice)
    if block.forged_indexes:
        readings = readings.select(is_signed[readings.indexes])
    entries = _SortedEntries(submissions.select(is_signed[bids.indexes] & has_key), readings, [], [])
    for index in others[is_signed[others]].tolist():
        is_account_entry = isinstance((entry := table[index]).payload, ACCOUNT_PAYLOAD_TYPES)
        (entries.account_entries if is_account_entry else entries.declarations).append((index, entry))
    return entries


def _select_fresh_entries(state: State, entries: _SortedEntries) -> _SortedEntries:
    return entries._replace(
        declarations=select_fresh_entries(state.roster, state.histories, entries.declarations),
        account_entries=select_fresh_entries(state.roster, state.histories, entries.account_entries),
    )


def _record_verdicts(state: State, block: BlockInput, entries: _SortedEntries, findings: Findings) -> State:
    """`findings` has the rejections of the fresh entries, and gets those of the others."""
    if not (numbered := entries.declarations + entries.account_entries):
        return state
    reasons = {rejection.entry_index: rejection.reason for rejection in findings.rejections}
    histories, rejections = record_verdicts(
        state.roster, state.histories, numbered, reasons, block.time_ms, block.height
    )
    findings.rejections += rejections
    return structs.replace(state, histories=histories)


def _seal_block(state: State, block: BlockInput, findings: Findings, parent_cases: Cases) -> Transition:
    outcome = _build_outcome(state, findings, parent_cases, block.height)
    if outcome.flags or outcome.closed_cases:
        state = structs.replace(state, flag_height=block.height)
    # Not in a solve's last block, where encoding the state would delay the schedule.
    is_checkpoint = _borders_upgrade(state, findings) or (
        state.solve is None
        and findings.solve_end is None
        and block.height - state.checkpoint_height >= state.roster.parameters.checkpoint_block_count
    )
    documents, parts = tuple(findings.documents), None
    if is_checkpoint:
        state = structs.replace(state, checkpoint_height=block.height, is_migrated=False)
        parts = list_snapshot_parts(state)
        root = compute_checkpoint_root(state.roster.district, parts)
        if DocumentKind.STATE in outcome.document_kinds:
            documents += (Document([b"".join(parts)]),)
    else:
        context = (block.height, block.term, block.time_ms, block.closes_round, sorted(block.forged_indexes))
        root = hash_record(b"state", (state.root, context, block.entries.digests, outcome))
    if DocumentKind.ROSTER in outcome.document_kinds:
        documents += (state.roster.members.document,)
    return Transition(structs.replace(state, root=root), outcome, documents, root, parts)


def _build_outcome(state: State, findings: Findings, parent_cases: Cases, height: int) -> Outcome:
    solve, schedule = state.solve, state.schedule
    if solve is not None:
        prices = solve.exchange.requests.prices
    elif schedule is not None:
        prices = schedule.plan.prices
    else:
        prices = get_starting_prices(state.roster.parameters)
    case_flags, closed_cases = list_changes(parent_cases, state.accounts.cases)
    flags = (*findings.flags, *case_flags)
    listed_rejections, packed_rejections = findings.pack_rejections(flags, height)
    # A block that ends a solve settles nothing, so `findings` has at most one document.
    document_kind = DocumentKind.BILLS if findings.solve_end is None else DocumentKind.SCHEDULE
    kinds, roster = (document_kind,) * len(findings.documents), state.roster.members.reference
    if state.is_migrated:
        kinds += (DocumentKind.STATE,)
    if roster is not None and roster.height == height:
        kinds += (DocumentKind.ROSTER,)
    return Outcome(
        encode_vector64(prices),
        None if solve is None else solve.describe(),
        findings.solve_end,
        None if schedule is None else schedule.reference,
        listed_rejections,
        flags,
        closed_cases,
        state.accounts.metering.drift.published_accounts,
        state.accounts.bills,
        kinds,
        roster,
        findings.handover,
        state.flag_height,
        state.accounts.clearing.batch_number,
        RULES_VERSION,
        packed_rejections,
        tuple(findings.applied_payment_records),
        len(state.roster.sites),
        missed_solve=state.missed_solve,
        open_case_count=len(state.accounts.cases.open_cases),
        capped_prices=findings.capped_prices,
    )
