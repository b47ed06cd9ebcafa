"""The members' part of the market's state, apart from the roster, and the entries that change it."""

from collections.abc import Collection
from typing import Final

from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.block import Findings
from gridquorum.market.membership.declarations import SiteDeclarations
from gridquorum.market.membership.proposals import OpenProposals, approve_proposal
from gridquorum.market.membership.quotas import Quotas
from gridquorum.market.membership.roster import Roster
from gridquorum.market.membership.verdicts import Histories
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.outcome import Flag, Reason
from gridquorum.protocol.payloads import ProposalApproval, Rejoin, VoteEvidence

# Of each validator. A copy of an older Rejoin counts as fresh, and so uses its signer's quota.
MAX_REJOIN_COUNT: Final = 64


class Membership(Record, frozen=True):
    # By site.
    declarations: tuple[SiteDeclarations, ...]
    # The changes of membership that have not been applied.
    proposals: OpenProposals = field(default_factory=dict)
    # The keys that a meter exchange has named, and that have signed no reading since.
    unproven_keys: tuple[PublicKey, ...] = ()
    histories: Histories = Histories()
    flagged_validators: tuple[int, ...] = ()
    # The validator and nonce of each validator's latest Rejoin entries.
    rejoins: tuple[tuple[int, bytes], ...] = ()
    quotas: Quotas = Quotas()


def create_membership(genesis: Genesis) -> Membership:
    return Membership(tuple(SiteDeclarations(card.bounds) for card in genesis.sites))


def replace_declarations(membership: Membership, site: int, declarations: SiteDeclarations) -> Membership:
    old = membership.declarations
    return replace(membership, declarations=(*old[:site], declarations, *old[site + 1 :]))


def apply_proposal(
    topology: Topology,
    membership: Membership,
    retired_keys: Collection[PublicKey],
    signer: PublicKey,
    payload: Proposal | ProposalApproval,
    time_ms: int,
) -> Membership | Reason:
    proposal = payload if isinstance(payload, Proposal) else payload.proposal
    proposals = approve_proposal(
        topology, membership.proposals, membership.unproven_keys, retired_keys, signer, proposal, time_ms
    )
    return proposals if isinstance(proposals, Reason) else replace(membership, proposals=proposals)


def find_notice_error(roster: Roster, membership: Membership, notice: Rejoin | VoteEvidence) -> Reason | None:
    if isinstance(notice, Rejoin):
        return Reason.DUPLICATE if (notice.validator, notice.nonce) in membership.rejoins else None
    if notice.first.signer in membership.flagged_validators:
        return Reason.REPLAY
    votes = (notice.first, notice.second)
    if notice.first.conflicts_with(notice.second) and all(map(roster.committee.is_vote_valid, votes)):
        return None
    return Reason.INVALID_EVIDENCE


def apply_notice(membership: Membership, notice: Rejoin | VoteEvidence, findings: Findings) -> Membership:
    if isinstance(notice, Rejoin):
        others = [item for item in membership.rejoins if item[0] != notice.validator]
        own = [item for item in membership.rejoins if item[0] == notice.validator]
        own.append((notice.validator, notice.nonce))
        return replace(membership, rejoins=(*others, *own[-MAX_REJOIN_COUNT:]))
    findings.flags.append(Flag(None, "vote_equivocation", notice.first.signer))
    return replace(membership, flagged_validators=(*membership.flagged_validators, notice.first.signer))
