"""Stalls of the validators inflate their estimates of work. That must not delay a later leader change."""

import pytest

from gridquorum.validator.messages import BlockProposal
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import drop_messages, run_to_height

PROMISED_BLOCK_DELAY_MS = 10_000


@pytest.mark.parametrize("validator_count", [4, 7])
@pytest.mark.parametrize("dropped_type", [object, BlockProposal], ids=["silent", "no proposals"])
def test_leader_is_replaced_in_time_after_stalls(create_cluster, validator_count, dropped_type):
    cluster = create_cluster(validator_count=validator_count, min_round_count=200)
    for height in range(2, 8):
        run_to_height(cluster, height)
        for host in cluster.hosts:
            host.node.pacemaker.record_block(host.clock.get_monotonic_ms(), 20_000.0, closes_round=True)
    leader, height = cluster.get_leader(), cluster.ledger.height
    drop_messages(cluster, lambda sender, _, message: sender is leader and isinstance(message, dropped_type))
    wait_until(cluster, "three blocks", PROMISED_BLOCK_DELAY_MS, lambda: cluster.ledger.height >= height + 3)
