"""When a relay sends which batch, and which bids it drops."""

from types import SimpleNamespace

import numpy as np
import pytest

from gridquorum import market
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT
from gridquorum.protocol.bulk_verification import NO_LANES
from gridquorum.protocol.entries import MAX_DEFERRAL_MS, parse_entry, sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.payloads import Bid, Reading
from gridquorum.validator.batches.collection import SLACK_MS, Collection
from gridquorum.validator.batches.relay import MAX_LATE_BID_DELAY_MS, Relay, is_obsolete
from gridquorum.validator.limits import Limits
from gridquorum.validator.signatures.cache import SignatureCache
from gridquorum.validator.timer import Timer
from tests.market.district import District
from tests.simulator.stub_signer import STUB_LANES, use_stub_signer

SITE_COUNT = 8


def take_batch(relay, collection, now_ms):
    clock = SimpleNamespace(get_monotonic_ms=now_ms.__float__, get_time_ms=now_ms.__int__)
    return relay.take_batch(collection, Timer(clock), 0)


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
        relayed = take_batch(relay, collection, now_ms)
        assert (relayed is not None) == (now_ms == expected_ms)


def test_large_districts_readings_never_share_a_batch_with_bids_and_wait_for_a_short_solve():
    district, limits = District(SITE_COUNT), Limits(40_000, 31)
    district.open_solve()
    relay = Relay(0, SignatureCache(district.genesis.fingerprint, 1), limits)
    collection = Collection(market.get_open_round(district.state), 0)

    def submit(payload, count, now_ms):
        for _ in range(count):
            entry = sign_entry(payload, SigningKey.generate(), district.genesis.fingerprint)
            assert relay.submit(entry, entry.public_key, district.state, now_ms, 0)

    def take_payloads(collection, now_ms):
        relayed = take_batch(relay, collection, now_ms)
        return [entry.payload for entry in relayed.batch.entries] if relayed else []

    bid, reading = Bid(0, 1, 1, bytes(768)), Reading(1, 0, (0, 0, 0, 0), bytes(32))
    submit(reading, 200, 0)
    submit(bid, MAX_BATCH_ENTRY_COUNT, 0)
    assert take_payloads(collection, 0) == [bid] * MAX_BATCH_ENTRY_COUNT
    submit(bid, 1, MAX_DEFERRAL_MS - 2000)
    assert take_payloads(collection, MAX_DEFERRAL_MS - 1) == [bid]
    assert not take_payloads(collection, MAX_DEFERRAL_MS - 1)
    assert take_payloads(collection, MAX_DEFERRAL_MS) == [reading] * limits.round_window_weight
    assert not take_payloads(None, MAX_DEFERRAL_MS + 1)
    assert take_payloads(None, MAX_DEFERRAL_MS + 1000) == [reading] * (200 - limits.round_window_weight)


def test_bid_is_obsolete_once_a_later_one_of_its_site_is_committed():
    district, key = District(SITE_COUNT), SigningKey.generate()
    district.open_solve()
    district.commit(district.create_bids())
    district.commit(district.create_bids())
    bids = [Bid(0, 1, number, bytes(768)) for number in (1, 2, 3)] + [Bid(SITE_COUNT + 9, 1, 1, bytes(768))]
    entries = [sign_entry(bid, key, bytes(32)) for bid in bids]
    assert [is_obsolete(entry, district.state) for entry in entries] == [True, False, False, False]


def test_bid_for_an_ended_solve_is_obsolete():
    district, key = District(SITE_COUNT), SigningKey.generate()
    entries = [sign_entry(Bid(0, solve, 1, bytes(768)), key, bytes(32)) for solve in (1, 2, 3)]
    district.run_solve()
    # A relay may lag behind the validator from which a site has its request.
    assert [is_obsolete(entry, district.state) for entry in entries] == [True, False, False]
    district.open_solve()
    assert [is_obsolete(entry, district.state) for entry in entries] == [True, False, False]


@pytest.mark.parametrize("lanes", [NO_LANES, STUB_LANES])
def test_batch_declares_its_forged_bids_whenever_they_are_checked(lanes):
    with use_stub_signer():
        district = District(SITE_COUNT)
        district.open_solve()
        bids, cache = (
            list(district.create_bids()),
            SignatureCache(district.genesis.fingerprint, SITE_COUNT, lanes),
        )
        bids[:2] = [parse_entry(bid.data[:32] + bytes(64) + bid.data[96:]) for bid in bids[:2]]
        relay = Relay(0, cache, Limits(SITE_COUNT, 4))
        # The first one is forwarded, which is checked at once.
        for bid, sender in zip(bids, [bids[-1], *bids[1:]], strict=True):
            assert relay.submit(bid, sender.public_key, district.state, 0, 0)
        unchecked_count = cache.count_unchecked(EntryTable.from_entries(bids), np.arange(len(bids)))
        batch = take_batch(relay, None, 100).batch
    assert unchecked_count == (0 if lanes == NO_LANES else len(bids) - 1)
    assert len(batch.entries) == len(bids)
    assert {batch.entries[index] for index in batch.forged_indexes} == set(bids[:2])


@pytest.mark.parametrize(("has_prompt_bid", "expected_ms"), [(True, 60), (False, 10 + MAX_LATE_BID_DELAY_MS)])
def test_late_bid_leaves_with_the_next_batch(has_prompt_bid, expected_ms):
    district = District(SITE_COUNT)
    district.open_solve()
    # Its site is heard, but never in time, so no round awaits it.
    late_bid, *bids = district.create_bids()
    for _ in range(2):
        district.commit(bids)
        previous_bid, (late_bid, *bids) = late_bid, district.create_bids()
        bids.append(previous_bid)
    relay = Relay(0, SignatureCache(district.genesis.fingerprint, 1), Limits(SITE_COUNT, 4))
    relay.sites = {0, 1}
    collection = Collection(market.get_open_round(district.state), 0)
    arrivals = {10: previous_bid} | ({60: bids[0]} if has_prompt_bid else {})
    for now_ms in range(round(expected_ms) + 1):
        if bid := arrivals.get(now_ms):
            relay.submit(bid, bid.public_key, district.state, now_ms, 0)
        relayed = take_batch(relay, collection, now_ms)
        assert (relayed is not None) == (now_ms == expected_ms)
    assert set(relayed.batch.entries) == set(arrivals.values())
