from types import SimpleNamespace

from gridquorum.validator.catch_up.peer_rotation import PeerRotation

COMMITTEE = SimpleNamespace(size=31, max_faulty=10)
PEERS = range(1, 31)


def fetch_many(answer, count):
    """`answer` returns whether a peer's response is useful, or None if it sends none."""
    rotation, asked = PeerRotation(bytes(32), COMMITTEE), []
    for _ in range(count):
        asked.append(peer := rotation.select(PEERS, keep_current=False))
        if (is_useful := answer(peer, asked.count(peer))) is not None:
            rotation.record_answer(peer, is_useful)
    return asked


def test_each_stalling_peer_costs_one_timeout():
    asked = fetch_many(lambda peer, _: True if peer > 10 else None, 300)
    assert sorted(peer for peer in asked if peer <= 10) == list(range(1, 11))


def test_honest_peers_are_asked_again_after_lost_requests():
    asked = fetch_many(lambda peer, count: False if peer <= 10 else (count > 1 or None), 60)
    assert max(asked.count(peer) for peer in range(11, 31)) > 1
