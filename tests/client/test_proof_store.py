"""What a client stores as a witness, and what it answers to a starting validator."""

import asyncio
from contextlib import closing, contextmanager
from unittest import mock

import pytest
from msgspec.structs import replace

from gridquorum.client import Client, Observer, Reader, ReadError, SiteClient, Verifier
from gridquorum.client.readings import SignedReading
from gridquorum.config.durable_files import encode_slot
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.proof_store import SLOT_NAMES, ProofStore
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.protocol.client_messages import (
    BranchCheck,
    ClientMessage,
    Update,
    WitnessAnswer,
    WitnessRequest,
)
from gridquorum.protocol.encoding import ZERO_DIGEST, decode_union, encode
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.errors import DecodeError, SafetyError, VerificationError
from gridquorum.protocol.payloads import Reading
from tests.client.fake_ledger import FakeCluster, FakeLedger, create_key
from tests.client.test_forks import GENESIS, create_proof
from tests.network.support import run_in_loop, wait_until


@contextmanager
def open_store(directory, genesis=GENESIS):
    with closing(DiskThread()) as disk:
        yield ProofStore(directory, verifier := Verifier(genesis), disk), verifier


def read_answer(directory, epoch=0, height=0):
    with open_store(directory) as (_, verifier):
        return verifier.answer_witness_request(WitnessRequest(ZERO_DIGEST, epoch, height)).proof


def save_proofs(directory, *proofs):
    with open_store(directory) as (store, verifier):
        for proof in proofs:
            verifier.follow_handovers((proof,) if proof.header.outcome.handover else ())
            verifier.keep_proof(proof)
            store.save_proof()


def test_highest_proof_survives_restarts(tmp_path):
    assert read_answer(tmp_path) is None
    for height in (10, 30, 20, 40):
        save_proofs(tmp_path, create_proof(height, height))
    assert read_answer(tmp_path) == create_proof(40, 40)
    assert read_answer(tmp_path, height=40) is None


@pytest.mark.parametrize("saved_count", [1, 2, 3])
def test_write_that_is_torn_at_any_byte_leaves_the_previous_proof(tmp_path, saved_count):
    proofs = [create_proof(10 * index + 10, 10 * index + 10) for index in range(saved_count + 1)]
    save_proofs(tmp_path, *proofs[:-1])
    before = {name: (tmp_path / name).read_bytes() for name in SLOT_NAMES}
    save_proofs(tmp_path, proofs[-1])
    (name,) = (name for name in SLOT_NAMES if (tmp_path / name).read_bytes() != before[name])
    after = (tmp_path / name).read_bytes()
    for size in range(0, len(encode_slot(encode(proofs[-1]))), 37):
        (tmp_path / name).write_bytes(after[:size] + before[name][size:])
        assert read_answer(tmp_path) == proofs[-2]


def test_unchanged_proof_is_not_written_again(tmp_path):
    save_proofs(tmp_path, create_proof(10, 10))
    with mock.patch("gridquorum.local_io.proof_store.write_slot") as write_slot:
        save_proofs(tmp_path, create_proof(10, 10), create_proof(20, 20), create_proof(20, 20))
    assert write_slot.call_count == 1


def test_validator_of_an_earlier_epoch_gets_that_epochs_handover(tmp_path):
    handover = create_proof(5, 50, replaced_seat=0)
    latest = FakeLedger(GENESIS).create_proof(create_proof(9, 90, epoch=1).header, first_signer=1)
    save_proofs(tmp_path, handover, latest)
    assert [read_answer(tmp_path, epoch) for epoch in range(3)] == [handover, latest, None]


def test_restarted_client_detects_a_fork(tmp_path):
    save_proofs(tmp_path, create_proof(500, 1000))
    with open_store(tmp_path) as (_, verifier), pytest.raises(SafetyError):
        verifier.verify_proof(create_proof(400, 2000))


@pytest.mark.parametrize(
    "create_client",
    [
        lambda verifier: Client(verifier, create_key("meter")),
        lambda verifier: SiteClient(verifier, create_key("site"), 0, lambda: None),
        lambda verifier: Observer(verifier, create_key("site"), print),
    ],
    ids=["meter", "site", "observer"],
)
def test_restarted_client_checks_its_stored_proof_before_it_subscribes(tmp_path, create_client):
    async def connect_client(verifier):
        with closing(create_client(verifier)) as client:
            connection = mock.Mock(round_trip_s=0)
            client.links.add_connection(client.links.order[0], connection)
            frames = [call.args[0] for call in connection.send.call_args_list]
            assert frames[0] == encode(BranchCheck(500)) and frames[0] not in frames[1:]
            with pytest.raises(SafetyError):
                client.handle_message(0, Update(create_proof(500, 1500), None, None, ()))

    save_proofs(tmp_path, create_proof(400, 900), create_proof(500, 1000))
    with open_store(tmp_path) as (_, verifier):
        # As a reader does that shares `verifier`.
        verifier.verify_proof(create_proof(600, 2000))
        asyncio.run(connect_client(verifier))


