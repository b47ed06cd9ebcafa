"""Faulty leaders must not bloat the ledger, and f of them in a row must not hold up a solve for long."""

from gridquorum.validator.proposals import IDLE_BLOCK_BURST
from tests.simulator.adversaries.idle_spammer import IdleSpammer
from tests.simulator.checkers.progress import wait_until


def test_leader_that_proposes_idle_blocks_too_fast_is_replaced(create_cluster):
    cluster = create_cluster(adversaries={0: [IdleSpammer]})
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules)
    height = cluster.ledger.height
    cluster.scheduler.run_for(5000)
    assert cluster.get_leader().index == 1
    assert cluster.ledger.height - height <= 3 * IDLE_BLOCK_BURST


def test_leader_that_has_forgotten_its_idle_blocks_stays_in_office(create_cluster):
    cluster = create_cluster()
    for index in range(400):
        cluster.sites[index % len(cluster.sites)].submit_reading()
        cluster.scheduler.run_for(50)
        if index == 200:
            cluster.hosts[0].node.proposer._spacing.next_time_ms = 0
    assert {host.node.simplex.term for host in cluster.hosts} == {0}
