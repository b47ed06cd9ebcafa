"""The peak charges that rules 3 has paid become advances, which the utility's invoice can replace."""

from collections.abc import Iterator
from typing import Final

import numpy as np

from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.layout_3 import MonthPeak
from gridquorum.market.migration.layout_4 import EnergySpan, GridTerms, UtilityAccounts
from gridquorum.protocol.members import Members
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, QWH_PER_WH, Int64Array

_W_PER_KW: Final = 1000
# The values of rules 4.
_MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
_MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
_MAX_MONTH_COUNT: Final = 4
_MAX_DAILY_WEIGHT_COUNT: Final = 4_000
# From a month's start to an interval that its invoice covers in any time zone.
_MID_MONTH_INTERVAL_COUNT: Final = 14 * HORIZON


def migrate_grid_terms(old: layout_3.GridTerms) -> GridTerms:
    return copy_record(old, GridTerms, excess_price=0)


def migrate_peak_charges(members: Members, accounts: layout_3.Accounts) -> tuple[UtilityAccounts, Int64Array]:
    """Also return the advances for the imports that awaited other meters' readings."""
    old, advances_micros = accounts.peak_charges, np.zeros(len(members.sites), np.int64)
    peaks = dict(old.peaks)
    advances = [
        (site, min(month + _MID_MONTH_INTERVAL_COUNT, accounts.unsettled_interval - 1), *amounts_micros)
        for site, month, amounts_micros in _iterate_paid_charges(members, accounts)
    ]
    for item in old.imports.queue:
        # As in a final run, a meter without readings confirms whatever it can have drawn.
        is_confirmed = item.power_w <= item.limits.drawn_w + item.limits.tolerance_w
        amount_micros, unpaid_micros = _advance_peak_charge(
            peaks,
            item.interval,
            item.terms,
            item.power_w if is_confirmed else item.limits.drawn_w,
            item.limits.approved_micros_per_kw,
        )
        advances_micros[item.site] += amount_micros
        advances.append((item.site, item.interval, amount_micros, unpaid_micros))
    rows = [
        (site, interval, amount_micros, 0, 0, 0, 0, min(unpaid_micros, MAX_PAYMENT_MICROS))
        for site, interval, amount_micros, unpaid_micros in advances
        if amount_micros or unpaid_micros
    ]
    utility = UtilityAccounts(
        np.vstack((UtilityAccounts().flows, *rows)),
        dict(sorted(peaks.items())[-_MAX_MONTH_COUNT:]),
        energy_spans=_list_energy_spans(accounts),
    )
    return utility, advances_micros


def _list_energy_spans(accounts: layout_3.Accounts) -> tuple[EnergySpan, ...]:
    """Return one for each recent billing period. A large district merges short ones."""
    spans: list[EnergySpan] = []
    for period in (*accounts.clearing.closed_periods, accounts.clearing.open_period):
        start, end = period.first_interval, period.end_interval or accounts.unsettled_interval
        if end <= start:
            continue
        weights_wh = period.energy_qwh // QWH_PER_WH
        spans = [
            item for item in spans if item.end_interval > end - _MAX_MONTH_COUNT * _MAX_MONTH_INTERVAL_COUNT
        ]
        day_count = -(-len(weights_wh) // _MAX_DAILY_WEIGHT_COUNT)
        if spans and end - spans[-1].first_interval <= day_count * HORIZON:
            last = spans.pop()
            start = last.first_interval
            weights_wh += np.pad(last.weights_wh, (0, len(weights_wh) - len(last.weights_wh)))
        spans.append(EnergySpan(start, end, weights_wh))
    return tuple(spans)


def _advance_peak_charge(
    peaks: dict[int, MonthPeak], interval: int, terms: layout_3.GridTerms, import_w: int, approved_rate: int
) -> tuple[int, int]:
    """Add `import_w` to `peaks` in place. Return the advance for its rise, and the rest of the charge."""
    start, rate = terms.month_start_interval, terms.peak_price_micros_per_kw
    month = next((item for item in peaks if abs(item - start) < _MIN_MONTH_INTERVAL_COUNT), start)
    is_forgotten = month not in peaks and len(peaks) >= _MAX_MONTH_COUNT and start < min(peaks)
    if is_forgotten or not rate or not 0 <= interval - start < _MAX_MONTH_INTERVAL_COUNT:
        return 0, 0
    old = peaks.get(month, MonthPeak(-MAX_POWER_W, terms.masked_base_peak_w))
    base_change_w = terms.masked_base_peak_w - old.masked_base_peak_w
    old_excess_w = old.excess_w - (base_change_w if abs(base_change_w) <= MAX_POWER_W else 0)
    excess_w = max(old_excess_w, import_w - terms.base_peak_w)
    rise_w = max(min(max(excess_w, 0) - max(old_excess_w, 0), import_w - old.billed_w), 0)
    peaks[month] = MonthPeak(excess_w, terms.masked_base_peak_w, old.billed_w + rise_w)
    advance_micros = rise_w * min(rate, approved_rate) // _W_PER_KW
    return advance_micros, rise_w * rate // _W_PER_KW - advance_micros


def _iterate_paid_charges(
    members: Members, accounts: layout_3.Accounts
) -> Iterator[tuple[int, int, tuple[int, int]]]:
    """Yield a grid connection, a month, and a paid and an unpaid amount.

    Rules 3 kept no rates, so the latest ones stand in.
    """
    old, approved_micros_per_kw = (
        accounts.peak_charges,
        members.parameters.billing.peak_charge_micros_per_kw,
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
