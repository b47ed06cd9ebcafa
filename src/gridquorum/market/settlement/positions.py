"""What each site has bought for each unsettled interval. Every published plan is a trade."""

from collections.abc import Mapping, Sequence
from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.arithmetic import ZERO_PAIR, pack_array, pack_zeros, unpack_array
from gridquorum.market.columns import PackedBySite
from gridquorum.market.members.topology import Topology
from gridquorum.market.schedule import Plan, compute_draw_w
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.prices import MAX_PRICE_MICROS_PER_KWH, convert_prices
from gridquorum.market.settlement.rent import Rent, Tariffs, compute_rent_micros, get_terms
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKET_COUNT, Int64Array

# Intervals times sites in one evaluation, so that its temporaries fit a core's own cache.
BATCH_ROW_COUNT: Final = 10_000


class Position(Record, frozen=True):
    """One interval. Packed arrays are by site and market, tuples by market. Prices are in micros per kWh."""

    packed_power_w: PackedBySite
    packed_traded_micros: PackedBySite
    # The last plan's billed prices.
    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    # The extremes of the billed prices of all plans.
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    # 0 until a price has been scarce.
    price_caps: tuple[int, ...]
    # By grid connection.
    rents: dict[int, Rent]
    shift_w: tuple[int, ...] = ZERO_PAIR
    # The sum of the sites' draw, without suppliers and the grid connection.
    draw_w: tuple[int, ...] = ZERO_PAIR
    # The grid connection's electricity in the last plan that did not shift this interval.
    unshifted_grid_w: int = 0
    # The number of rows in the last plan. A site that joined after it has promised nothing.
    row_count: int = 0

    @property
    def power_w(self) -> Int64Array:
        return unpack_array(self.packed_power_w, MARKET_COUNT)

    @property
    def traded_micros(self) -> Int64Array:
        return unpack_array(self.packed_traded_micros, MARKET_COUNT)


class TradingResults(NamedTuple):
    """By site: what its trades have made, compared with buying its position at given prices."""

    gains_micros: Int64Array
    # The losses that the site's delivered energy cannot account for.
    undelivered_losses_micros: Int64Array
    # The losses on energy that it drew, and had bought above those prices.
    overpayments_micros: Int64Array


def create_empty_position(site_count: int, prices: tuple[int, ...]) -> Position:
    zeros = pack_zeros(site_count * MARKET_COUNT)
    return Position(zeros, zeros, prices, prices, prices, prices, ZERO_PAIR, {})


def compute_billed_prices(plan: Plan, caps: Int64Array) -> Int64Array:
    """`caps` has the plan's shape, and 0 for none."""
    limits = np.where(caps > 0, caps, MAX_PRICE_MICROS_PER_KWH)
    return convert_prices(plan.prices).clip(-limits, limits)


def trade_plan(
    topology: Topology,
    positions: Mapping[int, Position],
    plan: Plan,
    first_open_interval: int,
    caps: Int64Array,
    tariffs: Tariffs,
) -> dict[int, Position]:
    """Return the positions after trading at the billed prices. Intervals that have begun keep theirs."""
    billed_prices = compute_billed_prices(plan, caps)
    shadow_prices = convert_prices(plan.prices).T.tolist()
    draw_w = compute_draw_w(plan.power_w, topology.grid_sites).T.tolist()
    grid_w = plan.power_w[topology.grid_sites, ELECTRICITY].sum(0, np.int64).tolist()
    columns_w = np.ascontiguousarray(plan.power_w.transpose(2, 0, 1))
    traded = dict(positions)
    for column in range(max(first_open_interval - plan.first_interval, 0), HORIZON):
        interval, power_w = plan.first_interval + column, columns_w[column]
        prices, shift_w = tuple(billed_prices[:, column].tolist()), tuple(plan.shift_w[:, column].tolist())
        old = positions.get(interval) or create_empty_position(len(power_w), prices)
        old_w, rents = old.power_w, {}
        for site, tariff in tariffs.items():
            terms, earlier_micros = (
                get_terms(tariff, interval),
                old.rents[site].amount_micros if site in old.rents else 0,
            )
            new_micros, old_micros = (
                compute_rent_micros(terms, prices[ELECTRICITY], int(item_w[site, ELECTRICITY]))
                for item_w in (power_w, old_w)
            )
            rents[site] = Rent(earlier_micros + new_micros - old_micros, terms)
        traded[interval] = Position(
            pack_array(power_w),
            pack_array(old.traded_micros + compute_values(power_w - old_w, billed_prices[:, column])),
            prices,
            tuple(shadow_prices[column]),
            tuple(map(min, old.lowest_prices, prices)),
            tuple(map(max, old.highest_prices, prices)),
            tuple(caps[:, column].tolist()),
            rents,
            shift_w,
            tuple(draw_w[column]),
            old.unshifted_grid_w if old.row_count and shift_w[ELECTRICITY] else grid_w[column],
            len(power_w),
        )
    return traded


def assess_trades(
    position: Position, prices: Sequence[int], delivered_w: Int64Array, transfers_micros: Int64Array | int = 0
) -> TradingResults:
    """Value the position at `prices`. `transfers_micros` is what each site receives of others' gains."""
    return _assess_positions([position], np.array([prices]), delivered_w[None], transfers_micros)


def compute_open_losses(positions: Sequence[Position], site_count: int) -> Int64Array:
    """Return by site the undelivered losses of intervals that are not settled."""
    losses_micros, batch_size = np.zeros(site_count, np.int64), max(BATCH_ROW_COUNT // site_count, 1)
    for start in range(0, len(positions), batch_size):
        batch = positions[start : start + batch_size]
        prices = np.array([position.prices_micros_per_kwh for position in batch])
        losses_micros += _assess_positions(batch, prices, None, 0).undelivered_losses_micros
    return losses_micros


def _assess_positions(
    positions: Sequence[Position],
    prices: Int64Array,
    delivered_w: Int64Array | None,
    transfers_micros: Int64Array | int,
) -> TradingResults:
    """Assess each interval by itself, and return the sums. Without `delivered_w`, the rows are delivered."""
    power_w = np.stack([position.power_w for position in positions])
    traded_micros = np.stack([position.traded_micros for position in positions])
    delivered_w = power_w if delivered_w is None else delivered_w
    falls = (np.array([position.highest_prices for position in positions]) - prices).clip(0)
    rises = (prices - np.array([position.lowest_prices for position in positions])).clip(0)

    def compute_value(energy_qwh: Int64Array, interval_prices: Int64Array) -> Int64Array:
        values = compute_values(energy_qwh, interval_prices[:, None])
        return np.asarray(values[..., ELECTRICITY] + values[..., HEAT])

    cost_micros = traded_micros[..., ELECTRICITY] + traded_micros[..., HEAT]
    results_micros = compute_value(power_w, prices) - cost_micros + transfers_micros
    overpaid_micros = compute_value(np.maximum(delivered_w, 0), falls)
    underpaid_micros = compute_value(np.maximum(-delivered_w, 0), rises)
    losses_micros = np.maximum(-results_micros, 0)
    return TradingResults(
        np.maximum(results_micros, 0).sum(0),
        np.maximum(losses_micros - overpaid_micros - underpaid_micros, 0).sum(0),
        np.minimum(losses_micros, overpaid_micros).sum(0),
    )
