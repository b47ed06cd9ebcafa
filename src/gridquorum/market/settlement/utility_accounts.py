"""What the members pay a grid connection for the utility's peak charge, and what its invoice changes.

The holder only declares its tariff and its peak charge. So a final run pays a new monthly peak as an
*advance*: at the rate that the district has approved, and beyond that only from the holder's later rent. The
charge has raised the price, and a false tariff could keep that rent anyway.

Where the owners record the utility's invoice, its peak charge replaces the advances of its period. The holder
also returns what its trades have earned it beyond the invoiced price, since that was congestion rent.
The members share both by their energy.
"""

from collections.abc import Iterable
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM, clip_magnitude
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR, GridTerms
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.residuals import get_band_ppm
from gridquorum.market.settlement.amounts import compute_values, split_amount, sum_amounts
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.peak_charges import (
    MAX_MONTH_COUNT,
    MAX_MONTH_INTERVAL_COUNT,
    MonthPeak,
    open_month,
    record_import,
)
from gridquorum.market.settlement.rent import compute_rent_micros, compute_utility_flow_w
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payments import MAX_PAYMENT_MICROS, UtilityInvoice
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, QWH_PER_KWH, QWH_PER_WH, Int64Array

# For this long after an interval, an invoice can still settle it.
MAX_UNINVOICED_INTERVAL_COUNT: Final = MAX_MONTH_COUNT * MAX_MONTH_INTERVAL_COUNT
# Above this many sites, the members' energy is kept for several days together.
MAX_DAILY_WEIGHT_COUNT: Final = 4_000
# An invoice may have this fraction more energy than the ledger knows of, since its meter is another.
# That energy may have earned at most the same fraction of the invoice.
ENERGY_TOLERANCE_DIVISOR: Final = 32
# The columns of an interval: its advance, and the part of its declared charge that no advance has paid yet.
# A `_Flow` for its import follows, one for its export, and what the rent adds to the price of its net draw.
_SITE, _INTERVAL, _ADVANCE_MICROS, _UNPAID_MICROS = range(4)
_IMPORT, _EXPORT = slice(4, 9), slice(9, 14)
_RENT_PRICE: Final = _EXPORT.stop
_W_PER_KW: Final = 1000


class _Flow(NamedTuple):
    """One direction of the connection. An income is what the holder has kept after the rent."""

    # What the district has exchanged with the utility, by the holder's declaration.
    utility_qwh: int
    utility_income_micros: int
    # What it has exchanged with the holder's own devices.
    own_qwh: int
    own_income_micros: int
    # What those devices have exchanged with the utility.
    private_qwh: int


_NO_FLOW: Final = _Flow(0, 0, 0, 0, 0)


class EnergySpan(Record, frozen=True):
    first_interval: int
    end_interval: int
    # By site that had joined by then: its weight in the pools.
    weights_wh: Int64Array
    # The part of that in the heat market. None for days that rules 4 have made final.
    heat_weights_wh: Int64Array | None = None


class UtilityAccounts(Record, frozen=True):
    # Of the final intervals that no invoice has settled, and of the late energy in them.
    flows: Int64Array = field(default_factory=lambda: np.zeros((0, _RENT_PRICE + 1), np.int64))
    # By a month's first interval.
    peaks: dict[int, MonthPeak] = field(default_factory=dict)
    # The first and the end interval of each run of invoiced intervals, in order.
    invoiced_periods: tuple[tuple[int, int], ...] = ()
    # Of the final days that an invoice can still settle, oldest first.
    energy_spans: tuple[EnergySpan, ...] = ()

    def has_flows(self, site: int) -> bool:
        """Whether an invoice can still charge `site` for a final interval."""
        return bool((self.flows[:, _SITE] == site).any())


