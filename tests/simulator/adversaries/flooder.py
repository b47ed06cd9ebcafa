"""Sends valid messages in bulk: signed votes, batches, reports, requests, proposals and replays."""

from collections import deque

from msgspec.structs import replace

from gridquorum.protocol.blocks import Context
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator import messages
from gridquorum.validator.catch_up.sync_server import answer_sync_request
from tests.simulator.adversaries.base import Adversary


class Flooder(Adversary):
    messages_per_action = 12
    digests_per_message = 8

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._received_messages = deque(maxlen=64)
        self._generators = (
            self.create_vote,
            self.create_batch,
            self.create_report,
            self.create_request,
            self.create_proposal,
            self.create_replay,
        )

    def handle_peer_message(self, peer, message):
        self._received_messages.append(message)
        super().handle_peer_message(peer, message)

    def act(self):
        create_message = self.random.choice(self._generators)
        peers = self.random.sample(sorted(self.victims), min(len(self.victims), 3))
        for _ in range(self.messages_per_action):
            message = create_message()
            for peer in peers:
                self.inject_message(peer, message)

    def create_vote(self):
        kind, view = (
            self.random.choice(list(VoteKind)),
            self.node.simplex.view + self.random.randrange(10_000),
        )
        digest = ZERO_DIGEST if kind == VoteKind.NULLIFY else self.random.randbytes(32)
        return self.sign_vote(Statement(kind, 0, view, digest))

    def create_report(self):
        message_type = self.random.choice([messages.Acknowledgement, messages.Omission])
        digests = tuple(self.random.randbytes(32) for _ in range(self.digests_per_message))
        if message_type is messages.Omission:
            return messages.Omission(digests, is_confirmed=digests[0][0] % 2 == 0)
        return message_type(digests)

    def create_request(self):
        height = max(self.node.chain.height - 2, 0)
        return self.random.choice(
            [
                messages.SyncRequest(height, 0, ()),
                messages.HistoryRequest(height, height + 1),
                messages.BatchRequest(
                    tuple(self.node.dissemination.pool.batches)[: self.digests_per_message]
                ),
            ]
        )

    def create_proposal(self):
        """If this validator leads, those for later views could evict the one that shows equivocation."""
        tip, view = self.node.chain.tip, self.node.simplex.view + self.random.choice([0, *range(8)])
        time_ms = self.clock.get_time_ms() + self.random.randrange(1000)
        context = Context(
            0, view, tip.context.height + 1, tip.context.view, tip.header.digest, time_ms, False
        )
        return messages.BlockProposal(replace(context, closes_round=tip.state.solve is not None), ())

    def create_replay(self):
        node = self.node
        if self._received_messages and self.random.random() < 0.9:
            return self.random.choice(self._received_messages)
        request = messages.SyncRequest(max(node.chain.height - 2, 0), 0, ())
        return answer_sync_request(request, node.simplex, node.chain, node.store, snapshot_lag=2)
