"""Faulty leaders must not bloat the ledger, and f of them in a row must not hold up a solve for long."""

from collections import Counter

import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.consensus.pacemaker import HEALTHY_BLOCK_COUNT, MIN_TIMEOUT_MS
from gridquorum.protocol.blocks import Context
from gridquorum.validator.batches.dissemination import MAX_FETCHED_ENTRIES_PER_STEP
from gridquorum.validator.messages import BatchMessage, BlockProposal, Status
from gridquorum.validator.timer import Timer
from gridquorum.validator.voting.leader_monitor import is_term_sampled
from gridquorum.validator.voting.proposals import IDLE_BLOCK_BURST
from tests.simulator.adversaries.base import Adversary
from tests.simulator.adversaries.censor import Censor
from tests.simulator.adversaries.digest_predictor import DigestPredictor
from tests.simulator.adversaries.idle_spammer import IdleSpammer
from tests.simulator.adversaries.silent import Silent
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.scripting import FOREVER_MS, drop_messages, record_messages, run_to_height
from tests.simulator.timing.run import time_solves

MAX_TIME_MS = (1 << 60) - 1


def record_batches(add_executed, batches):
    def add_recorded(executed):
        batches.extend(executed.block.batches)
        return add_executed(executed)

    return add_recorded


def test_leader_that_proposes_idle_blocks_too_fast_is_replaced(create_cluster):
    cluster = create_cluster(adversaries={0: [IdleSpammer]})
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules)
    height = cluster.ledger.height
    cluster.scheduler.run_for(5000)
    assert cluster.get_leader().index == 1
    assert cluster.ledger.height - height <= 3 * IDLE_BLOCK_BURST


@pytest.mark.parametrize("forged_index", [1, (1 << 31) - 1])
def test_proposed_batch_with_a_forged_index_beyond_its_entries_gets_no_vote(create_cluster, forged_index):
    """Followers execute a batch that they could not authenticate, since others may vouch for it."""
    cluster = create_cluster(adversaries={0: [Silent]})
    leader, *followers = cluster.hosts
    wait_until(cluster, "all can vote", 1000, lambda: all(host.node.simplex.is_voting for host in followers))
    batch, tip = replace(leader.create_batch().batch, forged_indexes=(forged_index,)), leader.node.chain.tip
    context = Context(0, 1, 1, 0, tip.header.digest, market.get_due_time_ms(tip.state), False)
    executed_batches = []
    for host in followers:
        host.node.chain.add_executed = record_batches(host.node.chain.add_executed, executed_batches)
        leader.inject_message(host.index, BatchMessage(batch))
        leader.inject_message(host.index, BlockProposal(context, (batch.digest,)))
    check_progress(cluster)
    assert executed_batches.count(batch) == len(followers)
    assert batch not in followers[0].node.store.read_block(1).block.batches


def test_leader_that_has_forgotten_its_idle_blocks_stays_in_office(create_cluster):
    cluster = create_cluster()
    for index in range(400):
        cluster.sites[index % len(cluster.sites)].submit_reading()
        cluster.scheduler.run_for(50)
        if index == 200:
            cluster.hosts[0].node.proposer._spacing.next_time_ms = 0
    assert {host.node.simplex.term for host in cluster.hosts} == {0}


def test_false_rejoins_stop_passing_the_lead_to_a_validator_that_keeps_failing(create_cluster):
    cluster = create_cluster(adversaries={1: [Silent]})
    stalls_ms = []
    while len(stalls_ms) < 3:
        height = cluster.ledger.height + 2 * HEALTHY_BLOCK_COUNT
        while cluster.ledger.height < height or not cluster.is_idle:
            # A jump of the clocks during a proposal would make an honest leader fail.
            run_to_height(cluster, cluster.ledger.height + 1)
            wait_until(cluster, "the solve ends", 4000, lambda: cluster.is_idle)
            cluster.scheduler.run_for(100)
        leader = cluster.get_leader()
        for host in cluster.honest_hosts:
            host.node.leader_monitor._rejoin_term = leader.node.simplex.term
            host.queue_step()
        cluster.scheduler.run_for(100)
        start_ms = cluster.scheduler.now_ms
        run_to_height(cluster, cluster.ledger.height + 1)
        if leader.index == 0:
            stalls_ms.append(cluster.scheduler.now_ms - start_ms)
    assert [stall_ms > MIN_TIMEOUT_MS for stall_ms in stalls_ms] == [True, True, False]


def test_silent_successors_get_only_the_short_timeout_during_a_solve(create_cluster):
    adversaries = {index: [Silent] for index in (1, 2, 3)}
    cluster = create_cluster(validator_count=13, latency_ms=1.0, adversaries=adversaries)
    run_to_height(cluster, 4)
    # Crash between a round's bids and its proposal. Without bids the round would take its longest window.
    follower, leader = cluster.hosts[4].node, cluster.hosts[0].node
    while follower.dissemination.collection.missing_sites or (
        leader.proposer._proposed_view > follower.chain.tip.context.view
    ):
        cluster.scheduler.run_for(0.1)
    cluster.hosts[0].crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    chain, first_view = cluster.hosts[4].node.chain, 4 * cluster.committee.term_length
    wait_until(
        cluster, "validator 4's block", 2 * MIN_TIMEOUT_MS, lambda: chain.tip.context.view >= first_view
    )


