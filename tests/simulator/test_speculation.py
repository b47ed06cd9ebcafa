"""Followers execute a round's block before it is proposed, and a wrong prediction changes nothing."""

from collections import Counter

import pytest
from msgspec import structs

from gridquorum.protocol.blocks import Context
from gridquorum.validator import chain
from gridquorum.validator.messages import BlockProposal
from gridquorum.validator.voting.speculation import MAX_TIME_ERROR_MS, MISS_COST, TimeAnnouncer
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import wait_until


class FalseAnnouncer(Adversary):
    """Announces another time than it will use, and repeats each proposal."""

    def rewrite_message(self, peer, message):
        if not isinstance(message, BlockProposal):
            return [message]
        return [structs.replace(message, next_time_ms=message.next_time_ms + 1 + peer)] * 2


class Splitter(Adversary):
    """Gives one follower batches that the leader never gets."""

    action_interval_ms = 10.0

    def act(self):
        self.inject_message(1, self.create_batch())


def count_executions(cluster, monkeypatch):
    """Return validator 1's numbers of rounds, executions and predictions in the first solve."""
    counts, follower = Counter(), cluster.hosts[1].node.chain

    def count_calls(owner, name, is_counted):
        original = getattr(owner, name)

        def call(*arguments):
            counts[name] += is_counted(*arguments)
            return original(*arguments)

        monkeypatch.setattr(owner, name, call)

    count_calls(chain, "execute_batches", lambda state, *_: state is follower.tip.state and bool(state.solve))
    count_calls(cluster.hosts[1].node.executor, "execute_ahead", lambda *_: True)
    wait_until(cluster, "the first schedule", 10_000, lambda: cluster.ledger.schedules)
    round_count = sum(header.context.closes_round for header in cluster.ledger.headers.values())
    assert round_count > 2 * MISS_COST
    return round_count, counts["execute_batches"], counts["execute_ahead"]


def test_follower_predicts_the_rounds_and_executes_each_once(create_cluster, monkeypatch):
    round_count, execution_count, prediction_count = count_executions(create_cluster(), monkeypatch)
    assert prediction_count >= round_count / 2
    assert execution_count <= round_count + 1


@pytest.mark.parametrize("adversaries", [{0: [FalseAnnouncer]}, {3: [Splitter]}], ids=["time", "batches"])
def test_wrong_predictions_stop(create_cluster, monkeypatch, adversaries):
    """The cluster's checkers compare every replica's blocks."""
    cluster = create_cluster(adversaries=adversaries)
    round_count, execution_count, prediction_count = count_executions(cluster, monkeypatch)
    assert prediction_count == 1
    assert execution_count == round_count + 1
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}


def test_block_time_stays_close_to_the_leaders_clock_and_increases():
    announcer, tip_time_ms, kept_count = TimeAnnouncer(), 0, 0
    for now_ms in (10_000, 10_050, 10_110, 10_160, 10_165, 10_170, 10_700, 10_705, 20_000):
        context = Context(0, 1, 1, 0, bytes(32), max(now_ms, tip_time_ms + 1), True)
        time_ms = announcer.set_times(BlockProposal(context, ()), now_ms, tip_time_ms).context.time_ms
        assert time_ms > tip_time_ms and abs(time_ms - now_ms) <= MAX_TIME_ERROR_MS
        tip_time_ms, kept_count = time_ms, kept_count + (time_ms != context.time_ms)
    assert kept_count >= 2


def test_announced_time_is_kept_in_a_full_round_after_quick_ones():
    announcer, announced_ms = TimeAnnouncer(), None
    for now_ms in (10_000, 10_040, 10_080, 10_260):
        context = Context(0, 1, 1, 0, bytes(32), now_ms, True)
        proposal = announcer.set_times(BlockProposal(context, ()), now_ms, 0)
        expected_ms, announced_ms = announced_ms, proposal.next_time_ms
    assert proposal.context.time_ms == expected_ms
