"""Begins the first open day at the first unsettled interval. The bills before it stay final."""

from collections.abc import Sequence
from statistics import median_low
from typing import Final

import numpy as np

from gridquorum.market.metering.pages import add_readings
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import decode_layout
from gridquorum.market.migration.layout_4 import (
    Anchors,
    Installations,
    MeterHistory,
    OpenDay,
    OpenDays,
    Posting,
    ReadingPage,
    SettlementHistory,
    SuspenseAccounts,
)
from gridquorum.market.migration.step_3.feeders import ROOT, find_site_nodes, get_node
from gridquorum.market.migration.step_3.gap_monitors import list_open_glitches, migrate_gap_monitors
from gridquorum.market.migration.step_3.installations import (
    DEFAULT_SAMPLE_AGE_MS,
    Installation,
    iterate_installations,
)
from gridquorum.market.migration.step_3.utility_accounts import migrate_peak_charges
from gridquorum.protocol.bills import MICROS_PER_CURRENCY, LineKind
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.members import Members
from gridquorum.protocol.outcome import Clearance
from gridquorum.protocol.registers import MAX_RESOLUTION_WH, REGISTER_COUNT
from gridquorum.protocol.units import (
    ELECTRICITY,
    HORIZON,
    INTERVAL_MS,
    MARKET_COUNT,
    PRICE_BITS,
    QWH_PER_WH,
    Int64Array,
)

# The values of rules 4.
_NO_INDEX: Final = -1
_UNKNOWN_REGISTERS_WH: Final = [-1] * REGISTER_COUNT
_MAX_FEEDER_DEPTH: Final = 4
_RULES_WITHOUT_GAP: Final = ("quarantine", "overdue_call")


def migrate_open_days(members: Members, accounts: layout_3.Accounts) -> OpenDays:
    funds, interval = accounts.funds, accounts.unsettled_interval
    items = list(iterate_installations(members, accounts, _get_first_prices(members, accounts)))
    installations = _create_installations(members, interval, items)
    utility, advances_micros = migrate_peak_charges(members, accounts)
    # Payout blocks replace the money that was held, so the first day returns it.
    amounts = {LineKind.HELD: funds.held_micros, LineKind.PEAK_CHARGE: advances_micros}
    postings = tuple(Posting(kind, None, -amounts[kind]) for kind in sorted(amounts) if amounts[kind].any())
    meters = MeterHistory(
        _create_anchors(installations, items),
        migrate_gap_monitors(members, accounts.metering),
        list_open_glitches(members, accounts.metering.table, interval),
        doubted_nodes=_list_doubted_nodes(accounts),
    )
    # That account of rules 3 included the rent and the default fund, and had paid the district's gap.
    balancing_micros = funds.balancing_micros - funds.default_fund_micros + funds.district_gap_micros
    history = SettlementHistory(
        meters, utility, _migrate_suspense(members, funds), balancing_micros + sum(funds.held_micros.tolist())
    )
    # Days end with the billing period.
    end_interval = interval + (accounts.clearing.open_period.first_interval - interval - 1) % HORIZON + 1
    reported_until_ms = np.array([item.readings[:, 0].max(initial=0) for item in items], np.int64)
    pages = _create_pages(installations, interval, items)
    return OpenDays(
        (OpenDay(interval, end_interval, postings),),
        installations,
        reported_until_ms,
        history,
        interval,
        pages,
    )


def _get_first_prices(members: Members, accounts: layout_3.Accounts) -> Sequence[int]:
    """Without a position, return the usual prices."""
    interval = accounts.unsettled_interval
    if position := accounts.positions.get(interval):
        return position.prices_micros_per_kwh
    defaults = [
        (price * MICROS_PER_CURRENCY + (1 << PRICE_BITS - 1)) >> PRICE_BITS
        for price in members.parameters.starting_prices
    ]
    return [
        median_low(prices.get(interval % HORIZON) or [items[-1] for items in prices.values()] or [default])
        for prices, default in zip(accounts.price_history.usual_prices, defaults, strict=True)
    ]


def _stack_registers(rows: Sequence[Sequence[int]]) -> Int64Array:
    return np.array(rows, np.int64).reshape(len(rows), MARKET_COUNT, 2)


