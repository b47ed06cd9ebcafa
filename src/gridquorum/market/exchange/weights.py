"""Adapts the step of each site, market and interval: step = width * weight * step_scale.

The step is the response to a price that the exchange expects. It is small where a site is *rigid*, that is,
did not move. With that step the site would also move slowly once the price has passed its cost. So its
request has a larger one, a *probe*, and the weight jumps to the slope that the answer shows.

The factors are base-2 logarithms in 1 / OCTAVE, so a product is a sum of 16-bit integers.
update.py gives the formulas, and journal/probes-and-closing.md the evidence for the constants.
"""

from math import isqrt
from typing import Annotated, Any, Final

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, kernel
from gridquorum.market.core.arrays import (
    Mask,
    NewRowValues,
    NewStepRows,
    RowMask,
    Rows,
    RowWidths,
    RowZones,
    StepRows,
    ZoneValues,
    replace_rows,
)
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.zones import Zones
from gridquorum.protocol.steps import MAX_STEP_BITS, StepBits
from gridquorum.protocol.units import (
    HORIZON,
    MARKET_COUNT,
    MAX_POWER_W,
    PRICE_BITS,
    PRICE_SCALE,
    VECTOR_SHAPE,
    Int64Array,
)

Logarithms = NDArray[np.int16]
_WeightRows = Annotated[Logarithms, Input(np.int16, "row", *VECTOR_SHAPE)]
_NewWeightRows = Annotated[Logarithms, Output(np.int16, "row", *VECTOR_SHAPE)]
_ZoneLogarithms = Annotated[Logarithms, Input(np.int16, "zone", *VECTOR_SHAPE)]

_OCTAVE_BITS: Final = 4
OCTAVE: Final = 1 << _OCTAVE_BITS
STEP_SCALE_BITS: Final = 16
MIN_WEIGHT: Final = -6 * OCTAVE
MAX_WEIGHT: Final = 7 * OCTAVE // 2
# With `secants.py`, the steps of stores slow a price less. So sites may slide towards their optima faster.
MAX_WEIGHT_WITH_SECANTS: Final = MAX_WEIGHT + OCTAVE
# What the last solve learned holds only in part, so a warm start limits the weights to this range.
WARM_WEIGHT_RANGE: Final = (-5 * OCTAVE, 3 * OCTAVE)
# The minimum weight of an interval in which an imbalance above MIN_PERSISTENT_IMBALANCE_W persists.
LOWEST_MIN_WEIGHT: Final = -15 * OCTAVE
MIN_PERSISTENT_IMBALANCE_W: Final = 32
_MIN_WEIGHT_CHANGE: Final = 3 * OCTAVE // 2
# A marginal cost is known to 1 W over the step. So the minimum does not take an interval's steps below those
# at which its price plus PRICE_FLOOR is worth this many W, times the square root of the site count.
_MIN_TOTAL_RESPONSE_W: Final = 1024
PRICE_FLOOR: Final = PRICE_SCALE // 25
# A request's step makes a price plus PRICE_FLOOR worth at least this many W, which resolves an offset.
MIN_REQUEST_RESPONSE_W: Final = 768
# A price moves too fast if a round changes it by 1 / _SPEED_DIVISOR of itself, and of _MIN_SPEED_PRICE.
_SPEED_DIVISOR: Final = 3
_MIN_SPEED_PRICE: Final = PRICE_SCALE // 4
# Movements of a few W are rounding, and leave a weight unchanged.
WEIGHT_DAMPING_W: Final = 8
# A site is rigid where it has moved by at most this much, and its weight then falls by this much more.
MAX_RIGID_CHANGE_W: Final = 2
_RIGID_WEIGHT_CHANGE: Final = OCTAVE
# Above this price, steps shrink as the price grows, so that a shortage raises it geometrically.
SCARCITY_PRICE: Final = PRICE_SCALE
# A round changes a weight by at most this much, which is a factor of 4.
_MAX_WEIGHT_CHANGE: Final = 2 * OCTAVE
_CHANGE_BITS: Final = (2 * _MAX_WEIGHT_CHANGE).bit_length() - 1
# From each of these step counts on, a search keeps so many eighths of a weight's rise and of its fall.
DAMPING_EIGHTHS: Final = {16: (6, 4), 48: (1, 1)}
_MAX_COST_CHANGE: Final = 1 << 29
# Products of prices and steps saturate here, which only connections of several GW reach.
_MAX_PRODUCT: Final = 1 << 61
# Of a site's width to the sum of all other sites' in its market.
_MAX_WIDTH_RATIO: Final = 4
_MAX_WIDTH_W: Final = MAX_POWER_W + 1
_WHOLE_SHARE: Final = 1 << 40
# The least integer with each logarithm. Each integer square root halves the exponent.
_MAX_OCTAVE: Final = 36
_THRESHOLDS: Final = np.array(
    [isqrt(isqrt(isqrt(isqrt((1 << exponent) - 1)))) + 1 for exponent in range((_MAX_OCTAVE + 1) * OCTAVE)],
    np.int64,
)


