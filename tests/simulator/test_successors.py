"""A censor's honest successor has one block for the reported batches, and a relay must not spoil it."""

import pytest

from gridquorum.validator.batches.pool import MAX_BATCHES_PER_RELAY
from gridquorum.validator.messages import BatchMessage, Omission
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import run_to_height

# Longer than a new leader waits for a fetch.
LOCAL_STEP_MS = 70.0


class Evictor(Adversary):
    def publish_omitted_batch(self):
        """Send a batch that this leader reports, but never names."""
        message, dissemination = self.create_batch(), self.node.dissemination
        digest, select_batches = message.batch.digest, dissemination.select_batches
        dissemination.select_batches = lambda: [
            pooled for pooled in select_batches() if pooled.batch.digest != digest
        ]
        for peer in self.peers:
            self.inject_message(peer, message)
            self.inject_message(peer, Omission((digest,)))

    def evict_before_proposal(self, node):
        """Model a burst of batches that arrives with the last acknowledgement of a term's first block."""
        select_due_batches, attacked_terms = node.proposer._select_due_batches, set()

        def select_after_eviction(timer):
            if select_due_batches(timer) is not None and node.simplex.term not in attacked_terms:
                attacked_terms.add(node.simplex.term)
                for _ in range(MAX_BATCHES_PER_RELAY):
                    node.receive_from_peer(self.index, self.create_batch())
            return select_due_batches(timer)

        node.proposer._select_due_batches = select_after_eviction


def delay_bids(sender, _receiver, message):
    return LOCAL_STEP_MS if sender.is_honest and type(message) is BatchMessage and message.tags else 0.0


@pytest.mark.parametrize("validator_count", [4, 7])
def test_relay_cannot_remove_a_successor_by_evicting_the_reported_batch(create_cluster, validator_count):
    cluster = create_cluster(validator_count=validator_count, latency_ms=1.0, adversaries={0: [Evictor]})
    cluster.network.conditions.append(delay_bids)
    run_to_height(cluster, 2)
    evictor = cluster.hosts[0]
    evictor.publish_omitted_batch()
    for host in cluster.honest_hosts:
        evictor.evict_before_proposal(host.node)
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {1}
