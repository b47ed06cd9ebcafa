"""The limited feeders of a solve, as a tree of *zones*.

Zone 0 is the district, and each limited feeder is a further zone. In each market, a site belongs to the first
zone on its path to the district. Arrays by zone begin with the zone. Their sums are over a zone's own sites,
but its limits apply to those of its descendants too.
"""

from collections.abc import Callable, Collection, Mapping
from typing import Any, Final, TypeVar, cast

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from gridquorum.kernels import kernel
from gridquorum.market.core.arrays import Mask, RowMask, Rows, RowZones, StepRows, ZoneSums
from gridquorum.market.core.schedule import Premiums
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR, PLAN_SLACK_DIVISOR, UNLIMITED_W
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree, get_node
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int64Array

# A retry divides that slack by this where it has set the price.
SLACK_REDUCTION_DIVISOR: Final = 8
# It aims at least 1 W below for each site, whose row is rounded, but between these two. The rounding may pass
# a smaller limit, such as 0, by the rest.
MIN_SLACK_W: Final = 10
MIN_TOLERANCE_W: Final = 100
_MARKETS: Final = np.arange(MARKET_COUNT)

ArrayT = TypeVar("ArrayT", bound=NDArray[Any])


class Zones(Struct, frozen=True):
    # Of zone 1 and the later ones.
    feeders: tuple[int, ...]
    # Its nodes are the zones, and it has no sites.
    tree: FeederTree
    # By site and market.
    site_zones: Int64Array
    # By zone: the range of flows at which a solve aims, and by how much it may miss that.
    lower_w: Int64Array
    upper_w: Int64Array
    lower_tolerance_w: Int64Array
    upper_tolerance_w: Int64Array

    @classmethod
    def create(
        cls,
        tree: FeederTree,
        limits_w: Mapping[int, Int64Array],
        full_feeders: Collection[int] = (),
        is_correction: bool = False,
    ) -> "Zones":
        """`limits_w` has each limited feeder's lowest and highest flow. `full_feeders` get less slack."""
        feeders = tuple(sorted(limits_w))
        unlimited_w = np.broadcast_to(
            np.array([-UNLIMITED_W, UNLIMITED_W])[:, None, None], (2, *VECTOR_SHAPE)
        )
        bounds_w = np.stack([unlimited_w, *(limits_w[feeder] for feeder in feeders)], 1)
        is_corrected = (np.arange(HORIZON) == 0) & is_correction
        slack_w = np.abs(bounds_w) // np.where(is_corrected, LIMIT_SLACK_DIVISOR, PLAN_SLACK_DIVISOR)
        slack_w[:, np.array([False, *(item in full_feeders for item in feeders)])] //= SLACK_REDUCTION_DIVISOR
        site_counts = tree.sum_subtrees(np.ones_like(tree.site_nodes))[[ROOT, *map(get_node, feeders)]]
        rounding_w = site_counts[..., None].clip(
            np.where(is_corrected, MIN_TOLERANCE_W, MIN_SLACK_W), MIN_TOLERANCE_W
        )
        slack_w = np.maximum(slack_w, rounding_w)
        slack_w = np.minimum(slack_w, np.abs(bounds_w))
        zones = tree.select(feeders), tree.find_zones(feeders)[tree.site_nodes]
        lower_w, upper_w = bounds_w[0] + slack_w[0], bounds_w[1] - slack_w[1]
        return cls(
            feeders, *zones, lower_w, upper_w, *np.where(bounds_w, slack_w.clip(rounding_w), MIN_TOLERANCE_W)
        )

    @property
    def shape(self) -> tuple[int, ...]:
        return self.lower_w.shape

    def select(self, sites: Mask | Int64Array, standing_w: Int64Array) -> "Zones":
        """Return the zones of `sites` alone, while the others draw `standing_w`, which is by zone."""
        standing_w = self.tree.accumulate_subtrees(standing_w)
        lower_w, upper_w = self.lower_w - standing_w, self.upper_w - standing_w
        return structs.replace(self, site_zones=self.site_zones[sites], lower_w=lower_w, upper_w=upper_w)

    def spread(self, values: ArrayT, sites: slice | Mask | Int64Array = slice(None)) -> ArrayT:
        """Return each site's value, in a shape that broadcasts against the rows of `sites`."""
        return cast(ArrayT, values[self.site_zones[sites], _MARKETS] if self.feeders else values[0])

    def spread_signs(self, signs: Int64Array, sites: slice | Int64Array = slice(None)) -> Int64Array:
        """Give each site the first sign on its path to the district that is not 0."""
        return self.spread(self.tree.inherit_values(signs, signs == 0), sites)

    def find_sites(self, zone: int) -> Mask:
        """Return by site and market whether the limits of `zone` cover it."""
        is_zone: Mask = np.arange(len(self.lower_w)) == zone
        return self.tree.reduce_paths(np.logical_or, is_zone)[self.site_zones]

    def sum_rows(self, rows: Int64Array, is_selected: Mask | None = None) -> Int64Array:
        """Return each zone's sum, of all sites by default."""
        return self._sum_selected(_sum_rows, rows, is_selected, False)

    def sum_steps(self, step_bits: StepBits, is_selected: Mask | None = None) -> Int64Array:
        return self._sum_selected(_sum_steps, step_bits, is_selected)

    def sum_magnitudes(self, rows: Int64Array, is_selected: Mask | None = None) -> Int64Array:
        return self._sum_selected(_sum_rows, rows, is_selected, True)

    def split_total(self, total: Int64Array, rows: Int64Array) -> Int64Array:
        """Like `sum_rows`, but reads only the limited feeders' rows, given the `total` of all."""
        if not self.feeders:
            return total[None]
        sums = self.sum_rows(rows, (self.site_zones[:, ELECTRICITY] | self.site_zones[:, HEAT]) > 0)
        sums[0] = total - sums[1:].sum(0)
        return sums

    def _sum_selected(
        self, add: Callable[..., None], rows: NDArray[Any], is_selected: Mask | None, *options: bool
    ) -> Int64Array:
        sums = np.zeros(self.shape, np.int64)
        if is_selected is None:
            is_selected = np.ones(len(rows), np.bool_)
        if np.count_nonzero(is_selected):
            add(0, len(rows), self.site_zones, is_selected, rows, *options, sums)
        return sums

    def find_excesses(self, flow_w: Int64Array) -> Int64Array:
        """Return how far each subtree's flow is above its range, or below it if negative."""
        flow_w = self.tree.accumulate_subtrees(flow_w)
        return np.asarray(flow_w - flow_w.clip(self.lower_w, self.upper_w))

    def find_own_excesses(self, flow_w: Int64Array, sides: Int64Array | None = None) -> Int64Array:
        """Return the excesses that remain once those of each zone's descendants are removed.

        Where `sides` is not 0, the zone's flow is its limit on that side.
        """
        flow_w, excess_w = flow_w.copy(), np.zeros_like(flow_w)
        for parent, zones in reversed(self.tree.families):
            subtree_w, lower_w, upper_w = flow_w[zones], self.lower_w[zones], self.upper_w[zones]
            clipped_w = subtree_w.clip(lower_w, upper_w)
            if sides is not None:
                np.copyto(clipped_w, np.where(sides[zones] > 0, upper_w, lower_w), where=sides[zones] != 0)
                np.copyto(subtree_w, clipped_w, where=sides[zones] != 0)
            excess_w[zones] = subtree_w - clipped_w
            flow_w[parent] += clipped_w.sum(0)
        return excess_w

    def find_overloads(self, flow_w: Int64Array) -> Int64Array:
        """Return the excesses, or 0 within the tolerance."""
        excess_w = self.find_excesses(flow_w)
        overload_w: Int64Array = excess_w * (
            (excess_w > self.upper_tolerance_w) | (-excess_w > self.lower_tolerance_w)
        )
        return overload_w

    def add_premiums(self, prices: Int64Array, premiums: Premiums) -> Int64Array:
        by_feeder = dict(premiums)
        items = (
            (index, by_feeder[feeder]) for index, feeder in enumerate(self.feeders) if feeder in by_feeder
        )
        return self.tree.get_node_prices(prices, items)

    def compute_premiums(self, zone_prices: Int64Array) -> Int64Array:
        """Return each zone's price less its parent's."""
        premiums: Int64Array = zone_prices - zone_prices[self.tree.parents]
        return premiums

    def list_premiums(self, zone_prices: Int64Array) -> Premiums:
        premiums = zip(self.feeders, self.compute_premiums(zone_prices)[1:], strict=True)
        return tuple((feeder, premium) for feeder, premium in premiums if premium.any())


@kernel
def _sum_rows(
    start: int, stop: int, zones: RowZones, is_selected: RowMask, rows: Rows, is_absolute: int, sums: ZoneSums
) -> None:
    for row in range(start, stop):
        if is_selected[row]:
            for market in range(MARKET_COUNT):
                zone = zones[row, market]
                for interval in range(HORIZON):
                    value = rows[row, market, interval]
                    sums[zone, market, interval] += abs(value) if is_absolute else value


@kernel
def _sum_steps(
    start: int, stop: int, zones: RowZones, is_selected: RowMask, step_bits: StepRows, sums_w: ZoneSums
) -> None:
    for row in range(start, stop):
        if is_selected[row]:
            for market in range(MARKET_COUNT):
                zone = zones[row, market]
                for interval in range(HORIZON):
                    sums_w[zone, market, interval] += expand_steps(step_bits[row, market, interval])
