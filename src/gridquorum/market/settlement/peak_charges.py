"""What the members pay a grid connection for raising the month's peak import.

The holder declares its charge, so it is paid at once only at the rate that the district has approved. The
rest comes out of the rent that the holder has paid since the month began, or pays later. A false import price
would keep that rent too, so a false charge gains nothing more.
"""

from collections.abc import Iterator
from typing import Final

import numpy as np
from msgspec import field

from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import Deliveries
from gridquorum.market.metering.usage import METER, START_MS
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import GridTerms
from gridquorum.protocol.encoding import MAX_COUNTER, Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, QWH_PER_WH, Int64Array

# Declared months that start closer together are one month, so that a peak cannot be billed more often.
MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
# A meter's queue spans 70 days, and so up to four months.
MAX_MONTH_COUNT: Final = 4
_W_PER_KW: Final = 1000


class PeakCharges(Record, frozen=True):
    # By a month's first interval: its highest measured import beyond the base peak.
    excess_w: dict[int, int] = field(default_factory=dict)
    # By grid connection: what it is still owed, and the rent of the latest month that can pay for that.
    due_micros: dict[int, int] = field(default_factory=dict)
    rents_micros: dict[int, int] = field(default_factory=dict)


def bill_peak_charges(
    old: PeakCharges,
    approved_micros_per_kw: int,
    interval: int,
    position: Position,
    deliveries: Deliveries,
    rent_lines_micros: Int64Array,
) -> tuple[PeakCharges, Int64Array]:
    """Return by site the PEAK_CHARGE line of `interval`, whose RENT lines are `rent_lines_micros`."""
    excess_w, due_micros, rents_micros = dict(old.excess_w), dict(old.due_micros), dict(old.rents_micros)
    lines_micros = np.zeros_like(rent_lines_micros)
    for site, measured_interval, terms, import_w in _iterate_imports(interval, position, deliveries):
        month = _find_month(excess_w, measured_interval, terms.month_start_interval)
        if month is None or not terms.peak_price_micros_per_kw:
            continue
        if excess_w and month > max(excess_w):
            rents_micros = {}
        rise_w = max(import_w - terms.base_peak_w - excess_w.get(month, 0), 0)
        excess_w[month] = excess_w.get(month, 0) + rise_w
        approved_micros = rise_w * min(terms.peak_price_micros_per_kw, approved_micros_per_kw) // _W_PER_KW
        lines_micros[site] -= approved_micros
        rest_micros = rise_w * terms.peak_price_micros_per_kw // _W_PER_KW - approved_micros
        due_micros[site] = min(due_micros.get(site, 0) + rest_micros, MAX_COUNTER)
    for site, amount_micros in due_micros.items():
        rent_micros = min(rents_micros.get(site, 0) + int(rent_lines_micros[site]), MAX_COUNTER)
        paid_micros = min(amount_micros, max(rent_micros, 0))
        lines_micros[site] -= paid_micros
        due_micros[site], rents_micros[site] = amount_micros - paid_micros, rent_micros - paid_micros
    excess_w = dict(sorted(excess_w.items())[-MAX_MONTH_COUNT:])
    return PeakCharges(excess_w, due_micros, rents_micros), lines_micros


def _iterate_imports(
    interval: int, position: Position, deliveries: Deliveries
) -> Iterator[tuple[int, int, GridTerms, int]]:
    """Yield the site, interval, terms and mean import of each interval that readings now cover wholly."""
    corrections = deliveries.corrections
    rows = corrections.estimates
    is_covered = rows[:, estimates.RENT].any(1) & (rows[:, estimates.UNCOVERED_MS] == 0)
    for row, energy_wh in zip(rows[is_covered], corrections.energy_wh[is_covered], strict=True):
        power_w = row[estimates.ROW_W] + row[estimates.DEVIATION_QWH] + QWH_PER_WH * energy_wh
        terms = GridTerms(*row[estimates.RENT][1:].tolist())
        yield int(row[METER]), int(row[START_MS]) // INTERVAL_MS, terms, -int(power_w[ELECTRICITY])
    for site, rent in position.rents.items():
        if not deliveries.uncovered_ms[site]:
            yield site, interval, rent.terms, -QWH_PER_WH * int(deliveries.net_wh[site, ELECTRICITY])


def _find_month(excess_w: dict[int, int], interval: int, start_interval: int) -> int | None:
    """Return the key of the declared month in `excess_w`; None if it lacks `interval`, or is forgotten."""
    if not 0 <= interval - start_interval < MAX_MONTH_INTERVAL_COUNT:
        return None
    for month in excess_w:
        if abs(month - start_interval) < MIN_MONTH_INTERVAL_COUNT:
            return month
    return None if len(excess_w) >= MAX_MONTH_COUNT and start_interval < min(excess_w) else start_interval
