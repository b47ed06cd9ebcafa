"""Proves from the bids alone that a plan and its prices are nearly optimal.

A bid x to a request (price, reference z, step D) shows the site's marginal value m = price + (x - z) / D.
For any prices p and the *offset* e = p - m, convexity bounds what the site could gain by leaving x:

    regret(x) <= sum(|e| room)                      # room: from x to the trading limit that e favours
    regret(y) <= regret(x) + (p - m_y) . (y - x)    # for any other bid y of the same site

The regrets and the value of the imbalance r sum to the duality gap, which bounds the plan's excess cost. With
the *scale* s = |p| + PRICE_FLOOR, the traded value V, the balance tolerance T, the sum X of the bids'
magnitudes at a price, and R = max(T, X / 512), the tests are:

1. Per price, the sites with |e| > max(|p|, PRICE_FLOOR) / 64 have at most T / 4 of room, or X / 512.
   So do those whose step is too small to resolve half of that offset.
2. sum(min(|e|, s) room) <= V / 1024. By test 1 the minimum concerns only that little room. Without it, a site
   of a few watts could fail this test with a false marginal value.
3. Per price, in each of the last two rounds, |r| <= R. Neither r nor its change moves the price by more than
   s / 256 in a round. In a long search, the price is within s / 128 of its moving average. Where no site
   moves, r = 0 replaces the limits per round, and |r| <= MIN_PERSISTENT_IMBALANCE_W the moving average's.

Closing then removes r at those prices, which costs c = (p - m_y) (y - x), summed over the sites:

4. sum(c) <= V / 4096.
5. Per price with an |r| beyond the balance tolerance, c <= s max(|r|, |sum(y - x)|) / 4. Otherwise r has
   hidden a shortage.
6. The remaining imbalance is worth at most V / 16384, and at most V / 128 at MAX_REMOVAL_PRICE.

A congested feeder has its own prices, and its limit as the target (see `congestion.py`). Rounding is
subtracted from e and from r. Values are in W times the unit of a price.
journal/certificate.md has the evidence for the constants.
"""

from bisect import bisect_left
from functools import cached_property, partial
from typing import Annotated, Final

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Indexes, Input, kernel
from gridquorum.market.core.arrays import (
    Mask,
    NewRowValues,
    RowMask,
    Rows,
    RowZones,
    StepRows,
    ZoneSums,
    ZoneValues,
    clamp,
)
from gridquorum.market.core.dot_product import multiply_exactly
from gridquorum.market.exchange.congestion import Congestion, multiply_by_total_steps
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.weights import MIN_PERSISTENT_IMBALANCE_W, SCARCITY_PRICE
from gridquorum.market.exchange.zones import Zones
from gridquorum.protocol.steps import StepBits, compute_step_bits, expand_steps
from gridquorum.protocol.units import (
    ELECTRICITY,
    HORIZON,
    MARKET_COUNT,
    PRICE_BITS,
    PRICE_SCALE,
    VECTOR_SHAPE,
    Int64Array,
)

# A price of 0 has no relative error.
PRICE_FLOOR: Final = PRICE_SCALE * 6 // 100
# A scarcity price is mostly a transfer between sites, so only this fraction beyond SCARCITY_PRICE adds to V.
SCARCITY_VALUE_DIVISOR: Final = 256
IMBALANCE_VOLUME_DIVISOR: Final = 512
# The divisors of tests 1 to 6.
OFFSET_DIVISOR: Final = 64
EXEMPT_ROOM_DIVISOR: Final = 4
REGRET_DIVISOR: Final = 1024
PRICE_CHANGE_DIVISOR: Final = 256
PRICE_DEVIATION_DIVISOR: Final = 128
CLOSING_COST_DIVISOR: Final = 4096
CLOSING_OFFSET_DIVISOR: Final = 4
IMBALANCE_VALUE_DIVISOR: Final = 16_384
REMOVAL_VALUE_DIVISOR: Final = 128
MAX_REMOVAL_PRICE: Final = 256 * PRICE_SCALE
# The error of a marginal value is this power divided by the step.
OFFSET_ROUNDING_W: Final = 1
# The rounding of an imbalance is this plus half a watt per site. Where no site moves, and at an ordinary
# price in test 6, it is MIN_PERSISTENT_IMBALANCE_W instead, which no price would remove.
ROUNDING_W: Final = 4
# A site is wide with this fraction of a market's widths.
WIDE_SITE_DIVISOR: Final = 8
# Any other held site counts beyond this fraction of the scale, if its room exceeds this multiple of R.
FAR_OFFSET_DIVISOR: Final = 8
FAR_ROOM_FACTOR: Final = 4
# Held sites may move a price by this fraction of its scale.
HELD_SHIFT_DIVISOR: Final = 32
# In the rank of a site's regret, a term that fails test 1 is shifted by this.
DISTANT_RANK_SHIFT: Final = 6

