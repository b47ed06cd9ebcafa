"""How long one round waits for bids.

The window is set by the pace of the majority, so no site or relay can stretch it, not even by answering
just before it ends.
"""

from collections.abc import Iterable
from typing import Final

from gridquorum import market
from gridquorum.protocol.payloads import RoundId
from gridquorum.validator.batches.pool import PooledBatch

# Covers a relay's batching delay, and scheduling noise in a fast round.
SLACK_MS: Final = 20.0
# Once this share of the awaited sites is in, the rest get this multiple of the time so far, and the slack.
# Faulty relays can hold more than half of the bids, but a quick minority must not set the pace of the rest.
_WINDOW_RULES: Final = ((0.25, 1.5, 500.0), (0.5, 1.5, SLACK_MS), (0.85, 0.75, SLACK_MS))
# Applies when most sites are silent.
MAX_WINDOW_MS: Final = 2000.0


class Collection:
    def __init__(self, open_round: market.OpenRound, now_ms: float) -> None:
        self.round_id: RoundId = (open_round.solve, open_round.round)
        self.awaited_sites = open_round.awaited_sites
        self.missing_sites = set(open_round.awaited_sites)
        self.opened_ms = now_ms
        self.window_end_ms = now_ms + (MAX_WINDOW_MS if self.missing_sites else SLACK_MS)

    @property
    def proposal_deadline_ms(self) -> float:
        """When the leader stops waiting for the acknowledgements that were sent at the window's end."""
        return self.window_end_ms + (self.window_end_ms - self.opened_ms) / 4

    def add(self, pooled: PooledBatch, now_ms: float) -> None:
        if not pooled.is_authentic or self.round_id not in pooled.bidders:
            return
        self.missing_sites -= pooled.bidders[self.round_id]
        heard_count = len(self.awaited_sites) - len(self.missing_sites)
        for share, factor, slack_ms in _WINDOW_RULES:
            if heard_count >= share * len(self.awaited_sites):
                window_end_ms = now_ms + factor * (now_ms - self.opened_ms) + slack_ms
                self.window_end_ms = min(self.window_end_ms, window_end_ms)

    def count_missing(self, batches: Iterable[PooledBatch]) -> int:
        missing_sites = set(self.awaited_sites)
        for pooled in batches:
            missing_sites.difference_update(pooled.bidders.get(self.round_id, ()))
        return len(missing_sites)
