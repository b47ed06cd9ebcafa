"""Members that overload a relay must not delay another site's bid by more than a tick."""

from types import SimpleNamespace

import pytest

from gridquorum.protocol.cases import Dispute
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid
from gridquorum.validator.batches.fair_queue import ENTRIES_PER_KEY_PER_TICK, ENTRY_BURST_PER_KEY
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import TICK_MS, Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.validator.support import STATE, create_block

DISTRICT = bytes(32)
STEP_MS = 5
BID_MS = 2000


@pytest.mark.parametrize(("key_count", "character_count"), [(8, 990), (30, 0)], ids=["bytes", "entries"])
def test_bid_overtakes_the_backlog_of_flooding_keys(key_count, character_count):
    """A character takes 4 bytes, so 990 of them give an entry of nearly the maximum size."""
    relay, keys = (
        Relay(0, SignatureCache(DISTRICT, 1), Limits(400, 31)),
        [SigningKey.generate() for _ in range(key_count)],
    )
    bid = sign_entry(Bid(0, 1, 1, bytes(768)), SigningKey.generate(), DISTRICT)
    for now_ms in range(0, 20_000, STEP_MS):
        entries, tick = [bid] if now_ms == BID_MS else [], now_ms / TICK_MS
        if now_ms % TICK_MS == 0:
            for number in range(ENTRIES_PER_KEY_PER_TICK if now_ms else ENTRY_BURST_PER_KEY):
                dispute = Dispute(now_ms + number, "\U0001f600" * character_count)
                entries += [sign_entry(dispute, key, DISTRICT) for key in keys]
        for entry in entries:
            relay.submit(entry, entry.public_key, STATE, now_ms, tick)
        clock = SimpleNamespace(get_monotonic_ms=lambda now_ms=now_ms: now_ms, get_time_ms=lambda: 0)
        relayed = relay.take_batch(None, Timer(clock), tick)
        if relayed and bid.data in relayed.batch.entry_bytes:
            break
        # Only the relay's rate holds the flood back, not its window.
        relay.record_block(create_block(), ())
    assert relay._others
    assert now_ms - BID_MS <= TICK_MS
