"""Catching up from peers that lie, stall or hide certificates."""

from contextlib import suppress
from random import Random

import msgspec
import pytest
import zstandard
from msgspec.structs import replace

from gridquorum.protocol.errors import DecodeError, SafetyError, VerificationError
from gridquorum.protocol.votes import VoteKind
from gridquorum.storage.offload import move_segments
from gridquorum.storage.store import StoreLimits
from gridquorum.validator.catch_up import sync
from gridquorum.validator.messages import BlockProposal, HistoryResponse, SyncRequest, SyncResponse
from tests.simulator.adversaries.certificate_hider import CertificateHider
from tests.simulator.adversaries.lying_peer import LyingPeer
from tests.simulator.adversaries.mutator import mutate_value
from tests.simulator.adversaries.silent import Silent
from tests.simulator.adversaries.trickling_peer import TricklingPeer
from tests.simulator.checkers.progress import SOLVE_TIMEOUT_MS, check_progress, wait_until
from tests.simulator.scripting import (
    FOREVER_MS,
    drop_messages,
    get_kind,
    heal_network,
    run_to_height,
    wait_for_votes,
)
from tests.storage.simulated_disk import SimulatedDisk


@pytest.mark.parametrize("checkpoint_block_count", [8, 256], ids=["snapshot", "blocks"])
@pytest.mark.parametrize("adversary", [LyingPeer, TricklingPeer])
def test_sync_peer_that_lies_or_stalls_delays_catching_up_by_seconds(
    create_cluster, adversary, checkpoint_block_count
):
    cluster = create_cluster(adversaries={3: [adversary]}, checkpoint_block_count=checkpoint_block_count)
    host = cluster.hosts[2]
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 60)
    # The adversary is this validator's successor, so it is asked first.
    host.boot()
    cluster.network.connect_all()
    store = host.node.store
    wait_until(cluster, "the history", 5000, lambda: store.height >= 60 and not store.get_gap())
    assert cluster.ledger.check_history(host)
    assert bool(cluster.coverage["install_snapshot_calls"]) == (checkpoint_block_count == 8)


def test_trickling_peer_does_not_stay_the_source_after_requests_to_the_others_were_lost(create_cluster):
    cluster = create_cluster(adversaries={3: [TricklingPeer]})
    host = cluster.hosts[2]
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 60)
    drop_messages(cluster, lambda _, receiver, message: receiver.is_honest and type(message) is SyncRequest)
    host.boot()
    cluster.network.connect_all()
    cluster.scheduler.run_for(2500)
    heal_network(cluster)
    wait_until(cluster, "height 60", 5000, lambda: host.node.chain.height >= 60)


def test_snapshot_with_any_field_altered_is_refused(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8)
    laggard = cluster.hosts[3]
    drop_messages(cluster, lambda _, receiver, __: receiver is laggard)
    run_to_height(cluster, 35)
    wait_until(cluster, "a snapshot", 5000, cluster.hosts[0].node.store.read_snapshot)
    height, state_bytes = cluster.hosts[0].node.store.read_snapshot()
    finalized = cluster.hosts[0].node.store.read_block(height)
    fields, header = msgspec.msgpack.decode(state_bytes), finalized.block.header

    def receive_snapshot(block, data, compress=zstandard.compress):
        laggard.node.catch_up._asked_peers.add(0)
        laggard.node.receive_from_peer(0, SyncResponse((block,), compress(data), (), ()))

    forgeries = [
        (
            replace(finalized, block=replace(finalized.block, header=replace(header, state_root=bytes(32)))),
            state_bytes,
        ),
        (replace(finalized, documents=((b"invented",),)), state_bytes),
        (replace(finalized, certificate=None), state_bytes),
    ]
    for index, value in enumerate(fields):
        while (altered := mutate_value(value, cluster.random)) == value:
            pass
        forgeries.append(
            (finalized, msgspec.msgpack.encode([*fields[:index], altered, *fields[index + 1 :]]))
        )
    for forgery in forgeries:
        with pytest.raises(VerificationError):
            receive_snapshot(*forgery)
    with pytest.raises(DecodeError, match="`max_size`"):
        receive_snapshot(finalized, bytes(laggard.node.catch_up.get_max_response_bytes() + 1))
    with pytest.raises(DecodeError, match="cannot be decompressed"):
        receive_snapshot(finalized, state_bytes, lambda data: zstandard.compress(data)[:-9])
    assert laggard.node.store.height == 0
    receive_snapshot(finalized, state_bytes)
    assert laggard.node.chain.tip.header == header


