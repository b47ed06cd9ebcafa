"""A *repair* is a local search for on/off decisions with which the sites can balance.

Prices do not tell a site how much the others can take over, and with few large units that decides. So:

1. Two *probes*, which are rounds at a high price and at its negative, show each site's least draw and least
   supply. Their sums give the *excess* over each limit that no output of the present decisions can remove.
2. The switching sites take turns. One gets the limits that the others leave it, and a price for passing them.
   It chooses its patterns again, and is probed.
3. Those prices start low, so that the cheapest change comes first. Each turn raises them where an excess
   remains, so they soon force a site to move the excess to where another one can remove it.
4. A repair ends without an excess. Its first probes are at the edge of the price band. Once the excess prices
   could have reached the scarce ones, no cheaper plan is in sight, and the probes move to an extreme price.
   A repair of feasible decisions ends there instead.
5. The probes treat markets and intervals as independent, and so can miss an excess. If they show none after a
   scarce stage, that stage's own excess counts from then on, wherever the same decisions return.

Arrays by *side* have the draw, and then the supply.
"""

from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.encoding import encode_vector64
from gridquorum.protocol.stages import RepairTerms
from gridquorum.protocol.units import MARKET_COUNT, PRICE_SCALE, VECTOR_SHAPE, Int64Array

SIDE_SIGNS: Final = np.array([1, -1])[:, None, None, None]
FIRST_EXCESS_PRICE: Final = PRICE_SCALE // 10
# What a turn multiplies a price by: while the probes are within the band, and afterwards.
GROWTH_HALVES: Final = (3, 4)
# Beyond this, all excess prices are scaled down.
MAX_EXCESS_PRICE: Final = 1024 * PRICE_SCALE
# With more switching sites than this, several share a turn.
MAX_GROUP_COUNT: Final = 8
# A probe's price is up to this fraction higher where the excess price is, so that stores help there.
PROBE_SLOPE_DIVISOR: Final = 4


class MissedExcess(Struct, frozen=True):
    # By side: the sum of the switching sites' answers to the probes, which identifies their decisions.
    total_w: Int64Array
    # By side and node: what to add to the probes' excess.
    added_w: Int64Array


