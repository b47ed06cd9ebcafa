"""Fetching a history that is larger than the peers' budgets, or that they hold only in part."""

from random import Random

import pytest
from msgspec.structs import replace

from gridquorum.protocol.client_messages import Query, Read, ReadResult
from gridquorum.storage.archive import get_segment_name
from gridquorum.storage.frames import list_segments
from gridquorum.storage.offload import move_segments, restore_segments
from gridquorum.storage.store import StoreLimits
from gridquorum.validator import chain
from gridquorum.validator.catch_up import serving
from gridquorum.validator.catch_up.backfill import HISTORY_TIMEOUT_MS
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.messages import HistoryResponse
from gridquorum.validator.reads import answer_read
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.district import get_key
from tests.simulator.handover import Replacement
from tests.simulator.scripting import FOREVER_MS, drop_messages, run_to_height
from tests.storage.simulated_disk import SimulatedDisk


def test_backfill_stays_within_the_budgets_and_so_waits_for_no_timeout(create_cluster, monkeypatch):
    # Less than one response, so a request is dropped unless the budget has regained the previous one.
    monkeypatch.setattr(serving, "SERVED_BLOCK_BURST", 0.1)
    cluster = create_cluster(checkpoint_block_count=8)
    host = cluster.hosts[2]
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 200)
    wait_until(cluster, "the solve's end", 60_000, lambda: cluster.is_idle)
    host.boot()
    cluster.network.connect_all()
    store = host.node.store
    wait_until(cluster, "a snapshot", 10_000, store.get_gap)
    wait_until(cluster, "the history", HISTORY_TIMEOUT_MS, lambda: not store.get_gap())
    assert cluster.ledger.check_history(host)


def test_wiped_validator_serves_although_its_peers_have_moved_old_segments(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8, store_limits=StoreLimits(1 << 15, 8))
    run_to_height(cluster, 20)
    replacement = Replacement(cluster, 1)
    wait_until(cluster, "the handover", SOLVE_TIMEOUT_MS, lambda: replacement.is_final)
    replacement.start_successor()
    run_to_height(cluster, 250)
    cluster.scheduler.run_for(10_000)
    fingerprint = cluster.genesis.fingerprint
    for host in cluster.hosts:
        assert move_segments(host.disk.device, SimulatedDisk(Random(0)), fingerprint, 200)
    host = cluster.hosts[3]

    def can_serve():
        reads = (Read(0, query, None) for query in (Query.HEADER, Query.OWN_ROW, Query.OWN_BILL))
        key, node = get_key("site", 0).public_key, host.node
        return node and all(
            isinstance(answer_read(read, key, node.store, node.roster), ReadResult) for read in reads
        )

    host.crash(restart_delay_ms=100)
    host.disk.wipe()
    cluster.votes.record_damage(host, may_go_unnoticed=False)
    wait_until(cluster, "answers after the wipe", 60_000, can_serve)
    cluster.scheduler.run_for(30_000)
    assert host.node.store.get_gap()

    # Its own move keeps the partial segment with the handover, and so does a restart.
    move_segments(host.disk.device, SimulatedDisk(Random(0)), fingerprint, 240)
    host.crash(restart_delay_ms=FOREVER_MS)
    host.boot()
    assert can_serve()


