"""Rebuilds a site's positions from its rows, with the market's own trading rules."""

from collections.abc import Iterator, Sequence
from itertools import zip_longest

import numpy as np
from msgspec import structs

from gridquorum.audit.statement.records import BilledInterval, Trade
from gridquorum.market.core.arithmetic import ZERO_PAIR
from gridquorum.market.core.schedule import Plan
from gridquorum.market.settlement.late_corrections import cancel_late_trade, record_delay
from gridquorum.market.settlement.positions import (
    Position,
    create_baseline_position,
    create_empty_position,
    trade_plan,
)
from gridquorum.market.settlement.prices import compute_price_limits, convert_prices, get_scarcity_cap
from gridquorum.market.settlement.uncertified_trades import mark_trades, revert_trades
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import BillsSummary
from gridquorum.protocol.changes import ParameterChange
from gridquorum.protocol.encoding import VECTOR32_SIZE, decode_power_vector, decode_vector64, encode_vector64
from gridquorum.protocol.index_sets import list_indexes
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import RestPower, ScheduleReference, ScheduleRow, ScheduleSummary
from gridquorum.protocol.stored_parameters import replace_parameters, store_parameters
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array

# From the highest down to the site's own, and then by market: the feeders that carry its flow. None pads.
Levels = list[tuple[int | None, ...]]


def iterate_positions(
    members: Members, site: int, trades: Sequence[Trade], intervals: Sequence[BilledInterval]
) -> Iterator[Position]:
    """Yield one for each of the consecutive `intervals`. It is right if `trades` has all that cover it."""
    levels, isolated = _list_levels(members, site), _isolate_site(members, site)
    final_caps = {item.bill.interval: _list_caps(item.summary, levels) for item in intervals}
    fixed_caps: dict[int, Int64Array] = {}
    # Those before each interval's latest trade. A provisional trade's cap is taken back with that trade.
    earlier_caps: dict[int, Int64Array] = {}
    no_caps = np.zeros((1 + len(levels), MARKET_COUNT), np.int64)
    positions = {
        bill.interval: create_baseline_position(
            np.array([item.power_w], np.int64), item.prices_micros_per_kwh
        )
        for _, _, bill in intervals
        if (item := bill.baseline) is not None
    }
    trades = list(reversed(trades))
    for height, summary, bill in intervals:
        # A correction begins one interval before the plans that it follows.
        while trades and trades[-1].summary.first_interval <= bill.interval + (trades[-1].height < height):
            trade = trades.pop()
            traded_intervals, is_begun = _list_traded_intervals(trade)
            for interval in traded_intervals:
                is_provisional = interval in positions and positions[interval].provisional is not None
                if is_provisional and interval in traded_intervals[is_begun:]:
                    fixed_caps[interval] = earlier_caps[interval]
                earlier_caps[interval] = fixed_caps.get(interval, no_caps)
            caps = _fix_caps(levels, fixed_caps, final_caps, trade, _find_scarcity_cap(members, trade.height))
            positions = _replay_trade(isolated, positions, trade, caps)
            if not members.has_leaf(site, trade.height):
                positions = {key: structs.replace(item, row_count=0) for key, item in positions.items()}
        position = positions.pop(bill.interval, None)
        fixed_caps.pop(bill.interval, None)
        earlier_caps.pop(bill.interval, None)
        # A grid connection's successor has taken over its trades.
        if isolated.grid_sites and bill.interval >= members.unmetered_intervals.get(site, bill.interval + 1):
            position = None
        prices = (bill.feeder_prices or summary).prices_micros_per_kwh
        yield position or create_empty_position(1, prices)


def create_empty_row(
    members: Members, site: int, reference: ScheduleReference, summary: ScheduleSummary
) -> ScheduleRow:
    """Return a row of 0, at the prices of the site's feeder, for a schedule that precedes its join."""
    premium = members.get_site_premiums(site, summary.premiums)
    premiums = encode_vector64(premium) if premium.any() else None
    rest = None
    if reference.corrected_interval is not None:
        rest = RestPower(reference.corrected_interval * INTERVAL_MS, (0, 0), (0, 0))
    return ScheduleRow(site, summary.first_interval, 0, bytes(VECTOR32_SIZE), premiums, rest=rest)


def _isolate_site(members: Members, site: int) -> Topology:
    stored = store_parameters(members.parameters)
    genesis = structs.replace(
        members.genesis, sites=(members.sites[site],), feeders=(), stored_parameters=stored
    )
    return Topology(Members(genesis), quorum=1)


