"""Adds a site to the state. A column grows by itself; only rows that depend on the card are built here."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import pack_array, unpack_array
from gridquorum.market.columns import Axis, append_rows
from gridquorum.market.members.topology import Topology
from gridquorum.market.metering.metering import Meter
from gridquorum.market.metering.reconciliation import Monitor
from gridquorum.market.settlement.accounts import Accounts
from gridquorum.market.standing import Standing
from gridquorum.market.state import State
from gridquorum.protocol.genesis import SiteCard


def add_site(state: State, card: SiteCard, time_ms: int) -> State:
    """`state.roster` has the site already, as its last."""
    topology = state.roster.topology
    state = append_rows(state, Axis.SITE, topology.site_count - 1)
    # Readings from before `time_ms` are not the district's.
    accounts = _add_site_meter(topology, state.accounts, Meter(card.meter, last_time_ms=time_ms))
    return replace(state, standings=(*state.standings, Standing(card.bounds)), accounts=accounts)


def _add_site_meter(topology: Topology, accounts: Accounts, meter: Meter) -> Accounts:
    site = topology.site_count - 1
    meters, feeder = (*accounts.meters[:site], meter, *accounts.meters[site:]), topology.site_feeders[site]
    return replace(
        accounts,
        meters=meters,
        meter_by_key={installed.card.key: index for index, installed in enumerate(meters)},
        monitors=tuple(
            tuple(_extend_monitor(monitor, len(topology.feeder_sites[index])) for monitor in pair)
            if index == feeder
            else pair
            for index, pair in enumerate(accounts.monitors)
        ),
    )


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
