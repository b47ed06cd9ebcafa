"""What the members pay a grid connection for raising the month's peak import.

The holder declares its charge, so it is paid at once only at the rate that the district has approved. The
rest comes out of the rent that the holder has paid since the month began, or pays later. A false import price
would keep that rent too, so a false charge gains nothing more.

A peak is never refunded, so an import that the other meters refute counts only as far as they confirm it.
"""

from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.members.topology import Topology
from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import Deliveries
from gridquorum.market.metering.gap_checks import bound_import_wh
from gridquorum.market.metering.usage import METER, START_MS, Usage
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import GridTerms
from gridquorum.protocol.encoding import MAX_COUNTER, Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, MAX_POWER_W, QWH_PER_WH, Int64Array

# Declared months that start closer together are one month, so that a peak cannot be billed more often.
MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
# A meter's queue spans 70 days, and so up to four months.
MAX_MONTH_COUNT: Final = 4
_W_PER_KW: Final = 1000


class PeakLimits(NamedTuple):
    """What the district accepts of a grid connection's peak in one interval."""

    approved_micros_per_kw: int
    # The most that the other meters can have drawn, and by how much an honest meter's import may exceed it.
    drawn_w: int
    tolerance_w: int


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


def compute_peak_limits(
    topology: Topology, deliveries: Deliveries, meter_table: Int64Array, site: int
) -> PeakLimits:
    drawn_wh, tolerance_wh = bound_import_wh(topology, deliveries, meter_table, site)
    micros_per_kw = topology.members.parameters.billing.peak_charge_micros_per_kw
    return PeakLimits(micros_per_kw, QWH_PER_WH * drawn_wh, QWH_PER_WH * tolerance_wh)


def record_peak_limits(usage: Usage, interval: int, limits_by_site: dict[int, PeakLimits]) -> Usage:
    """Keep the limits of `interval` with its estimates, so that late readings are billed as timely ones."""
    table, is_newest = usage.estimates.copy(), estimates.find_newest_rows(usage.estimates, interval)
    for site, limits in limits_by_site.items():
        table[is_newest & (table[:, METER] == site), estimates.PEAK_LIMITS] = limits
    return replace(usage, estimates=table)


def bill_peak_charges(
    old: PeakCharges,
    limits_by_site: dict[int, PeakLimits],
    interval: int,
    position: Position,
    deliveries: Deliveries,
    rent_lines_micros: Int64Array,
) -> tuple[PeakCharges, Int64Array]:
    """Return by site the PEAK_CHARGE line of `interval`, whose RENT lines are `rent_lines_micros`."""
    peaks, due_micros, rents_micros = dict(old.peaks), dict(old.due_micros), dict(old.rents_micros)
    lines_micros = np.zeros_like(rent_lines_micros)
    imports = _iterate_imports(interval, position, deliveries, limits_by_site)
    for site, measured_interval, terms, limits, import_w in imports:
        month = _find_month(peaks, measured_interval, terms.month_start_interval)
        if month is None or not terms.peak_price_micros_per_kw:
            continue
        if peaks and month > max(peaks):
            rents_micros = {}
        confirmed_w = import_w if import_w <= limits.drawn_w + limits.tolerance_w else limits.drawn_w
        old_peak = peaks.get(month, MonthPeak(masked_base_peak_w=terms.masked_base_peak_w))
        peaks[month] = _record_import(old_peak, terms, confirmed_w)
        rise_w = peaks[month].billed_w - old_peak.billed_w
        micros_per_kw = min(terms.peak_price_micros_per_kw, limits.approved_micros_per_kw)
        approved_micros = rise_w * micros_per_kw // _W_PER_KW
        lines_micros[site] -= approved_micros
        rest_micros = rise_w * terms.peak_price_micros_per_kw // _W_PER_KW - approved_micros
        due_micros[site] = min(due_micros.get(site, 0) + rest_micros, MAX_COUNTER)
    for site, amount_micros in due_micros.items():
        rent_micros = min(rents_micros.get(site, 0) + int(rent_lines_micros[site]), MAX_COUNTER)
        paid_micros = min(amount_micros, max(rent_micros, 0))
        lines_micros[site] -= paid_micros
        due_micros[site], rents_micros[site] = amount_micros - paid_micros, rent_micros - paid_micros
    peaks = dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])
    return PeakCharges(peaks, due_micros, rents_micros), lines_micros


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


def _iterate_imports(
    interval: int, position: Position, deliveries: Deliveries, limits_by_site: dict[int, PeakLimits]
) -> Iterator[tuple[int, int, GridTerms, PeakLimits, int]]:
    """Yield the site, interval, terms, limits and mean import of each interval that is now wholly covered."""
    corrections = deliveries.corrections
    rows = corrections.estimates
    is_covered = rows[:, estimates.RENT].any(1) & (rows[:, estimates.UNCOVERED_MS] == 0)
    for row, energy_wh in zip(rows[is_covered], corrections.energy_wh[is_covered], strict=True):
        power_w = row[estimates.ROW_W] + row[estimates.DEVIATION_QWH] + QWH_PER_WH * energy_wh
        terms = GridTerms(*row[estimates.RENT][1:].tolist())
        limits = PeakLimits(*row[estimates.PEAK_LIMITS].tolist())
        yield int(row[METER]), int(row[START_MS]) // INTERVAL_MS, terms, limits, -int(power_w[ELECTRICITY])
    for site, rent in position.rents.items():
        if not deliveries.uncovered_ms[site]:
            import_w = -QWH_PER_WH * int(deliveries.net_wh[site, ELECTRICITY])
            yield site, interval, rent.terms, limits_by_site[site], import_w


def _find_month(peaks: dict[int, MonthPeak], interval: int, start_interval: int) -> int | None:
    """Return the key of the declared month in `peaks`; None if it lacks `interval`, or is forgotten."""
    if not 0 <= interval - start_interval < MAX_MONTH_INTERVAL_COUNT:
        return None
    for month in peaks:
        if abs(month - start_interval) < MIN_MONTH_INTERVAL_COUNT:
            return month
    return None if len(peaks) >= MAX_MONTH_COUNT and start_interval < min(peaks) else start_interval
