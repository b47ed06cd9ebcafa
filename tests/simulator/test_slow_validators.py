"""Slow leaders and relays are passed within an ordinary solve, and the rules for that cannot be abused."""

from collections import Counter

import pytest

from gridquorum.validator.batches.collection import LONG_SOLVE_ROUND
from gridquorum.validator.messages import BatchMessage, BlockProposal
from tests.simulator.adversaries.base import Adversary
from tests.simulator.adversaries.steady_slow_leader import SteadySlowLeader
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import run_to_height
from tests.simulator.timing.timed_host import TimedHost
from tests.simulator.timing.timed_site import TimedSite, connect_sites

ROUND_COUNT = LONG_SOLVE_ROUND - 8
# Longer than the tolerance, and within the pacemaker's limits.
DELAY_MS = 30.0


def run_solves(cluster, solve_count):
    """Return the terms that have ended."""
    for count in range(1, solve_count + 1):
        wait_until(
            cluster, "a schedule", SOLVE_TIMEOUT_MS, lambda n=count: len(cluster.ledger.schedules) >= n
        )
        cluster.scheduler.run_for(100)
        cluster.start_next_interval()
    return max(host.node.simplex.term for host in cluster.honest_hosts)


def test_leader_that_uses_the_whole_window_is_replaced(create_cluster):
    cluster = create_cluster(latency_ms=1.0, min_round_count=ROUND_COUNT, adversaries={0: [SteadySlowLeader]})
    assert run_solves(cluster, 1) == 1


def test_leader_that_is_prompt_for_one_follower_is_replaced(create_cluster):
    cluster = create_cluster(latency_ms=1.0, min_round_count=ROUND_COUNT, adversaries={0: [Adversary]})
    cluster.network.conditions.append(
        lambda sender, receiver, message: (
            1.5 * DELAY_MS * (type(message) is BlockProposal and sender.index == 0 and receiver.index != 1)
        )
    )
    assert run_solves(cluster, 2) == 1


@pytest.mark.parametrize(("reporter_count", "is_replaced"), [(4, False), (5, True)])
def test_only_a_quorum_of_reports_ends_a_term(create_cluster, reporter_count, is_replaced):
    cluster = create_cluster(validator_count=7, latency_ms=1.0, min_round_count=ROUND_COUNT)
    # Otherwise the proposal can arrive together with the last batch.
    cluster.network.conditions.append(
        lambda _sender, _receiver, message: 2.0 * (type(message) is BlockProposal)
    )
    for host in cluster.hosts[-reporter_count:]:
        host.node.pacemaker.promptness.get_tolerance_ms = lambda *_: 0.01
    assert (run_solves(cluster, 1) > 0) == is_replaced


def test_relay_that_is_late_for_each_leader_ends_few_terms(create_cluster):
    cluster = create_cluster(
        validator_count=7,
        site_count=7,
        latency_ms=1.0,
        min_round_count=ROUND_COUNT,
        adversaries={6: [Adversary]},
    )

    def delay_for_leader(sender, receiver, message):
        is_target = sender.index == 6 and receiver.index == sender.node.simplex.leader
        return 20.0 * (is_target and type(message) is BatchMessage)

    cluster.network.conditions.append(delay_for_leader)
    assert 1 <= run_solves(cluster, 5) <= 2


@pytest.mark.parametrize("slow_relays", [(), (3,)], ids=["healthy", "slow relay"])
def test_standbys_act_for_the_sites_of_a_slow_relay_only(create_cluster, slow_relays):
    cluster = create_cluster(
        site_count=16, latency_ms=0.5, min_round_count=20, host_class=TimedHost, site_class=TimedSite
    )
    with connect_sites(cluster):
        run_to_height(cluster, 4)
        for index in slow_relays:
            cluster.hosts[index].start_fault("delay-relay", slow_relays, ())
        run_to_height(cluster, 8)
        run_to_height(cluster, 19)
    store = cluster.hosts[0].node.store
    bid_counts = Counter(
        entry.payload.site
        for height in range(9, 19)
        for batch in store.read_block(height).block.batches
        for entry in batch.entries
        if batch.relay != entry.payload.site % 4
    )
    assert {site for site, count in bid_counts.items() if count >= 5} == {
        site for site in range(16) if site % 4 in slow_relays
    }
