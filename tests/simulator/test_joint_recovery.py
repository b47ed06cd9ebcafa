"""More than f validators lose their votes at once. The cluster's checkers judge every vote and receipt."""

import asyncio
import time
from contextlib import suppress
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from gridquorum.network.dialer import MAX_BACKOFF_S
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.errors import SafetyError
from gridquorum.protocol.votes import VoteKind
from gridquorum.validator.hosting.handover_exchange import HandoverExchange
from gridquorum.validator.hosting.health import HealthTracker
from gridquorum.validator.hosting.port_probe import GREETING_TIMEOUT_S, PortProbe
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.district import get_key
from tests.simulator.faults import delay_messages
from tests.simulator.handover import Replacement
from tests.simulator.losses import accept_loss, list_causes, lose_disks
from tests.simulator.scripting import FOREVER_MS, drop_messages, get_kind, heal_network, run_to_height


def check_halt(cluster):
    cluster.scheduler.run_for(2000)
    height = cluster.ledger.height
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)
    assert cluster.ledger.height == height


@pytest.mark.parametrize("seed", range(12))
def test_ledger_resumes_with_every_receipt(seed):
    random = Random(seed)
    settings = Settings(validator_count=random.choice([2, 4, 7]), term_length=random.choice([3, 16, 4096]))
    with start_cluster(settings, random) as cluster:
        committee = cluster.committee
        hosts = random.sample(cluster.hosts, random.randrange(committee.max_faulty + 1, committee.quorum))
        run_to_height(cluster, 5)
        backups = {host: host.disk.device.copy() for host in hosts[1:] if random.random() < 0.3}
        run_to_height(cluster, random.randint(15, 30))
        cluster.scheduler.run_for(random.choice([0, 3000]) + 20 * random.random())
        lose_disks(cluster, hosts, backups)
        delay_messages(cluster, 2000)
        cluster.scheduler.run_for(2000 * random.random())
        random.choice([host for host in cluster.hosts if host.node]).crash()
        cluster.scheduler.run_for(2000)
        cluster.network.is_reordering = False
        cluster.network.reset_damaged_links()
        check_progress(cluster)


def test_block_that_one_absent_validator_holds_is_waited_for(create_cluster):
    cluster = create_cluster()
    holder, *wiped, laggard = cluster.hosts
    run_to_height(cluster, 5)
    drop_messages(cluster, lambda sender, receiver, _: laggard in (sender, receiver))
    run_to_height(cluster, 20)
    holder.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, wiped)
    heal_network(cluster)
    check_halt(cluster)
    for host in wiped:
        assert list_causes(host)["all_validators_needed"].endswith(cluster.committee.cards[holder.index].name)
    holder.boot()
    check_progress(cluster)


