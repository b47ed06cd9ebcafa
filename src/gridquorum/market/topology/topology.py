"""Indexes into the members for metering and settlement. Meter `i` is site `i`'s; check meters follow."""

import numpy as np

from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import MARKET_COUNT


class Topology:
    def __init__(self, members: Members, quorum: int) -> None:
        sites, genesis = members.sites, members.genesis
        self.genesis, self.members = genesis, members
        self.parameters = members.parameters.metering
        self.site_count = len(sites)
        self.meter_cards = members.list_meters()
        feeder_indexes: dict[str | None, int] = {card.feeder: i for i, card in enumerate(members.feeders)}
        self.site_feeders = tuple(feeder_indexes.get(site.feeder) for site in sites)
        # No card names a parent yet, or a feeder for each market.
        self.tree = FeederTree(
            [None] * len(members.feeders), [(feeder,) * MARKET_COUNT for feeder in self.site_feeders]
        )
        self.feeder_sites: tuple[list[int], ...] = tuple([] for _ in members.feeders)
        for site, feeder in enumerate(self.site_feeders):
            if feeder is not None:
                self.feeder_sites[feeder].append(site)
        # By meter; -1 for a site without a feeder.
        self.meter_feeders = np.array(
            [
                *(-1 if feeder is None else feeder for feeder in self.site_feeders),
                *range(len(self.feeder_sites)),
            ],
            np.int64,
        )
        # One that has been replaced stays listed, and delivers nothing.
        self.grid_sites = members.list_grid_sites()
        # The sites whose deviations are their own; the grid connection only absorbs them.
        self.member_sites = [index for index, site in enumerate(sites) if not site.is_grid_connection]
        self.is_member_meter = np.isin(np.arange(len(self.meter_cards)), self.member_sites)
        # The meters that the grid connection's is compared with.
        self.district_meters = [
            *range(self.site_count, self.site_count + len(members.feeders)),
            *(site for site in self.member_sites if self.site_feeders[site] is None),
        ]
        self.site_by_key = {
            key: index for index, site in enumerate(sites) for key in (site.owner_key, site.bidding_key)
        }
        # By site and market: the supply limit and the draw limit.
        self.connections_w = np.array(
            [[(bounds.max_supply_w, bounds.max_draw_w) for bounds in site.bounds] for site in sites], np.int64
        )
        self.required_deposits_micros = [
            sum(max(bounds.max_draw_w, bounds.max_supply_w) for bounds in site.bounds)
            * self.parameters.deposit_micros_per_kw
            // 1000
            for site in sites
        ]
        self.validator_owner_keys = tuple(card.owner_key for card in members.validators)
        self.quorum = quorum

    def get_meter_site(self, meter: int) -> int | None:
        return meter if meter < self.site_count else None

    def get_meter_feeder(self, meter: int) -> int | None:
        return self.site_feeders[meter] if meter < self.site_count else meter - self.site_count

    def get_departed_sites(self, interval: int) -> set[int]:
        """Return the sites that have left, and whose meters no longer count in `interval`."""
        return {site for site, first in self.members.unmetered_intervals.items() if first <= interval}

    def get_owner_key(self, site: int | None, feeder: int | None) -> PublicKey | None:
        """Return the key of the site's owner or, without a site, of the feeder's."""
        if site is not None:
            return self.members.sites[site].owner_key
        return None if feeder is None else self.members.feeders[feeder].owner_key
