"""Clients follow a recovery, and nobody can use its discarded blocks against them."""

from contextlib import closing

import pytest
from msgspec.structs import replace

from gridquorum.client import Client, Observer, SiteClient, Verifier
from gridquorum.protocol.changes import Recovery
from gridquorum.protocol.client_messages import Update
from gridquorum.protocol.encoding import encode
from gridquorum.protocol.epochs import Epochs, expand_handover
from gridquorum.protocol.errors import BlocksDiscardedError, SafetyError, VerificationError
from tests.client.fake_ledger import FakeLedger
from tests.client.test_forks import GENESIS, KEY, create_proof
from tests.client.test_proof_store import open_store, read_answer, save_proofs
from tests.network.support import run_in_loop

LOST_HANDOVER = create_proof(50, 500, replaced_seat=0)


def sign_header(header, first_signer=1):
    """Seat 0's founding key signs only with `first_signer` = 0."""
    return FakeLedger(GENESIS).create_proof(header, first_signer)


def create_recovery(height, lost_handovers=(), first_signer=1):
    header = create_proof(height, height, epoch=len(lost_handovers)).header
    outcome = replace(header.outcome, handover=Recovery(tuple(map(encode, lost_handovers))))
    return sign_header(replace(header, outcome_bytes=encode(outcome)), first_signer)


@pytest.mark.parametrize("known_handovers", [(), (LOST_HANDOVER,)])
@pytest.mark.parametrize("height", [1, 20, 50])
def test_client_follows_a_recovery_whatever_it_knew(known_handovers, height):
    verifier, recovery = Verifier(GENESIS, known_handovers), create_recovery(height, [LOST_HANDOVER])
    for _ in range(2):
        verifier.follow_handovers(expand_handover(recovery))
    assert (verifier.committee.epoch, verifier.discarded_height) == (2, None)
    assert verifier.verify_proof(recovery) == recovery.header
    verifier.verify_proof(sign_header(create_proof(60, 9000, epoch=2).header))
    # A validator that replays the discarded branch is at fault, and must not stop the client.
    for discarded in (LOST_HANDOVER, create_proof(height, 400), sign_header(create_proof(60, 600, 1).header)):
        with pytest.raises(VerificationError):
            verifier.verify_header(discarded)


def test_discarded_block_at_the_recoverys_height_has_no_committee():
    epochs = Epochs.from_genesis(GENESIS).follow_handovers([create_recovery(20)])
    epochs.verify_proof(create_proof(19, 19))
    with pytest.raises(VerificationError):
        epochs.verify_proof(create_proof(20, 20))


def test_recovery_needs_the_latest_committee():
    with pytest.raises(VerificationError):
        Epochs.from_genesis(GENESIS).verify_proof(create_recovery(20, [LOST_HANDOVER], first_signer=0))
    with pytest.raises(VerificationError):
        Verifier(GENESIS, expand_handover(create_recovery(20, [LOST_HANDOVER], first_signer=0)))
    verifier = Verifier(GENESIS, (LOST_HANDOVER,))
    with pytest.raises(SafetyError):
        verifier.follow_handovers((create_recovery(20),))
    assert verifier.handovers == [LOST_HANDOVER]


@pytest.mark.parametrize("known_height", [10, 20, 30])
@pytest.mark.parametrize("client_class", [Client, Observer, SiteClient])
@run_in_loop
async def test_only_a_subscriber_that_has_seen_a_discarded_block_stops(client_class, known_height):
    verifier = Verifier(GENESIS)
    verifier.verify_proof(create_proof(known_height, known_height))
    arguments = {Client: (), Observer: (lambda _: None,), SiteClient: (0, lambda: None)}[client_class]
    update = Update(create_proof(40, 9000, epoch=1), None, None, (), (create_recovery(20),))
    with closing(client_class(verifier, KEY, *arguments)) as client:
        if client_class is Client or known_height < 20:
            client.handle_message(0, update)
        else:
            with pytest.raises(BlocksDiscardedError, match="recovered from height 19"):
                client.handle_message(0, update)


def test_witness_replaces_a_discarded_proof_by_a_lower_one(tmp_path):
    save_proofs(
        tmp_path, create_proof(30, 30), create_recovery(20), latest := create_proof(25, 9000, epoch=1)
    )
    assert read_answer(tmp_path, epoch=1) == latest
    with open_store(tmp_path) as (_, verifier):
        assert verifier.discarded_height == 20