class Weights(Struct, frozen=True):
    """By site, market and interval."""

    logarithms: Logarithms
    is_rigid: Mask
    # The last ones before an anchored round, which start the next solve. Closing's suit only its hard pushes.
    searched: Logarithms

    def select(self, sites: Int64Array) -> "Weights":
        logarithms = self.logarithms[sites]
        searched = logarithms if self.searched is self.logarithms else self.searched[sites]
        return Weights(logarithms, self.is_rigid[sites], searched)

    def replace_rows(self, sites: Int64Array, rows: "Weights") -> "Weights":
        """Until a search closes, `searched` is `logarithms`, and needs no copy of its own."""
        logarithms = searched = replace_rows(self.logarithms, sites, rows.logarithms)
        if self.searched is not self.logarithms or rows.searched is not rows.logarithms:
            searched = replace_rows(self.searched, sites, rows.searched)
        return Weights(logarithms, replace_rows(self.is_rigid, sites, rows.is_rigid), searched)


def limit_widths(width_w: Int64Array) -> Int64Array:
    """No site trades more than all others, so a nominally unlimited connection must not set the steps."""
    width_w = np.minimum(width_w, _MAX_WIDTH_W)
    others_w = width_w.sum(0) - width_w
    return np.where(others_w > 0, np.minimum(width_w, _MAX_WIDTH_RATIO * others_w), width_w)


def count_bits(value: int) -> int:
    """Return `compute_step_bits(value)`, or more from 2^36 on."""
    count = 0
    for bit in range(5, -1, -1):
        count += (1 << bit) * (value >> count + (1 << bit) > 0)
    return count + (value > 0)


def _compute_logarithm(value: int) -> int:
    """Return floor(OCTAVE * log2(value)) for a positive `value` below 2^37, and -1 for 0."""
    logarithm = OCTAVE * min(max(count_bits(value) - 1, 0), _MAX_OCTAVE)
    for bit in range(_OCTAVE_BITS - 1, -1, -1):
        logarithm += (1 << bit) * (value >= _THRESHOLDS[logarithm + (1 << bit)])
    return logarithm - (value <= 0)


def compute_steps(
    width_w: Int64Array, weights: Logarithms, step_scale: int, prices: Int64Array, zones: Zones
) -> StepBits:
    """Return the nearest powers of two: at least 1, except where `width_w` is 0."""
    step_bits, offsets = np.empty(weights.shape, np.uint8), np.empty(prices.shape, np.int16)
    _compute_offsets(0, len(prices), prices, step_scale, offsets)
    _compute_steps(0, len(weights), zones.site_zones, width_w, weights, offsets, step_bits)
    return step_bits


def get_probe_shift(site_count: int) -> int:
    """Many sites may pass their costs at once, so a probe is at most about 50 mean steps."""
    return max(site_count.bit_length() - 6, 1 + (site_count >= 32))


def add_probes(
    step_bits: StepBits,
    is_rigid: Mask,
    width_w: Int64Array,
    max_probe_w: Int64Array,
    step_scale: int,
    full_step_scale: int,
    prices: Int64Array,
    zones: Zones,
) -> StepBits:
    """Return the requests' steps. A probe is that of MAX_WEIGHT, up to `max_probe_w`, which is by zone.

    The minimum of MIN_REQUEST_RESPONSE_W applies at `full_step_scale`, and shrinks with `step_scale`.
    """
    offsets, request_bits = np.empty(prices.shape, np.int16), np.empty_like(step_bits)
    max_bits, min_bits = np.empty(prices.shape, np.uint8), np.empty(prices.shape, np.uint8)
    _compute_offsets(0, len(prices), prices, step_scale, offsets)
    _compute_probe_limits(
        0, len(prices), prices, max_probe_w, step_scale, full_step_scale, max_bits, min_bits
    )
    rows = zones.site_zones, width_w, step_bits, is_rigid
    _add_probes(0, len(step_bits), *rows, offsets, max_bits, min_bits, request_bits)
    return request_bits


