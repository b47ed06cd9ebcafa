"""When a solve may begin to close and when it may end, and the prices that it publishes."""

from math import isqrt
from operator import mul
from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import clip_values, split_sites, sum_products
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import MAX_PRICE, Exchange, Observation, Requests
from gridquorum.market.exchange.weights import SCARCITY_PRICE
from gridquorum.protocol.units import PRICE_BITS, PRICE_SCALE, VECTOR_SHAPE, Int64Array

MIN_LEVEL: Final = 4
# Closing may begin when another round would save less than the traded value divided by this.
CONVERGENCE_RATIO: Final = 80_000
# The same, for the value of the remaining imbalance.
IMBALANCE_VALUE_RATIO: Final = 16_000
# Closing gets stricter as a district shrinks below this size; see `get_strictness`.
SMALL_DISTRICT_SITE_COUNT: Final = 32
MAX_STRICTNESS: Final = 64
# A scarcity price is mostly a transfer between sites, while the cost target is relative to what they spend.
SCARCITY_VALUE_DIVISOR: Final = 32
# These keep a site's saving within int64.
_SAVING_PRICE_BITS: Final = 16
_MAX_SAVING_PRICE: Final = 16 * PRICE_SCALE


class Closing(Struct, frozen=True):
    """The rounds of closing so far. Smaller steps make prices swing more, so later rounds count for less."""

    round_count: int = 0
    price_sum: Int64Array = np.zeros(VECTOR_SHAPE, np.int64)
    weight_sum: int = 0
    # The first round with the current level.
    level_round: int = 0

    def add_round(self, exchange: Exchange, observation: Observation, round_number: int) -> "Closing":
        prices = clip_values(exchange.requests.prices + observation.imbalance_price, MAX_PRICE)
        weight = isqrt(exchange.level)
        price_sum = self.price_sum + weight * prices
        return Closing(self.round_count + 1, price_sum, self.weight_sum + weight, round_number + 1)

    def get_prices(self) -> Int64Array:
        return self.price_sum // self.weight_sum


def reduce_level(level: int) -> int:
    return max(level * 5 // 8, MIN_LEVEL)


def get_strictness(requests: Requests) -> int:
    """Return the factor by which the district's size tightens the convergence test and delays forced closing.

    Among few sites, one device that slides along a nearly flat cost can hide most of the gap, and a round is
    cheap.
    """
    return min(max(SMALL_DISTRICT_SITE_COUNT**2 // len(requests.step_bits) ** 2, 1), MAX_STRICTNESS)


def has_converged(requests: Requests, observation: Observation) -> bool:
    """Whether moving each site by its step times its cost difference would save next to nothing."""
    prices = requests.prices + observation.imbalance_price
    # Sites can agree on a price at which they are far from balance. A leader could make the assumed vectors
    # balance by omitting a round's bids.
    imbalance_w, imbalance_price = observation.accepted_imbalance_w, observation.accepted_imbalance_price
    imbalance_cost = _multiply_exactly(imbalance_w, imbalance_price) // 2
    ratio = CONVERGENCE_RATIO * get_strictness(requests)
    max_saving = _compute_traded_value(prices, observation.answers) // ratio - imbalance_cost
    shift = PRICE_BITS - _SAVING_PRICE_BITS
    is_counted = ~observation.is_held & (observation.is_accepted | observation.has_previous)
    saving = 0
    for sites in split_sites(len(is_counted)):
        difference = clip_values(observation.answers.gradient[sites] + prices, _MAX_SAVING_PRICE)
        np.abs(difference, out=difference)
        difference >>= shift
        movement_w = difference << requests.step_bits[sites].astype(np.int64)
        movement_w >>= _SAVING_PRICE_BITS + 1
        # A site cannot move in a market in which it has no connection.
        movement_w[requests.step_bits[sites, :, 0] == 0] = 0
        saving += sum(sum_products(movement_w, difference)[is_counted[sites]].tolist()) << shift
        if saving > max_saving:
            return False
    return True


def is_imbalance_negligible(prices: Int64Array, imbalance_w: Int64Array, answers: Answers) -> bool:
    """In a small district, the energy within the balance tolerance is worth more than the cost target."""
    imbalance_value = abs(_multiply_exactly(prices, imbalance_w))
    return IMBALANCE_VALUE_RATIO * imbalance_value <= _compute_traded_value(prices, answers)


def _compute_traded_value(prices: Int64Array, answers: Answers) -> int:
    ordinary_prices = np.minimum(np.abs(prices), SCARCITY_PRICE)
    premiums = (np.abs(prices) - ordinary_prices) // SCARCITY_VALUE_DIVISOR
    return _multiply_exactly(ordinary_prices + premiums, np.abs(answers.power_w).sum(0, np.int64))


def _multiply_exactly(first: Int64Array, second: Int64Array) -> int:
    product: int = sum(map(mul, first.ravel().tolist(), second.ravel().tolist()))
    return product
