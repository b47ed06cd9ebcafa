"""What a site pays if a correction has bought relief for its projected draw, and that draw has ended.

The grid connection then imports less than it has sold, or even exports the relief, at a price that the
correction has raised above its tariff. The sites whose projections were too high cover that loss.
"""

import numpy as np

from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.ranges import Redispatch
from gridquorum.market.settlement.amounts import compute_values, scale_amounts, split_amount, sum_amounts
from gridquorum.market.settlement.deviations import Terms
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.settlement.rent import compute_utility_flow_w
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, QWH_PER_KWH, Int64Array


def charge_unused_relief(
    terms: IntervalTerms, site_terms: Terms, metered_w: Int64Array, deficits_micros: Int64Array
) -> Posting:
    """`deficits_micros` is by site: a grid connection's negative rent that missed rows do not cover."""
    rows_w, deviations = np.zeros_like(metered_w), terms.projected_deviations
    rows_w[[item.site for item in deviations], ELECTRICITY] = [item.corrected_row_w for item in deviations]
    redispatch = Redispatch(rows_w, 0 * rows_w, {item.site: item.projected_w for item in deviations})
    untraded_w = redispatch.compute_unused_relief(site_terms.row_w, metered_w)
    # Relief that its site has not bought forfeits the premium that it would as a missed row.
    adder = terms.plan.parameters.deviation_adder_micros_per_kwh
    premiums = compute_premiums(site_terms.prices[deficits_micros.argmax()], terms.reference_prices, adder)
    amounts_micros = cover_losses(deficits_micros, compute_values(untraded_w, premiums[ELECTRICITY]))

    traded_w = read_rows(terms.traded_deviations_w, np.arange(len(metered_w)))[:, 0]
    shortfalls_w = (site_terms.row_w - metered_w)[:, ELECTRICITY]
    unused_w = untraded_w.clip(0) + shortfalls_w.clip(0, traded_w)
    for site, rent in terms.position.rents.items():
        scheduled_w, exported_w = (
            compute_utility_flow_w(rent.terms, max(int(item[site, ELECTRICITY]), 0))
            for item in (site_terms.row_w, metered_w)
        )
        # Whatever export price the holder declares, a site pays no more than if it had drawn that energy.
        price = max(terms.position.prices_micros_per_kwh[ELECTRICITY] - max(rent.terms.export_price, 0), 0)
        loss_micros = max(exported_w - scheduled_w, 0) * price // QWH_PER_KWH
        is_holder = np.arange(len(metered_w)) == site
        amounts_micros += cover_losses(loss_micros * is_holder, compute_values(unused_w, price))
    return Posting(LineKind.FEEDER_SHORTFALL, ELECTRICITY, amounts_micros)


def cover_losses(losses_micros: Int64Array, limits_micros: Int64Array) -> Int64Array:
    """Each site pays in proportion to its limit, and at most that."""
    limits_micros = limits_micros.clip(0)
    charges_micros = scale_amounts(limits_micros, sum_amounts(losses_micros), sum_amounts(limits_micros))
    return charges_micros - split_amount(sum_amounts(charges_micros), losses_micros)
