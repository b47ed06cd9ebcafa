"""Resumes the ledger when so many validators have lost votes that no quorum is left to finalize a nonce.

A validator is *non-voting* if it has lost votes, or if its voting floor is above the current view. Once all n
validators are connected, no disk holds a block that this one lacks, and the others cannot form a quorum:

1. Each non-voting validator complains, so the voting ones vote nullify.
2. Once all of those have, at or below its own view, it votes nullify too.
3. If it has lost votes, it votes otherwise from the second next term on. Steps 1 and 2 end the term between.

These steps need no block. So they also repair a ledger that ends before the upgrade to this release, which
the earlier release then continues.

Safety. Let the non-voting and the Byzantine validators together be fewer than a quorum. Then every
certificate has an honest signer with all of its votes. That signer casts no finalize vote after its nullify
vote, so step 2 covers no finalized view. It was also in the current term at the latest, so no certificate had
led a lost vote beyond the next term. With a quorum of non-voting validators, a block may have been finalized
that no disk holds any more, so no step is taken until all of their owners have accepted that loss. That
still holds after one of them returns with votes, which may come from an outdated backup.
"""

import logging

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.chain import Chain
from gridquorum.validator.peers import Peers
from gridquorum.validator.voting.recovery import Recovery

_logger = logging.getLogger(__name__)


def is_non_voting(voting_floor: int | None, view: int) -> bool:
    return voting_floor is None or voting_floor > view


class JointRecovery:
    def __init__(self, simplex: Simplex, chain: Chain, peers: Peers, recovery: Recovery) -> None:
        # Set by this validator's owner.
        self.is_loss_accepted = False
        # Set from the first sign of a possible loss until this validator votes again.
        self.is_loss_suspected = False
        # The seats whose connection leads to a successor; see hosting/seat_substitution.py.
        self.substituted_seats: frozenset[int] = frozenset()
        self._simplex, self._chain, self._peers, self._recovery = simplex, chain, peers, recovery

    @property
    def is_needed(self) -> bool:
        """Whether this validator is non-voting, and the voting ones are fewer than a quorum."""
        committee = self._simplex.committee
        return is_non_voting(self._recovery.voting_floor, self._simplex.view) and (
            len(self._list_voting_peers()) < committee.quorum and self._recovery.may_rejoin
        )

    @property
    def needs_consent(self) -> bool:
        return self._is_loss_possible() and not self.is_loss_accepted

    @property
    def is_loss_reported(self) -> bool:
        """Whether a connected peer suspects a loss. A restarted validator or a substitute learns it so."""
        peers = self._peers.by_index.values()
        return any(peer.is_connected and peer.status and peer.status.is_loss_suspected for peer in peers)

    @property
    def is_block_lost(self) -> bool:
        """Whether the next stored block is damaged, and no validator can supply it."""
        chain, statuses = self._chain, [peer.status for peer in self._peers.by_index.values()]
        is_damaged = chain.has_unexecuted_blocks and not chain.is_replay_pending
        return is_damaged and all(
            item and item.height <= chain.height and not item.is_replay_deferred for item in statuses
        )

    def list_absent_peers(self) -> list[int]:
        peers = self._peers.by_index
        return [index for index, peer in peers.items() if not peer.is_connected or peer.status is None]

    def list_peers_without_consent(self) -> list[int]:
        """Return the non-voting peers whose owners may still restore a disk with later blocks."""
        if not self._is_loss_possible():
            return []
        voting_peers = self._list_voting_peers()
        return [
            index
            for index, peer in self._peers.by_index.items()
            if index not in voting_peers and peer.status and not peer.status.is_loss_accepted
        ]

    def step(self) -> bool:
        """Return whether to complain about the current term."""
        if self._chain.is_before_upgrade and self._recovery.has_current_votes:
            self._nullify_before_upgrade()
        # It outlasts `is_needed`, since a peer's outdated backup counts as voting until its first greeting.
        if not (self._recovery.has_seat and is_non_voting(self._recovery.voting_floor, self._simplex.view)):
            self.is_loss_suspected = False
        elif self.is_needed and self._is_loss_possible():
            self.is_loss_suspected = True
        if not self.is_needed or self.needs_consent or self.list_absent_peers() or self._is_behind():
            return False
        if self.list_peers_without_consent():
            return False
        simplex = self._simplex
        if all(map(self._has_nullified_term, self._list_voting_peers())):
            if self._recovery.has_lost_votes:
                floor = simplex.committee.get_term_start(simplex.term + 2)
                _logger.warning("too few validators have their votes; all resume from view %d", floor)
                self._recovery.set_voting_floor(floor)
            simplex.nullify_below_floor()
        return True

    def _nullify_before_upgrade(self) -> None:
        """Take step 1 for Simplex, which casts no vote on a chain that this release cannot extend."""
        simplex, statuses = self._simplex, (peer.status for peer in self._peers.by_index.values())
        has_complaint = any(item and simplex.term in item.complaint_terms for item in statuses)
        if has_complaint and 1 + len(self._list_voting_peers()) < simplex.committee.quorum:
            simplex.nullify_below_floor()

    def _is_loss_possible(self) -> bool:
        # A substitute has proved a handover that is among the lost blocks.
        if self.is_loss_suspected or self.is_loss_reported or self.substituted_seats:
            return True
        committee = self._simplex.committee
        return committee.size - len(self._list_voting_peers()) >= committee.quorum

    def _list_voting_peers(self) -> list[int]:
        """A peer that has not been heard counts as voting, and so does one that is ahead and votes there."""
        view = self._simplex.view
        return [
            index
            for index, peer in self._peers.by_index.items()
            if index not in self.substituted_seats
            and not (peer.status and is_non_voting(peer.status.voting_floor, max(peer.status.view, view)))
        ]

    def _is_behind(self) -> bool:
        statuses = filter(None, (peer.status for peer in self._peers.by_index.values()))
        is_ahead = any(
            item.height > self._chain.height or item.view > self._simplex.view or item.is_replay_deferred
            for item in statuses
        )
        chain = self._chain
        return is_ahead or chain.is_replay_deferred or not (chain.is_extendable or chain.is_before_upgrade)

    def _has_nullified_term(self, peer: int) -> bool:
        simplex = self._simplex
        views = range(simplex.committee.get_term_start(simplex.term), simplex.view + 1)
        statements = (vote.statement for vote in simplex.tally.get_latest_votes(peer))
        return any(item.kind == VoteKind.NULLIFY and item.view in views for item in statements)
