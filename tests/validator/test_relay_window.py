"""While no block is finalized, resent entries must not enlarge the next one without bound."""

from types import SimpleNamespace

import pytest

from gridquorum.protocol.blocks import Batch, Block
from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.timer import Timer

DISTRICT = bytes(32)
LIMITS = Limits(400, 31)
WINDOW = LIMITS.max_unfinalized_entries_per_relay
ENTRIES = [sign_entry(Dispute(1, "text"), SigningKey.generate(), DISTRICT) for _ in range(WINDOW + 10)]


class StalledRelay:
    def __init__(self):
        self.relay, self.now_ms = Relay(0, DISTRICT, LIMITS), 0

    def submit(self, entries):
        for entry in entries:
            assert self.relay.submit(entry, entry.public_key, None, self.now_ms, self.now_ms / TICK_MS)

    def take_batches(self):
        """Run for the time between two resends."""
        batches = []
        for _ in range(40):
            self.now_ms += TICK_MS
            timer = Timer(SimpleNamespace(get_monotonic_ms=lambda: self.now_ms, get_time_ms=lambda: 0))
            if relayed := self.relay.take_batch(None, timer, self.now_ms / TICK_MS):
                batches.append(relayed.batch)
        assert timer.wake_ms == float("inf")
        return batches

    def take_entries(self):
        return [entry for batch in self.take_batches() for entry in batch.entries]


@pytest.fixture
def stalled():
    stalled = StalledRelay()
    stalled.submit(ENTRIES)
    stalled.batches = stalled.take_batches()
    assert [entry for batch in stalled.batches for entry in batch.entries] == ENTRIES[:WINDOW]
    return stalled


def test_resent_entries_wait_but_bids_do_not(stalled):
    for round_number in (1, 2, 3):
        bid = sign_entry(Bid(0, 1, round_number, bytes(768)), SigningKey.generate(), DISTRICT)
        stalled.submit([*ENTRIES, bid])
        assert stalled.take_entries() == [bid]


def test_window_stays_closed_while_the_batches_are_pooled(stalled):
    stalled.relay.record_block(Block(None, ()), {batch.digest for batch in stalled.batches})
    assert stalled.take_entries() == []


def test_expired_batches_open_the_window(stalled):
    stalled.relay.record_block(Block(None, ()), ())
    assert stalled.take_entries() == ENTRIES[WINDOW:]


def test_finalized_entries_leave_the_queue(stalled):
    stalled.submit(ENTRIES)
    other_batch = Batch(1, 1, (ENTRIES[WINDOW].data,))
    stalled.relay.record_block(Block(None, (*stalled.batches, other_batch)), ())
    assert stalled.take_entries() == ENTRIES[WINDOW + 1 :]
