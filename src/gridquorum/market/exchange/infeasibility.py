"""Proves from the bids alone that no plan balances, or that power is scarce."""

from typing import Final

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.dot_product import multiply_exactly
from gridquorum.market.exchange.certificate import EXEMPT_ROOM_DIVISOR
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import MAX_PRICE, Exchange, Observation
from gridquorum.protocol.units import Int64Array

# Marginal costs this close to a price, relative to the maximum price, count as equal to it.
EQUAL_PRICE_DIVISOR: Final = 64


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
    # Any price suits a cleared pool without a step, so its residual must not override its feeders' prices.
    is_cleared = (observation.free_step_w[0] == 0) & (np.abs(imbalance_w[0]) <= exchange.max_residual_w)
    sides = congestion.sides * ~congestion.find_feeder_pools()[exchange.zones.tree.parents]
    lowest_prices = prices.max(0, where=sides < 0, initial=-max_price)
    highest_prices = prices.min(0, where=sides > 0, initial=max_price)
    pool_prices = exchange.requests.zone_prices[0].clip(lowest_prices, highest_prices)
    prices[0] = np.where(is_cleared, pool_prices, prices[0])
    prices, imbalance_w = congestion.order_prices(prices), congestion.count_pool_once(imbalance_w)
    differences = np.abs(observation.answers.gradient[is_free] + exchange.zones.spread(prices, is_free))
    differences = (
        (differences - max_price // EQUAL_PRICE_DIVISOR).clip(0, max(MAX_PRICE, 2 * max_price)).sum(-1)
    )
    max_saving = multiply_exactly(differences, exchange.width_w[is_free])
    return 2 * (multiply_exactly(prices, imbalance_w) - max_saving) >= max_price * tolerance_w


def find_proven_scarcity(
    answers: Answers,
    limits_w: Int64Array,
    imbalance_w: Int64Array,
    signs: Int64Array,
    prices: Int64Array,
    tolerance_w: int,
) -> Mask:
    """Return by market and interval where no site can remove `imbalance_w` for less than `prices`.

    `signs` is 1 to test for a shortage, and -1 for a surplus. A price can overshoot far while a cheap site is
    still moving or late, but that site's marginal value cannot. `limits_w` has the rows of `answers`.
    """
    room_w = np.where(signs > 0, limits_w[..., :1] + answers.power_w, limits_w[..., 1:] - answers.power_w)
    cheap_room_w = room_w.clip(0).sum(0, where=-answers.gradient * signs < prices)
    is_short = EXEMPT_ROOM_DIVISOR * imbalance_w * signs > tolerance_w
    return np.asarray(is_short & (EXEMPT_ROOM_DIVISOR * cheap_room_w <= tolerance_w))
