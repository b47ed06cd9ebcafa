"""Recovery while one solve follows another without a pause, and with the blocks of a real district."""

from functools import partial

import pytest
from msgspec.structs import replace

from gridquorum.market.solve import triggers
from gridquorum.simulation.launcher.injector import is_caught_up, is_voting_at_tip
from gridquorum.storage import snapshots
from gridquorum.storage.store import StoreLimits
from gridquorum.validator import chain
from gridquorum.validator.catch_up import sync, sync_server
from gridquorum.validator.hosting.maintenance import GRACE_TICK_COUNT, JobPacer
from gridquorum.validator.messages import (
    BlockProposal,
    HistoryRequest,
    HistoryResponse,
    SyncResponse,
    WitnessProof,
)
from tests.simulator.checkers.progress import wait_until
from tests.simulator.district import get_key
from tests.simulator.scripting import FOREVER_MS, drop_messages, heal_network, record_messages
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


def test_solve_that_a_halt_keeps_open_delays_no_job(create_cluster):
    """Restored segments are adopted between jobs, and a recovery must not miss them."""
    cluster = create_cluster(checkpoint_block_count=10_000, min_round_count=200)
    run_blocks(cluster, 5)
    node = cluster.hosts[0].node
    pacer = JobPacer(node, lambda: True)
    for host in cluster.hosts[2:]:
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    wait_until(cluster, "a step", 10_000, pacer.try_take_step)
    assert node.dissemination.collection is not None
    assert all(pacer.try_take_step() for _ in range(10_000))


def start_laggard(cluster, lag_block_count):
    host = cluster.hosts[3]
    run_blocks(cluster, 5)
    host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    run_blocks(cluster, lag_block_count)
    host.boot()
    cluster.network.connect_all()
    return host


def get_lag(cluster, host):
    return cluster.ledger.height - host.node.chain.height


@pytest.mark.parametrize(
    ("block_bytes", "delay_round_count"), [(350_000, 4), (350_000, 16), (1 << 20, 2), (1 << 20, 5)]
)
def test_lag_shrinks_although_an_answer_takes_several_rounds(
    create_cluster, monkeypatch, block_bytes, delay_round_count
):
    """A round of 400 sites has 350 kB, and a larger district's fills a page."""
    monkeypatch.setattr(sync_server, "BLOCK_OVERHEAD_BYTES", block_bytes)
    cluster = create_cluster(checkpoint_block_count=10_000, min_round_count=200)
    host = start_laggard(cluster, 60)
    delay_ms = delay_round_count * cluster.scheduler.now_ms / cluster.ledger.height
    cluster.network.conditions.append(lambda _, __, message: delay_ms * (type(message) is SyncResponse))
    wait_until(cluster, "a small lag", 20_000, lambda: get_lag(cluster, host) <= 2 * delay_round_count)


def test_serving_pages_reads_no_snapshot_that_is_too_old(create_cluster, monkeypatch):
    cluster = create_cluster(checkpoint_block_count=16, min_round_count=100)
    wait_until(cluster, "a snapshot", 60_000, cluster.hosts[0].node.store.read_snapshot)
    host = start_laggard(cluster, 40)
    monkeypatch.setattr(snapshots, "read_compressed_state", lambda *_: pytest.fail("a snapshot was read"))
    wait_until(cluster, "the tip", 5000, lambda: get_lag(cluster, host) <= 2)


@pytest.mark.parametrize(("cost_factor", "has_gap"), [(0.1, True), (1000, False)])
def test_snapshot_is_sent_if_it_is_cheaper_than_the_blocks(create_cluster, monkeypatch, cost_factor, has_gap):
    monkeypatch.setattr(sync_server, "SNAPSHOT_COST_FACTOR", cost_factor)
    cluster = create_cluster(checkpoint_block_count=80, min_round_count=100)
    drop_messages(cluster, lambda _, __, message: type(message) is HistoryResponse)
    run_blocks(cluster, 55)
    host = start_laggard(cluster, 60)
    wait_until(cluster, "the tip", 5000, lambda: get_lag(cluster, host) <= 2)
    assert bool(host.node.store.get_gap()) == has_gap


def test_laggard_admits_no_agent_or_meter_until_it_is_near_the_tip(create_cluster):
    cluster = create_cluster(min_round_count=200)
    host = cluster.hosts[3]
    run_blocks(cluster, 5)
    drop_messages(cluster, lambda _, to, item: to is host and type(item) in (BlockProposal, SyncResponse))
    run_blocks(cluster, 30)
    keys = [get_key(role, 0).public_key for role in ("site", "meter", "owner")]
    assert list(map(host.node.may_admit, keys)) == [False, False, True]
    heal_network(cluster)
    wait_until(cluster, "admission", 5000, lambda: all(map(host.node.may_admit, keys)))


