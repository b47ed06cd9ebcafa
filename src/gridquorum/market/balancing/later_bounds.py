"""A single-interval correction plans no later interval, so each site gets a share of the later limits' room.

A ramp could otherwise carry its relief into an overload of a later limit, which would fail every roll.
"""

import numpy as np

from gridquorum.market.balancing.margins import Margins
from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.scheduled_interval import Positions
from gridquorum.market.topology.feeder_limits import LIMIT_SLACK_DIVISOR, UNLIMITED_W
from gridquorum.market.topology.limit_flows import DIRECTION_SIGNS, sum_by_limit
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import HORIZON, MAX_POWER_W, VECTOR_SHAPE, Int64Array


def compute_later_bounds(
    topology: Topology, positions: Positions, first_interval: int, margins: Margins, bounds_w: Int64Array
) -> Int64Array:
    """Return by site, direction, market and interval the lowest and the highest draw that keep every limit.

    The sites behind a limit share its room by the widths of `bounds_w`. They are unbounded in the first
    interval, and in those without rows.
    """
    tree, rows_w = topology.tree, np.zeros((topology.site_count, *VECTOR_SHAPE), np.int64)
    is_bounded = np.zeros(HORIZON, np.bool_)
    for column in range(1, HORIZON):
        if position := positions.get(first_interval + column):
            rows_w[..., column], is_bounded[column] = position.power_w, True
    flows_w = sum_by_limit(topology, rows_w)[margins.limits, :, None] * DIRECTION_SIGNS[:, None]
    room_w = margins.limits_w - margins.limits_w // LIMIT_SLACK_DIVISOR - margins.margins_w - flows_w
    widths_w = bounds_w.sum(-1)
    totals_w = sum_by_limit(topology, widths_w)[margins.limits, :, None, None].clip(1)
    shares_ppm = np.full((tree.node_count, *room_w.shape[1:]), PPM, np.int64)
    is_limited = is_bounded & (margins.limits_w < UNLIMITED_W)
    shares_ppm[margins.limits] = np.where(is_limited, room_w.clip(0, totals_w) * PPM // totals_w, PPM)
    shares_ppm = tree.spread_to_sites(tree.reduce_paths(np.minimum, shares_ppm))
    changes_w = shares_ppm * widths_w[..., None, None] // PPM * DIRECTION_SIGNS[:, None]
    return np.asarray((rows_w[:, :, None] + changes_w).clip(-MAX_POWER_W, MAX_POWER_W).swapaxes(1, 2))
