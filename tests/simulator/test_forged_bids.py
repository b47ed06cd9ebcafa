"""A bid that passes by its MACs alone."""

from tests.simulator.adversaries.mac_splitter import MacSplitter
from tests.simulator.checkers.progress import wait_until


def test_no_block_accepts_a_bid_with_an_invalid_signature(create_cluster):
    cluster = create_cluster(site_count=4, adversaries={3: [MacSplitter]})
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    store = cluster.hosts[0].node.store
    for block in (store.read_block(height).block for height in range(1, store.height + 1)):
        rejected_indexes = {item.entry_index for item in block.header.outcome.rejections}
        entries = (entry for index, entry in enumerate(block.entries) if index not in rejected_indexes)
        assert all(entry.is_signature_valid(cluster.committee.district) for entry in entries)
