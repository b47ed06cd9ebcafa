"""The ledger must finalize blocks at any constant link delay."""

import pytest

from tests.known_bugs import mark_known_bug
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


def check_leader_changes_end(create_cluster, delay_ms):
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 2)
    cluster.network.conditions.append(lambda *_: delay_ms)
    cluster.scheduler.run_for(40_000)
    simplex = cluster.hosts[0].node.simplex
    term, height = simplex.term, cluster.ledger.height
    cluster.scheduler.run_for(30_000)
    assert cluster.ledger.height >= height + 3
    assert simplex.term == term


def test_leader_changes_end_on_links_that_exceed_the_wait_limit(create_cluster):
    check_leader_changes_end(create_cluster, 1800)


@pytest.mark.parametrize("seed", [0, 3])
def test_leader_changes_are_bounded_on_links_near_the_wait_limit(create_cluster, seed):
    """At 1.5 s only some blocks exceed the limit, so the changes have a maximum count, but no deadline."""
    cluster = create_cluster(seed, min_round_count=200)
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    cluster.network.conditions.append(lambda *_: 1500)
    # A term that ends within the wait limit has failed by the timeouts from before the delay.
    cluster.scheduler.run_for(node.limits.max_wait_ms)
    term = node.simplex.term
    for _ in range(5):
        height = cluster.ledger.height
        cluster.scheduler.run_for(30_000)
        assert cluster.ledger.height >= height + 3
    assert node.simplex.term <= term + node.simplex.committee.max_faulty + 1


@mark_known_bug("journal/other-seeds.md")
def test_leader_changes_end_within_40_s_on_links_near_the_wait_limit(create_cluster):
    check_leader_changes_end(create_cluster, 1500)
