"""Faulty relays show each validator other batches and report them all, so that the leader fetches them."""

from itertools import count, islice

import pytest

from gridquorum.market.membership import quotas
from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.validator import limits
from gridquorum.validator.batches import dissemination, selection
from gridquorum.validator.messages import BatchMessage, BlockProposal, Omission
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import record_messages

BLOCK_BATCH_COUNT = 62
BATCH_COUNT_PER_VALIDATOR = 8


def report_batches(cluster, relays, digests):
    for relay in relays:
        for host in cluster.honest_hosts:
            relay.inject_message(host.index, Omission(tuple(digests), is_confirmed=True))


def list_blocks(cluster):
    store = cluster.hosts[0].node.store
    return [store.read_block(height).block for height in range(1, store.height + 1)]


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
                    digests.append((message := relay.create_batch()).batch.digest)
                    # The fewest holders with which the leader must name it.
                    for offset in range(cluster.committee.max_faulty + 1):
                        relay.inject_message((host.index + offset) % len(cluster.honest_hosts), message)
        report_batches(cluster, relays, digests)
        # Earlier batches would evict these before their reports.
        height += dissemination.REPORT_BLOCK_COUNT + 1
        wait_until(
            cluster, "their block", 4000, lambda height=height: ledger.schedules or ledger.height > height
        )
    rounds = [block for block in list_blocks(cluster) if block.header.context.closes_round]
    assert max(len(block.batches) for block in rounds) > 4 * BATCH_COUNT_PER_VALIDATOR
    assert all(any(batch.relay < 5 for batch in block.batches) for block in rounds)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


@pytest.mark.parametrize("has_default_quota", [False, True])
@pytest.mark.parametrize("holder_count", range(1, 5))
def test_faulty_relays_cannot_make_the_leader_send_more_than_they_do(
    create_cluster, monkeypatch, holder_count, has_default_quota
):
    # A batch that another one overtakes has stale sequence numbers, and is charged to the shared quota.
    if not has_default_quota:
        monkeypatch.setattr(quotas, "SHARED_BURST_BYTES", quotas.BURST_BYTES)
    cluster = create_cluster(
        validator_count=7, min_round_count=12, adversaries={5: [Adversary], 6: [Adversary]}
    )
    relays, ledger = cluster.hosts[5:], cluster.ledger
    # Distinct and within either quota, so that a block keeps each batch whole.
    disputes = (Dispute(1, "\U0001f600" * 990, sequence) for sequence in count())
    entries = (sign_entry(dispute, relays[0].key, cluster.committee.district).data for dispute in disputes)
    batches = [
        Batch(relay.index, number, tuple(islice(entries, 20))) for relay in relays for number in range(1, 5)
    ]
    wait_until(cluster, "the solve opens", 4000, lambda: ledger.height)
    transmissions = record_messages(cluster)
    for batch in batches:
        for offset in range(holder_count):
            cluster.hosts[batch.relay].inject_message(1 + (batch.sequence + offset) % 4, BatchMessage(batch))
    report_batches(cluster, relays, [batch.digest for batch in batches])
    wait_until(cluster, "the first schedule", 10_000, lambda: ledger.schedules)
    served = [
        message
        for sender, _, message in transmissions
        if sender.index == 0 and isinstance(message, BatchMessage) and message.batch in batches
    ]
    assert len(served) <= holder_count * len(batches)
    is_expected, blocks = holder_count > cluster.committee.max_faulty, list_blocks(cluster)
    proposals = {item.context: item for _, _, item in transmissions if isinstance(item, BlockProposal)}
    named_digests, latest_sequence = [], -1
    for block in filter(lambda item: item.header.context in proposals, blocks):
        digests = proposals[block.header.context].batch_digests
        named_digests += digests
        for batch in filter(lambda item: item.digest in digests, batches):
            # Once the default quota is spent, the filter discards the stale entries, even a whole batch.
            is_stale = batch.entries[0].payload.sequence < latest_sequence
            assert batch in block.batches or (has_default_quota and is_stale)
            latest_sequence = max(latest_sequence, batch.entries[-1].payload.sequence)
    assert [named_digests.count(batch.digest) for batch in batches] == [is_expected] * len(batches)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


@pytest.mark.parametrize("informed_count", range(5))
def test_reports_that_are_hidden_from_the_leader_do_not_replace_it(create_cluster, informed_count):
    cluster = create_cluster(
        validator_count=7, min_round_count=12, adversaries={5: [Adversary], 6: [Adversary]}
    )
    relays, followers = cluster.hosts[5:], cluster.hosts[1:5]
    wait_until(cluster, "the solve opens", 4000, lambda: cluster.ledger.height)
    message = relays[0].create_batch()
    for host in followers:
        relays[0].inject_message(host.index, message)
    for relay in relays:
        for host in followers[:informed_count]:
            relay.inject_message(host.index, Omission((message.batch.digest,), is_confirmed=True))

    def has_schedule():
        # With the faulty validators' complaints, a single honest one would end the term.
        assert not any(host.node.dissemination.is_leader_censoring for host in followers)
        return cluster.ledger.schedules

    wait_until(cluster, "the first schedule", 10_000, has_schedule)
    is_included = any(message.batch in block.batches for block in list_blocks(cluster))
    assert is_included == (informed_count > cluster.committee.max_faulty)
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}
