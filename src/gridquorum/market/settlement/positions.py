"""What each site has bought for each unsettled interval. Every published plan is a trade."""

from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import Final, NamedTuple

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import ZERO_PAIR, pack_array, pack_zeros, unpack_array
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.core.columns import PackedBySite
from gridquorum.market.core.packed_tables import PackedTable
from gridquorum.market.core.schedule import Plan, compute_draw_w
from gridquorum.market.core.tariffs import GridTerms, Tariffs, get_terms
from gridquorum.market.settlement.amounts import compute_values
from gridquorum.market.settlement.prices import compute_price_limits, convert_prices
from gridquorum.market.settlement.rent import (
    MAX_REVISABLE_TRADE_COUNT,
    Rent,
    RentTrade,
    compute_rent_micros,
    revise_rent,
    trade_rent,
)
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKET_COUNT, Int64Array

# Intervals times sites in one evaluation, so that its temporaries fit a core's own cache.
BATCH_ROW_COUNT: Final = 10_000
NO_CUT_SITES: Final = ((),) * MARKET_COUNT


class FeederTrades(Record, frozen=True):
    """One interval of a feeder that a plan has congested. The prices replace those of `Position`."""

    prices_micros_per_kwh: tuple[int, ...]
    shadow_prices: tuple[int, ...]
    lowest_prices: tuple[int, ...]
    highest_prices: tuple[int, ...]
    # What the trades of its subtree's sites have paid beyond its parent's prices.
    rent_micros: int
    price_caps: tuple[int, ...]


class ProvisionalTrade(Record, frozen=True):
    """Marks a position whose last trade the next plan replaces; see `uncertified_trades.py`."""

    # The position without that trade; None if it was the interval's first.
    final: "Position | None"
    deniers: tuple[int, ...]
    # A plan that begins with this interval, or a later one, trades finally even without a certificate.
    deadline_interval: int
    # By site and market: what it has changed since `final` in the plans that it has denied, unless that is 0.
    denied_w: dict[int, tuple[int, ...]]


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
    feeders: dict[int, FeederTrades] = field(default_factory=dict)
    # The billed prices of the first plan, in which a site buys most of what it will draw.
    first_prices: tuple[int, ...] = ZERO_PAIR
    # The grid connection's latest trades while it has no tariff, which may only be late.
    tariffless_trades: tuple[RentTrade, ...] = ()
    # By market: the sites whose rows the last plan has cut.
    cut_sites: tuple[tuple[int, ...], ...] = NO_CUT_SITES
    # While a price is scarce; see `withdrawn_supply.py`.
    baselines: PackedTable | None = None
    # See `market/settlement/unseen_rows.py`.
    is_fee_waived: bool = False
    # In the last plan. The price alone does not show this, since it includes the rescheduling cost.
    is_grid_at_limit: bool = False
    provisional: ProvisionalTrade | None = None
    # What the last correction's delay will add to the rows; see `late_corrections.py`.
    packed_late_w: PackedBySite | None = None

    @property
    def final(self) -> "Position | None":
        """The position without its provisional trade, if it has one."""
        return self if self.provisional is None else self.provisional.final

    def apply_to_trades(self, change: Callable[["Position"], "Position"]) -> "Position":
        """Return `change` of this position, and likewise of the one before its provisional trade."""
        if (trade := self.provisional) is None or trade.final is None:
            return change(self)
        return replace(change(self), provisional=replace(trade, final=change(trade.final)))

    @property
    def power_w(self) -> Int64Array:
        return unpack_array(self.packed_power_w, MARKET_COUNT)

    @property
    def traded_micros(self) -> Int64Array:
        return unpack_array(self.packed_traded_micros, MARKET_COUNT)

    @property
    def congested_grid_w(self) -> int:
        """The grid connection's electricity if it is at its limit and earns rent, and otherwise 0."""
        if not self.is_grid_at_limit:
            return 0
        price, power_w = self.shadow_prices[ELECTRICITY], self.power_w[:, ELECTRICITY]
        rows = ((rent.terms, int(power_w[site])) for site, rent in self.rents.items())
        return sum(row_w for terms, row_w in rows if compute_rent_micros(terms, price, row_w))

    def get_grid_terms(self, site: int) -> GridTerms | None:
        """Return the terms of the grid connection's last trade."""
        return self.rents[site].terms if site in self.rents else None

    def get_node_prices(self, tree: FeederTree) -> Int64Array:
        """Return the last, lowest and highest billed prices, each by node and market."""
        zones: list[Position | FeederTrades] = [self, *self.feeders.values()]
        table = np.array(
            [(item.prices_micros_per_kwh, item.lowest_prices, item.highest_prices) for item in zones],
            np.int64,
        )
        return table.transpose(1, 0, 2).take(tree.find_zones(list(self.feeders)), 1)

    def get_inherited_prices(self, tree: FeederTree, feeder: int) -> "Position | FeederTrades":
        """Return those of the nearest ancestor that has its own, or else the district's."""
        nodes = tree.get_ancestors(get_node(feeder))[:-1]
        return next((self.feeders[node - 1] for node in nodes if node - 1 in self.feeders), self)

    def spread_prices(self, tree: FeederTree) -> Int64Array:
        """Like `get_node_prices`, but by site."""
        return np.stack([tree.spread_to_sites(prices) for prices in self.get_node_prices(tree)])


