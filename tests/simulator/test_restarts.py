"""Crashes, halts and lost disks at chosen moments. The cluster's checkers judge every step."""

import pytest

from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.store import StorageError, StoreLimits
from gridquorum.validator.messages import Acknowledgement, BatchMessage, BlockProposal, Status
from tests.simulator.adversaries.silent import Silent
from tests.simulator.checkers.progress import check_next_solve, check_progress, check_recovery, wait_until
from tests.simulator.disk_faults import damage_disk
from tests.simulator.faults import HOUR_MS, cut_all_power
from tests.simulator.scripting import (
    FOREVER_MS,
    drop_messages,
    get_kind,
    heal_network,
    run_to_height,
    wait_for_votes,
)
from tests.storage.simulated_disk import SimulatedCrash

SMALL_STORE = {"checkpoint_block_count": 2, "store_limits": StoreLimits(1 << 15, 8)}


@pytest.mark.parametrize("validator_count", [1, 2, 4])
def test_run_without_faults_keeps_its_first_leader(create_cluster, validator_count):
    cluster = create_cluster(validator_count=validator_count)
    cluster.scheduler.run_for(1000)
    term = cluster.hosts[0].node.simplex.term
    check_progress(cluster)
    assert {host.node.simplex.term for host in cluster.hosts} == {term}
    assert cluster.coverage["failed_solves"] == 0


def test_receipted_entries_survive_power_loss_on_all_validators(create_cluster):
    cluster = create_cluster()
    for height in range(3, 30, 3):
        run_to_height(cluster, height)
        cut_all_power(cluster, 100)
    receipt_count = len(cluster.ledger.receipts)
    check_progress(cluster)
    assert receipt_count >= 30


@pytest.mark.parametrize("kind", VoteKind)
def test_exactly_a_quorum_restarts_after_each_kind_of_vote(create_cluster, kind):
    cluster = create_cluster()
    cluster.hosts[0 if kind == VoteKind.NULLIFY else 3].crash(restart_delay_ms=FOREVER_MS)
    quorum = [host for host in cluster.hosts if host.node]
    drop_messages(cluster, lambda _, __, message: get_kind(message) in (kind, VoteKind.NULLIFY))
    wait_for_votes(cluster, quorum, kind, view=1)
    for host in quorum:
        host.crash(restart_delay_ms=10)
    heal_network(cluster)
    wait_until(cluster, "two blocks", 5000, lambda: cluster.ledger.height >= 2)
    # The stored votes complete the certificate of view 1; no validator can cast them again.
    assert cluster.ledger.headers[1].context.view == (4096 if kind == VoteKind.NULLIFY else 1)


def test_restart_after_nullify_never_yields_finalize(create_cluster):
    cluster = create_cluster()
    drop_messages(cluster, lambda _, __, message: get_kind(message) in list(VoteKind))
    wait_for_votes(cluster, cluster.hosts, VoteKind.NOTARIZE, view=1)
    wait_for_votes(cluster, cluster.hosts, VoteKind.NULLIFY, view=1)
    cut_all_power(cluster, 10)
    heal_network(cluster)
    drop_messages(cluster, lambda _, __, message: get_kind(message) in (VoteKind.NULLIFY, Status))
    wait_until(
        cluster,
        "view 2",
        5000,
        lambda: all(host.node and host.node.simplex.view == 2 for host in cluster.hosts),
    )
    assert [kind for kind, _ in cluster.votes.statements[1]].count(VoteKind.FINALIZE) == 0
    heal_network(cluster)
    check_progress(cluster)
    assert cluster.ledger.headers[1].context.view == 1


def test_crash_after_every_count_of_writes_and_every_kind_of_record(create_cluster):
    """With one validator silent, the ledger advances only through the one that keeps crashing."""
    cluster = create_cluster(adversaries={3: [Silent]}, **SMALL_STORE)
    host = cluster.hosts[1]
    for operation_count in range(40):
        host.disk.fail_after(operation_count)
        while cluster.coverage["crashes"] <= operation_count:
            run_to_height(cluster, cluster.ledger.height + 1)
    check_progress(cluster)
    blocks = [host.node.store.read_block(height).block for height in range(1, host.node.store.height + 1)]
    assert {bool(block.batches) for block in blocks} == {False, True}


