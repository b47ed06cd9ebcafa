"""The cap per meter contains a lie, so it gives way where independent meters show that the drift was real."""

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.topology.limit_flows import (
    DIRECTION_SIGNS,
    GRID_LIMIT,
    get_own_flows,
    list_limit_meters,
    split_directions,
    sum_by_limit,
)
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import HEAT, Int64Array


def confirm_drift(
    topology: Topology, capped_qwh: Int64Array, row_w: Int64Array, meter_w: Int64Array, is_unknown: Mask
) -> tuple[Int64Array, Int64Array]:
    """Return by site the part of `capped_qwh` in a settled interval, and by market how much of it is real.

    A site's check meters and the grid's meter must all agree, as far as they exist and have readings.
    """
    sites, own = slice(topology.site_count), list_limit_meters(topology)
    # An estimate may be derived from the check meter, and would then agree with any lie.
    site_w = np.where(is_unknown[sites, None], row_w, meter_w[sites])
    claims_qwh = np.minimum(split_directions(capped_qwh), split_directions(site_w - row_w)).clip(0)
    losses_w = np.abs(site_w) * topology.parameters.feeder_loss_ppm // PPM
    gaps_w = sum_by_limit(topology, site_w + losses_w) - get_own_flows(topology, meter_w[own])
    totals_qwh = sum_by_limit(topology, claims_qwh)
    shares_ppm = (totals_qwh - split_directions(gaps_w).clip(0)).clip(0) * PPM // totals_qwh.clip(1)

    is_known = np.broadcast_to(~is_unknown[own, None, None], shares_ppm.shape).copy()
    is_known[GRID_LIMIT] &= bool(topology.grid_sites)
    is_known[GRID_LIMIT, HEAT] = False
    shares_ppm = topology.tree.reduce_paths(np.minimum, np.where(is_known, shares_ppm, PPM))
    shares_ppm *= topology.tree.reduce_paths(np.logical_or, is_known)
    site_shares_ppm = topology.tree.spread_to_sites(shares_ppm)
    signed_qwh = claims_qwh * DIRECTION_SIGNS
    return signed_qwh.sum(2), (signed_qwh * site_shares_ppm // PPM).sum((0, 2))
