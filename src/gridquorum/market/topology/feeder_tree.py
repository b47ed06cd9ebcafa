"""The feeders as a tree. Node ROOT is the district, and node `1 + f` is feeder `f`.

A feeder has one parent. A site is attached to one node in each market, and its flow passes through that node
and all of its ancestors. Arrays *by site* and *by node* continue with the market, and then with any axes.
"""

from collections.abc import Iterable, Sequence
from typing import Any, Final, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from gridquorum.market.core.arrays import Mask
from gridquorum.protocol.feeder_parents import MAX_FEEDER_DEPTH
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

ROOT: Final = 0

ArrayT = TypeVar("ArrayT", bound=NDArray[Any])


def get_node(feeder: int | None) -> int:
    return ROOT if feeder is None else 1 + feeder


def get_feeder(node: int) -> int | None:
    return None if node == ROOT else node - 1


class FeederTree:
    def __init__(self, parents: Sequence[int | None], site_feeders: Sequence[Sequence[int | None]]) -> None:
        """`parents` is by feeder, and `site_feeders` by site and market. None stands for the district."""
        self.feeder_count, self.node_count = len(parents), 1 + len(parents)
        # By node. ROOT is its own parent.
        self.parents = np.array([ROOT, *map(get_node, parents)], np.int64)
        nodes = [get_node(feeder) for feeders in site_feeders for feeder in feeders]
        # By site and market: the node to which the site is attached.
        self.site_nodes = np.array(nodes, np.int64).reshape(len(site_feeders), MARKET_COUNT)
        self._site_cells = self.site_nodes * MARKET_COUNT + np.arange(MARKET_COUNT)
        # The nodes of each depth from 1 on.
        self.levels = _list_levels(self.parents)
        # All nodes but ROOT, each after its parent.
        self.order = np.concatenate((self.parents[:0], *self.levels))
        # Each node that has children, with those. It follows its own parent.
        self.families = [
            (parent, nodes[self.parents[nodes] == parent])
            for nodes in self.levels
            for parent in np.unique(self.parents[nodes]).tolist()
        ]

    def get_ancestors(self, node: int) -> list[int]:
        """Return the nodes above `node`, from its parent to ROOT."""
        ancestors = []
        while node != ROOT:
            ancestors.append(node := int(self.parents[node]))
        return ancestors

    def get_site_path(self, site: int, market: int) -> list[int]:
        """Return the nodes that carry the site's flow, from its own to ROOT."""
        node = int(self.site_nodes[site, market])
        return [node, *self.get_ancestors(node)]

    def list_children(self, node: int) -> list[int]:
        return (1 + np.flatnonzero(self.parents[1:] == node)).tolist()

    def list_attached_sites(self, node: int, market: int) -> list[int]:
        """Return the sites of `node` itself, without those of its descendants."""
        return np.flatnonzero(self.site_nodes[:, market] == node).tolist()

    def find_subtree_sites(self, node: int) -> Mask:
        """Return by site and market whether the site's flow passes through `node`."""
        is_node: Mask = np.arange(self.node_count) == node
        return self.reduce_paths(np.logical_or, is_node)[self.site_nodes]

    def sum_attached(self, site_values: Int64Array) -> Int64Array:
        """Return by node the sum over its own sites, without those of its descendants."""
        sums = np.zeros((self.node_count, *site_values.shape[1:]), np.int64)
        for market in range(MARKET_COUNT):
            np.add.at(sums[:, market], self.site_nodes[:, market], site_values[:, market])
        return sums

    def sum_subtrees(self, site_values: Int64Array) -> Int64Array:
        """Return by node the sum over the sites whose flows pass through it. ROOT's has every site."""
        return self.accumulate_subtrees(self.sum_attached(site_values))

    def accumulate_subtrees(self, node_values: Int64Array) -> Int64Array:
        """Add to each node's value those of its descendants. `node_values` needs no market axis."""
        sums = node_values.copy()
        for parent, nodes in reversed(self.families):
            sums[parent] += sums[nodes].sum(0)
        return sums

    def inherit_values(self, node_values: ArrayT, is_joined: Mask) -> ArrayT:
        """Give each node, where it `is_joined`, the result of its parent."""
        results = node_values.copy()
        for nodes in self.levels:
            results[nodes] = np.where(is_joined[nodes], results[self.parents[nodes]], results[nodes])
        return results

    def reduce_paths(self, operation: np.ufunc, node_values: ArrayT) -> ArrayT:
        """Combine each node's value with its ancestors'. `node_values` needs no market axis."""
        results = node_values.copy()
        for nodes in self.levels:
            results[nodes] = operation(results[self.parents[nodes]], results[nodes])
        return results

    def spread_to_sites(self, node_values: ArrayT) -> ArrayT:
        """Give each site, in each market, the value of the node to which it is attached."""
        return cast(ArrayT, node_values.reshape(-1, *node_values.shape[2:]).take(self._site_cells, 0))

    def find_zones(self, feeders: Sequence[int]) -> Int64Array:
        """Return by node 1 plus the index in `feeders` of the first one on its path to ROOT, or else 0."""
        zones = np.zeros(self.node_count, np.int64)
        zones[list(map(get_node, feeders))] = range(1, 1 + len(feeders))
        return self.inherit_values(zones, zones == 0)

    def select(self, feeders: Sequence[int]) -> "FeederTree":
        """Return the tree of `feeders` alone, without sites. Its nodes are the results of `find_zones`."""
        parents = self.find_zones(feeders)[self.parents[list(map(get_node, feeders))]]
        return FeederTree(list(map(get_feeder, parents.tolist())), ())

    def get_node_prices(self, prices: Int64Array, premiums: Iterable[tuple[int, Int64Array]]) -> Int64Array:
        """Return by node the district's `prices`, which begin with the market, plus its path's premiums."""
        increments = np.zeros((self.node_count, *prices.shape), np.int64)
        increments[ROOT] = prices
        for feeder, premium in premiums:
            increments[get_node(feeder)] = premium
        return self.reduce_paths(np.add, increments)

    def list_premiums(self, node_prices: Int64Array) -> tuple[tuple[int, Int64Array], ...]:
        """Return the premiums from which `get_node_prices` gives `node_prices`."""
        premiums = enumerate((node_prices - node_prices[self.parents])[1:])
        return tuple((feeder, premium) for feeder, premium in premiums if premium.any())

    def get_site_prices(self, prices: Int64Array, premiums: Iterable[tuple[int, Int64Array]]) -> Int64Array:
        """Like `get_node_prices`, but by site."""
        return self.spread_to_sites(self.get_node_prices(prices, premiums))


def _list_levels(parents: Int64Array) -> list[Int64Array]:
    levels, is_reached = [], np.arange(len(parents)) == ROOT
    for _ in range(MAX_FEEDER_DEPTH):
        if len(nodes := np.flatnonzero(is_reached[parents] & ~is_reached)):
            levels.append(nodes)
            is_reached[nodes] = True
    if not is_reached.all():
        feeder = get_feeder(int(is_reached.argmin()))
        raise ValueError(
            f"the parents of feeder {feeder} form a cycle, or exceed MAX_FEEDER_DEPTH = {MAX_FEEDER_DEPTH}"
        )
    return levels
