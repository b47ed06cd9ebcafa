"""A *repair* is a local search for on/off decisions with which the sites can balance.

Prices do not tell a site how much the others can take over, and with few large units that decides. So:

1. Two *probes*, which are rounds at the edge of the price band and at its negative, show each site's least
   draw and least supply. Their sums give the *excess* over each limit that the present decisions leave.
2. The switching sites take turns. One gets the limits that the others leave it, and a price for passing them.
   It chooses its patterns again, and is probed. The repair ends when no excess remains.
3. Those prices start low, so that the cheapest change comes first. Each turn raises them where an excess
   remains, up to the scarce stage's own. A repair of feasible decisions ends there.
4. Any other becomes *forced*. Its prices rise further, so a site soon moves the excess to where another one
   can remove it. The probes follow them, and so reach costly devices only where those are needed.
5. A long repair varies the order of the turns and the growth of the prices, since it may be in a cycle.
6. The probes treat markets and intervals as independent, and so can miss an excess. If they show none after a
   scarce stage, that stage's own excess counts from then on, wherever the same decisions return.

Arrays by *side* have the draw, and then the supply. journal/commitment.md has the evidence for the constants.
"""

from hashlib import shake_128
from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.zones import MIN_SLACK_W, MIN_TOLERANCE_W
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.encoding import encode, encode_vector64
from gridquorum.protocol.stages import RepairTerms
from gridquorum.protocol.units import MARKET_COUNT, PRICE_SCALE, VECTOR_SHAPE, Int64Array