class Repair(Struct, frozen=True):
    """It resumes if the stage after it is infeasible."""

    # From the widest down.
    sites: tuple[int, ...]
    # By node, and positive: the edge of the band.
    band_prices: Int64Array
    extreme_price: int
    # The turns within the band, and in all.
    band_turn_count: int
    max_turn_count: int
    # By side and site: its latest answer to that probe, signed like the side.
    least_w: Int64Array
    # By side.
    excess_prices: Int64Array
    # By side and node: the scarce stage's excess where its price was scarce. None after the first probes.
    scarce_w: Int64Array | None
    missed_excesses: tuple[MissedExcess, ...] = ()
    # The turns that have begun, and the side that is being probed.
    turn_count: int = 0
    side: int = 0
    # By site whose turn it is: the limits of its `RepairTerms`. Empty while the probes are for all sites.
    limits_w: dict[int, Int64Array] = {}
    is_extreme: bool = False
    # Whether the scarce stage had not failed, and had no price beyond the cap.
    was_feasible: bool = False

    def probe_extremes(self, scarce_w: Int64Array | None = None) -> "Repair":
        return replace(self, scarce_w=scarce_w, side=0, limits_w={}, is_extreme=True)

    def compute_probe_prices(self) -> Int64Array:
        """Return those of the present side, by node."""
        prices = np.full_like(self.band_prices, self.extreme_price) if self.is_extreme else self.band_prices
        slopes = (
            PRICE_SCALE * self.excess_prices[self.side] // self.excess_prices.max() // PROBE_SLOPE_DIVISOR
        )
        return np.asarray((1 - 2 * self.side) * (prices + prices * slopes // PRICE_SCALE))

    def create_terms(self, site: int, prices: Int64Array) -> RepairTerms:
        limits_w, excess_prices = (
            (encode_vector64(item[0]), encode_vector64(item[1]))
            for item in (self.limits_w[site], self.excess_prices)
        )
        return RepairTerms(encode_vector64(prices), limits_w, excess_prices)


def start_repair(
    sites: tuple[int, ...],
    power_w: Int64Array,
    scarce_w: Int64Array,
    band_prices: Int64Array,
    scarce_price: int,
    extreme_price: int,
    max_turn_count: int,
    is_feasible: bool,
) -> Repair:
    """`power_w`, `scarce_w` and the highest `scarce_price` are of the scarce stage."""
    turn_count, price = min(len(sites), MAX_GROUP_COUNT), FIRST_EXCESS_PRICE
    while price < scarce_price:
        turn_count, price = turn_count + 1, price * GROWTH_HALVES[0] // 2
    prices = band_prices.clip(max=extreme_price), extreme_price
    excess_prices = np.full((2, *VECTOR_SHAPE), FIRST_EXCESS_PRICE)
    repair = Repair(sites, *prices, turn_count, max_turn_count, SIDE_SIGNS * power_w, excess_prices, scarce_w)
    return replace(repair, was_feasible=is_feasible)


def advance_repair(
    repair: Repair, tree: FeederTree, limits_w: Int64Array, power_w: Int64Array, has_answered: Mask
) -> Repair | None:
    """Record the answers to a probe. Return the repair at its next one, or None if it has ended.

    `limits_w` is by side and node.
    """
    least_w, movers = repair.least_w.copy(), list(repair.limits_w)
    least_w[repair.side, has_answered] = SIDE_SIGNS[repair.side] * power_w[has_answered]
    has_switched = (np.abs(least_w[0, movers] - repair.least_w[0, movers]) > MIN_TOLERANCE_W).any()
    repair = replace(repair, least_w=least_w)
    if repair.side == 0 and (has_switched or not movers):
        return replace(repair, side=1)
    excess_w = _sum_flows(tree, least_w, limits_w) - limits_w
    total_w, missed = least_w[:, list(repair.sites)].sum(1), repair.missed_excesses
    if (scarce_w := repair.scarce_w) is not None and excess_w.max() <= MIN_TOLERANCE_W:
        missed += (MissedExcess(total_w, (scarce_w - excess_w) * (scarce_w > 0)),)
    added_w = (
        item.added_w * (np.abs(total_w - item.total_w) <= MIN_TOLERANCE_W).all((0, 1)) for item in missed
    )
    excess_w += np.max([np.zeros_like(excess_w), *added_w], 0)
    repair = replace(repair, scarce_w=None, missed_excesses=missed)
    if excess_w.max() <= MIN_TOLERANCE_W or repair.turn_count >= repair.max_turn_count:
        return None
    if repair.turn_count >= repair.band_turn_count and not repair.is_extreme:
        # Those excesses may only have been expensive. Turns at the extreme price would undo the cheaper plan.
        return None if repair.was_feasible else replace(repair.probe_extremes(), missed_excesses=())
    return _begin_turn(repair, tree, excess_w)


def _sum_flows(tree: FeederTree, least_w: Int64Array, limits_w: Int64Array) -> Int64Array:
    """Return by side and node the least flow. A feeder relieves its parent only up to its opposite limit."""
    flows_w = np.stack([tree.sum_attached(item) for item in least_w])
    for nodes in reversed(tree.levels):
        for side in range(2):
            np.add.at(
                flows_w[side],
                tree.parents[nodes],
                np.maximum(flows_w[side, nodes], -limits_w[1 - side, nodes]),
            )
    return flows_w


def _begin_turn(repair: Repair, tree: FeederTree, excess_w: Int64Array) -> Repair:
    prices, halves = repair.excess_prices, GROWTH_HALVES[repair.is_extreme]
    prices = np.where(excess_w.max(1) > MIN_TOLERANCE_W, prices * halves // 2, prices)
    if prices.max() > MAX_EXCESS_PRICE:
        prices = (prices * 2 // halves).clip(FIRST_EXCESS_PRICE)
    path_excess_w = np.stack([tree.reduce_paths(np.maximum, item) for item in excess_w])
    group_count = min(len(repair.sites), MAX_GROUP_COUNT)
    limits_w = {
        site: repair.least_w[:, site] - path_excess_w[:, tree.site_nodes[site], np.arange(MARKET_COUNT)]
        for site in repair.sites[repair.turn_count % group_count :: group_count]
    }
    return replace(repair, excess_prices=prices, turn_count=repair.turn_count + 1, side=0, limits_w=limits_w)
