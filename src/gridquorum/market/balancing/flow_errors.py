"""How far the metered flow through each limit has passed the scheduled one in the latest intervals."""

from typing import Annotated, Final

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_FEEDER
from gridquorum.market.topology.limit_flows import (
    add_unknown_errors,
    confirm_flows,
    get_own_flows,
    list_limit_meters,
    split_directions,
    sum_by_limit,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# A margin is the ERROR_RANK-th largest of this many errors, so a few load steps do not change it.
ERROR_INTERVAL_COUNT: Final = 32
ERROR_RANK: Final = 8
# By limit, direction and settled interval, oldest first: the metered flow less the scheduled one.
FlowErrors = Annotated[Int64Array, BY_FEEDER]


def create_flow_errors(topology: Topology) -> FlowErrors:
    return np.zeros((topology.tree.node_count, MARKET_COUNT, 2, ERROR_INTERVAL_COUNT), np.int64)


def record_flow_errors(
    topology: Topology, errors_w: FlowErrors, scheduled_w: Int64Array, meter_w: Int64Array, is_unknown: Mask
) -> FlowErrors:
    """Add a settled interval. `scheduled_w` is by site, and the others are by meter."""
    own, sites = list_limit_meters(topology), slice(topology.site_count)
    own_w = split_directions(get_own_flows(topology, meter_w[own]))
    site_errors_w = add_unknown_errors(topology, meter_w[sites], is_unknown[sites])
    flows_w = confirm_flows(topology, own_w, is_unknown[own], meter_w[sites], site_errors_w)
    new_errors_w = flows_w - split_directions(sum_by_limit(topology, scheduled_w))
    return np.concatenate((errors_w[..., 1:], new_errors_w[..., None]), -1)


def estimate_errors(errors_w: FlowErrors) -> Int64Array:
    """Return, by limit and direction, how far the flow usually passes the schedule."""
    return np.sort(errors_w)[..., -ERROR_RANK].clip(0)
