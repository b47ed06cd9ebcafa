"""A correction that balances only within the tolerance, at the maximum price, counts as infeasible."""

from typing import Final

import numpy as np

from gridquorum.market.balancing.corrections import is_too_late
from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import Revision, SolveFailure

MAX_REDUCTION_COUNT: Final = 3


def may_reduce_correction(solve: Solve) -> bool:
    """Whether the correction `solve` may still give up its later intervals or a part of its relief."""
    count = sum(item in (Revision.HORIZON, Revision.RELIEF) for item in solve.task.revisions)
    return count < MAX_REDUCTION_COUNT and not is_too_late(solve.task.first_interval, solve.time_ms)


def is_at_threatened_limit(solve: Solve, failure: SolveFailure) -> bool:
    task, key = (
        solve.task.correction,
        (get_node(failure.feeder), failure.market, int(failure.imbalance_w > 0)),
    )
    return (
        task is not None and failure.interval == solve.task.first_interval and bool(task.is_threatened[key])
    )


def describe_shortage(topology: Topology, solve: Solve) -> SolveFailure | None:
    """Return the failure of such a solve. None if it gives relief, and no release could give as much."""
    task, correction, prices = solve.task.correction, solve.correction, solve.search.prices
    if task is None or correction is None or prices is None or solve.failure_cause is not None:
        return None
    zones, power_w = solve.exchange.zones, solve.bids.answers.power_w
    excess_w = zones.find_excesses(zones.sum_rows(power_w))
    excess_w[0] = solve.imbalance_w
    is_scarce = 2 * prices[..., 0] * np.sign(excess_w[..., 0]) > solve.exchange.max_price
    is_scarce &= task.is_threatened.any((0, 2))
    if not (shortages_w := excess_w[..., 0] * is_scarce).any():
        return None
    zone, market = map(int, np.unravel_index(np.abs(shortages_w).argmax(), shortages_w.shape))
    shortage_w = int(shortages_w[zone, market])
    relief_w = (correction.expected_w[:, market] - power_w[:, market, 0]) * np.sign(shortage_w)
    has_relief = (relief_w[list(topology.member_sites)] > MIN_TOLERANCE_W).any()
    feeder = zones.feeders[zone - 1] if zone else None
    failure = SolveFailure(market, correction.interval, shortage_w, feeder=feeder)
    # A shortage at another limit would halve the share.
    may_release = is_at_threatened_limit(solve, failure) and may_reduce_correction(solve)
    return None if has_relief and not (may_release and solve.has_search_time()) else failure
