"""How far the standing answers are from an optimum, judged by the marginal costs that they reveal.

At an optimum the vectors balance, and each site's marginal cost equals the price. So one sum per market and
interval measures the distance: the *residual*, which is the imbalance plus each site's step times the
difference between its marginal cost and the price. Steps adapt to how freely a site moves, so

- the residual over the sum of the steps is the uncertainty of that price, and
- the residuals at a step scale of 1 are proportional to what the sites could gain by leaving the schedule.

journal/solve-phases.md has the evidence for the constants.
"""

from math import isqrt
from operator import mul
from typing import Final

import numpy as np
from msgspec import Struct

from gridquorum.market.arrays import Mask, clip_values
from gridquorum.market.exchange.update import (
    MAX_PRICE,
    Exchange,
    Observation,
    average_costs,
    compute_price_responses,
    divide_by_steps,
    sum_steps,
)
from gridquorum.market.exchange.weights import (
    MIN_PERSISTENT_IMBALANCE_W,
    SCARCITY_PRICE,
    STEP_SCALE_BITS,
    compute_steps,
)
from gridquorum.market.exchange.zones import Congestion
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE, Int64Array

# A price's uncertainty may be its magnitude plus a floor, divided by this.
PRICE_UNCERTAINTY_DIVISOR: Final = 50
# A small district's rounds take less time, and one site's error weighs more in it. So each pair below goes
# from its first value to its second one with the square of the site count, up to LARGE_SITE_COUNT.
PRICE_FLOORS: Final = (0, 3 * PRICE_SCALE // 4)
# The residuals, and the imbalance, may be worth the traded value divided by these.
RESIDUAL_VALUE_DIVISORS: Final = (160, 110)
IMBALANCE_VALUE_DIVISOR: Final = 16_000
LARGE_SITE_COUNT: Final = 120
# A scarcity price is mostly a transfer between sites, while the cost target is relative to what they spend.
SCARCITY_VALUE_DIVISOR: Final = 32
# Marginal costs this close to a price, relative to the maximum price, count as equal to it in a certificate.
CERTIFICATE_PRICE_DIVISOR: Final = 64


class Accuracy(Struct, frozen=True):
    congestion: Congestion
    # By zone: the step-weighted mean of the marginal costs, and its uncertainty.
    prices: Int64Array
    price_uncertainties: Int64Array
    # The largest ratio of a price's uncertainty, or of the residuals' value, to its target.
    error_percent: int
    # Whether the imbalance is worth little, and sites move wherever it remains. Where nobody moves, removing
    # even a small one may cost any price.
    is_imbalance_negligible: bool


class PriceMean(Struct, frozen=True):
    """Smaller steps make prices swing more, so their rounds count for less."""

    price_sum: Int64Array = np.zeros(VECTOR_SHAPE, np.int64)
    weight_sum: int = 0

    def add_round(self, exchange: Exchange, observation: Observation) -> "PriceMean":
        prices = (
            observation.congestion.share_pool(exchange.requests.zone_prices) + observation.imbalance_price
        )
        weight = isqrt(exchange.step_scale)
        return PriceMean(self.price_sum + weight * prices, self.weight_sum + weight)

    def compute_prices(self, accuracy: Accuracy, max_price: int) -> Int64Array:
        """Return the mean by zone, as far as the last answers agree with it."""
        change = self.price_sum // self.weight_sum - accuracy.prices
        limit = accuracy.price_uncertainties
        return accuracy.congestion.order_prices(
            clip_values(accuracy.prices + change.clip(-limit, limit), max_price)
        )


def measure_accuracy(exchange: Exchange, observation: Observation, is_counted: Mask) -> Accuracy:
    """A counted site's last answer stands in for a missing one, so omitting it cannot hide a disagreement."""
    zones, congestion, answers = exchange.zones, observation.congestion, observation.answers
    prices = exchange.requests.zone_prices
    step_bits = compute_steps(exchange.width_w, observation.weights, exchange.step_scale, prices, zones)
    response_w, total_step_w = compute_price_responses(exchange, answers, prices, step_bits, is_counted)
    total_step_w -= sum_steps(step_bits, ~is_counted, zones)
    mean_prices = average_costs(
        congestion, prices, zones.sum_rows(response_w), total_step_w, observation.is_exhausted
    )
    response_w, _ = compute_price_responses(exchange, answers, mean_prices, step_bits, is_counted)
    imbalance_w, prices = observation.accepted_imbalance_w, congestion.share_pool(prices)
    rounding_w = MIN_PERSISTENT_IMBALANCE_W + len(step_bits) // 2
    total_response_w = congestion.sum_pool(zones.sum_rows(np.abs(response_w, out=response_w)))
    residual_w = (total_response_w + np.abs(imbalance_w) - rounding_w).clip(0)
    uncertainties = divide_by_steps(residual_w, congestion.sum_pool(total_step_w), prices)

    magnitudes = np.abs(prices)
    floor, divisor = (_interpolate(pair, len(step_bits)) for pair in (PRICE_FLOORS, RESIDUAL_VALUE_DIVISORS))
    price_error_percent = int((100 * PRICE_UNCERTAINTY_DIVISOR * uncertainties // (magnitudes + floor)).max())
    ordinary_prices = np.minimum(magnitudes, SCARCITY_PRICE)
    traded_value = 1 + _multiply_exactly(
        ordinary_prices + (magnitudes - ordinary_prices) // SCARCITY_VALUE_DIVISOR,
        zones.sum_rows(np.abs(answers.power_w)),
    )
    residual_value = _multiply_exactly(
        np.maximum(magnitudes, SCARCITY_PRICE), congestion.count_pool_once(residual_w)
    )
    residual_value = (residual_value << STEP_SCALE_BITS) // exchange.step_scale
    is_static = np.abs(imbalance_w) > rounding_w + 4 * observation.movement_w
    imbalance_value = abs(_multiply_exactly(prices, congestion.count_pool_once(imbalance_w)))
    return Accuracy(
        congestion,
        mean_prices,
        uncertainties,
        max(price_error_percent, 100 * divisor * residual_value // traded_value),
        IMBALANCE_VALUE_DIVISOR * imbalance_value <= traded_value and not is_static.any(),
    )


def is_infeasibility_proven(exchange: Exchange, observation: Observation, tolerance_w: int) -> bool:
    """Whether the answers show that the imbalance costs about the maximum price per kWh to remove.

    Marginal costs g are subgradients. So for any prices p, vectors that balance cost at least
    `p . imbalance - sum(width |g + p|)` more than these. At the maximum price that is a Farkas certificate:
    a site that could still help has a marginal cost far below the price, and makes the bound negative.
    """
    max_price, is_free = exchange.max_price, ~observation.is_held
    congestion = observation.congestion
    imbalance_w = congestion.compute_imbalances(observation.accepted_flow_w, observation.target_w)
    prices = np.where(
        observation.is_exhausted, max_price * np.sign(imbalance_w), exchange.requests.zone_prices
    )
    prices, imbalance_w = congestion.order_prices(prices), congestion.count_pool_once(imbalance_w)
    differences = np.abs(observation.answers.gradient[is_free] + exchange.zones.spread(prices, is_free))
    differences = (differences - max_price // CERTIFICATE_PRICE_DIVISOR).clip(0, MAX_PRICE).sum(-1)
    max_saving = _multiply_exactly(differences, exchange.width_w[is_free])
    return 2 * (_multiply_exactly(prices, imbalance_w) - max_saving) >= max_price * tolerance_w


def _interpolate(targets: tuple[int, int], site_count: int) -> int:
    small, large = targets
    return small + (large - small) * min(site_count, LARGE_SITE_COUNT) ** 2 // LARGE_SITE_COUNT**2


def _multiply_exactly(first: Int64Array, second: Int64Array) -> int:
    product: int = sum(map(mul, first.ravel().tolist(), second.ravel().tolist()))
    return product
