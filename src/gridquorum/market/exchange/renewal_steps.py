"""The requests of a site that answers only a few times in a search; see `solve/renewals.py`.

If the other sites respond to a price with the slope S, a site's best vector for the district minimizes

    cost(x) + p x + (x - z)^2 / 2S

where z is the vector around which they have found the price p. That is a request with the step S. The sum of
their steps estimates S, and the sites that are asked together share it by their widths.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask, clip_values
from gridquorum.market.exchange import certificate, weights
from gridquorum.market.exchange.congestion import Congestion, multiply_by_total_steps
from gridquorum.market.exchange.update import STANDING_STEP_DIVISOR, Exchange, Requests
from gridquorum.protocol.steps import StepBits, compute_step_bits, expand_steps
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, PRICE_SCALE, Int64Array

# The steps of sites at their bounds overstate S, and too large a step overshoots.
SLOPE_DIVISOR: Final = 2
# No step is larger than one with which a move by the whole width shows this fraction of the largest offset.
MIN_OFFSET_DIVISOR: Final = 2 * certificate.OFFSET_DIVISOR
_FRACTION_BITS: Final = 8


def compute_renewal_steps(exchange: Exchange, is_renewed: Mask, is_held: Mask) -> StepBits:
    """Return the steps of the rows in `is_renewed`, which `is_held` includes."""
    zones, prices, rows = exchange.zones, exchange.requests.zone_prices, np.flatnonzero(is_renewed)
    congestion = Congestion(zones, np.sign(zones.compute_premiums(prices)))
    free_step_w = exchange.total_step_w - zones.sum_steps(exchange.step_bits, is_held)
    slope_w = congestion.sum_pool(free_step_w + exchange.standing_step_w // STANDING_STEP_DIVISOR)
    width_w = exchange.width_w[rows]
    renewed_zones = replace(zones, site_zones=zones.site_zones[rows])
    total_width_w = renewed_zones.sum_rows(width_w.repeat(HORIZON, 2))
    factors = (slope_w << _FRACTION_BITS) // (SLOPE_DIVISOR * congestion.sum_pool(total_width_w)).clip(1)
    magnitudes = np.maximum(np.abs(prices), certificate.PRICE_FLOOR)
    factors = np.minimum(factors, (MIN_OFFSET_DIVISOR * PRICE_SCALE << _FRACTION_BITS) // magnitudes)
    min_step_w = weights.MIN_REQUEST_RESPONSE_W * PRICE_SCALE // (np.abs(prices) + weights.PRICE_FLOOR)
    step_w = np.maximum(
        zones.spread(factors, rows) * width_w >> _FRACTION_BITS, zones.spread(min_step_w, rows)
    )
    return np.maximum(compute_step_bits(step_w * (width_w > 0)), exchange.step_bits[rows])


def move_references(old: Requests, exchange: Exchange, rows: Int64Array) -> Int64Array:
    """Return the references with which `rows` get the same answers at the new prices as to `old`.

    An answer depends only on the step D and on z - D p.
    """
    changes = exchange.zones.spread(exchange.requests.zone_prices - old.zone_prices, rows)
    # Rounding down would add up over the rounds.
    change_w = multiply_by_total_steps(2 * changes, expand_steps(old.step_bits)) + 1 >> 1
    return clip_values(old.reference_w + change_w, MAX_POWER_W)
