"""Detects a leader that closes rounds without timely bids, but includes them before that is censorship.

Any f relays can show a follower bids that the leader cannot name, so the f most affected relays are ignored.
Delaying a fixed set of sites does not stay within them, because a site that misses rounds changes its relay.
"""

from collections import Counter, deque
from collections.abc import Set
from typing import Final

WINDOW_ROUND_COUNT: Final = 16
# What a round that postpones bids costs of the leader's budget, so that four exhaust it.
POSTPONEMENT_CHARGE_SHARE: Final = 0.3
_MIN_ACCUSING_ROUND_COUNT: Final = 3


class PostponementMonitor:
    def __init__(self, max_faulty: int) -> None:
        self._max_faulty = max_faulty
        # By recent round of this term, the relays with a timely bid that its block has omitted.
        self._omitted_relays: deque[Set[int]] = deque(maxlen=WINDOW_ROUND_COUNT)
        self._postponing_round_count = 0
        self._accused_leaders: set[int] = set()

    def judge_round(self, omitted_relays: Set[int]) -> bool:
        """Return whether the round has postponed bids."""
        self._omitted_relays.append(omitted_relays)
        counts = Counter(relay for relays in self._omitted_relays for relay in relays)
        is_postponing = not omitted_relays <= {relay for relay, _ in counts.most_common(self._max_faulty)}
        self._postponing_round_count += is_postponing
        # More than f leaders include an honest one, so the cause is elsewhere, such as late acknowledgements.
        return is_postponing and len(self._accused_leaders) <= self._max_faulty

    def end_solve(self) -> None:
        self._accused_leaders.clear()

    def end_term(self, leader: int) -> None:
        if self._postponing_round_count >= _MIN_ACCUSING_ROUND_COUNT:
            self._accused_leaders.add(leader)
        self._postponing_round_count = 0
        self._omitted_relays.clear()
