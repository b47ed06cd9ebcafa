"""What each site has bought for each unsettled interval. Every published plan is a trade."""

from collections.abc import Mapping

import numpy as np

from gridquorum.market.arithmetic import pack_array, unpack_array
from gridquorum.market.columns import PackedBySite
from gridquorum.market.members.topology import Topology
from gridquorum.market.schedule import Plan, compute_draw_w
from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MARKET_COUNT, PRICE_BITS, QWH_PER_KWH, Int64Array


class Position(Record, frozen=True):
    """One interval. Packed arrays are by site and market, tuples by market."""

    packed_power_w: PackedBySite
    packed_traded_micros: PackedBySite
    prices_micros_per_kwh: tuple[int, ...]
    shift_w: tuple[int, ...]
    # The sum of the sites' draw, without suppliers and the grid connection.
    draw_w: tuple[int, ...]
    # The grid connection's electricity in the last plan that did not shift this interval.
    unshifted_grid_w: int
    # The number of rows in the last plan. A site that joined after it has promised nothing.
    row_count: int = 0

    @property
    def power_w(self) -> Int64Array:
        return unpack_array(self.packed_power_w, MARKET_COUNT)

    @property
    def traded_micros(self) -> Int64Array:
        return unpack_array(self.packed_traded_micros, MARKET_COUNT)


def convert_prices(prices: Int64Array) -> Int64Array:
    """Return micros per kWh: at most 2^30, so that a product with a change of 2^32 W fits in 64 bits."""
    return (prices * MICROS_PER_CURRENCY + (1 << PRICE_BITS - 1)) >> PRICE_BITS


def trade_plan(
    topology: Topology, positions: Mapping[int, Position], plan: Plan, first_open_interval: int
) -> dict[int, Position]:
    """Return the positions after trading at the plan's prices. Intervals that have begun keep theirs."""
    prices = convert_prices(plan.prices)
    power_w = np.ascontiguousarray(plan.power_w.transpose(2, 0, 1), np.int64)
    grid_w = power_w[:, topology.grid_sites]
    draw_w = compute_draw_w(plan.power_w, topology.grid_sites).T.tolist()
    grid_electricity_w = grid_w[:, :, ELECTRICITY].sum(axis=1).tolist()
    traded = dict(positions)
    for column in range(max(first_open_interval - plan.first_interval, 0), HORIZON):
        previous = positions.get(plan.first_interval + column)
        shift_w = tuple(plan.shift_w[:, column].tolist())
        change_w = power_w[column] - (previous.power_w if previous else 0)
        traded_micros = change_w * prices[:, column] // QWH_PER_KWH + (
            previous.traded_micros if previous else 0
        )
        traded[plan.first_interval + column] = Position(
            pack_array(power_w[column]),
            pack_array(traded_micros),
            tuple(prices[:, column].tolist()),
            shift_w,
            tuple(draw_w[column]),
            previous.unshifted_grid_w if previous and shift_w[ELECTRICITY] else grid_electricity_w[column],
            len(plan.power_w),
        )
    return traded