def _create_installations(members: Members, interval: int, items: Sequence[Installation]) -> Installations:
    meters, site_count = np.array([item.meter for item in items], np.int64), len(members.sites)
    starts_ms = np.array([item.backlog.start_ms for item in items], np.int64)
    ratings_w = np.array([item.rating_w for item in items], np.int64)
    limits_wh = np.minimum(ratings_w, MAX_RESOLUTION_WH)[..., None]
    bases_wh = [
        item.opening_registers_wh
        or (item.readings[0, 1:].tolist() if len(item.readings) else _UNKNOWN_REGISTERS_WH)
        for item in items
    ]
    return Installations(
        sites=np.where(meters < site_count, meters, _NO_INDEX),
        feeders=np.where(meters < site_count, _NO_INDEX, meters - site_count),
        # An installation that starts within a run counts as serviced.
        starts_ms=starts_ms - (starts_ms == interval * INTERVAL_MS),
        ends_ms=np.array([item.end_ms for item in items]),
        ratings_w=ratings_w,
        resolutions_wh=np.minimum(_stack_registers([item.resolutions_wh for item in items]), limits_wh),
        max_sample_ages_ms=np.full_like(ratings_w, DEFAULT_SAMPLE_AGE_MS),
        opening_registers_wh=_stack_registers(
            [item.opening_registers_wh or _UNKNOWN_REGISTERS_WH for item in items]
        ),
        closing_registers_wh=_stack_registers([_UNKNOWN_REGISTERS_WH] * len(items)),
        keys=np.frombuffer(b"".join(item.key for item in items), "<i8").reshape(len(items), -1),
        page_bases_wh=_stack_registers(bases_wh),
    )


def _create_anchors(installations: Installations, items: Sequence[Installation]) -> Anchors:
    times_ms, billed_wh, price_sums, price_counts = map(
        np.array, zip(*(item.backlog for item in items), strict=True)
    )
    by_market = np.ones(MARKET_COUNT, np.int64)
    return Anchors(
        times_ms=np.outer(times_ms, by_market),
        registers_wh=installations.opening_registers_wh,
        offsets_wh=0 * installations.opening_registers_wh,
        billed_wh=billed_wh,
        adjusted_wh=0 * installations.ratings_w,
        is_estimated=np.outer(price_counts, by_market) > 0,
        price_sums=price_sums,
        price_counts=np.outer(price_counts, by_market),
    )


def _create_pages(
    installations: Installations, interval: int, items: Sequence[Installation]
) -> dict[int, ReadingPage]:
    """Today's rules still have this encoding of pages."""
    readings = np.pad(np.vstack([item.readings for item in items]), ((0, 0), (0, REGISTER_COUNT)))
    indexes = np.arange(len(items)).repeat([len(item.readings) for item in items])
    pages = add_readings({}, interval, indexes, readings, installations.page_bases_wh[indexes])
    return decode_layout(encode(pages), dict[int, ReadingPage])


def _list_doubted_nodes(accounts: layout_3.Accounts) -> tuple[int, ...]:
    """Return those whose gap awaits the ruling of an open case."""
    nodes = {
        get_node(case.flag.feeder)
        for case in accounts.cases.open_cases.values()
        if case.flag.clearance == Clearance.RULING and case.flag.rule not in _RULES_WITHOUT_GAP
    }
    return tuple(sorted(nodes))


def _migrate_suspense(members: Members, funds: layout_3.Funds) -> SuspenseAccounts:
    """Rules 3 kept one sum for both markets, and had no feeder below another."""
    balances_micros = np.zeros((1 + len(members.feeders), MARKET_COUNT), np.int64)
    balances_micros[:, ELECTRICITY] = funds.district_gap_micros, *funds.unexplained_micros
    has_feeder = find_site_nodes(members)[:, ELECTRICITY] != ROOT
    weights_wh = np.zeros((len(members.sites), MARKET_COUNT, 1 + _MAX_FEEDER_DEPTH), np.int64)
    weights_wh[:, ELECTRICITY, 0] = np.where(has_feeder, funds.feeder_weights_qwh, funds.district_weights_qwh)
    weights_wh[:, ELECTRICITY, 1] = funds.district_weights_qwh * has_feeder
    return SuspenseAccounts(balances_micros, weights_wh // QWH_PER_WH if weights_wh.any() else None)
