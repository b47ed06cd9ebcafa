"""Postpones the check of notarize votes that come before this validator's own.

Its own vote then leaves sooner. And a validator that is the last to execute a block often finds the
finalization waiting, which makes these votes needless; that validator's sites set the pace of the round.
"""

from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.votes import Vote, VoteKind


class VoteInbox:
    def __init__(self, simplex: Simplex) -> None:
        self._simplex = simplex
        self._votes: dict[int, Vote] = {}
        # No throttle counts a postponed check against its sender, so each signer gets one per view.
        self._postponed_views: dict[int, int] = {}

    def add(self, vote: Vote) -> None:
        """The vote came from its signer's own connection."""
        simplex, statement = self._simplex, vote.statement
        is_early = statement.kind == VoteKind.NOTARIZE and simplex.can_vote(VoteKind.NOTARIZE)
        is_first = self._postponed_views.get(vote.signer, 0) < statement.view == simplex.view
        if is_early and is_first and vote.signer not in self._votes:
            self._postponed_views[vote.signer] = statement.view
            self._votes[vote.signer] = vote
        else:
            simplex.add_vote(vote)

    def count_votes(self) -> bool:
        """Check and count the postponed votes, and return whether there were any."""
        votes, self._votes = self._votes, {}
        for vote in votes.values():
            self._simplex.add_vote(vote)
        return bool(votes)
