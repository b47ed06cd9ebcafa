"""The ledger keeps every entry, so a faulty relay must not add more of one key's than an honest one may."""

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.validator.batches.key_quotas import BURST_BYTES
from gridquorum.validator.messages import BatchMessage
from tests.known_bugs import mark_known_bug
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import wait_until

RELAY, BATCH_COUNT, BATCH_ENTRY_COUNT = 3, 50, 20


@mark_known_bug("only a relay applies the quotas of keys; the other validators do not")
def test_faulty_relay_cannot_store_more_than_a_keys_quota(create_cluster):
    cluster = create_cluster(validator_count=4, min_round_count=60, adversaries={RELAY: [Adversary]})
    relay, ledger = cluster.hosts[RELAY], cluster.ledger
    entry = sign_entry(Dispute(1, "\U0001f600" * 990), relay.key, cluster.committee.district)
    for number in range(1, BATCH_COUNT + 1):
        for peer in relay.peers:
            relay.inject_message(peer, BatchMessage(Batch(RELAY, number, (entry.data,) * BATCH_ENTRY_COUNT)))
        height = ledger.height
        wait_until(cluster, "the next block", 10_000, lambda height=height: ledger.height > height)
    store = cluster.hosts[0].node.store
    batches = [
        item for height in range(1, store.height + 1) for item in store.read_block(height).block.batches
    ]
    stored_size = len(entry.data) * sum(batch.entry_bytes.count(entry.data) for batch in batches)
    assert stored_size < 1.25 * BURST_BYTES
