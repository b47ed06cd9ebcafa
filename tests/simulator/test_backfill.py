"""Fetching a history that is larger than the peers' budgets."""

from gridquorum.validator.catch_up import serving
from gridquorum.validator.catch_up.backfill import HISTORY_TIMEOUT_MS
from tests.simulator.checkers.progress import wait_until
from tests.simulator.scripting import FOREVER_MS, run_to_height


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
