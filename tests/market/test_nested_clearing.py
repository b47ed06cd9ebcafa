"""Nested limits in the exchange: the clearing by itself, and whole solves against the central solver."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.exchange.congestion import find_congestion
from gridquorum.market.exchange.zones import Zones
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.scenario_feeders import FlowLimits
from tests.oracle.differential import run_district
from tests.oracle.driver import Driver
from tests.promises import nested_district

PARENTS = [None, 0, 1, 2, 2, 1, 0, 6, None, 8, 8, None]
ZEROS = np.zeros(VECTOR_SHAPE, np.int64)


def create_zones(parents, limits_w):
    signs = np.array([-1, 1])[:, None, None]
    return Zones.create(
        FeederTree(parents, ()), {feeder: signs * (item + ZEROS) for feeder, item in enumerate(limits_w)}
    )


def bisect_sides(zones, flow_w, step_w):
    """Find each zone's price from the district downwards. `flow_w` is at a price of 0."""

    def compute_flow_w(zone, price):
        children = zones.tree.list_children(zone)
        flows_w = (
            compute_flow_w(item, price).clip(zones.lower_w[item], zones.upper_w[item]) for item in children
        )
        return flow_w[zone] - step_w[zone] * price + sum(flows_w)

    def find_price(zone, target_w):
        lowest, highest = np.full((2, *VECTOR_SHAPE), [[[-1000.0]], [[1000.0]]])
        for _ in range(50):
            price = (lowest + highest) / 2
            is_short = compute_flow_w(zone, price) > target_w
            lowest, highest = np.where(is_short, price, lowest), np.where(is_short, highest, price)
        return price

    sides, prices = np.zeros(zones.shape, np.int64), {0: find_price(0, 0)}
    for zone in np.concatenate(zones.tree.levels).tolist():
        free_w = compute_flow_w(zone, prices[zones.tree.parents[zone]])
        clipped_w = free_w.clip(zones.lower_w[zone], zones.upper_w[zone])
        sides[zone] = np.sign(free_w - clipped_w)
        prices[zone] = np.where(sides[zone], find_price(zone, clipped_w), prices[zones.tree.parents[zone]])
    return sides


@pytest.mark.parametrize("seed", range(4))
def test_clearing_finds_the_limits_that_bisection_clips(seed):
    """Odd seeds give the feeders with children no sites of their own."""
    random, shape = np.random.default_rng(seed), (1 + len(PARENTS), *VECTOR_SHAPE)
    zones = create_zones(PARENTS, random.integers(10**5, 10**6, (len(PARENTS), *VECTOR_SHAPE)))
    has_sites = np.array([True, *(not (seed % 2 and item in PARENTS) for item in range(len(PARENTS)))])[
        :, None, None
    ]
    flow_w = random.integers(-(10**6), 10**6, shape) * has_sites
    step_w, prices = (1 << random.integers(16, 24, shape)) * has_sites, random.integers(0, PRICE_SCALE, shape)
    expected = bisect_sides(zones, flow_w + step_w * prices / PRICE_SCALE, step_w)
    assert zones.tree.reduce_paths(np.add, abs(expected)).max() >= 3
    np.testing.assert_array_equal(find_congestion(zones, flow_w, step_w, prices, ZEROS).sides, expected)


@pytest.mark.parametrize("excess_w", range(-3, 4))
def test_parent_whose_limit_is_the_sum_of_its_childrens_has_no_pool_without_a_step(excess_w):
    """No cost would determine the price of such a pool."""
    random, shape = np.random.default_rng(0), (4, *VECTOR_SHAPE)
    zones = create_zones([None, 0, 0], [1_400_000 + excess_w, 700_000, 700_000])
    has_sites = np.array([1, 0, 1, 1])[:, None, None]
    flow_w = random.integers(10**6, 10**7, shape) * np.array([0, 0, 1, 1])[:, None, None]
    step_w = random.integers(1 << 22, 1 << 29, shape) * has_sites << np.array([6, 0, 0, 0])[:, None, None]
    congestion = find_congestion(zones, flow_w, step_w, 0 * flow_w, ZEROS)
    assert congestion.sides[1:].any(0).all()
    assert congestion.sum_pool(step_w).all()


@pytest.mark.parametrize(("name", "limit_kw"), [("ring", 100), ("north", 100), ("yard", 10)])
def test_failure_names_the_level_whose_limit_is_impossible(tmp_path, name, limit_kw):
    """The cellar cannot curtail below 110 kW."""
    scenario = nested_district.build_scenario(tmp_path)
    sites = list(scenario.sites)
    load, *others = sites[nested_district.CELLAR].devices
    sites[nested_district.CELLAR] = replace(
        sites[nested_district.CELLAR], devices=(replace(load, min_fraction=0.55), *others)
    )
    feeders = (
        replace(item, electricity=FlowLimits(limit_kw)) if item.id == name else item
        for item in scenario.feeders
    )
    driver = Driver(replace(scenario, sites=tuple(sites), feeders=tuple(feeders)), scenario.start_interval)
    assert not driver.run_step("c").is_published
    failure = driver.solve_end.failure
    assert (failure.cause, failure.feeder_name) == (FailureCause.INFEASIBLE, name)
    assert failure.imbalance_w == pytest.approx(110_000 - 1000 * limit_kw, abs=1000)


def test_limits_that_bind_on_several_levels_are_kept_at_the_optimal_cost():
    verdicts = run_district(1, 3, 20, is_nested=True)
    assert [verdict.list_violations() for verdict in verdicts] == [[]] * 3
    assert verdicts[0].is_certified and verdicts[0].binding_level_count >= 2


def test_slack_of_nested_limits_keeps_the_cost_bound():
    (verdict,) = run_district(5004, 1, 12, is_nested=True)
    assert verdict.is_certified and verdict.list_violations() == []
