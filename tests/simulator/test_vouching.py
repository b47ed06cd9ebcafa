"""A block whose batches have convinced followers by MAC."""

import pytest

from gridquorum.protocol.authenticators import MacKey
from gridquorum.protocol.blocks import Batch, Context
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.merkle import hash_leaf
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.messages import BatchMessage, BatchRequest, BlockProposal
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.adversaries.silent import Silent
from tests.simulator.checkers.progress import wait_until
from tests.simulator.district import get_key
from tests.simulator.scripting import record_messages


def test_block_is_notarized_although_no_follower_authenticates_all_its_batches(create_cluster):
    cluster = create_cluster(
        validator_count=7, site_count=8, adversaries={5: [MacSplitter], 6: [MacSplitter]}
    )
    relays, site = cluster.hosts[5:], cluster.sites[-1]
    relays[0].draw_convinced_validators = lambda: {0, 1, 2}
    relays[1].draw_convinced_validators = lambda: {0, 3, 4}
    site.submit_entry = lambda entry, _: [relay._relay_bid(entry) for relay in relays if entry is site._bid]
    transmissions = record_messages(cluster)
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    assert any(
        all(relay.forged_digests.intersection(message.batch_digests) for relay in relays)
        for _, _, message in transmissions
        if isinstance(message, BlockProposal)
    )
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


@pytest.mark.parametrize("relay", [0, 2])
def test_unsigned_bid_passes_by_mac_only_under_the_relay_that_has_sent_it(create_cluster, relay):
    """The audit names the batch's relay as a party to such a bid."""
    cluster = create_cluster(adversaries={0: [Silent]})
    (leader, *followers), site_key = cluster.hosts, get_key("site", 1)
    wait_until(cluster, "all can vote", 1000, lambda: all(host.node.simplex.is_voting for host in followers))
    entry, tip = site_key.public_key + bytes(64) + encode(Bid(1, 1, 1, bytes(768))), leader.node.chain.tip
    batch, transmissions = Batch(relay, 0, (entry,)), record_messages(cluster)
    context = Context(0, 1, 1, 0, tip.header.digest, leader.node.clock.get_time_ms(), False)
    for host in followers:
        leader.inject_message(host.index, BlockProposal(context, (batch.digest,)))

    def count_requests():
        return sum(isinstance(message, BatchRequest) for _, _, message in transmissions)

    wait_until(cluster, "the followers fetch the batch", 1000, lambda: count_requests() >= len(followers))
    for host in followers:
        tag = MacKey(site_key, host.key.public_key, cluster.committee.district).compute_tag(hash_leaf(entry))
        leader.inject_message(host.index, BatchMessage(batch, tag))
    wait_until(cluster, "the first block", 10_000, lambda: followers[0].node.chain.height)
    assert (batch in followers[0].node.store.read_block(1).block.batches) == (relay == leader.index)
