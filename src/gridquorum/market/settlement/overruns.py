"""What keeps deviations from being a way around a shared limit. Amounts are in micros.

While the limit does not bind, its price is 0, and a deviation is free. Corrections price most of those that
would pass the limit, but not a late one, nor one that no other site can relieve. And no second meter shows
when a site without readings has drawn its energy.
"""

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.final_bills import Overrun, Quality
from gridquorum.protocol.units import Int64Array


def find_overrun(
    interval: int, terms: GridTerms, price: int, max_price: int, flow_w: int, deviations_w: Int64Array
) -> Overrun | None:
    """Return how the members' `flow_w` has passed the limit. `deviations_w` is by site with a row.

    The excess costs `max_price`, which no bid could have exceeded. The deviations in its direction share
    what that adds to their `price`.
    """
    if not (excess_w := flow_w - min(max(flow_w, -terms.max_export_w), terms.max_import_w)):
        return None
    sign = 1 if excess_w > 0 else -1
    total_w, surcharge = int((sign * deviations_w).clip(0).sum()), max(max_price - sign * price, 0)
    return Overrun(interval, excess_w, sign * (surcharge * min(abs(excess_w), total_w) // max(total_w, 1)))


def charge_overruns(deviations_w: Int64Array, prices: Int64Array | int) -> Int64Array:
    """`prices` are those of `Overrun`."""
    return compute_values(deviations_w, prices).clip(0)


def find_unmetered_sites(qualities: Int64Array, nodes: Int64Array) -> Mask:
    """Return where no meter shows a site's electricity. A feeder's check meter shows that of its sites."""
    return np.asarray(np.isin(qualities, (Quality.INTERPOLATED, Quality.ESTIMATED)) & (nodes == ROOT))


def find_unbilled_joiners(has_joined: Mask, is_lost: Mask, rows_w: Int64Array) -> Mask:
    """A joiner is billed from its first reading on, unless it trades before. `is_lost` is as in Series."""
    return np.asarray(has_joined & is_lost & (rows_w == 0))


def charge_unmetered_room(
    connections_w: Int64Array, billed_w: Int64Array, prices: Int64Array | int
) -> Int64Array:
    """Return the congestion price of all that a site may have used beyond `billed_w`.

    `connections_w` ends with the supply limit and the draw limit.
    """
    bound_w = np.where(np.greater(prices, 0), connections_w[..., 1], -connections_w[..., 0])
    return compute_values(bound_w - billed_w, prices).clip(0)
