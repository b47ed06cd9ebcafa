"""Whatever the bytes, a decoder returns a value or raises its declared error."""

import random
from contextlib import suppress
from typing import NamedTuple

import pytest
from hypothesis import given
from hypothesis import strategies as st

from gridquorum import market
from gridquorum.market.state import compute_checkpoint_root
from gridquorum.network import handshake
from gridquorum.network.clock import SystemClock
from gridquorum.protocol.bills import Bill, BillsSummary
from gridquorum.protocol.blocks import FinalizedBlock
from gridquorum.protocol.client_messages import ClientMessage, ServerMessage
from gridquorum.protocol.encoding import decode, decode_union, encode
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import DecodeError, VerificationError
from gridquorum.protocol.genesis import Genesis
from gridquorum.protocol.merkle import Inclusion
from gridquorum.protocol.outcome import Outcome, Request, ScheduleRow, ScheduleSummary
from gridquorum.protocol.payloads import Payload
from gridquorum.protocol.proofs import Proof
from gridquorum.protocol.votes import Committee
from gridquorum.storage.log_records import BlockRecord, CommitRecord
from gridquorum.storage.manifest import Manifest
from gridquorum.storage.store import Store
from gridquorum.validator.messages import PeerMessage
from gridquorum.validator.node import Node
from tests.audit.ledgers import get_ledger
from tests.fuzz.strategies import build_values, create_settings, mutate, mutate_bytes
from tests.storage.simulated_disk import SimulatedDisk

UNIONS = {"peer": PeerMessage, "client": ClientMessage, "server": ServerMessage, "payload": Payload}
LEAVES = (Request, ScheduleSummary, ScheduleRow, BillsSummary, Bill)
RECORDS = (Genesis, Outcome, *LEAVES, handshake.Verdict, FinalizedBlock, BlockRecord, CommitRecord, Manifest)
TYPES = UNIONS | {record.__name__: record for record in RECORDS}
VALUES = {name: build_values(value_type) for name, value_type in TYPES.items()}
NONCE = b"n" * 32


class Client(NamedTuple):
    remote_key: bytes


@pytest.mark.parametrize("name", TYPES)
@create_settings(40)
@given(data=st.data())
def test_record_round_trips_and_its_mutation_decodes_or_is_refused(name, data):
    value = data.draw(VALUES[name])
    assert decode_union(encode(value), TYPES[name]) == value
    with suppress(DecodeError):
        decoded = decode_union(data.draw(mutate(encode(value))), TYPES[name])
        assert decode_union(encode(decoded), TYPES[name]) == decoded


@create_settings(150)
@given(data=st.data())
def test_mutated_entry_is_malformed_or_has_no_valid_signature(data):
    ledger = get_ledger()
    entry = data.draw(
        st.sampled_from([stored.block.entries[-1] for stored in ledger.blocks if stored.block.entries])
    )
    mutated = data.draw(mutate_bytes(entry.data) | mutate(entry.data[96:]).map(entry.data[:96].__add__))
    with suppress(DecodeError):
        assert parse_entry(mutated).is_signature_valid(ledger.genesis.fingerprint) == (mutated == entry.data)


@create_settings(150)
@given(data=st.data())
def test_mutated_proof_proves_nothing_else(data):
    ledger = get_ledger()
    first, second = ledger.blocks[4:6]
    headers = (first.block.header, second.block.header)
    with suppress(DecodeError, VerificationError):
        proof = decode(data.draw(mutate(encode(Proof(headers, second.certificate)))), Proof)
        assert proof.verify(Committee.from_genesis(ledger.genesis)) in headers


@create_settings(100)
@given(data=st.data())
def test_mutated_inclusion_proves_nothing_else(data):
    block = next(stored.block for stored in get_ledger().blocks if len(stored.block.entries) > 2)
    with suppress(DecodeError):
        valid = Inclusion(block.entries[1].data, block.entry_tree.get_path(1))
        inclusion = decode(data.draw(mutate(encode(valid))), Inclusion)
        assert inclusion.proves(block.header.entries_root) == (inclusion == valid)


@create_settings(150)
@given(data=st.data())
def test_mutated_handshake_authenticates_no_other_key(data):
    district = get_ledger().district
    key, fingerprint, server_key = district.keys.auditor, district.genesis.fingerprint, b"s" * 32
    challenge = handshake.encode_challenge(fingerprint, NONCE)
    with suppress(DecodeError, handshake.HandshakeError):
        handshake.answer_challenge(data.draw(mutate_bytes(challenge)), key, fingerprint, server_key)
    response = handshake.answer_challenge(challenge, key, fingerprint, server_key)
    with suppress(DecodeError):
        mutated = data.draw(mutate(response))
        assert handshake.verify_response(mutated, fingerprint, NONCE, server_key) in (None, key.public_key)


@create_settings(150)
@given(data=st.data())
def test_mutated_snapshot_is_refused_and_even_a_certified_one_only_fails_to_decode(data):
    ledger = get_ledger()
    height = max(ledger.snapshots)
    mutated = data.draw(mutate(ledger.snapshots[height]).filter(ledger.snapshots[height].__ne__))
    with pytest.raises(VerificationError):
        market.restore_state(ledger.genesis, mutated, ledger.blocks[height - 1].block.header.state_root)
    with suppress(DecodeError):
        root = compute_checkpoint_root(ledger.genesis.fingerprint, (mutated,))
        assert market.restore_state(ledger.genesis, mutated, root).root == root


@create_settings(100)
@given(st.lists(st.tuples(st.integers(0, 2), VALUES["peer"], VALUES["client"]), min_size=1, max_size=3))
def test_node_survives_any_message_that_decodes(messages):
    district = get_ledger().district
    store = Store.create(SimulatedDisk(random.Random(1)), district.genesis.fingerprint)
    key = district.keys.validators[3].signing
    node = Node(district.genesis, 3, key, store, SystemClock(), NONCE)
    for peer in range(3):
        node.connect_peer(peer)
    for sender, peer_message, client_message in messages:
        with suppress(DecodeError, VerificationError):
            node.receive_from_peer(sender, peer_message)
        with suppress(DecodeError):
            node.receive_from_client(Client(district.keys.sites[sender].bidding.public_key), client_message)
        node.step()
        while effects := node.take_effects():
            for job in effects.jobs:
                node.finish_job(job, job.run())
    assert node.get_status().height == 0
