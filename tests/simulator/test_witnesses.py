"""Validators start from rolled-back or intact disks, beside honest, silent and hostile witnesses."""

from contextlib import nullcontext
from random import Random
from unittest import mock

import pytest
from msgspec.structs import replace

from gridquorum.protocol.client_messages import WitnessAnswer
from gridquorum.protocol.errors import VerificationError
from gridquorum.protocol.keys import is_signature_valid
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Certificate, Statement, Vote, VoteKind
from gridquorum.storage.offload import restore_segments
from gridquorum.storage.store import StoreLimits
from gridquorum.validator.messages import BlockProposal, HistoryResponse, SyncResponse
from gridquorum.validator.voting.witnesses import WITNESS_TIMEOUT_MS
from tests.simulator.checkers import CheckError
from tests.simulator.checkers.progress import check_progress, wait_until
from tests.simulator.cluster import Settings, start_cluster
from tests.simulator.district import get_key
from tests.simulator.handover import Replacement
from tests.simulator.losses import accept_loss, list_causes, lose_disks
from tests.simulator.scripting import FOREVER_MS, drop_messages, get_kind, heal_network, run_to_height
from tests.simulator.sites import Site
from tests.simulator.witnesses import RESUME_TIMEOUT_MS, run_witness_seed

HALTING_CODES = {"loss_possible", "all_validators_needed", "rejoining", "awaiting_witnesses"}


def silence_witnesses(sites):
    for site in sites:
        site.answer_witness_request = lambda request: None


def roll_back(cluster, restored):
    """Cut the other hosts off, and return a header that the backups lack."""
    run_to_height(cluster, 5)
    backups = {host: host.disk.device.copy() for host in restored}
    run_to_height(cluster, 20)
    wait_until(
        cluster, "proofs", 5000, lambda: all(site.witness.highest_height > 15 for site in cluster.sites)
    )
    drop_messages(cluster, lambda sender, receiver, _: (sender in restored) != (receiver in restored))
    lose_disks(cluster, restored, backups)
    return cluster.ledger.headers[15]


def restart_quorum(cluster):
    run_to_height(cluster, cluster.random.randint(5, 20))
    for host in cluster.hosts:
        host.crash(restart_delay_ms=FOREVER_MS)
    started = cluster.random.sample(cluster.hosts, cluster.committee.quorum)
    for host in started:
        host.boot()
    return started


def check_resumption(cluster, timeout_ms=RESUME_TIMEOUT_MS):
    height = cluster.ledger.height
    cluster.start_next_interval()
    wait_until(cluster, "new blocks", timeout_ms, lambda: cluster.ledger.height > height + 2)
    assert not cluster.coverage["detected_rollbacks"]


@pytest.mark.parametrize("validator_count", [4, 7])
@pytest.mark.parametrize("seed", range(4))
def test_rolled_back_quorum_loses_nothing_beside_one_witness(seed, validator_count):
    with start_cluster(Settings(validator_count=validator_count), random := Random(seed)) as cluster:
        silence_witnesses(cluster.sites[: 2 * (seed % 2)])
        restored = random.sample(cluster.hosts, cluster.committee.quorum)
        header = roll_back(cluster, restored)
        cluster.start_next_interval()
        cluster.scheduler.run_for(20_000)
        # One that has not signed the witness's certificate cannot tell its rollback from a lag.
        assert all(list_causes(host).keys() & HALTING_CODES for host in restored)
        for host in restored:
            if host.index in host.node.witnesses.proof.certificate.signers:
                assert host.node.recovery.has_lost_votes
        assert sum(host.node.recovery.has_lost_votes for host in restored) > cluster.committee.max_faulty
        assert not any(host.node.simplex.is_voting for host in restored)
        assert all(host.node.witnesses.witnessed_height > header.context.height for host in restored)
        heal_network(cluster)
        accept_loss(cluster)
        check_progress(cluster)
        assert all(host.node.store.read_header(15) == header for host in cluster.hosts)


