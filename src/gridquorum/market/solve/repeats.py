"""A provisional plan is followed by a *repeat*, which opens at once and gives way to any other solve.

1. If time has run out, the repeat resumes the search. A further one follows only while that makes progress,
   or to try the ranges of a release. A search that circles would otherwise keep the district solving.
2. If a held site has kept the plan from being certified, one repeat awaits that site, whose agent may be slow
   or restarting. An agent that returns later asks for a solve.
3. Any other solve starts from an unfinished search that is near its optimum, also from that of a repeat which
   has given way. The published rows and prices are further from it, since balancing has moved them.
4. A search that slow sites have paced until its timeout has had only a few steps, and would time out again
   from the same start. So the next solve resumes it whatever its gap, and rule 1 applies to it too.

journal/repeats.md has the evidence for the constants.
"""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.solve.commitment import EXTREME_PRICE_DIVISOR
from gridquorum.market.solve.search import save_search
from gridquorum.market.solve.search_state import Phase
from gridquorum.market.solve.slow_exchange import EARLY_PLAN_GAP_PERCENT
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# This many provisional plans fit between a roll and the next one.
MAX_OVERDUE_REPEAT_COUNT: Final = 12
# A repeat has made progress if it leaves less than this of the least duality gap so far.
PROGRESS_EIGHTHS: Final = 7
# A larger gap is stored as this.
MAX_GAP_PERCENT: Final = 1 << 62


class Repeat(Record, frozen=True):
    """What a repeat takes over. The first fields are those of `Task`."""

    search: WarmStart | None = None
    range_extensions_w: tuple[Annotated[Int64Array, BY_SITE], ...] = ()
    min_allowed_w: Annotated[Int64Array, BY_SITE] | None = None
    # The `Search.gap_percent` of `search`.
    gap_percent: int = 0
    # The least one of the overdue solves in a row so far, and whether the last of them has made progress.
    min_gap_percent: int | None = None
    has_progressed: bool = False
    # Whether `search` is that of a solve which has timed out.
    has_timed_out: bool = False

    def get_accurate_search(self) -> WarmStart | None:
        """Apply rules 3 and 4. Another solve has other terms, to which its steps must adapt undamped."""
        if self.search is None or (self.gap_percent > EARLY_PLAN_GAP_PERCENT and not self.has_timed_out):
            return None
        return replace(self.search, step_count=0)


def is_repeat_due(solve: Solve, last: Repeat, overdue_count: int, deniers: tuple[int, ...]) -> bool:
    """Apply rules 1 and 2 to the published `solve`. `last` is from the solve before it."""
    if not 0 < overdue_count <= MAX_OVERDUE_REPEAT_COUNT:
        return False
    if solve.postponed_task is not None:
        return True
    if solve.search.phase == Phase.BALANCING:
        # The gap of a search that converges is noisy, so one repeat without progress may follow one with it.
        is_first = not solve.task.is_repeat or last.min_gap_percent is None
        return is_first or last.has_progressed or _has_progressed(solve, last)
    # A site that is down, or that leaves every solve, would otherwise cause repeats without end.
    may_help = solve.tracker.is_present | solve.is_at_offer
    return not solve.task.is_repeat and any(may_help[site] and solve.may_await(site) for site in deniers)


def create_repeat(solve: Solve, last: Repeat) -> Repeat:
    """Return what follows from the published `solve`. `last` is from the solve before it."""
    if solve.is_certified:
        return Repeat()
    gap_percent = min(solve.search.gap_percent, MAX_GAP_PERCENT)
    repeat = Repeat(solve.unfinished_search, gap_percent=gap_percent)
    if solve.search.phase == Phase.BALANCING and not solve.is_early_plan:
        if solve.task.is_repeat and last.min_gap_percent is not None:
            gap_percent = min(gap_percent, last.min_gap_percent)
        repeat = replace(repeat, min_gap_percent=gap_percent, has_progressed=_has_progressed(solve, last))
    # Containment has removed an excess on purpose.
    if solve.task.containment is not None:
        return repeat
    extensions_w = (solve.postponed_task or solve.task).range_extensions_w
    allowed_w = sum(extensions_w[len(solve.task.range_extensions_w) :], solve.bids.limits.allowed_w)
    return replace(repeat, range_extensions_w=extensions_w, min_allowed_w=allowed_w)


def resume_after_timeout(solve: Solve, last: Repeat) -> tuple[Repeat, bool]:
    """Apply rule 4 to the timed-out `solve`. Return what the next one takes over, and if a repeat is due."""
    search = solve.unfinished_search
    if solve.tracker.paced_stage is None or search is None or solve.correction is not None:
        return last, False
    # Such prices come from a constraint that is in the way, and are further from the optimum than any start.
    is_diverging = EXTREME_PRICE_DIVISOR * np.abs(search.prices).max() > solve.exchange.max_price
    if is_diverging or not is_repeat_due(solve, last, 1, ()):
        return Repeat(), False
    return replace(create_repeat(solve, last), has_timed_out=True), True


def record_progress(repeat: Repeat, superseded: Solve) -> Repeat:
    """Apply rule 3 to the open repeat `superseded`. A revised one has searched under other terms."""
    search = superseded.search
    is_searching = search.phase == Phase.SEARCHING and search.prices is not None
    if repeat.search is None or not is_searching or superseded.task.revisions or superseded.is_waiting:
        return repeat
    if search.gap_percent >= repeat.gap_percent:
        return repeat
    saved = save_search(search, superseded.task.first_interval)
    return replace(repeat, search=saved, gap_percent=search.gap_percent)


def _has_progressed(solve: Solve, last: Repeat) -> bool:
    min_gap_percent = last.min_gap_percent if solve.task.is_repeat else None
    return min_gap_percent is not None and 8 * solve.search.gap_percent < PROGRESS_EIGHTHS * min_gap_percent
