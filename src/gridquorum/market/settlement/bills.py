"""The lines that `audit/statement` recomputes."""

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.deliveries import IntervalEnergy
from gridquorum.market.settlement.deviations import (
    Terms,
    compute_corrected_costs,
    compute_deviation_costs,
)
from gridquorum.market.settlement.positions import Position
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import MARKET_COUNT, QWH_PER_WH, Int64Array

LineKey = tuple[LineKind, int | None]


def compute_energy_lines(position: Position, terms: Terms, deliveries: IntervalEnergy) -> list[Posting]:
    """Return the lines that follow from a site's own trades and meter."""
    traded_micros, corrections = position.traded_micros, deliveries.corrections
    costs = compute_deviation_costs(QWH_PER_WH * deliveries.net_wh - terms.row_w, terms)
    corrected = compute_corrected_costs(corrections)
    correction_micros, adder_micros = (
        corrections.sum_meters(item, len(deliveries.net_wh))
        for item in (corrected.energy_micros + corrected.missed_row_micros, corrected.adder_micros)
    )
    amounts = {
        LineKind.TRADE: traded_micros,
        LineKind.DEVIATION: costs.energy_micros,
        LineKind.DEVIATION_ADDER: costs.adder_micros + adder_micros,
        LineKind.CORRECTION: correction_micros,
        LineKind.MISSED_ROW: costs.missed_row_micros,
    }
    sites = slice(len(traded_micros))
    return [
        Posting(kind, market, item[sites, market])
        for market in range(MARKET_COUNT)
        for kind, item in amounts.items()
    ]


def compute_weights(gross_wh: Int64Array, market: int | None) -> Int64Array:
    """Return the energy by which sites share an amount: at least 1, so that sites without any can."""
    return np.maximum(QWH_PER_WH * (gross_wh.sum(1) if market is None else gross_wh[:, market]), 1)