class TradingResults(NamedTuple):
    """By site: what its trades have made, compared with buying its position at given prices."""

    gains_micros: Int64Array
    # The losses that the site's delivered energy cannot account for.
    undelivered_losses_micros: Int64Array
    # The losses on energy that it drew, and had bought above those prices.
    overpayments_micros: Int64Array


def create_empty_position(site_count: int, prices: tuple[int, ...]) -> Position:
    zeros = pack_zeros(site_count * MARKET_COUNT)
    return Position(zeros, zeros, prices, prices, prices, prices, ZERO_PAIR, {}, first_prices=prices)


def create_baseline_position(rows_w: Int64Array, prices: tuple[int, ...]) -> Position:
    """Return the position of sites that have bought `rows_w` at `prices`."""
    return replace(
        create_empty_position(len(rows_w), prices),
        packed_power_w=pack_array(rows_w),
        packed_traded_micros=pack_array(compute_values(rows_w, np.array(prices, np.int64))),
        row_count=len(rows_w),
    )


def compute_shadow_prices(tree: FeederTree, plan: Plan) -> Int64Array:
    """Return the district's prices, and then those of each feeder in `plan.premiums`."""
    nodes = [ROOT, *(get_node(feeder) for feeder, _ in plan.premiums)]
    return convert_prices(tree.get_node_prices(plan.prices, plan.premiums)[nodes])


def compute_billed_prices(tree: FeederTree, plan: Plan, caps: Int64Array) -> Int64Array:
    """Like `compute_shadow_prices`. `caps` has the same shape, and 0 for none."""
    shadow_prices = compute_shadow_prices(tree, plan)
    limits = compute_price_limits(tree.select(plan.congested_feeders), shadow_prices, caps)
    return shadow_prices.clip(-limits, limits)


def stack_caps(positions: Mapping[int, Position], plan: Plan) -> Int64Array:
    """Return the caps that earlier plans have fixed, like `compute_shadow_prices`."""
    caps = np.zeros((1 + len(plan.premiums), MARKET_COUNT, HORIZON), np.int64)
    zones = {feeder: zone for zone, (feeder, _) in enumerate(plan.premiums, 1)}
    for column in range(HORIZON):
        if position := positions.get(plan.first_interval + column):
            caps[0, :, column] = position.price_caps
            for feeder, trades in position.feeders.items():
                if any(trades.price_caps) and feeder in zones:
                    caps[zones[feeder], :, column] = trades.price_caps
    return caps


def find_price_zones(tree: FeederTree, plan: Plan) -> Int64Array:
    """Return each node's index into the result of `compute_billed_prices`."""
    return tree.find_zones(plan.congested_feeders)


