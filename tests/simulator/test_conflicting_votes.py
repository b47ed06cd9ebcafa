"""An honest owner's key signs no two votes that conflict."""

import asyncio
from unittest import mock

import pytest
from msgspec.structs import replace

from gridquorum.protocol.encoding import ZERO_DIGEST
from gridquorum.protocol.votes import Statement, VoteKind
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.hosting.port_probe import PortProbe
from tests.simulator.checkers.progress import check_progress
from tests.simulator.losses import lose_disks
from tests.simulator.scripting import drop_messages, get_kind, heal_network, run_to_height


def test_joint_recovery_flags_no_honest_validator(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    wiped = cluster.hosts[2:]

    def is_dropped(sender, receiver, message):
        return sender in wiped and receiver not in wiped and get_kind(message) != VoteKind.FINALIZE

    drop_messages(cluster, is_dropped)
    cluster.scheduler.run_for(300)
    lose_disks(cluster, wiped)
    heal_network(cluster)
    # The vote checker would stop the run before the ledger has judged the two votes.
    with mock.patch.object(cluster.votes, "_find_violation", return_value=None):
        check_progress(cluster)
    headers = [header for height, header in cluster.ledger.headers.items() if height]
    assert [flag.rule for header in headers for flag in header.outcome.flags] == []


@pytest.mark.parametrize(
    ("kinds", "non_voting_peers", "is_excused"),
    [
        ((VoteKind.FINALIZE, VoteKind.NULLIFY), [2, 3], True),
        ((VoteKind.FINALIZE, VoteKind.NULLIFY), [3], False),
        ((VoteKind.FINALIZE, VoteKind.NULLIFY), [1, 2], False),
        ((VoteKind.NOTARIZE, VoteKind.NOTARIZE), [2, 3], False),
    ],
)
def test_only_a_joint_recoverys_nullify_vote_is_excused(create_cluster, kinds, non_voting_peers, is_excused):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    record_status = node.peers.record_status

    def record_lost_votes(peer, status, now_ms):
        record_status(
            peer, replace(status, voting_floor=None) if peer in non_voting_peers else status, now_ms
        )

    node.peers.record_status = record_lost_votes
    cluster.scheduler.run_for(1000)
    digests = node.chain.tip.header.digest, ZERO_DIGEST
    votes = [
        node.committee.sign_vote(Statement(kind, 0, node.simplex.view, digest), 3, cluster.hosts[3].key)
        for kind, digest in zip(kinds, digests, strict=True)
    ]
    with mock.patch.object(node, "_submit_evidence") as submit_evidence:
        node._accuse(*votes)
        cluster.scheduler.run_for(1000)
        check_progress(cluster)
    assert submit_evidence.call_args_list == ([] if is_excused else [mock.call(*votes)])


@pytest.mark.parametrize(("report_count", "is_voting"), [(1, True), (2, False)], ids=["f", "f + 1"])
def test_copy_that_cannot_reach_the_cards_address_votes_until_f_plus_one_peers_report_it(
    create_cluster, report_count, is_voting
):
    """The only holder of a key also has a failed probe and `f` reports, behind a router and beside liars."""
    cluster = create_cluster()
    run_to_height(cluster, 2)
    host = cluster.hosts[3]
    probe = PortProbe(host.node, host.key, HealthTracker(host.node))
    for index in range(report_count):
        peer = host.node.peers.by_index[index]
        peer.status = replace(peer.status, is_receiver_duplicated=True)
    with mock.patch.object(probe, "_try_connect", return_value=False):
        asyncio.run(probe._probe_own_address())
    assert host.node.simplex.is_voting == is_voting