def restart_before_next_block(host):
    """A restarted validator's tally lacks the certificate of its tip."""
    host.node.store.sync()
    host.crash(restart_delay_ms=FOREVER_MS)
    host.boot()


@pytest.mark.parametrize("has_handover", [False, True])
def test_restarted_peers_greeting_shows_the_rollback(create_cluster, has_handover):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    intact, restored = cluster.hosts[0], cluster.hosts[1:]
    backups = {host: host.disk.device.copy() for host in restored}
    if has_handover:
        replacement = Replacement(cluster, 3)
        wait_until(cluster, "the handover", 30_000, lambda: replacement.is_final)
    run_to_height(cluster, cluster.ledger.height + 15)
    cluster.scheduler.run_for(1000)
    height = intact.node.chain.height
    silence_witnesses(cluster.sites)
    drop_messages(cluster, lambda _sender, _receiver, message: isinstance(message, SyncResponse))
    lose_disks(cluster, restored, backups)
    restart_before_next_block(intact)
    cluster.scheduler.run_for(1500)
    assert all(host.node.witnesses.witnessed_height >= height for host in restored[:2])
    # The ledger's checker finds any height that is finalized twice.
    for site in cluster.sites:
        site.answer_witness_request = lambda request: WitnessAnswer(request.nonce, request.epoch, None, True)
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)


def test_client_without_stored_proofs_does_not_end_the_wait(create_cluster):
    cluster = create_cluster()
    started = restart_quorum(cluster)
    for site in cluster.sites:
        site.witness.is_persistent = False
    cluster.scheduler.run_for(2 * WITNESS_TIMEOUT_MS)
    assert not any(host.node.witnesses.has_answer or host.node.simplex.is_voting for host in started)


@pytest.mark.parametrize("is_running", [False, True], ids=["starting", "running"])
@pytest.mark.parametrize("validator_count", [4, 7])
def test_witness_that_reaches_one_validator_resumes_the_quorum(validator_count, is_running):
    with start_cluster(Settings(validator_count=validator_count), Random(0)) as cluster:
        run_to_height(cluster, 5)
        cluster.scheduler.run_for(WITNESS_TIMEOUT_MS)
        site = cluster.sites[0]
        reached = site.sessions[0].host
        silence_witnesses(cluster.sites[1:])
        site.answer_witness_request = lambda request: (
            site.witness.answer_witness_request(request)
            if reached.node and request.nonce == reached.node.witnesses.create_request().nonce
            else None
        )
        others = [host for host in cluster.hosts if host is not reached]
        for host in others if is_running else cluster.hosts:
            host.crash(restart_delay_ms=FOREVER_MS)
        for host in [reached] * (not is_running) + others[: cluster.committee.quorum - 1]:
            host.boot()
        height = cluster.ledger.height
        cluster.start_next_interval()
        wait_until(cluster, "a new block", RESUME_TIMEOUT_MS, lambda: cluster.ledger.height > height)


@pytest.mark.parametrize("delay_ms", [0, 5000])
@pytest.mark.parametrize("validator_count", [4, 7])
def test_lagging_validators_do_not_complete_a_quorum_of_lost_disks(validator_count, delay_ms):
    with start_cluster(Settings(validator_count=validator_count), Random(0)) as cluster:
        count = cluster.committee.max_faulty
        lagging, wiped = cluster.hosts[:count], cluster.hosts[count : 2 * count + 1]
        run_to_height(cluster, 5)
        for host in lagging:
            host.crash(restart_delay_ms=FOREVER_MS)
        run_to_height(cluster, 25)
        cluster.scheduler.run_for(1000)
        lose_disks(cluster, wiped)
        cluster.scheduler.run_for(delay_ms)
        # The witnesses' proofs arrive before the blocks.
        drop_messages(
            cluster, lambda _, receiver, item: receiver in lagging and isinstance(item, SyncResponse)
        )
        for host in lagging:
            host.boot()
        cluster.scheduler.run_for(3000)
        heal_network(cluster)
        check_progress(cluster)
        assert not cluster.ledger.recoveries


