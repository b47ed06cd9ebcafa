"""Cancels the part of a correction's trade that lies before the sites could know its result.

A correction's rows assume new set-points at `start_ms`, because the bids are signed before the solve's
duration is known. A site cannot deliver its change for the time by which the result was later. That part is
traded back at the correction's own prices, so no fee applies to it, and no later correction buys it back.

Drift is measured against the published rows. So the cancellation waits in the position until the interval's
next trade, or its bill.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array, unpack_array
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.interval_terms import compute_feeder_rents, get_last_prices
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import trade_rent
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, Int64Array


def record_delay(position: Position, uncorrected_w: Int64Array, start_ms: int, result_ms: int) -> Position:
    """A correction has made the last trade of `position`. Its result was final by `result_ms`."""
    rest_ms = INTERVAL_MS - start_ms % INTERVAL_MS
    if (delay_ms := min(result_ms - start_ms, rest_ms)) <= 0:
        return position
    return replace(
        position, packed_late_w=pack_array((uncorrected_w - position.power_w) * delay_ms // rest_ms)
    )


def cancel_late_trade(tree: FeederTree, position: Position) -> Position:
    """Trade what `record_delay` has recorded."""
    if position.packed_late_w is None:
        return position
    change_w = unpack_array(position.packed_late_w, MARKET_COUNT)
    power_w, node_prices = position.power_w + change_w, get_last_prices(position, tree)
    prices, rents_micros = tree.spread_to_sites(node_prices), compute_feeder_rents(position, tree, change_w)
    price = position.prices_micros_per_kwh[ELECTRICITY]
    flows_w = np.stack((position.power_w[:, ELECTRICITY], power_w[:, ELECTRICITY]), 1)
    return replace(
        position,
        packed_power_w=pack_array(power_w),
        packed_traded_micros=pack_array(position.traded_micros + compute_values(change_w, prices)),
        rents={
            site: trade_rent(rent, rent.terms, rent.trades[-1].solve, price, *flows_w[site].tolist())
            for site, rent in position.rents.items()
        },
        feeders={
            feeder: replace(trades, rent_micros=trades.rent_micros + rent_micros)
            for (feeder, trades), rent_micros in zip(position.feeders.items(), rents_micros, strict=True)
        },
        packed_late_w=None,
    )
