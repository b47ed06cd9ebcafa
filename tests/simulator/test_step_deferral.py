"""Routine messages share a step, and a slow validator skips work, but neither withholds a vote."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.votes import Statement, Vote, VoteKind
from gridquorum.validator.deferral import MAX_DEFERRAL_MS
from gridquorum.validator.messages import BlockProposal, Status
from tests.simulator.checkers.progress import wait_until
from tests.simulator.district import get_key
from tests.simulator.scripting import get_kind


def record_calls(monkeypatch, owner, name):
    calls, original = [], getattr(owner, name)
    monkeypatch.setattr(owner, name, lambda *arguments: calls.append(arguments) or original(*arguments))
    return calls


def sign_vote(node, signer, kind):
    statement = Statement(kind, 0, node.simplex.view, b"d" * 32)
    return node.committee.sign_vote(statement, signer, get_key("validator", signer))


@pytest.fixture
def cluster(create_cluster):
    """Validator 1 has just opened a round."""
    cluster = create_cluster(validator_count=7)
    node = cluster.hosts[1].node
    wait_until(cluster, "an open round", 10_000, lambda: node.dissemination.collection)
    height = node.chain.height
    while node.chain.height == height:
        cluster.scheduler.run_for(0.1)
    cluster.hosts[1].step_node()
    return cluster


def test_votes_cause_a_step_only_when_they_complete_a_certificate(cluster, monkeypatch):
    node = cluster.hosts[1].node
    steps = record_calls(monkeypatch, node, "_advance_block")
    for signer in range(2, 7):
        assert not steps
        node.receive_from_peer(signer, sign_vote(node, signer, VoteKind.NOTARIZE))
        node.step()
    assert len(steps) == 1


def test_flood_of_routine_messages_cannot_prolong_a_deferral(cluster, monkeypatch):
    host = cluster.hosts[1]
    steps, start_ms = record_calls(monkeypatch, host.node, "_take_full_step"), host.clock.get_monotonic_ms()
    for elapsed_ms in range(int(MAX_DEFERRAL_MS) + 1):
        monkeypatch.setattr(host.clock, "get_monotonic_ms", lambda offset_ms=elapsed_ms: start_ms + offset_ms)
        host.node.receive_from_peer(2, Status(0, 0, None, 0, 0, None))
        wake_ms = host.node.step()
        assert steps or wake_ms <= start_ms + MAX_DEFERRAL_MS
    assert len(steps) == 1


def test_complaint_is_not_deferred_by_a_later_routine_message(cluster, monkeypatch):
    node = cluster.hosts[1].node
    steps = record_calls(monkeypatch, node, "_take_full_step")
    node.receive_from_peer(2, Status(0, 0, node.simplex.term, 0, 0, None))
    node.receive_from_peer(3, Status(0, 0, None, 0, 0, None))
    node.step()
    assert steps


def test_notarize_votes_are_not_checked_behind_a_finalization(cluster, monkeypatch):
    node = cluster.hosts[1].node
    checks = record_calls(monkeypatch, node.committee, "is_vote_valid")
    for signer in range(2, 7):
        for kind in (VoteKind.NOTARIZE, VoteKind.FINALIZE):
            node.receive_from_peer(signer, sign_vote(node, signer, kind))
    node.step()
    assert [vote.statement.kind for (vote,) in checks] == [VoteKind.FINALIZE] * 5


def test_forged_votes_do_not_count_and_only_the_first_escapes_the_throttle(cluster, monkeypatch):
    node = cluster.hosts[1].node
    checks = record_calls(monkeypatch, node.committee, "is_vote_valid")
    statement = sign_vote(node, 2, VoteKind.NOTARIZE).statement
    counts_before_step = []
    for _ in range(3):
        node.receive_from_peer(2, Vote(statement, 2, bytes(64)))
        counts_before_step.append(len(checks))
        node.step()
    assert counts_before_step == [0, 2, 3]
    assert not node.simplex.tally.get_signers(statement)


def test_slow_validator_sends_both_votes_after_one_sync(cluster, monkeypatch):
    """Validator 1 gets the proposal only after the notarization, and no finalize vote."""
    host, proposals = cluster.hosts[1], []
    node = host.node
    receive = node.receive_from_peer

    def filter_message(peer, message):
        if isinstance(message, BlockProposal):
            proposals.append((peer, message))
        elif not (isinstance(message, Vote) and message.statement.kind == VoteKind.FINALIZE):
            receive(peer, message)

    monkeypatch.setattr(node, "receive_from_peer", filter_message)
    while not node.simplex.notarizations:
        cluster.scheduler.run_for(0.1)
    syncs = record_calls(monkeypatch, node.store, "start_sync")
    broadcasts = record_calls(monkeypatch, host, "broadcast")
    receive(*proposals[0])
    while not broadcasts:
        assert host.step_node() <= host.clock.get_monotonic_ms()
    kinds = [[vote.statement.kind for vote in votes] for votes in broadcasts]
    assert (kinds, len(syncs)) == ([[VoteKind.NOTARIZE, VoteKind.FINALIZE]], 1)


def test_own_vote_leaves_before_the_checks_of_earlier_ones(cluster, monkeypatch):
    """Validator 1 gets the proposal together with two notarize votes."""
    host, held_messages = cluster.hosts[1], []
    node = host.node
    receive = node.receive_from_peer

    def hold_message(peer, message):
        if isinstance(message, BlockProposal) or (get_kind(message) == VoteKind.NOTARIZE and peer in (2, 3)):
            held_messages.append((peer, message))
        elif not isinstance(message, Vote):
            receive(peer, message)

    monkeypatch.setattr(node, "receive_from_peer", hold_message)
    while len(held_messages) < 3:
        cluster.scheduler.run_for(0.1)
    checks = record_calls(monkeypatch, node.committee, "is_vote_valid")
    transmissions = record_calls(monkeypatch, host, "transmit")
    for peer, message in held_messages:
        receive(peer, message)
    while not transmissions:
        assert host.step_node() <= host.clock.get_monotonic_ms()
    assert not checks
    host.step_node()
    assert len(checks) == 2


@pytest.mark.parametrize("lacks_finalized_block", [False, True])
def test_votes_count_although_the_own_vote_never_comes(cluster, lacks_finalized_block):
    """Each step tries to commit a block that is lacking, and so has effects without leading to a vote."""
    node = cluster.hosts[1].node
    for signer in range(2, 7) if lacks_finalized_block else ():
        node.receive_from_peer(signer, sign_vote(node, signer, VoteKind.FINALIZE))
    node.dissemination.collection.missing_sites.clear()
    context = replace(node.chain.tip.context, view=node.simplex.view, parent_digest=bytes(32))
    node.receive_from_peer(node.simplex.leader, BlockProposal(context, ()))
    vote = sign_vote(node, 2, VoteKind.NOTARIZE)
    node.receive_from_peer(2, vote)
    cluster.hosts[1].step_node()
    cluster.hosts[1].step_node()
    assert node.voter.is_undecided and node.simplex.tally.get_signers(vote.statement) == {2}
