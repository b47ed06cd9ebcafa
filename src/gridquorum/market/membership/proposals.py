"""Collects validator owners' approvals of membership proposals.

A meter exchange needs no quorum, so it can claim the key of a meter that is about to join, whose readings
then arrive for the wrong meter. Only the key's holder can tell, so it may approve the change that takes it.
"""

from collections.abc import Collection
from typing import Final

from msgspec.structs import replace

from gridquorum.market.membership.approvals import is_quorum
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import AppliedChange, Proposal, Upgrade
from gridquorum.protocol.encoding import Digest, PublicKey, Record
from gridquorum.protocol.members import Members, list_new_keys
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import DAY_MS

MAX_PROPOSAL_DAYS: Final = 30
# Bounds the state, and lets no owner crowd out another's proposals.
MAX_OPEN_APPROVALS_PER_OWNER: Final = 64
MAX_OPEN_APPROVALS_PER_METER: Final = 2


class OpenProposal(Record, frozen=True):
    proposal: Proposal
    supporters: tuple[PublicKey, ...]
    # A quorum is final, although owners may be replaced before the change is due.
    has_had_quorum: bool = False


# Those with a quorum are in the order in which they have reached it, and apply in that order.
OpenProposals = dict[Digest, OpenProposal]


def approve_proposal(
    topology: Topology,
    proposals: OpenProposals,
    unproven_keys: Collection[PublicKey],
    retired_keys: Collection[PublicKey],
    signer: PublicKey,
    proposal: Proposal,
    time_ms: int,
) -> OpenProposals | Reason:
    members, is_owner = topology.members, signer in topology.validator_owner_keys
    if not (is_owner or (signer in members.exchanged_keys and signer in list_new_keys(proposal.change))):
        return Reason.WRONG_KEY
    if not time_ms < proposal.expiry_ms <= time_ms + MAX_PROPOSAL_DAYS * DAY_MS:
        return Reason.OUT_OF_BOUNDS
    pending = proposals.get(proposal.digest, OpenProposal(proposal, ()))
    if signer in pending.supporters:
        return Reason.DUPLICATE
    max_count = MAX_OPEN_APPROVALS_PER_OWNER if is_owner else MAX_OPEN_APPROVALS_PER_METER
    if sum(signer in item.supporters for item in proposals.values()) >= max_count:
        return Reason.RATE_LIMITED
    pending = replace(pending, supporters=(*pending.supporters, signer))
    if not is_proposal_valid(members, pending, unproven_keys, retired_keys):
        return Reason.INVALID_CHANGE
    if pending.has_had_quorum or not is_quorum(topology, pending.supporters):
        return {**proposals, proposal.digest: pending}
    # A quorum is final, so the change must also be valid after those that precede it.
    later_members = _apply_approved_changes(members, proposals, time_ms)
    if later_members is not members and not is_proposal_valid(
        later_members, pending, unproven_keys, retired_keys
    ):
        return Reason.INVALID_CHANGE
    others = {digest: item for digest, item in proposals.items() if item.proposal != proposal}
    return {**others, proposal.digest: replace(pending, has_had_quorum=True)}


def _apply_approved_changes(members: Members, proposals: OpenProposals, time_ms: int) -> Members:
    """An upgrade waits for its own time, so it precedes no other change. No rule reads the height."""
    changes = [
        AppliedChange(0, time_ms, item.proposal.change)
        for item in proposals.values()
        if item.has_had_quorum and not isinstance(item.proposal.change, Upgrade)
    ]
    return members.extend_changes(changes) if changes else members


def is_proposal_valid(
    members: Members,
    item: OpenProposal,
    unproven_keys: Collection[PublicKey],
    retired_keys: Collection[PublicKey],
) -> bool:
    """`retired_keys` are those of exchanged meters whose queued readings may still arrive."""
    change = item.proposal.change
    released_keys = [
        key
        for key in members.exchanged_keys.intersection(list_new_keys(change))
        if key in item.supporters or not _needs_holder_approval(members, retired_keys, key)
    ]
    return find_change_error(members, change, (*unproven_keys, *released_keys)) is None


def _needs_holder_approval(members: Members, retired_keys: Collection[PublicKey], key: PublicKey) -> bool:
    """Whether a member could lose readings with `key`. Such a key can still connect to approve."""
    is_site_meter = any(key in signers for signers in members.site_signers)
    return key in members.client_keys or (is_site_meter and key in retired_keys)
