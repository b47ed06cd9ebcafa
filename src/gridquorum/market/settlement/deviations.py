"""What a deviation from a row costs."""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.protocol.units import ELECTRICITY, Int64Array


class Terms(NamedTuple):
    """By item and market. Prices are in micros per kWh."""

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
    position: Position,
    prices: Int64Array,
    has_row: Mask,
    adder: int,
    reference_prices: Sequence[int],
    has_shared_limit: bool = False,
) -> Terms:
    """Return the terms by meter, as `prices` is. `has_row` is by site.

    Without `has_row` a site has promised nothing, and so pays no adder and forfeits no premium. If unused
    energy were refunded at any price, a phantom bid could set everyone's price at no cost.
    Behind a shared limit no fee exceeds the congestion price, since a deviation harms nobody without one.
    """
    padding = ((0, len(prices) - len(has_row)), (0, 0))
    is_bound = np.pad(has_row[:, None], padding)
    premiums = compute_premiums(prices, reference_prices, adder) * is_bound
    is_cut = np.zeros(prices.shape, np.bool_)
    for market, sites in enumerate(position.cut_sites):
        is_cut[list(sites), market] = True
    adders = np.full(prices.shape, adder) * is_bound
    if has_shared_limit:
        adders[:, ELECTRICITY] = np.minimum(adders, np.abs(prices))[:, ELECTRICITY]
    return Terms(np.pad(position.power_w, padding), prices, premiums, adders, is_cut)


def compute_deviation_costs(deviation_qwh: Int64Array, terms: Terms) -> DeviationCosts:
    missed_qwh = (-deviation_qwh).clip(np.minimum(terms.row_w, 0), np.maximum(terms.row_w, 0))
    is_beyond_row = np.sign(deviation_qwh) * terms.row_w >= 0
    return DeviationCosts(
        compute_values(deviation_qwh, terms.prices),
        compute_values(np.abs(deviation_qwh) * ~(terms.is_cut & is_beyond_row), terms.adders),
        compute_values(missed_qwh, terms.premiums).clip(0),
    )
