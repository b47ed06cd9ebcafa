"""Applies approved changes of membership. A solve's arrays are by site, so this runs between solves."""

import numpy as np
from msgspec.structs import replace

from gridquorum.market.block import BlockInput, Findings
from gridquorum.market.credit.cases import is_quorum
from gridquorum.market.members.growth import add_site
from gridquorum.market.members.roster import Roster
from gridquorum.market.standing import Standing
from gridquorum.market.state import State
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import (
    AppliedChange,
    Change,
    KeyReplacement,
    MeterExchange,
    ProposedChange,
    SeatReplacement,
    SiteExit,
    SiteJoin,
)
from gridquorum.protocol.genesis import Bounds


def apply_changes(state: State, block: BlockInput, findings: Findings) -> State:
    """Also drop the proposals that have expired, or that another change has made invalid."""
    state = _record_meter_exchanges(state, block)
    if not state.accounts.proposals:
        return state
    remaining = {}
    for digest, item in state.accounts.proposals.items():
        change = item.proposal.change
        # A block ends one epoch at most.
        if findings.handover or not is_quorum(state.roster.topology, item.supporters):
            if block.time_ms < item.proposal.expiry_ms:
                remaining[digest] = item
        elif find_change_error(state.roster.members, change) is None:
            state = _apply_change(state, change, block)
            findings.handover = change if isinstance(change, SeatReplacement) else None
    members = state.roster.members
    if members.changes and members.changes[-1].height == block.height:
        remaining = {
            digest: item
            for digest, item in remaining.items()
            if find_change_error(members, item.proposal.change) is None
        }
    return replace(state, accounts=replace(state.accounts, proposals=remaining))


def _record_meter_exchanges(state: State, block: BlockInput) -> State:
    members, meters = state.roster.members, state.accounts.meters
    if sum([meter.service_count for meter in meters]) == sum(members.service_counts.values()):
        return state
    for number in range(len(meters)):
        meter = meters[members.get_meter_index(number)]
        if meter.service_count != members.service_counts.get(number, 0):
            exchange = MeterExchange(number, meter.card, meter.service_count, meter.service_height)
            state = _extend_roster(state, exchange, block)
    return state


def _apply_change(state: State, change: ProposedChange, block: BlockInput) -> State:
    site = state.roster.get_site(change.revoked_key) if isinstance(change, KeyReplacement) else None
    state = _extend_roster(state, change, block)
    if isinstance(change, SiteJoin):
        return add_site(state, change.card, block.time_ms)
    if isinstance(change, SeatReplacement):
        flagged = tuple(validator for validator in state.flagged_validators if validator != change.seat)
        return replace(state, flagged_validators=flagged)
    if isinstance(change, SiteExit):
        # The next solve holds the site at 0, and so sells its positions.
        state = _reset_standing(state, change.site, (Bounds(0, 0), Bounds(0, 0)))
        return replace(state, is_solve_requested=True)
    if site is not None and state.roster.bidding_keys[site] == change.new_key:
        # The revoked key may have signed any bounds, fallback and sequence numbers.
        return _reset_standing(state, site, state.roster.sites[site].bounds)
    return state


def _extend_roster(state: State, change: Change, block: BlockInput) -> State:
    changes = (*state.roster.members.changes, AppliedChange(block.height, block.time_ms, change))
    return replace(state, roster=Roster(state.roster.genesis, changes))


def _reset_standing(state: State, site: int, bounds: tuple[Bounds, Bounds]) -> State:
    standings = (*state.standings[:site], Standing(bounds), *state.standings[site + 1 :])
    is_expected = state.is_site_expected & (np.arange(len(standings)) != site)
    return replace(state, standings=standings, is_site_expected=is_expected)
