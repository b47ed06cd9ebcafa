"""Cancels the part of a correction's trade that lies before the sites could know its result.

A correction's rows assume new set-points at `start_ms`, because the bids are signed before the solve's
duration is known. A site cannot deliver its change for the time by which the result was later. That part is
traded back at the correction's own price, so no fee applies to it, and no later correction buys it back.
"""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import pack_array
from gridquorum.market.core.schedule import Correction
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.interval_terms import find_site_zones, get_last_prices, sum_zones
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.rent import trade_rent
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS


def cancel_late_trade(
    topology: Topology, position: Position, correction: Correction, solve: int, set_point_ms: int
) -> Position:
    """`correction` has made the last trade of `position`. The sites could follow it from `set_point_ms`."""
    rest_ms = (correction.interval + 1) * INTERVAL_MS - correction.start_ms
    delay_ms = min(set_point_ms - correction.start_ms, rest_ms)
    if delay_ms <= 0:
        return position
    change_w = (correction.expected_w - position.power_w) * delay_ms // rest_ms
    # The grid connection has supplied what the other sites could not yet change.
    tree, grid_site = topology.tree, max(topology.grid_sites)
    change_w[grid_site, ELECTRICITY] -= change_w[:, ELECTRICITY].sum()
    power_w, node_prices = position.power_w + change_w, get_last_prices(position, tree)
    prices, zones = tree.spread_to_sites(node_prices), find_site_zones(position, tree)
    rents_micros = sum_zones(compute_values(change_w, prices - node_prices[ROOT]), zones, position)
    price = position.prices_micros_per_kwh[ELECTRICITY]
    flows_w = np.stack((position.power_w[:, ELECTRICITY], power_w[:, ELECTRICITY]), 1)
    return replace(
        position,
        packed_power_w=pack_array(power_w),
        packed_traded_micros=pack_array(position.traded_micros + compute_values(change_w, prices)),
        rents={
            site: trade_rent(rent, rent.terms, solve, price, *flows_w[site].tolist())
            for site, rent in position.rents.items()
        },
        feeders={
            feeder: replace(trades, rent_micros=trades.rent_micros + rent_micros)
            for (feeder, trades), rent_micros in zip(position.feeders.items(), rents_micros, strict=True)
        },
    )
