"""Which peers may hold the blocks that this validator lacks."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Final

from gridquorum.protocol.votes import Committee
from gridquorum.storage.height_set import HeightSet

# After this long the peers are asked again for what they lacked, since they may have restored it.
RETRY_INTERVAL_MS: Final = 30_000.0
MAX_UNANSWERED_REQUEST_COUNT: Final = 3


@dataclass
class _Source:
    # The heights that it lacked when it was last asked, and those for which that was since the last retry.
    lacking: HeightSet = field(default_factory=HeightSet)
    recently_lacking: HeightSet = field(default_factory=HeightSet)
    unanswered_count: int = 0


class HistorySources:
    def __init__(self, committee: Committee) -> None:
        self._max_faulty = committee.max_faulty
        self._min_peer_count = committee.quorum - 1
        self._sources = [_Source() for _ in range(committee.size)]
        self._retry_ms = 0.0

    def find_requestable_runs(self, gaps: HeightSet, peers: Sequence[int], now_ms: float) -> dict[int, range]:
        """Return by peer the highest run of `gaps` that it may hold."""
        if now_ms >= self._retry_ms:
            self._retry_ms = now_ms + RETRY_INTERVAL_MS
            for source in self._sources:
                source.recently_lacking = HeightSet()
        runs = {peer: gaps.subtract(self._sources[peer].recently_lacking).get_highest_run() for peer in peers}
        return {peer: run for peer, run in runs.items() if run}

    def is_lacking(self, peer: int, height: int) -> bool:
        return height in self._sources[peer].recently_lacking

    def may_hold_any(self, gaps: HeightSet, peers: Sequence[int]) -> bool:
        """False once a quorum is connected, and each of `peers` lacks all `gaps`, but for f silent ones."""
        sources = [self._sources[peer] for peer in peers]
        counts = [source.unanswered_count for source in sources if gaps.subtract(source.lacking).boundaries]
        return (
            len(peers) < self._min_peer_count
            or len(counts) > self._max_faulty
            or any(count <= MAX_UNANSWERED_REQUEST_COUNT for count in counts)
        )

    def record_request(self, peer: int) -> None:
        self._sources[peer].unanswered_count += 1

    def record_answer(self, peer: int) -> None:
        self._sources[peer].unanswered_count = 0

    def record_blocks(self, peer: int, top_height: int) -> None:
        if top_height in self._sources[peer].lacking:
            self._sources[peer] = _Source()

    def record_lack(self, peer: int, heights: range) -> None:
        source = self._sources[peer]
        source.lacking.add(heights.start, heights.stop)
        source.recently_lacking.add(heights.start, heights.stop)
