"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.metering.metering import insert_meter
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.state import State
from gridquorum.market.transition.installations import install_meter
from gridquorum.protocol.genesis import SiteCard


def add_site(state: State, card: SiteCard) -> State:
    """`state.roster` has the site already."""
    site = state.roster.topology.site_count - 1
    state = _insert_meter(
        add_rows(state, Axis.SITE, site), site, state.roster.members.metering_starts_ms[site]
    )
    state = state.replace_clearing(
        post_opening_collateral(state.roster.topology, state.settlement.clearing, site)
    )
    declarations = (*state.membership.declarations, SiteDeclarations(card.bounds))
    return replace(state, membership=replace(state.membership, declarations=declarations))


def add_feeder(state: State, metering_start_ms: int) -> State:
    """`state.roster` has the feeder already."""
    return _insert_meter(add_rows(state, Axis.FEEDER), len(state.metering.meters), metering_start_ms)


def _insert_meter(state: State, index: int, start_ms: int) -> State:
    topology, interval = state.roster.topology, state.settlement.unsettled_interval
    metering = insert_meter(topology, state.metering, index, start_ms, interval)
    # A grid connection's successor has the last millisecond before its first interval.
    is_successor = index in topology.members.takeover_intervals and index < topology.site_count
    return install_meter(replace(state, metering=metering), index, start_ms + is_successor)
