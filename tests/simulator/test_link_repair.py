"""A bare quorum fetches from another peer what a retransmission delays on one link."""

import pytest
from msgspec.structs import replace

from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.messages import BatchRequest, BlockProposal, ProposalRequest, SyncRequest
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.scripting import FOREVER_MS, record_messages, run_to_height

LATENCY_MS = 10.0
STALL_MS = 400.0
LEADER = 0


@pytest.fixture
def cluster(create_cluster):
    """In a solve, with two of seven validators down."""
    cluster = create_cluster(validator_count=7, site_count=7, min_round_count=40, latency_ms=LATENCY_MS)
    for host in cluster.hosts[5:]:
        host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 10)
    assert all(host.node.pacemaker.is_quorum_bare for host in cluster.hosts[:5])
    assert cluster.get_leader().index == LEADER
    return cluster


@pytest.mark.parametrize("link", [(LEADER, 1), (2, 1), (1, LEADER)])
def test_rounds_continue_while_one_link_is_stalled(cluster, link):
    scheduler, height = cluster.scheduler, cluster.ledger.height
    end_ms = scheduler.now_ms + STALL_MS

    def get_delay_ms(sender, receiver, _message):
        return max(end_ms - scheduler.now_ms, 0.0) if (sender.index, receiver.index) == link else 0.0

    cluster.network.conditions.append(get_delay_ms)
    scheduler.run_for(STALL_MS)
    # The votes for the first block may have been sent before the stall.
    assert cluster.ledger.height >= height + 2


def test_lossless_links_carry_no_repair_requests(cluster):
    transmissions = record_messages(cluster)
    run_to_height(cluster, cluster.ledger.height + 10)
    request_types = (BatchRequest, ProposalRequest, SyncRequest)
    assert not [message for *_, message in transmissions if isinstance(message, request_types)]


def test_proposal_from_followers_needs_f_plus_1_equal_requested_copies(cluster):
    node = cluster.hosts[1].node
    wait_until(cluster, "a proposal", SOLVE_TIMEOUT_MS, lambda: node.voter.get_proposal(node.simplex.view))
    view = node.simplex.view + 1
    proposal = BlockProposal(replace(node.voter.get_proposal(view - 1).context, view=view), ())
    for peer in range(2, 7):
        node.receive_from_peer(peer, proposal)
    assert node.voter.get_proposal(view) is None

    statement = Statement(VoteKind.NOTARIZE, 0, view, bytes(32))
    for peer in range(2, 6):
        node.receive_from_peer(peer, node.committee.sign_vote(statement, peer, cluster.hosts[peer].key))
    for peer, copy in ((2, proposal), (2, proposal), (3, proposal), (4, replace(proposal, next_time_ms=1))):
        node.receive_from_peer(peer, copy)
    assert node.voter.get_proposal(view) is None
    node.receive_from_peer(5, proposal)
    assert node.voter.get_proposal(view) == proposal
