"""The exchange update in integers: relaxed ADMM with a step for each site, market and interval.

docs/exchange.md gives the formulas, and journal/exchange-algorithm.md the evidence for the constants.
The limits below keep every intermediate value within int64.
"""

from math import isqrt
from operator import mul
from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import Mask, clip_values, divide_magnitudes, map_site_blocks, sum_products
from gridquorum.market.convexity import Answers
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON, PRICE_BITS, PRICE_SCALE, VECTOR_SHAPE, Int64Array

MAX_WIDTH_W: Final = 1 << 31
# Of a site's width to the sum of all other sites' in its market.
MAX_WIDTH_RATIO: Final = 4
MAX_REFERENCE_W: Final = (1 << 31) - 1
MAX_STEP_W: Final = 1 << 31
MAX_IMBALANCE_W: Final = 1 << 37
MAX_PRICE: Final = 1 << 34
MAX_PRICE_DIFFERENCE: Final = 1 << 30
# A round may change a price by this much, or by half of that price if that is more.
BASE_PRICE_CHANGE: Final = 4 * PRICE_SCALE

WEIGHT_BITS: Final = 12
MIN_WEIGHT: Final = 128
MAX_WEIGHT: Final = 24_576
# What the last solve learned holds only in part, so a warm start limits the weights to this range.
WARM_WEIGHT_RANGE: Final = (320, 16_384)
# The largest factor by which a round changes a weight.
WEIGHT_GAIN: Final = 4
# Movements of a few W are rounding, and leave a weight unchanged.
WEIGHT_DAMPING_W: Final = 32
LEVEL_BITS: Final = 16
MIN_LEVEL: Final = 4
# Above infeasible_price / this, steps shrink as a price grows, so that a shortage raises it geometrically.
SCARCITY_PRICE_DIVISOR: Final = 256
# Closing may begin when another round would save less than the traded value divided by this.
CONVERGENCE_RATIO: Final = 80_000
_CONVERGENCE_BITS: Final = 16
# The same, for the value of the remaining imbalance.
IMBALANCE_VALUE_RATIO: Final = 16_000


class WarmStart(Record, frozen=True):
    first_interval: int
    prices: Int64Array
    reference_w: Int64Array
    weights: Int64Array


class Requests(Struct, frozen=True):
    """What one round asks of the sites."""

    prices: Int64Array
    reference_w: Int64Array
    step_w: Int64Array


class Exchange(Struct, frozen=True):
    requests: Requests
    width_w: Int64Array
    scarcity_price: int
    weights: Int64Array
    level: int
    # Decaying sums of how far each value moved, and of how far its marginal cost did, times its step.
    movement_w: Int64Array
    resistance_w: Int64Array


class Observation(Struct, frozen=True):
    """What a round has shown. A site that is neither accepted nor held is assumed to follow its request."""

    # Each site's last accepted answer, after this round and before it.
    answers: Answers
    previous: Answers
    is_accepted: Mask
    # The sites that had an accepted answer before this round.
    has_previous: Mask
    is_held: Mask
    assumed_w: Int64Array
    imbalance_w: Int64Array
    # The price change that would remove the imbalance if every site moved by its whole step.
    imbalance_price: Int64Array


class Closing(Struct, frozen=True):
    """The rounds of closing so far. Smaller steps make prices swing more, so later rounds count for less."""

    round_count: int = 0
    price_sum: Int64Array = np.zeros(VECTOR_SHAPE, np.int64)
    weight_sum: int = 0

    def add_round(self, exchange: Exchange, observation: Observation) -> "Closing":
        prices = clip_values(exchange.requests.prices + observation.imbalance_price, MAX_PRICE)
        weight = isqrt(exchange.level)
        return Closing(self.round_count + 1, self.price_sum + weight * prices, self.weight_sum + weight)

    def get_prices(self) -> Int64Array:
        return self.price_sum // self.weight_sum


def get_starting_prices(parameters: MarketParameters) -> Int64Array:
    return np.repeat(np.array(parameters.starting_prices, np.int64), HORIZON).reshape(VECTOR_SHAPE)


def start_exchange(
    parameters: MarketParameters, width_w: Int64Array, warm_start: WarmStart | None, first_interval: int
) -> Exchange:
    width_w = _limit_widths(width_w)
    zeros = np.zeros((len(width_w), *VECTOR_SHAPE), np.int64)
    if warm_start is None:
        prices = get_starting_prices(parameters)
        reference_w, weights, level = zeros, zeros + (1 << WEIGHT_BITS), parameters.cold_level
    else:
        columns = np.arange(HORIZON) + first_interval - warm_start.first_interval
        # A plan's end is shaped by its terminal conditions, so the old last interval predicts the new one
        # better than the same time of the day before.
        columns[-1] = HORIZON - 1
        prices, reference_w, weights = (
            array.take(columns % HORIZON, axis=-1)
            for array in (warm_start.prices, warm_start.reference_w, warm_start.weights)
        )
        reference_w, weights = reference_w * (width_w > 0), weights.clip(*WARM_WEIGHT_RANGE)
        level = parameters.warm_level
    scarcity_price = parameters.infeasible_price // SCARCITY_PRICE_DIVISOR
    requests = Requests(prices, reference_w, _compute_steps(width_w, weights, level, prices, scarcity_price))
    return Exchange(requests, width_w, scarcity_price, weights, level, zeros, zeros)


