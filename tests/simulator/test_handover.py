"""Validator seats are replaced. The cluster's checkers judge every step."""

from collections import Counter
from unittest.mock import patch

import pytest
from msgspec.structs import replace

from gridquorum.protocol.epochs import Epochs
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate, Statement, VoteKind
from gridquorum.storage.store import StoreLimits
from gridquorum.validator.voting.voter import Voter
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_progress, wait_until
from tests.simulator.district import get_key
from tests.simulator.handover import Replacement, drop_handover_finalize_votes, run_handover_seed
from tests.simulator.scripting import FOREVER_MS, drop_messages, get_kind, heal_network, run_to_height

SMALL_STORE = {"checkpoint_block_count": 2, "store_limits": StoreLimits(1 << 15, 8)}


def replace_seat(cluster, seat):
    replacement = Replacement(cluster, seat)
    wait_until(cluster, "the handover", SOLVE_TIMEOUT_MS, lambda: replacement.is_final)
    return replacement.start_successor()


def certify(committee, header):
    statement = Statement(VoteKind.FINALIZE, header.context.epoch, header.context.view, header.digest)
    votes = [committee.sign_vote(statement, signer, get_key("validator", signer)) for signer in range(3)]
    return Proof((header,), Certificate(statement, (0, 1, 2), tuple(vote.signature for vote in votes)))


def test_seeds_with_handovers():
    """At least six, and as many as it takes to see a handover that is repeated and one that is not."""
    coverage = Counter()
    for seed in range(30):
        coverage += run_handover_seed(seed, 4).coverage
        if seed >= 5 and coverage["handovers"] > coverage["repeated_handovers"] > 0:
            return
    pytest.fail(f"the seeds lack a kind of handover: {coverage}")


def test_successor_completes_the_quorum_and_the_replaced_validator_stops_voting(create_cluster):
    cluster = create_cluster()
    replaced = cluster.hosts[1]

    def delay_finalization(_sender, receiver, message):
        """A peer that finalizes the handover first closes its link, with any votes in flight."""
        return 20.0 * (receiver is not replaced and get_kind(message) is VoteKind.FINALIZE)

    cluster.network.conditions.append(delay_finalization)
    successor = replace_seat(cluster, 1)
    cluster.network.conditions.remove(delay_finalization)
    wait_until(cluster, "the last peer's handover", 1000, lambda: cluster.hosts[-1].committee.epoch == 1)
    cluster.hosts.pop().crash(restart_delay_ms=FOREVER_MS)
    check_progress(cluster)
    assert successor.node.simplex.own_votes[VoteKind.FINALIZE].statement.epoch == 1
    assert {vote.statement.epoch for vote in replaced.node.simplex.own_votes.values()} == {0}
    assert (replaced.node.get_status().is_serving, replaced.links) == (False, {})


def test_sites_get_schedules_although_the_replaced_validator_misses_the_handover(create_cluster):
    cluster = create_cluster()
    replaced = cluster.hosts[1]

    def drop_finalization(sender, receiver, message):
        if receiver is not replaced or get_kind(message) is not VoteKind.FINALIZE or not sender.node:
            return 0.0
        block = sender.node.chain.get_unfinalized_block(message.statement.block_digest)
        return None if block and block.header.outcome.handover else 0.0

    cluster.network.conditions.append(drop_finalization)
    successor = replace_seat(cluster, 1)
    cluster.hosts.pop().crash(restart_delay_ms=FOREVER_MS)
    check_progress(cluster)
    assert successor.node.simplex.own_votes[VoteKind.FINALIZE].statement.epoch == 1
    assert (replaced.committee.epoch, replaced.links) == (0, {})


def test_handover_is_repeated_until_it_is_finalized(create_cluster):
    cluster = create_cluster()
    drop_handover_finalize_votes(cluster, view_count=3)
    successor = replace_seat(cluster, 2)
    check_progress(cluster)
    (height,) = cluster.epochs.handover_heights
    proof = successor.node.store.read_proof(height)
    assert proof.certificate.statement.view == 3 * cluster.committee.term_length > proof.header.context.view
    assert cluster.ledger.headers[height + 1].context.epoch == 1


def test_extending_a_handover_is_detected(create_cluster):
    cluster = create_cluster()
    drop_handover_finalize_votes(cluster, view_count=1)
    with (
        patch.object(Voter, "_is_repeated", lambda *_: False),
        pytest.raises(VerificationError, match="epoch 0"),
    ):
        replace_seat(cluster, 2)
        check_progress(cluster)


def test_disk_from_before_two_handovers_is_detected_and_jumps_to_a_snapshot(create_cluster):
    cluster = create_cluster(**SMALL_STORE)
    host = cluster.hosts[0]
    run_to_height(cluster, 5)
    backup = host.disk.device.copy()
    for seat in (1, 2):
        replace_seat(cluster, seat)
        check_progress(cluster)
    snapshot_count = cluster.coverage["install_snapshot_calls"]
    host.crash(restart_delay_ms=0)
    host.disk.restore(backup)
    cluster.votes.record_damage(host, may_go_unnoticed=True)
    check_progress(cluster)
    assert cluster.coverage["install_snapshot_calls"] > snapshot_count
    assert host.node.store.voting_floor > cluster.epochs.committees[2].first_view


def test_client_accepts_each_height_only_from_its_own_committee(create_cluster):
    cluster = create_cluster()
    store = replace_seat(cluster, 1).node.store
    check_progress(cluster)
    (height,) = cluster.epochs.handover_heights
    handover, later, founding = store.read_proof(height), store.read_proof(height + 1), cluster.committee
    genesis_epochs = Epochs.from_genesis(cluster.genesis)
    epochs = genesis_epochs.follow_handovers([handover, handover])
    assert epochs.verify_proof(later) == cluster.ledger.headers[height + 1]

    stale_header = replace(later.header, context=replace(later.header.context, epoch=0))
    other_handover = Proof((replace(handover.header, state_root=bytes(32)),), handover.certificate)
    for verify, message in (
        (lambda: genesis_epochs.verify_proof(later), "no known handover"),
        (lambda: epochs.verify_proof(certify(founding, stale_header)), "no known handover"),
        (lambda: epochs.verify_proof(certify(founding, later.header)), "no valid finalization"),
        (lambda: genesis_epochs.follow_handovers([other_handover]), "no valid finalization"),
        (lambda: genesis_epochs.follow_handovers([store.read_proof(1)]), "not a handover"),
    ):
        with pytest.raises(VerificationError, match=message):
            verify()


def test_restarted_validators_fetch_the_handover_from_the_replaced_validator(create_cluster):
    cluster = create_cluster()
    replaced = cluster.hosts[1]

    def is_finalization_hidden(sender, receiver, message):
        if receiver is replaced or not sender.node:
            return False
        if get_kind(message) is not VoteKind.FINALIZE:
            return sender.committee.epoch > 0
        block = sender.node.chain.get_unfinalized_block(message.statement.block_digest)
        return bool(block and block.header.outcome.handover)

    drop_messages(cluster, is_finalization_hidden)
    successor = replace_seat(cluster, 1)
    founders = [host for host in cluster.hosts if host is not successor]
    assert [host.committee.epoch for host in (replaced, *founders)] == [1, 0, 0, 0]
    # Without this founder's stored finalize vote, the others cannot form the certificate themselves.
    founders[0].crash(restart_delay_ms=FOREVER_MS)
    cluster.hosts.remove(founders[0])
    for host in founders[1:]:
        host.crash(restart_delay_ms=2000)
    heal_network(cluster)
    check_progress(cluster)