def record_imports(
    network: MeterNetwork,
    old: UtilityAccounts,
    interval: int,
    terms: IntervalTerms,
    energy: Series,
    rounding_wh: Int64Array,
    rents_micros: Int64Array,
) -> tuple[UtilityAccounts, Posting]:
    """Add a final interval, and return its advances.

    `energy` and `rounding_wh` are by meter and market, and `rents_micros` has each site's `rent` line,
    less what deviations have paid towards its tariff.
    """
    peaks, rows, advances_micros = dict(old.peaks), [], np.zeros(network.site_count, np.int64)
    for site, rent in terms.position.rents.items():
        if energy.quality[site, ELECTRICITY] == Quality.ABSENT:
            continue
        import_w = QWH_PER_WH * _confirm_import_wh(network, site, energy, rounding_wh)
        advances_micros[site], unpaid_micros = advance_peak_charge(
            peaks, interval, rent.terms, import_w, terms.approved_peak_micros_per_kw
        )
        power_w = QWH_PER_WH * int(energy.net_wh[site, ELECTRICITY])
        imported, exported = _value_flows(terms, site, power_w, int(rents_micros[site]))
        rent_price = _compute_rent_price(
            rent.terms, terms.position.prices_micros_per_kwh[ELECTRICITY], power_w
        )
        rows.append((site, interval, advances_micros[site], unpaid_micros, *imported, *exported, rent_price))
    is_kept = old.flows[:, _INTERVAL] > interval - MAX_UNINVOICED_INTERVAL_COUNT
    flows, peaks = np.vstack((old.flows[is_kept], *rows)), dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])
    return replace(old, flows=flows, peaks=peaks), Posting(LineKind.PEAK_CHARGE, None, -advances_micros)


def charge_late_rents(
    network: MeterNetwork, accounts: UtilityAccounts, interval: int, late_wh: Int64Array, counts: Int64Array
) -> Posting:
    """Return the congestion rent in the holders' late electricity, at the mean rate of its intervals.

    The arrays are by meter. `counts` has the number of those intervals, which end before `interval`.
    """
    rents_micros, flows = np.zeros(network.site_count, np.int64), accounts.flows
    for site in network.grid_sites:
        if counts[site] and site != network.shared_limit_site:
            is_late = (flows[:, _SITE] == site) & (flows[:, _INTERVAL] >= interval - counts[site])
            price = sum_amounts(flows[is_late, _RENT_PRICE]) // int(counts[site])
            rents_micros[site] = compute_values(QWH_PER_WH * late_wh[[site]], price)[0]
    return Posting(LineKind.RENT, ELECTRICITY, rents_micros)


def record_late_flows(
    network: MeterNetwork, old: UtilityAccounts, interval: int, late_wh: Int64Array, late_micros: Int64Array
) -> UtilityAccounts:
    """Add the holders' late electricity, and its lines after the rent, from the days before `interval`.

    The arrays are by site. An estimate has covered a holder's own devices first, so this is the utility's.
    """
    if not any(start < interval <= end for start, end in old.invoiced_periods):
        interval -= 1
    rows = []
    for site in network.grid_sites:
        if late_wh[site] and site != network.shared_limit_site:
            totals = old.flows[old.flows[:, _SITE] == site][-HORIZON:].sum(0)
            is_export = _Flow(*totals[_EXPORT]).utility_qwh > _Flow(*totals[_IMPORT]).utility_qwh
            energy_qwh = QWH_PER_WH * int(late_wh[site]) * (1 if is_export else -1)
            flow = _Flow(energy_qwh, clip_magnitude(-int(late_micros[site]), MAX_PAYMENT_MICROS), 0, 0, 0)
            imported, exported = (_NO_FLOW, flow) if is_export else (flow, _NO_FLOW)
            rows.append((site, interval, 0, 0, *imported, *exported, 0))
    return replace(old, flows=np.vstack((old.flows, *rows))) if rows else old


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
        padding, heat_wh = (0, len(span.weights_wh) - len(last.weights_wh)), None
        if span.heat_weights_wh is not None and last.heat_weights_wh is not None:
            heat_wh = span.heat_weights_wh + np.pad(last.heat_weights_wh, padding)
        weights_wh = span.weights_wh + np.pad(last.weights_wh, padding)
        span = EnergySpan(last.first_interval, span.end_interval, weights_wh, heat_wh)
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


