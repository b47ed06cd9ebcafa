"""With a lane function, votes wait for a group, but never delay a certificate or outlast a deferral."""

import pytest

from gridquorum.protocol.votes import Statement, Vote, VoteKind
from gridquorum.validator import vote_queue
from gridquorum.validator.deferral import MAX_DEFERRAL_MS
from gridquorum.validator.messages import BlockProposal
from tests.simulator.checkers.progress import wait_until
from tests.simulator.district import get_key
from tests.simulator.run import run_seed
from tests.simulator.scripting import get_kind
from tests.simulator.test_step_deferral import record_calls, sign_vote

KINDS = [VoteKind.NOTARIZE, VoteKind.FINALIZE]


@pytest.fixture
def host(create_cluster):
    """Validator 1 of 13, whose quorum is 9, has just opened a round."""
    cluster = create_cluster(validator_count=13, has_lanes=True)
    node = cluster.hosts[1].node
    wait_until(cluster, "an open round", 10_000, lambda: node.dissemination.collection)
    height = node.chain.height
    while node.chain.height == height:
        cluster.scheduler.run_for(0.1)
    cluster.hosts[1].step_node()
    node._vote_queue.count_all_votes()
    return cluster.hosts[1]


def is_certified(node, statement):
    return not node.simplex.is_vote_needed(Vote(statement, 0, b""))


@pytest.mark.parametrize("kind", KINDS)
def test_certificate_forms_with_the_last_valid_vote_of_a_quorum(host, kind, monkeypatch):
    node = host.node
    calls = record_calls(monkeypatch, vote_queue, "verify_item_list")
    votes = [sign_vote(node, signer, kind) for signer in range(2, 13)]
    statement = votes[0].statement
    votes[1] = Vote(statement, 3, votes[0].signature)
    other_epoch = Statement(kind, 1, statement.view, statement.block_digest)
    votes[4] = node.committee.sign_vote(other_epoch, 6, get_key("validator", 6))
    for vote in votes:
        assert not is_certified(node, statement)
        node.receive_from_peer(vote.signer, vote)
        node.step()
    certificate = (
        node.simplex.finalization if kind == VoteKind.FINALIZE else node.simplex.notarizations[statement.view]
    )
    assert certificate.statement == statement and node.committee.is_certificate_valid(certificate)
    assert not node.simplex.tally.get_signers(other_epoch)
    assert [len(items) for items, *_ in calls] == [7, 3]


@pytest.mark.parametrize("kind", KINDS)
def test_vote_without_a_group_counts_within_a_deferral(host, kind, monkeypatch):
    node, start_ms = host.node, host.clock.get_monotonic_ms()
    node.receive_from_peer(2, vote := sign_vote(node, 2, kind))
    wake_ms = node.step()
    assert not node.simplex.tally.contains(vote) and wake_ms <= start_ms + MAX_DEFERRAL_MS
    monkeypatch.setattr(host.clock, "get_monotonic_ms", lambda: wake_ms)
    node.step()
    assert node.simplex.tally.contains(vote)


def test_votes_count_at_once_while_the_own_vote_may_depend_on_them(host, monkeypatch):
    """Validator 1 lacks the batches of the others, and gets the proposal with two notarize votes."""
    node, held_messages = host.node, []
    receive = node.receive_from_peer

    def hold_message(peer, message):
        if isinstance(message, BlockProposal) or (get_kind(message) == VoteKind.NOTARIZE and peer in (2, 3)):
            held_messages.append((peer, message))

    monkeypatch.setattr(node, "receive_from_peer", hold_message)
    while len(held_messages) < 3:
        host.cluster.scheduler.run_for(0.1)
    receive(*held_messages[0])
    node.step()
    for peer, message in held_messages[1:]:
        receive(peer, message)
    node.step()
    assert node.voter.is_undecided
    assert node.simplex.tally.get_signers(held_messages[-1][1].statement) == {2, 3}


@pytest.mark.parametrize(("seed", "validator_count"), [(0, 4), (0, 7)])
def test_seed_passes_with_a_mixed_committee(seed, validator_count):
    assert run_seed(seed, validator_count, has_lanes=True).coverage["schedules"] >= 1
