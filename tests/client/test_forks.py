"""Clients that have seen blocks of another branch."""

import asyncio
from contextlib import closing
from unittest.mock import Mock

import pytest
from msgspec import structs

from gridquorum.client import Observer, SiteClient, Verifier
from gridquorum.protocol.changes import SeatReplacement
from gridquorum.protocol.client_messages import BranchCheck, ReadResult, Update
from gridquorum.protocol.encoding import ZERO_DIGEST, encode
from gridquorum.protocol.errors import SafetyError, VerificationError
from gridquorum.protocol.proofs import Proof
from tests.client.fake_ledger import FakeCluster, FakeLedger, create_genesis, create_key, forge_proof
from tests.network.support import run_in_loop, wait_until

GENESIS = create_genesis([1] * 4)
KEY = create_key("site")


def create_proof(height, time_ms, epoch=0, replaced_seat=None):
    ledger = FakeLedger(GENESIS)
    header = ledger.finalize()
    outcome = header.outcome
    if replaced_seat is not None:
        card = GENESIS.validators[replaced_seat]
        successor = structs.replace(card, signing_key=create_key("successor", replaced_seat).public_key)
        outcome = structs.replace(
            outcome, handover=SeatReplacement(replaced_seat, card.signing_key, successor)
        )
    context = structs.replace(header.context, epoch=epoch, height=height, time_ms=time_ms)
    return ledger.create_proof(structs.replace(header, context=context, outcome_bytes=encode(outcome)))


@pytest.mark.parametrize(("height", "time_ms"), [(499, 999), (501, 1001), (3, 2000), (900, 999)])
def test_header_that_cannot_share_a_chain_with_a_known_one_is_a_fork(height, time_ms):
    verifier = Verifier(GENESIS)
    for proof in (create_proof(500, 1000), create_proof(100, 200)):
        verifier.verify_proof(proof)
    for verify in (verifier.verify_header, verifier.verify_proof):
        with pytest.raises(VerificationError):
            verify(forge_proof(create_proof(height, time_ms)))
        with pytest.raises(SafetyError):
            verify(create_proof(height, time_ms))


def test_branch_without_a_known_handover_is_a_fork():
    verifier, handover = Verifier(GENESIS), create_proof(5, 50, replaced_seat=0)
    verifier.follow_handovers((handover,))
    verifier.follow_handovers((create_proof(3, 30), handover))
    with pytest.raises(SafetyError):
        verifier.verify_header(create_proof(9, 90))
    for height in (3, 5, 9):
        with pytest.raises(SafetyError):
            verifier.follow_handovers((create_proof(height, 10 * height, replaced_seat=1),))


def test_replaced_keys_and_f_current_ones_cannot_stop_a_client():
    verifier = Verifier(GENESIS)
    verifier.follow_handovers((create_proof(5, 50, replaced_seat=0),))
    header = create_proof(7, 70, epoch=1, replaced_seat=1).header
    verifier.follow_handovers((FakeLedger(GENESIS).create_proof(header, first_signer=1),))
    for height in (3, 9):
        with pytest.raises(VerificationError):
            verifier.verify_header(create_proof(height, 90))


@pytest.mark.parametrize("is_site", [False, True])
@run_in_loop
async def test_update_far_below_a_subscribers_height_shows_the_fork(is_site):
    verifier = Verifier(GENESIS)
    client = SiteClient(verifier, KEY, 0, lambda: None) if is_site else Observer(verifier, KEY, print)
    # Before the event loop runs, so that nothing is dialed.
    client.close()
    for height, time_ms in ((500, 1000), (3, 6)):
        client.handle_message(0, Update(create_proof(height, time_ms), None, None, ()))
    with pytest.raises(SafetyError):
        client.handle_message(0, Update(create_proof(4, 2000), None, None, ()))


@run_in_loop
async def test_observer_does_not_extend_a_page_with_another_branch():
    cluster, headers, errors = await FakeCluster.start(), [], []
    asyncio.get_running_loop().set_exception_handler(lambda _, context: errors.append(context["exception"]))
    ledger = cluster.ledger
    expected = [ledger.finalize(), ledger.finalize()]
    other = ledger.finalize()
    other = structs.replace(other, context=structs.replace(other.context, parent_digest=ZERO_DIGEST))
    ledger.proofs[3], page = ledger.create_proof(other), Proof(tuple(expected), ledger.proofs[2].certificate)
    for validator in cluster.validators:
        validator.answer_read = lambda read, _: ReadResult(read.request_id, page)
    with closing(Observer(Verifier(cluster.genesis), KEY, headers.append, first_height=1)):
        await wait_until(lambda: errors or len(headers) == 3)
    assert headers == expected and isinstance(errors[0], SafetyError)


@run_in_loop
async def test_reconnected_client_asks_each_validator_for_its_height_before_the_outage():
    verifier = Verifier(GENESIS)
    client = SiteClient(verifier, KEY, 0, lambda: None)
    client.close()
    client.handle_message(0, Update(create_proof(5, 50), None, None, ()))
    client.handle_disconnect(0)
    # As a reader does that shares `verifier`.
    verifier.verify_proof(create_proof(20, 2000))
    for validator in (1, 2):
        connection = client.links.connections[validator] = Mock(round_trip_s=0)
        client.handle_connect(validator)
        connection.send.assert_any_call(encode(BranchCheck(5)))
        client.handle_message(validator, Update(create_proof(30, 3000), None, None, ()))
    with pytest.raises(SafetyError):
        client.handle_message(2, Update(create_proof(5, 1500), None, None, ()))