@kernel
def _compute_offsets(start: int, stop: int, prices: Rows, step_scale: int, offsets: _NewWeightRows) -> None:
    """The rows are zones. A step's logarithm is its offset plus those of its width and its weight."""
    # Half an octave rounds, and a whole one turns an exponent into a bit length.
    offset = _compute_logarithm(step_scale * SCARCITY_PRICE >> STEP_SCALE_BITS) + 3 * OCTAVE // 2
    for zone in range(start, stop):
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                scarcity = _compute_logarithm(max(abs(prices[zone, market, interval]), SCARCITY_PRICE))
                offsets[zone, market, interval] = offset - scarcity


@kernel
def _compute_probe_limits(
    start: int,
    stop: int,
    prices: Rows,
    max_probe_w: Rows,
    step_scale: int,
    full_step_scale: int,
    max_bits: NewStepRows,
    min_bits: NewStepRows,
) -> None:
    for zone in range(start, stop):
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index = (zone, market, interval)
                min_step_w = (MIN_REQUEST_RESPONSE_W << PRICE_BITS) // (abs(prices[index]) + PRICE_FLOOR)
                min_bits[index] = min(count_bits(min_step_w * step_scale // full_step_scale), MAX_STEP_BITS)
                max_bits[index] = min(count_bits(max_probe_w[index]), MAX_STEP_BITS)


@kernel
def _compute_steps(
    start: int,
    stop: int,
    zones: RowZones,
    width_w: RowWidths,
    weights: _WeightRows,
    offsets: _ZoneLogarithms,
    step_bits: NewStepRows,
) -> None:
    for row in range(start, stop):
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            width = _compute_logarithm(width_w[row, market, 0])
            max_bits = MAX_STEP_BITS * (width_w[row, market, 0] != 0)
            for interval in range(HORIZON):
                logarithm = width + weights[row, market, interval] + offsets[zone, market, interval]
                step_bits[row, market, interval] = min(max(logarithm >> _OCTAVE_BITS, 1), max_bits)


@kernel
def _add_probes(
    start: int,
    stop: int,
    zones: RowZones,
    width_w: RowWidths,
    step_bits: StepRows,
    is_rigid: Annotated[Mask, Input(np.bool_, "row", *VECTOR_SHAPE)],
    offsets: _ZoneLogarithms,
    max_bits: Annotated[StepBits, Input(np.uint8, "zone", *VECTOR_SHAPE)],
    min_bits: Annotated[StepBits, Input(np.uint8, "zone", *VECTOR_SHAPE)],
    request_bits: NewStepRows,
) -> None:
    for row in range(start, stop):
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            width = _compute_logarithm(width_w[row, market, 0]) + MAX_WEIGHT
            can_trade = step_bits[row, market, 0] > 0
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = min((width + offsets[zone_index]) >> _OCTAVE_BITS, np.int64(max_bits[zone_index]))
                bits = max(bits * is_rigid[index], np.int64(min_bits[zone_index]))
                request_bits[index] = max(np.int64(step_bits[index]), bits * can_trade)


def adapt_min_weights(
    min_weights: Logarithms,
    imbalance_w: Int64Array,
    previous_imbalance_w: Int64Array,
    prices: Int64Array,
    imbalance_price: Int64Array,
    total_step_w: Int64Array,
    site_count: int,
) -> Logarithms:
    """Lower the minimum where an imbalance keeps its sign and half of its size; double it after a reversal.

    A price moves by the imbalance over the sum of the steps. With a fixed minimum, a small shortage would
    take hundreds of rounds to reach a costly device. A price that moves too fast doubles the minimum too,
    since it would overshoot that device's cost. So does a `total_step_w` at which rounding would move it,
    unless no site has moved against an imbalance beyond MIN_PERSISTENT_IMBALANCE_W. With steps of a few W, a
    smaller one would give every site an offset, and their responses, which move the price, would round to 0.

    Only for that reason does the minimum pass MIN_WEIGHT. The requests of sites of a few kW have minimum
    steps, and a price that moved by the imbalance over far smaller ones would overshoot in every round.
    """
    adapted, response_w = np.empty_like(min_weights), _MIN_TOTAL_RESPONSE_W * isqrt(site_count)
    by_zone = min_weights, imbalance_w, previous_imbalance_w, prices, imbalance_price, total_step_w
    _adapt_min_weights(0, len(adapted), *by_zone, response_w, adapted)
    return adapted


@kernel
def _adapt_min_weights(
    start: int,
    stop: int,
    min_weights: _WeightRows,
    imbalances_w: Rows,
    previous_imbalances_w: Rows,
    prices: Rows,
    imbalance_prices: Rows,
    total_step_w: Rows,
    min_response_w: int,
    adapted: _NewWeightRows,
) -> None:
    for zone in range(start, stop):
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index = (zone, market, interval)
                imbalance_w, previous_w, price = (
                    imbalances_w[index],
                    previous_imbalances_w[index],
                    abs(prices[index]),
                )
                has_same_sign = min(imbalance_w, previous_w) > 0 or max(imbalance_w, previous_w) < 0
                is_slow = abs(imbalance_prices[index]) < max(price, _MIN_SPEED_PRICE) // _SPEED_DIVISOR
                is_persistent = abs(imbalance_w) > max(abs(previous_w) >> 1, MIN_PERSISTENT_IMBALANCE_W)
                min_step_w = (min_response_w << PRICE_BITS) // (price + PRICE_FLOOR)
                has_moved = abs(imbalance_w - previous_w) > MAX_RIGID_CHANGE_W
                min_step_w *= has_moved or abs(imbalance_w) <= MIN_PERSISTENT_IMBALANCE_W
                is_persistent &= total_step_w[index] >= 3 * min_step_w  # A change divides the steps by 2.8.
                is_kept = has_same_sign and is_slow and total_step_w[index] >= min_step_w
                change = is_persistent * -_MIN_WEIGHT_CHANGE if is_kept else OCTAVE
                fall = (total_step_w[index] >= 3 * min_step_w) * OCTAVE // 2
                highest = max(min_weights[index] - fall, MIN_WEIGHT)
                highest = MAX_WEIGHT if 0 < total_step_w[index] < min_step_w else highest
                adapted[index] = min(max(min_weights[index] + change, LOWEST_MIN_WEIGHT), highest)


def adapt_weights(
    last: Weights,
    min_weights: Logarithms,
    step_bits: StepBits,
    prices: Int64Array,
    imbalance_price: Int64Array,
    answers: Answers,
    previous: Answers,
    is_adapted: Mask,
    has_previous: Mask,
    is_anchored: bool,
    zones: Zones,
    max_weight: int,
) -> Weights:
    """Raise a weight where the power moves and the marginal cost does not; lower it in the reverse case.

    An anchored request cancels the difference between a marginal cost and the price, which then counts as 0.
    Nor does it move any site in an interval that balances, so standing still lowers no weight by itself.
    """
    weights = last.logarithms
    adapted, is_rigid = np.empty_like(weights), np.empty_like(weights, np.bool_)
    by_zone = min_weights, prices + imbalance_price, np.abs(imbalance_price) * (not is_anchored)
    masks = is_adapted, has_previous
    vectors = answers.power_w, answers.gradient, previous.power_w, previous.gradient
    arguments = (
        zones.site_zones,
        *masks,
        is_anchored,
        max_weight,
        *by_zone,
        *vectors,
        step_bits,
        answers.step_bits,
        weights,
    )
    _adapt_weights(0, len(weights), *arguments, adapted, is_rigid)
    # Without its probes, a missing site's steps can be a few watts, and its next marginal values are noise.
    if len(kept_rows := (~is_adapted).nonzero()[0]):
        is_rigid[kept_rows] = last.is_rigid[kept_rows]
    return Weights(adapted, is_rigid, last.searched if is_anchored else adapted)


def damp_weights(last: Weights, adapted: Weights, step_count: int) -> Weights:
    """ADMM converges for fixed steps. Steps that follow each round's movement can sustain a cycle."""
    if not (passed_counts := [count for count in DAMPING_EIGHTHS if step_count >= count]):
        return adapted
    rise_eighths, fall_eighths = DAMPING_EIGHTHS[max(passed_counts)]
    logarithms, rows = np.empty_like(last.logarithms), (last.logarithms, adapted.logarithms)
    _damp_weights(0, len(logarithms), rise_eighths, fall_eighths, *rows, logarithms)
    return Weights(logarithms, adapted.is_rigid, logarithms)


@kernel
def _damp_weights(
    start: int,
    stop: int,
    rise_eighths: int,
    fall_eighths: int,
    last: _WeightRows,
    adapted: _WeightRows,
    damped: _NewWeightRows,
) -> None:
    for row in range(start, stop):
        for market in range(MARKET_COUNT):
            for interval in range(HORIZON):
                index = (row, market, interval)
                change = adapted[index] - last[index]
                change = change * rise_eighths + 4 >> 3 if change > 0 else -(-change * fall_eighths + 4 >> 3)
                damped[index] = last[index] + change


@kernel
def _adapt_weights(
    start: int,
    stop: int,
    zones: RowZones,
    is_adapted: RowMask,
    has_previous: RowMask,
    is_anchored: int,
    max_weight: int,
    min_weights: _ZoneLogarithms,
    balancing_prices: ZoneValues,
    price_changes: ZoneValues,
    power_w: Rows,
    gradient: Rows,
    previous_power_w: Rows,
    previous_gradient: Rows,
    step_bits: StepRows,
    request_bits: StepRows,
    weights: _WeightRows,
    adapted: _NewWeightRows,
    is_rigid: Annotated[Mask, Output(np.bool_, "row", *VECTOR_SHAPE)],
) -> None:
    """Movement and resistance are in W / (2 * PRICE_SCALE), the unit of a price shifted by `step_bits`."""
    offset_factor, rigid_change = (0, 0) if is_anchored else (3, _RIGID_WEIGHT_CHANGE)
    for row in range(start, stop):
        adapts, is_compared = is_adapted[row], has_previous[row]
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            for interval in range(HORIZON):
                index, zone_index = (row, market, interval), (zone, market, interval)
                bits = np.int64(step_bits[index])
                power_change_w = abs(power_w[index] - previous_power_w[index]) * is_compared
                cost_change = abs(gradient[index] - previous_gradient[index]) * is_compared
                offset = min(abs(gradient[index] + balancing_prices[zone_index]), _MAX_COST_CHANGE)
                movement = _scale_by_step(offset * offset_factor, bits) + (power_change_w << (PRICE_BITS + 1))
                resistance = _scale_by_step(cost_change + price_changes[zone_index], bits)
                is_still = power_change_w <= MAX_RIGID_CHANGE_W
                change = _compute_share(movement, movement + resistance) - _MAX_WEIGHT_CHANGE
                change -= rigid_change * (is_still & is_compared)
                weight = min(max(weights[index] + change, min_weights[zone_index]), max_weight)
                adapted[index] = weight if adapts else weights[index]
                is_rigid[index] = is_still & adapts
            # Few probes move a site, and a branch would keep the loop above from being vectorized.
            probed_count = 0
            for interval in range(HORIZON):
                index = (row, market, interval)
                probed_count += (request_bits[index] > step_bits[index]) & ~is_rigid[index]
            for interval in range(HORIZON * (adapts & is_compared & (probed_count > 0))):
                index = (row, market, interval)
                if request_bits[index] > step_bits[index] and not is_rigid[index]:
                    probe_bits = np.int64(request_bits[index])
                    movement = abs(power_w[index] - previous_power_w[index]) << (PRICE_BITS + 1)
                    resistance = _scale_by_step(abs(gradient[index] - previous_gradient[index]), probe_bits)
                    slope_bits = probe_bits - _count_doublings(movement, resistance)
                    weight = weights[index] + OCTAVE * (slope_bits - np.int64(step_bits[index]))
                    adapted[index] = max(adapted[index], min(weight, max_weight))


def _count_doublings(movement: int, resistance: int) -> int:
    """Return log2((movement + resistance) / movement), rounded down, for a positive `movement`."""
    count, total = 0, movement + resistance
    while total >= 2 * movement:
        count, total = count + 1, total >> 1
    return count


def _scale_by_step(magnitude: int, bits: np.int64) -> int:
    product: int = min(magnitude, _MAX_COST_CHANGE, _MAX_PRODUCT >> bits) << bits  # type: ignore
    return product + (WEIGHT_DAMPING_W << (PRICE_BITS + 1))


def _compute_share(part: int, total: int) -> int:
    """Return `part // (total >> _CHANGE_BITS)` by long division, which is vectorized, unlike a division."""
    divisor, share = total >> _CHANGE_BITS, 0
    for bit in range(_CHANGE_BITS, -1, -1):
        is_set = part >= divisor << bit
        part -= (divisor << bit) * is_set
        share += (1 << bit) * is_set
    return share


def sum_step_shares(site_zones: Int64Array, step_bits: StepBits, total_bits: StepBits) -> Int64Array:
    """Return each site's steps over its zone's `total_bits`, summed over the markets and intervals."""
    shares = np.empty(len(step_bits), np.int64)
    _sum_step_shares(0, len(shares), site_zones, step_bits, total_bits, shares)
    return shares


@kernel
def _sum_step_shares(
    start: int,
    stop: int,
    zones: RowZones,
    step_bits: StepRows,
    total_bits: Annotated[StepBits, Input(np.uint8, "zone", MARKET_COUNT, HORIZON)],
    shares: NewRowValues,
) -> None:
    for row in range(start, stop):
        share = 0
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            for interval in range(HORIZON):
                bits: Any = np.int64(total_bits[zone, market, interval]) - step_bits[row, market, interval]
                share += _WHOLE_SHARE >> max(bits, 0)
        shares[row] = share
