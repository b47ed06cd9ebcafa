"""Feeder limits, which each round clears exactly.

In a market and interval, a zone is *congested* if its subtree would pass its limit at its parent's price. It
then has its own price, and is the *head* of a *pool*, as zone 0 always is. Any other zone is in its parent's
pool. A pool's target is its head's limit, or the district's target, less the limits of the congested zones
directly below it. In an array by zone, a pool's value stands in each of its zones.

journal/nested-feeders.md has the proof of the clearing, and the alternatives.
"""

from typing import Annotated, Final

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Indexes, Output, kernel
from gridquorum.market.core.arrays import Mask, ZoneValues
from gridquorum.market.exchange.zones import MIN_SLACK_W, Zones
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, PRICE_BITS, VECTOR_SHAPE, Int64Array

# For each level of zones.
MAX_CLEARING_ITERATION_COUNT: Final = 16
MAX_IMBALANCE_W: Final = 1 << 37


class Congestion(Struct, frozen=True):
    zones: Zones
    # By zone: 1 at the upper limit, -1 at the lower one, and 0 in its parent's pool.
    sides: Int64Array

    def sum_pool(self, values: Int64Array) -> Int64Array:
        return self._spread_pools(values, is_summed=True)

    def share_pool(self, values: Int64Array) -> Int64Array:
        """Give each pool the value of its head."""
        return self._spread_pools(values, is_summed=False)

    def _spread_pools(self, values: Int64Array, is_summed: bool) -> Int64Array:
        if not self.zones.feeders:
            return values
        tree, results = self.zones.tree, values.copy()
        by_zone = tree.order, tree.parents, tree.feeder_count, self.sides
        _spread_pools(0, MARKET_COUNT, np.arange(MARKET_COUNT), *by_zone, is_summed, results)
        return results

    def count_pool_once(self, values: Int64Array) -> Int64Array:
        """Keep a pool's value in its head only, so that a sum over the zones has it once."""
        if not self.zones.feeders:
            return values
        return np.concatenate((values[:1], values[1:] * (self.sides[1:] != 0)))

    def find_feeder_pools(self) -> Mask:
        """Return by zone whether its pool's head is a feeder."""
        is_in_feeder_pool: Mask = self.share_pool(self.sides) != 0
        return is_in_feeder_pool

    def compute_imbalances(self, flow_w: Int64Array, target_w: Int64Array) -> Int64Array:
        if not self.zones.feeders:
            return flow_w - target_w
        limit_w = np.where(self.sides > 0, self.zones.upper_w, self.zones.lower_w) * (self.sides != 0)
        imbalance_w = flow_w - limit_w
        imbalance_w[0] -= target_w
        for parent, zones in self.zones.tree.families:
            imbalance_w[parent] += limit_w[zones].sum(0)
        return self.sum_pool(imbalance_w)

    def order_prices(self, zone_prices: Int64Array) -> Int64Array:
        """A limit on draw can only raise a price above the parent's, and one on supply only lower it."""
        ordered = zone_prices.copy()
        for parent, zones in self.zones.tree.families:
            sides = self.sides[zones]
            ordered[zones] = ordered[parent] + sides * (sides * (ordered[zones] - ordered[parent])).clip(0)
        return ordered


@kernel
def _spread_pools(
    start: int,
    stop: int,
    markets: Annotated[Int64Array, Indexes("row", MARKET_COUNT)],
    order: Annotated[Int64Array, Indexes("feeder", "zone")],
    parents: Annotated[Int64Array, Indexes("zone", "zone")],
    feeder_count: int,
    sides: ZoneValues,
    is_summed: int,
    values: Annotated[Int64Array, Output(np.int64, "zone", *VECTOR_SHAPE)],
) -> None:
    """In `order`, each zone follows its parent."""
    for row in range(start, stop):
        market = markets[row]
        for index in range(feeder_count * is_summed):
            zone = order[feeder_count - 1 - index]
            for interval in range(HORIZON):
                if sides[zone, market, interval] == 0:
                    values[parents[zone], market, interval] += values[zone, market, interval]
        for index in range(feeder_count):
            zone = order[index]
            for interval in range(HORIZON):
                if sides[zone, market, interval] == 0:
                    values[zone, market, interval] = values[parents[zone], market, interval]


