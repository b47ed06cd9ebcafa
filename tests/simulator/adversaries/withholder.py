"""Keeps some kinds of message, such as its batches or its proposals, from some validators."""

from gridquorum.protocol.votes import Vote
from gridquorum.validator.messages import Acknowledgement, BatchMessage, BlockProposal, Omission
from tests.simulator.adversaries.base import Adversary


class Withholder(Adversary):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._types = tuple(
            self.random.sample([Acknowledgement, BatchMessage, Omission, BlockProposal, Vote], 2)
        )

    def rewrite_message(self, peer, message):
        return [] if peer in self.victims and isinstance(message, self._types) else [message]