@pytest.mark.parametrize("is_restarted", [False, True])
def test_recovery_keeps_a_notarized_block_below_a_witnesses_proof(create_cluster, is_restarted):
    cluster = create_cluster()
    holder, wiped = cluster.hosts[0], cluster.hosts[1:]
    run_to_height(cluster, 5)
    # It logs the next block, its notarization and its own finalize vote, but never commits it.
    drop_messages(
        cluster,
        lambda _, receiver, item: receiver is holder and get_kind(item) in (VoteKind.FINALIZE, SyncResponse),
    )
    cluster.scheduler.run_for(100)
    cluster.start_next_interval()
    wait_until(cluster, "a finalize vote", 30_000, lambda: holder.node.simplex.notarizations)
    cluster.scheduler.run_for(50)
    digest = max(holder.node.simplex.notarizations.items())[1].statement.block_digest
    header = holder.node.chain.resolve(digest).header
    holder.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, header.context.height + 10)
    cluster.scheduler.run_for(1000)
    heal_network(cluster)
    lose_disks(cluster, wiped)
    holder.boot()
    cluster.scheduler.run_for(3000)
    assert holder.node.witnesses.witnessed_height > header.context.height > holder.node.chain.height
    if is_restarted:
        restart_before_next_block(holder)
    accept_loss(cluster)
    wait_until(cluster, "the recovery", 30_000, lambda: cluster.ledger.recoveries)
    check_progress(cluster)
    assert all(host.node.store.read_header(header.context.height) == header for host in cluster.hosts)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("seat", [0, 3])
def test_recovery_keeps_a_handover_that_is_held_only_as_a_notarized_block(create_cluster, seat, is_restarted):
    cluster = create_cluster()
    holder, wiped = cluster.hosts[0], cluster.hosts[1:]
    run_to_height(cluster, 5)
    silence_witnesses(cluster.sites)
    headers = []

    def drop_finalization(_sender, receiver, message):
        if get_kind(message) == VoteKind.FINALIZE and receiver is holder and holder.node:
            block = holder.node.chain.get_unfinalized_block(message.statement.block_digest)
            if block and block.header.outcome.handover:
                headers.append(block.header)
        return receiver is holder and bool(headers) and get_kind(message) != VoteKind.NOTARIZE

    drop_messages(cluster, drop_finalization)
    replacement = Replacement(cluster, seat)
    wait_until(cluster, "the handover", 30_000, lambda: replacement.is_final)
    cluster.scheduler.run_for(50)
    holder.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, wiped)
    heal_network(cluster)
    holder.boot()
    cluster.scheduler.run_for(10_000)
    context = headers[0].context
    if holder.node.chain.height >= context.height or context.view not in holder.node.simplex.notarizations:
        pytest.fail("the holder must have the handover only as a notarized block")
    assert all(host.node.loss_recovery.parent.header == headers[0] for host in cluster.hosts)
    accept_loss(cluster)
    wait_until(cluster, "its finalization", 30_000, lambda: holder.node.chain.height == context.height)
    if is_restarted:
        for host in cluster.hosts:
            host.crash(restart_delay_ms=100)
    cluster.scheduler.run_for(3000)
    # The next epoch may have had blocks, so it must end too.
    assert not any(host.node.simplex.is_voting for host in cluster.hosts)
    replacement.start_successor()
    wait_until(cluster, "the recovery", 30_000, lambda: cluster.ledger.recoveries)
    check_progress(cluster)
    assert all(host.node.store.read_header(context.height) == headers[0] for host in cluster.hosts)