# An offset is reduced to _OFFSET_BITS, and a room has 36 bits. The sum of 2^17 shifted products fits int64.
_OFFSET_BITS: Final = 25
_REGRET_SHIFT: Final = 16
# A closing cost is shifted before and after its product, and saturates at 34 GW times a price of 1.
_MAX_CLOSING_OFFSET: Final = 1 << 34
_CLOSING_OFFSET_SHIFT: Final = 8
_CLOSING_PRODUCT_SHIFT: Final = 6
_MAX_CLOSING_TERM: Final = 1 << 45


class Tolerances(Struct, frozen=True, dict=True):
    """The prices to certify, and the limits of the tests at them. Arrays are by zone."""

    congestion: Congestion
    prices: Int64Array
    scales: Int64Array
    traded_value: int
    max_imbalance_w: Int64Array
    max_distant_room_w: Int64Array

    @cached_property
    def max_offsets(self) -> Int64Array:
        max_offsets: Int64Array = np.maximum(np.abs(self.prices), PRICE_FLOOR) // OFFSET_DIVISOR
        return max_offsets

    @cached_property
    def offset_shifts(self) -> Int64Array:
        """They reduce an offset to _OFFSET_BITS."""
        shifts: Int64Array = np.maximum(compute_step_bits(self.scales).astype(np.int64) - _OFFSET_BITS, 0)
        return shifts


class Regrets(Struct, frozen=True):
    """The sums of tests 1 and 2 over some sites."""

    # By zone.
    distant_room_w: Int64Array
    total: int

    def add(self, other: "Regrets") -> "Regrets":
        return Regrets(self.distant_room_w + other.distant_room_w, self.total + other.total)


class SiteRegrets(Struct, frozen=True):
    """By site."""

    # Orders the sites by their regrets.
    ranks: Int64Array
    # How many of its values count in test 1.
    distant_counts: Int64Array


