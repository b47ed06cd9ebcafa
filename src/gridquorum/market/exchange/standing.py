"""Splits an exchange into the rows of some sites and the sums of the others, whose answers stand.

The rows form an exchange of their own, whose target and feeder limits are less what the others draw.
"""

from typing import Annotated, Any, Final

import numpy as np
from msgspec import Struct
from msgspec.structs import astuple, replace

from gridquorum.kernels import Input, kernel
from gridquorum.market.core.arrays import Mask, NewRowValues, RowZones, StepRows
from gridquorum.market.exchange.congestion import Congestion
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.update import Exchange, Requests
from gridquorum.market.exchange.weights import Weights
from gridquorum.market.exchange.zones import ArrayT
from gridquorum.protocol.steps import StepBits, compute_step_bits
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, Int64Array

_WHOLE_SHARE: Final = 1 << 30


class StandingSites(Struct, frozen=True):
    """The sites that the rounds since `full_round` have not asked."""

    full_round: int
    # Of all sites, after that round.
    exchange: Exchange
    answers: Answers
    is_standing: Mask
    # Of the standing sites. The last two are by zone.
    total_w: Int64Array
    total_step_w: Int64Array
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
            total_step_w=active.total_step_w + self.total_step_w,
        )


def split_exchange(
    exchange: Exchange, answers: Answers, sites: Int64Array, full_round: int
) -> tuple[Exchange, Answers, StandingSites]:
    """Return the exchange and the answers of `sites`. The other arguments are of all sites."""
    zones, requests, rows = exchange.zones, exchange.requests.select(sites), answers.select(sites)
    row_zones = replace(zones, site_zones=zones.site_zones[sites])
    flow_w = zones.split_total(answers.total_w, answers.power_w)
    standing_w = flow_w - row_zones.sum_rows(rows.power_w)
    active = replace(
        exchange,
        requests=requests,
        zones=zones.select(sites, standing_w),
        width_w=exchange.width_w[sites],
        weights=Weights(*(values[sites] for values in astuple(exchange.weights))),
        step_bits=exchange.step_bits[sites],
        total_step_w=row_zones.sum_steps(exchange.step_bits[sites]),
    )
    is_standing = np.ones(len(exchange.width_w), np.bool_)
    is_standing[sites] = False
    # The standing sites have answered their references, so their answers can serve as those.
    exchange = replace(exchange, requests=replace(exchange.requests, reference_w=answers.power_w))
    sums = exchange.total_step_w - active.total_step_w, zones.sum_magnitudes(answers.power_w, is_standing)
    return active, rows, StandingSites(full_round, exchange, answers, is_standing, standing_w.sum(0), *sums)


def compute_step_shares(step_bits: StepBits, congestion: Congestion) -> Int64Array:
    """Return each site's share of its pool's steps, to a power of two, summed over markets and intervals."""
    shares, zones = np.empty(len(step_bits), np.int64), congestion.zones
    total_bits = compute_step_bits(congestion.sum_pool(zones.sum_steps(step_bits)))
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
