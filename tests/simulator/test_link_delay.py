"""The ledger must finalize blocks at any constant link delay."""

import pytest

from tests.simulator.scripting import run_to_height


@pytest.mark.parametrize("delay_ms", [1000, 2500, 5000])
def test_ledger_advances_on_slow_links(create_cluster, delay_ms):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    cluster.network.conditions.append(lambda *_: delay_ms)
    cluster.scheduler.run_for(10_000)
    height = cluster.ledger.height
    cluster.start_next_interval()
    cluster.scheduler.run_for(60_000)
    assert cluster.ledger.height > height


@pytest.mark.parametrize("delay_ms", [1500, 1800])
def test_leader_changes_end_on_links_that_exceed_the_wait_limit(create_cluster, delay_ms):
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 2)
    cluster.network.conditions.append(lambda *_: delay_ms)
    cluster.scheduler.run_for(40_000)
    simplex = cluster.hosts[0].node.simplex
    term, height = simplex.term, cluster.ledger.height
    cluster.scheduler.run_for(30_000)
    assert cluster.ledger.height >= height + 3
    assert simplex.term == term
