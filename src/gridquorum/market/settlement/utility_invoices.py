"""The owners' records of the utility's invoice. `utility_accounts.py` says what one changes."""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.core.postings import Posting
from gridquorum.market.membership.approvals import (
    add_approval,
    has_honest_witness,
)
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.utility_accounts import (
    MAX_UNINVOICED_INTERVAL_COUNT,
    check_invoice,
    overlaps_period,
    settle_invoice,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.cases import Approval
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import InvoiceRecord, UtilityInvoice
from gridquorum.protocol.units import Int64Array

# Per owner. An invoice is at most four months old.
MAX_PENDING_RECORD_COUNT: Final = 16


class PendingRecord(Record, frozen=True):
    signer: PublicKey
    approval: Approval
    first_interval: int
    end_interval: int


class UtilityInvoices(Record, frozen=True):
    # Each counts until its signer replaces it, or an invoice settles a part of its period.
    records: tuple[PendingRecord, ...] = ()
    # Of those that have taken effect since the last bills.
    due_micros: Annotated[Int64Array, BY_SITE] | None = None


def apply_invoice(
    topology: Topology, days: OpenDays, old: UtilityInvoices, signer: PublicKey, invoice: UtilityInvoice
) -> tuple[OpenDays, UtilityInvoices, list[InvoiceRecord]] | Reason:
    """Also return the records by which `invoice` takes effect, if it does."""
    if signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    final_interval = days.run.validation.window.first_interval if days.run else days.first_open_interval
    holder_intervals = topology.members.get_holder_intervals(invoice.site)
    if (reason := check_invoice(days.history.utility, holder_intervals, invoice, final_interval)) is not None:
        return reason
    approval = add_approval({}, signer, invoice)[signer]
    others, approvals = [], {signer: approval}
    for item in old.records:
        if item.approval.proposal_digest == approval.proposal_digest:
            approvals.setdefault(item.signer, item.approval)
        # A record of rules 4 has no period, and any other of its signer replaces it.
        is_replaced = item.signer == signer and (
            item.first_interval == item.end_interval
            or overlaps_period(invoice, item.first_interval, item.end_interval)
        )
        if not is_replaced and item.first_interval >= final_interval - MAX_UNINVOICED_INTERVAL_COUNT:
            others.append(item)
    if not has_honest_witness(topology, approvals):
        if sum(item.signer == signer for item in others) >= MAX_PENDING_RECORD_COUNT:
            return Reason.RATE_LIMITED
        record = PendingRecord(signer, approval, invoice.first_interval, invoice.end_interval)
        return days, replace(old, records=(*others, record)), []
    records = tuple(
        item for item in others if not overlaps_period(invoice, item.first_interval, item.end_interval)
    )
    # A site that has left may have been paid out, and would default on its share.
    is_member = topology.is_member_meter[: topology.site_count].copy()
    is_member[list(topology.get_departed_sites(days.next_interval))] = False
    utility, amounts_micros = settle_invoice(days.history.utility, invoice, is_member)
    return (
        replace(days, history=replace(days.history, utility=utility)),
        UtilityInvoices(records, amounts_micros + post_invoices(topology, old).amounts_micros),
        [(key, approvals[key].sequence) for key in sorted(approvals)],
    )


def post_invoices(topology: Topology, invoices: UtilityInvoices) -> Posting:
    due_micros = (
        np.zeros(topology.site_count, np.int64) if invoices.due_micros is None else invoices.due_micros
    )
    return Posting(LineKind.UTILITY_INVOICE, None, due_micros)