def test_recovery_keeps_the_segments_that_a_running_validator_has_restored():
    with start_cluster(Settings(store_limits=StoreLimits(archive_block_count=8)), Random(0)) as cluster:
        run_to_height(cluster, 30)
        cluster.scheduler.run_for(5000)
        cold, header = cluster.hosts[0].disk.device.copy(), cluster.ledger.headers[15]
        lose_disks(cluster, cluster.hosts)
        cluster.scheduler.run_for(5000)
        assert restore_segments(cluster.hosts[1].disk.device, cold, cluster.genesis.fingerprint)
        cluster.scheduler.run_for(5000)
        accept_loss(cluster)
        wait_until(cluster, "the recovery", 30_000, lambda: cluster.ledger.recoveries)
        check_progress(cluster)
        assert all(host.node.store.read_header(15) == header for host in cluster.hosts)


def test_rolled_back_quorum_forks_if_the_witnesses_have_no_proof(create_cluster):
    cluster = create_cluster()
    for site in cluster.sites:
        site.answer_witness_request = lambda request: WitnessAnswer(request.nonce, request.epoch, None, True)
    roll_back(cluster, cluster.hosts[1:])
    cluster.start_next_interval()
    with pytest.raises(CheckError):
        cluster.scheduler.run_for(20_000)


def test_validators_that_are_all_rolled_back_do_not_vote(create_cluster):
    cluster = create_cluster()
    silence_witnesses(cluster.sites[1:])
    roll_back(cluster, cluster.hosts)
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)
    assert all("loss_possible" in list_causes(host) for host in cluster.hosts)


def test_proof_that_one_validator_gets_stops_all(create_cluster):
    cluster = create_cluster()
    for site in cluster.sites:
        site.answer_witness_request = lambda request: WitnessAnswer(request.nonce, request.epoch, None, True)
    silence_witnesses(cluster.sites[1:])
    roll_back(cluster, restored := cluster.hosts[1:])
    cluster.scheduler.run_for(WITNESS_TIMEOUT_MS / 2)
    gate, site = restored[0].node.witnesses, cluster.sites[1]
    answer, height = site.witness.answer_witness_request(gate.create_request()), cluster.ledger.height
    gate.receive_answer(site.key.public_key, answer, 0)
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)
    # Any other validator cannot tell a rollback from a lag.
    signers = [host for host in restored if host.index in answer.proof.certificate.signers]
    assert len(signers) >= 2 and all(host.node.recovery.has_lost_votes for host in signers)
    assert all(
        host.node.witnesses.witnessed_height >= answer.proof.header.context.height for host in restored
    )
    assert cluster.ledger.height == height


@pytest.mark.parametrize("has_block", [False, True])
def test_proof_with_a_lost_vote_counts_whether_or_not_its_block_has_been_fetched(create_cluster, has_block):
    """No peer shows that vote, and the block comes with the other three signatures."""
    cluster = create_cluster()
    run_to_height(cluster, 3)
    host, signer = cluster.hosts[3], cluster.hosts[0]
    host.crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 8)
    proof = signer.node.store.read_proof(height := signer.node.store.height)
    statement, signatures = proof.certificate.statement, proof.certificate.signatures
    lost_vote = cluster.committee.sign_vote(statement, host.index, host.key)
    certificate = Certificate(statement, (0, 1, host.index), (*signatures[:2], lost_vote.signature))
    drop_messages(cluster, lambda _, receiver, item: receiver is host and isinstance(item, BlockProposal))
    host.boot()
    if has_block:
        wait_until(cluster, "the block", 10_000, lambda: host.node.chain.height >= height)
    host.node.witnesses.receive_proof(replace(proof, certificate=certificate))
    assert host.node.recovery.has_lost_votes


def stop_last_host(cluster):
    run_to_height(cluster, 3)
    cluster.hosts[3].crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, 12)
    return cluster.hosts[3]


def boot_with_closed_gate(cluster, host):
    """The host fetches all blocks, and casts no vote."""
    height = cluster.ledger.height
    host.boot()
    host.node.recovery.open_gate = lambda: None
    wait_until(cluster, "the blocks", 10_000, lambda: host.node.chain.height >= height)
    assert not host.node.recovery.has_lost_votes


