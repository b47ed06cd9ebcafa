"""The peak charges that rules 3 has paid become advances, which the utility's invoice can replace."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.settlement.peak_charges import MAX_MONTH_COUNT, MonthPeak
from gridquorum.market.settlement.utility_accounts import (
    EnergySpan,
    UtilityAccounts,
    add_advances,
    advance_peak_charge,
    record_energy,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import HORIZON, QWH_PER_WH

_W_PER_KW: Final = 1000
# From a month's start to an interval that its invoice covers in any time zone.
_MID_MONTH_INTERVAL_COUNT: Final = 14 * HORIZON


def migrate_grid_terms(old: layout_3.GridTerms) -> GridTerms:
    return copy_record(old, GridTerms, excess_price=0)


def migrate_peak_charges(topology: Topology, accounts: layout_3.Accounts) -> tuple[UtilityAccounts, Posting]:
    """Also return the advances for the imports that awaited other meters' readings."""
    old, advances_micros = accounts.peak_charges, np.zeros(topology.site_count, np.int64)
    peaks = {month: copy_record(peak, MonthPeak) for month, peak in old.peaks.items()}
    advances = [
        (site, min(month + _MID_MONTH_INTERVAL_COUNT, accounts.unsettled_interval - 1), *amounts_micros)
        for site, month, amounts_micros in _iterate_paid_charges(topology, accounts)
    ]
    for item in old.imports.queue:
        # As in a final run, a meter without readings confirms whatever it can have drawn.
        is_confirmed = item.power_w <= item.limits.drawn_w + item.limits.tolerance_w
        amount_micros, unpaid_micros = advance_peak_charge(
            peaks,
            item.interval,
            migrate_grid_terms(item.terms),
            item.power_w if is_confirmed else item.limits.drawn_w,
            item.limits.approved_micros_per_kw,
        )
        advances_micros[item.site] += amount_micros
        advances.append((item.site, item.interval, amount_micros, unpaid_micros))
    utility = add_advances(UtilityAccounts(peaks=dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])), advances)
    for period in (*accounts.clearing.closed_periods, accounts.clearing.open_period):
        if (end_interval := period.end_interval or accounts.unsettled_interval) > period.first_interval:
            span = EnergySpan(period.first_interval, end_interval, period.energy_qwh // QWH_PER_WH)
            utility = record_energy(utility, span)
    return utility, Posting(LineKind.PEAK_CHARGE, None, -advances_micros)


def _iterate_paid_charges(
    topology: Topology, accounts: layout_3.Accounts
) -> Iterator[tuple[int, int, tuple[int, int]]]:
    """Yield a grid connection, a month, and a paid and an unpaid amount.

    Rules 3 kept no rates, so the latest ones stand in.
    """
    old, approved_micros_per_kw = (
        accounts.peak_charges,
        topology.members.parameters.billing.peak_charge_micros_per_kw,
    )
    for month, peak in old.peaks.items():
        site = max((site for site, months in old.due_micros.items() if month in months), default=None)
        if site is not None:
            charge = accounts.tariffs[site].peak_charge if site in accounts.tariffs else None
            micros_per_kw = (
                min(charge.price_micros_per_kw, approved_micros_per_kw) if charge else approved_micros_per_kw
            )
            yield site, month, (peak.billed_w * micros_per_kw // _W_PER_KW, 0)
    # The rent of the same month and of later ones has paid for the charges beyond the approved rate.
    for site, due_micros in old.due_micros.items():
        rents_micros, unpaid_micros = old.rents_micros.get(site, {}), 0
        for month in sorted({*due_micros, *rents_micros}):
            unpaid_micros = max(
                unpaid_micros + due_micros.get(month, 0) - max(rents_micros.get(month, 0), 0), 0
            )
        for month, amount_micros in sorted(due_micros.items(), reverse=True):
            yield site, month, (max(amount_micros - unpaid_micros, 0), min(amount_micros, unpaid_micros))
            unpaid_micros = max(unpaid_micros - amount_micros, 0)
