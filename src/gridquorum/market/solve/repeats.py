"""A published solve that ran out of time is repeated, and the repeat goes on where that solve had to stop."""

from typing import Annotated, Final

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.exchange.update import WarmStart
from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# This many overdue solves fit between a roll and the next one.
MAX_OVERDUE_REPEAT_COUNT: Final = 12


class Repeat(Record, frozen=True):
    """What a repeat takes over. The fields are those of `Task`."""

    search: WarmStart | None = None
    range_extensions_w: tuple[Annotated[Int64Array, BY_SITE], ...] = ()
    min_allowed_w: Annotated[Int64Array, BY_SITE] | None = None


def save_search(solve: Solve) -> WarmStart:
    """The shrinking steps of an overdue solve move its vectors and weights away from the optimum."""
    full = include_all_sites(solve.search)
    exchange, prices = full.exchange, full.exchange.requests.zone_prices
    return WarmStart(
        solve.task.first_interval,
        prices[0],
        full.answers.power_w,
        exchange.weights.searched,
        exchange.zones.list_premiums(prices),
        step_count=full.resumed_step_count + full.step_count,
    )


def plan_repeat(solve: Solve, overdue_count: int, extension_w: Int64Array | None) -> Repeat | None:
    """Return None if the published `solve` needs no repeat. It had no time to retry with `extension_w`."""
    if overdue_count > MAX_OVERDUE_REPEAT_COUNT or (overdue_count == 0 and extension_w is None):
        return None
    # Containment has removed an excess on purpose.
    if solve.task.containment is not None:
        return Repeat(solve.unfinished_search)
    extensions_w, allowed_w = solve.task.range_extensions_w, solve.bids.limits.allowed_w
    if extension_w is not None:
        extensions_w, allowed_w = (*extensions_w, extension_w), allowed_w + extension_w
    return Repeat(solve.unfinished_search, extensions_w, allowed_w)
