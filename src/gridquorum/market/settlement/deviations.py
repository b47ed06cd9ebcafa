"""What a deviation from a row costs: in its interval's bill, or in a later one if its readings are late."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.usage import METER, Usage
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.protocol.units import QWH_PER_WH, Int64Array


class Terms(NamedTuple):
    """By item and market; `adders` has one column. Prices are in micros per kWh."""

    row_w: Int64Array
    prices: Int64Array
    # Both are 0 without a row.
    premiums: Int64Array
    adders: Int64Array
    # A row that the ledger has cut is less than its site would bid, so power beyond it costs no adder.
    is_cut: Mask


class DeviationCosts(NamedTuple):
    energy_micros: Int64Array
    adder_micros: Int64Array
    missed_row_micros: Int64Array


def create_terms(
    position: Position, prices: Int64Array, has_row: Mask, adder: int, reference_prices: Sequence[int]
) -> Terms:
    """Return the terms by meter, as `prices` is. `has_row` is by site.

    Without `has_row` a site has promised nothing, and so pays no adder and forfeits no premium. If unused
    energy were refunded at any price, a phantom bid could set everyone's price at no cost.
    """
    padding = ((0, len(prices) - len(has_row)), (0, 0))
    is_bound = np.pad(has_row[:, None], padding)
    premiums = compute_premiums(prices, reference_prices, adder) * is_bound
    is_cut = np.zeros(prices.shape, np.bool_)
    for market, sites in enumerate(position.cut_sites):
        is_cut[list(sites), market] = True
    return Terms(np.pad(position.power_w, padding), prices, premiums, adder * is_bound, is_cut)


def compute_deviation_costs(deviation_qwh: Int64Array, terms: Terms) -> DeviationCosts:
    missed_qwh = (-deviation_qwh).clip(np.minimum(terms.row_w, 0), np.maximum(terms.row_w, 0))
    is_beyond_row = np.sign(deviation_qwh) * terms.row_w >= 0
    return DeviationCosts(
        compute_values(deviation_qwh, terms.prices),
        compute_values(np.abs(deviation_qwh) * ~(terms.is_cut & is_beyond_row), terms.adders),
        compute_values(missed_qwh, terms.premiums).clip(0),
    )


def compute_corrected_costs(corrections: estimates.Corrections) -> DeviationCosts:
    """Return by estimate what its bill would have charged with the late readings, less what was charged."""
    rows = corrections.estimates
    terms = Terms(
        rows[:, estimates.ROW_W],
        rows[:, estimates.PRICES],
        rows[:, estimates.PREMIUMS],
        rows[:, [estimates.ADDER]],
        rows[:, estimates.IS_CUT] > 0,
    )
    billed_qwh = rows[:, estimates.DEVIATION_QWH]
    corrected = compute_deviation_costs(billed_qwh + QWH_PER_WH * corrections.energy_wh, terms)
    return DeviationCosts(*np.subtract(corrected, compute_deviation_costs(billed_qwh, terms)))


def record_terms(
    usage: Usage,
    interval: int,
    deliveries: IntervalEnergy,
    terms: Terms,
    district_price: int,
    silent_premiums_micros: Int64Array,
    gap_premiums_micros: Int64Array,
) -> Usage:
    """Keep the terms of the bills of `interval` with its estimates. The arrays are by meter."""
    table, rows = usage.estimates.copy(), estimates.find_newest_rows(usage.estimates, interval)
    meters = table[rows, METER]
    for columns, values in (
        (estimates.DEVIATION_QWH, QWH_PER_WH * deliveries.net_wh - terms.row_w),
        (estimates.ROW_W, terms.row_w),
        (estimates.PRICES, terms.prices),
        (estimates.PREMIUMS, terms.premiums),
        (estimates.ADDER, terms.adders[:, 0]),
        (estimates.IS_CUT, terms.is_cut),
        (estimates.SILENT_PREMIUM, silent_premiums_micros),
        (estimates.GAP_PREMIUM, gap_premiums_micros),
    ):
        table[rows, columns] = values[meters]
    table[rows, estimates.DISTRICT_PRICE] = district_price
    return replace(usage, estimates=table)
