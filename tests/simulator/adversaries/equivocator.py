"""Proposes two blocks in each view, and gives every validator whatever vote that validator has cast."""

from msgspec.structs import replace

from gridquorum.protocol.votes import Vote
from gridquorum.validator.messages import BlockProposal
from tests.simulator.adversaries.base import Adversary


class Equivocator(Adversary):
    def rewrite_message(self, peer, message):
        if isinstance(message, BlockProposal) and peer in self.victims:
            return [replace(message, context=replace(message.context, time_ms=message.context.time_ms + 1))]
        return [] if isinstance(message, Vote) and peer not in self.cluster.byzantine_indexes else [message]

    def handle_peer_message(self, peer, message):
        if isinstance(message, Vote) and peer not in self.cluster.byzantine_indexes:
            self.inject_message(peer, self.sign_vote(message.statement))
        super().handle_peer_message(peer, message)
