"""What all adversaries share."""

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.payloads import Rejoin
from gridquorum.validator.messages import BatchMessage
from tests.simulator.host import Host


class Adversary(Host):
    action_interval_ms = 100.0

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.random = cluster.random
        self.peers = [peer for peer in range(cluster.committee.size) if peer != index]
        self.victims = set(self.random.sample(self.peers, self.random.randint(1, len(self.peers) - 1)))
        cluster.scheduler.call_later(self.action_interval_ms, self._act_periodically)

    def rewrite_message(self, peer, message):
        """Return the messages to send instead of one that the Node sent."""
        return [message]

    def act(self):
        """Called every action_interval_ms while the Node runs."""

    def transmit(self, peer, message, frame):
        for replacement in self.rewrite_message(peer, message):
            super().transmit(peer, replacement, frame if replacement is message else encode(replacement))

    def inject_message(self, peer, message, frame=None):
        super().transmit(peer, message, frame or encode(message))

    def sign_vote(self, statement):
        return self.cluster.committee.sign_vote(statement, self.index, self.key)

    def create_batch(self):
        entry = sign_entry(
            Rejoin(self.index, self.random.randbytes(32)), self.key, self.cluster.committee.district
        )
        return BatchMessage(Batch(self.index, self.random.getrandbits(40), (entry.data,)))

    def _act_periodically(self):
        self.cluster.scheduler.call_later(self.action_interval_ms, self._act_periodically)
        if self.node:
            self.act()
