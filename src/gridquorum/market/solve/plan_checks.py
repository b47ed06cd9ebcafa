"""The promises of a schedule, checked on its rows alone and without the search's running sums."""

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.ranges import DRAW, SUPPLY, find_excesses, measure_range
from gridquorum.market.solve.errors import SolveError
from gridquorum.market.solve.solve import Solve
from gridquorum.protocol.units import HORIZON, Int64Array


def check_plan(plan: Plan, solve: Solve) -> None:
    """Raise SolveError unless the intervals that `plan` trades keep the terms of `solve`.

    An amendment's other intervals were checked under their own solve's terms.
    """
    power_w, shift_w = plan.power_w, plan.shift_w
    if offset := solve.task.first_interval - plan.first_interval:
        power_w, shift_w = np.roll(power_w, -offset, -1), np.roll(shift_w, -offset, -1)
    is_broken = np.abs(power_w.sum(0) - shift_w) > solve.search.balance_tolerance_w
    is_broken |= find_passed_limits(power_w, solve)
    if is_broken[:, : HORIZON if plan.amended_interval is None else 1].any():
        raise SolveError(f"the plan of solve {solve.number} is unbalanced, or passes a bound or a limit")


def find_passed_limits(power_w: Int64Array, solve: Solve) -> Mask:
    """Return by market and interval whether `power_w` passes a site's bounds or a feeder's limit in `solve`.

    `solve` must have the rows of all sites.
    """
    bounds_w, zones = solve.bids.bounds_w, solve.exchange.zones
    is_beyond = find_excesses(measure_range(power_w), bounds_w)
    beyond_w, bounds_w = power_w[is_beyond], bounds_w[is_beyond]
    is_passed = ((beyond_w < -bounds_w[..., SUPPLY, None]) | (beyond_w > bounds_w[..., DRAW, None])).any(0)
    return np.asarray(is_passed | zones.find_overloads(zones.sum_rows(power_w)).any(0))
