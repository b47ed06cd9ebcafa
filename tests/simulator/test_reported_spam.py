"""Faulty relays show each validator other batches and report them all, so that the leader fetches them."""

import pytest

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.validator import limits
from gridquorum.validator.batches import dissemination, selection
from gridquorum.validator.messages import BatchMessage, Omission
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import record_messages

BLOCK_BATCH_COUNT = 62
BATCH_COUNT_PER_VALIDATOR = 8


def test_reported_batches_of_faulty_relays_leave_room_for_bids(create_cluster, monkeypatch):
    for module in (dissemination, limits, selection):
        monkeypatch.setattr(module, "MAX_BLOCK_BATCH_COUNT", BLOCK_BATCH_COUNT)
    cluster = create_cluster(
        validator_count=7, min_round_count=12, adversaries={5: [Adversary], 6: [Adversary]}
    )
    relays, ledger = cluster.hosts[5:], cluster.ledger
    while not ledger.schedules:
        digests, height = [], ledger.height
        for relay in relays:
            for host in cluster.honest_hosts:
                for _ in range(BATCH_COUNT_PER_VALIDATOR):
                    relay.inject_message(host.index, message := relay.create_batch())
                    digests.append(message.batch.digest)
        for relay in relays:
            relay.inject_message(0, Omission(tuple(digests)))
        wait_until(cluster, "the next block", 4000, lambda height=height: ledger.height > height)
    store = cluster.hosts[0].node.store
    blocks = [store.read_block(height).block for height in range(1, store.height + 1)]
    rounds = [block for block in blocks if block.header.context.closes_round]
    assert max(len(block.batches) for block in rounds) > 4 * BATCH_COUNT_PER_VALIDATOR
    assert all(any(batch.relay < 5 for batch in block.batches) for block in rounds)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="The leader cannot tell a batch that one honest validator holds from one that it must include.",
)
def test_faulty_relays_cannot_make_the_leader_send_more_than_they_do(create_cluster):
    cluster = create_cluster(
        validator_count=7, min_round_count=12, adversaries={5: [Adversary], 6: [Adversary]}
    )
    relays, ledger = cluster.hosts[5:], cluster.ledger
    entry = sign_entry(Dispute(1, "\U0001f600" * 990), relays[0].key, cluster.committee.district)
    batches = [Batch(relay.index, number, (entry.data,) * 20) for relay in relays for number in range(1, 5)]
    wait_until(cluster, "the solve opens", 4000, lambda: ledger.height)
    transmissions = record_messages(cluster)
    for batch in batches:
        cluster.hosts[batch.relay].inject_message(batch.sequence, BatchMessage(batch))
    for relay in relays:
        relay.inject_message(0, Omission(tuple(batch.digest for batch in batches)))
    wait_until(cluster, "the first schedule", 10_000, lambda: ledger.schedules)
    served = [
        message
        for sender, _, message in transmissions
        if sender.index == 0 and isinstance(message, BatchMessage) and message.batch in batches
    ]
    assert len(served) <= len(batches)
