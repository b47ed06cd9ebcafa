"""The meters of a district and their balances, as a record that a final run can freeze.

Each node of the feeder tree has a *balance* in each market. Its *upstream* meter is the feeder's check meter,
or the grid connection's for the district's electricity. Its *downstream* meters are those of its own sites
and of its child feeders. Meter `i` is site `i`'s, and the check meters follow.
"""

from functools import cached_property

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.metering.installations import NO_INDEX
from gridquorum.market.topology.feeder_tree import ROOT, FeederTree, get_feeder
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import ELECTRICITY, MARKET_COUNT, QWH_PER_WH, Int64Array


class MeterNetwork(Record, frozen=True, dict=True):
    # As in FeederTree.
    parents: Int64Array
    site_nodes: Int64Array
    # By site and market: the supply limit and the draw limit.
    connections_w: Int64Array
    grid_sites: tuple[int, ...]
    parameters: MeteringParameters
    # It is among `grid_sites`, but has no meter. So the district has no balance.
    shared_limit_site: int | None = None

    @property
    def site_count(self) -> int:
        return len(self.site_nodes)

    @property
    def node_count(self) -> int:
        return len(self.parents)

    @property
    def meter_count(self) -> int:
        return self.site_count + self.node_count - 1

    @cached_property
    def tree(self) -> FeederTree:
        site_feeders = [list(map(get_feeder, nodes)) for nodes in self.site_nodes.tolist()]
        return FeederTree(list(map(get_feeder, self.parents[1:].tolist())), site_feeders)

    @cached_property
    def is_member(self) -> Mask:
        """By site: whether it is no grid connection."""
        return ~np.isin(np.arange(self.site_count), self.grid_sites)

    @cached_property
    def downstream_nodes(self) -> Int64Array:
        """By meter and market: the node in whose balance it is downstream, or NO_INDEX."""
        nodes = np.vstack((self.site_nodes, self.parents[1:, None].repeat(MARKET_COUNT, 1)))
        nodes[list(self.grid_sites), ELECTRICITY] = NO_INDEX
        return nodes

    @cached_property
    def has_losses(self) -> Mask:
        """By meter and market. A site's losses count once, in the balance of its own feeder."""
        return np.asarray(
            (self.downstream_nodes > ROOT) & (np.arange(self.meter_count) < self.site_count)[:, None]
        )

    @cached_property
    def upstream_nodes(self) -> Int64Array:
        """By meter and market: the node in whose balance it is upstream, or NO_INDEX."""
        nodes = np.full((self.meter_count, MARKET_COUNT), NO_INDEX)
        nodes[self.site_count :] = np.arange(1, self.node_count)[:, None]
        nodes[list(self.grid_sites), ELECTRICITY] = ROOT if self.shared_limit_site is None else NO_INDEX
        return nodes

    @cached_property
    def has_balance(self) -> Mask:
        """By node and market. No meter measures what the heat network stores or loses."""
        has_balance = np.ones((self.node_count, MARKET_COUNT), np.bool_)
        has_balance[ROOT] = (self.upstream_nodes == ROOT).any(0)
        return has_balance

    @cached_property
    def meter_levels(self) -> list[Int64Array]:
        """All meters, in groups of which each has the upstream meters of balances of earlier ones."""
        check_meters = [self.site_count + nodes - 1 for nodes in reversed(self.tree.levels)]
        levels = np.flatnonzero(self.is_member), *check_meters, np.array(self.grid_sites, np.int64)
        return [meters for meters in levels if len(meters)]

    @cached_property
    def limits_wh(self) -> Int64Array:
        """By meter and market: the most that its sites can supply, and draw, in one interval."""
        sites_wh = self.connections_w // QWH_PER_WH
        feeders_wh = self.tree.sum_subtrees(sites_wh)[1:]
        return np.vstack((sites_wh, feeders_wh + feeders_wh * self.parameters.feeder_loss_ppm // PPM))

    def sum_children(self, values: Int64Array) -> Int64Array:
        """Return by node the sum over its child feeders. `values` ends with the node and the market."""
        sums = sum_rows(np.moveaxis(values, -2, 0)[1:], self.parents[1:], self.node_count)
        return np.moveaxis(sums, 0, -2)

    def add_shared_flow(self, net_wh: Int64Array) -> Int64Array:
        """Return `net_wh`, which begins with the sites, with the members' sum as a shared limit's flow."""
        if self.shared_limit_site is None:
            return net_wh
        net_wh = net_wh.copy()
        net_wh[self.shared_limit_site, ELECTRICITY] = -net_wh[: self.site_count][
            self.is_member, ELECTRICITY
        ].sum(0)
        return net_wh

    def get_upstream_signs(self, meters: Int64Array) -> Int64Array:
        """Return the sign of each meter's net draw in the flow into its own balance."""
        return np.where(meters < self.site_count, -1, 1)


def create_network(topology: Topology) -> MeterNetwork:
    tree, grid_sites = topology.tree, tuple(topology.grid_sites)
    return MeterNetwork(
        tree.parents,
        tree.site_nodes,
        topology.connections_w,
        grid_sites,
        topology.parameters,
        topology.shared_limit_site,
    )


def add_by_node(sums: Int64Array, nodes: Int64Array, values: Int64Array) -> None:
    """Add in place `values`, by meter and market, to the `sums` of `nodes`, other than NO_INDEX."""
    for market in range(MARKET_COUNT):
        rows = np.flatnonzero(nodes[:, market] != NO_INDEX)
        rows = rows[np.argsort(nodes[rows, market], kind="stable")]
        distinct_nodes, starts = np.unique(nodes[rows, market], return_index=True)
        sums[distinct_nodes, market] += np.add.reduceat(values[rows, market], starts)


def spread_nodes(node_values: Int64Array, nodes: Int64Array) -> Int64Array:
    """Return by meter and market the value of its item of `nodes`, or 0 for NO_INDEX."""
    values: Int64Array = node_values[nodes, np.arange(MARKET_COUNT)]
    values[nodes == NO_INDEX] = 0
    return values
