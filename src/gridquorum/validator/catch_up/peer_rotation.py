"""Chooses the peer to fetch from."""

from collections.abc import Sequence

from gridquorum.protocol.encoding import Digest, hash_record
from gridquorum.protocol.votes import Committee


class PeerRotation:
    """Asks the peers in turn, but passes over those whose last request is still unanswered.

    The order is derived from the boot's nonce. In the order of their indexes, f stalling peers in a row
    would cost f timeouts, which is longer than any leader is given.
    """

    def __init__(self, nonce: Digest, committee: Committee) -> None:
        self._max_faulty = committee.max_faulty
        # The least recently asked comes first.
        self._order = sorted(range(committee.size), key=lambda peer: hash_record(b"order", (nonce, peer)))
        self._stalling_peers: set[int] = set()
        self._requests_since_progress = 0

    @property
    def peer(self) -> int:
        return self._order[-1]

    def select(self, candidates: Sequence[int], keep_current: bool) -> int:
        if not (keep_current and self.peer in candidates):
            answering = [peer for peer in candidates if peer not in self._stalling_peers]
            # A request to an honest peer can be lost, and the peers that answer may all be dishonest.
            if not answering or self._requests_since_progress > self._max_faulty:
                answering = list(candidates)
            peer = min(answering, key=self._order.index)
            self._order.remove(peer)
            self._order.append(peer)
        self._stalling_peers.add(self.peer)
        self._requests_since_progress += 1
        return self.peer

    def record_answer(self, peer: int, is_useful: bool) -> None:
        """Call for a valid answer, however late."""
        self._stalling_peers.discard(peer)
        if is_useful:
            self._requests_since_progress = 0
