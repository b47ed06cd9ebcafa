"""A healthy round takes five message delays, and the shortcuts that allow it cost little under faults."""

import pytest

from gridquorum.consensus.pacemaker import MIN_TIMEOUT_MS
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.batches.dissemination import DISTRUST_SOLVE_COUNT
from gridquorum.validator.messages import BatchMessage, BatchRequest, SyncRequest
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import record_messages, run_to_height, wait_for_votes

DELAY_MS = 50.0


class WithholdingRelay(Adversary):
    def rewrite_message(self, peer, message):
        is_withheld = type(message) is BatchMessage and peer != self.node.simplex.leader
        # The first rounds have long windows, during which a fetch costs nothing.
        return [] if is_withheld and self.node.chain.height >= 4 else [message]


def test_healthy_round_takes_five_message_delays(create_cluster):
    """Request, bid, batch, proposal and notarize vote. The first two sites accept early requests."""
    cluster = create_cluster(site_count=2, min_round_count=20, step_delay_ms=0.01)
    cluster.network.draw_latency_ms = lambda: DELAY_MS
    run_to_height(cluster, 6)
    start_ms, height = cluster.scheduler.now_ms, cluster.ledger.height
    run_to_height(cluster, height + 10)
    assert (cluster.scheduler.now_ms - start_ms) / 10 == pytest.approx(5 * DELAY_MS, abs=DELAY_MS / 4)


def test_withheld_batches_cost_one_fetch_in_several_solves_and_no_leader(create_cluster):
    cluster = create_cluster(validator_count=7, min_round_count=6, adversaries={1: [WithholdingRelay]})
    # The sites keep their relay, and the leader needs longer than its timeout to serve everyone.
    for site in cluster.sites:
        site._change_relay = lambda: None
    delay_ms = 1.4 * MIN_TIMEOUT_MS
    cluster.network.conditions.append(
        lambda sender, _, message: (
            delay_ms * (type(message) is BatchMessage and message.batch.relay != sender.index)
        )
    )
    cluster.network.is_reordering = True
    dissemination, trusted_solves, requested_digests = cluster.hosts[0].node.dissemination, set(), set()
    expected_solve = DISTRUST_SOLVE_COUNT + 2

    def record_trust(_sender, _receiver, message):
        """Runs for each message, since the next fetch can end the trust between two polls of `wait_until`."""
        if dissemination.trusts_relays:
            trusted_solves.add(dissemination.collection.round_id[0])
        if type(message) is BatchRequest and expected_solve not in trusted_solves:
            requested_digests.add(message.digests)
        return 0.0

    def has_later_solve_started():
        if cluster.is_idle:
            cluster.scheduler.run_for(100)
        if cluster.is_idle:
            cluster.start_next_interval()
        return dissemination.collection is not None and dissemination.collection.round_id[0] > expected_solve

    cluster.network.conditions.append(record_trust)
    wait_until(cluster, f"solve {expected_solve} has ended", SOLVE_TIMEOUT_MS, has_later_solve_started)
    assert sorted(trusted_solves)[:2] == [1, expected_solve]
    assert len(requested_digests) == 1
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


def test_validator_that_was_busy_for_two_rounds_executes_their_proposals_without_a_sync(create_cluster):
    cluster = create_cluster(min_round_count=20)
    run_to_height(cluster, 4)
    host = cluster.hosts[3]
    wait_for_votes(cluster, [host], VoteKind.NOTARIZE, host.node.simplex.view + 1)
    transmissions, height = record_messages(cluster), host.node.chain.height
    host.step_node = lambda: host.clock.get_monotonic_ms() + 1
    run_to_height(cluster, height + 2)
    del host.step_node
    assert host.node.simplex.finalized.view >= host.node.chain.tip.context.view + 2
    wait_until(cluster, "it has caught up", 1000, lambda: host.node.chain.height >= height + 4)
    assert not [message for *_, message in transmissions if type(message) is SyncRequest]
