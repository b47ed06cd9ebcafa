"""The feeder limits that a solve must keep."""

import numpy as np

from gridquorum.market.exchange.zones import UNLIMITED_W, Zones
from gridquorum.market.members.topology import Topology
from gridquorum.protocol.units import HORIZON


def create_zones(topology: Topology) -> Zones:
    limits_w = {}
    for feeder, revisions in topology.members.feeder_limits.items():
        if any(bounds := revisions[-1].bounds):
            ranges_w = [
                (-item.max_supply_w, item.max_draw_w) if item else (-UNLIMITED_W, UNLIMITED_W)
                for item in bounds
            ]
            limits_w[feeder] = np.array(ranges_w, np.int64).T[:, :, None].repeat(HORIZON, 2)
    return Zones.create(topology.meter_feeders[: topology.site_count], limits_w)
