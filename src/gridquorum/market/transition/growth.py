"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

from msgspec.structs import replace

from gridquorum.market.core.columns import Axis, add_rows
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.metering.meter_table import METERING_START_MS, NEXT_SEQUENCE, Meter, create_rows
from gridquorum.market.metering.metering import replace_meters
from gridquorum.market.metering.usage import METER
from gridquorum.market.settlement.accounts import update_clearing
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.state import State
from gridquorum.protocol.genesis import SiteCard
from gridquorum.protocol.units import INTERVAL_MS


def add_site(state: State, card: SiteCard) -> State:
    """`state.roster` has the site already."""
    site = state.roster.topology.site_count - 1
    state = _insert_meter(
        add_rows(state, Axis.SITE, site), site, state.roster.members.metering_starts_ms[site]
    )
    clearing = post_opening_collateral(state.roster.topology, state.accounts.clearing, site)
    accounts = update_clearing(state.accounts, clearing)
    return replace(state, standings=(*state.standings, SiteDeclarations(card.bounds)), accounts=accounts)


def add_feeder(state: State, metering_start_ms: int) -> State:
    """`state.roster` has the feeder already."""
    accounts, checks = add_rows(state.accounts, Axis.FEEDER), state.accounts.metering.gap_checks
    # The district stays one balance.
    feeders, evidence = add_rows(checks.feeders, Axis.BALANCE), add_rows(checks.feeder_evidence, Axis.BALANCE)
    metering = replace(
        accounts.metering, gap_checks=replace(checks, feeders=feeders, feeder_evidence=evidence)
    )
    state = replace(state, accounts=replace(accounts, metering=metering))
    return _insert_meter(state, len(metering.meters), metering_start_ms)


def _insert_meter(state: State, index: int, start_ms: int) -> State:
    """Check meters follow the sites' meters, so a new site's meter moves theirs."""
    meter, metering = (
        Meter(state.roster.topology.meter_cards[index]),
        add_rows(state.accounts.metering, Axis.METER, index),
    )
    # Both arrays are new.
    metering.table[index] = create_rows((meter,), start_ms)
    metering.table[index, METERING_START_MS] = start_ms
    metering.table[index, NEXT_SEQUENCE] = metering.uninstalled_meters.get_next_sequence(meter.card.key)
    metering.usage.covered_until_ms[index] = state.accounts.unsettled_interval * INTERVAL_MS
    estimates, *batches = (rows.copy() for rows in (metering.usage.estimates, *metering.usage.span_batches))
    holds = {key: replace(hold, spans=hold.spans.copy()) for key, hold in metering.holds.items()}
    for rows in (estimates, *batches, *(hold.spans for hold in holds.values())):
        rows[:, METER] += rows[:, METER] >= index
    metering = replace_meters(metering, (*metering.meters[:index], meter, *metering.meters[index:]))
    metering = replace(
        metering, holds=holds, usage=replace(metering.usage, span_batches=tuple(batches), estimates=estimates)
    )
    return replace(state, accounts=replace(state.accounts, metering=metering))
