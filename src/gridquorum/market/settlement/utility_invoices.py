"""The owners' records of the utility's invoice. `utility_accounts.py` says what one changes."""

from typing import Annotated

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.core.postings import Posting
from gridquorum.market.membership.approvals import (
    Approvals,
    add_approval,
    has_honest_witness,
    list_supporters,
)
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.market.settlement.utility_accounts import check_invoice, settle_invoice
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import InvoiceRecord, UtilityInvoice
from gridquorum.protocol.units import Int64Array


class UtilityInvoices(Record, frozen=True):
    # By signer: its latest record, until one takes effect.
    approvals: Approvals = field(default_factory=dict)
    # Of those that have taken effect since the last bills.
    due_micros: Annotated[Int64Array, BY_SITE] | None = None


def apply_invoice(
    topology: Topology, days: OpenDays, old: UtilityInvoices, signer: PublicKey, invoice: UtilityInvoice
) -> tuple[OpenDays, UtilityInvoices, list[InvoiceRecord]] | Reason:
    """Also return the records by which `invoice` takes effect, if it does."""
    if signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    final_interval = days.run.validation.window.first_interval if days.run else days.first_open_interval
    grid_sites = [site for site in topology.grid_sites if site != topology.shared_limit_site]
    if (reason := check_invoice(days.history.utility, grid_sites, invoice, final_interval)) is not None:
        return reason
    approvals = add_approval(old.approvals, signer, invoice)
    if not has_honest_witness(topology, supporters := list_supporters(approvals, signer)):
        return days, replace(old, approvals=approvals), []
    # A site that has left may have been paid out, and would default on its share.
    is_member = topology.is_member_meter[: topology.site_count].copy()
    is_member[list(topology.get_departed_sites(days.next_interval))] = False
    utility, amounts_micros = settle_invoice(days.history.utility, invoice, is_member)
    return (
        replace(days, history=replace(days.history, utility=utility)),
        UtilityInvoices({}, amounts_micros + post_invoices(topology, old).amounts_micros),
        [(key, approvals[key].sequence) for key in sorted(supporters)],
    )


def post_invoices(topology: Topology, invoices: UtilityInvoices) -> Posting:
    due_micros = (
        np.zeros(topology.site_count, np.int64) if invoices.due_micros is None else invoices.due_micros
    )
    return Posting(LineKind.UTILITY_INVOICE, None, due_micros)
