"""Fetching a history that is larger than the peers' budgets, or that they hold only in part."""

from random import Random

from gridquorum.protocol.client_messages import Query, Read, ReadResult
from gridquorum.storage.offload import move_segments
from gridquorum.storage.store import StoreLimits
from gridquorum.validator.catch_up import serving
from gridquorum.validator.catch_up.backfill import HISTORY_TIMEOUT_MS
from gridquorum.validator.reads import answer_read
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, wait_until
from tests.simulator.district import get_key
from tests.simulator.handover import Replacement
from tests.simulator.scripting import FOREVER_MS, run_to_height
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
