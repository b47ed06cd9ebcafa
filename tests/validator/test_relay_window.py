"""While no block is finalized, resent entries must not enlarge the next one without bound."""

from types import SimpleNamespace

import pytest

from gridquorum import market
from gridquorum.protocol.blocks import MAX_BLOCK_BATCH_COUNT, Batch
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.batches.collection import Collection
from gridquorum.validator.batches.fair_queue import ENTRY_BURST_PER_KEY
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.validator.support import STATE, create_block

DISTRICT = bytes(32)
VALIDATOR_COUNT = 31
LIMITS = Limits(400, VALIDATOR_COUNT)
WINDOW = LIMITS.idle_window_weight
ENTRIES = [sign_entry(Dispute(1, "text"), SigningKey.generate(), DISTRICT) for _ in range(WINDOW + 10)]


class StalledRelay:
    def __init__(self, index=0):
        self.relay, self.now_ms, self.collection = Relay(index, SignatureCache(DISTRICT, 1), LIMITS), 0, None

    def submit(self, entries):
        for entry in entries:
            assert self.relay.submit(entry, entry.public_key, STATE, self.now_ms, self.now_ms / TICK_MS)

    def take_batches(self):
        """Run for the time between two resends."""
        batches = []
        for _ in range(40):
            self.now_ms += TICK_MS
            timer = Timer(SimpleNamespace(get_monotonic_ms=lambda: self.now_ms, get_time_ms=lambda: 0))
            if relayed := self.relay.take_batch(self.collection, timer, self.now_ms / TICK_MS):
                batches.append(relayed.batch)
        assert timer.wake_ms == float("inf")
        return batches

    def take_entries(self):
        return [entry for batch in self.take_batches() for entry in batch.entries]


def create_bid(round_number, key=None):
    return sign_entry(Bid(0, 1, round_number, bytes(768)), key or SigningKey.generate(), DISTRICT)


@pytest.fixture
def stalled():
    stalled = StalledRelay()
    stalled.submit(ENTRIES)
    stalled.batches = stalled.take_batches()
    stalled.waiting = set(ENTRIES).difference(*(batch.entries for batch in stalled.batches))
    assert len(stalled.waiting) == len(ENTRIES) - WINDOW
    return stalled


def test_resent_entries_wait_but_bids_do_not(stalled):
    for round_number in (1, 2, 3):
        stalled.submit([*ENTRIES, bid := create_bid(round_number)])
        assert stalled.take_entries() == [bid]


def test_window_stays_closed_while_the_batches_are_pooled(stalled):
    stalled.relay.record_block(create_block(), {batch.digest for batch in stalled.batches})
    assert stalled.take_entries() == []


def test_expired_batches_open_the_window(stalled):
    stalled.relay.record_block(create_block(), ())
    assert set(stalled.take_entries()) == stalled.waiting


def test_snapshot_opens_the_window(stalled):
    stalled.relay.record_snapshot()
    assert set(stalled.take_entries()) == stalled.waiting


def test_finalized_entries_leave_the_queue(stalled):
    stalled.submit(ENTRIES)
    other_batch = Batch(1, 1, (stalled.waiting.pop().data,))
    stalled.relay.record_block(create_block((*stalled.batches, other_batch)), ())
    assert set(stalled.take_entries()) == stalled.waiting


def test_single_entries_of_all_relays_fill_at_most_half_a_block():
    stalled, batches = StalledRelay(), []
    for entry in ENTRIES:
        stalled.submit([entry])
        batches += stalled.take_batches()
    assert 0 < VALIDATOR_COUNT * len(batches) <= MAX_BLOCK_BATCH_COUNT / 2


def test_entries_of_one_key_leave_in_their_order():
    """A meter's reading is rejected once a later one is on the ledger."""
    stalled, keys = StalledRelay(index=5), [SigningKey.generate() for _ in range(2)]
    entries = [
        sign_entry(Dispute(case, "x" * (case % 3 * 400)), keys[case % 2], DISTRICT) for case in range(8)
    ]
    stalled.submit(entries)
    sent_entries = stalled.take_entries()
    for key in keys:
        assert [entry for entry in sent_entries if entry.public_key == key.public_key] == [
            entry for entry in entries if entry.public_key == key.public_key
        ]


def test_round_carries_little_of_a_backlog():
    stalled = StalledRelay()
    stalled.collection = Collection(market.OpenRound(1, 1, frozenset({0})), 0)
    stalled.submit([*ENTRIES, bid := create_bid(1)])
    first_entry, *other_entries = stalled.take_entries()
    assert (first_entry, len(other_entries)) == (bid, 4)


def test_backlog_of_a_key_does_not_use_up_its_rate_for_bids():
    stalled, key = StalledRelay(), SigningKey.generate()
    stalled.submit(sign_entry(Dispute(case, ""), key, DISTRICT) for case in range(ENTRY_BURST_PER_KEY))
    stalled.submit([bid := create_bid(1, key)])
    assert stalled.take_entries()[0] == bid


def test_relays_with_one_backlog_publish_different_parts_of_it():
    entries = [sign_entry(Dispute(1, ""), SigningKey(bytes([seed]) * 32), DISTRICT) for seed in range(250)]
    published = set()
    for stalled in map(StalledRelay, range(4)):
        stalled.submit(entries)
        published.update(stalled.take_entries())
    assert len(published) > 2 * WINDOW


@pytest.mark.parametrize(
    ("awaited_count", "age_ms", "joins_bid"), [(400, 0, True), (80, 0, False), (80, 500, True)]
)
def test_other_entries_skip_active_rounds_until_their_deadline(awaited_count, age_ms, joins_bid):
    relay, bid = Relay(0, SignatureCache(DISTRICT, 1), LIMITS), create_bid(1)
    collection = Collection(market.OpenRound(1, 1, frozenset(range(awaited_count))), age_ms)
    for entry, now_ms in ((ENTRIES[0], 0), (bid, age_ms)):
        assert relay.submit(entry, entry.public_key, STATE, now_ms, 0)
    timer = Timer(SimpleNamespace(get_monotonic_ms=lambda: age_ms + TICK_MS, get_time_ms=lambda: 0))
    assert set(relay.take_batch(collection, timer, 1).batch.entries) == {bid, *ENTRIES[:joins_bid]}
