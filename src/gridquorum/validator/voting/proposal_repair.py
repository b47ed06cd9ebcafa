"""Fetches a proposal from the peers that have voted for it, while the leader's own copy is delayed.

A bare quorum needs every vote, so one lost segment on any link from the leader would delay the block by a
retransmission timeout. A proposal is not signed. Among f + 1 equal copies one is from an honest validator,
which serves only what the leader has sent, so faulty peers can neither forge a proposal nor frame a leader.
"""

from gridquorum.consensus.pacemaker import Pacemaker
from gridquorum.consensus.simplex import Simplex
from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.effects import Outbox
from gridquorum.validator.messages import BlockProposal, ProposalRequest
from gridquorum.validator.voting.voter import Voter


class ProposalRepair:
    def __init__(self, simplex: Simplex, voter: Voter, pacemaker: Pacemaker, outbox: Outbox) -> None:
        self._simplex, self._voter, self._pacemaker, self._outbox = simplex, voter, pacemaker, outbox
        # By peer, the view of the latest request, and the latest answer.
        self._requested_views: dict[int, int] = {}
        self._copies: dict[int, BlockProposal] = {}

    def record_vote(self, peer: int, statement: Statement) -> None:
        """On a lossless link the proposal arrives before any vote for it, so nothing is requested."""
        view = statement.view
        if (
            self._pacemaker.is_quorum_bare
            and statement.kind == VoteKind.NOTARIZE
            and self._requested_views.get(peer, 0) < view
            and self._simplex.view <= view <= self._simplex.view + 1
            and self._voter.get_proposal(view) is None
        ):
            self._requested_views[peer] = view
            self._outbox.send(peer, ProposalRequest(view))

    def try_authenticate(self, sender: int, proposal: BlockProposal) -> bool:
        """Return whether `sender` is the leader of the proposal's view, or completes f + 1 equal copies."""
        committee, view = self._simplex.committee, proposal.context.view
        if sender == committee.get_leader(view):
            return True
        if self._requested_views.get(sender) != view or proposal.context.epoch != committee.epoch:
            return False
        self._copies[sender] = proposal
        return sum(copy == proposal for copy in self._copies.values()) > committee.max_faulty
