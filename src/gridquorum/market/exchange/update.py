"""The exchange update in integers: relaxed ADMM with a step for each site, market and interval.

docs/exchange.md gives the formulas, and journal/exchange-algorithm.md the evidence for the constants.
Arrays by site are stored in the smallest type that fits, and widened block by block. The limits below keep
every intermediate value within int64.
"""

from typing import Annotated, Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import Mask, clip_values, split_sites
from gridquorum.market.columns import BY_SITE
from gridquorum.market.exchange import weights as weight_rules
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.weights import Logarithms
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import StepBits, expand_steps
from gridquorum.protocol.units import HORIZON, PRICE_BITS, PRICE_SCALE, VECTOR_SHAPE, Int32Array, Int64Array

MAX_POWER_W: Final = (1 << 31) - 1
MAX_IMBALANCE_W: Final = 1 << 37
MAX_PRICE: Final = 1 << 34
MAX_PRICE_DIFFERENCE: Final = 1 << 30
# A round may change a price by this much, or by half of that price if that is more.
BASE_PRICE_CHANGE: Final = 4 * PRICE_SCALE
# A late answer revealed its cost under a smaller step, which must not multiply its share in the price.
MAX_PULL_PER_WIDTH: Final = 4


class WarmStart(Record, frozen=True):
    first_interval: int
    prices: Int64Array
    reference_w: Annotated[Int32Array, BY_SITE]
    weights: Annotated[Logarithms, BY_SITE]


class Requests(Struct, frozen=True):
    """What one round asks of the sites."""

    prices: Int64Array
    reference_w: Int32Array
    step_bits: StepBits


class Exchange(Struct, frozen=True):
    requests: Requests
    width_w: Int64Array
    weights: Logarithms
    level: int
    # By market and interval.
    total_step_w: Int64Array
    min_weights: Logarithms
    accepted_imbalance_w: Int64Array

    @property
    def has_shortage(self) -> bool:
        is_lowered = self.min_weights < weight_rules.MIN_WEIGHT - weight_rules.OCTAVE
        return bool((is_lowered | (np.abs(self.requests.prices) > weight_rules.SCARCITY_PRICE)).any())


class Observation(Struct, frozen=True):
    """What a round has shown. A site that is neither accepted nor held is assumed to follow its request."""

    # Each site's last accepted answer, after this round and before it.
    answers: Answers
    previous: Answers
    is_accepted: Mask
    # The sites that had an accepted answer before this round.
    has_previous: Mask
    is_held: Mask
    assumed_w: Int32Array
    imbalance_w: Int64Array
    # The price change that would remove the imbalance if every site moved by its whole step.
    imbalance_price: Int64Array
    # Those of `answers`, which an assumption about a missing site cannot hide.
    accepted_imbalance_w: Int64Array
    accepted_imbalance_price: Int64Array


def get_starting_prices(parameters: MarketParameters) -> Int64Array:
    return np.repeat(np.array(parameters.starting_prices, np.int64), HORIZON).reshape(VECTOR_SHAPE)


def start_exchange(
    parameters: MarketParameters, width_w: Int64Array, warm_start: WarmStart | None, first_interval: int
) -> Exchange:
    width_w = weight_rules.limit_widths(width_w)
    if warm_start is None:
        prices, level = get_starting_prices(parameters), parameters.cold_level
        reference_w = np.zeros((len(width_w), *VECTOR_SHAPE), np.int32)
        weights = np.zeros(reference_w.shape, np.int16)
    else:
        columns = np.arange(HORIZON) + first_interval - warm_start.first_interval
        # A plan's end is shaped by its terminal conditions, so the old last interval predicts the new one
        # better than the same time of the day before.
        columns[-1] = HORIZON - 1
        columns %= HORIZON
        prices, level = warm_start.prices.take(columns, axis=-1), parameters.warm_level
        reference_w = warm_start.reference_w.take(columns, axis=-1) * (width_w > 0)
        weights = warm_start.weights.take(columns, axis=-1).clip(*weight_rules.WARM_WEIGHT_RANGE)
    step_bits = weight_rules.compute_steps(width_w, weights, level, prices)
    return Exchange(
        Requests(prices, reference_w, step_bits),
        width_w,
        weights,
        level,
        expand_steps(step_bits).sum(0),
        np.full(VECTOR_SHAPE, weight_rules.MIN_WEIGHT, np.int16),
        np.zeros(VECTOR_SHAPE, np.int64),
    )


def observe_round(
    exchange: Exchange,
    target_w: Int64Array,
    answers: Answers,
    previous: Answers,
    is_accepted: Mask,
    has_previous: Mask,
    is_held: Mask,
) -> Observation:
    requests, assumed_w, total_w = exchange.requests, answers.power_w, answers.total_w
    if (is_missing := ~(is_accepted | is_held)).any():
        assumed_w = assumed_w.copy()
        assumed_w[is_missing] = requests.reference_w[is_missing]
        total_w = assumed_w.sum(0, np.int64)
    imbalance_w, accepted_imbalance_w = total_w - target_w, answers.total_w - target_w
    free_step_w = _subtract_held_steps(exchange.total_step_w, requests.step_bits, is_held)
    return Observation(
        answers,
        previous,
        is_accepted,
        has_previous,
        is_held,
        assumed_w,
        imbalance_w,
        _divide_by_steps(imbalance_w, free_step_w, requests.prices),
        accepted_imbalance_w,
        _divide_by_steps(accepted_imbalance_w, free_step_w, requests.prices),
    )