def test_state_beyond_the_limit_for_its_site_count_is_fetched(create_cluster, monkeypatch):
    """A backlog of readings enlarges the state without a bound that the sites set."""
    monkeypatch.setattr(sync, "compute_max_peer_frame_bytes", lambda site_count: 10_000)
    cluster = create_cluster(checkpoint_block_count=16, min_round_count=ROUND_COUNT)
    host = start_laggard(cluster, 80)
    assert len(cluster.hosts[0].node.store.read_snapshot()[1]) > 20_000
    wait_until(cluster, "a snapshot", 5000, host.node.store.get_gap)


@pytest.mark.parametrize(("validator_count", "survivor_count"), [(4, 1), (7, 1), (7, 2)])
def test_large_state_is_fetched_from_the_survivors_of_a_lost_quorum(
    create_cluster, monkeypatch, validator_count, survivor_count
):
    monkeypatch.setattr(sync, "compute_max_peer_frame_bytes", lambda site_count: 10_000)
    monkeypatch.setattr(sync_server, "SNAPSHOT_COST_FACTOR", 0.1)
    cluster = create_cluster(
        validator_count=validator_count, checkpoint_block_count=16, min_round_count=ROUND_COUNT
    )
    run_blocks(cluster, 80)
    height, wiped_hosts = cluster.hosts[0].node.chain.height, cluster.hosts[survivor_count:]
    for host in wiped_hosts:
        host.crash(restart_delay_ms=FOREVER_MS)
    drop_messages(cluster, lambda _, __, message: type(message) is SyncResponse)
    for host in wiped_hosts:
        wipe_disk(cluster, host)
        host.node.limits.max_block_bytes = 1000
    peers = [host.node.peers.by_index[0] for host in wiped_hosts]
    wait_until(cluster, "the survivor's greeting", 10_000, lambda: all(peer.status for peer in peers))
    heal_network(cluster)
    wait_until(
        cluster, "the tip", 20_000, lambda: all(host.node.chain.height >= height for host in wiped_hosts)
    )


def test_claim_without_a_proof_raises_no_response_limit(create_cluster):
    cluster = create_cluster(min_round_count=ROUND_COUNT)
    run_blocks(cluster, 5)
    node = cluster.hosts[0].node
    max_bytes, status = node.catch_up.get_max_response_bytes(), node.peers.by_index[1].status
    node.receive_from_peer(1, replace(status, height=10_000, proof_height=10_000, snapshot_mib=4000))
    assert node.catch_up.get_max_response_bytes() == max_bytes


@pytest.mark.parametrize("honest_count", [0, 1])
def test_false_claim_with_a_proof_raises_no_response_limit_after_a_partition(create_cluster, honest_count):
    """The dishonest peer reconnects first. The laggard has old statuses of those that are still cut off."""
    cluster = create_cluster(validator_count=7, min_round_count=ROUND_COUNT)
    run_blocks(cluster, 5)
    node, ahead = cluster.hosts[0].node, cluster.hosts[1].node
    drop_messages(cluster, lambda sender, receiver, _: cluster.hosts[0] in (sender, receiver))
    run_blocks(cluster, 40)
    for peer in range(2 + 3 * honest_count, 7):
        node.disconnect_peer(peer)
    node.receive_from_peer(1, WitnessProof(ahead.store.read_proof(ahead.store.height)))
    for peer, snapshot_mib in enumerate((4000, 1)[: 1 + honest_count], 1):
        status = replace(node.peers.by_index[peer].status, height=ahead.chain.height)
        node.receive_from_peer(peer, replace(status, snapshot_mib=snapshot_mib))
    assert node.catch_up.get_max_response_bytes() < 1 << 30


@pytest.mark.parametrize(("delay_ms", "delay_factor"), [(200.0, 1.0), (100.0, 1.5)])
def test_peer_whose_pages_lose_ground_does_not_stay_the_source(
    create_cluster, monkeypatch, delay_ms, delay_factor
):
    monkeypatch.setattr(sync_server, "BLOCK_OVERHEAD_BYTES", 350_000)
    cluster = create_cluster(checkpoint_block_count=10_000, min_round_count=200)
    host, sources = start_laggard(cluster, 60), []

    def send_slowly(sender, send, peer, message):
        if type(message) is not SyncResponse or sender is not (sources or [sender])[0]:
            return send(peer, message)
        sources.append(sender)
        page = replace(message, finalized_blocks=message.finalized_blocks[:3])
        return cluster.scheduler.call_later(delay_ms * delay_factor ** len(sources), send, peer, page)

    for other in cluster.hosts[:3]:
        other.send = partial(send_slowly, other, other.send)
    wait_until(cluster, "the tip", 3000, lambda: get_lag(cluster, host) <= 2)
