"""Passes each of a block's entries, but its bids and declarations, to the package that applies it."""

from collections.abc import Sequence
from functools import reduce
from typing import Final

from msgspec.structs import replace

from gridquorum.market.balancing.balancing import count_spans
from gridquorum.market.core.block import BlockInput, Findings, IndexedEntry
from gridquorum.market.credit import cases as case_rules
from gridquorum.market.credit.meter_cases import flag_forgeries
from gridquorum.market.membership.membership import apply_proposal
from gridquorum.market.metering.admission import UnknownReading, admit_readings, find_meter_row
from gridquorum.market.metering.metering import is_reading_pending
from gridquorum.market.metering.services import ServiceCache
from gridquorum.market.settlement.clearing import apply_payment_batch
from gridquorum.market.settlement.settlement import record_tariff
from gridquorum.market.settlement.utility_invoices import apply_invoice
from gridquorum.market.solve.revisions import take_in_request
from gridquorum.market.state import State
from gridquorum.market.transition.installations import (
    apply_service,
    record_readings,
    replace_refuted_openings,
)
from gridquorum.protocol.cases import Dispute, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Reason, Revision
from gridquorum.protocol.payloads import ProposalApproval, Reading
from gridquorum.protocol.payments import PaymentBatch, Tariff, UtilityInvoice

ACCOUNT_PAYLOAD_TYPES: Final = (
    Reading,
    MeterService,
    Dispute,
    Ruling,
    Proposal,
    ProposalApproval,
    PaymentBatch,
    Tariff,
    UtilityInvoice,
)


def apply_account_entries(
    state: State, entries: Sequence[IndexedEntry], findings: Findings, time_ms: int, height: int
) -> State:
    """Apply correctly signed, fresh entries of ACCOUNT_PAYLOAD_TYPES but readings."""
    cache = ServiceCache(state.metering)
    for index, entry in entries:
        result = _apply_entry(state, entry, findings, time_ms, height, cache)
        if isinstance(result, Reason):
            findings.reject(index, state.roster.topology.site_by_key.get(entry.public_key), result)
        else:
            state = result
    return state


def is_account_entry_pending(state: State, entry: Entry, time_ms: int) -> bool:
    """Whether the entry would change `state` in a block that is late enough for it."""
    payload, cases = entry.payload, state.credit.cases
    if isinstance(payload, Reading | MeterService):
        time_ms = max(time_ms, payload.time_ms)
    if not isinstance(payload, Reading):
        return not isinstance(
            _apply_entry(state, entry, Findings(), time_ms, 0, ServiceCache(state.metering)), Reason
        )
    if (row := find_meter_row(state.metering, entry.public_key, payload.time_ms)) is not None:
        return is_reading_pending(row, entry, time_ms)
    reading = UnknownReading(0, entry.public_key, payload.time_ms)
    return flag_forgeries(state.roster.topology, cases, [reading], time_ms, 0) is not cases


def apply_block_readings(
    state: State, block: BlockInput, readings: ReadingColumns, findings: Findings
) -> State:
    """Metering admits the signed `readings`. Credit gets their violations, and balancing their spans."""
    if not len(readings.indexes):
        return state
    topology = state.roster.topology
    metering, admitted = admit_readings(topology, state.metering, block, readings)
    findings.rejections += admitted.rejections
    cases = flag_forgeries(
        topology, state.credit.cases, admitted.unknown_readings, block.time_ms, block.height
    )
    old_table = state.metering.table
    state = replace(state, metering=metering, credit=replace(state.credit, cases=cases))
    state = replace_refuted_openings(state, old_table)
    state = reduce(record_readings, admitted.accepted, state)
    balancing = count_spans(state.balancing_input, admitted.spans, block.time_ms)
    # Each suspension has its own evidence and ruling. The service records between them bound their number.
    cases = case_rules.add_cases(cases, admitted.flags)
    return replace(state, balancing=balancing, credit=replace(state.credit, cases=cases))


def _apply_entry(
    state: State, entry: Entry, findings: Findings, time_ms: int, height: int, cache: ServiceCache
) -> State | Reason:
    topology, signer = state.roster.topology, entry.public_key
    match payload := entry.payload:
        case MeterService():
            return apply_service(state, signer, payload, time_ms, height, cache)
        case Dispute() | Ruling():
            return _apply_case_entry(state, signer, payload, time_ms)
        case Proposal() | ProposalApproval():
            retired_keys = state.metering.retired_meters
            membership = apply_proposal(topology, state.membership, retired_keys, signer, payload, time_ms)
            return membership if isinstance(membership, Reason) else replace(state, membership=membership)
        case PaymentBatch():
            return _apply_payments(state, signer, payload, findings, time_ms)
        case UtilityInvoice():
            return _apply_invoice(state, signer, payload, findings)
        case Tariff():
            return _apply_tariff(state, signer, payload, time_ms)
    return state


def _apply_tariff(state: State, signer: PublicKey, tariff: Tariff, time_ms: int) -> State | Reason:
    """The grid connection's first one arrives with its first bid, with the limit that a margin needs."""
    topology = state.roster.topology
    if isinstance(settlement := record_tariff(topology, state.settlement, signer, tariff), Reason):
        return settlement
    is_first = tariff.site in topology.grid_sites[-1:] and tariff.site not in state.settlement.tariffs
    state = replace(state, settlement=settlement)
    if not (is_first and topology.parameters.feeder_loss_ppm):
        return state
    return take_in_request(state, tariff.site, Revision.LIMIT, time_ms) or state


def _apply_payments(
    state: State, signer: PublicKey, batch: PaymentBatch, findings: Findings, time_ms: int
) -> State | Reason:
    result = apply_payment_batch(state.roster.topology, state.settlement.clearing, signer, batch, time_ms)
    if isinstance(result, Reason):
        return result
    clearing, records = result
    findings.applied_payment_records += records
    return state.replace_clearing(clearing)


def _apply_invoice(
    state: State, signer: PublicKey, invoice: UtilityInvoice, findings: Findings
) -> State | Reason:
    old = state.settlement
    if isinstance(
        result := apply_invoice(state.roster.topology, old.days, old.invoices, signer, invoice), Reason
    ):
        return result
    days, invoices, records = result
    findings.applied_invoice_records += records
    return replace(state, settlement=replace(old, days=days, invoices=invoices))


def _apply_case_entry(
    state: State, signer: PublicKey, payload: Dispute | Ruling, time_ms: int
) -> State | Reason:
    topology = state.roster.topology
    if isinstance(payload, Dispute):
        cases = case_rules.apply_dispute(topology, state.credit.cases, signer, payload)
    else:
        cases = case_rules.apply_ruling(topology, state.credit.cases, signer, payload, time_ms)
    return cases if isinstance(cases, Reason) else replace(state, credit=replace(state.credit, cases=cases))