def count_rounds_by_term(cluster):
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    contexts = [header.context for header in cluster.ledger.headers.values()]
    return Counter(cluster.committee.get_term(item.view) for item in contexts if item.closes_round)


def test_censors_successors_get_one_round_each(create_cluster):
    cluster = create_cluster(validator_count=10, adversaries={index: [Censor] for index in range(3)})
    round_counts = count_rounds_by_term(cluster)
    assert [round_counts[1], round_counts[2], max(round_counts)] == [1, 1, 3]


def test_only_sampled_leaders_are_tried_in_a_disrupted_solve(create_cluster):
    """Without the draw, each of the three successors would lead one round in every district."""
    adversaries, tried_terms = {index: [Censor] for index in range(4)}, []
    for name in "abcd":
        cluster = create_cluster(validator_count=13, adversaries=adversaries, district_name=name)
        round_counts = count_rounds_by_term(cluster)
        tried_terms.append([term for term in (1, 2, 3) if round_counts[term]])
        assert tried_terms[-1] == [term for term in (1, 2, 3) if is_term_sampled(cluster.committee, 1, term)]
    assert sum(map(len, tried_terms)) < 12


def test_validator_that_gets_no_proposals_and_too_few_votes_keeps_up(create_cluster):
    cluster = create_cluster(validator_count=13, min_round_count=24)
    run_to_height(cluster, 2)
    victim, lags = cluster.hosts[-1], []
    withholders = cluster.hosts[:5]
    drop_messages(
        cluster,
        lambda sender, receiver, message: (
            receiver is victim and sender in withholders and type(message) is not Status
        ),
    )
    while not cluster.is_idle:
        cluster.scheduler.run_for(5)
        lags.append(cluster.ledger.height - victim.node.chain.height)
    assert len(lags) > 100
    assert max(lags) <= 2


def test_timing_model_gives_every_site_its_row_under_withholding_leaders():
    (solve_time,) = time_solves("withhold", 0, validator_count=7, solve_count=1)
    assert (solve_time.held_site_count, solve_time.leader_change_count > 0) == (0, True)


def test_fetched_batches_are_checked_in_steps_and_not_requested_again(create_cluster):
    cluster = create_cluster(adversaries={0: [Silent]})
    relay, node = cluster.hosts[0], cluster.hosts[1].node
    messages = [relay.create_batch() for _ in range(MAX_FETCHED_ENTRIES_PER_STEP + 1)]
    digests, timer = [message.batch.digest for message in messages], Timer(cluster.hosts[1].clock)
    node.dissemination.request(digests, 0, 0.0, timer)
    for message in messages:
        node.receive_from_peer(0, message)
    assert not node.dissemination.pool.batches
    assert cluster.hosts[1].step_node() == timer.now_ms
    assert list(node.dissemination.pool.batches) == digests[:-1]
    node.dissemination.request(digests[-1:], 0, 0.0, timer)
    assert node.take_effects() is None
    node.step()
    assert list(node.dissemination.pool.batches) == digests


def test_leader_that_predicts_the_relays_batches_halts_no_follower(create_cluster):
    cluster = create_cluster(adversaries={0: [DigestPredictor]})
    leader = cluster.hosts[0]
    # It attacks between solves, where a relay's batch holds one entry.
    leader.victims, leader.guessed_digests = set(leader.peers), {None}
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules and cluster.is_idle)
    for site in cluster.sites:
        site.submit_reading = lambda: None
    cluster.scheduler.run_for(3000)
    transmissions, leader.guessed_digests = record_messages(cluster), set()
    cluster.scheduler.run_for(1000)
    assert {
        sender.index
        for sender, _, message in transmissions
        if sender.is_honest
        and type(message) is BatchMessage
        and message.batch.digest in leader.guessed_digests
    } == leader.victims
    for site in cluster.sites:
        del site.submit_reading
    check_progress(cluster)


class FutureLeader(Adversary):
    """Proposes a block at the largest time, or only announces one."""

    field_name = "time_ms"

    def rewrite_message(self, peer, message):
        if type(message) is not BlockProposal:
            return [message]
        if self.field_name == "time_ms":
            return [replace(message, context=replace(message.context, time_ms=MAX_TIME_MS))]
        return [replace(message, next_time_ms=MAX_TIME_MS)]


@pytest.mark.parametrize("field_name", ["time_ms", "next_time_ms"])
def test_leader_cannot_have_the_market_executed_at_a_distant_time(create_cluster, monkeypatch, field_name):
    times_ms, execute_block = [], market.execute_block
    monkeypatch.setattr(
        market,
        "execute_block",
        lambda state, block: times_ms.append(block.time_ms) or execute_block(state, block),
    )
    monkeypatch.setattr(FutureLeader, "field_name", field_name)
    cluster = create_cluster(adversaries={0: [FutureLeader]})
    wait_until(cluster, "the first schedule", 4000, lambda: cluster.ledger.schedules)
    assert max(times_ms) < MAX_TIME_MS