def check_invoice(
    accounts: UtilityAccounts, holder_intervals: range, invoice: UtilityInvoice, final_interval: int
) -> Reason | None:
    """The invoice's site has held the connection in `holder_intervals`.

    The intervals before `final_interval` are final. Each can be settled once.
    """
    if any(overlaps_period(invoice, *period) for period in accounts.invoiced_periods):
        return Reason.REPLAY
    is_recent = final_interval - MAX_UNINVOICED_INTERVAL_COUNT <= invoice.first_interval
    is_final = invoice.first_interval < invoice.end_interval <= final_interval
    is_holder = overlaps_period(invoice, holder_intervals.start, holder_intervals.stop)
    return None if is_holder and is_recent and is_final else Reason.OUT_OF_BOUNDS


def overlaps_period(invoice: UtilityInvoice, first_interval: int, end_interval: int) -> bool:
    return max(first_interval, invoice.first_interval) < min(end_interval, invoice.end_interval)


def settle_invoice(
    old: UtilityAccounts, invoice: UtilityInvoice, is_member: Mask
) -> tuple[UtilityAccounts, Int64Array]:
    """`check_invoice` has accepted `invoice`. Also return by site its amount, which sums to 0.

    Every holder in its period returns its advances and its excess, and the invoice's site is paid the peak
    charge. The sites of `is_member` share the result. Without any, that site keeps it.
    """
    intervals, amounts_micros = old.flows[:, _INTERVAL], np.zeros(len(is_member), np.int64)
    is_invoiced = (invoice.first_interval <= intervals) & (intervals < invoice.end_interval)
    # The sums may exceed 64 bits.
    rows = old.flows[is_invoiced].astype(object)
    for site in sorted({invoice.site, *rows[:, _SITE]}):
        site_rows = rows[rows[:, _SITE] == site]
        amount_micros = sum(site_rows[:, _ADVANCE_MICROS]) - invoice.peak_charge_micros * (
            site == invoice.site
        )
        for columns, invoiced in (
            (_IMPORT, (invoice.import_wh, invoice.import_cost_micros)),
            (_EXPORT, (invoice.export_wh, -invoice.export_credit_micros)),
        ):
            flow, total = (_Flow(*item[:, columns].sum(0)) for item in (site_rows, rows))
            amount_micros += _compute_excess_micros(flow, total, *invoiced)
        amounts_micros[site] = clip_magnitude(amount_micros, MAX_PAYMENT_MICROS)
    weights_wh = _sum_weights(old.energy_spans, invoice, is_member)
    amounts_micros += split_amount(-sum_amounts(amounts_micros), weights_wh)
    amounts_micros[invoice.site] -= sum_amounts(amounts_micros)
    periods = merge_periods((*old.invoiced_periods, (invoice.first_interval, invoice.end_interval)))
    return replace(old, flows=old.flows[~is_invoiced], invoiced_periods=periods), amounts_micros


def merge_periods(periods: Iterable[tuple[int, int]]) -> tuple[tuple[int, int], ...]:
    """Join those that touch, and drop those that are too old for an invoice."""
    merged: list[tuple[int, int]] = []
    for start, end in sorted(periods):
        if merged and start <= merged[-1][1]:
            merged[-1] = merged[-1][0], max(merged[-1][1], end)
        else:
            merged.append((start, end))
    return tuple(item for item in merged if item[1] > merged[-1][1] - MAX_UNINVOICED_INTERVAL_COUNT)


