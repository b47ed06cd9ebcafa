"""Fills its batches with copies and forgeries, and withholds the receipts of its clients' entries."""

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.validator.batches.relay import RelayedBatch
from gridquorum.validator.messages import BatchMessage
from tests.simulator.adversaries.base import Adversary

COPY_COUNT, LARGE_ENTRY_COUNT = 20, 6
UNKNOWN_KEY = SigningKey(bytes(32))


class DiskFiller(Adversary):
    action_interval_ms = 200.0

    def __init__(self, cluster, index):
        super().__init__(cluster, index)
        self.sent_bytes = 0
        self._copies = {}

    def create_node(self):
        super().create_node()
        self.node.clients.await_receipt = lambda client, digest: None

    def handle_peer_message(self, peer, message):
        if isinstance(message, BatchMessage) and not message.batch.forged_indexes:
            self._copies.update(dict.fromkeys(message.batch.entry_bytes))
        super().handle_peer_message(peer, message)

    def act(self):
        district, number = self.cluster.committee.district, self.random.getrandbits(40)
        dispute = Dispute(1, "\U0001f600" * 990, self.sent_bytes)
        signed = [sign_entry(dispute, key, district).data for key in (self.key, UNKNOWN_KEY)]
        forged = [
            signed[0][:32] + self.random.randbytes(64) + signed[0][96:] for _ in range(LARGE_ENTRY_COUNT)
        ]
        copies = self.random.choices(list(self._copies), k=COPY_COUNT) if self._copies else []
        batch = Batch(self.index, number, (*forged, *signed, *copies), tuple(range(len(forged))))
        self.sent_bytes += batch.size
        relayed = RelayedBatch(batch, [b""] * len(batch.entry_bytes))
        self.node.dissemination.publish(relayed, self.clock.get_monotonic_ms())
        self.queue_step()
