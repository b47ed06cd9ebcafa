"""The zones of feeders without parents."""

from gridquorum.market.exchange.zones import Zones
from gridquorum.market.topology.feeder_tree import FeederTree


def create_flat_zones(site_feeders, limits_w=None):
    """`site_feeders` has each site's feeder in both markets, or None."""
    feeder_count = 1 + max({*site_feeders, *(limits_w or ())} - {None}, default=-1)
    return Zones.create(
        FeederTree([None] * feeder_count, [(item, item) for item in site_feeders]), limits_w or {}
    )
