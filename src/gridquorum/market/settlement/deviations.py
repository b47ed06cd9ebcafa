"""What a deviation from a row costs: in its interval's bill, or in a later one if its readings are late."""

from collections.abc import Iterator
from typing import NamedTuple

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.metering import estimates
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.metering.usage import METER, START_MS, Usage
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import RentPayment, compute_rent_micros
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, QWH_PER_WH, Int64Array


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


def compute_corrected_rents(corrections: estimates.Corrections, site_count: int) -> Int64Array:
    """Return by site how late readings change the congestion rent that a grid connection has paid."""
    changes_micros = np.zeros(site_count, np.int64)
    for payment in iterate_corrected_rents(corrections):
        changes_micros[payment.site] += payment.amount_micros
    return changes_micros


def iterate_corrected_rents(corrections: estimates.Corrections) -> Iterator[RentPayment]:
    has_rent = corrections.estimates[:, estimates.RENT].any(1)
    for row, energy_wh in zip(corrections.estimates[has_rent], corrections.energy_wh[has_rent], strict=True):
        other_micros, *terms = row[estimates.RENT].tolist()
        billed_w = int((row[estimates.ROW_W] + row[estimates.DEVIATION_QWH])[ELECTRICITY])
        old, new = (
            max(
                other_micros
                + compute_rent_micros(GridTerms(*terms), int(row[estimates.DISTRICT_PRICE]), power_w),
                0,
            )
            for power_w in (billed_w, billed_w + QWH_PER_WH * int(energy_wh[ELECTRICITY]))
        )
        yield RentPayment(int(row[METER]), int(row[START_MS]) // INTERVAL_MS, GridTerms(*terms), new - old)


def record_rents(usage: Usage, interval: int, position: Position) -> Usage:
    """Keep the grid connections' rents of `interval` with its estimates."""
    table, price = usage.estimates.copy(), position.prices_micros_per_kwh[ELECTRICITY]
    is_newest = estimates.find_newest_rows(table, interval)
    for site, rent in position.rents.items():
        row_micros = compute_rent_micros(rent.terms, price, int(position.power_w[site, ELECTRICITY]))
        table[is_newest & (table[:, METER] == site), estimates.RENT] = (
            rent.amount_micros - row_micros,
            *astuple(rent.terms),
        )
    return replace(usage, estimates=table)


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
