"""Adds a site or a feeder to the state. Columns grow by themselves, but some rows need the card."""

import numpy as np
from msgspec.structs import astuple, replace

from gridquorum.market.columns import Axis, append_rows
from gridquorum.market.metering.gap_checks import GapChecks, create_gap_checks
from gridquorum.market.metering.meter_table import Meter, create_rows
from gridquorum.market.metering.metering import replace_meters
from gridquorum.market.metering.usage import METER, Usage, create_usage
from gridquorum.market.settlement.accounts import update_clearing
from gridquorum.market.settlement.clearing import post_opening_collateral
from gridquorum.market.standing import SiteDeclarations
from gridquorum.market.state import State
from gridquorum.protocol.genesis import SiteCard


def add_site(state: State, card: SiteCard, metering_start_ms: int) -> State:
    """`state.roster` has the site already. Only readings after `metering_start_ms` count."""
    site = state.roster.topology.site_count - 1
    state = _insert_meter(append_rows(state, Axis.SITE, site), site, metering_start_ms)
    clearing = post_opening_collateral(state.roster.topology, state.accounts.clearing, site)
    accounts = update_clearing(state.accounts, clearing)
    return replace(state, standings=(*state.standings, SiteDeclarations(card.bounds)), accounts=accounts)


def add_feeder(state: State, metering_start_ms: int) -> State:
    """`state.roster` has the feeder already."""
    state = append_rows(state, Axis.FEEDER, len(state.roster.members.feeders) - 1)
    return _insert_meter(state, len(state.accounts.metering.meters), metering_start_ms)


def _insert_meter(state: State, index: int, start_ms: int) -> State:
    """Check meters follow the sites' meters, so a column by meter cannot simply grow at its end."""
    topology, accounts, metering = state.roster.topology, state.accounts, state.accounts.metering
    meter = Meter(topology.meter_cards[index])
    metering = replace(
        replace_meters(metering, (*metering.meters[:index], meter, *metering.meters[index:])),
        table=np.insert(metering.table, index, create_rows((meter,), start_ms), 0),
        usage=_insert_usage(metering.usage, index, accounts.unsettled_interval),
        gap_checks=_extend_gap_checks(metering.gap_checks, create_gap_checks(topology), index),
    )
    return replace(state, accounts=replace(accounts, metering=metering))


def _insert_usage(usage: Usage, index: int, unsettled_interval: int) -> Usage:
    batches = tuple(spans.copy() for spans in usage.span_batches)
    for spans in batches:
        spans[:, METER] += spans[:, METER] >= index
    pairs = zip(astuple(usage)[1:], astuple(create_usage(1, unsettled_interval))[1:], strict=True)
    return Usage(batches, *(np.insert(column, index, row, 0) for column, row in pairs))


def _extend_gap_checks(checks: GapChecks, empty_checks: GapChecks, index: int) -> GapChecks:
    """A new meter has an empty baseline. A check meter also adds a balance, which `empty_checks` has."""
    parts = []
    for old, new in zip(astuple(checks), astuple(empty_checks), strict=True):
        columns = [
            np.insert(column, index, 0, -2)
            if name in old.METER_FIELDS
            else np.append(column, zeros[..., column.shape[-2] :, :], -2)
            for name, column, zeros in zip(old.__struct_fields__, astuple(old), astuple(new), strict=True)
        ]
        parts.append(type(old)(*columns))
    return GapChecks(*parts)