def trade_plan(
    topology: Topology,
    positions: Mapping[int, Position],
    plan: Plan,
    first_open_interval: int,
    caps: Int64Array,
    tariffs: Tariffs,
) -> dict[int, Position]:
    """Return the positions after trading at the billed prices. Earlier intervals keep theirs."""
    tree, zones = topology.tree, find_price_zones(topology.tree, plan)
    billed_prices, shadow_prices = compute_billed_prices(tree, plan, caps), compute_shadow_prices(tree, plan)
    draw_w = compute_draw_w(plan.power_w, topology.grid_sites).T.tolist()
    grid_w = plan.power_w[topology.grid_sites, ELECTRICITY].sum(0, np.int64).tolist()
    columns_w = np.ascontiguousarray(plan.power_w.transpose(2, 0, 1))
    traded, zone_tree = dict(positions), tree.select(plan.congested_feeders)
    for column in range(max(first_open_interval - plan.first_interval, 0), HORIZON):
        interval, power_w = plan.first_interval + column, columns_w[column]
        zone_prices, shift_w = billed_prices[..., column], tuple(plan.shift_w[:, column].tolist())
        prices = tuple(zone_prices[0].tolist())
        old = positions.get(interval) or create_empty_position(len(power_w), prices)
        # A revocation removes a tariff, but not the rent of the trades before it.
        old_w, rents = old.power_w, dict(old.rents)
        for site, tariff in tariffs.items():
            powers_w = int(old_w[site, ELECTRICITY]), int(power_w[site, ELECTRICITY])
            rents[site] = trade_rent(
                old.rents.get(site), get_terms(tariff, interval), plan.solve, prices[ELECTRICITY], *powers_w
            )
        tariffless_trades: tuple[RentTrade, ...] = ()
        if topology.grid_sites and (site := topology.grid_sites[-1]) not in rents:
            powers_w = int(old_w[site, ELECTRICITY]), int(power_w[site, ELECTRICITY])
            trade = RentTrade(plan.solve, prices[ELECTRICITY], *powers_w, 0, None)
            tariffless_trades = (*old.tariffless_trades, trade)[-MAX_REVISABLE_TRADE_COUNT:]
        change_w, feeders = power_w - old_w, {}
        site_prices = tree.spread_to_sites(zone_prices[zones]) if plan.premiums else zone_prices
        if plan.premiums or old.feeders:
            flows_w = zone_tree.accumulate_subtrees(
                sum_rows(tree.sum_attached(change_w), zones, len(zone_prices))
            )
            by_zone = flows_w, zone_prices, shadow_prices[..., column], caps[..., column]
            feeders = _trade_feeders(tree, zones, old, plan, *by_zone)
        traded[interval] = Position(
            pack_array(power_w),
            pack_array(old.traded_micros + compute_values(change_w, site_prices)),
            prices,
            tuple(shadow_prices[0, :, column].tolist()),
            tuple(map(min, old.lowest_prices, prices)),
            tuple(map(max, old.highest_prices, prices)),
            tuple(caps[0, :, column].tolist()),
            rents,
            shift_w,
            tuple(draw_w[column]),
            old.unshifted_grid_w if old.row_count and shift_w[ELECTRICITY] else grid_w[column],
            len(power_w),
            feeders,
            old.first_prices,
            tariffless_trades,
            _list_cut_sites(plan, column),
            old.baselines,
            old.is_fee_waived,
            _is_grid_at_limit(topology, plan, column, rents),
        )
    return traded


def _is_grid_at_limit(topology: Topology, plan: Plan, column: int, rents: dict[int, Rent]) -> bool:
    """A plan keeps its margin free, and also a shift in the direction of the grid connection's row."""
    if (rent := rents.get(site := max(topology.grid_sites, default=-1))) is None:
        return False
    row_w, shift_w = int(plan.power_w[site, ELECTRICITY, column]), int(plan.shift_w[ELECTRICITY, column])
    margins = [item for item in plan.margins if item.feeder is None and item.market == ELECTRICITY]
    max_supply_w, max_draw_w = topology.connections_w[site, ELECTRICITY].tolist()
    if row_w < 0:
        limit_w = min(rent.terms.max_import_w, max_supply_w)
        if rent.terms.peak_price_micros_per_kw:
            limit_w = min(limit_w, max(rent.terms.base_peak_w, -int(plan.power_w[site, ELECTRICITY].min())))
        reserved_w = max(shift_w, 0) + sum(item.draw_w for item in margins)
    else:
        limit_w = min(rent.terms.max_export_w, max_draw_w)
        reserved_w = max(-shift_w, 0) + sum(item.supply_w for item in margins)
    tolerance_w = topology.members.parameters.balance_tolerance_w + limit_w // LIMIT_SLACK_DIVISOR
    return bool(abs(row_w) + reserved_w >= limit_w - tolerance_w)


def _list_cut_sites(plan: Plan, column: int) -> tuple[tuple[int, ...], ...]:
    if plan.is_cut is None:
        return NO_CUT_SITES
    return tuple(tuple(np.flatnonzero(is_cut).tolist()) for is_cut in plan.is_cut[..., column].T)


def revise_rents(positions: Mapping[int, Position], tariff: Tariff) -> dict[int, Position]:
    """Apply `tariff` to the plans that were solved under it, and traded before it arrived."""
    # A tariff that begins with the current interval lacks the terms of a plan's last one.
    return dict(positions) | {
        interval: position.apply_to_trades(partial(_revise_rent, tariff, get_terms(tariff, interval)))
        for interval, position in positions.items()
        if interval != tariff.first_interval + HORIZON
    }


def _revise_rent(tariff: Tariff, terms: GridTerms, position: Position) -> Position:
    rent = position.rents.get(tariff.site) or Rent(0, terms, position.tariffless_trades)
    if tariff.solve is None or not rent.trades or rent.trades[-1].solve < tariff.solve:
        return position
    return replace(position, rents={**position.rents, tariff.site: revise_rent(rent, terms, tariff.solve)})