@run_in_loop
async def test_witness_without_a_proof_shows_that_it_is_no_reader(tmp_path):
    """A serving validator sends no WitnessRequest on a connection that may be a reader's."""
    with open_store(tmp_path) as (_, verifier), closing(Client(verifier, create_key("meter"))) as client:
        connection = mock.Mock(round_trip_s=0)
        client.links.add_connection(client.links.order[0], connection)
        connection.send.assert_called_once_with(encode(BranchCheck(0)))


def test_only_a_verifier_with_a_store_answers_as_a_witness(tmp_path):
    request = WitnessRequest(ZERO_DIGEST, 0, 0)
    assert not Verifier(GENESIS).answer_witness_request(request).has_stored_proofs
    with open_store(tmp_path) as (_, verifier):
        assert verifier.answer_witness_request(request).has_stored_proofs


@run_in_loop
async def test_row_needs_valid_signatures_although_its_tags_are_valid():
    ledger, verifier = FakeLedger(GENESIS), Verifier(GENESIS)
    ledger.open_round()
    ledger.publish()
    update = ledger.create_update(0)
    certificate = replace(update.proof.certificate, signatures=(bytes(64),) * 3)
    with (
        closing(SiteClient(verifier, create_key("site"), 0, lambda: None)) as client,
        mock.patch.object(client, "_find_attesters", return_value=range(4)),
    ):
        stripped = replace(update, proof=replace(update.proof, certificate=certificate))
        client.handle_message(0, replace(stripped, schedule_row=None))
        assert client.height == ledger.height and verifier.highest_proof is None
        with pytest.raises(VerificationError):
            client.handle_message(0, stripped)
        assert client.row is None
        client.handle_message(1, update)
        assert client.row is not None and verifier.highest_proof == update.proof


@run_in_loop
async def test_client_refuses_a_request_that_follows_another_at_once():
    with closing(Client(Verifier(GENESIS), create_key("meter"))) as client:
        client.links.connections[0] = connection = mock.Mock()
        for count in (1, 2):
            client.handle_message(0, request := WitnessRequest(ZERO_DIGEST, 0, 0))
            with pytest.raises(DecodeError):
                client.handle_message(0, request)
            assert connection.send.call_count == count
            client.handle_disconnect(0)


@run_in_loop
async def test_reading_stays_queued_if_its_proof_cannot_be_stored(tmp_path):
    reading, verifier = Reading(1, 1, (0, 0, 0, 0), ZERO_DIGEST), Verifier(GENESIS)
    entry = sign_entry(reading, create_key("meter"), GENESIS.fingerprint)

    async def submit(_):
        verifier.keep_proof(create_proof(10, 10))
        return mock.Mock(min_time_ms=None, next_sequence=None, rejection=None)

    with closing(DiskThread()) as disk:
        queue = ReadingQueue(tmp_path, disk)
        queue.on_receipt = ProofStore(tmp_path, verifier, disk).save_proof
        queue.add_readings([SignedReading(entry, reading)])
        (tmp_path / SLOT_NAMES[0]).unlink()
        task = asyncio.create_task(queue.submit_forever(mock.Mock(submit=submit)))
        await wait_until(lambda: not len(queue))
        task.cancel()
    assert len(list(tmp_path.glob("readings/*"))) == 1


@pytest.mark.parametrize("is_persistent", [False, True])
def test_reader_answers_only_with_the_stored_proofs(tmp_path, is_persistent):
    async def read_from_starting_validator():
        cluster, answers = await FakeCluster.start(), []
        cluster.ledger.finalize()

        def record_answer(connection, frame):
            if isinstance(message := decode_union(frame, ClientMessage), WitnessAnswer):
                answers.append(message.proof)
                connection.close()

        starting = cluster.validators[0]
        starting.handle_connect = lambda connection: connection.send(
            encode(WitnessRequest(ZERO_DIGEST, 0, 0))
        )
        starting.handle_frame, starting.handle_disconnect = record_answer, lambda _: None
        with open_store(tmp_path, cluster.genesis) as (_, stored):
            stored.keep_proof(cluster.ledger.proofs[1])
            verifier = stored if is_persistent else Verifier(cluster.genesis)
            with (
                closing(Reader(verifier, create_key("site"))) as reader,
                pytest.raises(ReadError, match="closed"),
            ):
                await reader.read_status(0)
        assert answers == [cluster.ledger.proofs[1]] * is_persistent

    asyncio.run(read_from_starting_validator())
