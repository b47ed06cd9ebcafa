"""Between solves few statuses are sent, and a failure is noticed as quickly when a block could wait."""

from collections import Counter

import pytest

from gridquorum.consensus.pacemaker import MIN_TIMEOUT_MS
from gridquorum.validator.heartbeat import ALERT_DURATION_MS
from gridquorum.validator.messages import Status
from gridquorum.validator.peers import IDLE_STATUS_INTERVAL_MS, STATUS_INTERVAL_MS
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.timing.timed_host import TimedHost
from tests.simulator.timing.timed_site import TimedSite, connect_sites

# A watched peer's silence, and the time until the next step.
DETECTION_MS = 2 * STATUS_INTERVAL_MS + MIN_TIMEOUT_MS


@pytest.fixture
def cluster(create_cluster):
    cluster = create_cluster(
        validator_count=7, latency_ms=0.5, min_round_count=20, host_class=TimedHost, site_class=TimedSite
    )
    with connect_sites(cluster):
        wait_until(cluster, "the first schedule", SOLVE_TIMEOUT_MS, lambda: cluster.ledger.schedules)
        cluster.scheduler.run_for(3 * ALERT_DURATION_MS)
        yield cluster


def wait_until_down(cluster, paused_hosts, timeout_ms):
    expected = {host.index for host in paused_hosts}
    peers = [host.node.peers for host in cluster.hosts if host not in paused_hosts]
    wait_until(cluster, "they are down", timeout_ms, lambda: all(p.down_indexes == expected for p in peers))


def test_only_the_leader_sends_frequent_statuses(cluster):
    counts, duration_ms = Counter(), 3 * IDLE_STATUS_INTERVAL_MS
    for host in cluster.hosts:

        def count_status(peer, message, sender=host.index, send=host.send):
            counts[sender, peer] += type(message) is Status
            send(peer, message)

        host.send = count_status
    for _ in range(round(duration_ms / 100)):
        cluster.scheduler.run_for(100)
        assert not any(host.node.peers.down_indexes for host in cluster.hosts)
    assert len(counts) == 7 * 6
    for (sender, _), count in counts.items():
        is_leader = sender == cluster.get_leader().index
        interval_ms = STATUS_INTERVAL_MS if is_leader else IDLE_STATUS_INTERVAL_MS
        assert abs(count - duration_ms / interval_ms) <= 1, counts


def test_paused_leader_and_its_successor_are_replaced_without_an_idle_interval(cluster):
    paused_hosts = cluster.hosts[cluster.get_leader().index :][:2]
    for host in paused_hosts:
        host.is_paused = True
    simplex = cluster.hosts[-1].node.simplex
    wait_until(cluster, "a third leads", 2 * DETECTION_MS, lambda: simplex.leader > paused_hosts[1].index)


def test_paused_follower_is_down_after_an_idle_interval_until_it_resumes(cluster):
    (follower := cluster.hosts[-1]).is_paused = True
    wait_until_down(cluster, [follower], IDLE_STATUS_INTERVAL_MS + DETECTION_MS)
    cluster.scheduler.run_for(2 * IDLE_STATUS_INTERVAL_MS)
    wait_until_down(cluster, [follower], 1)
    follower.resume()
    wait_until_down(cluster, [], DETECTION_MS)


def test_solve_shortens_the_wait_for_a_paused_follower(cluster):
    cluster.start_next_interval()
    (follower := cluster.hosts[-1]).is_paused = True
    chain = cluster.hosts[0].node.chain
    wait_until(cluster, "a solve opens", SOLVE_TIMEOUT_MS, lambda: chain.tip.state.solve)
    wait_until_down(cluster, [follower], DETECTION_MS)
