"""What the meters show of the flows that limits apply to.

Arrays *by limit* are by node, as in `feeder_tree.py`, with the grid connection at GRID_LIMIT.
Arrays *by direction* continue with supply and draw, each positive its own way. The grid's draw is import.

A flow counts only as far as the limit's own meter and the sum of the sites' meters both show it. No single
meter can therefore invent one.
"""

from typing import Final

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import ELECTRICITY, HEAT, Int64Array

GRID_LIMIT: Final = ROOT
DIRECTION_SIGNS: Final = np.array([-1, 1], np.int64)


def split_directions(draw_w: Int64Array) -> Int64Array:
    return draw_w[..., None] * DIRECTION_SIGNS


def sum_by_limit(topology: Topology, site_values: Int64Array) -> Int64Array:
    """`site_values` is by site and market, and may continue with further axes."""
    sums = topology.tree.sum_subtrees(site_values)
    sums[GRID_LIMIT] -= site_values[topology.grid_sites].sum(0)
    sums[GRID_LIMIT, HEAT] = 0
    return sums


def compute_feeder_flows(topology: Topology, site_values: Int64Array) -> Int64Array:
    """Extend powers or energies by site with those through the check meters, with the expected losses."""
    through = site_values + np.abs(site_values) * topology.parameters.feeder_loss_ppm // PPM
    return np.vstack((site_values, topology.tree.sum_subtrees(through)[1:]))


def apply_net_sum(topology: Topology, total: Int64Array, site_values: Int64Array) -> Int64Array:
    """Return the `total` to publish. A shared limit applies to the members' net sum, not to their draw."""
    total = total.copy()
    if topology.shared_limit_site is not None:
        total[ELECTRICITY] = site_values[topology.member_sites, ELECTRICITY].sum(0, np.int64)
    return total


def list_limit_meters(topology: Topology) -> list[int]:
    """Return each limit's own meter. A district without a grid connection has no such limit."""
    return [max(topology.grid_sites, default=0), *range(topology.site_count, len(topology.meter_cards))]


def get_own_flows(topology: Topology, meter_w: Int64Array) -> Int64Array:
    """Return the draw through each limit, given its own meter's. The grid's meter counts import as supply."""
    flows_w = meter_w.copy()
    flows_w[GRID_LIMIT, ELECTRICITY] *= -bool(topology.grid_sites)
    flows_w[GRID_LIMIT, HEAT] = 0
    return flows_w


def add_unknown_errors(
    topology: Topology, site_w: Int64Array, is_unknown: Mask, errors_w: Int64Array | int = 0
) -> Int64Array:
    """Return by site and direction how far its power may pass `site_w`: if unknown, up to its connection."""
    room_w = topology.connections_w - split_directions(site_w)
    return np.where(is_unknown[:, None, None], room_w, np.minimum(errors_w, room_w.clip(0)))


def confirm_flows(
    topology: Topology,
    own_flows_w: Int64Array,
    is_own_unknown: Mask,
    site_w: Int64Array,
    errors_w: Int64Array,
) -> Int64Array:
    """Return the flows by limit and direction. `errors_w` is from `add_unknown_errors`.

    Each is that of the limit's own meter, but at most what the sites' meters explain. Without the limit's own
    meter, the flow is the sum of the sites'.
    """
    site_w = split_directions(site_w)
    explained_w = _explain_flows(topology, site_w + errors_w)
    return np.where(
        is_own_unknown[:, None, None],
        sum_by_limit(topology, site_w),
        np.minimum(own_flows_w, explained_w),
    )


def attribute_flows(
    topology: Topology, flows_w: Int64Array, site_w: Int64Array, errors_w: Int64Array
) -> Int64Array:
    """Return by site and market the part of `flows_w` that only the sites with `errors_w` explain.

    They must buy it, or a limit's meter could invent a flow while an accomplice withholds its readings.
    """
    if not errors_w.any():
        return np.zeros_like(site_w)
    site_w = split_directions(site_w)
    room_w = errors_w.clip(0)
    totals_w = sum_by_limit(topology, room_w)
    shares_ppm = (flows_w - _explain_flows(topology, site_w)).clip(0, totals_w) * PPM // totals_w.clip(1)
    shares_ppm = topology.tree.spread_to_sites(topology.tree.reduce_paths(np.maximum, shares_ppm))
    return np.asarray((room_w * shares_ppm // PPM * DIRECTION_SIGNS).sum(2))


def _explain_flows(topology: Topology, site_w: Int64Array) -> Int64Array:
    """Return the largest flows that honest meters could show, given the sites' by direction."""
    parameters = topology.parameters
    slack_ppm = 2 * (parameters.meter_tolerance_ppm + parameters.meter_noise_ppm) + parameters.feeder_loss_ppm
    return sum_by_limit(topology, site_w + np.abs(site_w) * slack_ppm // PPM)
