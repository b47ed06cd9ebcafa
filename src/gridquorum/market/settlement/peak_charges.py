"""What the members pay a grid connection for raising the month's peak import.

The holder declares its charge, so it is paid at once only at the rate that the district has approved. The
rest comes out of the rent that the holder has paid since the month began, or pays later. A false import price
would keep that rent too, so a false charge gains nothing more.

A peak is never refunded, so an import that the other meters refute counts only as far as they confirm it.
"""

from copy import deepcopy
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import clip_magnitude
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.metering import Metering
from gridquorum.market.settlement.deviations import iterate_corrected_rents
from gridquorum.market.settlement.peak_imports import Imports, confirm_import
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import RentPayment
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import MAX_COUNTER, Record
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, Int64Array

# Declared months that start closer together are one month, so that a peak cannot be billed more often.
MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
# A meter's queue spans 70 days, and so up to four months.
MAX_MONTH_COUNT: Final = 4
_W_PER_KW: Final = 1000

MonthlyAmounts = dict[int, dict[int, int]]


class MonthPeak(Record, frozen=True):
    # The highest import less the base peak that `masked_base_peak_w` stands for; negative if below that.
    excess_w: int = -MAX_POWER_W
    masked_base_peak_w: int = 0
    # The sum of the rises.
    billed_w: int = 0


class PeakCharges(Record, frozen=True):
    # By a month's first interval.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    # By grid connection and month: its charge beyond the approved rate, and its rent. The payments follow
    # from these sums, so a corrected rent also corrects what it has paid for.
    due_micros: MonthlyAmounts = field(default_factory=dict)
    rents_micros: MonthlyAmounts = field(default_factory=dict)
    imports: Imports = field(default_factory=Imports)


def bill_peak_charges(
    topology: Topology,
    old: PeakCharges,
    imports: Imports,
    metering: Metering,
    deliveries: IntervalEnergy,
    position: Position,
    rent_lines_micros: Int64Array,
) -> tuple[PeakCharges, Int64Array]:
    """Return by site the PEAK_CHARGE line of `deliveries`, whose RENT lines are `rent_lines_micros`."""
    peaks, interval = dict(old.peaks), deliveries.interval
    due_micros, rents_micros = deepcopy(old.due_micros), deepcopy(old.rents_micros)
    for payment in _list_rent_payments(deliveries, position, rent_lines_micros):
        if (month := open_month(peaks, payment.interval, payment.terms)) is None:
            month = max((start for start in peaks if start <= payment.interval), default=None)
        if month is not None:
            _add_amount(rents_micros, payment.site, month, payment.amount_micros)
    lines_micros = np.zeros_like(rent_lines_micros)
    billed_count = len(imports.queue)
    for index, item in enumerate(imports.queue):
        site, terms, limits = item.site, item.terms, item.limits
        if (month := open_month(peaks, item.interval, terms)) is None:
            continue
        old_peak = peaks[month]
        confirmed_w, is_final = confirm_import(topology, imports, metering, item, interval)
        if not is_final and record_import(old_peak, terms, item.power_w).billed_w > old_peak.billed_w:
            billed_count = index
            break
        peaks[month] = record_import(old_peak, terms, confirmed_w)
        rise_w = peaks[month].billed_w - old_peak.billed_w
        micros_per_kw = min(terms.peak_price_micros_per_kw, limits.approved_micros_per_kw)
        approved_micros = rise_w * micros_per_kw // _W_PER_KW
        lines_micros[site] -= approved_micros
        rest_micros = rise_w * terms.peak_price_micros_per_kw // _W_PER_KW - approved_micros
        _add_amount(due_micros, site, month, rest_micros)
    for site, amounts_micros in due_micros.items():
        old_micros = _sum_covered_charges(old.due_micros.get(site, {}), old.rents_micros.get(site, {}))
        lines_micros[site] -= _sum_covered_charges(amounts_micros, rents_micros.get(site, {})) - old_micros
    imports = replace(imports, queue=imports.queue[billed_count:])
    while len(peaks) > MAX_MONTH_COUNT:
        del peaks[month := min(peaks)]
        for site in sorted({*due_micros, *rents_micros}):
            rent_micros = max(rents_micros.get(site, {}).pop(month, 0), 0)
            unpaid_micros = max(due_micros.get(site, {}).pop(month, 0) - rent_micros, 0)
            _add_amount(due_micros, site, min(peaks), unpaid_micros)
    return PeakCharges(dict(sorted(peaks.items())), due_micros, rents_micros, imports), lines_micros


def _list_rent_payments(
    deliveries: IntervalEnergy, position: Position, rent_lines_micros: Int64Array
) -> list[RentPayment]:
    """Split the RENT lines by the intervals that they pay for, oldest first."""
    payments, current_micros = list(iterate_corrected_rents(deliveries.corrections)), rent_lines_micros.copy()
    for payment in payments:
        current_micros[payment.site] -= payment.amount_micros
    return payments + [
        RentPayment(site, deliveries.interval, rent.terms, int(current_micros[site]))
        for site, rent in position.rents.items()
    ]


def _add_amount(amounts_micros: MonthlyAmounts, site: int, month: int, amount_micros: int) -> None:
    by_month = amounts_micros.setdefault(site, {})
    by_month[month] = clip_magnitude(by_month.get(month, 0) + amount_micros, MAX_COUNTER)


def _sum_covered_charges(due_micros: dict[int, int], rents_micros: dict[int, int]) -> int:
    """Return the part of the months' charges that the rent of the same month and later ones covers."""
    unpaid_micros = 0
    for month in sorted({*due_micros, *rents_micros}):
        unpaid_micros = max(unpaid_micros + due_micros.get(month, 0) - max(rents_micros.get(month, 0), 0), 0)
    return sum(due_micros.values()) - unpaid_micros


def open_month(peaks: dict[int, MonthPeak], interval: int, terms: GridTerms) -> int | None:
    """Return the key of the month of `terms`, and add it to `peaks`; None if it has no valid charge."""
    month = _find_month(peaks, interval, terms.month_start_interval)
    if month is None or not terms.peak_price_micros_per_kw:
        return None
    peaks.setdefault(month, MonthPeak(masked_base_peak_w=terms.masked_base_peak_w))
    return month


def record_import(peak: MonthPeak, terms: GridTerms, import_w: int) -> MonthPeak:
    """Add the rise of `import_w` above both the month's peak and the base peak of `terms`."""
    base_change_w = terms.masked_base_peak_w - peak.masked_base_peak_w
    # A larger change is the mask of another key.
    old_excess_w = peak.excess_w - base_change_w * (abs(base_change_w) <= MAX_POWER_W)
    excess_w = max(old_excess_w, import_w - terms.base_peak_w)
    rise_w = max(excess_w, 0) - max(old_excess_w, 0)
    # Whatever bases the holder declares, a month's rises sum to at most its highest import.
    billed_w = max(min(peak.billed_w + rise_w, import_w), peak.billed_w)
    return MonthPeak(excess_w, terms.masked_base_peak_w, billed_w)


def _find_month(peaks: dict[int, MonthPeak], interval: int, start_interval: int) -> int | None:
    """Return the key of the declared month in `peaks`; None if it lacks `interval`, or is forgotten."""
    if not 0 <= interval - start_interval < MAX_MONTH_INTERVAL_COUNT:
        return None
    for month in peaks:
        if abs(month - start_interval) < MIN_MONTH_INTERVAL_COUNT:
            return month
    return None if len(peaks) >= MAX_MONTH_COUNT and start_interval < min(peaks) else start_interval
