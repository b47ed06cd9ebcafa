"""Completes certificates at one validator only, never serves them, and asks the others for a new leader."""

from msgspec.structs import replace

from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.votes import Statement, Vote, VoteKind
from gridquorum.validator.messages import Status, SyncResponse
from tests.simulator.adversaries.base import Adversary


class CertificateHider(Adversary):
    def rewrite_message(self, peer, message):
        committee = self.cluster.committee
        if isinstance(message, Vote):
            statement = message.statement
            if peer == self.peers[statement.view % len(self.peers)]:
                return [message]
            return [self.sign_vote(Statement(VoteKind.NULLIFY, statement.epoch, statement.view, ZERO_DIGEST))]
        if isinstance(message, Status) and peer in self.victims:
            return [replace(message, complaint_term=committee.get_term(message.view))]
        return [] if isinstance(message, SyncResponse) else [message]