def test_block_whose_finalization_only_the_lost_disks_had_is_kept(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    wiped = cluster.hosts[2:]
    drop_messages(
        cluster, lambda _, receiver, message: receiver not in wiped and get_kind(message) == VoteKind.FINALIZE
    )
    wait_until(
        cluster, "a lead", 5000, lambda: wiped[0].node.chain.height > cluster.hosts[0].node.chain.height
    )
    header = wiped[0].node.chain.tip.header
    lose_disks(cluster, wiped)
    heal_network(cluster)
    check_progress(cluster)
    assert all(host.node.store.read_header(header.context.height) == header for host in cluster.hosts)


def test_quorum_of_lost_disks_resumes_only_with_consent(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 20)
    cluster.scheduler.run_for(1000)
    lose_disks(cluster, wiped := cluster.hosts[1:])
    check_halt(cluster)
    for host in wiped:
        assert "loss_possible" in list_causes(host)
    accept_loss(cluster, wiped)
    check_progress(cluster)
    assert len(cluster.ledger.recoveries) == 1 and not cluster.coverage["discarded_blocks"]


@pytest.mark.parametrize(("validator_count", "lost_count"), [(4, 3), (4, 4), (7, 5)])
def test_recovery_waits_for_an_owner_who_has_not_accepted_the_loss(
    create_cluster, validator_count, lost_count
):
    cluster = create_cluster(validator_count=validator_count)
    wiped, laggards = cluster.hosts[:lost_count], cluster.hosts[lost_count:]
    holder, *consenting = wiped
    run_to_height(cluster, 5)
    drop_messages(cluster, lambda sender, receiver, _: sender in laggards or receiver in laggards)
    run_to_height(cluster, 20)
    header, intact_disk = holder.node.chain.tip.header, holder.disk.device.copy()
    lose_disks(cluster, wiped)
    heal_network(cluster)
    cluster.scheduler.run_for(2000)
    accept_loss(cluster, consenting)
    check_halt(cluster)
    for host in consenting:
        assert list_causes(host)["loss_possible"].endswith(f": {cluster.committee.cards[holder.index].name}")
    lose_disks(cluster, [holder], {holder: intact_disk})
    # `intact_disk` has every vote of `holder`.
    cluster.votes.record_restored_votes(holder)
    accept_loss(cluster)
    check_progress(cluster)
    assert all(host.node.store.read_header(header.context.height) == header for host in cluster.hosts)


@pytest.mark.parametrize("restart_count", [0, 1])
def test_restored_backup_does_not_end_the_need_for_consent(create_cluster, restart_count):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    backups = {host: host.disk.device.copy() for host in cluster.hosts[:2]}
    first, second, *wiped = cluster.hosts
    run_to_height(cluster, 20)
    header, intact_disk = wiped[1].node.chain.tip.header, wiped[1].disk.device.copy()
    lose_disks(cluster, cluster.hosts, {first: backups[first]})
    # No peer has seen the later votes of `first` and `second`, which may therefore contradict them.
    with mock.patch.object(cluster.votes, "_find_violation", return_value=None):
        check_halt(cluster)
        lose_disks(cluster, [second], backups)
        check_halt(cluster)
        lose_disks(cluster, wiped[:restart_count])
        check_halt(cluster)
        assert all("loss_possible" in list_causes(host) for host in wiped)
        lose_disks(cluster, wiped[1:], {wiped[1]: intact_disk})
        cluster.scheduler.run_for(5000)
        accept_loss(cluster)
        check_progress(cluster)
    assert all(host.node.store.read_header(header.context.height) == header for host in cluster.hosts)


@pytest.mark.parametrize("replaced_count", [1, 2, 3])
def test_voting_resumes_from_a_backup_that_predates_replacements(create_cluster, replaced_count):
    cluster = create_cluster()
    check_progress(cluster)
    backups, height = {cluster.hosts[-1]: cluster.hosts[-1].disk.device.copy()}, cluster.ledger.height
    header = cluster.ledger.headers[height - 2]
    for replaced in cluster.hosts[:replaced_count]:
        replacement = Replacement(cluster, replaced.index)
        wait_until(cluster, "the handover", 30_000, lambda replacement=replacement: replacement.is_final)
        replaced.crash(restart_delay_ms=FOREVER_MS)
        replacement.start_successor()
        check_progress(cluster)
    cards = cluster.epochs.committee.cards
    lose_disks(cluster, cluster.hosts, backups)
    check_halt(cluster)
    accept_loss(cluster)
    wait_until(cluster, "the recovery", 30_000, lambda: cluster.ledger.recoveries)
    check_progress(cluster)
    for host in cluster.hosts:
        assert (host.node.committee.epoch, host.node.committee.cards) == (replaced_count + 1, cards)
        assert host.node.store.read_header(height - 2) == header
    # A validator with an empty disk follows the recovery too.
    lose_disks(cluster, cluster.hosts[:1])
    check_progress(cluster)


def test_consent_is_void_once_a_later_block_turns_up(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    backups = {host: host.disk.device.copy() for host in cluster.hosts}
    run_to_height(cluster, 20)
    holder, *restored = cluster.hosts
    holder.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, restored, backups)
    cluster.scheduler.run_for(2000)
    for host in restored:
        host.accept_height(host.node.loss_recovery.surviving_context.height)
    holder.boot()
    check_halt(cluster)
    assert all("have not accepted" in list_causes(host)["loss_possible"] for host in restored)


def test_validator_that_returns_with_discarded_blocks_stops(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 20)
    late_disk = (host := cluster.hosts[0]).disk.device.copy()
    lose_disks(cluster, cluster.hosts)
    accept_loss(cluster)
    wait_until(cluster, "the recovery", 30_000, lambda: cluster.ledger.recoveries)
    check_progress(cluster)
    lose_disks(cluster, [host], {host: late_disk})
    with (
        mock.patch.object(cluster, "check_step"),
        pytest.raises(SafetyError, match="recovered from height 0"),
    ):
        cluster.scheduler.run_for(5000)


def test_validator_votes_again_after_each_of_many_lost_disks(create_cluster):
    cluster = create_cluster()
    check_progress(cluster)
    host = cluster.hosts[3]
    for _ in range(14):
        lose_disks(cluster, [host])
        wait_until(cluster, "the rejoin", 30_000, lambda: host.node and host.node.simplex.is_voting)


def test_peer_that_has_yet_to_execute_its_blocks_is_waited_for(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 10)
    slow, *wiped = cluster.hosts
    lose_disks(cluster, wiped)
    with mock.patch.object(slow.node.catch_up, "_finish_deferred_replay"):
        slow.node.chain.is_replay_deferred = True
        cluster.scheduler.run_for(2000)
        accept_loss(cluster, wiped)
        check_halt(cluster)
    slow.node.chain.is_replay_deferred = False
    check_progress(cluster)


def test_validator_with_the_only_and_damaged_copy_of_a_block_says_so(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 20)
    holder, *wiped = cluster.hosts
    marker = encode(holder.node.store.read_header(12))
    holder.crash(loses_power=False, restart_delay_ms=100)
    for name, file in holder.disk.device.files.items():
        if (offset := file.content.find(marker)) >= 0:
            holder.disk.device.flip_bit(name, offset)
    cluster.votes.record_damage(holder, may_go_unnoticed=False)
    lose_disks(cluster, wiped)
    check_halt(cluster)
    assert "block_lost" in list_causes(holder)


def test_validators_without_votes_are_no_quorum_that_knows_the_handovers(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 10)
    intact, down, *wiped = cluster.hosts
    exchange = HandoverExchange(intact.node, intact.node.chain.epochs, intact.key, lambda: None)
    assert exchange.authorize(exchange._shared_key.public_key) is None
    down.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, wiped)
    check_halt(cluster)
    assert exchange.authorize(exchange._shared_key.public_key) is not None