def _compute_rent_price(terms: GridTerms, price: int, power_w: int) -> int:
    """Return what the rent adds to `price` for the utility's last kWh, if the meter shows `power_w`."""
    excess_price = terms.excess_price * (terms.compute_excess_w(power_w) > 0)
    if power_w <= 0:
        return min(terms.import_price + excess_price - price, 0)
    return max(terms.export_price - excess_price - price, 0)


def _value_flows(
    interval_terms: IntervalTerms, site: int, power_w: int, rent_micros: int
) -> tuple[_Flow, _Flow]:
    """Return the import and the export of a connection whose meter shows `power_w`."""
    position, rows = interval_terms.position, np.array([site])
    terms, price = position.rents[site].terms, position.prices_micros_per_kwh[ELECTRICITY]
    # Its trades had their own prices and tariffs. This is what they have earned beyond the last ones.
    gain_micros = int(read_rows(interval_terms.results_micros, rows)[0, 0])
    gain_micros -= int(read_rows(interval_terms.gains_micros, rows)[0, HEAT])
    gain_micros += compute_rent_micros(terms, price, power_w) - rent_micros
    supplied_qwh, drawn_qwh = max(-power_w, 0), max(power_w, 0)
    private_import_qwh, private_export_qwh = (
        max(terms.own_draw_w - drawn_qwh, 0),
        max(terms.own_supply_w - supplied_qwh, 0),
    )
    # An export's price and income are negative.
    sign, tariff_price = (1, terms.import_price) if power_w <= 0 else (-1, -terms.export_price)
    contracted_qwh, excess_qwh = compute_utility_flow_w(terms, power_w), terms.compute_excess_w(power_w)
    income = contracted_qwh * min(tariff_price, sign * price)
    income += excess_qwh * min(tariff_price + terms.excess_price, sign * price)
    own_qwh = min(abs(power_w), terms.own_supply_w if sign > 0 else terms.own_draw_w)
    own_gain_micros = (
        gain_micros * own_qwh // abs(power_w)
        if power_w
        else gain_micros * bool(private_import_qwh or private_export_qwh)
    )
    values = (
        contracted_qwh + excess_qwh,
        clip_magnitude(income // QWH_PER_KWH + gain_micros - own_gain_micros, MAX_PAYMENT_MICROS),
        own_qwh,
        clip_magnitude(own_qwh * sign * price // QWH_PER_KWH + own_gain_micros, MAX_PAYMENT_MICROS),
    )
    if sign > 0:
        return _Flow(*values, private_import_qwh), _Flow(0, 0, 0, 0, private_export_qwh)
    return _Flow(0, 0, 0, 0, private_import_qwh), _Flow(*values, private_export_qwh)


def _compute_excess_micros(flow: _Flow, total: _Flow, invoiced_wh: int, invoiced_micros: int) -> int:
    """Return what one holder's `flow` has earned beyond its cost, or 0 within the tolerance.

    `total` is of all holders. Invoiced energy that they have not declared was not that of their own devices.
    """
    if not (invoiced_qwh := QWH_PER_WH * invoiced_wh):
        return 0
    energy_qwh, income_micros = flow.utility_qwh, flow.utility_income_micros
    undeclared_qwh = invoiced_qwh - total.utility_qwh - total.private_qwh
    if (false_qwh := min(undeclared_qwh, total.own_qwh)) > 0 and (
        ENERGY_TOLERANCE_DIVISOR * undeclared_qwh > invoiced_qwh
        or ENERGY_TOLERANCE_DIVISOR * total.own_income_micros * false_qwh
        > abs(invoiced_micros) * total.own_qwh
    ):
        energy_qwh += flow.own_qwh * false_qwh // total.own_qwh
        income_micros += flow.own_income_micros * false_qwh // total.own_qwh
    # The invoice also has the holder's own flow, so it counts with its mean price.
    cost_micros = invoiced_micros * energy_qwh // invoiced_qwh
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