def create_tolerances(
    congestion: Congestion,
    prices: Int64Array,
    volume_w: Int64Array,
    balance_tolerance_w: int,
    has_shared_limit: bool = False,
) -> Tolerances:
    """`volume_w` has each zone's sum of the bids' magnitudes, which counts every trade twice.

    Behind a shared limit, the prices lack the members' tariffs, for which PRICE_FLOOR stands in V.
    """
    magnitudes = np.abs(prices)
    ordinary_prices = np.minimum(magnitudes, SCARCITY_PRICE)
    discounted_prices = ordinary_prices + (magnitudes - ordinary_prices) // SCARCITY_VALUE_DIVISOR
    discounted_prices[:, ELECTRICITY] += PRICE_FLOOR * has_shared_limit
    max_imbalance_w = congestion.sum_pool(volume_w) // IMBALANCE_VOLUME_DIVISOR
    return Tolerances(
        congestion,
        prices,
        magnitudes + PRICE_FLOOR,
        1 + multiply_exactly(discounted_prices, volume_w) // 2,
        np.maximum(max_imbalance_w, balance_tolerance_w),
        np.maximum(max_imbalance_w, balance_tolerance_w // EXEMPT_ROOM_DIVISOR),
    )


def sum_regrets(
    tolerances: Tolerances, site_zones: Int64Array, answers: Answers, limits_w: Int64Array, is_tested: Mask
) -> tuple[Regrets, SiteRegrets]:
    """`limits_w` has the largest supply and draw by market."""
    scales, shifts = tolerances.scales, tolerances.offset_shifts
    distant_room_w, regrets = np.zeros((2, *scales.shape), np.int64)
    by_site = np.zeros((2, len(is_tested)), np.int64)
    rows = site_zones, is_tested, limits_w, answers.power_w, answers.gradient, answers.step_bits
    by_zone = tolerances.prices, scales, tolerances.max_offsets, shifts
    _sum_regrets(0, len(is_tested), *rows, *by_zone, distant_room_w, regrets, *by_site)
    total = multiply_exactly(regrets, 1 << shifts) << _REGRET_SHIFT
    return Regrets(distant_room_w, total), SiteRegrets(*by_site)


def are_bids_optimal(tolerances: Tolerances, regrets: Regrets) -> bool:
    """Apply tests 1 and 2."""
    distant_room_w = tolerances.congestion.sum_pool(regrets.distant_room_w)
    return REGRET_DIVISOR * regrets.total <= tolerances.traded_value and bool(
        (distant_room_w <= tolerances.max_distant_room_w).all()
    )


def find_outdated_bids(
    tolerances: Tolerances, site_zones: Int64Array, answers: Answers, limits_w: Int64Array
) -> dict[int, int]:
    """Return the rows of standing `answers` that could change the result too much, each with its rank.

    The others, which have the smallest regrets, together use at most half of each limit of tests 1 and 2.
    """
    sum_selected = partial(sum_regrets, tolerances, site_zones, answers, limits_w)
    ranks = sum_selected(answers.has_bid)[1].ranks
    positions = ranks.argsort(kind="stable").argsort()

    def exceeds_half(last_position: int) -> bool:
        part, _ = sum_selected(positions <= last_position)
        return not are_bids_optimal(tolerances, part.add(part))

    first_position = bisect_left(range(len(positions)), True, key=exceeds_half)
    rows = np.flatnonzero(answers.has_bid & (positions >= first_position))
    return dict(zip(rows.tolist(), ranks[rows].tolist(), strict=True))


def are_imbalances_small(
    tolerances: Tolerances,
    imbalance_w: Int64Array,
    previous_w: Int64Array,
    step_w: Int64Array,
    is_moving: Mask,
    site_count: int,
) -> bool:
    """Apply test 3 to each pool's imbalances of the last two rounds. `step_w` has the sum of its steps.

    A price that swings stands still at its turning point, where only the change of the imbalance shows that.
    An imbalance against which no site moves is evidence of a wrong price, however small it is.
    """
    max_change_w = multiply_by_total_steps(tolerances.scales // PRICE_CHANGE_DIVISOR, step_w)
    max_change_w = np.maximum(max_change_w, ROUNDING_W + site_count // 2)
    is_settled = np.abs((imbalance_w, previous_w, imbalance_w - previous_w)).max(0) <= max_change_w
    is_rounding = np.abs(imbalance_w) <= MIN_PERSISTENT_IMBALANCE_W + site_count // 2
    is_tolerated = np.abs((imbalance_w, previous_w)) <= tolerances.max_imbalance_w
    return bool(is_tolerated.all() and np.where(is_moving, is_settled, is_rounding).all())


def are_prices_steady(tolerances: Tolerances, price_deviations: Int64Array) -> bool:
    """Apply the rest of test 3. A slow oscillation changes a price little in each round, but far in all."""
    return bool((PRICE_DEVIATION_DIVISOR * np.abs(price_deviations) <= tolerances.scales).all())


def compute_gap_percent(tolerances: Tolerances, regrets: Regrets, imbalance_w: Int64Array) -> int:
    """Return the regrets plus the value of each pool's `imbalance_w`, in percent of the limit of test 2."""
    imbalance_w = np.abs(tolerances.congestion.count_pool_once(imbalance_w))
    gap = regrets.total + multiply_exactly(tolerances.scales, imbalance_w)
    return 100 * REGRET_DIVISOR * gap // tolerances.traded_value


def sum_closing_costs(
    tolerances: Tolerances,
    site_zones: Int64Array,
    answers: Answers,
    is_tested: Mask,
    sites: Int64Array,
    searched_w: Int64Array,
) -> Int64Array:
    """Return c by zone, in a unit of its own. `answers` are of `sites`, and `searched_w` of all sites."""
    costs = np.zeros(tolerances.prices.shape, np.int64)
    rows = site_zones, is_tested, answers.power_w, answers.gradient, sites
    _sum_closing_costs(0, len(sites), *rows, searched_w, tolerances.prices, costs)
    return costs


def is_closing_cheap(tolerances: Tolerances, costs: Int64Array) -> bool:
    """Apply test 4."""
    total: int = sum(costs.ravel().tolist()) << _CLOSING_OFFSET_SHIFT + _CLOSING_PRODUCT_SHIFT
    return CLOSING_COST_DIVISOR * total <= tolerances.traded_value


def find_hidden_shortages(
    tolerances: Tolerances,
    costs: Int64Array,
    imbalance_w: Int64Array,
    remaining_w: Int64Array,
    balance_tolerance_w: int,
) -> Mask:
    """Return by zone where test 5 fails. Each pool had `imbalance_w` after the search, and has `remaining_w`.

    Stores carry other intervals' imbalances into one, so `costs` can be those of many times `imbalance_w`.
    """
    moved_w = np.maximum(np.abs(imbalance_w), np.abs(imbalance_w - remaining_w))
    costs_per_w = tolerances.congestion.sum_pool(costs) // moved_w.clip(1)
    limits = tolerances.scales // CLOSING_OFFSET_DIVISOR >> _CLOSING_OFFSET_SHIFT + _CLOSING_PRODUCT_SHIFT
    return np.asarray((costs_per_w > limits) & (np.abs(imbalance_w) > balance_tolerance_w))


def is_imbalance_negligible(
    tolerances: Tolerances, imbalance_w: Int64Array, removable_w: Int64Array, site_count: int
) -> bool:
    """Apply test 6. `imbalance_w` is by pool of `tolerances`, and `removable_w` by pool of the last round.

    The pools differ once a feeder has left its limit. Its premium then prices the capacity that it leaves.
    """
    rounding_w = MIN_PERSISTENT_IMBALANCE_W + site_count // 2
    imbalance_w = tolerances.congestion.count_pool_once(imbalance_w)
    # At a scarcity price, even the imbalance that no price would remove can be worth too much.
    free_w = np.where(np.abs(tolerances.prices) > SCARCITY_PRICE, ROUNDING_W + site_count // 2, rounding_w)
    value = multiply_exactly(tolerances.prices, imbalance_w - imbalance_w.clip(-free_w, free_w))
    removal_value = MAX_REMOVAL_PRICE * (int(np.abs(removable_w).max()) - rounding_w)
    return tolerances.traded_value >= max(
        IMBALANCE_VALUE_DIVISOR * abs(value), REMOVAL_VALUE_DIVISOR * removal_value
    )


def find_wide_sites(width_w: Int64Array, divisor: int = WIDE_SITE_DIVISOR) -> Mask:
    """`width_w` and the result are by site and market."""
    return np.asarray((divisor * width_w >= width_w.sum(0)) & (width_w > 0))


def find_influential_sites(
    tolerances: Tolerances,
    zones: Zones,
    answers: Answers,
    limits_w: Int64Array,
    is_wide: Mask,
    step_bits: StepBits,
    total_step_w: Int64Array,
    row_prices: Int64Array,
) -> Mask:
    """Return the held sites whose answers could change the prices. Arguments by site have only their rows.

    Those are the wide ones with |e| > s / 64, those with |e| > s / 8 and a room of 4 R, and those whose bids
    at `step_bits` together shift a price.
    A site without a bid has `row_prices`, at which it chose its held row, as its marginal values.
    `total_step_w` is by zone, and includes all sites.
    """
    has_bid, scales = answers.step_bits > 0, zones.spread(tolerances.scales)
    offsets = zones.spread(tolerances.prices) + np.where(has_bid, answers.gradient, -row_prices)
    room_w = np.where(offsets > 0, limits_w[..., :1] + answers.power_w, limits_w[..., 1:] - answers.power_w)
    distances = np.abs(offsets) - _compute_rounding(answers.step_bits) * has_bid
    is_influential = is_wide[..., None] & (room_w > 0) & (distances > scales // OFFSET_DIVISOR)
    has_room = room_w > FAR_ROOM_FACTOR * zones.spread(tolerances.max_imbalance_w)
    is_influential |= has_room & (distances > scales // FAR_OFFSET_DIVISOR)
    response_w = np.minimum(multiply_by_total_steps(distances, expand_steps(step_bits)), room_w).clip(0)
    congestion = tolerances.congestion
    max_response_w = multiply_by_total_steps(
        tolerances.scales // HELD_SHIFT_DIVISOR, congestion.sum_pool(total_step_w)
    )
    is_shifted = congestion.sum_pool(zones.sum_rows(response_w * has_bid)) > max_response_w
    is_influential |= (zones.spread(is_shifted.astype(np.int64)) * response_w * has_bid) > 0
    return np.asarray(is_influential.any((1, 2)))


def _compute_rounding(step_bits: StepBits) -> Int64Array:
    """Kernels call this for single values."""
    rounding: Int64Array = (OFFSET_ROUNDING_W << PRICE_BITS + 1) >> np.int64(step_bits)  # type: ignore[assignment]
    return rounding


@kernel
def _sum_regrets(
    start: int,
    stop: int,
    zones: RowZones,
    is_tested: RowMask,
    limits_w: Annotated[Int64Array, Input(np.int64, "row", MARKET_COUNT, 2)],
    power_w: Rows,
    gradient: Rows,
    step_bits: StepRows,
    prices: ZoneValues,
    scales: ZoneValues,
    max_offsets: ZoneValues,
    shifts: ZoneValues,
    distant_room_w: ZoneSums,
    regrets: ZoneSums,
    ranks: NewRowValues,
    distant_counts: NewRowValues,
) -> None:
    for row in range(start, stop):
        rank = distant_count = 0
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            max_supply_w, max_draw_w = limits_w[row, market, 0], limits_w[row, market, 1]
            for interval in range(HORIZON * (is_tested[row] & (step_bits[row, market, 0] > 0))):
                index, zone_index = (row, market, interval), (zone, market, interval)
                offset = gradient[index] + prices[zone_index]
                room_w = max(max_supply_w + power_w[index] if offset > 0 else max_draw_w - power_w[index], 0)
                rounding = _compute_rounding(step_bits[index])
                distance = min(max(abs(offset) - rounding, 0), scales[zone_index])
                regret = (distance >> shifts[zone_index]) * room_w >> _REGRET_SHIFT
                is_distant = max(distance, 2 * rounding) > max_offsets[zone_index]
                distant_room_w[zone_index] += room_w * is_distant
                regrets[zone_index] += regret
                rank += regret << DISTANT_RANK_SHIFT * is_distant
                distant_count += is_distant & (room_w > 0)
        ranks[row], distant_counts[row] = rank, distant_count


@kernel
def _sum_closing_costs(
    start: int,
    stop: int,
    zones: RowZones,
    is_tested: RowMask,
    power_w: Rows,
    gradient: Rows,
    sites: Annotated[Int64Array, Indexes("row", "site")],
    searched_w: Annotated[Int64Array, Input(np.int64, "site", *VECTOR_SHAPE)],
    prices: ZoneValues,
    costs: ZoneSums,
) -> None:
    for row in range(start, stop):
        site = sites[row]
        for market in range(MARKET_COUNT * is_tested[row]):
            zone = zones[row, market]
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                offset = clamp(gradient[index] + prices[zone_index], _MAX_CLOSING_OFFSET)
                change_w = power_w[index] - searched_w[site, market, interval]
                cost = (offset >> _CLOSING_OFFSET_SHIFT) * change_w >> _CLOSING_PRODUCT_SHIFT
                costs[zone_index] += clamp(cost, _MAX_CLOSING_TERM)
