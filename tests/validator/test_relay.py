"""When a relay sends a batch that still lacks one of its sites' bids."""

from types import SimpleNamespace

import pytest

from gridquorum import market
from gridquorum.validator.batches.collection import SLACK_MS, Collection
from gridquorum.validator.batches.relay import Relay
from gridquorum.validator.limits import Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.market.district import District

SITE_COUNT = 8


@pytest.mark.parametrize(
    ("arrival_times_ms", "window_end_ms", "expected_ms"),
    [
        pytest.param([0], 2000, 10, id="one bid"),
        pytest.param([0, 8, 16], 2000, 26, id="each bid restarts the delay"),
        pytest.param([0, 9, 18, 27, 36], 2000, 30, id="the total delay is limited"),
        pytest.param([0, 8, 16], 20 + SLACK_MS, 20, id="the batch precedes the window's end"),
        pytest.param([1000, 1090], 5000, 1190, id="the delay grows with the round"),
    ],
)
def test_batch_delay(arrival_times_ms, window_end_ms, expected_ms):
    district = District(SITE_COUNT)
    district.open_solve()
    bids = dict(zip(arrival_times_ms, district.create_bids(), strict=False))
    relay = Relay(0, SignatureCache(district.genesis.fingerprint, 1), Limits(SITE_COUNT, 4))
    relay.sites = set(district.sites)
    collection = Collection(market.get_open_round(district.state), 0)
    collection._full_end_ms = window_end_ms
    for now_ms in range(expected_ms + 1):
        if bid := bids.get(now_ms):
            relay.submit(bid, bid.public_key, district.state, now_ms, 0)
        clock = SimpleNamespace(get_monotonic_ms=now_ms.__float__, get_time_ms=now_ms.__int__)
        relayed = relay.take_batch(collection, Timer(clock), 0)
        assert (relayed is not None) == (now_ms == expected_ms)
