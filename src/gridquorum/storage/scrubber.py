"""Decides when to check which archive segment. Without that, damage would show only on a block's read."""

from typing import Final

from gridquorum.storage.maintenance import SegmentCheck
from gridquorum.storage.store import Store

# The checks' share of the time, and the pause after the last one of a pass.
TIME_SHARE: Final = 0.01
PASS_INTERVAL_S: Final = 60.0


class Scrubber:
    """Each pass goes from the latest segment down, and the first one begins at once."""

    def __init__(self, store: Store) -> None:
        self._store = store
        self._max_height = store.height
        self._next_check_s = 0.0

    def take_check(self, now_s: float) -> SegmentCheck | None:
        if now_s < self._next_check_s:
            return None
        if (check := self._store.create_segment_check(self._max_height or self._store.height)) is None:
            self._max_height, self._next_check_s = 0, now_s + PASS_INTERVAL_S
        return check

    def finish_check(self, check: SegmentCheck, duration_s: float, now_s: float) -> None:
        self._store.finish_segment_check(check)
        self._max_height = check.heights.start - 1
        # A check that has waited for a solve must not postpone the next one by hours.
        pause_s = min(duration_s / TIME_SHARE, PASS_INTERVAL_S)
        # The rest of an archive that has returned is withheld from peers until it is checked.
        if check.returned_count:
            pause_s = 0.0
        self._next_check_s = now_s + (pause_s if self._max_height else PASS_INTERVAL_S)
