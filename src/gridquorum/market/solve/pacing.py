"""Slow sites, whose answers take longer than many rounds of the others. A round can take 25 ms.

1. A bid counts for LATE_BID_TIMEOUT_MS after its round opened, however many rounds have closed since.
2. A site is *slow* once a bid of it is over MAX_STALE_ROUND_COUNT rounds late. That ends when it answers a
   round in half of that time, or when it has not been heard for LATE_BID_TIMEOUT_MS.
3. A *paced* round awaits only the slow sites, so it lasts until they answer, or for the longest window.
   `phases.py` decides when pacing begins. It ends at a deadline, which leaves the others time to balance.
4. A large supplier that has just fallen silent counts as slow for RETURN_TIMEOUT_MS: in the same solve if it
   has not bid there, and otherwise in a retry. So do the slow sites of a paced solve in its retry.
   Their first bids are awaited even after the deadline.
5. An agent that stalls answers the newest round at once, so rule 2 misses it. A site *has stalled* once it is
   heard after over MAX_STALE_ROUND_COUNT missed rounds, or by rule 4. It is then slow whenever it has missed
   MAX_UNPACED_ROUND_COUNT rounds, until rule 2 ends that. Their duration counts as its latency.
"""

from bisect import bisect_left
from collections.abc import Sequence
from typing import Final

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.solve.participation import MAX_STALE_ROUND_COUNT
from gridquorum.protocol.units import Int64Array

LATE_BID_TIMEOUT_MS: Final = 5_000
# A round this long has used its whole collection window of 2 s.
PACED_ROUND_MS: Final = 1_900
# After this many quick rounds, the longest answer still arrives before its site is held.
MAX_UNPACED_ROUND_COUNT: Final = MAX_STALE_ROUND_COUNT - (LATE_BID_TIMEOUT_MS // PACED_ROUND_MS + 1)
# Enough for an agent to restart.
RETURN_TIMEOUT_MS: Final = 10_000
# An answer within half of this shows that a lost site is not slow.
LOST_SITE_LATENCY_MS: Final = 400


class Pacing(Struct, frozen=True):
    # When each round opened, from round 1 on.
    start_times_ms: tuple[int, ...]
    # By site: how long the bid took that made it slow, or 0 if it is not slow; and when it was last heard.
    latencies_ms: Int64Array
    arrival_times_ms: Int64Array
    has_stalled: Mask
    # Until when rounds are paced; None until that begins.
    end_ms: int | None = None

    @classmethod
    def create(cls, site_count: int, time_ms: int) -> "Pacing":
        zeros = np.zeros(site_count, np.int64)
        return cls((time_ms,), zeros, zeros, np.zeros(site_count, np.bool_))

    def await_sites(self, sites: Sequence[int], end_ms: int) -> "Pacing":
        """Apply rule 4, from the open round on."""
        is_lost = np.isin(np.arange(len(self.latencies_ms)), sites)
        arrival_ms = self.start_times_ms[-1] + RETURN_TIMEOUT_MS - LATE_BID_TIMEOUT_MS
        latencies_ms = np.where(is_lost, LOST_SITE_LATENCY_MS, self.latencies_ms)
        arrival_times_ms = np.where(is_lost, arrival_ms, self.arrival_times_ms)
        return Pacing(self.start_times_ms, latencies_ms, arrival_times_ms, self.has_stalled | is_lost, end_ms)

    @property
    def is_slow(self) -> Mask:
        return self.latencies_ms > 0

    @property
    def has_used_window(self) -> bool:
        """Whether the last closed round lasted its whole collection window."""
        times_ms = self.start_times_ms[-2:]
        return times_ms[-1] - times_ms[0] >= PACED_ROUND_MS

    def is_active(self, time_ms: int) -> bool:
        return self.end_ms is not None and time_ms < self.end_ms

    def has_overrun(self, answered_rounds: Int64Array) -> bool:
        """Whether a bid in the last block is for an earlier round that awaited it in vain; 0 is no bid."""
        rounds = answered_rounds[(answered_rounds > 0) & (answered_rounds < len(self.start_times_ms) - 1)]
        return any(
            self.start_times_ms[item] - self.start_times_ms[item - 1] >= PACED_ROUND_MS for item in rounds
        )

    def find_first_open_round(self, time_ms: int) -> int:
        """Apply rule 1."""
        return 1 + bisect_left(self.start_times_ms, time_ms - LATE_BID_TIMEOUT_MS)

    def close_round(self, answered_rounds: Int64Array, missed_counts: Int64Array, time_ms: int) -> "Pacing":
        """Apply rules 2 and 5. `answered_rounds` has the round of each site's bid in this block, or 0.

        `missed_counts` has how many consecutive blocks before this one lacked a requested bid of each site.
        """
        round_number, is_heard = len(self.start_times_ms), answered_rounds > 0
        arrival_times_ms = np.where(is_heard, time_ms, self.arrival_times_ms)
        elapsed_ms = time_ms - np.array(self.start_times_ms, np.int64)[answered_rounds - 1]
        is_quick = (answered_rounds == round_number) & (2 * elapsed_ms < self.latencies_ms)
        is_silent = time_ms - arrival_times_ms > LATE_BID_TIMEOUT_MS
        is_late = is_heard & (round_number - answered_rounds > MAX_STALE_ROUND_COUNT)
        is_late &= elapsed_ms <= LATE_BID_TIMEOUT_MS
        is_stalling = self.has_stalled & ~is_heard & (missed_counts + 1 >= MAX_UNPACED_ROUND_COUNT)
        # With a fixed latency, a site quicker than all others could stay slow, and make them late.
        missed_ms = max(time_ms - self.start_times_ms[-MAX_UNPACED_ROUND_COUNT:][0], LOST_SITE_LATENCY_MS)
        latencies_ms = np.where(is_stalling & ~self.is_slow, missed_ms, self.latencies_ms)
        return replace(
            self,
            start_times_ms=(*self.start_times_ms, time_ms),
            latencies_ms=np.where(is_late, elapsed_ms, latencies_ms * ~(is_quick | is_silent)),
            arrival_times_ms=arrival_times_ms,
            has_stalled=self.has_stalled | (is_heard & (missed_counts > MAX_STALE_ROUND_COUNT)),
        )