@pytest.mark.parametrize("kind", VoteKind)
def test_certificate_that_only_one_validator_saw(create_cluster, kind):
    """The fourth validator is silent, so the other three have to agree on how view 1 ended."""
    silent_index = 0 if kind == VoteKind.NULLIFY else 3
    cluster = create_cluster(adversaries={silent_index: [Silent]})
    witness = cluster.hosts[1]
    drop_messages(
        cluster,
        lambda _, receiver, message: receiver is not witness and get_kind(message) in (kind, SyncResponse),
    )
    wait_for_votes(cluster, cluster.honest_hosts, kind, view=1)
    cluster.scheduler.run_for(2000)
    heal_network(cluster)
    check_progress(cluster)
    assert (cluster.ledger.headers[1].context.view == 1) == (kind != VoteKind.NULLIFY)


def test_leader_that_completes_certificates_at_one_validator_cannot_stop_solves(create_cluster):
    cluster = create_cluster(adversaries={0: [CertificateHider]})
    check_progress(cluster)
    assert cluster.coverage["failed_solves"] == 0


def test_nullification_missed_before_a_later_one_is_fetched(create_cluster):
    """Validator 2 enters term 2 without the nullification of term 0, and its vote is needed."""
    cluster = create_cluster()
    laggard = cluster.hosts[2]

    def is_dropped(_, receiver, message):
        is_first_term = get_kind(message) == VoteKind.NULLIFY and message.statement.view == 1
        return type(message) in (BlockProposal, SyncRequest, SyncResponse) or (
            receiver is laggard and is_first_term
        )

    drop_messages(cluster, is_dropped)
    wait_until(cluster, "term 2", 5000, lambda: laggard.node.simplex.term == 2)
    assert list(laggard.node.simplex.nullifications) == [1]
    cluster.hosts[0].crash(restart_delay_ms=FOREVER_MS)
    cluster.network.conditions.clear()
    wait_until(cluster, "a block", 5000, lambda: laggard.node.chain.height > 0)


def test_old_snapshot_between_blocks_of_a_later_epoch_does_not_roll_back_the_tip(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8)
    laggard, source = cluster.hosts[3], cluster.hosts[0].node.store
    laggard.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 20)
    wait_until(cluster, "a snapshot", 5000, source.read_snapshot)
    old_height, old_state_bytes = source.read_snapshot()
    old = source.read_block(old_height)
    run_to_height(cluster, old_height + 40)
    wait_until(cluster, "a later snapshot", 5000, lambda: source.read_snapshot()[0] > old_height + 1)
    drop_messages(cluster, lambda _, __, message: type(message) is HistoryResponse)
    laggard.boot()
    wait_until(cluster, "catching up", 5000, lambda: laggard.node.chain.height > old_height + 1)
    height, header = laggard.node.chain.height, old.block.header
    later_header = replace(header, context=replace(header.context, epoch=1, height=10**6))
    invented = replace(old, block=replace(old.block, header=later_header))

    laggard.node.catch_up._asked_peers.add(0)
    with suppress(VerificationError):
        laggard.node.receive_from_peer(
            0, SyncResponse((invented, old, invented), zstandard.compress(old_state_bytes), (), ())
        )

    assert laggard.node.chain.height == height


