"""Caps a plan's prices at the band of its relaxed prices; see `core/price_bands.py`.

A supplier could otherwise bid low while it is relaxed, so that its rivals stay off, and then name its price.

1. The band includes that of the usual prices. Buyers could otherwise narrow it by hiding their demand.
   It also reaches the utility's tariff, which is no member's price.
2. It includes every price at which the interval has been traded. A site could otherwise sell at a high price,
   narrow the band, and buy back at the cap what the others then supply at a loss.
3. A relaxed price is void where every switching site would gain from its cap, and the plan's own replaces it.
   One buyer could otherwise cap the prices of a district without any switchable device.
4. A feeder's premium only shrinks, so a feeder that is not congested keeps its parent's price.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.price_bands import compute_band
from gridquorum.market.core.schedule import Plan, PricedT
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR, get_import_prices
from gridquorum.market.settlement.prices import get_usual_prices
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_BITS, Int64Array


def cap_prices(topology: Topology, settlement: Settlement, plan: Plan) -> Plan:
    """Return `plan` with the prices to publish. Without a relaxation, those are its own."""
    if (relaxation := plan.relaxation) is None:
        return plan
    tree, usual_prices = topology.tree, relaxation.usual_prices
    if usual_prices is None:
        intervals, parameters = (
            range(plan.first_interval, plan.first_interval + HORIZON),
            topology.members.parameters,
        )
        usual_micros = [get_usual_prices(parameters, settlement.price_history, item) for item in intervals]
        usual_prices = _convert_micros(np.column_stack(usual_micros))
        relaxation = replace(relaxation, usual_prices=usual_prices)
    prices = tree.get_node_prices(plan.prices, plan.premiums)
    relaxed_prices = tree.get_node_prices(relaxation.prices, relaxation.premiums)
    band = compute_band(relaxed_prices, usual_prices)
    if (prices.clip(*band) == prices).all():
        return replace(plan, relaxation=relaxation)
    band[1, :, ELECTRICITY] = band[1, :, ELECTRICITY].clip(_compute_tariff_prices(topology, settlement, plan))
    capped = prices.clip(*_include_traded_prices(tree, settlement, plan.first_interval, band))
    is_void = _find_void_caps(topology, settlement, plan, list(relaxation.sites), np.sign(prices - capped))
    capped = np.where(is_void, prices, capped)
    for nodes in tree.levels:
        premiums, parent_prices = prices[nodes] - prices[tree.parents[nodes]], capped[tree.parents[nodes]]
        capped[nodes] = capped[nodes].clip(
            parent_prices + premiums.clip(max=0), parent_prices + premiums.clip(0)
        )
    relaxation = _replace_prices(tree, relaxation, np.where(is_void, prices, relaxed_prices))
    return replace(_replace_prices(tree, plan, capped), relaxation=relaxation)


def _compute_tariff_prices(topology: Topology, settlement: Settlement, plan: Plan) -> Int64Array:
    tariffs = [
        item for site, item in settlement.tariffs.items() if site not in topology.members.final_intervals
    ]
    intervals = range(plan.first_interval, plan.first_interval + HORIZON)
    prices = get_import_prices(tariffs, intervals, plan.power_w[:, ELECTRICITY])
    return _convert_micros(prices + prices // TARIFF_TOLERANCE_DIVISOR)


def _include_traded_prices(
    tree: FeederTree, settlement: Settlement, first_interval: int, band: Int64Array
) -> Int64Array:
    """Apply rule 2. `band` has the lowest and the highest prices, each by node."""
    limits = band.copy()
    for column in range(HORIZON):
        if (position := settlement.positions.get(first_interval + column)) is not None:
            _, lowest, highest = _convert_micros(position.get_node_prices(tree))
            limits[0, ..., column] = np.minimum(limits[0, ..., column], lowest)
            limits[1, ..., column] = np.maximum(limits[1, ..., column], highest)
    return limits


def _find_void_caps(
    topology: Topology, settlement: Settlement, plan: Plan, sites: list[int], signs: Int64Array
) -> Mask:
    """Apply rule 3. `signs` is by node: 1 where a cap lowers the price, and -1 where it raises it."""
    bought_w = plan.power_w[sites].astype(np.int64)
    for column in range(HORIZON):
        position = settlement.positions.get(plan.first_interval + column)
        if position is not None and position.final is not None:
            bought_w[..., column] -= position.final.power_w[sites]
    is_unconnected = ~topology.connections_w[sites].any(2, keepdims=True)
    is_bought, is_sold = (((bought_w * sign > 0) | is_unconnected).all(0) for sign in (1, -1))
    return np.asarray(((signs > 0) & is_bought) | ((signs < 0) & is_sold))


def _replace_prices(tree: FeederTree, record: PricedT, node_prices: Int64Array) -> PricedT:
    return replace(record, prices=node_prices[ROOT], premiums=tree.list_premiums(node_prices))


def _convert_micros(micros_per_kwh: Int64Array) -> Int64Array:
    return np.asarray((micros_per_kwh << PRICE_BITS) // MICROS_PER_CURRENCY)
