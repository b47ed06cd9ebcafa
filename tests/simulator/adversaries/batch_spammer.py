"""Has an honest leader name batches that a needed voter lacks, then evicts them at the leader."""

from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT
from gridquorum.protocol.votes import Vote
from gridquorum.validator.batches.pool import MAX_BATCHES_PER_RELAY
from gridquorum.validator.messages import Acknowledgement, BlockProposal
from tests.simulator.adversaries.base import Adversary


class BatchSpammer(Adversary):
    action_interval_ms = 2000.0

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self._spam_digests = set()
        self.latest_spam_digests = []

    def rewrite_message(self, peer, message):
        return [] if isinstance(message, Vote) else [message]

    def attack_next_solve(self):
        if self.node:
            self.act()

    def act(self):
        committee, leader = self.cluster.committee, self.node.simplex.leader
        followers = [host.index for host in self.cluster.honest_hosts if host.index != leader]
        spam = self.send_spam([leader, *followers[: committee.quorum - committee.max_faulty - 1]])
        self._spam_digests = {message.batch.digest for message in spam}
        self.latest_spam_digests = [message.batch.digest for message in spam]
        self.cluster.scheduler.call_later(100, self._acknowledge_all_spam, leader)

    def _acknowledge_all_spam(self, leader):
        """It comes last and covers every spammer, so that the leader names all their batches in one block."""
        spammers = [host for host in self.cluster.hosts if isinstance(host, BatchSpammer)]
        digests = [digest for host in spammers for digest in host.latest_spam_digests]
        self.inject_message(leader, Acknowledgement(tuple(digests[:MAX_BLOCK_BATCH_COUNT])))

    def handle_peer_message(self, peer, message):
        if isinstance(message, BlockProposal) and self._spam_digests.intersection(message.batch_digests):
            self._spam_digests = set()
            self.send_spam([peer])
        super().handle_peer_message(peer, message)

    def send_spam(self, peers):
        spam = [self.create_batch() for _ in range(MAX_BATCHES_PER_RELAY)]
        for peer in peers:
            for message in spam:
                self.inject_message(peer, message)
        return spam