def find_congestion(
    zones: Zones,
    flow_w: Int64Array,
    step_w: Int64Array,
    zone_prices: Int64Array,
    target_w: Int64Array,
    max_residual_w: int = 0,
) -> Congestion:
    """Clear zones that draw `flow_w` at `zone_prices`, and `step_w` less for each unit that these rise.

    Each iteration clears every pool, and fixes the side whose limits are passed by more in total. That
    moves the pool's price so that they stay passed, which makes the result exact (Bitran and Hax, 1981).
    If the district's pool has no step, it counts as cleared within `max_residual_w`. No cost determines its
    price, so a few watts in a held row would otherwise replace that price by a congested feeder's.
    """
    congestion = Congestion(zones, np.zeros(zones.shape, np.int64))
    if not zones.feeders:
        return congestion
    flow_w = flow_w - multiply_by_total_steps(zone_prices[0] - zone_prices, step_w)
    sides = np.sign(zones.find_own_excesses(flow_w))
    first = Congestion(zones, sides * _find_highest(congestion, sides != 0))
    is_cleared = np.abs(first.compute_imbalances(flow_w, target_w)[0]) <= max_residual_w
    congestion = Congestion(zones, first.sides * (is_cleared & (first.sum_pool(step_w)[0] == 0)))
    for _ in range(MAX_CLEARING_ITERATION_COUNT * len(zones.tree.levels)):
        imbalance_w, pool_step_w = (
            congestion.compute_imbalances(flow_w, target_w),
            congestion.sum_pool(step_w),
        )
        change = (imbalance_w.clip(-MAX_IMBALANCE_W, MAX_IMBALANCE_W) << PRICE_BITS) // pool_step_w.clip(1)
        excess_w = zones.find_own_excesses(flow_w - multiply_by_total_steps(change, step_w), congestion.sides)
        if not excess_w.any():
            return _release_redundant_limits(congestion, imbalance_w, pool_step_w)
        sides = np.where(congestion.sum_pool(excess_w) < 0, -1, 1)
        congestion = Congestion(
            zones, congestion.sides + sides * _find_highest(congestion, sides * excess_w > 0)
        )
    return congestion


def _find_highest(congestion: Congestion, is_passed: Mask) -> Mask:
    """Omit the limits below a passed one of the same pool, whose price could relieve them."""
    is_covered = np.zeros_like(is_passed)
    for parent, zones in congestion.zones.tree.families[1:]:
        is_covered[zones] = (is_covered[parent] | is_passed[parent]) & (congestion.sides[zones] == 0)
    return is_passed & ~is_covered


def _release_redundant_limits(
    congestion: Congestion, imbalance_w: Int64Array, step_w: Int64Array
) -> Congestion:
    """Join a pool without a step to its parent's if the limits below it keep its own: no cost prices it."""
    tree, sides = congestion.zones.tree, congestion.sides
    if len(tree.levels) == 1:
        return congestion
    is_redundant = (step_w == 0) & (sides * imbalance_w <= MIN_SLACK_W)
    return Congestion(
        congestion.zones, sides * ~(is_redundant & (tree.accumulate_subtrees(np.abs(sides)) > 1))
    )


def multiply_by_total_steps(prices: Int64Array, step_w: Int64Array) -> Int64Array:
    """Return the power in W. It saturates at twice MAX_IMBALANCE_W."""
    limit = (MAX_IMBALANCE_W << PRICE_BITS + 1) // np.maximum(step_w, 1)
    power_w: Int64Array = np.minimum(np.maximum(prices, -limit), limit) * step_w >> PRICE_BITS
    return power_w