def _trade_feeders(
    tree: FeederTree,
    node_zones: Int64Array,
    old: Position,
    plan: Plan,
    change_w: Int64Array,
    billed_prices: Int64Array,
    shadow_prices: Int64Array,
    caps: Int64Array,
) -> dict[int, FeederTrades]:
    """The arrays are by price zone and market. `change_w` is the change in each feeder's flow."""
    parents = node_zones[tree.parents[[ROOT, *map(get_node, plan.congested_feeders)]]]
    rents_micros = compute_values(change_w, billed_prices - billed_prices[parents]).sum(1).tolist()
    billed, shadow, zone_caps = (
        list(map(tuple, item.tolist())) for item in (billed_prices, shadow_prices, caps)
    )
    congested = {
        feeder
        for zone, feeder in enumerate(plan.congested_feeders, 1)
        if shadow[zone] != shadow[parents[zone]]
    }
    feeders = {}
    for feeder in sorted(congested | old.feeders.keys()):
        zone, earlier = node_zones.item(get_node(feeder)), old.feeders.get(feeder)
        extremes = earlier or old.get_inherited_prices(tree, feeder)
        feeders[feeder] = FeederTrades(
            billed[zone],
            shadow[zone],
            tuple(map(min, extremes.lowest_prices, billed[zone])) if old.row_count else billed[zone],
            tuple(map(max, extremes.highest_prices, billed[zone])) if old.row_count else billed[zone],
            rents_micros[zone] * (feeder in congested) + (earlier.rent_micros if earlier else 0),
            earlier.price_caps if earlier and feeder not in congested else zone_caps[zone],
        )
    return feeders


def assess_trades(
    position: Position, prices: Int64Array, delivered_w: Int64Array, transfers_micros: Int64Array | int = 0
) -> TradingResults:
    """`prices` is like a result of `Position.spread_prices`, and the position is valued at its first item.

    `transfers_micros` is what each site receives of others' gains.
    """
    return _assess_positions([position], prices[:, None], delivered_w[None], transfers_micros)


def compute_open_losses(topology: Topology, positions: Sequence[Position]) -> Int64Array:
    """Return by site the undelivered losses of intervals that are not settled.

    A provisional trade counts at the worse of its own prices and those of the last final trade.
    """
    site_count = topology.site_count
    losses_micros, batch_size = np.zeros(site_count, np.int64), max(BATCH_ROW_COUNT // site_count, 1)
    others = [item for item in positions if item.provisional is None or item.final is None]
    for start in range(0, len(others), batch_size):
        losses_micros += _compute_losses(topology, others[start : start + batch_size], None)
    for item in positions:
        if item.provisional is not None and (final := item.final) is not None:
            final_micros = _compute_losses(topology, [final], item.power_w[None])
            losses_micros += np.maximum(_compute_losses(topology, [item], None), final_micros)
    return losses_micros


def _compute_losses(
    topology: Topology, positions: Sequence[Position], delivered_w: Int64Array | None
) -> Int64Array:
    # Without a congested feeder, the prices of ROOT are those of all sites.
    if any(item.feeders for item in positions):
        prices = np.stack([item.spread_prices(topology.tree) for item in positions], 1)
    else:
        rows = [(item.prices_micros_per_kwh, item.lowest_prices, item.highest_prices) for item in positions]
        prices = np.array(rows, np.int64).transpose(1, 0, 2)[:, :, None]
    return _assess_positions(positions, prices, delivered_w, 0).undelivered_losses_micros


def compute_resale_losses(
    topology: Topology, old: Mapping[int, Position], new: Mapping[int, Position], is_selected: Mask
) -> Int64Array:
    """Return for the selected sites the most that the purchases which `new` has sold back can have lost."""
    sites, losses_micros = np.flatnonzero(is_selected), np.zeros(topology.site_count, np.int64)
    # In a flattened array by node and market.
    cells = topology.tree.site_nodes[sites] * MARKET_COUNT + np.arange(MARKET_COUNT)
    market_losses_micros = np.zeros_like(cells)
    for interval, position in new.items() if len(sites) else ():
        if old.get(interval, position) is not position:
            old_w, new_w = (np.maximum(item.power_w.take(sites, 0), 0) for item in (old[interval], position))
            prices, _, highest_prices = position.get_node_prices(topology.tree)
            market_losses_micros += compute_values(
                np.maximum(old_w - new_w, 0), (highest_prices - prices).take(cells)
            )
    losses_micros[sites] = market_losses_micros.sum(1)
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
    prices, lowest_prices, highest_prices = prices
    falls, rises = (highest_prices - prices).clip(0), (prices - lowest_prices).clip(0)

    def compute_value(energy_qwh: Int64Array, interval_prices: Int64Array) -> Int64Array:
        """numpy is slow to broadcast over a last axis of two markets."""
        values = [
            compute_values(energy_qwh[..., item], interval_prices[..., item]) for item in (ELECTRICITY, HEAT)
        ]
        return np.asarray(values[0] + values[1])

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