@pytest.mark.parametrize("has_handover", [False, True])
def test_proof_below_the_tip_shows_a_lost_vote(create_cluster, has_handover):
    cluster = create_cluster()
    host = stop_last_host(cluster)
    proof = sign_proof(cluster, cluster.ledger.headers[8], [0, 1, 3])
    if has_handover:
        replacement = Replacement(cluster, 0)
        wait_until(cluster, "the handover", 30_000, lambda: replacement.is_final)
        replacement.start_successor()
    boot_with_closed_gate(cluster, host)
    host.node.witnesses.receive_proof(proof)
    assert host.node.recovery.has_lost_votes


def test_proof_between_the_tip_and_a_higher_proof_shows_a_lost_vote(create_cluster):
    cluster = create_cluster()
    host = stop_last_host(cluster)
    host.boot()
    host.node.witnesses.receive_proof(sign_proof(cluster, cluster.ledger.headers[12], [0, 1, 2]))
    assert not host.node.recovery.has_lost_votes
    host.node.witnesses.receive_proof(sign_proof(cluster, cluster.ledger.headers[8], [0, 1, 3]))
    assert host.node.recovery.has_lost_votes


def test_backfilled_certificate_shows_a_lost_vote(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8)
    host = stop_last_host(cluster)
    run_to_height(cluster, 200)
    receive = host.handle_peer_message

    def replace_certificate(item):
        header = item.block.header
        is_selected = header.context.height == 8
        return (
            replace(item, certificate=sign_proof(cluster, header, [0, 1, 3]).certificate)
            if is_selected
            else item
        )

    def receive_message(peer, message):
        if isinstance(message, HistoryResponse):
            blocks = tuple(map(replace_certificate, message.finalized_blocks))
            message = replace(message, finalized_blocks=blocks)
        receive(peer, message)

    host.handle_peer_message = receive_message
    host.boot()
    host.node.recovery.open_gate = lambda: None
    wait_until(cluster, "a snapshot", 10_000, host.node.store.get_gap)
    assert not host.node.recovery.has_lost_votes
    wait_until(cluster, "the block", 30_000, lambda: host.node.store.read_header(8))
    assert host.node.recovery.has_lost_votes


def test_forged_or_discarded_proof_below_the_tip_shows_no_lost_vote(create_cluster):
    cluster = create_cluster()
    host = stop_last_host(cluster)
    boot_with_closed_gate(cluster, host)
    header = cluster.ledger.headers[8]
    valid = sign_proof(cluster, header, [0, 1, 3])
    signatures = valid.certificate.signatures

    def sign_other_branch(**changes):
        return sign_proof(cluster, replace(header, context=replace(header.context, **changes)), [0, 1, 3])

    discarded = sign_other_branch(time_ms=header.context.time_ms + 1)
    late_discarded = sign_other_branch(view=1000)
    for proof in (
        replace(valid, certificate=replace(valid.certificate, signatures=(*signatures[:2], signatures[0]))),
        replace(valid, certificate=replace(valid.certificate, signatures=signatures[:2])),
        replace(valid, certificate=discarded.certificate),
        sign_proof(cluster, header, [3]),
        discarded,
        late_discarded,
        sign_other_branch(epoch=1),
        sign_other_branch(height=1000, view=1000),
    ):
        host.node.witnesses.receive_proof(proof)
        assert not host.node.recovery.has_lost_votes
    # As after a snapshot.
    with mock.patch.object(host.node.store, "read_header", return_value=None):
        host.node.witnesses.receive_proof(late_discarded)
        assert not host.node.recovery.has_lost_votes
        host.node.witnesses.receive_proof(valid)
        assert host.node.recovery.has_lost_votes


