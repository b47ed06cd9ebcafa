"""Feeder limits, which each round clears exactly.

Zone 0 has the sites without a limited feeder, and each limited feeder is a further zone. In a market and
interval, a zone is *congested* if its sites would pass its limit at the common price. It then has its own
price, and that limit as its target. All other zones form one *pool*, with the rest of the district's target.
Arrays by zone begin with the zone, and a pool's value stands in each of its zones.
"""

from collections.abc import Callable, Collection, Mapping
from typing import Any, Final, TypeVar, cast

import numpy as np
from msgspec import Struct, structs
from numpy.typing import NDArray

from gridquorum.kernels import kernel
from gridquorum.market.core.arrays import Mask, RowMask, Rows, RowZones, StepRows, ZoneSums
from gridquorum.market.core.schedule import Premiums
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR, UNLIMITED_W
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, PRICE_BITS, VECTOR_SHAPE, Int64Array

# A retry divides that slack by this where it has set the price.
SLACK_REDUCTION_DIVISOR: Final = 8
# It aims at least this far below. The rounding of the rows may pass a smaller limit, such as 0, by the rest.
MIN_TOLERANCE_W: Final = 100
MAX_CLEARING_ITERATION_COUNT: Final = 16
MAX_IMBALANCE_W: Final = 1 << 37

ArrayT = TypeVar("ArrayT", bound=NDArray[Any])


class Zones(Struct, frozen=True):
    # Of zone 1 and the later ones.
    feeders: tuple[int, ...]
    site_zones: Int64Array
    # By zone: the range of flows at which a solve aims, and by how much it may miss that.
    lower_w: Int64Array
    upper_w: Int64Array
    lower_tolerance_w: Int64Array
    upper_tolerance_w: Int64Array

    @classmethod
    def create(
        cls, site_feeders: Int64Array, limits_w: Mapping[int, Int64Array], full_feeders: Collection[int] = ()
    ) -> "Zones":
        """`limits_w` has each limited feeder's lowest and highest flow. A site without a feeder has -1.

        `full_feeders` get the reduced slack.
        """
        feeders = tuple(sorted(limits_w))
        unlimited_w = np.broadcast_to(
            np.array([-UNLIMITED_W, UNLIMITED_W])[:, None, None], (2, *VECTOR_SHAPE)
        )
        bounds_w = np.stack([unlimited_w, *(limits_w[feeder] for feeder in feeders)], 1)
        slack_w = np.abs(bounds_w) // LIMIT_SLACK_DIVISOR
        slack_w[:, np.array([False, *(item in full_feeders for item in feeders)])] //= SLACK_REDUCTION_DIVISOR
        slack_w = np.maximum(slack_w, MIN_TOLERANCE_W * (bounds_w != 0))
        slack_w = np.minimum(slack_w, np.abs(bounds_w))
        zone_by_feeder = np.zeros(max((int(site_feeders.max()), *feeders)) + 2, np.int64)
        zone_by_feeder[list(feeders)] = np.arange(1, len(feeders) + 1)
        lower_w, upper_w = bounds_w[0] + slack_w[0], bounds_w[1] - slack_w[1]
        return cls(feeders, zone_by_feeder[site_feeders], lower_w, upper_w, *slack_w.clip(MIN_TOLERANCE_W))

    @property
    def shape(self) -> tuple[int, ...]:
        return self.lower_w.shape

    def select(self, sites: Mask | Int64Array, standing_w: Int64Array) -> "Zones":
        """Return the zones of `sites` alone, while the others draw `standing_w`, which is by zone."""
        lower_w, upper_w = self.lower_w - standing_w, self.upper_w - standing_w
        return structs.replace(self, site_zones=self.site_zones[sites], lower_w=lower_w, upper_w=upper_w)

    def spread(self, values: ArrayT, sites: slice | Mask = slice(None)) -> ArrayT:
        """Return each site's value, in a shape that broadcasts against the rows of `sites`."""
        return cast(ArrayT, values[self.site_zones[sites]] if self.feeders else values[0])

    def spread_signs(self, signs: Int64Array) -> Int64Array:
        """Give each site its feeder's sign or, where that is 0, the district's."""
        return self.spread(np.where(signs, signs, signs[0]))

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
        sums = self.sum_rows(rows, self.site_zones > 0)
        sums[0] = total - sums.sum(0)
        return sums

    def _sum_selected(
        self, add: Callable[..., None], rows: NDArray[Any], is_selected: Mask | None, *options: bool
    ) -> Int64Array:
        sums = np.zeros(self.shape, np.int64)
        if is_selected is None:
            is_selected = np.ones(len(rows), np.bool_)
        if is_selected.any():
            add(0, len(rows), self.site_zones, is_selected, rows, *options, sums)
        return sums

    def find_excesses(self, flow_w: Int64Array) -> Int64Array:
        """Return how far each flow is above its range, or below it if negative."""
        return np.asarray(flow_w - flow_w.clip(self.lower_w, self.upper_w))

    def find_overloads(self, flow_w: Int64Array) -> Int64Array:
        """Return the excesses, or 0 within the tolerance."""
        excess_w = self.find_excesses(flow_w)
        overload_w: Int64Array = excess_w * (
            (excess_w > self.upper_tolerance_w) | (-excess_w > self.lower_tolerance_w)
        )
        return overload_w

    def add_premiums(self, prices: Int64Array, premiums: Premiums) -> Int64Array:
        premium_by_feeder = dict(premiums)
        return np.stack([prices, *(prices + premium_by_feeder.get(feeder, 0) for feeder in self.feeders)])

    def list_premiums(self, zone_prices: Int64Array) -> Premiums:
        premiums = zip(self.feeders, zone_prices[1:] - zone_prices[0], strict=True)
        return tuple((feeder, premium) for feeder, premium in premiums if premium.any())