SIDE_SIGNS: Final = np.array([1, -1])[:, None, None, None]
FIRST_EXCESS_PRICE: Final = PRICE_SCALE // 10
# An excess price stops here, and those without an excess fall instead.
MAX_EXCESS_PRICE: Final = PRICE_SCALE << 14
# What a turn multiplies a price by: at first, in a forced repair, and for rule 5.
GROWTH_HALVES: Final = 3
FORCED_GROWTH_HALVES: Final = 4
VARIED_GROWTH_HALVES: Final = (2, 3, 4, 8, 16)
# Rule 5 applies from this turn on.
VARIED_TURN_COUNT: Final = 32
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
    """It resumes, forced, if the stage after it is infeasible."""

    # From the widest down.
    sites: tuple[int, ...]
    # For rule 5. It differs between solves, so that they do not all fail alike.
    seed: int
    max_turn_count: int
    # By node, and positive: the edge of the band. No probe passes `max_probe_price`, but for its slope.
    band_prices: Int64Array
    max_probe_price: int
    # By side: the limits of rule 3, and whether the scarce stage was nearly balanced at those prices.
    scarce_prices: Int64Array
    was_feasible: bool
    # By side and site: its latest answer to that probe, signed like the side.
    least_w: Int64Array
    # By side and node: the scarce stage's excess where its price was scarce. None after the first probes.
    scarce_w: Int64Array | None
    # By side.
    excess_prices: Int64Array = np.full((2, *VECTOR_SHAPE), FIRST_EXCESS_PRICE)
    missed_excesses: tuple[MissedExcess, ...] = ()
    # The turns that have begun, and the side that is being probed.
    turn_count: int = 0
    side: int = 0
    # By site whose turn it is: the limits of its `RepairTerms`. Empty in the first probes.
    limits_w: dict[int, Int64Array] = {}
    is_forced: bool = False
    # Whether the turn has raised a price of excess supply.
    has_surplus: bool = False

    @property
    def group_count(self) -> int:
        return min(len(self.sites), MAX_GROUP_COUNT)

    def list_awaited_sites(self) -> list[int] | slice:
        """At unchanged prices, only a site that has had its turn can answer otherwise."""
        return list(self.limits_w) if self.limits_w and not self.is_forced else slice(None)

    def resume(self, scarce_w: Int64Array, turn_count: int) -> "Repair":
        return replace(self, scarce_w=scarce_w, turn_count=turn_count, side=0, limits_w={}, is_forced=True)

    def compute_probe_prices(self) -> Int64Array:
        """Return those of the present side, by node. A forced probe has the last turn's excess prices."""
        excess_prices = self.excess_prices[self.side]
        prices = np.maximum(self.band_prices, self.is_forced * excess_prices * 2 // FORCED_GROWTH_HALVES)
        prices = prices.clip(max=self.max_probe_price)
        slopes_ppm = PPM * excess_prices // (PROBE_SLOPE_DIVISOR * self.excess_prices.max())
        return np.asarray((1 - 2 * self.side) * (prices + prices * slopes_ppm // PPM))

    def create_terms(self, site: int, prices: Int64Array) -> RepairTerms:
        limits_w, excess_prices = (
            (encode_vector64(item[0]), encode_vector64(item[1]))
            for item in (self.limits_w[site], self.excess_prices)
        )
        return RepairTerms(encode_vector64(prices), limits_w, excess_prices)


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
    if repair.side == 0 and (has_switched or not movers or (repair.is_forced and repair.has_surplus)):
        return replace(repair, side=1)
    repair, excess_w = _add_missed_excesses(repair, _sum_flows(tree, least_w, limits_w) - limits_w)
    if excess_w.max() <= MIN_SLACK_W or repair.turn_count >= repair.max_turn_count:
        return None
    if not repair.is_forced and repair.turn_count >= _count_unforced_turns(repair):
        if repair.was_feasible:
            return None
        # Those excesses may only have been expensive.
        repair = replace(repair, is_forced=True, missed_excesses=())
    return _begin_turn(repair, tree, excess_w)


def _sum_flows(tree: FeederTree, least_w: Int64Array, limits_w: Int64Array) -> Int64Array:
    """Return by side and node the least flow. A feeder relieves its parent only up to its opposite limit."""
    flows_w = np.stack([tree.sum_attached(item) for item in least_w])
    for nodes in reversed(tree.levels):
        for side in range(2):
            passed_w = np.maximum(flows_w[side, nodes], -limits_w[1 - side, nodes])
            np.add.at(flows_w[side], tree.parents[nodes], passed_w)
    return flows_w


def _add_missed_excesses(repair: Repair, excess_w: Int64Array) -> tuple[Repair, Int64Array]:
    """Apply rule 6."""
    total_w, missed = repair.least_w[:, list(repair.sites)].sum(1), repair.missed_excesses
    if (scarce_w := repair.scarce_w) is not None and excess_w.max() <= MIN_SLACK_W:
        missed += (MissedExcess(total_w, (scarce_w - excess_w) * (scarce_w > 0)),)
    added_w = np.zeros_like(excess_w)
    for item in missed:
        is_unchanged = (np.abs(total_w - item.total_w) <= MIN_TOLERANCE_W).all((0, 1))
        added_w = np.maximum(added_w, item.added_w * is_unchanged)
    return replace(repair, scarce_w=None, missed_excesses=missed), excess_w + added_w


def _count_unforced_turns(repair: Repair) -> int:
    """They raise a price to the highest scarce one, and then give each site another turn."""
    turn_count, price = repair.group_count, FIRST_EXCESS_PRICE
    while price < repair.scarce_prices.max():
        turn_count, price = turn_count + 1, price * GROWTH_HALVES // 2
    return turn_count


def _begin_turn(repair: Repair, tree: FeederTree, excess_w: Int64Array) -> Repair:
    prices, has_excess, group = repair.excess_prices, excess_w.max(1) > MIN_SLACK_W, repair.turn_count
    halves = np.full(prices.size, FORCED_GROWTH_HALVES if repair.is_forced else GROWTH_HALVES)
    if repair.turn_count >= VARIED_TURN_COUNT:
        group, *draws = shake_128(encode((repair.seed, repair.turn_count))).digest(1 + prices.size)
        halves = np.take(VARIED_GROWTH_HALVES, draws, mode="wrap")
    prices = np.where(has_excess, prices * halves.reshape(prices.shape) // 2, prices)
    if not repair.is_forced:
        prices = np.minimum(prices, repair.scarce_prices)
    elif prices.max() > MAX_EXCESS_PRICE:
        prices = np.where(has_excess, prices, prices // 2)
    path_excess_w = np.stack([tree.reduce_paths(np.maximum, item) for item in excess_w])
    return replace(
        repair,
        excess_prices=prices.clip(FIRST_EXCESS_PRICE, MAX_EXCESS_PRICE),
        turn_count=repair.turn_count + 1,
        side=0,
        limits_w={
            site: repair.least_w[:, site] - path_excess_w[:, tree.site_nodes[site], np.arange(MARKET_COUNT)]
            for site in repair.sites[group % repair.group_count :: repair.group_count]
        },
        has_surplus=bool(has_excess[1].any()),
    )
