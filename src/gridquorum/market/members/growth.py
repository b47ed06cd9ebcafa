"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import pack_array, unpack_array
from gridquorum.market.columns import Axis, append_rows
from gridquorum.market.metering.metering import Meter
from gridquorum.market.metering.reconciliation import Monitor
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.standing import Standing
from gridquorum.market.state import State
from gridquorum.protocol.genesis import FeederCard, SiteCard


def add_site(state: State, card: SiteCard, metering_start_ms: int) -> State:
    """`state.roster` has the site already. Only readings after `metering_start_ms` count."""
    topology = state.roster.topology
    site = topology.site_count - 1
    state = append_rows(state, Axis.SITE, site)
    monitors = tuple(
        tuple(_extend_monitor(monitor, len(topology.feeder_sites[feeder])) for monitor in pair)
        if feeder == topology.site_feeders[site]
        else pair
        for feeder, pair in enumerate(state.accounts.monitors)
    )
    accounts = _insert_meter(state.accounts, site, Meter(card.meter, last_time_ms=metering_start_ms))
    if card.is_grid_connection:
        accounts = replace(accounts, district_monitor=Monitor())
    standings = (*state.standings, Standing(card.bounds))
    return replace(state, standings=standings, accounts=replace(accounts, monitors=monitors))


def add_feeder(state: State, card: FeederCard, metering_start_ms: int) -> State:
    """`state.roster` has the feeder already."""
    state = append_rows(state, Axis.FEEDER, len(state.roster.members.feeders) - 1)
    meter = Meter(card.check_meter, last_time_ms=metering_start_ms)
    return replace(state, accounts=_insert_meter(state.accounts, len(state.accounts.meters), meter))


def replace_meters(accounts: Accounts, meters: tuple[Meter, ...]) -> Accounts:
    return replace(
        accounts, meters=meters, meter_by_key={meter.card.key: index for index, meter in enumerate(meters)}
    )


def _insert_meter(accounts: Accounts, index: int, meter: Meter) -> Accounts:
    return replace_meters(accounts, (*accounts.meters[:index], meter, *accounts.meters[index:]))


def _extend_monitor(monitor: Monitor, column_count: int) -> Monitor:
    """The site's column precedes the last. Without a shortfall, its misfit is the whole residual."""
    pending = np.insert(unpack_array(monitor.packed_pending, column_count), -1, 0, axis=1)
    inside, outside = monitor.packed_inside_misfits, monitor.packed_outside_misfits
    return replace(
        monitor,
        packed_pending=pack_array(pending),
        regression=None,
        packed_baseline=b"",
        step=None,
        packed_inside_misfits=inside + pack_array(unpack_array(inside)[-1:]),
        packed_outside_misfits=outside + pack_array(unpack_array(outside)[-1:]),
    )
