"""Entries that are slow to execute must not let faulty leaders or relays set the pace of a solve."""

from functools import partial

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.entries import parse_entry, sign_entry
from gridquorum.protocol.payloads import VoteEvidence
from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.messages import BatchMessage
from tests.simulator.adversaries.base import Adversary
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.timing.timed_host import TimedHost

# Two signature checks on a slow machine, or the check of a proposed card.
EVIDENCE_MS = 0.4
MAX_PADDING_ENTRY_COUNT = 4000


class CostlyHost(TimedHost):
    def create_node(self):
        super().create_node()
        execute, self.max_evidence_count = self.node.chain.execute, 0

        def execute_with_cost(parent, context, batches, digest):
            count = sum(type(entry.payload) is VoteEvidence for batch in batches for entry in batch.entries)
            self.max_evidence_count = max(self.max_evidence_count, count)
            self._scheduler.now_ms += EVIDENCE_MS * count
            return execute(parent, context, batches, digest)

        self.node.chain.execute = execute_with_cost


class EvidenceSpammer(Adversary):
    def create_evidence(self):
        vote = self.sign_vote(Statement(VoteKind.NOTARIZE, 0, 1, ZERO_DIGEST))
        return sign_entry(VoteEvidence(vote, vote), self.key, self.cluster.committee.district)

    def create_evidence_batch(self, entry_count):
        return Batch(self.index, self.random.getrandbits(40), (self.create_evidence().data,) * entry_count)


class Padder(EvidenceSpammer):
    """Pads each block half as much again as the one before, so that none exceeds an adaptive timeout."""

    first_padding_count = 40

    def create_node(self):
        super().create_node()
        dissemination = self.node.dissemination
        select_batches, paddings = dissemination.select_batches, {}

        def select_with_padding():
            if (height := self.node.chain.height) not in paddings:
                count = min(int(self.first_padding_count * 1.5**height), MAX_PADDING_ENTRY_COUNT)
                paddings[height] = [
                    dissemination._add(self.create_evidence_batch(40), None, True, {}, 0)
                    for _ in range(count // 40)
                ]
            return [item for item in select_batches() if item.source is not None] + paddings[height]

        dissemination.select_batches = select_with_padding


class SuddenPadder(Padder):
    first_padding_count = MAX_PADDING_ENTRY_COUNT


class ForgingPadder(Padder):
    def create_evidence(self):
        entry = super().create_evidence()
        return parse_entry(bytes(32) + entry.data[32:])


class SpammingRelay(EvidenceSpammer):
    action_interval_ms = 20.0

    def act(self):
        for _ in range(20):
            message = BatchMessage(self.create_evidence_batch(10))
            for peer in self.peers:
                self.inject_message(peer, message)


def run_solve(create_cluster, adversaries):
    cluster = create_cluster(
        host_class=CostlyHost, latency_ms=1.0, min_round_count=30, adversaries=adversaries
    )
    wait_until(cluster, "the first schedule", SOLVE_TIMEOUT_MS, lambda: cluster.ledger.schedules)
    return cluster


def test_leader_cannot_raise_its_timeout_by_padding_its_blocks(create_cluster):
    cluster = run_solve(create_cluster, {0: [Padder]})
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {1}
    assert all(host.max_evidence_count < MAX_PADDING_ENTRY_COUNT / 2 for host in cluster.honest_hosts)


def test_successor_of_a_padding_leader_keeps_its_term(create_cluster):
    for seed in (3, 4, 12, 16):
        cluster = run_solve(partial(create_cluster, seed), {0: [Padder]})
        assert {host.node.simplex.term for host in cluster.honest_hosts} == {1}


def test_block_that_would_stall_the_followers_is_never_executed(create_cluster):
    cluster = run_solve(create_cluster, {0: [SuddenPadder]})
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {1}
    assert all(EVIDENCE_MS * host.max_evidence_count < 150 for host in cluster.honest_hosts)


def test_forged_entries_other_than_bids_are_never_executed(create_cluster):
    """Forged approvals can change the whole roster in one block, which takes seconds."""
    cluster = run_solve(create_cluster, {0: [ForgingPadder]})
    assert {(host.node.simplex.term, host.max_evidence_count) for host in cluster.honest_hosts} == {(1, 0)}


def test_relay_cannot_slow_an_honest_leader_with_costly_entries(create_cluster):
    cluster = run_solve(create_cluster, {3: [SpammingRelay]})
    assert {host.node.simplex.term for host in cluster.honest_hosts} == {0}
    assert all(0 < host.max_evidence_count < 100 for host in cluster.honest_hosts)
