"""Adapts the step of each site, market and interval: step = width * weight * step_scale.

The factors are base-2 logarithms in 1 / OCTAVE, so a product is a sum of 16-bit integers.
update.py gives the formulas, and journal/exchange-algorithm.md the evidence for the constants.
"""

from math import isqrt
from typing import Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.market.arrays import Mask, divide_magnitudes, split_sites
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.zones import Zones
from gridquorum.protocol.steps import MAX_STEP_BITS, StepBits
from gridquorum.protocol.units import MAX_POWER_W, PRICE_BITS, PRICE_SCALE, VECTOR_SHAPE, Int64Array

Logarithms = NDArray[np.int16]

_OCTAVE_BITS: Final = 4
OCTAVE: Final = 1 << _OCTAVE_BITS
STEP_SCALE_BITS: Final = 16
MIN_WEIGHT: Final = -6 * OCTAVE
MAX_WEIGHT: Final = 5 * OCTAVE // 2
# What the last solve learned holds only in part, so a warm start limits the weights to this range.
WARM_WEIGHT_RANGE: Final = (-5 * OCTAVE, 3 * OCTAVE // 2)
# The minimum weight of an interval in which an imbalance above MIN_PERSISTENT_IMBALANCE_W persists.
LOWEST_MIN_WEIGHT: Final = -15 * OCTAVE
MIN_PERSISTENT_IMBALANCE_W: Final = 100
# A price moves too fast if a round changes it by 1 / _SPEED_DIVISOR of itself, and of _MIN_SPEED_PRICE.
_SPEED_DIVISOR: Final = 4
_MIN_SPEED_PRICE: Final = PRICE_SCALE // 4
# Movements of a few W are rounding, and leave a weight unchanged.
WEIGHT_DAMPING_W: Final = 8
# Above this price, steps shrink as the price grows, so that a shortage raises it geometrically.
SCARCITY_PRICE: Final = PRICE_SCALE
# A round changes a weight by at most this much, which is a factor of 4.
_MAX_WEIGHT_CHANGE: Final = 2 * OCTAVE
_MAX_COST_CHANGE: Final = 1 << 29
# Products of prices and longer steps, which only connections of several GW have, saturate within int64.
MAX_UNSATURATED_SHIFT: Final = 32
# Of a site's width to the sum of all other sites' in its market.
_MAX_WIDTH_RATIO: Final = 4
_MAX_WIDTH_W: Final = MAX_POWER_W + 1
# The least integer with each logarithm. Each integer square root halves the exponent.
_THRESHOLDS: Final = np.array(
    [isqrt(isqrt(isqrt(isqrt((1 << exponent) - 1)))) + 1 for exponent in range(37 * OCTAVE)], np.int64
)


def limit_widths(width_w: Int64Array) -> Int64Array:
    """No site trades more than all others, so a nominally unlimited connection must not set the steps."""
    width_w = np.minimum(width_w, _MAX_WIDTH_W)
    others_w = width_w.sum(0) - width_w
    return np.where(others_w > 0, np.minimum(width_w, _MAX_WIDTH_RATIO * others_w), width_w)


def compute_logarithms(values: Int64Array | int) -> Logarithms:
    """Return floor(OCTAVE * log2(values)) for positive `values` below 2^37."""
    return np.asarray(np.searchsorted(_THRESHOLDS, values, "right") - 1, np.int16)


def compute_steps(
    width_w: Int64Array, weights: Logarithms, step_scale: int, prices: Int64Array, zones: Zones
) -> StepBits:
    """Return the nearest powers of two: at least 1, except where `width_w` is 0."""
    scarcity = compute_logarithms(np.maximum(np.abs(prices), SCARCITY_PRICE))
    # Half an octave rounds, and a whole one turns an exponent into a bit length.
    offset = compute_logarithms(step_scale * SCARCITY_PRICE >> STEP_SCALE_BITS) + 3 * OCTAVE // 2
    logarithms = weights + zones.spread(offset - scarcity)
    logarithms += compute_logarithms(width_w)
    logarithms >>= _OCTAVE_BITS
    step_bits = logarithms.clip(np.int16(1), np.int16(MAX_STEP_BITS)).astype(np.uint8)
    step_bits[width_w[:, :, 0] == 0] = 0
    return step_bits


def adapt_min_weights(
    min_weights: Logarithms,
    imbalance_w: Int64Array,
    previous_imbalance_w: Int64Array,
    prices: Int64Array,
    imbalance_price: Int64Array,
) -> Logarithms:
    """Halve the minimum where an imbalance keeps its sign and half of its size; double it after a reversal.

    A price moves by the imbalance over the sum of the steps. With a fixed minimum, a small shortage would
    take hundreds of rounds to reach a costly device. A price that moves too fast doubles the minimum too,
    since it would overshoot that device's cost.
    """
    has_same_sign = np.sign(imbalance_w) * np.sign(previous_imbalance_w) > 0
    is_slow = np.abs(imbalance_price) < np.maximum(np.abs(prices), _MIN_SPEED_PRICE) // _SPEED_DIVISOR
    is_persistent = np.abs(imbalance_w) > np.maximum(
        np.abs(previous_imbalance_w) >> 1, MIN_PERSISTENT_IMBALANCE_W
    )
    change = np.where(has_same_sign & is_slow, is_persistent * -OCTAVE, OCTAVE)
    return (min_weights + change).clip(LOWEST_MIN_WEIGHT, MIN_WEIGHT).astype(np.int16)


def compute_weight_changes(
    step_bits: StepBits,
    prices: Int64Array,
    imbalance_price: Int64Array,
    answers: Answers,
    previous: Answers,
    has_previous: Mask,
    zones: Zones,
) -> tuple[Logarithms, Int64Array]:
    """Raise a weight where the power moves and the marginal cost does not; lower it in the reverse case.

    Also returns each zone's sum of absolute changes in power.
    Movement and resistance are in W / (2 * PRICE_SCALE), the unit of a price shifted by `step_bits`.
    """
    changes, total_change_w = np.empty(step_bits.shape, np.int16), np.zeros(VECTOR_SHAPE, np.int64)
    balancing_prices, price_changes = prices + imbalance_price, np.abs(imbalance_price)
    damping, is_first = WEIGHT_DAMPING_W << (PRICE_BITS + 1), ~has_previous
    for sites in split_sites(len(changes)):
        shifts, gradient = step_bits[sites].astype(np.int64), answers.gradient[sites]
        power_change = answers.power_w[sites] - previous.power_w[sites]
        resistance = gradient - previous.gradient[sites]
        if is_first[sites].any():
            power_change[is_first[sites]] = resistance[is_first[sites]] = 0
        total_change_w += np.abs(power_change, out=power_change).sum(0)
        power_change <<= PRICE_BITS + 1
        movement = gradient + zones.spread(balancing_prices, sites)
        _scale_by_steps(np.abs(movement, out=movement), shifts)
        movement += power_change
        movement += damping
        np.abs(resistance, out=resistance)
        resistance += zones.spread(price_changes, sites)
        _scale_by_steps(resistance, shifts)
        resistance += damping
        resistance += movement
        resistance >>= (2 * _MAX_WEIGHT_CHANGE).bit_length() - 1
        changes[sites] = divide_magnitudes(movement, resistance)
    changes -= _MAX_WEIGHT_CHANGE
    limited = zones.limited_sites
    limited_w = (
        np.abs(answers.power_w[limited] - previous.power_w[limited]) * has_previous[limited, None, None]
    )
    return changes, zones.split_total(total_change_w, limited_w)


def _scale_by_steps(magnitudes: Int64Array, shifts: Int64Array) -> None:
    if magnitudes.max() > _MAX_COST_CHANGE:
        np.minimum(magnitudes, _MAX_COST_CHANGE, out=magnitudes)
    if shifts.max() > MAX_UNSATURATED_SHIFT:
        np.minimum(magnitudes, _MAX_COST_CHANGE << MAX_UNSATURATED_SHIFT >> shifts, out=magnitudes)
    magnitudes <<= shifts