def _list_traded_intervals(trade: Trade) -> tuple[range, bool]:
    """Also return whether the first of them had begun."""
    binding_interval, rest = trade.binding_interval, trade.row.rest
    intervals = _create_plan(trade).list_traded_intervals(binding_interval)
    if (interval := trade.summary.amended_interval) is not None:
        intervals = range(max(interval, binding_interval), interval + 1)
    return intervals, rest is not None and rest.start_ms // INTERVAL_MS == binding_interval


def _replay_trade(
    isolated: Topology, positions: dict[int, Position], trade: Trade, caps: Int64Array
) -> dict[int, Position]:
    plan, binding_interval, rest = _create_plan(trade), trade.binding_interval, trade.row.rest
    intervals, is_begun = _list_traded_intervals(trade)
    reverted = revert_trades(positions, intervals[is_begun:])
    traded = trade_plan(isolated, reverted, plan, binding_interval, caps, {})
    positions = mark_trades(plan, positions, reverted, reverted | {key: traded[key] for key in intervals})
    if rest is not None and is_begun and trade.result_ms is not None:
        terms = np.array([rest.uncorrected_w], np.int64), rest.start_ms, trade.result_ms
        position = record_delay(positions[binding_interval], *terms)
        positions[binding_interval] = cancel_late_trade(isolated.tree, position)
    return positions


def _list_levels(members: Members, site: int) -> Levels:
    paths = map(members.list_feeder_path, members.get_site_feeders(members.sites[site]))
    levels: Levels = list(zip_longest(*paths))
    return levels[::-1] or [(None,) * MARKET_COUNT]


def _list_caps(summary: BillsSummary, levels: Levels) -> list[tuple[int, ...]]:
    """Return the district's caps, and then those of each level."""
    by_feeder: dict[int | None, tuple[int, ...]] = dict(summary.feeder_caps_micros_per_kwh)
    return [
        summary.price_caps_micros_per_kwh or ZERO_PAIR,
        *(
            tuple(by_feeder.get(feeder, ZERO_PAIR)[market] for market, feeder in enumerate(level))
            for level in levels
        ),
    ]


def _find_scarcity_cap(members: Members, height: int) -> int:
    """Return the one under which the schedule of `height` was traded."""
    parameters = members.genesis.parameters
    for applied in members.changes:
        if isinstance(applied.change, ParameterChange) and applied.height <= height:
            parameters = replace_parameters(parameters, applied.change.values)
    return get_scarcity_cap(parameters.billing)


def _fix_caps(
    levels: Levels,
    fixed_caps: dict[int, Int64Array],
    final_caps: dict[int, list[tuple[int, ...]]],
    trade: Trade,
    scarcity_cap: int,
) -> Int64Array:
    """Return the caps of the one price zone of `_create_plan`, and add the new ones to `fixed_caps`.

    A bill's cap applies only from the first trade whose price was scarce.
    """
    summary = trade.summary
    prices, premiums = np.stack([decode_vector64(summary.prices)] * (1 + len(levels))), dict(summary.premiums)
    for level, feeders in enumerate(levels[:-1], 1):
        for market, feeder in enumerate(feeders):
            if feeder in premiums:
                prices[level:, market] += decode_vector64(premiums[feeder])[market]
    prices[-1] = decode_vector64(trade.row.add_premiums(summary.prices))
    prices, caps = convert_prices(prices), np.zeros_like(prices)
    is_scarce = np.abs(prices) > scarcity_cap
    is_scarce[1:] &= np.abs(prices[1:]) > np.abs(prices[:-1])
    for column, interval in enumerate(range(summary.first_interval, summary.first_interval + HORIZON)):
        if (
            interval in final_caps
            and interval >= trade.binding_interval
            and summary.amended_interval in (None, interval)
        ):
            new_caps = np.array(final_caps[interval], np.int64) * is_scarce[..., column]
            caps[..., column] = fixed_caps[interval] = np.maximum(fixed_caps.get(interval, 0), new_caps)
    return compute_price_limits(FeederTree([None, *range(len(levels) - 1)], ()), prices, caps)[-1:]


def _create_plan(trade: Trade) -> Plan:
    summary, is_cut = trade.summary, np.zeros((1, MARKET_COUNT, HORIZON), np.bool_)
    is_cut.flat[list_indexes(trade.row.cut_cells)] = True
    return Plan(
        summary.solve,
        summary.first_interval,
        decode_vector64(trade.row.add_premiums(summary.prices)),
        decode_power_vector(summary.shift_w),
        decode_power_vector(trade.row.power_w)[None],
        np.array([trade.row.round], np.int64),
        is_cut=is_cut if is_cut.any() else None,
        is_certified=summary.is_certified,
    )