def test_old_proofs_show_no_lost_vote_after_compaction_and_a_handover(create_cluster):
    cluster = create_cluster(checkpoint_block_count=8, store_limits=StoreLimits(1 << 15, 8))
    run_to_height(cluster, 20)
    replacement = Replacement(cluster, 0)
    wait_until(cluster, "the handover", 30_000, lambda: replacement.is_final)
    successor = replacement.start_successor()
    run_to_height(cluster, 100)
    store = cluster.hosts[1].node.store
    proofs = [store.read_proof(height) for height in range(1, store.height + 1)]
    for host in (successor, *cluster.hosts[1:]):
        restart_before_next_block(host)
        assert not host.node.recovery.is_ready
        views = {item.statement.view for item in host.node.store.recovered_records if isinstance(item, Vote)}
        assert proofs[0].certificate.statement.view not in views
        with mock.patch("gridquorum.protocol.votes.is_signature_valid", wraps=is_signature_valid) as verify:
            for proof in proofs:
                verify.reset_mock()
                host.node.witnesses.receive_proof(proof)
                # A handover's proof and a higher one are verified because they are kept.
                is_kept = proof.header.is_handover or proof.header.context.height > host.node.chain.height
                assert is_kept or verify.call_count <= 1
        assert not host.node.recovery.has_lost_votes


def test_rollback_across_a_handover_is_shown_by_the_handover(create_cluster):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    restored = cluster.hosts[1:]
    backups = {host: host.disk.device.copy() for host in restored}
    replacement = Replacement(cluster, 0)
    wait_until(cluster, "the handover", 30_000, lambda: replacement.is_final)
    cluster.hosts[0].crash(restart_delay_ms=FOREVER_MS)
    successor = replacement.start_successor()
    check_progress(cluster)
    successor.crash(restart_delay_ms=FOREVER_MS)
    lose_disks(cluster, restored, backups)
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)
    assert all(host.node.recovery.has_lost_votes for host in restored)


@pytest.mark.parametrize("silent_count", [0, 2])
@pytest.mark.parametrize("validator_count", [4, 7])
@pytest.mark.parametrize("seed", range(3))
def test_bare_quorum_resumes_after_a_power_loss(seed, validator_count, silent_count):
    with start_cluster(Settings(validator_count=validator_count), Random(seed)) as cluster:
        started = restart_quorum(cluster)
        silence_witnesses(cluster.sites[:silent_count])
        check_resumption(cluster, RESUME_TIMEOUT_MS if silent_count else WITNESS_TIMEOUT_MS / 2)
        assert all(host.node.simplex.is_voting for host in started)


def test_bare_quorum_without_a_witness_says_what_it_waits_for(create_cluster):
    cluster = create_cluster()
    check_progress(cluster)
    silence_witnesses(cluster.sites)
    started = restart_quorum(cluster)
    cluster.scheduler.run_for(2 * WITNESS_TIMEOUT_MS)
    for host in started:
        assert "no agent or meter has answered" in list_causes(host)["awaiting_witnesses"]
        # An owner's command holds no proof.
        gate = host.node.witnesses
        gate.receive_answer(
            get_key("operator", 0).public_key, WitnessAnswer(gate.create_request().nonce, 0, None, True), 0
        )
        assert not gate.has_answer
    del cluster.sites[0].answer_witness_request
    cluster.scheduler.run_for(WITNESS_TIMEOUT_MS / 2)
    for host in started:
        assert "1 of the 2 sites" in list_causes(host)["awaiting_witnesses"]
    check_resumption(cluster)


@pytest.mark.parametrize("restarted_count", [1, 4])
def test_no_witness_is_needed_beside_running_peers_or_with_all_validators(create_cluster, restarted_count):
    cluster = create_cluster()
    run_to_height(cluster, 5)
    silence_witnesses(cluster.sites)
    for host in cluster.hosts[:restarted_count]:
        host.crash(restart_delay_ms=100)
    cluster.hosts[-1].crash(restart_delay_ms=FOREVER_MS if restarted_count == 1 else 100)
    check_resumption(cluster, WITNESS_TIMEOUT_MS / 2)


