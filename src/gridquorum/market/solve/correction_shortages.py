"""A correction that balances only within the tolerance, at the maximum price, counts as infeasible."""

import numpy as np

from gridquorum.market.exchange.zones import MIN_TOLERANCE_W
from gridquorum.market.solve.correction_retries import may_retry_correction
from gridquorum.market.solve.solve import Solve
from gridquorum.market.topology.limit_flows import GRID_LIMIT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.outcome import SolveFailure


def describe_shortage(topology: Topology, solve: Solve, time_ms: int) -> SolveFailure | None:
    """Return the failure of such a solve. None if it gives relief, and no retry could give as much."""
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
    # A shortage at another limit would halve the share.
    is_threatened = task.is_threatened[
        GRID_LIMIT if feeder is None else 1 + feeder, market, int(shortage_w > 0)
    ]
    if has_relief and not (is_threatened and may_retry_correction(task, correction.interval, time_ms)):
        return None
    return SolveFailure(market, correction.interval, shortage_w, feeder=feeder)
