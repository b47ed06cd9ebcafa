"""Applies approved changes. A solve's arrays are by site, so this runs between solves.

A block has a budget of meter exchanges and of changes. The rest stays due, and keeps its order.
"""

from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.block import BlockInput, Findings
from gridquorum.market.core.tariffs import create_shared_tariffs
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.membership.membership import replace_declarations
from gridquorum.market.membership.proposals import OpenProposal, OpenProposals, is_proposal_valid
from gridquorum.market.metering.meter_table import LINK_COUNT
from gridquorum.market.metering.metering import Metering, replace_meters
from gridquorum.market.settlement.adjustments import exclude_nonrecurring
from gridquorum.market.state import State
from gridquorum.market.transition.grid_replacement import transfer_connection
from gridquorum.market.transition.growth import add_feeder, add_site
from gridquorum.market.transition.installations import remove_departing_meter
from gridquorum.protocol.changes import (
    Adjustment,
    AppliedChange,
    Change,
    ConnectionIncrease,
    FeederAddition,
    FeederLimits,
    GridReplacement,
    Handover,
    KeyReplacement,
    ProposedChange,
    Recovery,
    SeatReplacement,
    SiteExit,
    SiteJoin,
    TimedMeterExchange,
    Upgrade,
)
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.epochs import list_lost_handovers
from gridquorum.protocol.genesis import UNUSABLE_KEY, Bounds
from gridquorum.protocol.members import list_new_keys

# More than half a year of solves at the highest rate.
SKIPPED_SOLVE_COUNT: Final = 1_000_000
MAX_BLOCK_EXCHANGE_COUNT: Final = 1024
MAX_BLOCK_CHANGE_COUNT: Final = 16
# A change takes time in proportion to the sites, so this bounds the product of both counts.
MAX_BLOCK_CHANGED_SITE_COUNT: Final = 12_000
# Open proposals that are validated again, per change of the budget.
REVALIDATIONS_PER_CHANGE: Final = 4


def apply_changes(state: State, block: BlockInput, findings: Findings) -> State:
    """Also drop the proposals that have expired, or that another change has made invalid."""
    state = _record_meter_exchanges(state, block)
    # A change is validated against the keys of all exchanges.
    if not state.membership.proposals or _has_unrecorded_exchanges(state):
        return state
    remaining, budget = {}, compute_change_budget(len(state.roster.sites))
    for digest, item in state.membership.proposals.items():
        change = item.proposal.change
        is_due = item.has_had_quorum and block.time_ms >= _get_start_ms(change)
        # A block ends one epoch at most.
        if is_due and budget and not findings.handover:
            budget -= 1
            if _is_valid(state, item):
                state = _apply_change(state, change, block)
                findings.handover = change if isinstance(change, Handover) else None
        elif item.has_had_quorum or block.time_ms < item.proposal.expiry_ms:
            remaining[digest] = item
    members = state.roster.members
    if members.changes and members.changes[-1].height == block.height:
        remaining = _drop_invalid_proposals(state, remaining)
    return replace(state, membership=replace(state.membership, proposals=remaining))