def observe_round(
    requests: Requests,
    target_w: Int64Array,
    answers: Answers,
    previous: Answers,
    is_accepted: Mask,
    has_previous: Mask,
    is_held: Mask,
) -> Observation:
    assumed_w, is_missing = answers.power_w, ~(is_accepted | is_held)
    if is_missing.any():
        assumed_w = assumed_w.copy()
        assumed_w[is_missing] = requests.reference_w[is_missing]
    imbalance_w = assumed_w.sum(0) - target_w
    imbalance_price = _divide_by_steps(imbalance_w, _sum_steps(requests.step_w, is_held), requests.prices)
    return Observation(
        answers, previous, is_accepted, has_previous, is_held, assumed_w, imbalance_w, imbalance_price
    )


def has_converged(requests: Requests, observation: Observation) -> bool:
    """Whether moving each site by its step times its cost difference would save next to nothing."""
    answers, shift = observation.answers, PRICE_BITS - _CONVERGENCE_BITS
    prices = requests.prices + observation.imbalance_price

    def compute_savings(sites: slice) -> tuple[Int64Array]:
        difference = clip_values(answers.gradient[sites] + prices, BASE_PRICE_CHANGE) >> shift
        movement_w = _multiply_scaled(requests.step_w[sites], difference, _CONVERGENCE_BITS)
        return (sum_products(movement_w, difference),)

    (savings,) = map_site_blocks(compute_savings, len(answers.gradient))
    is_counted = ~observation.is_held & (observation.is_accepted | observation.has_previous)
    # Each site's sum fits int64; the district's needs Python integers.
    saving: int = sum(savings[is_counted].tolist())
    # Sites can agree on a price at which they are far from balance.
    imbalance_cost = _multiply_exactly(observation.imbalance_w, observation.imbalance_price) // 2
    return CONVERGENCE_RATIO * ((saving << shift) + imbalance_cost) <= _compute_traded_value(prices, answers)


def is_imbalance_negligible(prices: Int64Array, imbalance_w: Int64Array, answers: Answers) -> bool:
    """In a small district, the energy within the balance tolerance is worth more than the cost target."""
    return IMBALANCE_VALUE_RATIO * abs(_multiply_exactly(prices, imbalance_w)) <= _compute_traded_value(
        prices, answers
    )


