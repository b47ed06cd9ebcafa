"""Compares the array operations with walks along each site's feeders, on random trees of full depth."""

import random

import numpy as np
import pytest

from gridquorum.market.topology.feeder_tree import ROOT, FeederTree, get_feeder, get_node
from gridquorum.protocol.feeder_parents import MAX_FEEDER_DEPTH
from gridquorum.protocol.units import ELECTRICITY, HEAT, MARKET_COUNT

SITE_COUNT = 30
CELLS = [(site, market) for site in range(SITE_COUNT) for market in range(MARKET_COUNT)]


class RandomTree:
    """A parent may have a higher index than its child, and a feeder may have no site."""

    def __init__(self, seed):
        generator, self.numbers = random.Random(seed), np.random.default_rng(seed)
        feeders = list(range(generator.randint(MAX_FEEDER_DEPTH, 20)))
        generator.shuffle(feeders)
        self.parents = dict(zip(feeders[:MAX_FEEDER_DEPTH], [None, *feeders], strict=False))
        for feeder in feeders[MAX_FEEDER_DEPTH:]:
            candidates = [item for item in self.parents if len(self.walk_up(item)) <= MAX_FEEDER_DEPTH]
            self.parents[feeder] = generator.choice([None, *candidates])
        self.site_feeders = [generator.choices([None, *feeders], k=MARKET_COUNT) for _ in range(SITE_COUNT)]
        self.tree = FeederTree([self.parents[feeder] for feeder in sorted(feeders)], self.site_feeders)

    def walk_up(self, feeder):
        return [ROOT] if feeder is None else [1 + feeder, *self.walk_up(self.parents[feeder])]

    def walk_from_site(self, site, market):
        return self.walk_up(self.site_feeders[site][market])

    def create_values(self, *shape):
        return self.numbers.integers(-(10**12), 10**12, shape)


@pytest.fixture(params=range(20))
def case(request):
    return RandomTree(request.param)


def test_paths_lead_to_the_root(case):
    assert len(case.tree.levels) == MAX_FEEDER_DEPTH
    for feeder in (None, *case.parents):
        node = get_node(feeder)
        assert get_feeder(node) == feeder
        assert case.tree.get_ancestors(node) == case.walk_up(feeder)[1:]
        children = sorted(1 + child for child, parent in case.parents.items() if parent == feeder)
        assert case.tree.list_children(node) == children
    for site, market in CELLS:
        assert case.tree.get_site_path(site, market) == case.walk_from_site(site, market)


def test_subtree_has_the_sites_whose_paths_pass_its_node(case):
    for node in range(case.tree.node_count):
        expected = [list(cell) for cell in CELLS if node in case.walk_from_site(*cell)]
        assert np.argwhere(case.tree.find_subtree_sites(node)).tolist() == expected
        attached = [site for site in range(SITE_COUNT) if case.walk_from_site(site, HEAT)[0] == node]
        assert case.tree.list_attached_sites(node, HEAT) == attached


@pytest.mark.parametrize("axes", [(), (2, 3)])
def test_flow_counts_once_at_each_node_of_its_path(case, axes):
    values = case.create_values(SITE_COUNT, MARKET_COUNT, *axes)
    attached, subtrees = np.zeros((2, case.tree.node_count, MARKET_COUNT, *axes), np.int64)
    for site, market in CELLS:
        path = case.walk_from_site(site, market)
        attached[path[0], market] += values[site, market]
        subtrees[path, market] += values[site, market]
    assert (case.tree.sum_attached(values) == attached).all()
    assert (case.tree.sum_subtrees(values) == subtrees).all()


def test_site_price_has_the_premiums_of_its_path(case):
    prices = case.create_values(MARKET_COUNT, 5)
    premiums = {feeder: case.create_values(MARKET_COUNT, 5) for feeder in list(case.parents)[::2]}
    site_prices = case.tree.get_site_prices(prices, premiums.items())
    for site, market in CELLS:
        feeders = premiums.keys() & set(map(get_feeder, case.walk_from_site(site, market)))
        expected = prices[market] + sum(premiums[feeder][market] for feeder in feeders)
        assert (site_prices[site, market] == expected).all()


def test_site_gets_the_minimum_of_its_path(case):
    shares = case.create_values(case.tree.node_count, MARKET_COUNT)
    original = shares.copy()
    site_shares = case.tree.spread_to_sites(case.tree.reduce_paths(np.minimum, shares))
    for site, market in CELLS:
        assert site_shares[site, market] == original[case.walk_from_site(site, market), market].min()
    assert (shares == original).all()


def test_node_is_in_the_zone_of_its_nearest_listed_feeder(case):
    feeders = list(case.parents)[::-2]
    zones = case.tree.find_zones(feeders)
    for feeder in (None, *case.parents):
        listed = [1 + feeders.index(node - 1) for node in case.walk_up(feeder) if node - 1 in feeders]
        assert zones[get_node(feeder)] == next(iter(listed), 0)


def test_district_without_feeders_is_one_node():
    tree = FeederTree([], [(None, None)] * 2)
    assert tree.sum_subtrees(np.array([[1, 20], [3, 40]])).tolist() == [[4, 60]]
    assert tree.get_site_prices(np.array([7, 8]), ()).tolist() == [[7, 8], [7, 8]]
    assert tree.get_site_path(1, ELECTRICITY) == [ROOT]


@pytest.mark.parametrize(
    ("parents", "feeder"), [([0], 0), ([None, 2, 1], 1), ([None, *range(MAX_FEEDER_DEPTH)], MAX_FEEDER_DEPTH)]
)
def test_cycle_or_excess_depth_is_refused(parents, feeder):
    with pytest.raises(ValueError, match=f"parents of feeder {feeder} "):
        FeederTree(parents, [])
