"""Caps a plan's prices at the band of its relaxed prices; see `core/price_bands.py`.

A supplier could otherwise bid low while it is relaxed, so that its rivals stay off, and then name its price.

1. The band includes that of the usual prices. Buyers could otherwise narrow it by hiding their demand.
2. It includes every price at which the interval has been traded. A site could otherwise sell at a high price,
   narrow the band, and buy back at the cap what the others then supply at a loss.
3. A feeder's premium only shrinks, so a feeder that is not congested keeps its parent's price.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.price_bands import compute_band
from gridquorum.market.core.schedule import Plan
from gridquorum.market.settlement.prices import get_usual_prices
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.topology.feeder_tree import ROOT, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import HORIZON, PRICE_BITS, Int64Array


def cap_prices(topology: Topology, settlement: Settlement, plan: Plan) -> Plan:
    """Return `plan` with the prices to publish. Without a relaxation, those are its own."""
    if (relaxation := plan.relaxation) is None:
        return plan
    tree = topology.tree
    prices = tree.get_node_prices(plan.prices, plan.premiums)
    relaxed_prices = tree.get_node_prices(relaxation.prices, relaxation.premiums)
    if (prices.clip(*compute_band(relaxed_prices)) == prices).all():
        return plan
    capped = prices.clip(*_compute_limits(topology, settlement, plan.first_interval, relaxed_prices))
    premiums = []
    for feeder, premium in plan.premiums:
        difference = capped[get_node(feeder)] - capped[tree.parents[get_node(feeder)]]
        premiums.append((feeder, difference.clip(premium.clip(max=0), premium.clip(0))))
    return replace(plan, prices=capped[ROOT], premiums=tuple(item for item in premiums if item[1].any()))


def _compute_limits(
    topology: Topology, settlement: Settlement, first_interval: int, relaxed_prices: Int64Array
) -> Int64Array:
    """Apply rules 1 and 2. Return the lowest and the highest prices, each by node, market and interval."""
    intervals, parameters = range(first_interval, first_interval + HORIZON), topology.members.parameters
    usual_micros = [get_usual_prices(parameters, settlement.price_history, item) for item in intervals]
    limits = compute_band(relaxed_prices, _convert_micros(np.array(usual_micros, np.int64).T))
    for column, interval in enumerate(intervals):
        if (position := settlement.positions.get(interval)) is not None:
            _, lowest, highest = _convert_micros(position.get_node_prices(topology.tree))
            limits[0, ..., column] = np.minimum(limits[0, ..., column], lowest)
            limits[1, ..., column] = np.maximum(limits[1, ..., column], highest)
    return limits


def _convert_micros(micros_per_kwh: Int64Array) -> Int64Array:
    return np.asarray((micros_per_kwh << PRICE_BITS) // MICROS_PER_CURRENCY)
