"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.metering.metering import insert_meter
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.state import State
from gridquorum.market.transition.installations import install_meter
from gridquorum.protocol.changes import GridReplacement, MeteredJoin, SiteJoin
from gridquorum.protocol.units import INTERVAL_MS


def add_site(state: State, change: SiteJoin | GridReplacement, height: int) -> State:
    """`state.roster` has the site already."""
    site, card = state.roster.topology.site_count - 1, change.card
    start_ms = state.roster.members.metering_starts_ms[site]
    opening_wh = change.opening_registers_wh if isinstance(change, MeteredJoin) else None
    state = add_rows(state, Axis.SITE, site)
    metering = insert_meter(state.roster.topology, state.metering, site, start_ms, height, opening_wh)
    state = install_meter(replace(state, metering=metering), site, start_ms, opening_wh)
    state = state.replace_clearing(
        post_opening_collateral(state.roster.topology, state.settlement.clearing, site)
    )
    declarations = (*state.membership.declarations, SiteDeclarations(card.bounds))
    return replace(state, membership=replace(state.membership, declarations=declarations))


def add_feeder(state: State, metering_start_ms: int, height: int) -> State:
    """`state.roster` has the feeder already."""
    index, topology, state = len(state.metering.meters), state.roster.topology, add_rows(state, Axis.FEEDER)
    metering = insert_meter(topology, state.metering, index, metering_start_ms, height, None)
    start_ms = metering_start_ms
    if topology.tree.list_children(topology.tree.node_count - 1):
        # A day has the tree of its end. Until this meter has readings, it passes its children's energy on.
        start_ms = min(state.settlement.days.days[-1].first_interval * INTERVAL_MS, start_ms)
    return install_meter(replace(state, metering=metering), index, start_ms, None)