@pytest.mark.parametrize(
    "kind", [BatchMessage, Acknowledgement, BlockProposal, VoteKind.NOTARIZE, VoteKind.FINALIZE]
)
def test_halt_of_hours_at_each_step_heals_within_ten_seconds(create_cluster, kind):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    dropped_messages = []

    def is_dropped(_, __, message):
        if dropped_messages or get_kind(message) == kind:
            dropped_messages.append(message)
        return bool(dropped_messages)

    drop_messages(cluster, is_dropped)
    cluster.scheduler.run_for(1000)
    height = cluster.ledger.height
    cluster.advance_clocks(3 * HOUR_MS, includes_monotonic=True)
    cluster.scheduler.run_for(1000)
    assert cluster.ledger.height == height
    heal_network(cluster)
    wait_until(cluster, "a schedule", 10_000, lambda: cluster.ledger.schedules)
    check_next_solve(cluster)


@pytest.mark.parametrize("loss", ["wipe", "rollback"])
def test_lost_votes_are_detected_despite_crashes_during_recovery(create_cluster, loss):
    cluster = create_cluster(**SMALL_STORE)
    host = cluster.hosts[0]
    run_to_height(cluster, 5)
    backup = host.disk.device.copy()
    run_to_height(cluster, 35)
    host.crash(restart_delay_ms=0)
    host.disk.wipe() if loss == "wipe" else host.disk.restore(backup)
    cluster.votes.record_damage(host, may_go_unnoticed=False)
    for operation_count in range(0, 24, 2):
        host.disk.fail_after(operation_count)
        cluster.scheduler.run_for(500)
    host.disk.fail_after(None)
    check_progress(cluster)
    assert cluster.coverage["crashes_between_writes"] >= 3
    assert host.node.store.voting_floor >= cluster.committee.term_length


@pytest.mark.parametrize(
    ("fault", "message"), [("is_full", "the disk is full"), ("is_sync_failing", "cannot sync")]
)
def test_disk_error_stops_the_node_before_another_vote(create_cluster, fault, message):
    cluster = create_cluster()
    host = cluster.hosts[1]
    run_to_height(cluster, 3)
    vote_count = len(cluster.votes.statements[1])
    setattr(host.disk.device, fault, True)
    with pytest.raises(StorageError, match=message):
        cluster.scheduler.run_for(1000)
    assert len(cluster.votes.statements[1]) == vote_count
    setattr(host.disk.device, fault, False)
    host.crash()
    check_recovery(cluster)


def test_power_loss_keeps_a_rejoined_validator_in_the_term_from_which_it_votes(create_cluster):
    cluster = create_cluster()
    host = cluster.hosts[3]
    wait_until(cluster, "the first schedule", 5000, lambda: cluster.ledger.schedules)
    host.crash(restart_delay_ms=0)
    host.disk.wipe()
    # Without a proposal in the next term, no vote syncs the nullification by the way.
    drop_messages(cluster, lambda sender, _, message: sender.index == 1 and type(message) is BlockProposal)
    wait_until(cluster, "the rejoin", 20_000, lambda: host.node and host.node.simplex.is_voting)
    cluster.scheduler.run_for(5)
    host.disk.device.crash(surviving_bytes=0)
    host.crash()
    host.boot()
    assert host.node.simplex.view >= host.node.store.voting_floor == cluster.committee.term_length


def test_backup_may_restore_an_unsent_vote_over_a_wiped_disk(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    host, unsent_votes = cluster.hosts[2], []
    broadcast = host.broadcast

    def crash_before_sending(*votes):
        unsent_votes.extend(votes)
        host.broadcast = broadcast
        raise SimulatedCrash

    host.broadcast = crash_before_sending
    assert cluster.scheduler.run_until(lambda: unsent_votes, 1000, poll_interval_ms=0.1)
    backup = host.disk.device.copy()
    damage_disk(cluster, host, 10.0, host.disk.wipe, may_go_unnoticed=False)
    damage_disk(cluster, host, 10.0, lambda: host.disk.restore(backup), may_go_unnoticed=True)
    host.boot()
    assert unsent_votes[0] in host.node.store.recovered_records
    check_progress(cluster)