def compute_change_budget(site_count: int) -> int:
    return min(max(MAX_BLOCK_CHANGED_SITE_COUNT // site_count, 1), MAX_BLOCK_CHANGE_COUNT)


def apply_recovery(state: State, block: BlockInput, recovery: Recovery) -> State:
    """The lost handovers keep their epochs and their successors. A lost upgrade must be approved again."""
    recovery_count = 1
    for proof in list_lost_handovers(recovery):
        if isinstance(lost := proof.header.outcome.handover, SeatReplacement):
            state = _apply_change(state, lost, block)
        else:
            recovery_count += isinstance(lost, Recovery)
            state = _extend_roster(state, [Recovery()], block)
    # Sites have signed bids for the lost solves, so none of those numbers may be used again.
    solve_count = state.solve_count + recovery_count * SKIPPED_SOLVE_COUNT
    state = replace(state, solve=None, solve_count=solve_count, is_solve_requested=True)
    return _extend_roster(state, [Recovery()], block)


def list_change_times_ms(state: State) -> list[int]:
    """Return the times at which the meter exchanges and the approved changes are due."""
    proposals = state.membership.proposals.values()
    times_ms = [_get_start_ms(item.proposal.change) for item in proposals if item.has_had_quorum]
    return [*times_ms, state.time_ms] if _has_unrecorded_exchanges(state) else times_ms


def _drop_invalid_proposals(state: State, proposals: OpenProposals) -> OpenProposals:
    """That only frees their supporters' quotas. A valid one moves to the end, so that all get their turn."""
    max_count = REVALIDATIONS_PER_CHANGE * compute_change_budget(len(state.roster.sites))
    digests = [digest for digest, item in proposals.items() if not item.has_had_quorum][:max_count]
    others = {digest: item for digest, item in proposals.items() if digest not in digests}
    return others | {digest: proposals[digest] for digest in digests if _is_valid(state, proposals[digest])}


def _is_valid(state: State, item: OpenProposal) -> bool:
    members = state.roster.members
    return is_proposal_valid(members, item, state.membership.unproven_keys, state.metering.retired_meters)


def _get_start_ms(change: ProposedChange) -> int:
    return change.start_ms if isinstance(change, Upgrade) else 0


def _has_unrecorded_exchanges(state: State) -> bool:
    return state.metering.service_count != sum(state.roster.members.service_counts.values())


def _list_unrecorded_exchanges(state: State) -> list[TimedMeterExchange]:
    """Oldest first."""
    members, meters = state.roster.members, state.metering.meters
    exchanges = [
        TimedMeterExchange(
            number, meter.card, meter.service_count, meter.service_height, meter.service_time_ms
        )
        for number, meter in zip(state.roster.meter_numbers.tolist(), meters, strict=True)
        if meter.service_count != members.service_counts.get(number, 0)
    ]
    return sorted(exchanges, key=lambda exchange: (exchange.service_height, exchange.meter))


def _record_meter_exchanges(state: State, block: BlockInput) -> State:
    keys, used_keys = state.membership.unproven_keys, state.roster.members.used_keys
    if _has_unrecorded_exchanges(state):
        exchanges = _list_unrecorded_exchanges(state)[:MAX_BLOCK_EXCHANGE_COUNT]
        keys += tuple(exchange.card.key for exchange in exchanges if exchange.card.key not in used_keys)
        state = _extend_roster(state, exchanges, block)
    keys = tuple(key for key in keys if not _has_signed_reading(state.metering, key))
    return replace(state, membership=replace(state.membership, unproven_keys=keys))


def _has_signed_reading(metering: Metering, key: PublicKey) -> bool:
    return key in metering.meter_by_key and bool(metering.table[metering.meter_by_key[key], LINK_COUNT])


def _apply_change(state: State, change: ProposedChange, block: BlockInput) -> State:
    previous = state.roster
    released_keys = previous.members.exchanged_keys.intersection(list_new_keys(change))
    if isinstance(change, KeyReplacement):
        released_keys |= previous.members.former_meter_keys & {change.revoked_key}
    state = _extend_roster(_release_meter_keys(state, released_keys), [change], block)
    match change:
        case SiteJoin():
            state = add_site(state, change, block.height)
        case GridReplacement():
            state = add_site(state, change, block.height)
            # The successor's agent asks for a solve once it runs.
            for site in previous.topology.grid_sites[-1:]:
                state = _stop_trading(transfer_connection(state, site, len(previous.sites)), site)
        case FeederAddition():
            state = add_feeder(state, block.time_ms, block.height)
        case FeederLimits():
            state = replace(state, is_solve_requested=True)
        case SiteExit():
            state = replace(_stop_trading(state, change.site), is_solve_requested=True)
        case Adjustment() if change.nonrecurring is not None:
            state = state.replace_clearing(
                exclude_nonrecurring(state.settlement.clearing, change.nonrecurring)
            )
        case SeatReplacement():
            flagged = tuple(
                validator for validator in state.membership.flagged_validators if validator != change.seat
            )
            state = replace(state, membership=replace(state.membership, flagged_validators=flagged))
        case ConnectionIncrease() if (index := previous.members.find_site(change.card.site_id)) is not None:
            state = _replace_standing(
                state,
                index,
                replace(state.membership.declarations[index], bounds=change.card.bounds),
            )
        case KeyReplacement() if change.revoked_key in previous.bidding_keys:
            # The revoked key may have signed any bounds, fallback and tariff.
            site = previous.bidding_keys.index(change.revoked_key)
            state = _reset_standing(state, site, state.roster.sites[site].bounds)
            tariffs = {grid: tariff for grid, tariff in state.settlement.tariffs.items() if grid != site}
            state = replace(state, settlement=replace(state.settlement, tariffs=tariffs))
    return _update_shared_limit(state)


def _update_shared_limit(state: State) -> State:
    """Its bounds follow from the members' connections, and its tariff from the parameters."""
    members, settlement = state.roster.members, state.settlement
    if (site := members.shared_limit_site) is None:
        return state
    state = _replace_standing(state, site, SiteDeclarations(members.sites[site].bounds))
    if (tariffs := create_shared_tariffs(members)) == settlement.tariffs:
        return state
    return replace(state, settlement=replace(settlement, tariffs=tariffs), is_solve_requested=True)


def _release_meter_keys(state: State, released_keys: set[PublicKey]) -> State:
    """A meter that has one of `released_keys` stays silent until its next exchange."""
    if not released_keys:
        return state
    meters = tuple(
        replace(meter, card=replace(meter.card, key=UNUSABLE_KEY))
        if meter.card.key in released_keys
        else meter
        for meter in state.metering.meters
    )
    unproven_keys = tuple(key for key in state.membership.unproven_keys if key not in released_keys)
    membership = replace(state.membership, unproven_keys=unproven_keys)
    return replace(state, metering=replace_meters(state.metering, meters), membership=membership)


def _extend_roster(state: State, changes: Sequence[Change], block: BlockInput) -> State:
    applied = [AppliedChange(block.height, block.time_ms, change) for change in changes]
    return replace(state, roster=state.roster.extend_changes(applied))


def _stop_trading(state: State, site: int) -> State:
    """The next solve holds the site at 0, and so sells any positions that it has."""
    return _reset_standing(remove_departing_meter(state, site), site, (Bounds(0, 0), Bounds(0, 0)))


def _reset_standing(state: State, site: int, bounds: tuple[Bounds, Bounds]) -> State:
    is_expected = state.is_site_expected & (np.arange(len(state.membership.declarations)) != site)
    return replace(_replace_standing(state, site, SiteDeclarations(bounds)), is_site_expected=is_expected)


def _replace_standing(state: State, site: int, standing: SiteDeclarations) -> State:
    return replace(state, membership=replace_declarations(state.membership, site, standing))
