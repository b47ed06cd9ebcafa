"""The deadlines that let a plan answer drift within one timeout, however long a site makes each solve.

A solve has the whole response time. If drift becomes due meanwhile, it keeps at most half of that, and the
next solve gets the rest. These deadlines only end a search that is near its result. The solve still awaits
each slow site before it would be held, and has its whole timeout. A retry has no such deadlines.
"""

from typing import Final

from msgspec import Struct

# This fraction of the timeout is left for a meter to show a step, and for the sites to get their rows.
DELIVERY_TIMEOUT_DIVISOR: Final = 6
# The open solve, and the one that plans the drift.
SOLVE_COUNT: Final = 2
# Strictness and the search end by these fractions of the timeout before the plan is due.
STRICT_TIMEOUT_DIVISOR: Final = 4
CLOSING_TIMEOUT_DIVISOR: Final = 6
# Drift does not end a search with a larger duality gap, whose prices and rows can be far from the optimum.
MAX_SHORTENED_GAP_PERCENT: Final = 3200
_NEVER_MS: Final = 1 << 62


class DriftDeadlines(Struct, frozen=True, order=True):
    strict_ms: int = _NEVER_MS
    closing_ms: int = _NEVER_MS


def plan_drift_deadlines(time_ms: int, wait_start_ms: int | None, timeout_ms: int) -> DriftDeadlines:
    """For a solve that opens now. Its drift has waited for the last one since `wait_start_ms`, if at all."""
    response_ms = _get_response_time_ms(timeout_ms)
    wait_ms = 0 if wait_start_ms is None else time_ms - wait_start_ms
    # After a longer wait, such as a halt of the ledger, no solve could be in time.
    wait_ms = min(wait_ms, response_ms // SOLVE_COUNT) if wait_ms < response_ms else 0
    return _create_deadlines(time_ms - wait_ms + response_ms, timeout_ms)


def shorten_drift_deadlines(deadlines: DriftDeadlines, time_ms: int, timeout_ms: int) -> DriftDeadlines:
    """For the open solve, when further drift becomes due."""
    end_ms = time_ms + _get_response_time_ms(timeout_ms) // SOLVE_COUNT
    return min(deadlines, _create_deadlines(end_ms, timeout_ms))


def _get_response_time_ms(timeout_ms: int) -> int:
    return timeout_ms - timeout_ms // DELIVERY_TIMEOUT_DIVISOR


def _create_deadlines(end_ms: int, timeout_ms: int) -> DriftDeadlines:
    divisors = STRICT_TIMEOUT_DIVISOR, CLOSING_TIMEOUT_DIVISOR
    return DriftDeadlines(*(end_ms - timeout_ms // divisor for divisor in divisors))
