"""How a correction awaits the sites that earlier solves have found slow. Each wait shortens its relief.

1. They begin as detached sites, however large (see `renewals.py`). So they cost one or two answers, and pace
   the search only if it fails without them, or if they move the prices.
2. With less than MIN_WAITING_REST_MS of the interval left, it does not await them. If it then fails, a retry
   awaits those whose room could prevent that.
"""

from collections.abc import Iterable
from typing import Final

import numpy as np

from gridquorum.market.solve.attendance import find_relieving_sites
from gridquorum.market.solve.site_tracker import RETURN_TIMEOUT_MS
from gridquorum.market.solve.solve import Solve, Task
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import INTERVAL_MS

# Two of the slowest answers take a sixth of this.
MIN_WAITING_REST_MS: Final = 12 * RETURN_TIMEOUT_MS


def may_await_slow_sites(correction: Task) -> bool:
    """Apply rule 2."""
    return INTERVAL_MS - correction.budget.start_ms % INTERVAL_MS >= MIN_WAITING_REST_MS


def list_needed_sites(solve: Solve, slow_sites: Iterable[int]) -> tuple[int, ...]:
    """Return the `slow_sites` that the retry of rule 2 awaits."""
    is_infeasible = solve.failure_cause in (FailureCause.INFEASIBLE, FailureCause.UNCONVERGED)
    if solve.correction is None or not is_infeasible:
        return ()
    is_slow = np.isin(np.arange(solve.site_count), list(slow_sites))
    is_slow[list(solve.task.awaited_sites)] = False
    is_needed = find_relieving_sites(solve, is_slow & solve.tracker.is_unobserved & ~solve.bids.is_contained)
    return tuple(np.flatnonzero(is_needed).tolist())
