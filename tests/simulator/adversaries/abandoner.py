"""Has sites answer blocks that are never finalized.

As a leader it sends an early block's proposal to just enough peers for a notarization with the adversaries'
votes, which no honest peer gets, so the next leader builds on that block's parent. It acts as every site's
relay, and also sends requests of blocks that no quorum has voted for, and notarized ones that are not early.
"""

from gridquorum import market
from gridquorum.protocol.client_messages import EarlyRequest
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.validator.messages import BlockProposal, SyncResponse
from tests.simulator.adversaries.base import Adversary

ABANDONED_SHARE = 0.5


class Abandoner(Adversary):
    action_interval_ms = 3.0

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._is_abandoned_by_view = {}
        self._sent_requests = set()

    def rewrite_message(self, peer, message):
        cluster, committee = self.cluster, self.cluster.committee
        if peer in cluster.byzantine_indexes:
            return [message]
        if isinstance(message, BlockProposal) and message.context.closes_round:
            view = message.context.view
            if self._is_abandoned_by_view.setdefault(view, self.random.random() < ABANDONED_SHARE):
                honest_peers = [index for index in self.peers if index not in cluster.byzantine_indexes]
                return [message] * (peer in honest_peers[: committee.quorum - len(cluster.byzantine_indexes)])
        if isinstance(message, Vote | Certificate) and self._is_abandoned(message.statement.view):
            return []
        return [] if isinstance(message, SyncResponse) else [message]

    def act(self):
        simplex = self.node.simplex
        for executed in list(self.node.chain._executed.values()):
            view, digest = executed.context.view, executed.header.digest
            certificate = simplex.notarizations.get(view)
            is_notarized = certificate is not None and certificate.statement.block_digest == digest
            if (digest, is_notarized) not in self._sent_requests:
                self._sent_requests.add((digest, is_notarized))
                self._send_requests(executed, certificate if is_notarized else self._forge_votes(executed))

    def _is_abandoned(self, view):
        leaders = (host for host in self.cluster.hosts if isinstance(host, Abandoner))
        return any(host._is_abandoned_by_view.get(view) for host in leaders)

    def _forge_votes(self, executed):
        """Its own signature for every signer, or with invented tags for the others."""
        context, committee = executed.context, self.cluster.committee
        statement = Statement(VoteKind.NOTARIZE, context.epoch, context.view, executed.header.digest)
        signature = self.sign_vote(statement).signature
        signers = tuple(sorted((self.index, *self.peers[: committee.quorum - 1])))
        other = self.random.choice([signature, self.random.randbytes(8), b""])
        return Certificate(
            statement, signers, tuple(signature if i == self.index else other for i in signers)
        )

    def _send_requests(self, executed, votes):
        for session in list(self.sessions):
            if request := market.get_request(executed.state, session.client.index):
                early = EarlyRequest(executed.header, votes.signers, votes.signatures, request, True)
                self.send_to_client(session, early)
