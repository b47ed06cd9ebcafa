"""A provisional plan is followed by a *repeat*, which gives way to any other solve.

It opens at once. If time has run out, it resumes the search. If a held site has kept the plan from being
certified, the repeat awaits that site, whose agent may be slow or restarting. An agent that returns later
asks for a solve.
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


class Repeat(Record, frozen=True):
    """What a repeat takes over. The fields are those of `Task`."""

    search: WarmStart | None = None
    range_extensions_w: tuple[Annotated[Int64Array, BY_SITE], ...] = ()
    min_allowed_w: Annotated[Int64Array, BY_SITE] | None = None


def plan_repeat(solve: Solve, overdue_count: int, deniers: tuple[int, ...]) -> Repeat | None:
    """Return None if the published `solve` needs no repeat."""
    if not 0 < overdue_count <= MAX_OVERDUE_REPEAT_COUNT:
        return None
    is_out_of_time = solve.search.phase == Phase.BALANCING or solve.postponed_task is not None
    # A site that is down, or that leaves every solve, would otherwise cause repeats without end.
    may_help = solve.tracker.is_present | solve.is_at_offer
    is_useful = any(may_help[site] and solve.may_await(site) for site in deniers)
    if not is_out_of_time and (solve.task.is_repeat or not is_useful):
        return None
    # Containment has removed an excess on purpose.
    if solve.task.containment is not None:
        return Repeat(solve.unfinished_search)
    extensions_w = (solve.postponed_task or solve.task).range_extensions_w
    allowed_w = sum(extensions_w[len(solve.task.range_extensions_w) :], solve.bids.limits.allowed_w)
    return Repeat(solve.unfinished_search, extensions_w, allowed_w)
