from types import SimpleNamespace

import pytest

from gridquorum.validator.peers import MIN_SLOW_ROUND_COUNT, Peers


def create_peers(heard_ms=0.0):
    peers = Peers(SimpleNamespace(size=7, max_faulty=2), 0)
    for peer in peers.by_index.values():
        peer.is_connected, peer.heard_ms = True, heard_ms
    return peers


@pytest.mark.parametrize(("max_busy_ms", "expected_relays"), [(20.0, {3}), (2000.0, set())])
def test_relay_that_is_silent_for_a_round_fails_unless_it_may_be_busy(max_busy_ms, expected_relays):
    peers = create_peers(heard_ms=990.0)
    peers.max_busy_ms, peers.by_index[3].heard_ms = max_busy_ms, 500.0
    peers.update_down_indexes(3000.0, 1000.0)
    assert peers.find_failing_relays(600.0) == expected_relays


@pytest.mark.parametrize(
    ("slow_relays", "round_count", "expected_relays"),
    [({1, 2}, MIN_SLOW_ROUND_COUNT, {1, 2}), ({1, 2}, 1, set()), ({1, 2, 3}, MIN_SLOW_ROUND_COUNT, set())],
    ids=["lasting", "one round", "overload"],
)
def test_only_a_few_relays_that_stay_slow_need_standbys(slow_relays, round_count, expected_relays):
    peers = create_peers()
    for _ in range(round_count):
        peers.record_relay_paces({relay: relay in slow_relays for relay in range(7)})
    assert peers.find_failing_relays(-1.0) == expected_relays
