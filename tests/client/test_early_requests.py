"""Which early requests a site's client hands on, and that nothing else follows from their headers."""

from unittest.mock import Mock

import pytest
from msgspec import structs

from gridquorum.client import SiteClient, Verifier
from gridquorum.protocol.authenticators import VOTE_TAG_SIZE, MacKey, hash_statement
from gridquorum.protocol.client_messages import ClientMessage, EarlyRequest
from gridquorum.protocol.early_requests import is_early_block
from gridquorum.protocol.encoding import decode_union, encode, encode_vector32
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.outcome import ScheduleReference
from gridquorum.protocol.votes import Statement, VoteKind
from tests.client.fake_ledger import FakeLedger, create_genesis, create_key, fill_vector
from tests.network.support import run_in_loop

SITE = RELAY = 1
KEY = create_key("site", SITE)


def start_client(accepts_early_requests=True):
    """Return a ledger in round 1, and a client that holds that request and has no sockets."""
    ledger = FakeLedger(create_genesis([1] * 4))
    client = SiteClient(Verifier(ledger.genesis), KEY, SITE, lambda: None, accepts_early_requests)
    client.close()
    client.links.connections[RELAY], client.links.relay, client.links.width = Mock(), RELAY, 1
    ledger.open_round()
    client.handle_message(RELAY, ledger.create_update(SITE))
    return ledger, client


def create_early_request(ledger, header, is_tagged=False):
    statement, attestations = Statement(VoteKind.NOTARIZE, 0, header.context.view, header.digest), []
    for signer in range(3):
        key = create_key("validator", signer)
        tag = MacKey(key, KEY.public_key, ledger.genesis.fingerprint).compute_tag(hash_statement(statement))
        signature = ledger.committee.sign_vote(statement, signer, key).signature
        attestations.append(tag[:VOTE_TAG_SIZE] if is_tagged else signature)
    return EarlyRequest(header, (0, 1, 2), tuple(attestations), ledger.requests.get_inclusion(SITE))


def replace_outcome(header, **changes):
    return structs.replace(header, outcome_bytes=encode(structs.replace(header.outcome, **changes)))


def replace_solve(header, **changes):
    return replace_outcome(header, open_solve=structs.replace(header.outcome.open_solve, **changes))


def replace_view(header, view):
    return replace_solve(
        structs.replace(header, context=structs.replace(header.context, view=view)), view=view
    )


def finalize_header(ledger, client, header):
    update = structs.replace(ledger.create_update(SITE), proof=ledger.create_proof(header))
    client.handle_message(RELAY, update)


@pytest.mark.parametrize("is_tagged", [False, True])
@run_in_loop
async def test_early_header_serves_only_the_request_which_its_finalization_does_not_repeat(is_tagged):
    ledger, client = start_client()
    first_update, header = ledger.create_update(SITE), ledger.open_round()
    client.handle_message(RELAY, create_early_request(ledger, header, is_tagged=is_tagged))
    request = client.request
    assert request.header == header
    assert (client.height, client.header.context.height, client.verifier.highest_height) == (1, 1, 1)
    assert client.verifier.get_cached_header(2) is None
    for update in (first_update, ledger.create_update(SITE)):
        client.handle_message(RELAY, update)
        assert client.request is request


@run_in_loop
async def test_round_has_one_early_request_and_then_the_finalized_one():
    ledger, client = start_client()
    header = ledger.open_round()
    for view in (2, 4096, 8192):
        client.handle_message(RELAY, create_early_request(ledger, replace_view(header, view)))
        assert client.request.header == header
    finalize_header(ledger, client, finalized := replace_view(header, 8192))
    assert client.request.header == finalized


@pytest.mark.parametrize(
    "change_header",
    [
        lambda header: replace_solve(header, solve=2),
        lambda header: replace_solve(header, round=1),
        lambda header: replace_solve(header, view=1),
        lambda header: replace_solve(header, first_interval=1),
        lambda header: replace_solve(header, shift_w=encode_vector32(fill_vector(1))),
        lambda header: replace_outcome(header, schedule=ScheduleReference(1, 2, bytes(32))),
        lambda header: structs.replace(header, context=structs.replace(header.context, closes_round=False)),
    ],
)
@run_in_loop
async def test_notarized_block_that_does_more_than_open_a_round_is_not_answered(change_header):
    ledger, client = start_client()
    parent, header = client.header, ledger.open_round()
    assert is_early_block(header, parent)
    changed = change_header(header)
    assert not is_early_block(changed, parent)
    client.handle_message(RELAY, create_early_request(ledger, changed))
    assert client.request.header == parent


def test_only_the_view_after_the_rounds_opener_is_early():
    ledger = FakeLedger(create_genesis([1] * 4))
    opener, header = ledger.open_round(), ledger.open_round()
    assert not is_early_block(replace_view(header, 4096), opener)
    later_parent = structs.replace(opener, context=structs.replace(opener.context, view=4096))
    assert not is_early_block(replace_view(header, 4097), later_parent)


@pytest.mark.parametrize(
    "change_request",
    [
        lambda early: structs.replace(early, signers=(0, 1), attestations=early.attestations[:2]),
        lambda early: structs.replace(early, signers=(0, 0, 0), attestations=early.attestations[:1] * 3),
        lambda early: structs.replace(early, signers=(0, 1, 4)),
        lambda early: structs.replace(early, attestations=early.attestations[:2]),
        lambda early: structs.replace(early, attestations=(*early.attestations[:2], b"")),
        lambda early: structs.replace(early, attestations=(*early.attestations[:2], bytes(64))),
        lambda early: structs.replace(early, header=replace_solve(early.header, max_imbalance_w=1)),
    ],
)
@pytest.mark.parametrize("is_tagged", [False, True])
@run_in_loop
async def test_request_without_a_quorums_votes_is_invalid(change_request, is_tagged):
    ledger, client = start_client()
    early = create_early_request(ledger, ledger.open_round(), is_tagged=is_tagged)
    with pytest.raises(VerificationError):
        client.handle_message(RELAY, change_request(early))
    assert client.request.header.context.height == 1


@run_in_loop
async def test_invalid_tag_makes_the_site_ask_for_that_signature_without_blaming_its_relay():
    ledger, client = start_client()
    early = create_early_request(ledger, ledger.open_round(), is_tagged=True)
    client.handle_message(RELAY, structs.replace(early, attestations=(*early.attestations[:2], bytes(8))))
    assert client.request.header.context.height == 1
    [frame] = client.links.connections[RELAY].send.call_args.args
    assert decode_union(frame, ClientMessage).signed_voters == (2,)


@run_in_loop
async def test_client_that_has_not_asked_for_early_requests_refuses_them():
    ledger, client = start_client(accepts_early_requests=False)
    with pytest.raises(DecodeError):
        client.handle_message(RELAY, create_early_request(ledger, ledger.open_round()))