@pytest.mark.parametrize("has_link", [True, False], ids=["before the jump", "in the backfill"])
def test_fork_below_a_snapshot_stops_the_validator(create_cluster, monkeypatch, has_link):
    cluster = create_cluster(checkpoint_block_count=8)
    laggard = cluster.hosts[3]
    run_to_height(cluster, 5)
    laggard.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 40)
    laggard.boot()
    store, height = laggard.node.store, laggard.node.chain.height
    # Its store has another block at its last height.
    other, read_header = replace(store.read_header(height), state_root=bytes(32)), store.read_header
    monkeypatch.setattr(store, "read_header", lambda item: other if item == height else read_header(item))
    if not has_link:
        receive = laggard.node.catch_up.receive
        laggard.node.catch_up.receive = lambda peer, response: receive(peer, replace(response, link=None))
    with pytest.raises(SafetyError, match=f"heights {height} and {height + 1} are on two sides of a fork"):
        cluster.network.connect_all()
        cluster.scheduler.run_for(30_000)
    assert (laggard.node.chain.height == height) == has_link


def test_validator_that_takes_a_snapshot_below_its_own_log_completes_a_quorum(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8, store_limits=StoreLimits(1 << 15, 8))
    run_to_height(cluster, 30)
    wait_until(cluster, "the solve's end", SOLVE_TIMEOUT_MS, lambda: cluster.is_idle)
    cluster.scheduler.run_for(2000)
    store, disk = cluster.hosts[0].node.store, cluster.hosts[0].disk.device
    wait_until(cluster, "a block above the snapshot", 10_000, lambda: store.read_snapshot()[0] < store.height)
    assert move_segments(disk, SimulatedDisk(Random(0)), cluster.genesis.fingerprint, 10)
    for host in cluster.hosts:
        host.crash(loses_power=False, restart_delay_ms=FOREVER_MS)
    for name in [name for name in disk.files if "snapshot-" in name]:
        disk.flip_bit(name)
    for host in cluster.hosts[:3]:
        host.boot()
    cluster.network.connect_all()
    height = cluster.ledger.height
    cluster.start_next_interval()
    wait_until(cluster, "a block", 10_000, lambda: cluster.ledger.height > height)


def start_slow_transfers(cluster, get_duration_ms, size_bytes):
    """Let a laggard fetch its first snapshot, of `size_bytes`. Return the laggard and the transfers."""
    host, scheduler, transfers = cluster.hosts[3], cluster.scheduler, []
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 40)

    def delay_snapshot(sender, _, message):
        if type(message) is not SyncResponse or not message.snapshot or host.node.chain.height:
            return 0.0
        transfers.append((sender.index, scheduler.now_ms, get_duration_ms(len(transfers))))
        return transfers[-1][2]

    def get_partial_bytes(peer):
        shares = [(scheduler.now_ms - start_ms) / ms for index, start_ms, ms in transfers if index == peer]
        return int(size_bytes * shares[0]) if shares and shares[0] < 1 else 0

    cluster.network.conditions.append(delay_snapshot)
    host.boot()
    host.node.catch_up.get_partial_bytes = get_partial_bytes
    cluster.network.connect_all()
    return host, transfers


def test_snapshot_on_a_slow_link_is_sent_once(create_cluster, monkeypatch):
    """That of 40,000 sites, at 33 Mbit/s."""
    cluster = create_cluster(checkpoint_block_count=8)
    monkeypatch.setattr(sync, "AWAITED_BYTES_PER_SITE", sync.AWAITED_BYTES_PER_SITE * 40_000 // 3)
    host, transfers = start_slow_transfers(cluster, lambda _: 30_000.0, 124_000_000)
    wait_until(cluster, "the snapshot", 120_000, lambda: host.node.chain.height)
    assert len(transfers) == 1


@pytest.mark.parametrize("bytes_per_ms", [100, 500, 5000])
def test_peer_that_sends_an_endless_snapshot_delays_catching_up_by_seconds(create_cluster, bytes_per_ms):
    cluster = create_cluster(checkpoint_block_count=8)
    host, _ = start_slow_transfers(cluster, lambda count: 1.0 if count else 1e6, bytes_per_ms * 10**6)
    wait_until(cluster, "the snapshot", 6000, lambda: host.node.chain.height)
