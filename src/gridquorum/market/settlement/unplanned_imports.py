"""What deviations pay if they make the grid connection import while the price is below its tariff.

A deviation is traded at the plan's last price, which is the export price while the plan exports. The sites
that have drawn beyond their rows cover the rest of the tariff, or a low forecast would be the cheapest.
"""

import numpy as np

from gridquorum.market.core.postings import Posting
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.interval_terms import IntervalTerms
from gridquorum.market.settlement.rent import compute_utility_flow_w
from gridquorum.market.settlement.unused_relief import cover_losses
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.units import ELECTRICITY, QWH_PER_KWH, Int64Array


def charge_unplanned_imports(
    network: MeterNetwork, terms: IntervalTerms, row_w: Int64Array, metered_w: Int64Array
) -> list[Posting]:
    """`row_w` and `metered_w` are by site and market."""
    postings = []
    for site, rent in terms.position.rents.items():
        # Whatever import price the holder declares, a site pays no more than the price cap.
        tariff = min(rent.terms.import_price, terms.overrun_price_micros_per_kwh)
        margin = tariff - terms.position.prices_micros_per_kwh[ELECTRICITY]
        scheduled_w, imported_w = (
            compute_utility_flow_w(rent.terms, min(int(item[site, ELECTRICITY]), 0))
            for item in (row_w, metered_w)
        )
        is_loss = imported_w > scheduled_w and TARIFF_TOLERANCE_DIVISOR * margin > abs(tariff)
        if is_loss and site != network.shared_limit_site:
            loss_micros = (imported_w - scheduled_w) * margin // QWH_PER_KWH
            limits_micros = compute_values((metered_w - row_w)[:, ELECTRICITY] * network.is_member, margin)
            amounts_micros = cover_losses(loss_micros * (np.arange(len(row_w)) == site), limits_micros)
            postings.append(Posting(LineKind.FEEDER_SHORTFALL, ELECTRICITY, amounts_micros))
    return postings
