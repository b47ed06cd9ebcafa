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
        # By peer: the view of its latest vote without a proposal, that of the latest request, and its answer.
        self._voted_views: dict[int, int] = {}
        self._requested_views: dict[int, int] = {}
        self._copies: dict[int, BlockProposal] = {}

    def record_vote(self, peer: int, statement: Statement) -> None:
        """Request the proposal once f + 1 peers can serve it. Without a loss it precedes their votes."""
        view, simplex = statement.view, self._simplex
        if not (
            self._pacemaker.is_quorum_bare
            and statement.kind == VoteKind.NOTARIZE
            and simplex.view <= view <= simplex.view + 1
            and self._voter.get_proposal(view) is None
        ):
            return
        self._voted_views[peer] = view
        voters = [index for index, voted_view in self._voted_views.items() if voted_view == view]
        for index in voters if len(voters) > simplex.committee.max_faulty else ():
            if self._requested_views.get(index, 0) < view:
                self._requested_views[index] = view
                self._outbox.send(index, ProposalRequest(view))

    def try_authenticate(self, sender: int, proposal: BlockProposal) -> bool:
        """Return whether `sender` is the leader of the proposal's view, or completes f + 1 equal copies."""
        committee, view = self._simplex.committee, proposal.context.view
        if sender == committee.get_leader(view):
            return True
        if self._requested_views.get(sender) != view or proposal.context.epoch != committee.epoch:
            return False
        self._copies[sender] = proposal
        return sum(copy == proposal for copy in self._copies.values()) > committee.max_faulty
