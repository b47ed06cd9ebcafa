"""What the members pay a grid connection for the utility's peak charge, and what its invoice changes.

The holder only declares its tariff and its peak charge. So a final run pays a new monthly peak as an
*advance*, at no more than the rate that the district has approved. Where the owners record the utility's
invoice, its peak charge replaces the advances of its period. The holder also returns what its declared tariff
has earned it beyond the invoiced one, since that was congestion rent.
"""

from collections.abc import Iterable
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.residuals import get_band_ppm
from gridquorum.market.settlement.amounts import split_amount
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.peak_charges import (
    MAX_MONTH_COUNT,
    MAX_MONTH_INTERVAL_COUNT,
    MonthPeak,
    open_month,
    record_import,
)
from gridquorum.market.settlement.rent import TARIFF_TOLERANCE_DIVISOR, compute_utility_flow_w
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import UtilityInvoice
from gridquorum.protocol.units import ELECTRICITY, QWH_PER_KWH, QWH_PER_WH, Int64Array

# For this long after an interval, an invoice can still settle it.
MAX_UNINVOICED_INTERVAL_COUNT: Final = MAX_MONTH_COUNT * MAX_MONTH_INTERVAL_COUNT
# The columns of an import: what the connection has bought from the utility, what it has kept of its price
# after the rent, and its advance.
_SITE, _INTERVAL, _ENERGY_QWH, _REVENUE_MICROS, _ADVANCE_MICROS = range(5)
_W_PER_KW: Final = 1000


class UtilityAccounts(Record, frozen=True):
    # Of the final intervals that no invoice has settled.
    imports: Int64Array = field(default_factory=lambda: np.zeros((0, _ADVANCE_MICROS + 1), np.int64))
    # By a month's first interval.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    # By grid connection: the end of its last invoice.
    invoiced_intervals: dict[int, int] = field(default_factory=dict)


def record_imports(
    network: MeterNetwork,
    old: UtilityAccounts,
    interval: int,
    terms: IntervalTerms,
    energy: Series,
    rounding_wh: Int64Array,
) -> tuple[UtilityAccounts, Posting]:
    """Add a final interval, and return its advances. The last two arguments are by meter and market."""
    peaks, rows, advances_micros = dict(old.peaks), [], np.zeros(network.site_count, np.int64)
    for site, rent in terms.position.rents.items():
        if energy.quality[site, ELECTRICITY] == Quality.ABSENT:
            continue
        import_w = QWH_PER_WH * _confirm_import_wh(network, site, energy, rounding_wh)
        advances_micros[site] = advance_peak_charge(
            peaks, interval, rent.terms, import_w, terms.approved_peak_micros_per_kw
        )
        energy_qwh = compute_utility_flow_w(
            rent.terms, min(QWH_PER_WH * int(energy.net_wh[site, ELECTRICITY]), 0)
        )
        price = min(rent.terms.import_price, terms.position.prices_micros_per_kwh[ELECTRICITY])
        rows.append((site, interval, energy_qwh, energy_qwh * price // QWH_PER_KWH, advances_micros[site]))
    is_kept = old.imports[:, _INTERVAL] > interval - MAX_UNINVOICED_INTERVAL_COUNT
    imports, peaks = np.vstack((old.imports[is_kept], *rows)), dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])
    return replace(old, imports=imports, peaks=peaks), Posting(LineKind.PEAK_CHARGE, None, -advances_micros)


def advance_peak_charge(
    peaks: dict[int, MonthPeak], interval: int, terms: GridTerms, import_w: int, approved_micros_per_kw: int
) -> int:
    """Add `import_w` to `peaks` in place, and return the advance for its rise."""
    if (month := open_month(peaks, interval, terms)) is None:
        return 0
    old_peak, peaks[month] = peaks[month], record_import(peaks[month], terms, import_w)
    micros_per_kw = min(terms.peak_price_micros_per_kw, approved_micros_per_kw)
    return (peaks[month].billed_w - old_peak.billed_w) * micros_per_kw // _W_PER_KW


def add_advances(old: UtilityAccounts, advances: Iterable[tuple[int, int, int]]) -> UtilityAccounts:
    """Add a site, an interval and an amount for each advance that no final run has made."""
    rows = [
        (site, interval, 0, 0, amount_micros) for site, interval, amount_micros in advances if amount_micros
    ]
    return replace(old, imports=np.vstack((old.imports, *rows)))


def check_invoice(
    accounts: UtilityAccounts, grid_sites: tuple[int, ...], invoice: UtilityInvoice, final_interval: int
) -> Reason | None:
    """The intervals before `final_interval` are final. Each can be settled once, and in order."""
    if invoice.first_interval < accounts.invoiced_intervals.get(invoice.site, 0):
        return Reason.REPLAY
    is_recent = final_interval - MAX_UNINVOICED_INTERVAL_COUNT <= invoice.first_interval
    is_final = invoice.first_interval < invoice.end_interval <= final_interval
    return None if invoice.site in grid_sites and is_recent and is_final else Reason.OUT_OF_BOUNDS


def settle_invoice(
    old: UtilityAccounts, invoice: UtilityInvoice, weights: Int64Array
) -> tuple[UtilityAccounts, list[Posting]]:
    """`check_invoice` has accepted `invoice`. The members share its result by `weights`, which is by site."""
    if not weights.any():
        raise ValueError("`weights` are all 0, so nobody can share the invoice")
    is_ended = (old.imports[:, _SITE] == invoice.site) & (old.imports[:, _INTERVAL] < invoice.end_interval)
    rows = old.imports[is_ended & (old.imports[:, _INTERVAL] >= invoice.first_interval)]
    energy_qwh, revenue_micros, advance_micros = map(sum, rows[:, _ENERGY_QWH:].T.tolist())
    # The invoice also has the holder's own draw, so it counts with its mean price.
    cost_micros = invoice.energy_cost_micros * energy_qwh // max(QWH_PER_WH * invoice.energy_wh, 1)
    excess_micros = revenue_micros - cost_micros
    excess_micros *= invoice.energy_wh > 0 and TARIFF_TOLERANCE_DIVISOR * excess_micros > abs(cost_micros)
    is_holder, postings = np.arange(len(weights)) == invoice.site, []
    for own_kind, market, shared_kind, amount_micros in (
        (LineKind.PEAK_CHARGE, None, LineKind.BALANCING, advance_micros - invoice.peak_charge_micros),
        (LineKind.RENT, ELECTRICITY, LineKind.RENT, excess_micros),
    ):
        postings.append(Posting(own_kind, market, amount_micros * is_holder))
        postings.append(Posting(shared_kind, None, split_amount(-amount_micros, weights)))
    invoiced_intervals = old.invoiced_intervals | {invoice.site: invoice.end_interval}
    return replace(old, imports=old.imports[~is_ended], invoiced_intervals=invoiced_intervals), postings


def _confirm_import_wh(network: MeterNetwork, site: int, energy: Series, rounding_wh: Int64Array) -> int:
    """An import that the other meters refute counts only as far as they confirm it."""
    is_downstream = network.downstream_nodes[:, ELECTRICITY] == ROOT
    drawn_wh, gross_wh, slack_wh, error_wh = (
        int(item[is_downstream, ELECTRICITY].sum())
        for item in (energy.net_wh, energy.gross_wh, energy.slack_above_wh, rounding_wh)
    )
    error_wh += gross_wh * get_band_ppm(network.parameters) // PPM + int(rounding_wh[site, ELECTRICITY])
    import_wh = -int(energy.net_wh[site, ELECTRICITY])
    return import_wh if import_wh <= drawn_wh + slack_wh + error_wh else drawn_wh
