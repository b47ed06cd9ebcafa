"""Indexes into the members for metering and settlement. Meter `i` is site `i`'s; check meters follow."""

from collections.abc import Sequence

import numpy as np

from gridquorum.market.topology.feeder_tree import FeederTree, get_feeder
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import ELECTRICITY


def compute_deposit_micros(limits_w: Sequence[int], parameters: MeteringParameters) -> int:
    """Return the collateral of a connection. `limits_w` has the greater of its two limits in each market."""
    return sum(limits_w) * parameters.deposit_micros_per_kw // 1000


class Topology:
    def __init__(self, members: Members, quorum: int) -> None:
        sites, genesis = members.sites, members.genesis
        self.genesis, self.members = genesis, members
        self.parameters = members.parameters.metering
        self.site_count = len(sites)
        self.meter_cards = members.list_meters()
        self.tree = FeederTree(members.feeder_parents, list(map(members.get_site_feeders, sites)))
        # One that has been replaced stays listed, and delivers nothing.
        self.grid_sites = members.list_grid_sites()
        # It is the only one of `grid_sites`; see `protocol/shared_limit.py`.
        self.shared_limit_site = members.shared_limit_site
        # The sites whose deviations are their own; the grid connection only absorbs them.
        self.member_sites = [index for index, site in enumerate(sites) if not site.is_grid_connection]
        self.is_member_meter = np.isin(np.arange(len(self.meter_cards)), self.member_sites)
        self.site_by_key = {
            key: index for index, site in enumerate(sites) for key in (site.owner_key, site.bidding_key)
        }
        # By site and market: the supply limit and the draw limit.
        self.connections_w = np.array(
            [[(bounds.max_supply_w, bounds.max_draw_w) for bounds in site.bounds] for site in sites], np.int64
        )
        self.required_deposits_micros = [
            compute_deposit_micros(limits_w, self.parameters)
            for limits_w in self.connections_w.max(2).tolist()
        ]
        self.validator_owner_keys = tuple(card.owner_key for card in members.validators)
        self.quorum = quorum

    def get_meter_site(self, meter: int) -> int | None:
        return meter if meter < self.site_count else None

    def get_meter_feeder(self, meter: int) -> int | None:
        """Return a check meter's feeder, or the one that a site's electricity is attached to."""
        if meter >= self.site_count:
            return meter - self.site_count
        return get_feeder(int(self.tree.site_nodes[meter, ELECTRICITY]))

    def get_departed_sites(self, interval: int) -> set[int]:
        """Return the sites that have left, and whose meters no longer count in `interval`."""
        return {site for site, first in self.members.unmetered_intervals.items() if first <= interval}

    def get_owner_key(self, site: int | None, feeder: int | None) -> PublicKey | None:
        """Return the key of the site's owner or, without a site, of the feeder's."""
        if site is not None:
            return self.members.sites[site].owner_key
        return None if feeder is None else self.members.feeders[feeder].owner_key
