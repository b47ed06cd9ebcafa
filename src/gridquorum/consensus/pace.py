"""How long a round of a long solve is expected to take. The excess is charged to the leader's budget.

The pacemaker's own expectation assumes the slowest collection of bids, and a leader can always use that time.
A long solve expects the lower of two references:

- The pace: the shortest rounds that this leader or any of the last f + 1 has sustained.
- The caller's estimate, since a faulty leader may be the only one whose pace is known.

Faulty relays and slower sites make an honest leader exceed both. But one of f + 1 leaders is honest,
so once that many are known their pace alone counts, which ends the leader changes.
"""

from collections import deque
from statistics import median
from typing import Final, NamedTuple

PACE_TOLERANCE: Final = 1.25
# A leader's pace is the median of this many consecutive rounds, or of all if it was replaced earlier.
PACE_ROUND_COUNT: Final = 16
# It takes this many rounds to exhaust the budget, so every slow leader has a pace.
MIN_PACE_ROUND_COUNT: Final = 3
# Keeps the noise in a short round trip from counting as load.
_ROUND_TRIP_OFFSET_MS: Final = 5.0


class RoundTiming(NamedTuple):
    duration_ms: float
    # To a quorum. It grows when the links or the machines are overloaded, and no leader controls it.
    round_trip_ms: float

    def scale_duration_ms(self, round_trip_ms: float) -> float:
        load = (round_trip_ms + _ROUND_TRIP_OFFSET_MS) / (self.round_trip_ms + _ROUND_TRIP_OFFSET_MS)
        return self.duration_ms * max(load, 1.0)


class PaceMonitor:
    def __init__(self, max_faulty: int) -> None:
        self._max_faulty = max_faulty
        # Of the last f + 1 leaders before the current term, oldest first.
        self._paces: dict[int, RoundTiming] = {}
        self._term_pace: RoundTiming | None = None
        self._term_rounds: deque[RoundTiming] = deque(maxlen=PACE_ROUND_COUNT)

    def get_expected_ms(self, estimate_ms: float, round_trip_ms: float) -> float:
        """Return the duration of a round that adds no lateness."""
        paces = filter(None, [self._term_pace, *self._paces.values()])
        durations_ms = [PACE_TOLERANCE * pace.scale_duration_ms(round_trip_ms) for pace in paces]
        return min(durations_ms if len(self._paces) > self._max_faulty else [estimate_ms, *durations_ms])

    def record_round(self, timing: RoundTiming) -> None:
        self._term_rounds.append(timing)
        if len(self._term_rounds) == PACE_ROUND_COUNT:
            self._term_pace = self._compute_term_pace()

    def end_term(self, leader: int) -> None:
        if len(self._term_rounds) >= MIN_PACE_ROUND_COUNT:
            self._paces.pop(leader, None)
            self._paces[leader] = self._compute_term_pace()
            self._paces = dict(list(self._paces.items())[-self._max_faulty - 1 :])
        self._term_rounds.clear()
        self._term_pace = None

    def _compute_term_pace(self) -> RoundTiming:
        pace = RoundTiming(*map(median, zip(*self._term_rounds, strict=True)))
        return min(pace, self._term_pace or pace, key=lambda item: item.scale_duration_ms(pace.round_trip_ms))
