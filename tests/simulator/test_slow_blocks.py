"""No execution time makes a block unvotable, and none lets a leader set an old time."""

from itertools import product

import pytest
from msgspec.structs import replace

from gridquorum.protocol.votes import Vote, VoteKind
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from gridquorum.validator.effects import JobKind
from gridquorum.validator.messages import Acknowledgement, BlockProposal, Status
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_recovery, wait_until
from tests.simulator.host import Host
from tests.simulator.scripting import FOREVER_MS, drop_messages, run_to_height

EXECUTION_TIMES_MS = [1000, 5000, 30_000]


class SlowHost(Host):
    """An execution blocks its input and its steps, as in a district without workers."""

    # Of every block up to `last_slow_height`.
    execution_ms, last_slow_height = 0.0, 0

    def create_node(self):
        super().create_node()
        finish_job = self.node.finish_job

        def finish_job_later(job, result):
            if job.kind == JobKind.EXECUTION and result.context.height <= self.last_slow_height:
                self.start_execution()
                self._scheduler.call_later(self.execution_ms, self._handle_input, finish_job, job, result)
            else:
                finish_job(job, result)

        self.node.finish_job = finish_job_later

    def start_execution(self):
        self.paused_until_ms = self._scheduler.now_ms + self.execution_ms

    def receive_from_peer(self, peer, link, frame):
        if self._scheduler.now_ms < self.paused_until_ms:
            self._scheduler.call_at(self.paused_until_ms + 1, self.receive_from_peer, peer, link, frame)
        else:
            super().receive_from_peer(peer, link, frame)


class SlowWorkerHost(SlowHost):
    def start_execution(self):
        """The event loop continues beside the worker."""


class Backdater(Adversary, SlowHost):
    def rewrite_message(self, peer, message):
        if not isinstance(message, BlockProposal):
            return [message]
        time_ms = self.node.chain.tip.context.time_ms + 1
        return [replace(message, context=replace(message.context, time_ms=time_ms))]


class Obstructor(Adversary):
    """Complains about every leader, votes for no block, and withholds a batch from each validator."""

    action_interval_ms = 1000.0

    def rewrite_message(self, peer, message):
        if isinstance(message, Status):
            return [replace(message, complaint_term=self.node.simplex.term)]
        is_for_block = isinstance(message, Vote) and message.statement.kind != VoteKind.NULLIFY
        return [] if is_for_block or isinstance(message, BlockProposal) else [message]

    def act(self):
        for victim in self.peers:
            message = self.create_batch()
            for peer in set(self.peers) - {victim}:
                self.inject_message(peer, message)
                self.inject_message(peer, Acknowledgement((message.batch.digest,)))


def slow_down(cluster, execution_ms, block_count, max_factor=1.0):
    """The hosts' times are spread evenly up to `max_factor` times `execution_ms`. Return the last height."""
    last_height = cluster.ledger.height + block_count
    for host in cluster.hosts:
        factor = 1 + (max_factor - 1) * host.index / (len(cluster.hosts) - 1)
        host.execution_ms, host.last_slow_height = factor * execution_ms, last_height
    return last_height


def wait_for_height(cluster, height, timeout_ms):
    wait_until(cluster, f"height {height}", timeout_ms, lambda: cluster.ledger.height >= height)


def start_idle_cluster(create_cluster, **settings):
    cluster = create_cluster(**settings)
    wait_until(cluster, "the first solve's end", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    cluster.scheduler.run_for(3000)
    return cluster


@pytest.mark.parametrize("host_class", [SlowHost, SlowWorkerHost])
@pytest.mark.parametrize("execution_ms", EXECUTION_TIMES_MS)
def test_slow_rounds_cost_only_their_execution(create_cluster, host_class, execution_ms):
    cluster = create_cluster(host_class=host_class, min_round_count=200)
    run_to_height(cluster, 8)
    height = slow_down(cluster, execution_ms, block_count=2, max_factor=1.1)
    # A prediction can miss only while its announced time is within the skew.
    wait_for_height(cluster, height, 2.2 * execution_ms + MAX_CLOCK_SKEW_MS)
    assert {host.node.simplex.term for host in cluster.hosts} == {0}
    check_recovery(cluster)


@pytest.mark.parametrize(
    ("host_class", "execution_ms"), [*product([SlowHost], EXECUTION_TIMES_MS), (SlowWorkerHost, 5000)]
)
@pytest.mark.parametrize("fault", ["none", "crash", "no proposals", "few proposals"])
def test_slow_blocks_pass_on_unequal_machines(create_cluster, host_class, execution_ms, fault):
    """The first two leaders are faulty and do not vote, so the slowest validator's vote is needed."""
    cluster = start_idle_cluster(create_cluster, host_class=host_class, validator_count=7)
    height = slow_down(cluster, execution_ms, block_count=2, max_factor=2.5)

    def is_dropped(sender, receiver, message):
        if isinstance(message, BlockProposal):
            return sender.index < 2 and (fault == "no proposals" or receiver.index > 4)
        return sender.index < 2 and hasattr(message, "statement") and any(message.statement.block_digest)

    for host in cluster.hosts[:2] if fault == "crash" else ():
        host.crash(restart_delay_ms=FOREVER_MS)
    if fault.endswith("proposals"):
        drop_messages(cluster, is_dropped)
    cluster.start_next_interval()
    wait_for_height(cluster, height, 15 * execution_ms + 10_000)


def test_slow_blocks_pass_beside_a_validator_that_withholds_batches_and_complains(create_cluster):
    cluster = start_idle_cluster(create_cluster, host_class=SlowHost, adversaries={3: [Obstructor]})
    height = slow_down(cluster, 8000, block_count=2)
    cluster.start_next_interval()
    wait_for_height(cluster, height, 10 * 8000)


@pytest.mark.parametrize("execution_ms", EXECUTION_TIMES_MS)
def test_slow_blocks_let_no_leader_set_an_old_time(create_cluster, execution_ms):
    cluster = create_cluster(host_class=SlowHost, min_round_count=200, adversaries={0: [Backdater]})
    run_to_height(cluster, 2)
    first_height, start_ms = cluster.ledger.height + 2, cluster.scheduler.time_ms
    last_height = slow_down(cluster, execution_ms, block_count=6)
    wait_for_height(cluster, last_height, 10 * execution_ms + 10_000)
    for count, height in enumerate(range(first_height, last_height + 1)):
        min_time_ms = start_ms + count * execution_ms - MAX_CLOCK_SKEW_MS
        assert cluster.ledger.headers[height].context.time_ms >= min_time_ms


def test_proposal_ages_while_its_leader_withholds_a_batch(create_cluster):
    cluster = start_idle_cluster(create_cluster, adversaries={0: [Adversary]})
    leader, height = cluster.hosts[0], cluster.ledger.height
    tip, message = leader.node.chain.tip, leader.create_batch()
    context = replace(
        tip.context,
        view=tip.context.view + 1,
        height=height + 1,
        parent_view=tip.context.view,
        parent_digest=tip.header.digest,
        time_ms=cluster.scheduler.time_ms,
        closes_round=False,
    )
    for sent in (BlockProposal(context, (message.batch.digest,)), message):
        for peer in leader.peers:
            leader.inject_message(peer, sent)
        cluster.scheduler.run_for(MAX_CLOCK_SKEW_MS + 500)
    check_recovery(cluster)
    assert cluster.ledger.headers[height + 1].context != context