def reduce_level(level: int) -> int:
    return max(level * 5 // 8, MIN_LEVEL)


def update_exchange(
    exchange: Exchange, observation: Observation, level: int, is_relaxed: bool, adapts_weights: bool
) -> Exchange:
    """Return the next round's exchange.

    The new price is the mean of the sites' marginal costs, weighted by their new steps. With unchanged steps
    that is ADMM's multiplier update; with changed ones, it keeps the change itself from causing imbalance.
    """
    prices, is_held = exchange.requests.prices, observation.is_held
    is_pulling = observation.is_accepted & ~is_held

    def compute_steps_and_pulls(sites: slice) -> tuple[Int64Array, ...]:
        weights, movement_w, resistance_w = (
            _adapt_weights(exchange, observation, sites) if adapts_weights else _get_weights(exchange, sites)
        )
        step_w = _compute_steps(exchange.width_w[sites], weights, level, prices, exchange.scarcity_price)
        difference = observation.answers.gradient[sites] + prices
        difference[~is_pulling[sites]] = 0
        # How much less each site would draw at the old price.
        pull_w = _multiply_scaled(step_w, clip_values(difference, MAX_PRICE_DIFFERENCE), PRICE_BITS)
        # A late answer revealed its cost under a smaller step, which must not multiply its say in the price.
        max_pull_w = WEIGHT_GAIN * exchange.width_w[sites]
        np.maximum(np.minimum(pull_w, max_pull_w, out=pull_w), -max_pull_w, out=pull_w)
        return weights, movement_w, resistance_w, step_w, pull_w

    weights, movement_w, resistance_w, step_w, pull_w = map_site_blocks(compute_steps_and_pulls, len(is_held))
    total_step_w = _sum_steps(step_w, is_held)
    price_change = _divide_by_steps(-pull_w.sum(0), total_step_w, prices)
    # Some sites cannot move, so the shares of the imbalance sum to 5/4 of it.
    correction = _divide_by_steps(observation.imbalance_w, total_step_w, prices) * 5 // 4
    if is_relaxed:
        correction += price_change >> 1

    def compute_references(sites: slice) -> tuple[Int64Array]:
        share_w = _multiply_scaled(step_w[sites], correction, PRICE_BITS)
        if is_relaxed:
            share_w += pull_w[sites] >> 1
        share_w[is_held[sites]] = 0
        return (clip_values(observation.assumed_w[sites] - share_w, MAX_REFERENCE_W),)

    (reference_w,) = map_site_blocks(compute_references, len(is_held))
    requests = Requests(clip_values(prices + price_change, MAX_PRICE), reference_w, step_w)
    return Exchange(
        requests, exchange.width_w, exchange.scarcity_price, weights, level, movement_w, resistance_w
    )


def _limit_widths(width_w: Int64Array) -> Int64Array:
    """No site trades more than all others, so a nominally unlimited connection must not set the steps."""
    width_w = np.minimum(width_w, MAX_WIDTH_W)
    others_w = width_w.sum(0) - width_w
    return np.where(others_w > 0, np.minimum(width_w, MAX_WIDTH_RATIO * others_w), width_w)


def _get_weights(exchange: Exchange, sites: slice) -> tuple[Int64Array, Int64Array, Int64Array]:
    return exchange.weights[sites], exchange.movement_w[sites], exchange.resistance_w[sites]


def _adapt_weights(
    exchange: Exchange, observation: Observation, sites: slice
) -> tuple[Int64Array, Int64Array, Int64Array]:
    """Raise a weight where the power moves and the marginal cost does not; lower it in the reverse case."""
    answers, previous, has_previous = (
        observation.answers,
        observation.previous,
        observation.has_previous[sites],
    )
    step_w, power_w = exchange.requests.step_w[sites], answers.power_w[sites]
    old_weights, old_movement_w, old_resistance_w = _get_weights(exchange, sites)
    share_w = _multiply_scaled(step_w, observation.imbalance_price, PRICE_BITS)
    surprise_w = power_w - exchange.requests.reference_w[sites]
    surprise_w -= share_w
    cost_change = clip_values(answers.gradient[sites] - previous.gradient[sites], MAX_PRICE_DIFFERENCE)
    movement_w = _accumulate(old_movement_w, surprise_w, power_w - previous.power_w[sites], has_previous)
    resistance_w = _accumulate(
        old_resistance_w, share_w, _multiply_scaled(step_w, cost_change, PRICE_BITS), has_previous
    )
    base_w = movement_w + resistance_w
    base_w += WEIGHT_DAMPING_W
    numerator, denominator = movement_w * (WEIGHT_GAIN - 1), resistance_w * (WEIGHT_GAIN - 1)
    numerator += base_w
    numerator *= old_weights
    denominator += base_w
    weights = divide_magnitudes(numerator, denominator).clip(MIN_WEIGHT, MAX_WEIGHT)
    if (is_missing := ~observation.is_accepted[sites]).any():
        weights[is_missing] = old_weights[is_missing]
        movement_w[is_missing] = old_movement_w[is_missing]
        resistance_w[is_missing] = old_resistance_w[is_missing]
    return weights, movement_w, resistance_w


def _accumulate(
    total_w: Int64Array, residual_w: Int64Array, change_w: Int64Array, has_change: Mask
) -> Int64Array:
    """Return total_w / 4 + |residual_w| / 2 + |change_w|. Overwrites residual_w and change_w."""
    change_w[~has_change] = 0
    np.abs(residual_w, out=residual_w)
    residual_w += total_w >> 1
    residual_w >>= 1
    residual_w += np.abs(change_w, out=change_w)
    return residual_w


def _compute_steps(
    width_w: Int64Array, weights: Int64Array, level: int, prices: Int64Array, scarcity_price: int
) -> Int64Array:
    if np.abs(prices).max() <= scarcity_price:
        step_w = weights * ((width_w * level) >> WEIGHT_BITS)
    else:
        levels = np.maximum(level * scarcity_price // np.maximum(np.abs(prices), scarcity_price), MIN_LEVEL)
        step_w = weights * ((width_w * levels) >> WEIGHT_BITS)
    step_w >>= LEVEL_BITS
    step_w += np.sign(width_w)
    return clip_values(step_w, MAX_STEP_W)


def _sum_steps(step_w: Int64Array, is_held: Mask) -> Int64Array:
    total_step_w: Int64Array = step_w.sum(0) - step_w[is_held].sum(0)
    return total_step_w


def _divide_by_steps(power_w: Int64Array, total_step_w: Int64Array, prices: Int64Array) -> Int64Array:
    """Return the limited price change that moves sites with these steps by power_w in total."""
    change = (clip_values(power_w, MAX_IMBALANCE_W) << PRICE_BITS) // np.maximum(total_step_w, 1)
    limit = (np.abs(prices) >> 1).clip(BASE_PRICE_CHANGE, MAX_PRICE_DIFFERENCE)
    return np.where(total_step_w > 0, change.clip(-limit, limit), 0)


def _compute_traded_value(prices: Int64Array, answers: Answers) -> int:
    return _multiply_exactly(np.abs(prices), np.abs(answers.power_w).sum(0))


def _multiply_exactly(first: Int64Array, second: Int64Array) -> int:
    product: int = sum(map(mul, first.ravel().tolist(), second.ravel().tolist()))
    return product


def _multiply_scaled(step_w: Int64Array, prices: Int64Array, bits: int) -> Int64Array:
    """Return step_w * prices / 2^bits, rounded to nearest so that a sum over sites has no bias."""
    power_w = step_w * prices
    power_w += 1 << (bits - 1)
    power_w >>= bits
    return power_w
