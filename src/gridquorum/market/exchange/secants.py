"""Learns from each site's last bids which changes of the prices it does not respond to.

The update assumes that a site responds to each price by its step. But a store only moves energy between
intervals, so it ignores a change that they have in common, and that common price would move far too slowly.

A *secant* is the change s of a site's vector between two bids, with the change y of its marginal costs. With
its steps as the diagonal matrix D, the symmetric rank-one update gives its response to the prices as

    D - u u'        where the *resistance* u = D y / sqrt(y' D y + |y' s|)

A second secant is first made orthogonal to the newer one, so the response stays between 0 and D. If a site's
values are independent, no term of y' s is negative. Its weights then follow its slopes, and u is 0.

Only the next requests depend on this, and no test of the certificate. journal/secants.md has the evidence.
"""

from typing import Annotated, Any, Final

import numpy as np
from msgspec import Struct

from gridquorum.kernels import Input, Output, kernel
from gridquorum.market.core.arrays import (
    Mask,
    Rows,
    RowZones,
    StepRows,
    ZoneSums,
    ZoneValues,
    clamp,
    find_highest,
)
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.weights import MAX_RIGID_CHANGE_W, count_bits, sum_step_shares
from gridquorum.protocol.steps import StepBits, compute_step_bits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, MAX_POWER_W, PRICE_BITS, VECTOR_SHAPE, Int64Array

SECANT_COUNT: Final = 2
# A round uses the secants of at most this fraction of the district's sites, within this range.
SITE_COUNT_DIVISOR: Final = 8
SITE_COUNT_RANGE: Final = (64, 1024)
# An older secant that is nearly parallel to the newer one is mostly noise. So this fraction of its square
# before the orthogonalization adds to its divisor.
OLDER_SECANT_DIVISOR: Final = 64
# A secant counts if the negative terms of y' s exceed this fraction of the positive ones.
OPPOSED_PRODUCT_DIVISOR: Final = 32

# The limits that keep the products below within int64.
_MAX_COST_CHANGE: Final = 1 << 29
_MAX_OFFSET: Final = 1 << 28
_SCALED_COST_BITS: Final = 20
_MAX_SCALED_ROUNDING: Final = 1 << 24
_MAX_SCALED_POWER: Final = 1 << 28
_PROJECTION_BITS: Final = 14
_UNIT_BITS: Final = 15
_RECIPROCAL_BITS: Final = 45
# The fraction bits of a square root of a step, and so of a resistance; and 2^(1/2) with them.
_ROOT_BITS: Final = 7
_ROOT_OF_TWO: Final = 181

_PAIR_SHAPE: Final = (SECANT_COUNT, *VECTOR_SHAPE)
_PairRows = Annotated[Int64Array, Input(np.int64, "row", *_PAIR_SHAPE)]
_NewPairRows = Annotated[Int64Array, Output(np.int64, "row", *_PAIR_SHAPE)]


class RecentBids(Struct, frozen=True):
    history: AnswerHistory
    # The site of each row of an exchange.
    sites: Int64Array


class Resistances(Struct, frozen=True):
    """Of some rows of an exchange."""

    site_zones: Int64Array
    gradient: Int64Array
    vectors: Int64Array

    def sum_missing_responses(self, prices: Int64Array, has_offsets: bool) -> Int64Array:
        """Return by zone how much less the sites respond to `prices` than their steps say, in W.

        Unless `has_offsets`, the requests cancel the marginal costs, and `prices` are only the pushes.
        """
        missing_w = np.zeros_like(prices)
        rows = self.site_zones, self.gradient, self.vectors
        _sum_missing_responses(0, len(self.vectors), *rows, has_offsets, prices, missing_w)
        return missing_w


