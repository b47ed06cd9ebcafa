from types import SimpleNamespace

import pytest

from gridquorum.market import OpenRound
from gridquorum.validator.batches.collection import LONG_SOLVE_ROUND, SLACK_MS, Collection

SITES = frozenset(range(10))
QUICK_MS = 40.0
FULL_WINDOW_MS = 120.0
SHORT_WINDOW_MS = 70.0


def create_batch(collection, relay, sites):
    bidders = {collection.request_ids[0]: set(sites)}
    return SimpleNamespace(
        is_authentic=True, bidders=bidders, batch=SimpleNamespace(relay=relay, digest=object())
    )


def collect_round(solve, round_number, previous, last_bid_ms):
    """Relay 0 delivers seven bids after QUICK_MS, and relay 1 the other three."""
    open_round = OpenRound(solve, round_number, SITES)
    collection = Collection(open_round, 0.0, previous)
    collection.add(create_batch(collection, 0, range(7)), QUICK_MS)
    collection.add(create_batch(collection, 1, range(7, 10)), last_bid_ms)
    return collection


def collect_rounds(last_bid_times_ms):
    collections = [None]
    for round_number, last_bid_ms in enumerate(last_bid_times_ms, start=1):
        collections.append(collect_round(1, round_number, collections[-1], last_bid_ms))
    return collections[1:]


def test_long_solve_stops_waiting_for_bids_that_keep_using_the_window():
    collections = collect_rounds(LONG_SOLVE_ROUND * [110.0] + 50 * [60.0])
    expected_ms = (LONG_SOLVE_ROUND - 1) * [FULL_WINDOW_MS] + 51 * [SHORT_WINDOW_MS]
    assert [collection.window_end_ms for collection in collections] == expected_ms


def test_short_window_neither_advances_the_timeout_nor_outlasts_the_solve():
    first, *_, last = collect_rounds(LONG_SOLVE_ROUND * [110.0])
    assert last.proposal_deadline_ms < last.due_ms == first.due_ms
    assert collect_round(2, LONG_SOLVE_ROUND, last, 110.0).window_end_ms == FULL_WINDOW_MS


def test_occasional_waits_keep_the_full_window():
    collections = collect_rounds(50 * [5000.0, 55.0, 55.0, 55.0])
    assert min(collection.window_end_ms for collection in collections) > 1.5 * SHORT_WINDOW_MS


@pytest.mark.parametrize(("last_bid_ms", "expected_relays"), [(75.0, {0, 1}), (85.0, {0})])
def test_only_bids_well_within_the_window_count_as_omitted(last_bid_ms, expected_relays):
    collection = collect_round(1, 1, None, last_bid_ms)
    assert collection.find_omitted_relays(SITES) == expected_relays
    assert not collection.find_omitted_relays(collection.find_missing([create_batch(collection, 2, SITES)]))


@pytest.mark.parametrize("site_count", [400, 2000, 40_000])
@pytest.mark.parametrize("majority_ms", [0.0, 10.0, 40.0])
def test_bid_that_misses_the_leaders_short_window_is_not_omitted(site_count, majority_ms):
    leader, follower = (
        Collection(OpenRound(1, LONG_SOLVE_ROUND, SITES), 0.0, site_count=site_count) for _ in range(2)
    )
    leader._is_short = True
    for collection in (leader, follower):
        collection.add(create_batch(collection, 0, range(7)), majority_ms)
    follower.add(create_batch(follower, 1, range(7, 10)), leader.window_end_ms + 0.1)
    assert not follower.find_omitted_relays({7, 8, 9})


def test_batch_with_a_time_before_the_opening_leaves_the_slack():
    collection = Collection(OpenRound(1, 1, SITES), 100.0)
    collection.add(create_batch(collection, 0, range(7)), 80.0)
    assert collection.window_end_ms == 100.0 + SLACK_MS


def test_window_awaits_the_evenly_spread_bids_of_a_large_district():
    collection = Collection(OpenRound(1, 1, frozenset(range(40_000))), 0.0)
    for index in range(100):
        now_ms = 30.0 * (index + 1)
        assert now_ms < collection.window_end_ms
        collection.add(create_batch(collection, 0, range(400 * index, 400 * (index + 1))), now_ms)


@pytest.mark.parametrize(("site_count", "expected_slack_ms"), [(400, SLACK_MS), (40_000, 500.0)])
def test_window_of_an_active_round_awaits_a_slower_relay_of_a_large_district(site_count, expected_slack_ms):
    collection = Collection(OpenRound(1, 1, SITES), 0.0, site_count=site_count)
    collection.add(create_batch(collection, 0, range(9)), 40.0)
    assert collection.window_end_ms == 1.75 * 40.0 + expected_slack_ms


