"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

from msgspec.structs import replace

from gridquorum.market.columns import Axis, append_rows
from gridquorum.market.metering.metering import insert_meter
from gridquorum.market.settlement.accounts import update_clearing
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.standing import Standing
from gridquorum.market.state import State
from gridquorum.protocol.genesis import SiteCard


def add_site(state: State, card: SiteCard, metering_start_ms: int) -> State:
    """`state.roster` has the site already. Only readings after `metering_start_ms` count."""
    site = state.roster.topology.site_count - 1
    state = _insert_meter(append_rows(state, Axis.SITE, site), site, metering_start_ms)
    clearing = post_opening_collateral(state.roster.topology, state.accounts.clearing, site)
    accounts = update_clearing(state.accounts, clearing)
    return replace(state, standings=(*state.standings, Standing(card.bounds)), accounts=accounts)


def add_feeder(state: State, metering_start_ms: int) -> State:
    """`state.roster` has the feeder already."""
    state = append_rows(state, Axis.FEEDER, len(state.roster.members.feeders) - 1)
    return _insert_meter(state, len(state.accounts.metering.meters), metering_start_ms)


def _insert_meter(state: State, index: int, start_ms: int) -> State:
    topology, accounts = state.roster.topology, state.accounts
    metering = insert_meter(topology, accounts.metering, index, accounts.unsettled_interval, start_ms)
    return replace(state, accounts=replace(accounts, metering=metering))
