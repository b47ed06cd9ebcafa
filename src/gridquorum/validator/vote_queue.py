"""Checks a view's notarize votes after all input has been read, and after this validator's own vote.

A validator that was slow to execute finds the finalization behind them, and then needs none of those checks.
It is also the relay for whose sites the next round waits.

With a lane function, notarize and finalize votes also wait until they fill its lanes or may complete a
certificate. The caller counts the rest in each full step, and whenever its own vote may depend on them.
"""

from collections.abc import Iterable
from itertools import compress

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.bulk_verification import (
    LANE_COUNT,
    MIN_USED_LANE_COUNT,
    NO_LANES,
    LaneFunction,
    verify_item_list,
)
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.keys import Purpose
from gridquorum.protocol.votes import Vote, VoteKind


class VoteQueue:
    def __init__(self, simplex: Simplex, lanes: LaneFunction = NO_LANES) -> None:
        self._simplex = simplex
        self._lanes = lanes
        self._group_size = 1 if lanes == NO_LANES else LANE_COUNT
        self._notarize_votes: list[Vote] = []
        self._finalize_votes: list[Vote] = []
        # By signer and kind. No throttle counts a queued vote's check, so each gets one per view.
        self._queued_views: dict[tuple[int, VoteKind], int] = {}

    def receive(self, vote: Vote) -> None:
        kind, view, own_view = vote.statement.kind, vote.statement.view, self._simplex.view
        # A third of the votes come after their certificate.
        if not self._simplex.is_statement_needed(vote.statement):
            return
        if kind == VoteKind.NOTARIZE:
            votes, may_wait = self._notarize_votes, view == own_view
        else:
            votes = self._finalize_votes
            may_wait = self._group_size > 1 and kind == VoteKind.FINALIZE and own_view - 1 <= view <= own_view
        if may_wait and self._queued_views.get((vote.signer, kind), -1) < view:
            self._queued_views[vote.signer, kind] = view
            votes.append(vote)
        else:
            self._simplex.add_vote(vote)

    def __len__(self) -> int:
        return len(self._notarize_votes) + len(self._finalize_votes)

    def count_due_votes(self, is_own_vote_due: bool) -> None:
        if self._finalize_votes and self._is_due(self._finalize_votes):
            self._count_votes(self._finalize_votes)
        votes = self._notarize_votes
        if votes and (
            len(votes) >= self._simplex.committee.quorum if is_own_vote_due else self._is_due(votes)
        ):
            self._count_votes(votes)

    def count_all_votes(self) -> None:
        self._count_votes(self._finalize_votes)
        self._count_votes(self._notarize_votes)

    def _is_due(self, votes: list[Vote]) -> bool:
        if len(votes) >= self._group_size:
            return True
        min_count, tally = self._simplex.committee.quorum - len(votes), self._simplex.tally
        return any(len(tally.get_signers(item)) >= min_count for item in {vote.statement for vote in votes})

    def _count_votes(self, votes: list[Vote]) -> None:
        """One group at a time, since a certificate makes the other votes needless."""
        simplex = self._simplex
        while votes:
            group = [vote for vote in votes[-self._group_size :] if simplex.is_vote_needed(vote)]
            del votes[-self._group_size :]
            for vote in self._select_valid_votes(group):
                simplex.add_verified_vote(vote)

    def _select_valid_votes(self, votes: list[Vote]) -> Iterable[Vote]:
        committee = self._simplex.committee
        if len(votes) < MIN_USED_LANE_COUNT:
            return filter(committee.is_vote_valid, votes)
        votes, cards = list(filter(committee.has_signer, votes)), committee.cards
        items = [cards[vote.signer].signing_key + vote.signature + encode(vote.statement) for vote in votes]
        return compress(votes, verify_item_list(items, Purpose.VOTE + committee.district, self._lanes))
