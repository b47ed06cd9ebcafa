"""Whatever f relays send, an honest leader can name all of it in one block, beside a round's bids."""

import os
from collections import Counter
from types import SimpleNamespace

import pytest

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.changes import Proposal, SiteExit
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import ProposalApproval
from gridquorum.protocol.votes import Committee
from gridquorum.validator.batches.dissemination import Dissemination
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import Limits, get_entry_weight
from gridquorum.validator.messages import BatchMessage
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.market.district import District
from tests.validator.support import create_block

SITE_COUNT, VALIDATOR_COUNT = 400, 31
DISTRICT = bytes(32)


def create_entry(character_count):
    """A character takes 4 bytes, so 990 of them give an entry of nearly the maximum size."""
    statement = os.urandom(4).hex() + "\U0001f600" * character_count
    return sign_entry(Dispute(1, statement), SigningKey.generate(), DISTRICT)


@pytest.mark.parametrize(("entry_count", "character_count"), [(8, 990), (1, 0)], ids=["bytes", "batches"])
def test_block_holds_all_that_faulty_relays_can_pool(entry_count, character_count):
    committee = Committee(DISTRICT, 0, (None,) * VALIDATOR_COUNT, 4096)
    authenticator = SimpleNamespace(check_tags=lambda *_: ({}, None), is_authentic=lambda *_: True)
    leader = Dissemination(committee, 0, Limits(SITE_COUNT, VALIDATOR_COUNT), authenticator, None, lambda: 0)
    entries = (create_entry(character_count).data,) * entry_count
    batches = [Batch(relay, sequence, entries) for sequence in range(200) for relay in range(21, 31)]
    bid_sized_entries = (create_entry(200).data,) * 13
    batches += [Batch(relay, 0, bid_sized_entries) for relay in range(1, 21)]
    for tick, batch in enumerate(batches):
        leader.receive(batch.relay, BatchMessage(batch), 0, tick)
    for validator in range(committee.quorum):
        leader.pool.acknowledgements.add(validator, list(leader.pool.batches))
    assert {pooled.batch.relay for pooled in leader.pool.batches.values()} == set(range(1, 31))
    assert len(leader.select_batches()) == len(leader.pool.batches)


def test_honest_relay_stays_within_its_peers_byte_budget():
    limits, state = Limits(SITE_COUNT, VALIDATOR_COUNT), District(4).state
    relay, peer_budget = (
        Relay(0, SignatureCache(DISTRICT, 1), limits),
        limits.create_relay_budget(burst_factor=2),
    )
    entries = [create_entry(990) for _ in range(200)]
    for entry in entries:
        assert relay.submit(entry, entry.public_key, state, 0, 0)
    timer = Timer(SimpleNamespace(get_monotonic_ms=lambda: 1000.0, get_time_ms=lambda: 1000))
    sent_entries = []
    for tick in range(20):
        if relayed := relay.take_batch(None, timer, tick):
            assert peer_budget.has_credit(tick)
            assert sum(map(len, relayed.batch.entry_bytes)) <= limits.max_pool_bytes_per_relay
            peer_budget.charge(relayed.batch)
            sent_entries += relayed.batch.entries
            relay.record_block(create_block((relayed.batch,)), ())
    assert Counter(sent_entries) == Counter(entries)


def test_approval_is_charged_like_the_proposal_that_it_executes():
    proposal, key = Proposal(SiteExit(1), 1), SigningKey.generate()
    entries = [sign_entry(payload, key, DISTRICT) for payload in (proposal, ProposalApproval(0, proposal))]
    assert get_entry_weight(entries[0]) == get_entry_weight(entries[1])
    limits = Limits(SITE_COUNT, VALIDATOR_COUNT)
    assert [limits.compute_charged_size(Batch(0, 0, (entry.data,))) for entry in entries] == [8192, 8192]
