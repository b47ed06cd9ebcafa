"""What the members pay a grid connection for the utility's peak charge, and what its invoice changes.

The holder only declares its tariff and its peak charge. So a final run pays a new monthly peak as an
*advance*: at the rate that the district has approved, and beyond that only from the holder's later rent. The
charge has raised the price, and a false tariff could keep that rent anyway.

Where the owners record the utility's invoice, its peak charge replaces the advances of its period. The holder
also returns what its declared tariff has earned it beyond the invoiced one, since that was congestion rent.
The members share both by their energy.
"""

from collections.abc import Collection, Iterable
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM, clip_magnitude
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR, GridTerms
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.residuals import get_band_ppm
from gridquorum.market.settlement.amounts import split_amount, sum_amounts
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.peak_charges import (
    MAX_MONTH_COUNT,
    MAX_MONTH_INTERVAL_COUNT,
    MonthPeak,
    open_month,
    record_import,
)
from gridquorum.market.settlement.rent import compute_utility_flow_w
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, UtilityInvoice
from gridquorum.protocol.units import ELECTRICITY, HORIZON, QWH_PER_KWH, QWH_PER_WH, Int64Array

# For this long after an interval, an invoice can still settle it.
MAX_UNINVOICED_INTERVAL_COUNT: Final = MAX_MONTH_COUNT * MAX_MONTH_INTERVAL_COUNT
# Above this many sites, the members' energy is kept for several days together.
MAX_DAILY_WEIGHT_COUNT: Final = 4_000
# The columns of an interval: its advance; then for its import and for its export, the energy under the
# utility's contract, and its value at the price that the connection has kept after the rent.
_SITE, _INTERVAL, _ADVANCE_MICROS, _IMPORT_QWH, _IMPORT_MICROS, _EXPORT_QWH, _EXPORT_MICROS = range(7)
# The part of its declared charge that no advance has paid yet.
_UNPAID_MICROS: Final = _EXPORT_MICROS + 1
_COLUMN_COUNT: Final = _UNPAID_MICROS + 1
_W_PER_KW: Final = 1000


class EnergySpan(Record, frozen=True):
    first_interval: int
    end_interval: int
    # By site that had joined by then: its weight in the pools.
    weights_wh: Int64Array


class UtilityAccounts(Record, frozen=True):
    # Of the final intervals that no invoice has settled.
    flows: Int64Array = field(default_factory=lambda: np.zeros((0, _COLUMN_COUNT), np.int64))
    # By a month's first interval.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    # By grid connection: the end of its last invoice.
    invoiced_intervals: dict[int, int] = field(default_factory=dict)
    # Of the final days that an invoice can still settle, oldest first.
    energy_spans: tuple[EnergySpan, ...] = ()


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
        advances_micros[site], unpaid_micros = advance_peak_charge(
            peaks, interval, rent.terms, import_w, terms.approved_peak_micros_per_kw
        )
        power_w, price = (
            QWH_PER_WH * int(energy.net_wh[site, ELECTRICITY]),
            terms.position.prices_micros_per_kwh[ELECTRICITY],
        )
        values = (*_value_import(rent.terms, power_w, price), *_value_export(rent.terms, power_w, price))
        rows.append((site, interval, advances_micros[site], *values, unpaid_micros))
    is_kept = old.flows[:, _INTERVAL] > interval - MAX_UNINVOICED_INTERVAL_COUNT
    flows, peaks = np.vstack((old.flows[is_kept], *rows)), dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])
    return replace(old, flows=flows, peaks=peaks), Posting(LineKind.PEAK_CHARGE, None, -advances_micros)


def pay_charges_from_rent(old: UtilityAccounts, rents_micros: Int64Array) -> tuple[UtilityAccounts, Posting]:
    """Advance the oldest unpaid charges of each site, up to one interval's `rents_micros`."""
    rows = np.flatnonzero(old.flows[:, _UNPAID_MICROS] * (rents_micros[old.flows[:, _SITE]] > 0))
    flows, paid_micros = old.flows.copy() if len(rows) else old.flows, np.zeros_like(rents_micros)
    for row in rows.tolist():
        site = flows[row, _SITE]
        amount_micros = min(flows[row, _UNPAID_MICROS], rents_micros[site] - paid_micros[site])
        flows[row, [_ADVANCE_MICROS, _UNPAID_MICROS]] += amount_micros, -amount_micros
        paid_micros[site] += amount_micros
    return replace(old, flows=flows), Posting(LineKind.PEAK_CHARGE, None, -paid_micros)


