"""A provisional plan is followed by a *repeat*, which gives way to any other solve.

If time has run out, the repeat opens at once and resumes the search. If only a held site has kept the plan
from being certified, that site's agent asks for a solve when it returns. The repeat follows if it has not.
"""

from typing import Annotated, Final

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.solve.search_state import Phase
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# This many provisional plans fit between a roll and the next one.
MAX_OVERDUE_REPEAT_COUNT: Final = 12
# Longer than an agent needs to restart.
HELD_REPEAT_DELAY_MS: Final = 20_000


class Repeat(Record, frozen=True):
    """What a repeat takes over. But for the last, the fields are those of `Task`."""

    search: WarmStart | None = None
    range_extensions_w: tuple[Annotated[Int64Array, BY_SITE], ...] = ()
    min_allowed_w: Annotated[Int64Array, BY_SITE] | None = None
    start_ms: int = 0


def plan_repeat(solve: Solve, overdue_count: int) -> Repeat | None:
    """Return None if the published `solve` needs no repeat."""
    if not 0 < overdue_count <= MAX_OVERDUE_REPEAT_COUNT:
        return None
    is_out_of_time = solve.search.phase == Phase.BALANCING or solve.postponed_task is not None
    # A site that has had its time to return could otherwise cause a solve every HELD_REPEAT_DELAY_MS.
    if solve.task.is_repeat and not is_out_of_time:
        return None
    start_ms = solve.time_ms + HELD_REPEAT_DELAY_MS * (not is_out_of_time)
    # Containment has removed an excess on purpose.
    if solve.task.containment is not None:
        return Repeat(solve.unfinished_search, start_ms=start_ms)
    extensions_w = (solve.postponed_task or solve.task).range_extensions_w
    allowed_w = sum(extensions_w[len(solve.task.range_extensions_w) :], solve.bids.limits.allowed_w)
    return Repeat(solve.unfinished_search, extensions_w, allowed_w, start_ms)