@kernel
def _sum_rows(
    start: int, stop: int, zones: RowZones, is_selected: RowMask, rows: Rows, is_absolute: int, sums: ZoneSums
) -> None:
    for row in range(start, stop):
        if is_selected[row]:
            zone = zones[row]
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    value = rows[row, market, interval]
                    sums[zone, market, interval] += abs(value) if is_absolute else value


@kernel
def _sum_steps(
    start: int, stop: int, zones: RowZones, is_selected: RowMask, step_bits: StepRows, sums_w: ZoneSums
) -> None:
    for row in range(start, stop):
        if is_selected[row]:
            zone = zones[row]
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    sums_w[zone, market, interval] += expand_steps(step_bits[row, market, interval])


class Congestion(Struct, frozen=True):
    zones: Zones
    # By zone: 1 at the upper limit, -1 at the lower one, and 0 in the pool.
    sides: Int64Array

    def sum_pool(self, values: Int64Array) -> Int64Array:
        if not self.zones.feeders:
            return values
        return np.where(self.sides, values, values.sum(0, where=self.sides == 0))

    def share_pool(self, values: Int64Array) -> Int64Array:
        """Give the whole pool the value of zone 0."""
        return np.where(self.sides, values, values[0]) if self.zones.feeders else values

    def count_pool_once(self, values: Int64Array) -> Int64Array:
        """Keep the pool's value in zone 0 only, so that a sum over the zones has it once."""
        return np.concatenate((values[:1], values[1:] * (self.sides[1:] != 0)))

    def compute_imbalances(self, flow_w: Int64Array, target_w: Int64Array) -> Int64Array:
        if not self.zones.feeders:
            return flow_w - target_w
        limit_w = np.where(self.sides > 0, self.zones.upper_w, self.zones.lower_w) * (self.sides != 0)
        pool_target_w: Int64Array = np.where(self.sides, limit_w, target_w - limit_w.sum(0))
        return self.sum_pool(flow_w) - pool_target_w

    def order_prices(self, zone_prices: Int64Array) -> Int64Array:
        """A limit on draw can only raise a zone's price, and one on supply only lower it."""
        ordered: Int64Array = zone_prices[0] + self.sides * (
            self.sides * (zone_prices - zone_prices[0])
        ).clip(0)
        return ordered


def find_congestion(
    zones: Zones,
    flow_w: Int64Array,
    step_w: Int64Array,
    zone_prices: Int64Array,
    target_w: Int64Array,
    max_residual_w: int = 0,
) -> Congestion:
    """Clear zones that draw `flow_w` at `zone_prices`, and `step_w` less for each unit that these rise.

    Each iteration clears the pool, and fixes the side whose limits are passed by more in total. Fixing those
    moves the pool's price so that they stay passed, which makes the result exact (Bitran and Hax, 1981).
    A pool without a step counts as cleared within `max_residual_w`. No cost determines its price, so a few
    watts in a held row would otherwise replace that price by a congested feeder's.
    """
    if not zones.feeders:
        return Congestion(zones, np.zeros(zones.shape, np.int64))
    flow_w = flow_w - multiply_by_total_steps(zone_prices[0] - zone_prices, step_w)
    congestion = Congestion(zones, np.sign(flow_w - flow_w.clip(zones.lower_w, zones.upper_w)))
    is_cleared = np.abs(congestion.compute_imbalances(flow_w, target_w)[0]) <= max_residual_w
    congestion = Congestion(zones, congestion.sides * (is_cleared & (congestion.sum_pool(step_w)[0] == 0)))
    for _ in range(MAX_CLEARING_ITERATION_COUNT):
        imbalance_w = congestion.compute_imbalances(flow_w, target_w)[0].clip(
            -MAX_IMBALANCE_W, MAX_IMBALANCE_W
        )
        change = (imbalance_w << PRICE_BITS) // congestion.sum_pool(step_w)[0].clip(1)
        cleared_w = flow_w - multiply_by_total_steps(change, step_w)
        excess_w = (cleared_w - cleared_w.clip(zones.lower_w, zones.upper_w)) * (congestion.sides == 0)
        if not excess_w.any():
            break
        side = np.where(excess_w.sum(0) < 0, -1, 1)
        congestion = Congestion(zones, congestion.sides + side * (side * excess_w > 0))
    return congestion


def multiply_by_total_steps(prices: Int64Array, step_w: Int64Array) -> Int64Array:
    """Return the power in W. It saturates at twice MAX_IMBALANCE_W."""
    limit = (MAX_IMBALANCE_W << PRICE_BITS + 1) // step_w.clip(1)
    power_w: Int64Array = prices.clip(-limit, limit) * step_w >> PRICE_BITS
    return power_w