def create_long_history(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8, store_limits=StoreLimits(1 << 15, 8))
    run_to_height(cluster, 120)
    wait_until(cluster, "the solve's end", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    cluster.scheduler.run_for(5000)
    return cluster


def wipe_disk(cluster, host):
    host.crash(restart_delay_ms=FOREVER_MS)
    host.disk.wipe()
    cluster.votes.record_damage(host, may_go_unnoticed=False)
    host.boot()
    cluster.network.connect_all()


def is_healthy(host):
    return not HealthTracker(host.node).list_problems(free_bytes=1 << 40)


def move_old_segments(cluster, hosts):
    cold = SimulatedDisk(Random(0))
    for host in hosts:
        assert move_segments(host.disk.device, cold, cluster.genesis.fingerprint, 50)
    return cold


def test_disks_that_are_replaced_whenever_all_are_healthy_lose_no_block(create_cluster):
    cluster = create_long_history(create_cluster)
    cluster.network.conditions.append(lambda _, __, message: 1500.0 * (type(message) is HistoryResponse))
    for host in cluster.hosts:
        wipe_disk(cluster, host)
        wait_until(cluster, "health", 120_000, lambda: all(map(is_healthy, cluster.hosts)))
        assert cluster.ledger.check_history(host)


def test_validator_is_unhealthy_while_one_peer_holds_what_it_lacks(create_cluster):
    cluster = create_long_history(create_cluster)
    move_old_segments(cluster, cluster.hosts[:2])
    wipe_disk(cluster, host := cluster.hosts[3])
    wait_until(cluster, "health", 60_000, lambda: is_healthy(host))
    assert cluster.ledger.check_history(host)


@pytest.mark.parametrize("silent_count", [0, 1])
def test_moved_history_leaves_a_validator_healthy_until_a_peer_restores_it(create_cluster, silent_count):
    cluster = create_long_history(create_cluster)
    cold, silent = move_old_segments(cluster, cluster.hosts), cluster.hosts[1:][:silent_count]
    drop_messages(cluster, lambda sender, _, message: sender in silent and type(message) is HistoryResponse)
    wipe_disk(cluster, host := cluster.hosts[3])
    wait_until(cluster, "health", 60_000, lambda: is_healthy(host))
    assert HealthTracker(host.node).describe_health("", []).missing_block_count == 48
    restore_segments(cluster.hosts[0].disk.device, cold, cluster.genesis.fingerprint)
    wait_until(cluster, "the history", 60_000, lambda: not host.node.store.get_gap())


def test_blocks_that_no_peer_has_do_not_hide_the_lower_ones(create_cluster):
    cluster = create_long_history(create_cluster)
    for host in cluster.hosts:
        host.disk.device.remove(get_segment_name(range(41, 49)))
    wipe_disk(cluster, host := cluster.hosts[3])
    wait_until(cluster, "height 1", 60_000, lambda: host.node.store.gaps.list_runs() == [range(41, 49)])


def test_backfill_goes_on_while_a_segment_is_sealed(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8, store_limits=StoreLimits(1 << 15, 64))
    host = cluster.hosts[2]
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 140)
    wait_until(cluster, "the solve's end", 60_000, lambda: cluster.is_idle)
    host.boot()
    cluster.network.connect_all()
    store = host.node.store
    # The first sealing never ends.
    take_job, sealings = store.take_maintenance_job, []

    def take_job_without_sealing():
        job = take_job()
        return sealings.append(job) if job and job.sealing else job

    store.take_maintenance_job = take_job_without_sealing
    cluster.network.conditions.append(lambda _, __, message: 500.0 * (type(message) is HistoryResponse))
    wait_until(cluster, "a sealing", 10_000, lambda: sealings)
    gap = store.get_gap()
    wait_until(cluster, "more history", 10_000, lambda: len(store.get_gap() or ()) < len(gap) - 32)


def test_long_replay_saves_its_progress(create_cluster, monkeypatch):
    monkeypatch.setattr(chain, "REPLAY_SNAPSHOT_BLOCK_COUNT", 32)
    host = create_long_history(create_cluster).hosts[0]
    host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    for name in [name for name in host.disk.device.files if "snapshot-" in name]:
        host.disk.device.remove(name)
    host.boot()
    assert host.node.store.read_snapshot()[0] > host.node.store.height - 40


def test_peer_that_answers_with_useless_blocks_cannot_keep_a_validator_unhealthy(create_cluster):
    cluster = create_long_history(create_cluster)
    move_old_segments(cluster, cluster.hosts)
    liar, host = cluster.hosts[0], cluster.hosts[3]
    send, useless = liar.send, liar.node.store.read_block(liar.node.store.height)

    def send_useless_block(peer, message):
        is_empty = type(message) is HistoryResponse and not message.finalized_blocks
        send(peer, replace(message, finalized_blocks=(useless,)) if is_empty else message)

    liar.send = send_useless_block
    wipe_disk(cluster, host)
    wait_until(cluster, "health", 60_000, lambda: is_healthy(host))


def lose_logs(create_cluster, host_count):
    cluster = create_cluster(checkpoint_block_count=12, store_limits=StoreLimits(1 << 15, 32))
    run_to_height(cluster, 100)
    wait_until(cluster, "the solve's end", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    cluster.scheduler.run_for(5000)
    for host in cluster.hosts[:host_count]:
        host.crash(restart_delay_ms=FOREVER_MS)
        for segment in list_segments(host.disk.device):
            host.disk.device.remove(segment.name)
        cluster.votes.record_damage(host, may_go_unnoticed=False)
    for host in cluster.hosts[:host_count]:
        host.boot()
    return cluster


def test_validators_that_all_lost_their_logs_stand_at_their_last_stored_block(create_cluster):
    cluster = lose_logs(create_cluster, 4)
    # A witness's certificate would take the place of the last block's.
    for site in cluster.sites:
        site.answer_witness_request = lambda request: None
    cluster.network.connect_all()
    cluster.scheduler.run_for(3000)
    for node in (host.node for host in cluster.hosts):
        assert (node.chain.height, node.store.height, node.store.get_gap()) == (96, 96, None)
        assert node.simplex.finalized == node.chain.tip_id


def test_start_without_the_log_executes_no_block_and_catches_up(create_cluster):
    host = (cluster := lose_logs(create_cluster, 1)).hosts[0]
    assert host.node.chain.height == host.node.store.read_snapshot()[0] > 32
    cluster.network.connect_all()
    wait_until(cluster, "health", 60_000, lambda: is_healthy(host))
    assert cluster.ledger.check_history(host)