def compute_resistances(
    recent: RecentBids,
    is_counted: Mask,
    site_zones: Int64Array,
    answers: Answers,
    step_bits: StepBits,
    pool_step_w: Int64Array,
) -> Resistances:
    """Return those of the counted rows with the largest shares of `pool_step_w`, which is by zone."""
    (rows,) = (is_counted & (recent.history.keys[recent.sites, 1] > 0)).nonzero()
    lowest, highest = SITE_COUNT_RANGE
    if len(rows) > (max_count := min(max(len(recent.history.keys) // SITE_COUNT_DIVISOR, lowest), highest)):
        shares = sum_step_shares(site_zones, step_bits, compute_step_bits(pool_step_w))
        rows = rows[find_highest(shares[rows], max_count)]
    power_w, gradient = recent.history.gather_answers(recent.sites[rows], SECANT_COUNT + 1)
    power_change_w, vectors = power_w[:, :-1] - power_w[:, 1:], gradient[:, :-1] - gradient[:, 1:]
    # Where a site has not moved, its weight falls instead. Both together would make a price overshoot.
    vectors *= np.abs(power_change_w) > MAX_RIGID_CHANGE_W
    _convert_secants(0, len(rows), step_bits[rows], answers.step_bits[rows], power_change_w, vectors)
    return Resistances(site_zones[rows], answers.gradient[rows], vectors)


@kernel
def _convert_secants(
    start: int,
    stop: int,
    step_bits: StepRows,
    request_bits: StepRows,
    powers: _NewPairRows,
    costs: _NewPairRows,
) -> None:
    """Replace the cost changes in `costs` by the resistances. `powers` has the power changes, and is lost.

    A scaled cost is y sqrt(D), and a scaled power s / sqrt(D), both in a unit that suits that secant.
    """
    for row in range(start, stop):
        newer_square = 1
        for secant in range(SECANT_COUNT):
            largest = 0
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    index = (row, secant, market, interval)
                    root = _compute_step_root(np.int64(step_bits[row, market, interval]))
                    costs[index] = clamp(costs[index], _MAX_COST_CHANGE) * root
                    largest = max(largest, abs(costs[index]))
            shift = count_bits(largest >> _SCALED_COST_BITS)
            is_known = largest >> _SCALED_COST_BITS - 1 > 0
            first_square = rounding_square = overlap = aligned = opposed = 0
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    index, bits = (row, secant, market, interval), np.int64(step_bits[row, market, interval])
                    rounding: Any = 2 << PRICE_BITS >> np.int64(request_bits[row, market, interval])
                    rounding = min(rounding * _compute_step_root(bits) >> shift, _MAX_SCALED_ROUNDING)
                    cost = (costs[index] >> shift) * is_known
                    overlap += cost * costs[row, 0, market, interval] * secant
                    costs[index], powers[index] = cost, _scale_power(powers[index], bits, shift) * is_known
                    first_square += cost * cost
                    rounding_square += rounding * rounding
                    aligned += max(cost * powers[index], 0)
                    opposed += max(-cost * powers[index], 0) * (abs(cost) > 2 * rounding)
            is_coupled = opposed > aligned // OPPOSED_PRODUCT_DIVISOR
            projection, square, product = (overlap << _PROJECTION_BITS) // newer_square, 1, 0
            for market in range(MARKET_COUNT):
                for interval in range(HORIZON):
                    index, newer_index = (row, secant, market, interval), (row, 0, market, interval)
                    costs[index] -= projection * costs[newer_index] >> _PROJECTION_BITS
                    costs[index] *= is_coupled
                    powers[index] -= projection * powers[newer_index] >> _PROJECTION_BITS
                    square += costs[index] * costs[index]
                    product += costs[index] * powers[index]
            newer_square = square + rounding_square
            divisor = newer_square + abs(product) + first_square // OLDER_SECANT_DIVISOR * secant
            reciprocal = (1 << _RECIPROCAL_BITS) // _compute_square_root(divisor)
            if secant == 0:
                newer_reciprocal = reciprocal
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                root = _compute_step_root(np.int64(step_bits[row, market, interval]))
                for secant in range(SECANT_COUNT):
                    index = (row, secant, market, interval)
                    unit = costs[index] * (reciprocal if secant else newer_reciprocal)
                    costs[index] = (unit >> _RECIPROCAL_BITS - _UNIT_BITS) * root >> _UNIT_BITS


def _compute_step_root(bits: np.int64) -> int:
    """Return the square root of the step, with _ROOT_BITS fraction bits."""
    root: Any = (1 << _ROOT_BITS if bits & 1 else _ROOT_OF_TWO) << (bits + 1 >> 1) >> 1
    return int(root * (bits > 0))


def _scale_power(power_w: int, bits: np.int64, shift: int) -> int:
    """Return `power_w` over the square root of the step, in the unit of a cost that `shift` has scaled."""
    scaled = clamp(power_w, 2 * MAX_POWER_W) * (2 << _ROOT_BITS if bits & 1 else _ROOT_OF_TWO)
    left_shift: int = PRICE_BITS - (bits + 1 >> 1) - shift  # type: ignore[assignment]
    scaled = clamp(scaled >> max(-left_shift, 0), _MAX_SCALED_POWER >> max(left_shift, 0))
    return scaled << max(left_shift, 0)


def _compute_square_root(value: int) -> int:
    """Return it rounded up, for a positive `value` below 2^62."""
    root = 0
    for bit in range(30, -1, -1):
        root += (1 << bit) * ((root + (1 << bit)) * (root + (1 << bit)) < value)
    return root + 1


@kernel
def _sum_missing_responses(
    start: int,
    stop: int,
    zones: RowZones,
    gradient: Rows,
    resistances: _PairRows,
    has_offsets: int,
    prices: ZoneValues,
    missing_w: ZoneSums,
) -> None:
    for row in range(start, stop):
        newer = older = 0
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            for interval in range(HORIZON):
                offset = gradient[row, market, interval] * has_offsets + prices[zone, market, interval]
                newer += resistances[row, 0, market, interval] * clamp(offset, _MAX_OFFSET)
                older += resistances[row, 1, market, interval] * clamp(offset, _MAX_OFFSET)
        newer, older = newer >> PRICE_BITS, older >> PRICE_BITS
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            for interval in range(HORIZON):
                response = resistances[row, 0, market, interval] * newer
                response += resistances[row, 1, market, interval] * older
                missing_w[zone, market, interval] += (response >> 2 * _ROOT_BITS - 1) + 1 >> 1
