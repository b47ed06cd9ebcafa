"""A block whose batches have each convinced other followers by MAC."""

from gridquorum.validator.messages import BlockProposal
from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.checkers.progress import wait_until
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
