"""Products and shares of amounts whose intermediate values would exceed int64."""

from itertools import accumulate
from typing import Final

import numpy as np

from gridquorum.market.core.arithmetic import clip_magnitude
from gridquorum.protocol.units import QWH_PER_KWH, Int64Array

MAX_RATE_MICROS_PER_KWH: Final = 1 << 60
_FRACTION_BITS: Final = 31


def compute_values(energy_qwh: Int64Array, prices_micros_per_kwh: Int64Array | int) -> Int64Array:
    """Return energy times price in micros, rounded down exactly."""
    # Dividing a price per site costs more than the rest, and only a product beyond int64 needs it.
    if _find_magnitude(energy_qwh) * _find_magnitude(prices_micros_per_kwh) < 1 << 63:
        products: Int64Array = np.multiply(energy_qwh, prices_micros_per_kwh, dtype=np.int64) // QWH_PER_KWH
        return products
    quotients, remainders = np.divmod(prices_micros_per_kwh, QWH_PER_KWH)
    values: Int64Array = energy_qwh * quotients + energy_qwh * remainders // QWH_PER_KWH
    return values


def _find_magnitude(values: Int64Array | int) -> int:
    highest, lowest = np.maximum.reduce(values, None, initial=1), np.minimum.reduce(values, None, initial=0)
    return max(int(highest), -int(lowest))


def compute_rate(amount_micros: int, weight_qwh: int) -> int:
    """Return the price per kWh at which `weight_qwh` pays `amount_micros`; 0 without any weight."""
    if not weight_qwh:
        return 0
    rate = (amount_micros * QWH_PER_KWH + weight_qwh // 2) // weight_qwh
    return clip_magnitude(rate, MAX_RATE_MICROS_PER_KWH)


def share_amount(amount_micros: int, weights_qwh: Int64Array) -> Int64Array:
    return compute_values(weights_qwh, compute_rate(amount_micros, sum_amounts(weights_qwh)))


def split_amount(amount_micros: int, weights: Int64Array) -> Int64Array:
    """Return parts that sum to exactly `amount_micros`, or zeros if the weights sum to 0."""
    if not (total := sum_amounts(weights)):
        return np.zeros_like(weights)
    sums = np.array(
        [amount_micros * item // total for item in accumulate(weights.tolist(), initial=0)], np.int64
    )
    return sums[1:] - sums[:-1]


def scale_amounts(amounts: Int64Array, numerator: int, denominator: int) -> Int64Array:
    """Multiply by a fraction of at most 1. The fraction, and then each product, is rounded down."""
    if numerator >= denominator:
        return amounts
    fraction = (numerator << _FRACTION_BITS) // denominator
    low_bits = amounts & (1 << _FRACTION_BITS) - 1
    scaled: Int64Array = (amounts >> _FRACTION_BITS) * fraction + (low_bits * fraction >> _FRACTION_BITS)
    return scaled


def sum_amounts(amounts: Int64Array) -> int:
    """Exact for up to 2^31 values."""
    low_bits = amounts & (1 << _FRACTION_BITS) - 1
    return (int((amounts >> _FRACTION_BITS).sum()) << _FRACTION_BITS) + int(low_bits.sum())