def sign_proof(cluster, header, signers):
    statement = Statement(VoteKind.FINALIZE, header.context.epoch, header.context.view, header.digest)
    votes = [cluster.committee.sign_vote(statement, index, get_key("validator", index)) for index in signers]
    return Proof((header,), Certificate(statement, tuple(signers), tuple(vote.signature for vote in votes)))


@pytest.mark.parametrize(
    ("changes", "signers", "is_refused"),
    [
        ({}, [0], True),
        ({}, [0, 0, 0], True),
        # Branches that a quorum has signed, but that were discarded.
        ({"epoch": 1}, range(3), False),
        ({"time_ms": 1}, range(3), False),
    ],
)
def test_proof_that_is_invalid_or_of_another_branch_changes_nothing(
    create_cluster, changes, signers, is_refused
):
    cluster = create_cluster()
    started = restart_quorum(cluster)
    header = cluster.ledger.headers[cluster.ledger.height]
    later = {"height": 1000, "view": 1000, "time_ms": header.context.time_ms + 1000}
    proof = sign_proof(cluster, replace(header, context=replace(header.context, **later | changes)), signers)
    for host in started:
        gate = host.node.witnesses
        with pytest.raises(VerificationError) if is_refused else nullcontext():
            gate.receive_answer(
                cluster.sites[0].key.public_key, WitnessAnswer(gate.create_request().nonce, 0, proof, True), 0
            )
        assert gate.witnessed_height == host.node.chain.height
    check_resumption(cluster)


def test_answer_to_an_earlier_boot_is_refused(create_cluster):
    cluster = create_cluster()
    host, site = cluster.hosts[0], cluster.sites[0]
    answer = site.answer_witness_request(host.node.witnesses.create_request())
    host.crash(restart_delay_ms=FOREVER_MS)
    host.boot()
    with pytest.raises(VerificationError):
        host.node.witnesses.receive_answer(site.key.public_key, answer, 0)


@pytest.mark.parametrize(
    ("validator_count", "seed"), [*((4, seed) for seed in (0, 1, 2, 3, 104, 2003)), (7, 0)]
)
def test_seed_passes(validator_count, seed):
    assert run_witness_seed(seed, validator_count).coverage["bare_quorum_starts"] == 1


@pytest.mark.parametrize("seed", [53001, 53034])
def test_seed_with_a_rollback_beside_a_byzantine_validator_passes(seed):
    assert run_witness_seed(seed, 4, has_adversaries=True).coverage["rollbacks_beside_adversaries"] == 1


def test_seeds_catch_witnesses_that_show_no_proof():
    def answer_request(_, request):
        return WitnessAnswer(request.nonce, request.epoch, None, True)

    with (
        mock.patch.object(Site, "answer_witness_request", answer_request),
        pytest.raises(CheckError, match=r"votes it has lost|two blocks|fork"),
    ):
        for seed in range(20):
            run_witness_seed(seed, 4)


def test_rollback_to_just_before_the_first_vote_of_an_epoch_is_shown(create_cluster):
    """The logs have every vote of the first epoch, so only the witnesses' second answers show the loss."""
    cluster, backups = create_cluster(), {}
    run_to_height(cluster, 5)
    for host in (restored := cluster.hosts[1:]):

        def copy_disk(finalized, host=host, commit=host.node.store.commit):
            if finalized.block.header.outcome.handover:
                backups[host] = host.disk.device.copy()
            commit(finalized)

        host.node.store.commit = copy_disk
    replacement = Replacement(cluster, 0)
    wait_until(cluster, "the handover", 30_000, lambda: len(backups) == len(restored))
    cluster.hosts[0].crash(restart_delay_ms=FOREVER_MS)
    run_to_height(cluster, cluster.ledger.height + 20)
    assert replacement.is_final
    lose_disks(cluster, restored, backups)
    cluster.start_next_interval()
    cluster.scheduler.run_for(20_000)
    assert all(host.node.recovery.has_lost_votes for host in restored)