def record_energy(old: UtilityAccounts, span: EnergySpan) -> UtilityAccounts:
    """Add the next final days."""
    oldest_interval = span.end_interval - MAX_UNINVOICED_INTERVAL_COUNT
    spans = [item for item in old.energy_spans if item.end_interval > oldest_interval]
    day_count = -(-len(span.weights_wh) // MAX_DAILY_WEIGHT_COUNT)
    if spans and span.end_interval - spans[-1].first_interval <= day_count * HORIZON:
        last = spans.pop()
        weights_wh = span.weights_wh + np.pad(
            last.weights_wh, (0, len(span.weights_wh) - len(last.weights_wh))
        )
        span = EnergySpan(last.first_interval, span.end_interval, weights_wh)
    return replace(old, energy_spans=(*spans, span))


def advance_peak_charge(
    peaks: dict[int, MonthPeak], interval: int, terms: GridTerms, import_w: int, approved_micros_per_kw: int
) -> tuple[int, int]:
    """Add `import_w` to `peaks` in place. Return the advance for its rise, and the rest of the charge."""
    if (month := open_month(peaks, interval, terms)) is None:
        return 0, 0
    old_peak, peaks[month] = peaks[month], record_import(peaks[month], terms, import_w)
    rise_w, micros_per_kw = peaks[month].billed_w - old_peak.billed_w, terms.peak_price_micros_per_kw
    advance_micros = rise_w * min(micros_per_kw, approved_micros_per_kw) // _W_PER_KW
    return advance_micros, min(rise_w * micros_per_kw // _W_PER_KW - advance_micros, MAX_PAYMENT_MICROS)


def add_advances(old: UtilityAccounts, advances: Iterable[tuple[int, int, int, int]]) -> UtilityAccounts:
    """Add a site, an interval, an advance and the unpaid rest for each charge that no final run has made."""
    rows = [
        (site, interval, amount_micros, 0, 0, 0, 0, min(unpaid_micros, MAX_PAYMENT_MICROS))
        for site, interval, amount_micros, unpaid_micros in advances
        if amount_micros or unpaid_micros
    ]
    return replace(old, flows=np.vstack((old.flows, *rows)))


def check_invoice(
    accounts: UtilityAccounts, grid_sites: Collection[int], invoice: UtilityInvoice, final_interval: int
) -> Reason | None:
    """The intervals before `final_interval` are final. Each can be settled once, and in order."""
    if invoice.first_interval < accounts.invoiced_intervals.get(invoice.site, 0):
        return Reason.REPLAY
    is_recent = final_interval - MAX_UNINVOICED_INTERVAL_COUNT <= invoice.first_interval
    is_final = invoice.first_interval < invoice.end_interval <= final_interval
    return None if invoice.site in grid_sites and is_recent and is_final else Reason.OUT_OF_BOUNDS


def settle_invoice(
    old: UtilityAccounts, invoice: UtilityInvoice, is_member: Mask
) -> tuple[UtilityAccounts, Int64Array]:
    """`check_invoice` has accepted `invoice`. Also return by site its amount, which sums to 0.

    The sites of `is_member` share the result. Without any, the holder keeps what it has.
    """
    is_ended = (old.flows[:, _SITE] == invoice.site) & (old.flows[:, _INTERVAL] < invoice.end_interval)
    rows = old.flows[is_ended & (old.flows[:, _INTERVAL] >= invoice.first_interval)]
    sums = [sum(column) for column in rows.T.tolist()]
    holder_micros = sums[_ADVANCE_MICROS] - invoice.peak_charge_micros
    holder_micros += _compute_excess_micros(
        sums[_IMPORT_QWH], sums[_IMPORT_MICROS], invoice.import_wh, invoice.import_cost_micros
    )
    holder_micros += _compute_excess_micros(
        sums[_EXPORT_QWH], -sums[_EXPORT_MICROS], invoice.export_wh, -invoice.export_credit_micros
    )
    holder_micros = clip_magnitude(holder_micros, MAX_PAYMENT_MICROS)
    amounts_micros = split_amount(-holder_micros, _sum_weights(old.energy_spans, invoice, is_member))
    amounts_micros[invoice.site] -= sum_amounts(amounts_micros)
    invoiced_intervals = old.invoiced_intervals | {invoice.site: invoice.end_interval}
    return replace(old, flows=old.flows[~is_ended], invoiced_intervals=invoiced_intervals), amounts_micros


def _value_import(terms: GridTerms, power_w: int, price: int) -> tuple[int, int]:
    """Return the energy that the utility bills, and what the connection has kept of `price` for it."""
    contracted_qwh, excess_qwh = (
        compute_utility_flow_w(terms, min(power_w, 0)),
        terms.compute_excess_w(min(power_w, 0)),
    )
    value = contracted_qwh * min(terms.import_price, price) + excess_qwh * min(
        terms.import_price + terms.excess_price, price
    )
    return contracted_qwh + excess_qwh, value // QWH_PER_KWH


def _value_export(terms: GridTerms, power_w: int, price: int) -> tuple[int, int]:
    """Like `_value_import`, with what the connection has paid."""
    contracted_qwh, excess_qwh = (
        compute_utility_flow_w(terms, max(power_w, 0)),
        terms.compute_excess_w(max(power_w, 0)),
    )
    value = contracted_qwh * max(terms.export_price, price) + excess_qwh * max(
        terms.export_price - terms.excess_price, price
    )
    return contracted_qwh + excess_qwh, value // QWH_PER_KWH


def _compute_excess_micros(
    energy_qwh: int, income_micros: int, invoiced_wh: int, invoiced_micros: int
) -> int:
    """Return what `energy_qwh` has earned the holder beyond its cost, or 0 within the tolerance."""
    if not invoiced_wh:
        return 0
    # The invoice also has the holder's own flow, so it counts with its mean price.
    cost_micros = invoiced_micros * energy_qwh // (QWH_PER_WH * invoiced_wh)
    excess_micros = income_micros - cost_micros
    return excess_micros if TARIFF_TOLERANCE_DIVISOR * excess_micros > abs(cost_micros) else 0


def _sum_weights(spans: Iterable[EnergySpan], invoice: UtilityInvoice, is_member: Mask) -> Int64Array:
    """Return by site its energy in the invoice's period. Without any, the members have equal weights."""
    weights_wh = np.zeros(len(is_member), np.int64)
    for span in spans:
        count = min(span.end_interval, invoice.end_interval) - max(
            span.first_interval, invoice.first_interval
        )
        weights_wh[: len(span.weights_wh)] += (
            span.weights_wh * max(count, 0) // (span.end_interval - span.first_interval)
        )
    weights_wh *= is_member
    return weights_wh if weights_wh.any() else is_member.astype(np.int64)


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
