"""The intervals that await the utility's invoice, and the owners' records of one."""

import numpy as np

from gridquorum.market.migration import layout_4
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.settlement.utility_accounts import EnergySpan, UtilityAccounts, merge_periods
from gridquorum.market.settlement.utility_invoices import PendingRecord, UtilityInvoices
from gridquorum.protocol.cases import Approval
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import MAX_POWER_W


def migrate_utility_accounts(members: Members, old: layout_4.UtilityAccounts) -> UtilityAccounts:
    """Rules 4 have not kept the holder's own flows, so those may explain any invoiced energy."""
    site, interval, advance, import_qwh, import_micros, export_qwh, export_micros, unpaid = old.flows.T
    own_flows = 0 * site, 0 * site, np.full_like(site, MAX_POWER_W)
    columns = (
        site,
        interval,
        advance,
        unpaid,
        import_qwh,
        import_micros,
        *own_flows,
        export_qwh,
        -export_micros,
        *own_flows,
        # Nor have they kept the rent per kWh.
        0 * site,
    )
    # Each holder's invoices were recorded in order.
    periods = []
    for holder, end_interval in old.invoiced_intervals.items():
        first_interval = members.get_holder_intervals(holder).start
        periods.append((first_interval if first_interval < end_interval else 0, end_interval))
    return copy_record(
        old,
        UtilityAccounts,
        flows=np.column_stack(columns),
        invoiced_periods=merge_periods(periods),
        energy_spans=tuple(copy_record(span, EnergySpan, heat_weights_wh=None) for span in old.energy_spans),
    )


def migrate_invoices(old: layout_4.Settlement) -> UtilityInvoices:
    """A record of rules 4 has only its digest, which still matches. Its period is empty."""
    interval = old.days.days[0].first_interval
    records = tuple(
        PendingRecord(signer, copy_record(approval, Approval), interval, interval)
        for signer, approval in old.invoices.approvals.items()
    )
    return copy_record(old.invoices, UtilityInvoices, records=records)
