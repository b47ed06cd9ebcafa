"""Checks a view's notarize votes after all input has been read, and after this validator's own vote.

A validator that was slow to execute finds the finalization behind them, and then needs none of those checks.
It is also the relay for whose sites the next round waits.
"""

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.votes import Vote, VoteKind


class VoteQueue:
    def __init__(self, simplex: Simplex) -> None:
        self._simplex = simplex
        self._votes: list[Vote] = []
        # By signer. No throttle counts a queued vote's check, so a signer gets one per view.
        self._queued_views: dict[int, int] = {}

    def receive(self, vote: Vote) -> None:
        view = self._simplex.view
        is_current = vote.statement.kind == VoteKind.NOTARIZE and vote.statement.view == view
        if is_current and self._queued_views.get(vote.signer) != view:
            self._queued_views[vote.signer] = view
            self._votes.append(vote)
        else:
            self._simplex.add_vote(vote)

    def __len__(self) -> int:
        return len(self._votes)

    def count_votes(self) -> None:
        while self._votes:
            self._simplex.add_vote(self._votes.pop())