@pytest.mark.parametrize(
    ("late_sites", "last_bid_ms", "expected"),
    [(range(7, 10), 75.0, {1: True}), (range(7, 10), 65.0, {1: False}), (range(8, 10), 75.0, {})],
    ids=["late", "timely", "two slow sites"],
)
def test_relay_is_slow_if_several_bids_are_late(late_sites, last_bid_ms, expected):
    collection = Collection(OpenRound(1, 1, SITES), 0.0)
    collection.add(create_batch(collection, 0, SITES - set(late_sites)), QUICK_MS)
    collection.add(create_batch(collection, 1, late_sites), last_bid_ms)
    assert collection.judge_relays() == {0: False} | expected


def test_missing_sites_are_those_of_the_given_batches_whatever_was_asked_before():
    collection = Collection(OpenRound(1, 1, frozenset(range(4))), 0)
    batches = [
        SimpleNamespace(batch=SimpleNamespace(digest=site), bidders={(1, 1, 0): {site, 3}})
        for site in range(3)
    ]
    for sites in ([], [0], [0, 1], [1, 2], [1], [0, 1, 2]):
        expected = {0, 1, 2}.difference(sites) if sites else {0, 1, 2, 3}
        assert collection.find_missing(batches[site] for site in sites) == expected


def test_bid_for_an_abandoned_block_does_not_end_the_wait_for_its_site():
    collection = Collection(OpenRound(1, 2, frozenset(range(3)), view=9), 0)
    batch = create_batch(collection, 0, ())
    batch.bidders = {(1, 2, 9): {0}, (1, 2, 0): {1}, (1, 2, 8): {2}}
    collection.add(batch, 0)
    assert collection.missing_sites == collection.find_missing([batch]) == {2}


MAJOR_SITE, MINOR_SITE, RELAY_COUNT = 0, 1, 31


def collect_without(site_count, sites, previous=None):
    """All other sites answer after QUICK_MS."""
    awaited_sites = frozenset(range(site_count))
    round_number = previous.round_id[1] + 1 if previous else 1
    open_round = OpenRound(1, round_number, awaited_sites, major_sites=frozenset({MAJOR_SITE}))
    collection = Collection(open_round, 0.0, previous, site_count, RELAY_COUNT)
    collection.add(create_batch(collection, 0, awaited_sites - set(sites)), QUICK_MS)
    return collection


@pytest.mark.parametrize("site_count", [400, 4000, 40_000])
def test_only_a_major_site_or_a_relays_share_gets_the_whole_window(site_count):
    relay_sites = range(1, 2 + site_count // RELAY_COUNT)
    minor, major, relay = (
        collect_without(site_count, item) for item in ([MINOR_SITE], [MAJOR_SITE], relay_sites)
    )
    assert minor.window_end_ms <= QUICK_MS + SLACK_MS
    assert major.window_end_ms == relay.window_end_ms >= 1.75 * QUICK_MS + SLACK_MS
    assert (minor.end_ms, minor.due_ms) == (major.end_ms, major.due_ms)


@pytest.mark.parametrize(("site", "is_needed"), [(MINOR_SITE, False), (MAJOR_SITE, True)])
def test_minor_site_that_keeps_missing_rounds_is_not_needed(site, is_needed):
    first = collect_without(400, [site])
    second = collect_without(400, [site], first)
    third = collect_without(400, [site], second)
    assert second.missing_sites == {site}
    assert third.missing_sites == third.find_missing([create_batch(third, 0, set(range(400)) - {site})])
    assert bool(third.missing_sites) == is_needed
    assert (third.end_ms, third.due_ms) == (first.end_ms, first.due_ms)


@pytest.mark.parametrize(("delay_ms", "is_needed"), [(5.0, True), (30.0, False)])
def test_slow_site_is_needed_again_after_a_timely_bid(delay_ms, is_needed):
    collection = None
    for _ in range(3):
        collection = collect_without(400, [MINOR_SITE], collection)
    collection.add(create_batch(collection, 1, [MINOR_SITE]), QUICK_MS + delay_ms)
    assert (MINOR_SITE in collect_without(400, [], collection).needed_sites) == is_needed


def test_slow_majority_stays_needed():
    collection = None
    for _ in range(4):
        collection = collect_without(400, range(100, 400), collection)
    assert len(collection.needed_sites) == 400


@pytest.mark.parametrize(("site", "expected_relays"), [(MINOR_SITE, set()), (MAJOR_SITE, {1})])
def test_bid_that_misses_the_leaders_wait_for_minor_sites_is_not_omitted(site, expected_relays):
    leader, follower = collect_without(400, [MINOR_SITE]), collect_without(400, [site])
    follower.add(create_batch(follower, 1, [site]), leader.window_end_ms + 0.1)
    assert follower.find_omitted_relays({site}) == expected_relays


def test_bid_for_a_repeated_request_ends_the_wait_for_its_site():
    collection = Collection(OpenRound(1, 3, frozenset(range(4)), view=9, repeated_rounds=((2, 8),)), 0)
    batch = create_batch(collection, 0, ())
    batch.bidders = {(1, 2, 8): {0}, (1, 2, 0): {1}, (1, 2, 7): {2}, (1, 1, 6): {3}}
    collection.add(batch, 0)
    assert collection.missing_sites == collection.find_missing([batch]) == {2, 3}
