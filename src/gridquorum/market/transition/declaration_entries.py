"""Applies the entries that are neither bids nor readings: declarations, restrictions and notices."""

from collections.abc import Sequence

from msgspec import structs

from gridquorum.market.core.block import Findings, IndexedEntry
from gridquorum.market.membership.declarations import (
    Declaration,
    SiteDeclarations,
    apply_declaration,
    charge_request,
)
from gridquorum.market.membership.membership import apply_notice, find_notice_error
from gridquorum.market.settlement.penalties import MAX_FEE_COUNT
from gridquorum.market.solve.correction_releases import record_request
from gridquorum.market.solve.deferred_requests import Priority
from gridquorum.market.solve.revisions import take_in_request, take_in_restriction
from gridquorum.market.state import State
from gridquorum.market.topology.feeder_limits import compute_feeder_limits
from gridquorum.market.topology.restrictions import apply_restriction, is_signed_by_owner
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.outcome import Reason, Revision
from gridquorum.protocol.payloads import FeederRestriction, Rejoin, ResendRequest, SolveRequest, VoteEvidence


def apply_declarations(
    state: State, entries: Sequence[IndexedEntry], findings: Findings, time_ms: int
) -> State:
    if not entries:
        return state
    standings = list(state.membership.declarations)
    flag_counts = state.settlement.penalties.fee_counts.copy_counts(state.solve_count)
    for index, entry in entries:
        payload, site = entry.payload, state.roster.get_site(entry.public_key)
        reason = _find_key_error(state, entry)
        if reason is None and isinstance(payload, Declaration):
            site = payload.site
            standings[site], reason = apply_declaration(
                standings[site], state.roster.sites[site], entry, payload
            )
            if reason == Reason.OUT_OF_BOUNDS and flag_counts[site] < MAX_FEE_COUNT:
                flag_counts[site] += 1
                findings.flag(site, reason)
            elif reason is None and isinstance(payload, SolveRequest):
                state, standings[site] = _request_solve(state, standings[site], payload, time_ms)
        elif reason is None and isinstance(payload, FeederRestriction):
            state, reason = _restrict_feeder(state, payload, time_ms)
        elif reason is None and isinstance(payload, Rejoin | VoteEvidence):
            reason = find_notice_error(state.roster, state.membership, payload)
            if reason is None:
                state = structs.replace(state, membership=apply_notice(state.membership, payload, findings))
        if reason is not None:
            findings.reject(index, site, reason)
    return structs.replace(state, membership=structs.replace(state.membership, declarations=tuple(standings)))


def is_declaration_pending(state: State, entry: Entry) -> bool:
    payload = entry.payload
    if _find_key_error(state, entry) is not None:
        return False
    return (
        not isinstance(payload, Rejoin | VoteEvidence)
        or find_notice_error(state.roster, state.membership, payload) is None
    )


def _request_solve(
    state: State, standing: SiteDeclarations, request: SolveRequest, time_ms: int
) -> tuple[State, SiteDeclarations]:
    """A request costs nothing if a solve is due anyway. The open solve takes in a limit at no cost either."""
    site, standing = request.site, structs.replace(standing, request_time_ms=time_ms)
    state, is_grid = record_request(_expect_site(state, site), site), site in state.roster.topology.grid_sites
    state = structs.replace(state, is_outage_reported=state.is_outage_reported or request.is_urgent)
    is_withdrawal = state.solve is not None and state.solve.number == request.withdrawn_solve
    if is_grid and not is_withdrawal and (revised := take_in_request(state, site, Revision.LIMIT, time_ms)):
        return revised, standing
    if state.is_solve_requested and not is_withdrawal:
        return state, standing
    standing, is_permitted = charge_request(
        standing, time_ms, request.is_urgent, _has_missed_solve(state, site)
    )
    if not is_permitted:
        return _defer_request(state, Priority.LIMIT if is_grid else Priority.ROUTINE), standing
    revised = take_in_request(
        state, site, Revision.WITHDRAWAL if is_withdrawal else Revision.REQUEST, time_ms
    )
    return revised or structs.replace(state, is_solve_requested=True), standing


def _has_missed_solve(state: State, site: int) -> bool:
    """A site that has joined since the last schedule has no row in it."""
    rounds = () if state.schedule is None else state.schedule.plan.rounds
    is_held = site >= len(rounds) or not rounds[site]
    return is_held or (state.missed_solve is not None and site in state.missed_solve.sites)


def _defer_request(state: State, priority: Priority) -> State:
    return structs.replace(state, deferred_requests=state.deferred_requests.add_request(priority))


def _expect_site(state: State, site: int) -> State:
    """A site that asks for a solve is back, and gets its grace period even if it missed the last one."""
    is_expected = state.is_site_expected.copy()
    is_expected[site] = True
    return structs.replace(state, is_site_expected=is_expected)


def _find_key_error(state: State, entry: Entry) -> Reason | None:
    payload, roster = entry.payload, state.roster
    if isinstance(payload, Declaration):
        is_authorized = roster.is_bidding_key(payload.site, entry.public_key)
    elif isinstance(payload, FeederRestriction):
        is_authorized = is_signed_by_owner(roster.members, entry.public_key, payload)
    elif isinstance(payload, Rejoin):
        cards = roster.committee.cards
        is_authorized = (
            payload.validator < len(cards) and cards[payload.validator].signing_key == entry.public_key
        )
    else:
        # Evidence proves itself, so anyone may submit it. The entry filter has applied a ResendRequest.
        is_authorized = isinstance(payload, VoteEvidence | ResendRequest)
    return None if is_authorized else Reason.WRONG_KEY


def _restrict_feeder(state: State, payload: FeederRestriction, time_ms: int) -> tuple[State, Reason | None]:
    """Ask for a solve if a limit of the latest plan changes."""
    members = state.roster.members
    if (result := apply_restriction(members, state.restrictions, payload, time_ms)) is None:
        return state, Reason.OUT_OF_BOUNDS
    restrictions, is_permitted = result
    old_w, new_w = (
        compute_feeder_limits(members, item, payload.feeder, state.rolled_interval)
        for item in (state.restrictions, restrictions)
    )
    state = structs.replace(state, restrictions=restrictions)
    if (old_w == new_w).all():
        return state, None
    if revised := take_in_restriction(state, payload.feeder, time_ms):
        return revised, None
    if not is_permitted:
        return _defer_request(state, Priority.LIMIT), None
    return structs.replace(state, is_solve_requested=True), None
