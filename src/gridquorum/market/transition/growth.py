"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.metering.metering import insert_meter
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.state import State
from gridquorum.market.transition.installations import install_meter
from gridquorum.protocol.changes import GridReplacement, MeteredJoin, SiteJoin
from gridquorum.protocol.registers import Registers


def add_site(state: State, change: SiteJoin | GridReplacement, height: int) -> State:
    """`state.roster` has the site already."""
    site, card = state.roster.topology.site_count - 1, change.card
    start_ms = state.roster.members.metering_starts_ms[site]
    opening_wh = change.opening_registers_wh if isinstance(change, MeteredJoin) else None
    state = _insert_meter(add_rows(state, Axis.SITE, site), site, start_ms, height, opening_wh)
    state = state.replace_clearing(
        post_opening_collateral(state.roster.topology, state.settlement.clearing, site)
    )
    declarations = (*state.membership.declarations, SiteDeclarations(card.bounds))
    return replace(state, membership=replace(state.membership, declarations=declarations))


def add_feeder(state: State, metering_start_ms: int, height: int) -> State:
    """`state.roster` has the feeder already."""
    return _insert_meter(
        add_rows(state, Axis.FEEDER), len(state.metering.meters), metering_start_ms, height, None
    )


def _insert_meter(
    state: State, index: int, start_ms: int, height: int, opening_wh: Registers | None
) -> State:
    metering = insert_meter(state.roster.topology, state.metering, index, start_ms, height, opening_wh)
    return install_meter(replace(state, metering=metering), index, start_ms, opening_wh)
