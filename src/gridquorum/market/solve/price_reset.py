"""Returns a price that no site's cost supports to where the solve began, once, before the search ends.

If every site is at a bound, a whole range of prices is optimal, and the search stops anywhere in it:

1. After an overshoot. The price is reset if it has moved far, or at all where nothing is traded.
2. At a scarcity price, if the marginal site is held and the others cannot remove a few watts. The price is
   reset, and the first round's imbalance stays if it is well within the tolerance.

If a cost does support the price, the search finds it again.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.exchange.accuracy import Accuracy
from gridquorum.market.exchange.weights import (
    MIN_PERSISTENT_IMBALANCE_W,
    MIN_WEIGHT,
    PRICE_FLOOR,
    SCARCITY_PRICE,
    compute_steps,
)
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import HEAT, Int64Array

# A price has moved if it differs by this fraction of the first one and the floor, and far if by all of that.
MOVED_PRICE_DIVISOR: Final = 200
# The share of the tolerance that may stay to avoid a scarcity price, and to avoid any other.
SCARCE_SLACK_EIGHTHS: Final = 7
ORDINARY_SLACK_DIVISOR: Final = 16
# Only held sites with this fraction of a market's widths count as marginal at an ordinary price.
HELD_WIDTH_DIVISOR: Final = 8


def find_unsupported_prices(solve: Solve, accuracy: Accuracy, tolerance_w: int) -> tuple[Mask, Int64Array]:
    """Return the prices to reset, and the imbalance to leave, by market and interval."""
    first_prices, prices, exchange = solve.first_prices, accuracy.estimate, solve.exchange
    distance, magnitude = np.abs(prices[0] - first_prices), np.abs(first_prices) + PRICE_FLOOR
    has_moved = (distance > magnitude // MOVED_PRICE_DIVISOR) & ~accuracy.congestion.sides.any(0)
    is_bidding = ((solve.bids.accepted_rounds > 0) | solve.is_at_offer)[solve.bids.sites]
    is_rigid = exchange.weights.is_rigid[is_bidding].all(0)
    is_idle = accuracy.sums.volume_w.sum(0) <= MIN_PERSISTENT_IMBALANCE_W
    # A cold solve's first prices are only a guess.
    is_far = (distance > magnitude) & (not solve.is_cold)
    is_reset = has_moved & is_rigid & (is_idle | is_far) & (np.abs(prices[0]) < exchange.max_price)
    slack_w = np.zeros_like(first_prices)
    if (imbalance_w := solve.first_imbalance_w) is not None:
        is_scarce = (np.abs(prices[0]) > SCARCITY_PRICE) & is_far
        held_width_w = exchange.width_w[~is_bidding].sum(0)
        # An offer covers only electricity.
        held_width_w[HEAT] += exchange.width_w[solve.is_at_offer[solve.bids.sites], HEAT].sum(0)
        is_wide = HELD_WIDTH_DIVISOR * held_width_w >= exchange.width_w.sum(0)
        ordinary_w = (is_rigid & is_wide) * (tolerance_w // ORDINARY_SLACK_DIVISOR)
        max_slack_w = np.where(is_scarce, tolerance_w * SCARCE_SLACK_EIGHTHS // 8, ordinary_w)
        slack_w = imbalance_w * (has_moved & (held_width_w > 0) & (np.abs(imbalance_w) <= max_slack_w))
    return is_reset | (slack_w != 0), slack_w


def reset_prices(solve: Solve, is_reset: Mask, slack_w: Int64Array) -> Solve:
    """Change the next requests, which ask all sites. A reset price gets a cold solve's weights."""
    exchange, requests, first_prices = solve.exchange, solve.exchange.requests, solve.first_prices
    prices = np.where(is_reset, first_prices, requests.zone_prices)
    weights = replace(exchange.weights, logarithms=exchange.weights.logarithms * ~is_reset)
    step_bits = compute_steps(
        exchange.width_w, weights.logarithms, exchange.step_scale, prices, exchange.zones
    )
    step_bits = np.where(is_reset, step_bits, exchange.step_bits)
    requests = replace(
        requests,
        zone_prices=prices,
        reference_w=np.where(is_reset, solve.bids.answers.power_w, requests.reference_w),
        step_bits=np.where(is_reset, step_bits, requests.step_bits),
    )
    exchange = replace(
        exchange,
        requests=requests,
        weights=weights,
        step_bits=step_bits,
        total_step_w=exchange.zones.sum_steps(step_bits),
        min_weights=np.where(is_reset, np.int16(MIN_WEIGHT), exchange.min_weights),
    )
    progress = replace(solve.progress, step_count=0, search_step_count=0, strict_step_count=0, prices=None)
    return replace(solve, exchange=exchange, progress=progress, slack_w=slack_w)
