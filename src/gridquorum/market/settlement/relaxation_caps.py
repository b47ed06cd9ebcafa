"""Caps a plan's prices at the band of its relaxed prices; see `core/price_bands.py`.

A supplier could otherwise bid low while it is relaxed, so that its rivals stay off, and then name its price.

1. The band includes that of the usual prices. Buyers could otherwise narrow it by hiding their demand.
   It also reaches the utility's tariff, which is no member's price.
2. It includes every price at which the interval has been traded. A site could otherwise sell at a high price,
   narrow the band, and buy back at the cap what the others then supply at a loss.
3. A cap is void where the switching sites buy more beyond their relaxed vectors than they sell in all. A
   buyer could otherwise hide its demand, and get scarce power at the cap. Switching sites that void a cap
   together buy more at the high price than they sell.
4. A feeder's premium only shrinks, so a feeder that is not congested keeps its parent's price.
5. A correction has no time to relax, so the relaxed prices say nothing about its own interval.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.price_bands import compute_band
from gridquorum.market.core.schedule import Plan, Relaxation
from gridquorum.market.core.tariffs import TARIFF_TOLERANCE_DIVISOR, get_import_prices
from gridquorum.market.settlement.prices import get_usual_prices
from gridquorum.market.settlement.settlement import Settlement
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.units import ELECTRICITY, HORIZON, PRICE_BITS, VECTOR_SHAPE, Int64Array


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
    is_void = _find_void_caps(topology, settlement, plan, relaxation, np.sign(prices - capped))
    is_void[..., 0] |= plan.correction is not None
    capped = np.where(is_void, prices, capped)
    for nodes in tree.levels:
        premiums, parent_prices = prices[nodes] - prices[tree.parents[nodes]], capped[tree.parents[nodes]]
        capped[nodes] = capped[nodes].clip(
            parent_prices + premiums.clip(max=0), parent_prices + premiums.clip(0)
        )
    return replace(plan, prices=capped[ROOT], premiums=tree.list_premiums(capped), relaxation=relaxation)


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
    topology: Topology, settlement: Settlement, plan: Plan, relaxation: Relaxation, signs: Int64Array
) -> Mask:
    """Apply rule 3. `signs` is by node: 1 where a cap lowers the price, and -1 where it raises it."""
    sites = list(relaxation.sites)
    power_w, traded_w = plan.power_w[sites], np.zeros((len(sites), *VECTOR_SHAPE), np.int64)
    for column in range(HORIZON):
        position = settlement.positions.get(plan.first_interval + column)
        if position is not None and position.final is not None:
            traded_w[..., column] = position.final.power_w[sites]
    relaxed_w = np.stack([relaxation.power_w.get(*item) for item in zip(sites, traded_w, strict=True)])
    is_void = np.zeros(signs.shape, np.bool_)
    for sign in (1, -1):
        bought_w, added_w = sign * (power_w - traded_w), sign * (power_w - relaxed_w)
        net_w = (np.minimum(bought_w, added_w).clip(0) + bought_w.clip(max=0)).sum(0)
        is_void |= (signs == sign) & (net_w > topology.members.parameters.balance_tolerance_w)
    return is_void


def _convert_micros(micros_per_kwh: Int64Array) -> Int64Array:
    return np.asarray((micros_per_kwh << PRICE_BITS) // MICROS_PER_CURRENCY)
