"""Withholds evidence against a nullify vote that a joint recovery may have required.

Step 2 of `joint_recovery.py` can contradict a lost finalize vote. It is taken only if no quorum can vote in
that view, so a quorum's later reports disprove it, whatever a Byzantine signer claims about itself.
"""

from typing import NamedTuple

from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.peers import Peers
from gridquorum.validator.voting.joint_recovery import is_non_voting


class _Conflict(NamedTuple):
    votes: tuple[Vote, Vote]
    detected_ms: float


class DeferredConflicts:
    def __init__(self, peers: Peers, quorum: int) -> None:
        self._peers, self._quorum = peers, quorum
        self._by_signer: dict[int, _Conflict] = {}

    def try_defer_votes(self, first: Vote, second: Vote, now_ms: float) -> bool:
        signer, kinds = self._peers.by_index.get(first.signer), (first.statement.kind, second.statement.kind)
        if signer is None or signer.status is None or VoteKind.NULLIFY not in kinds:
            return False
        if is_deferred := is_non_voting(signer.status.voting_floor, first.statement.view):
            self._by_signer[first.signer] = _Conflict((first, second), now_ms)
        return is_deferred

    def take_unexplained_votes(self, own_floor: int | None) -> list[tuple[Vote, Vote]]:
        conflicts = self._by_signer
        signers = [
            key for key, item in conflicts.items() if self._count_voters(item, own_floor) >= self._quorum
        ]
        return [conflicts.pop(signer).votes for signer in signers]

    def _count_voters(self, conflict: _Conflict, own_floor: int | None) -> int:
        """A status from before `detected_ms` may predate its sender's loss of votes."""
        floors = [
            peer.status.voting_floor
            for peer in self._peers.by_index.values()
            if peer.status and peer.status_ms > conflict.detected_ms
        ]
        return sum(
            not is_non_voting(floor, conflict.votes[0].statement.view) for floor in (own_floor, *floors)
        )
