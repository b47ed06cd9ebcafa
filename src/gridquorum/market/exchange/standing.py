"""Splits an exchange into the rows of some sites and the sums of the others, whose answers stand.

The rows form an exchange of their own, whose target and feeder limits are less what the others draw.
"""

from typing import Annotated, Any, Final

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from gridquorum.kernels import Input, kernel
from gridquorum.market.core.arrays import Mask, NewRowValues, RowZones, StepRows
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import Exchange, Observation, Requests
from gridquorum.market.exchange.weights import PRICE_FLOOR, Weights, compute_steps
from gridquorum.market.exchange.zones import ArrayT
from gridquorum.protocol.steps import StepBits, compute_step_bits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, Int64Array

# A share's weight doubles with its price's change per round, from this fraction of the price, so many times.
SPEED_DIVISOR: Final = 2048
MAX_SPEED_BITS: Final = 7
_WHOLE_SHARE: Final = 1 << 40


class StandingSites(Struct, frozen=True):
    """The sites that the open round does not ask."""

    # Of all sites, when the asked ones were selected.
    exchange: Exchange
    answers: Answers
    is_standing: Mask
    # Of the standing sites. The second is by zone.
    total_w: Int64Array
    volume_w: Int64Array

    def merge_exchange(self, active: Exchange, sites: Int64Array) -> Exchange:
        """The inverse of `split_exchange`."""
        full, requests = self.exchange, active.requests

        def merge_rows(rows: ArrayT, active_rows: ArrayT) -> ArrayT:
            merged = rows.copy()
            merged[sites] = active_rows
            return merged

        reference_w = merge_rows(full.requests.reference_w, requests.reference_w)
        request_bits = merge_rows(full.requests.step_bits, requests.step_bits)
        return replace(
            active,
            requests=Requests(requests.zone_prices, reference_w, request_bits),
            zones=full.zones,
            width_w=full.width_w,
            weights=Weights(*map(merge_rows, astuple(full.weights), astuple(active.weights))),
            step_bits=merge_rows(full.step_bits, active.step_bits),
            total_step_w=active.total_step_w + active.standing_step_w,
            standing_step_w=full.standing_step_w,
        )


def split_exchange(
    exchange: Exchange, answers: Answers, sites: Int64Array
) -> tuple[Exchange, Answers, StandingSites]:
    """Return the exchange and the answers of `sites`. The other arguments are of all sites."""
    zones, requests, rows = exchange.zones, exchange.requests.select(sites), answers.select(sites)
    row_zones = replace(zones, site_zones=zones.site_zones[sites])
    flow_w = zones.split_total(answers.total_w, answers.power_w)
    standing_w = flow_w - row_zones.sum_rows(rows.power_w)
    total_step_w = row_zones.sum_steps(exchange.step_bits[sites])
    active = replace(
        exchange,
        requests=requests,
        zones=zones.select(sites, standing_w),
        width_w=exchange.width_w[sites],
        weights=Weights(*(values[sites] for values in astuple(exchange.weights))),
        step_bits=exchange.step_bits[sites],
        total_step_w=total_step_w,
        standing_step_w=exchange.total_step_w - total_step_w,
    )
    is_standing = np.ones(len(exchange.width_w), np.bool_)
    is_standing[sites] = False
    # The standing sites have answered their references, so their answers can serve as those.
    exchange = replace(exchange, requests=replace(exchange.requests, reference_w=answers.power_w))
    volume_w = zones.sum_magnitudes(answers.power_w, is_standing)
    return active, rows, StandingSites(exchange, answers, is_standing, standing_w.sum(0), volume_w)


def compute_step_shares(exchange: Exchange, observation: Observation) -> Int64Array:
    """Return each site's shares of its pool's steps, to a power of two, summed over markets and intervals.

    A share counts more where the imbalance of `observation` moves the price faster.
    """
    zones, prices = exchange.zones, exchange.requests.zone_prices
    step_bits = compute_steps(
        exchange.width_w, exchange.weights.logarithms, exchange.step_scale, prices, zones
    )
    speeds = SPEED_DIVISOR * np.abs(observation.imbalance_price) // (np.abs(prices) + PRICE_FLOOR)
    total_bits = compute_step_bits(observation.congestion.sum_pool(zones.sum_steps(step_bits)))
    total_bits += MAX_SPEED_BITS - compute_step_bits(speeds).clip(max=MAX_SPEED_BITS)
    shares = np.empty(len(step_bits), np.int64)
    _sum_step_shares(0, len(shares), zones.site_zones, step_bits, total_bits, shares)
    return shares


@kernel
def _sum_step_shares(
    start: int,
    stop: int,
    zones: RowZones,
    step_bits: StepRows,
    total_bits: Annotated[StepBits, Input(np.uint8, "zone", MARKET_COUNT, HORIZON)],
    shares: NewRowValues,
) -> None:
    for row in range(start, stop):
        share = 0
        for market in range(MARKET_COUNT):
            zone = zones[row, market]
            for interval in range(HORIZON):
                bits: Any = np.int64(total_bits[zone, market, interval]) - step_bits[row, market, interval]
                share += _WHOLE_SHARE >> max(bits, 0)
        shares[row] = share
