"""Verified votes, counted by statement, within a bound per signer."""

from collections.abc import Set
from typing import Final

from gridquorum.protocol.votes import Certificate, Committee, Statement, Vote, VoteKind

# A signer's lowest votes are evicted. An honest signer is this far ahead only if certificates exist.
MAX_VOTES_PER_SIGNER: Final = 32


class Tally:
    def __init__(self, committee: Committee) -> None:
        self._committee = committee
        self._signatures: dict[Statement, dict[int, bytes]] = {}
        self._votes: list[dict[tuple[int, VoteKind], Vote]] = [{} for _ in range(committee.size)]
        # Each signer's highest vote of each kind; never pruned.
        self._latest: dict[VoteKind, dict[int, Vote]] = {kind: {} for kind in VoteKind}

    def contains(self, vote: Vote) -> bool:
        return vote.signer in self._signatures.get(vote.statement, ())

    def get_signers(self, statement: Statement) -> Set[int]:
        return self._signatures.get(statement, {}).keys()

    def find_conflict(self, vote: Vote) -> Vote | None:
        votes, view = self._votes[vote.signer], vote.statement.view
        for kind in self._latest:
            other = votes.get((view, kind))
            if other is not None and other.conflicts_with(vote):
                return other
        return None

    def add(self, vote: Vote) -> Certificate | None:
        """Count a signer's first vote of its view and kind; return the certificate that it completes."""
        statement, votes = vote.statement, self._votes[vote.signer]
        if votes.setdefault((statement.view, statement.kind), vote) is not vote:
            return None
        self.note_latest(vote)
        signatures = self._signatures.setdefault(statement, {})
        signatures[vote.signer] = vote.signature
        certificate = None
        if len(signatures) >= self._committee.quorum:
            signers = tuple(sorted(signatures)[: self._committee.quorum])
            certificate = Certificate(statement, signers, tuple(signatures[signer] for signer in signers))
        while len(votes) > MAX_VOTES_PER_SIGNER:
            evicted = votes.pop(min(votes))
            del self._signatures[evicted.statement][evicted.signer]
            if not self._signatures[evicted.statement]:
                del self._signatures[evicted.statement]
        return certificate

    def note_latest(self, vote: Vote) -> None:
        latest = self._latest[vote.statement.kind]
        if vote.signer not in latest or latest[vote.signer].statement.view < vote.statement.view:
            latest[vote.signer] = vote

    def get_latest_votes(self, signer: int) -> tuple[Vote, ...]:
        return tuple(latest[signer] for latest in self._latest.values() if signer in latest)

    def get_nullifiers(self, term: int) -> set[int]:
        first_view = self._committee.get_term_start(term)
        end_view = self._committee.get_term_start(term + 1)
        votes = self._latest[VoteKind.NULLIFY]
        return {signer for signer, vote in votes.items() if first_view <= vote.statement.view < end_view}

    def prune(self, finalized_view: int) -> None:
        for statement in [statement for statement in self._signatures if statement.view <= finalized_view]:
            for signer in self._signatures.pop(statement):
                del self._votes[signer][statement.view, statement.kind]
