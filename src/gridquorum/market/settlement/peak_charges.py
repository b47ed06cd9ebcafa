"""What the members pay a grid connection for raising the month's peak import.

The holder declares its charge, so it is paid at once only at the rate that the district has approved. The
rest comes out of the rent that the holder has paid since the month began, or pays later. A false import price
would keep that rent too, so a false charge gains nothing more.

A peak is never refunded, so an import that the other meters refute counts only as far as they confirm it.
"""

from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.metering import Metering
from gridquorum.market.settlement.peak_imports import Imports, confirm_import
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import GridTerms
from gridquorum.protocol.encoding import MAX_COUNTER, Record
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, Int64Array

# Declared months that start closer together are one month, so that a peak cannot be billed more often.
MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
# A meter's queue spans 70 days, and so up to four months.
MAX_MONTH_COUNT: Final = 4
_W_PER_KW: Final = 1000


class MonthPeak(Record, frozen=True):
    # The highest import less the base peak that `masked_base_peak_w` stands for; negative if below that.
    excess_w: int = -MAX_POWER_W
    masked_base_peak_w: int = 0
    # The sum of the rises.
    billed_w: int = 0


class PeakCharges(Record, frozen=True):
    # By a month's first interval.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    # By grid connection: what it is still owed, and the rent of the latest month that can pay for that.
    due_micros: dict[int, int] = field(default_factory=dict)
    rents_micros: dict[int, int] = field(default_factory=dict)
    imports: Imports = field(default_factory=Imports)


def bill_peak_charges(
    topology: Topology,
    old: PeakCharges,
    imports: Imports,
    metering: Metering,
    interval: int,
    position: Position,
    rent_lines_micros: Int64Array,
) -> tuple[PeakCharges, Int64Array]:
    """Return by site the PEAK_CHARGE line of `interval`, whose RENT lines are `rent_lines_micros`."""
    peaks, due_micros, rents_micros = dict(old.peaks), dict(old.due_micros), dict(old.rents_micros)
    lines_micros = np.zeros_like(rent_lines_micros)
    billed_count = len(imports.queue)
    for index, item in enumerate(imports.queue):
        site, terms, limits = item.site, item.terms, item.limits
        month = _find_month(peaks, item.interval, terms.month_start_interval)
        if month is None or not terms.peak_price_micros_per_kw:
            continue
        if peaks and month > max(peaks):
            rents_micros = {}
        old_peak = peaks.setdefault(month, MonthPeak(masked_base_peak_w=terms.masked_base_peak_w))
        confirmed_w, is_final = confirm_import(topology, imports, metering, item, interval)
        if not is_final and _record_import(old_peak, terms, item.power_w).billed_w > old_peak.billed_w:
            billed_count = index
            break
        peaks[month] = _record_import(old_peak, terms, confirmed_w)
        rise_w = peaks[month].billed_w - old_peak.billed_w
        micros_per_kw = min(terms.peak_price_micros_per_kw, limits.approved_micros_per_kw)
        approved_micros = rise_w * micros_per_kw // _W_PER_KW
        lines_micros[site] -= approved_micros
        rest_micros = rise_w * terms.peak_price_micros_per_kw // _W_PER_KW - approved_micros
        due_micros[site] = min(due_micros.get(site, 0) + rest_micros, MAX_COUNTER)
    # Rent counts even while the connection's first readings are late.
    for site, rent in position.rents.items():
        if rent.terms.peak_price_micros_per_kw:
            due_micros.setdefault(site, 0)
    for site, amount_micros in due_micros.items():
        rent_micros = min(rents_micros.get(site, 0) + int(rent_lines_micros[site]), MAX_COUNTER)
        paid_micros = min(amount_micros, max(rent_micros, 0))
        lines_micros[site] -= paid_micros
        due_micros[site], rents_micros[site] = amount_micros - paid_micros, rent_micros - paid_micros
    imports = replace(imports, queue=imports.queue[billed_count:])
    peaks = dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])
    return PeakCharges(peaks, due_micros, rents_micros, imports), lines_micros


def _record_import(peak: MonthPeak, terms: GridTerms, import_w: int) -> MonthPeak:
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