def test_starting_validator_accepts_handovers_although_a_quorum_is_connected(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node, key = cluster.hosts[0].node, cluster.hosts[0].key
    exchange = HandoverExchange(node, node.chain.epochs, key, lambda: None)
    PortProbe(node, key, HealthTracker(node))
    assert exchange.authorize(exchange._shared_key.public_key) is not None


def test_handovers_are_resent_within_the_greeting_timeout_while_a_connection_hangs(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    exchange = HandoverExchange(node, node.chain.epochs, get_key("tls", 0), lambda: None)
    # The committee must differ from the founders.
    node.genesis = replace(node.genesis, validators=node.genesis.validators[::-1])
    node.disconnect_peer(3)

    async def check_resend():
        attempts = asyncio.Queue()

        async def block_exchange(card, key, frames):
            attempts.put_nowait((card, frames))
            await asyncio.Event().wait()

        with mock.patch.multiple(exchange, _exchange=block_exchange, _read_frames=lambda: [b"proof"]):
            task = asyncio.create_task(exchange.run())
            assert await asyncio.wait_for(attempts.get(), 10) == (node.committee.cards[3], [b"proof"])
            await asyncio.sleep(GREETING_TIMEOUT_S * 0.75)
            assert not attempts.empty()
            task.cancel()

    asyncio.run(check_resend())


def test_proved_handover_restarts_the_greeting_timeout(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    probe = PortProbe(node, cluster.hosts[0].key, HealthTracker(node))
    node.peers.by_index[3].status = None

    async def check_timeout():
        task = asyncio.create_task(probe._wait_for_greetings())
        await asyncio.sleep(GREETING_TIMEOUT_S / 4)
        start_s = time.monotonic()
        probe.restart_greeting_timeout()
        await task
        assert time.monotonic() - start_s >= GREETING_TIMEOUT_S

    asyncio.run(check_timeout())


@pytest.mark.parametrize("voting_count", [0, 2])
def test_starting_quorum_waits_for_successors_although_every_seat_has_greeted(create_cluster, voting_count):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    starting = cluster.hosts[voting_count:]
    probes = [PortProbe(host.node, host.key, HealthTracker(host.node)) for host in starting]
    cluster.scheduler.run_for(1000)
    with pytest.raises(TimeoutError):
        asyncio.run(asyncio.wait_for(probes[0]._wait_for_greetings(), GREETING_TIMEOUT_S / 2))


def test_blocked_event_loop_does_not_count_towards_the_greeting_timeout(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    probe = PortProbe(node, cluster.hosts[0].key, HealthTracker(node))
    node.peers.by_index[3].status = None

    async def check_timeout():
        task = asyncio.create_task(probe._wait_for_greetings())
        asyncio.get_running_loop().call_soon(time.sleep, GREETING_TIMEOUT_S)
        await asyncio.sleep(GREETING_TIMEOUT_S + MAX_BACKOFF_S)
        assert not task.done()

    asyncio.run(check_timeout())


@pytest.mark.parametrize("seed", range(4))
def test_declared_restores_wait_for_the_validator_with_later_blocks(seed):
    random = Random(seed)
    with start_cluster(Settings(validator_count=4, term_length=random.choice([3, 4096])), random) as cluster:
        intact, *restored = random.sample(cluster.hosts, 4)
        backups = {}
        for host in restored:
            run_to_height(cluster, cluster.ledger.height + random.randint(0, 4))
            backups[host] = host.disk.device.copy()
        run_to_height(cluster, 20)
        header = intact.node.chain.tip.header
        drop_messages(cluster, lambda sender, receiver, _: intact in (sender, receiver))
        lose_disks(cluster, restored, backups)
        for host in restored:
            host.boot()
            # As `ValidatorService` does after a declared restore.
            host.node.recovery.set_voting_floor(None)
        accept_loss(cluster, restored)
        check_halt(cluster)
        heal_network(cluster)
        check_progress(cluster)
        assert all(host.node.store.read_header(header.context.height) == header for host in cluster.hosts)


def test_quorum_from_backups_does_not_vote_before_a_slow_peer_connects(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    intact, *restored = cluster.hosts
    backups = {host: host.disk.device.copy() for host in restored}
    run_to_height(cluster, 20)
    drop_messages(cluster, lambda sender, receiver, _: intact in (sender, receiver))
    lose_disks(cluster, restored, backups)
    for host in restored:
        host.boot()
    probes = [PortProbe(host.node, host.key, HealthTracker(host.node)) for host in restored]
    cluster.scheduler.run_for(1000)

    async def run_probes():
        with suppress(TimeoutError):
            async with asyncio.timeout(3 * GREETING_TIMEOUT_S):
                await asyncio.gather(*(probe.run() for probe in probes))

    with mock.patch.object(PortProbe, "_try_connect", return_value=False):
        asyncio.run(run_probes())
    assert not all(host.node.simplex.is_voting for host in restored)


def test_first_vote_waits_for_a_peer_that_runs_but_has_not_dialled_yet(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 2)
    node = cluster.hosts[0].node
    peer, probe = node.peers.by_index[3], PortProbe(node, cluster.hosts[0].key, HealthTracker(node))
    status, peer.status = peer.status, None

    async def check():
        task = asyncio.create_task(probe.run())
        await asyncio.sleep(MAX_BACKOFF_S)
        assert not node.simplex.is_voting
        peer.status = status
        await asyncio.sleep(0.2)
        assert node.simplex.is_voting
        task.cancel()

    with mock.patch.object(probe, "_try_connect", return_value=False):
        asyncio.run(check())


def test_one_lost_disk_is_no_possible_loss_after_the_others_have_rejoined(create_cluster):
    """The others' voting floors are then above the view in which an empty disk begins."""
    cluster = create_cluster()
    check_progress(cluster)
    for host in cluster.hosts[:3]:
        lose_disks(cluster, [host])
        wait_until(cluster, "the rejoin", 30_000, lambda host=host: host.node and host.node.simplex.is_voting)
        check_progress(cluster)
    lose_disks(cluster, [last := cluster.hosts[3]])
    codes = set()

    def record_codes():
        codes.update(list_causes(last) if last.node else ())
        return last.node and last.node.simplex.is_voting

    wait_until(cluster, "the rejoin", 30_000, record_codes)
    assert "rejoining" in codes
    assert codes.isdisjoint({"loss_possible", "all_validators_needed"})


@pytest.mark.parametrize(("validator_count", "down_count"), [(4, 1), (7, 2), (7, 1)])
def test_validators_report_a_halt_if_fewer_than_a_quorum_can_vote(
    create_cluster, validator_count, down_count
):
    cluster = create_cluster(validator_count=validator_count)
    check_progress(cluster)
    lost_count = cluster.committee.max_faulty + 1
    down, running = cluster.hosts[:down_count], cluster.hosts[down_count:]
    for host in down:
        host.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, cluster.hosts[down_count:lost_count])
    cluster.scheduler.run_for(5000)
    trackers = [HealthTracker(host.node) for host in running]
    for tracker in trackers:
        tracker.track_progress()
    cluster.scheduler.run_for(11_000)
    for tracker in trackers:
        causes = {problem.code: problem.cause for problem in tracker.list_problems(1 << 40)}
        assert "halted" in causes
        assert causes["no_quorum"].endswith(
            ", ".join(cluster.committee.cards[host.index].name for host in down)
        )
    for host in down:
        host.boot()
    check_progress(cluster)
    assert not any({"halted", "no_quorum"} & list_causes(host).keys() for host in cluster.hosts)


def test_signature_of_a_recovery_is_never_taken_for_a_vote(create_cluster):
    """The heartbeat resends the latest votes in the tally, although no log has this one."""
    cluster = create_cluster()
    run_to_height(cluster, 5)
    lose_disks(cluster, cluster.hosts[1:])
    accept_loss(cluster)
    assert cluster.scheduler.run_until(lambda: cluster.ledger.recoveries, 30_000, poll_interval_ms=0.2)
    view = cluster.ledger.recoveries[0].context.view
    for host in cluster.hosts:
        assert all(
            vote.statement.view != view for vote in host.node.simplex.tally.get_latest_votes(host.index)
        )
