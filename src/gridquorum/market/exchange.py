"""The exchange ADMM update in integers, with a weight for each site, market and interval.

docs/exchange.md gives the formulas. The limits below keep every intermediate value within int64.
"""

from typing import Final

import numpy as np
from msgspec import structs

from gridquorum.market.arrays import Mask
from gridquorum.market.convexity import Answers
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON, PRICE_BITS, VECTOR_SHAPE, Int64Array

MAX_WIDTH_W: Final = 1 << 31
MAX_REFERENCE_W: Final = (1 << 31) - 1
MAX_STEP_W: Final = 1 << 35
MAX_IMBALANCE_W: Final = 1 << 37
MAX_PRICE: Final = 1 << 34
MAX_PRICE_CHANGE: Final = 1 << 26
WEIGHT_BITS: Final = 12
MIN_WEIGHT: Final = 128
MAX_WEIGHT: Final = 16384
LEVEL_BITS: Final = 16
MIN_LEVEL: Final = 16
# Closing may begin when marginal costs are this close to the prices, relative to the traded value.
CONVERGENCE_RATIO: Final = 256


class WarmStart(Record, frozen=True):
    first_interval: int
    prices: Int64Array
    reference_w: Int64Array
    weights: Int64Array


class Requests(Record, frozen=True):
    """What one round asks of the sites."""

    prices: Int64Array
    reference_w: Int64Array
    step_w: Int64Array


class Exchange(Record, frozen=True):
    requests: Requests
    width_w: Int64Array
    weights: Int64Array
    level: int
    # Decaying sums of each reference's movement, and of the share of the imbalance that it was assigned.
    movement_w: Int64Array
    share_w: Int64Array

    def get_warm_start(self, first_interval: int) -> WarmStart:
        return WarmStart(first_interval, self.requests.prices, self.requests.reference_w, self.weights)


def get_starting_prices(parameters: MarketParameters) -> Int64Array:
    return np.repeat(np.array(parameters.starting_prices, np.int64), HORIZON).reshape(VECTOR_SHAPE)


def start_exchange(
    parameters: MarketParameters, width_w: Int64Array, warm_start: WarmStart | None, first_interval: int
) -> Exchange:
    width_w = np.minimum(width_w, MAX_WIDTH_W)
    zeros = np.zeros((len(width_w), *VECTOR_SHAPE), np.int64)
    if warm_start is None:
        prices = get_starting_prices(parameters)
        reference_w, weights, level = zeros, zeros + (1 << WEIGHT_BITS), parameters.cold_level
    else:
        prices, reference_w, weights = (
            np.roll(array, (warm_start.first_interval - first_interval) % HORIZON, axis=-1)
            for array in (warm_start.prices, warm_start.reference_w, warm_start.weights)
        )
        reference_w, level = reference_w * (width_w > 0), parameters.warm_level
    requests = Requests(prices, reference_w, _compute_steps(width_w, weights, level))
    return Exchange(requests, width_w, weights, level, zeros, zeros)


def update_exchange(
    exchange: Exchange,
    power_w: Int64Array,
    target_w: Int64Array,
    is_accepted: Mask,
    is_held: Mask,
    adapts_weights: bool,
) -> Exchange:
    """Advance one round. power_w has each site's last accepted vector. set_level completes the requests.

    A site that is neither accepted nor held is assumed to have answered with its reference.
    """
    requests = exchange.requests
    accepted, held = is_accepted[:, None, None], is_held[:, None, None]
    assumed_w = np.where(accepted | held, power_w, requests.reference_w)
    step_w = np.where(held, 0, requests.step_w)
    total_step_w = step_w.sum(0)
    imbalance_w = _clip(assumed_w.sum(0) - target_w, MAX_IMBALANCE_W)
    price_change = _clip((imbalance_w << PRICE_BITS) // np.maximum(total_step_w, 1), MAX_PRICE_CHANGE)
    price_change[total_step_w == 0] = 0
    share_w = (step_w * price_change + (1 << (PRICE_BITS - 1))) >> PRICE_BITS
    reference_w = assumed_w - share_w
    if adapts_weights:
        movement = (exchange.movement_w >> 1) + np.abs(reference_w - requests.reference_w)
        share = (exchange.share_w >> 1) + np.abs(share_w)
        weights = exchange.weights * (3 * movement + share + 4) // (movement + 3 * share + 4)
        exchange = structs.replace(
            exchange,
            weights=np.where(accepted, weights.clip(MIN_WEIGHT, MAX_WEIGHT), exchange.weights),
            movement_w=np.where(accepted, movement, exchange.movement_w),
            share_w=np.where(accepted, share, exchange.share_w),
        )
    prices = _clip(requests.prices + price_change, MAX_PRICE)
    requests = Requests(prices, _clip(reference_w, MAX_REFERENCE_W), requests.step_w)
    return structs.replace(exchange, requests=requests)


def set_level(exchange: Exchange, level: int) -> Exchange:
    step_w = _compute_steps(exchange.width_w, exchange.weights, level)
    return structs.replace(exchange, requests=structs.replace(exchange.requests, step_w=step_w), level=level)


def reduce_level(level: int) -> int:
    return max(level * 7 // 8, MIN_LEVEL)


def has_converged(answers: Answers, prices: Int64Array) -> bool:
    """Whether the sites' marginal costs agree with the prices, weighted by their power."""
    power_kw = np.abs(answers.power_w) >> 10
    error = np.minimum(np.abs(answers.gradient + prices), MAX_PRICE_CHANGE)
    # Each site's sum fits int64; the district's needs Python integers.
    total_error: int = sum((error * power_kw).sum((1, 2)).tolist())
    total_value: int = sum((np.abs(prices) * power_kw).sum((1, 2)).tolist())
    return CONVERGENCE_RATIO * total_error <= total_value


def _compute_steps(width_w: Int64Array, weights: Int64Array, level: int) -> Int64Array:
    step_w = (((width_w * weights) >> WEIGHT_BITS) * level) >> LEVEL_BITS
    return step_w.clip(np.minimum(width_w, 1), MAX_STEP_W)


def _clip(values: Int64Array, limit: int) -> Int64Array:
    return values.clip(-limit, limit)
