"""Finds the relays that are still executing a block when a quorum has finalized it.

A round waits for the bids of every relay, and so for the slowest execution of the block before it. A relay
with workers forwards bids while it executes, and only lacks the requests. So the first standby of each of its
sites sends those, or the rows. The bids still go to the relay alone, and none is duplicated.
"""

from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.peers import list_peers


class LateRelays:
    def __init__(self, index: int, validator_count: int) -> None:
        # By peer, the view of its latest vote for a block. Nothing has checked that vote.
        self._views = dict.fromkeys(list_peers(index, validator_count), -1)

    def record_vote(self, peer: int, statement: Statement) -> None:
        if statement.kind != VoteKind.NULLIFY:
            self._views[peer] = max(self._views[peer], statement.view)

    def find_late_relays(self, view: int) -> set[int]:
        """`view` is that of a finalized block."""
        return {peer for peer, voted_view in self._views.items() if voted_view < view}
