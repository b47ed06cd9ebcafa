"""A bid that passes by its MACs alone."""

import pytest

from gridquorum.validator.chain import Chain
from gridquorum.validator.execution import execute_genesis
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


@pytest.mark.parametrize("is_digest_right", [True, False])
def test_certified_result_is_reached_with_checks_only_if_it_needs_them(create_cluster, is_digest_right):
    cluster = create_cluster(site_count=4, adversaries={3: [MacSplitter]})
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    node, checked_heights, forged_heights = cluster.hosts[0].node, set(), set()
    parent, check_signatures = execute_genesis(cluster.genesis), node.chain._signatures.check_signatures
    node.chain._signatures.check_signatures = lambda *arguments: (
        checked_heights.add(parent.context.height + 1) or check_signatures(*arguments)
    )
    for height in range(1, node.store.height + 1):
        block = node.store.read_block(height).block
        digest = block.header.digest if is_digest_right else bytes(32)
        parent = Chain.execute(node.chain, parent, block.header.context, block.batches, digest)
        assert parent.header == block.header
        if not all(entry.is_signature_valid(cluster.committee.district) for entry in block.entries):
            forged_heights.add(height)
    assert forged_heights & checked_heights and (checked_heights <= forged_heights) == is_digest_right
