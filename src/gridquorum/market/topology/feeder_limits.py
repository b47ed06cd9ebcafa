"""The feeder limits that a solve must keep."""

from typing import Final

import numpy as np

from gridquorum.market.topology.restrictions import Restrictions
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE, Int64Array

UNLIMITED_W: Final = 1 << 60
# A solve aims this share of a limit below it, so that it can end without an overload.
PLAN_SLACK_DIVISOR: Final = 20_000
# The largest such share: that of a correction in its own interval, where relief expires during the search.
LIMIT_SLACK_DIVISOR: Final = 2000


def compute_limits(
    topology: Topology, restrictions: Restrictions, first_interval: int
) -> dict[int, Int64Array]:
    """Return `compute_feeder_limits` of each feeder that has limits."""
    return {
        feeder: compute_feeder_limits(topology.members, restrictions, feeder, first_interval)
        for feeder, revisions in topology.members.feeder_limits.items()
        if any(revisions[-1].bounds)
    }


def compute_feeder_limits(
    members: Members, restrictions: Restrictions, feeder: int, first_interval: int
) -> Int64Array:
    """Return the lowest and the highest flow, each by market and interval of a plan from `first_interval`."""
    limits_w = np.full((2, *VECTOR_SHAPE), UNLIMITED_W, np.int64)
    for approved in members.feeder_limits.get(feeder, ())[-1:]:
        for market, (bounds, firm_bounds) in enumerate(
            zip(approved.bounds, approved.firm_bounds, strict=True)
        ):
            if bounds is None:
                continue
            pairs_w = np.array((bounds.max_supply_w, bounds.max_draw_w))
            if firm_bounds and (restriction := restrictions[market].get(feeder)):
                intervals = range(first_interval, first_interval + HORIZON)
                items = (restriction.bounds_by_interval.get(interval, bounds) for interval in intervals)
                # The members may have raised the firm limits since.
                pairs_w = np.array([(item.max_supply_w, item.max_draw_w) for item in items]).clip(
                    (firm_bounds.max_supply_w, firm_bounds.max_draw_w), pairs_w
                )
            limits_w[:, market] = np.atleast_2d(pairs_w).T
    limits_w[0] *= -1
    return limits_w
