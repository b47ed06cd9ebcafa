"""Recovery while one solve follows another without a pause, and with the blocks of a real district."""

import pytest

from gridquorum.market.solve import triggers
from gridquorum.simulation.launcher.injector import is_caught_up, is_voting_at_tip
from gridquorum.storage.store import StoreLimits
from gridquorum.validator import chain
from gridquorum.validator.hosting.maintenance import GRACE_TICK_COUNT, JobPacer
from gridquorum.validator.messages import HistoryRequest, HistoryResponse
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import FOREVER_MS, record_messages
from tests.simulator.test_backfill import wipe_disk

ROUND_COUNT = 30


@pytest.fixture(autouse=True)
def keep_solve_due(monkeypatch):
    monkeypatch.setattr(triggers, "_get_request_time_ms", lambda state, time_ms, boundary_ms: time_ms)


def run_blocks(cluster, count):
    height = cluster.ledger.height + count
    wait_until(cluster, f"height {height}", 120_000, lambda: cluster.ledger.height >= height)


def test_replay_is_bounded_and_checks_no_signature(create_cluster, monkeypatch):
    cluster = create_cluster(checkpoint_block_count=16, min_round_count=ROUND_COUNT)
    host, reexecute_block, checks = cluster.hosts[3], chain.reexecute_block, []

    def record_execution(state, block, check):
        checks.append(check)
        return reexecute_block(state, block, check)

    monkeypatch.setattr(chain, "reexecute_block", record_execution)
    replay_counts = []
    for block_count in (110, 120, 130):
        run_blocks(cluster, block_count)
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
        checks.clear()
        host.boot()
        replay_counts.append(len(checks))
        assert host.node.chain._signatures.check_signatures not in checks
    assert 0 < max(replay_counts) <= 16 + 2 * ROUND_COUNT


def test_wiped_validator_gets_its_history_in_a_small_share_of_the_time(create_cluster):
    cluster = create_cluster(
        checkpoint_block_count=16, min_round_count=200, store_limits=StoreLimits(1 << 15, 64)
    )
    run_blocks(cluster, 220)
    delay_ms, host = 100.0, cluster.hosts[3]
    cluster.network.conditions.append(lambda _, __, message: delay_ms * (type(message) is HistoryResponse))
    wipe_disk(cluster, host)
    wait_until(cluster, "a snapshot", 5000, host.node.store.get_gap)
    transmissions, gap = record_messages(cluster), host.node.store.get_gap()
    cluster.scheduler.run_for(3000)
    request_count = sum(type(message) is HistoryRequest for _, _, message in transmissions)
    assert not cluster.is_idle
    assert 2 <= request_count <= 1 + 0.1 * 3000 / delay_ms
    assert 0 < len(host.node.store.get_gap()) < len(gap)
    assert not is_caught_up(host.node.get_status(), 0) and is_voting_at_tip(host.node.get_status(), 0)
    wait_until(cluster, "the history", 10_000, lambda: is_caught_up(host.node.get_status(), 0))
    assert cluster.ledger.check_history(host)


def test_sealing_waits_for_one_solve_and_then_outpaces_the_ledger(create_cluster):
    cluster = create_cluster(checkpoint_block_count=10_000, min_round_count=200)
    run_blocks(cluster, 5)
    node = cluster.hosts[0].node
    pacer = JobPacer(node, lambda: True)

    def count_steps():
        while node.dissemination.collection is None:
            run_blocks(cluster, 1)
        return len(list(iter(pacer.try_take_step, False)))

    run_blocks(cluster, 180)
    assert count_steps() == 0
    run_blocks(cluster, GRACE_TICK_COUNT - 180)
    count_steps()
    run_blocks(cluster, 50)
    assert 2 * 50 < count_steps() < 4 * 50
