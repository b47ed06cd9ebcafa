"""What deviations pay if the plan's price does not cover the tariff of the flow that they cause.

A deviation is traded at the plan's last price, which is the export price while the plan exports. If the grid
connection then has to import, the sites beyond their rows cover the rest of its tariff, or a low forecast
would be the cheapest. The same holds for an unplanned export, and the sites below their rows.
"""

from itertools import product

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


def charge_unplanned_flows(
    network: MeterNetwork,
    terms: IntervalTerms,
    row_w: Int64Array,
    metered_w: Int64Array,
    paid_micros: Int64Array,
) -> list[Posting]:
    """The arrays are by site, of electricity. `paid_micros` is for missed rows and unused relief."""
    postings, price = [], terms.position.prices_micros_per_kwh[ELECTRICITY]
    # The sign is that of the members' deviations, so 1 is an import.
    for (site, rent), sign in product(terms.position.rents.items(), (1, -1)):
        # Whatever the holder declares, an import costs at most the price cap, and an export nothing.
        import_price = min(rent.terms.import_price, terms.overrun_price_micros_per_kwh)
        tariff = import_price if sign > 0 else max(rent.terms.export_price, 0)
        scheduled_w, flow_w = (
            compute_utility_flow_w(rent.terms, -sign * max(-sign * int(item[site]), 0))
            for item in (row_w, metered_w)
        )
        margin = sign * (tariff - price)
        is_loss = flow_w > scheduled_w and TARIFF_TOLERANCE_DIVISOR * margin > abs(tariff)
        if is_loss and site != network.shared_limit_site:
            loss_micros = max((flow_w - scheduled_w) * margin // QWH_PER_KWH + int(paid_micros[site]), 0)
            limits_micros = compute_values(sign * (metered_w - row_w), margin) - paid_micros
            is_holder = np.arange(len(row_w)) == site
            amounts_micros = cover_losses(loss_micros * is_holder, limits_micros * network.is_member)
            postings.append(Posting(LineKind.FEEDER_SHORTFALL, ELECTRICITY, amounts_micros))
    return postings
