"""Collects validator owners' approvals of membership proposals."""

from collections.abc import Collection
from typing import Final

from msgspec.structs import replace

from gridquorum.market.members.topology import Topology
from gridquorum.protocol.change_rules import find_change_error
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import Digest, PublicKey, Record
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.units import DAY_MS

MAX_PROPOSAL_DAYS: Final = 30
# Bounds the state, and lets no owner crowd out another's proposals.
MAX_OPEN_APPROVALS_PER_OWNER: Final = 64


class OpenProposal(Record, frozen=True):
    proposal: Proposal
    supporters: tuple[PublicKey, ...]
    # A quorum is final, although owners may be replaced before the change is due.
    has_had_quorum: bool = False


OpenProposals = dict[Digest, OpenProposal]


def approve_proposal(
    topology: Topology,
    proposals: OpenProposals,
    unproven_keys: Collection[PublicKey],
    signer: PublicKey,
    proposal: Proposal,
    time_ms: int,
) -> OpenProposals | Reason:
    if signer not in topology.validator_owner_keys:
        return Reason.WRONG_KEY
    if not time_ms < proposal.expiry_ms <= time_ms + MAX_PROPOSAL_DAYS * DAY_MS:
        return Reason.OUT_OF_BOUNDS
    pending = proposals.get(proposal.digest, OpenProposal(proposal, ()))
    if signer in pending.supporters:
        return Reason.DUPLICATE
    if sum(signer in item.supporters for item in proposals.values()) >= MAX_OPEN_APPROVALS_PER_OWNER:
        return Reason.RATE_LIMITED
    if find_change_error(topology.members, proposal.change, unproven_keys) is not None:
        return Reason.INVALID_CHANGE
    return {**proposals, proposal.digest: replace(pending, supporters=(*pending.supporters, signer))}
