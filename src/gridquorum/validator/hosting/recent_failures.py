"""Finds every failed solve in the finalized headers, also one that another solve follows at once."""

import logging
from collections.abc import Callable
from itertools import takewhile
from typing import Final

from msgspec.structs import replace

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
        """Log each solve of the last REPORT_DURATION_MS that has finally failed, or has lacked relief."""
        heights = range(height, self._checked_height, -1)[:MAX_FAILURE_SEARCH_BLOCK_COUNT]
        self._checked_height = height
        headers = filter(None, map(self._read_header, heights))
        recent_headers = takewhile(lambda item: time_ms - item.context.time_ms < REPORT_DURATION_MS, headers)
        for header in reversed(list(recent_headers)):
            if (end := header.outcome.solve_end) is None or (end.failure or end.shortage) is None:
                continue
            is_infeasible = end.failure is not None and end.failure.cause in _EXCESS_CAUSES
            if end.trigger == Trigger.CORRECTION and not end.is_retried and (is_infeasible or end.shortage):
                self._failed_correction = end if is_infeasible else replace(end, failure=end.shortage)
                self._expiry_ms = header.context.time_ms + REPORT_DURATION_MS
            if not end.is_retried:
                trigger = end.trigger.name.lower()
                extra = {"height": header.context.height, "solve": end.solve, "trigger": trigger}
                _logger.warning("%s: %s", trigger, describe_failed_solve(end), extra=extra)
