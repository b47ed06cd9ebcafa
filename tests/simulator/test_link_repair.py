"""A bare quorum gets from another peer what a retransmission delays on one link."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.encoding import encode
from gridquorum.protocol.keys import Purpose
from gridquorum.protocol.votes import Certificate, Statement, VoteKind
from gridquorum.validator.messages import (
    BatchMessage,
    BatchRequest,
    BlockProposal,
    SyncRequest,
)
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import FOREVER_MS, record_messages, run_to_height

LATENCY_MS = 10.0
STALL_MS = 400.0
LEADER = 0


def start_bare_quorum(create_cluster, size):
    """Return a cluster in a solve, whose last f validators are down."""
    cluster = create_cluster(validator_count=size, site_count=size, min_round_count=40, latency_ms=LATENCY_MS)
    quorum = cluster.committee.quorum
    for host in cluster.hosts[quorum:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 10)
    assert all(host.node.pacemaker.is_quorum_bare for host in cluster.hosts[:quorum])
    assert cluster.get_leader().index == LEADER
    return cluster


@pytest.fixture
def cluster(create_cluster):
    return start_bare_quorum(create_cluster, 7)


def stall_link(cluster, link):
    scheduler = cluster.scheduler
    end_ms = scheduler.now_ms + STALL_MS

    def get_delay_ms(sender, receiver, _message):
        return max(end_ms - scheduler.now_ms, 0.0) if (sender.index, receiver.index) == link else 0.0

    cluster.network.conditions.append(get_delay_ms)


@pytest.mark.parametrize("link", [(LEADER, 1), (2, 1), (1, LEADER)])
def test_rounds_continue_while_one_link_is_stalled(cluster, link):
    height = cluster.ledger.height
    stall_link(cluster, link)
    cluster.scheduler.run_for(STALL_MS)
    # The votes for the first block may have been sent before the stall.
    assert cluster.ledger.height >= height + 2


def test_lossless_links_carry_no_repair_requests(cluster):
    transmissions = record_messages(cluster)
    run_to_height(cluster, cluster.ledger.height + 10)
    request_types = (BatchRequest, SyncRequest)
    assert not [message for *_, message in transmissions if isinstance(message, request_types)]


@pytest.mark.parametrize("sender", [LEADER, 2])
def test_stalled_proposals_and_votes_arrive_without_a_request(cluster, sender):
    transmissions, height = record_messages(cluster), cluster.ledger.height
    stall_link(cluster, (sender, 1))
    run_to_height(cluster, height + 2)
    sent_types = {type(message) for host, _, message in transmissions if host.index == 1}
    received_types = {
        type(message) for host, receiver, message in transmissions if receiver.index == 1 and host.index > 2
    }
    assert SyncRequest not in sent_types
    assert received_types >= {BlockProposal, Certificate}


def test_leader_fetches_a_stalled_batch_before_its_window_ends(create_cluster):
    cluster = start_bare_quorum(create_cluster, 13)
    stall_link(cluster, (2, LEADER))
    transmissions = record_messages(cluster)
    run_to_height(cluster, cluster.ledger.height + 2)
    assert any(
        isinstance(message, BatchMessage)
        and (message.batch.relay, receiver.index) == (2, LEADER)
        and host.index != 2
        for host, receiver, message in transmissions
    )


def test_forwarded_proposal_needs_the_signature_of_its_leader(cluster):
    def sign(proposal, signer):
        key = cluster.hosts[signer].key
        return replace(
            proposal, signature=key.sign(node.committee.district, Purpose.PROPOSAL, encode(proposal))
        )

    node = cluster.hosts[1].node
    wait_until(cluster, "a proposal", SOLVE_TIMEOUT_MS, lambda: node.voter.get_proposal(node.simplex.view))
    view = node.simplex.view + 1
    context = replace(node.voter.get_proposal(view - 1).context, view=view)
    signed = sign(proposal := BlockProposal(context, ()), LEADER)
    for forged in (
        proposal,
        sign(proposal, 2),
        replace(signed, next_time_ms=1),
        replace(signed, batch_digests=(bytes(32),)),
    ):
        node.receive_from_peer(2, forged)
    assert node.voter.get_proposal(view) is None
    # Replayed proposals of other views would evict the current one.
    for other_view in (view - 4, view + 1):
        node.receive_from_peer(2, sign(BlockProposal(replace(context, view=other_view), ()), LEADER))
        assert node.voter.get_proposal(other_view) is None
    node.receive_from_peer(2, signed)
    node.receive_from_peer(3, replace(signed, next_time_ms=1))
    assert node.voter.get_proposal(view) == signed
    assert node.voter.faulty_term < node.simplex.term


def test_peer_that_forwards_an_invalid_certificate_is_ignored(cluster):
    node = cluster.hosts[1].node
    statement = Statement(VoteKind.NOTARIZE, 0, node.simplex.view + 1, bytes(32))
    signatures = tuple(
        node.committee.sign_vote(statement, host.index, host.key).signature for host in cluster.hosts[:5]
    )
    valid = Certificate(statement, tuple(range(5)), signatures)
    for certificate in (replace(valid, signatures=signatures[::-1]), valid):
        node.receive_from_peer(2, certificate)
    assert statement.view not in node.simplex.notarizations
    node.receive_from_peer(3, valid)
    assert statement.view in node.simplex.notarizations