def update_exchange(
    exchange: Exchange,
    observation: Observation,
    level: int,
    is_closing: bool,
    is_relaxed: bool,
    adapts_weights: bool,
) -> Exchange:
    """Return the next round's exchange.

    The new price is the mean of the sites' marginal costs, weighted by their new steps. With unchanged steps
    that is ADMM's multiplier update; with changed ones, it keeps the change itself from causing imbalance.
    """
    prices, accepted_imbalance_w = exchange.requests.prices, observation.accepted_imbalance_w
    weights, min_weights = exchange.weights, exchange.min_weights
    # Closing accelerates the prices already, and pauses so that they wait for a missing site.
    if not is_closing:
        min_weights = weight_rules.adapt_min_weights(
            min_weights,
            accepted_imbalance_w,
            exchange.accepted_imbalance_w,
            prices,
            observation.imbalance_price,
        )
    if adapts_weights:
        weights = _adapt_weights(exchange, observation, min_weights)
    step_bits = weight_rules.compute_steps(exchange.width_w, weights, level, prices)
    pull_w, total_pull_w, total_step_w = _compute_pulls(exchange, observation, step_bits)
    free_step_w = _subtract_held_steps(total_step_w, step_bits, observation.is_held)
    price_change = _divide_by_steps(-total_pull_w, free_step_w, prices)
    # Some sites cannot move, so the shares of the imbalance sum to 5/4 of it.
    correction = _divide_by_steps(observation.imbalance_w, free_step_w, prices) * 5 // 4
    if is_relaxed:
        correction += price_change >> 1
    reference_w = _compute_references(observation, step_bits, correction, pull_w if is_relaxed else None)
    requests = Requests(clip_values(prices + price_change, MAX_PRICE), reference_w, step_bits)
    return Exchange(
        requests, exchange.width_w, weights, level, total_step_w, min_weights, accepted_imbalance_w
    )


def _adapt_weights(exchange: Exchange, observation: Observation, min_weights: Logarithms) -> Logarithms:
    weights = weight_rules.compute_weight_changes(
        exchange.requests.step_bits,
        exchange.requests.prices,
        observation.imbalance_price,
        observation.answers,
        observation.previous,
        observation.has_previous,
    )
    weights += exchange.weights
    np.maximum(weights, min_weights, out=weights)
    np.minimum(weights, np.full_like(min_weights, weight_rules.MAX_WEIGHT), out=weights)
    is_missing = ~observation.is_accepted
    weights[is_missing] = exchange.weights[is_missing]
    return weights


def _compute_pulls(
    exchange: Exchange, observation: Observation, step_bits: StepBits
) -> tuple[Int32Array, Int64Array, Int64Array]:
    """Return how much less each site would draw at the old price, the sum of that, and that of the steps."""
    pull_w = np.empty(step_bits.shape, np.int32)
    total_pull_w, total_step_w = np.zeros((2, *VECTOR_SHAPE), np.int64)
    max_pull_w = np.minimum(MAX_PULL_PER_WIDTH * exchange.width_w, MAX_POWER_W)
    max_pull_w[~observation.is_accepted | observation.is_held] = 0
    min_pull_w = -max_pull_w
    for sites in split_sites(len(pull_w)):
        shifts = step_bits[sites].astype(np.int64)
        difference = observation.answers.gradient[sites] + exchange.requests.prices
        block_w = _multiply_by_steps(clip_values(difference, MAX_PRICE_DIFFERENCE), shifts)
        np.minimum(block_w, max_pull_w[sites], out=block_w)
        pull_w[sites] = np.maximum(block_w, min_pull_w[sites], out=block_w)
        total_pull_w += block_w.sum(0)
        total_step_w += np.left_shift(1, shifts, out=shifts).sum(0)
    # That sum has each step twice, and 1 for a step of 0.
    total_step_w -= (exchange.width_w == 0).sum(0)
    return pull_w, total_pull_w, total_step_w >> 1


def _compute_references(
    observation: Observation, step_bits: StepBits, correction: Int64Array, pull_w: Int32Array | None
) -> Int32Array:
    reference_w = np.empty(step_bits.shape, np.int32)
    for sites in split_sites(len(reference_w)):
        share_w = _multiply_by_steps(correction, step_bits[sites].astype(np.int64))
        if pull_w is not None:
            share_w += (pull_w[sites] >> 1).astype(np.int64)
        np.subtract(observation.assumed_w[sites].astype(np.int64), share_w, out=share_w)
        reference_w[sites] = clip_values(share_w, MAX_POWER_W)
    is_fixed = observation.is_held[:, None] | (step_bits[:, :, 0] == 0)
    reference_w[is_fixed] = observation.assumed_w[is_fixed]
    return reference_w


def _subtract_held_steps(total_step_w: Int64Array, step_bits: StepBits, is_held: Mask) -> Int64Array:
    return total_step_w - expand_steps(step_bits[is_held]).sum(0) if is_held.any() else total_step_w


def _divide_by_steps(power_w: Int64Array, total_step_w: Int64Array, prices: Int64Array) -> Int64Array:
    """Return the limited price change that moves sites with these steps by power_w in total."""
    change = (clip_values(power_w, MAX_IMBALANCE_W) << PRICE_BITS) // np.maximum(total_step_w, 1)
    limit = np.minimum(np.maximum(np.abs(prices) >> 1, BASE_PRICE_CHANGE), MAX_PRICE_DIFFERENCE)
    return np.where(total_step_w > 0, np.maximum(np.minimum(change, limit), -limit), 0)


def _multiply_by_steps(prices: Int64Array, shifts: Int64Array) -> Int64Array:
    """Return the power in W, rounded to nearest so that a sum over sites has no bias."""
    power_w = prices << shifts
    power_w += PRICE_SCALE
    power_w >>= PRICE_BITS + 1
    return power_w
