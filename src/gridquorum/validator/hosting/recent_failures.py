"""Finds every failed solve in the finalized headers, also one that another solve follows at once."""

import logging
from collections.abc import Callable
from itertools import takewhile
from typing import Final

from gridquorum.health.ledger import describe_failed_solve
from gridquorum.protocol.blocks import Header
from gridquorum.protocol.outcome import FailureCause, SolveEnd, Trigger
from gridquorum.protocol.units import INTERVAL_MS

# After a restart, the end of a failed solve is searched for in this many headers: over an interval's worth.
MAX_FAILURE_SEARCH_BLOCK_COUNT: Final = 1024
# A later schedule does not undo the excess, and this outlasts the corrected interval and any client's poll.
REPORT_DURATION_MS: Final = INTERVAL_MS
# After any other cause, the next correction tries the same limit again.
_EXCESS_CAUSES: Final = (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED)

_logger: Final = logging.getLogger(__name__)


class RecentFailures:
    def __init__(self, read_header: Callable[[int], Header | None]) -> None:
        self._read_header = read_header
        self._checked_height = 0
        self._failed_correction: SolveEnd | None = None
        self._expiry_ms = 0

    def get_failed_correction(self, time_ms: int) -> SolveEnd | None:
        return self._failed_correction if time_ms < self._expiry_ms else None

    def read_new_headers(self, height: int, time_ms: int) -> None:
        """Log each solve that has failed within REPORT_DURATION_MS, unless a retry can replace it."""
        heights = range(height, self._checked_height, -1)[:MAX_FAILURE_SEARCH_BLOCK_COUNT]
        self._checked_height = height
        headers = filter(None, map(self._read_header, heights))
        recent_headers = takewhile(lambda item: time_ms - item.context.time_ms < REPORT_DURATION_MS, headers)
        for header in reversed(list(recent_headers)):
            if (end := header.outcome.solve_end) is None or end.failure is None:
                continue
            # A retry after a shortage in the current interval gives only a part of the relief.
            is_excess = (
                end.trigger == Trigger.CORRECTION
                and end.failure.cause in _EXCESS_CAUSES
                and (not end.is_retried or end.failure.interval <= header.context.time_ms // INTERVAL_MS)
            )
            if is_excess:
                self._failed_correction, self._expiry_ms = end, header.context.time_ms + REPORT_DURATION_MS
            if is_excess or not end.is_retried:
                trigger = end.trigger.name.lower()
                extra = {"height": header.context.height, "solve": end.solve, "trigger": trigger}
                _logger.warning("%s: %s", trigger, describe_failed_solve(end), extra=extra)
