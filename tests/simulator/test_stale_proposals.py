"""A proposal that is too old for a vote must not hold up the ledger until a long deadline."""

import pytest

from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS as MAX_BLOCK_AGE_MS
from gridquorum.validator.effects import JobKind
from gridquorum.validator.messages import BatchMessage, BlockProposal
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import FOREVER_MS, run_to_height


def test_validator_that_cannot_vote_for_a_stale_proposal_complains(create_cluster):
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 4)
    cluster.hosts[3].crash(restart_delay_ms=FOREVER_MS)
    stalled, deliver = cluster.hosts[2], cluster.hosts[2].handle_peer_message
    # As after several stalls of its disk.
    stalled.node.pacemaker._work_ms = 10_000.0
    delayed = []

    def delay_first_proposal(peer, message):
        if isinstance(message, BlockProposal) and not delayed:
            delayed.append(message)
            cluster.scheduler.call_later(MAX_CLOCK_SKEW_MS + 500, lambda: deliver(peer, message))
        else:
            deliver(peer, message)

    stalled.handle_peer_message = delay_first_proposal
    wait_until(cluster, "a proposal", 5000, lambda: delayed)
    height = delayed[0].context.height
    wait_until(cluster, "the next blocks", MAX_CLOCK_SKEW_MS + 5000, lambda: cluster.ledger.height > height)


@pytest.mark.parametrize("delay_ms", [MAX_BLOCK_AGE_MS - 700, MAX_BLOCK_AGE_MS + 500])
@pytest.mark.parametrize("delayed_type", [BlockProposal, BatchMessage])
def test_proposal_ages_until_it_and_its_batches_have_arrived(create_cluster, delayed_type, delay_ms):
    """The follower that lacks only the proposal has already executed the block as a prediction."""
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 8)
    cluster.hosts[3].crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, cluster.ledger.height + 8)
    follower, deliver = cluster.hosts[2], cluster.hosts[2].handle_peer_message
    # No timeout may precede the vote.
    for host in cluster.hosts[:3]:
        host.node.pacemaker._work_ms = host.node.pacemaker._round_work_ms = 10_000.0
    contexts, queued = [], []

    def queue_message(peer, message):
        if isinstance(message, BlockProposal):
            contexts.append(message.context)
        queued.append((peer, message)) if isinstance(message, delayed_type) else deliver(peer, message)

    follower.handle_peer_message = queue_message
    wait_until(cluster, "a proposal", 5000, lambda: contexts)
    cluster.scheduler.run_for(1000)
    context = contexts[-1]
    cluster.scheduler.run_for(context.time_ms + delay_ms - cluster.scheduler.time_ms)
    statements = cluster.votes.statements[follower.index]
    assert (VoteKind.NOTARIZE, context.view) not in statements
    assert follower.node.simplex.can_vote(VoteKind.NOTARIZE)
    follower.handle_peer_message = deliver
    for peer, message in queued:
        deliver(peer, message)
    cluster.scheduler.run_for(500)
    assert ((VoteKind.NOTARIZE, context.view) in statements) == (delay_ms < MAX_BLOCK_AGE_MS)


def delay_syncs(host, delay_ms):
    """Each sync blocks the host's steps for `delay_ms`, as in a district without workers."""
    node, scheduler, finish_job = host.node, host.cluster.scheduler, host.node.finish_job

    def finish_job_later(job, result):
        if job.kind != JobKind.SYNC:
            finish_job(job, result)
            return
        host.paused_until_ms = scheduler.now_ms + delay_ms
        scheduler.call_later(delay_ms, host._handle_input, finish_job, job, result)

    node.finish_job = finish_job_later


@pytest.mark.parametrize("delay_ms", [3000, 6000])
def test_ledger_advances_after_a_leader_change_during_slow_syncs(create_cluster, delay_ms):
    cluster = create_cluster(min_round_count=200)
    run_to_height(cluster, 4)
    term = cluster.hosts[0].node.simplex.term
    for host in cluster.hosts:
        delay_syncs(host, delay_ms)
        host.node.voter.faulty_term = term
    wait_until(cluster, "the next term", 60_000, lambda: cluster.hosts[0].node.simplex.term > term)
    height = cluster.ledger.height
    cluster.scheduler.run_for(20 * delay_ms)
    assert cluster.ledger.height >= height + 5


def delay_next_proposal(cluster, followers, delay_ms):
    """Return the height of the next proposal, which reaches the `followers` late, by whichever link."""
    contexts = []

    def get_delay_ms(sender, receiver, message):
        if isinstance(message, BlockProposal) and not contexts:
            contexts.append(message.context)
        return 0

    def delay_proposals(follower, deliver):
        def handle_message(peer, message):
            if contexts and getattr(message, "context", None) == contexts[0]:
                cluster.scheduler.call_later(delay_ms, lambda: deliver(peer, message))
            else:
                deliver(peer, message)

        follower.handle_peer_message = handle_message

    cluster.network.conditions.append(get_delay_ms)
    for follower in followers:
        delay_proposals(follower, follower.handle_peer_message)
    wait_until(cluster, "a proposal", 20_000, lambda: contexts)
    return contexts[0].height


@pytest.mark.parametrize(("validator_count", "down_count", "stale_count"), [(4, 1, 1), (7, 2, 1), (7, 1, 2)])
def test_term_ends_once_no_quorum_can_vote_for_its_proposal(
    create_cluster, validator_count, down_count, stale_count
):
    """Without the wait limit, the other validators' timeouts at round trips of 2.8 s are 25 to 50 s."""
    cluster = create_cluster(validator_count=validator_count, min_round_count=200)
    run_to_height(cluster, 4)
    for host in cluster.hosts[-down_count:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    hosts = cluster.hosts[:-down_count]
    cluster.network.conditions.append(
        lambda sender, receiver, _: 1400 * (sender in hosts and receiver in hosts)
    )
    cluster.scheduler.run_for(30_000)
    followers = [host for host in hosts if host.index != host.node.simplex.leader]
    height = delay_next_proposal(cluster, followers[:stale_count], 3000)
    for host in hosts:
        # As after more than f terms that have exceeded that limit.
        host.node.pacemaker._timed_out_term_count = validator_count
    wait_until(cluster, "the next block", 20_000, lambda: cluster.ledger.height >= height)
