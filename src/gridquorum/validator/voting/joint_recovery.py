"""Resumes the ledger when so many validators have lost votes that no quorum is left to finalize a nonce.

A validator is *non-voting* if it has lost votes, or if its voting floor is above the current view. Once all n
validators are connected, no disk holds a block that this one lacks, and the others cannot form a quorum:

1. Each non-voting validator complains, so the voting ones vote nullify.
2. Once all of those have, at or below its own view, it votes nullify too.
3. If it has lost votes, it votes otherwise from the second next term on. Steps 1 and 2 end the term between.

Safety. Let the non-voting and the Byzantine validators together be fewer than a quorum. Then every
certificate has an honest signer with all of its votes. That signer casts no finalize vote after its nullify
vote, so step 2 covers no finalized view. It was also in the current term at the latest, so no certificate had
led a lost vote beyond the next term. With a quorum of non-voting validators, a block may have been finalized
that no disk holds any more, so no step is taken, and `loss_recovery.py` takes over. That still holds after
one of them returns with votes, which may come from an outdated backup.
"""

import logging

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.chain import Chain
from gridquorum.validator.peers import Peers
from gridquorum.validator.voting.recovery import VoteRecovery
from gridquorum.validator.voting.witnesses import WitnessGate

_logger = logging.getLogger(__name__)


def is_non_voting(voting_floor: int | None, view: int) -> bool:
    return voting_floor is None or voting_floor > view


class JointRecovery:
    def __init__(
        self, simplex: Simplex, chain: Chain, peers: Peers, recovery: VoteRecovery, witnesses: WitnessGate
    ) -> None:
        # Set from the first sign of a quorum's lost votes until this validator votes again.
        self.is_loss_suspected = False
        self._simplex, self._chain, self._peers, self._recovery = simplex, chain, peers, recovery
        self.witnesses = witnesses

    @property
    def is_needed(self) -> bool:
        """Whether this validator is non-voting, and the voting ones are fewer than a quorum."""
        committee = self._simplex.committee
        return (
            self._is_non_voting
            and len(self.list_voting_peers()) < committee.quorum
            and self._recovery.may_rejoin
        )

    @property
    def is_loss_possible(self) -> bool:
        """Whether only a `Recovery` block, or a disk that returns, can resume the ledger."""
        if self._count_voters() < self._simplex.committee.quorum and self._is_quorum_lost():
            return True
        return self.witnesses.witnessed_height > self._chain.height and self.has_all_blocks

    @property
    def has_all_blocks(self) -> bool:
        """Whether all validators are connected, and none has a finalized block or a handover to add."""
        chain, statuses = self._chain, (peer.status for peer in self._peers.by_index.values())
        return (
            self.witnesses.has_heard
            and chain.is_extendable
            and not chain.is_replay_deferred
            and not self.list_absent_peers()
            and all(
                item
                and item.height <= chain.height
                and not item.is_replay_deferred
                and item.known_epoch <= self.witnesses.known_epoch
                for item in statuses
            )
        )

    @property
    def is_block_lost(self) -> bool:
        """Whether the next stored block is damaged, and no validator can supply it."""
        chain, statuses = self._chain, [peer.status for peer in self._peers.by_index.values()]
        is_damaged = chain.has_unexecuted_blocks and not chain.is_replay_pending
        return is_damaged and all(
            item and item.height <= chain.height and not item.is_replay_deferred for item in statuses
        )

    @property
    def _is_non_voting(self) -> bool:
        return is_non_voting(self._recovery.voting_floor, self._simplex.view)

    def list_absent_peers(self) -> list[int]:
        peers = self._peers.by_index
        return [index for index, peer in peers.items() if not peer.is_connected or peer.status is None]

    def list_voting_peers(self) -> list[int]:
        """A peer that has not been heard counts as voting, and so does one that is ahead and votes there."""
        view = self._simplex.view
        return [
            index
            for index, peer in self._peers.by_index.items()
            if (status := peer.status) is None
            or not (
                is_non_voting(status.voting_floor, view) and is_non_voting(status.voting_floor, status.view)
            )
        ]

    def step(self) -> bool:
        """Return whether to complain about the current term."""
        # It outlasts `is_needed`, since a peer's outdated backup counts as voting until its first greeting.
        if not (self._recovery.has_seat and self._is_non_voting):
            self.is_loss_suspected = False
        if not self.is_needed:
            return False
        if self.is_loss_possible:
            # A proved block may only be on its way from a peer's log.
            self.is_loss_suspected |= self._is_quorum_lost()
            return False
        simplex, statuses = self._simplex, (peer.status for peer in self._peers.by_index.values())
        if not self.has_all_blocks or any(item and item.view > simplex.view for item in statuses):
            return False
        if all(map(self._has_nullified_term, self.list_voting_peers())):
            if self._recovery.has_lost_votes:
                floor = simplex.committee.get_term_start(simplex.term + 2)
                _logger.warning("too few validators have their votes; all resume from view %d", floor)
                self._recovery.set_voting_floor(floor)
            simplex.nullify_below_floor()
        return True

    def _is_quorum_lost(self) -> bool:
        """A restarted validator learns of that from its peers."""
        peers, committee = self._peers.by_index.values(), self._simplex.committee
        is_reported = any(
            peer.is_connected and peer.status and peer.status.is_loss_suspected for peer in peers
        )
        return (
            self.is_loss_suspected or is_reported or committee.size - self._count_voters() >= committee.quorum
        )

    def _count_voters(self) -> int:
        return len(self.list_voting_peers()) + (not self._is_non_voting)

    def _has_nullified_term(self, peer: int) -> bool:
        simplex = self._simplex
        views = range(simplex.committee.get_term_start(simplex.term), simplex.view + 1)
        statements = (vote.statement for vote in simplex.tally.get_latest_votes(peer))
        return any(item.kind == VoteKind.NULLIFY and item.view in views for item in statements)
