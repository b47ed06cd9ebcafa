"""Begins the first open day at the first unsettled interval. The bills before it stay final."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.postings import Posting
from gridquorum.market.credit.cases import has_gap_account
from gridquorum.market.metering.installations import NewMeter
from gridquorum.market.metering.network import create_network
from gridquorum.market.migration import layout_3
from gridquorum.market.migration.copying import copy_record
from gridquorum.market.migration.step_3.gap_monitors import list_open_glitches, migrate_gap_monitors
from gridquorum.market.migration.step_3.installations import Installation, iterate_installations
from gridquorum.market.migration.step_3.utility_accounts import migrate_peak_charges
from gridquorum.market.settlement.amounts import sum_amounts
from gridquorum.market.settlement.open_days import OpenDays, add_readings, create_open_days
from gridquorum.market.settlement.pools import merge_postings
from gridquorum.market.settlement.prices import PriceHistory, get_usual_prices
from gridquorum.market.settlement.suspense import SuspenseAccounts
from gridquorum.market.topology.feeder_tree import ROOT, get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.feeder_parents import MAX_FEEDER_DEPTH
from gridquorum.protocol.outcome import Clearance, Flag
from gridquorum.protocol.registers import REGISTER_COUNT
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH


def migrate_open_days(topology: Topology, accounts: layout_3.Accounts) -> OpenDays:
    funds, network = accounts.funds, create_network(topology)
    installations = list(
        iterate_installations(topology.members, accounts, _get_first_prices(topology, accounts))
    )
    days = _create_days(topology, accounts, installations)
    utility, advances = migrate_peak_charges(topology, accounts)
    # Payout blocks replace the money that was held, so the first day returns it.
    postings = merge_postings(
        (Posting(LineKind.HELD, None, -funds.held_micros), advances), topology.site_count
    )
    meters = replace(
        days.history.meters,
        monitors=migrate_gap_monitors(network, accounts.metering),
        glitches=list_open_glitches(network, accounts.metering.table, accounts.unsettled_interval),
        doubted_nodes=_list_doubted_nodes(accounts),
    )
    # That account of rules 3 included the rent and the default fund, and had paid the district's gap.
    balancing_micros = funds.balancing_micros - funds.default_fund_micros + funds.district_gap_micros
    history = replace(
        days.history,
        meters=meters,
        utility=utility,
        suspense=_migrate_suspense(topology, funds),
        balancing_micros=balancing_micros + sum_amounts(funds.held_micros),
    )
    return replace(days, days=(replace(days.days[0], postings=postings),), history=history)


def _get_first_prices(topology: Topology, accounts: layout_3.Accounts) -> Sequence[int]:
    if position := accounts.positions.get(accounts.unsettled_interval):
        return position.prices_micros_per_kwh
    history = copy_record(accounts.price_history, PriceHistory)
    return get_usual_prices(topology.members.parameters, history, accounts.unsettled_interval)


def _create_days(topology: Topology, accounts: layout_3.Accounts, items: Sequence[Installation]) -> OpenDays:
    interval, site_count = accounts.unsettled_interval, topology.site_count
    meters = [
        NewMeter(
            site=topology.get_meter_site(item.meter),
            feeder=item.meter - site_count if item.meter >= site_count else None,
            # An installation that starts within a run counts as serviced.
            start_ms=item.backlog.start_ms - (item.backlog.start_ms == interval * INTERVAL_MS),
            rating_w=item.rating_w,
            resolutions_wh=item.resolutions_wh,
            opening_registers_wh=item.opening_registers_wh,
            key=item.key,
        )
        for item in items
    ]
    # Days end with the billing period.
    days = create_open_days(
        meters, interval, (accounts.clearing.open_period.first_interval - interval - 1) % HORIZON + 1
    )
    times_ms, billed_wh, price_sums, price_counts = map(
        np.array, zip(*(item.backlog for item in items), strict=True)
    )
    by_market = np.ones(MARKET_COUNT, np.int64)
    anchors = replace(
        days.history.meters.anchors,
        times_ms=np.outer(times_ms, by_market),
        billed_wh=billed_wh,
        is_estimated=np.outer(price_counts, by_market) > 0,
        price_sums=price_sums,
        price_counts=np.outer(price_counts, by_market),
    )
    days = replace(
        days,
        installations=replace(days.installations, ends_ms=np.array([item.end_ms for item in items])),
        history=replace(days.history, meters=replace(days.history.meters, anchors=anchors)),
    )
    readings = np.vstack([item.readings for item in items])
    indexes = np.arange(len(items)).repeat([len(item.readings) for item in items])
    return add_readings(days, indexes, np.pad(readings, ((0, 0), (0, REGISTER_COUNT))))


def _list_doubted_nodes(accounts: layout_3.Accounts) -> tuple[int, ...]:
    """Return those whose gap awaits the ruling of an open case."""
    flags = (copy_record(case.flag, Flag) for case in accounts.cases.open_cases.values())
    nodes = {
        get_node(flag.feeder)
        for flag in flags
        if flag.clearance == Clearance.RULING and has_gap_account(flag)
    }
    return tuple(sorted(nodes))


def _migrate_suspense(topology: Topology, funds: layout_3.Funds) -> SuspenseAccounts:
    """Rules 3 kept one sum for both markets, and had no feeder below another."""
    balances_micros = np.zeros((topology.tree.node_count, MARKET_COUNT), np.int64)
    balances_micros[:, ELECTRICITY] = funds.district_gap_micros, *funds.unexplained_micros
    has_feeder = topology.tree.site_nodes[:, ELECTRICITY] != ROOT
    weights_wh = np.zeros((topology.site_count, MARKET_COUNT, 1 + MAX_FEEDER_DEPTH), np.int64)
    weights_wh[:, ELECTRICITY, 0] = np.where(has_feeder, funds.feeder_weights_qwh, funds.district_weights_qwh)
    weights_wh[:, ELECTRICITY, 1] = funds.district_weights_qwh * has_feeder
    return SuspenseAccounts(balances_micros, weights_wh // QWH_PER_WH if weights_wh.any() else None)
