"""Proposes blocks that no honest validator may vote for, and supports any vote that they get."""

from msgspec.structs import replace

from gridquorum.protocol.votes import Vote
from gridquorum.validator.messages import BlockProposal
from tests.simulator.adversaries.base import Adversary

TIME_OFFSETS_MS = (-10_000, 10_000, 10**9, 1 << 59)


class InvalidProposer(Adversary):
    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._proposal = self._replacement = None

    def rewrite_message(self, peer, message):
        if not isinstance(message, BlockProposal):
            return [message]
        if message is not self._proposal:
            self._proposal, self._replacement = message, self._alter_proposal(message)
        return [self._replacement]

    def handle_peer_message(self, peer, message):
        if isinstance(message, Vote) and peer not in self.cluster.byzantine_indexes:
            self.inject_message(peer, self.sign_vote(message.statement))
        super().handle_peer_message(peer, message)

    def _alter_proposal(self, proposal):
        context, random = proposal.context, self.random
        tip = self.node.chain.tip.header
        contexts = [
            context,
            replace(context, time_ms=context.time_ms + random.choice(TIME_OFFSETS_MS)),
            replace(context, closes_round=not context.closes_round),
            replace(context, height=context.height + 1),
            # Skips a notarized block, if there is one above the tip.
            replace(
                context, height=tip.context.height + 1, parent_view=tip.context.view, parent_digest=tip.digest
            ),
        ]
        digests = proposal.batch_digests
        batch_digests = random.choice([digests, digests, (), digests * 2, (*digests, random.randbytes(32))])
        return replace(proposal, context=random.choice(contexts), batch_digests=batch_digests)
