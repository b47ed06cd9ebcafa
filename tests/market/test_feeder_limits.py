"""Feeder limits in the exchange: the clearing by itself, and whole solves against the central solver."""

import numpy as np
import pytest

from gridquorum.market.exchange.congestion import find_congestion
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE, VECTOR_SHAPE
from gridquorum.simulation.generator import generate_scenario
from tests.market.flat_zones import create_flat_zones
from tests.oracle.driver import Driver, load_district
from tests.oracle.feeders import run_district


def test_clearing_finds_the_feeders_that_bisection_clips():
    random = np.random.default_rng(1)
    shape, feeder_count = (13, *VECTOR_SHAPE), 12
    limits_w = {
        feeder: np.array([-1, 1])[:, None, None] * random.integers(10**5, 10**6, VECTOR_SHAPE)
        for feeder in range(feeder_count)
    }
    zones = create_flat_zones([None, *range(feeder_count)], limits_w)
    flow_w, step_w = random.integers(-(10**6), 10**6, shape), 1 << random.integers(16, 24, shape)
    prices = random.integers(0, PRICE_SCALE, shape)

    lowest, highest = np.full((2, *VECTOR_SHAPE), [[[-1000.0]], [[1000.0]]])
    for _ in range(60):
        price = (lowest + highest) / 2
        cleared_w = flow_w - step_w * (price - prices / PRICE_SCALE)
        is_short = cleared_w.clip(zones.lower_w, zones.upper_w).sum(0) > 0
        lowest, highest = np.where(is_short, price, lowest), np.where(is_short, highest, price)
    expected = np.sign(cleared_w - cleared_w.clip(zones.lower_w, zones.upper_w))
    assert {-1, 0, 1} == set(expected.ravel())
    sides = find_congestion(zones, flow_w, step_w, prices, np.zeros(VECTOR_SHAPE, np.int64)).sides
    np.testing.assert_array_equal(sides, expected)


def test_sums_by_zone_allow_an_empty_feeder():
    limits_w = dict.fromkeys((4, 1, 2), np.ones((2, *VECTOR_SHAPE), np.int64))
    zones = create_flat_zones([4, None, 1, 0, 4], limits_w)
    rows = np.broadcast_to(10 ** np.arange(5)[:, None, None], (5, *VECTOR_SHAPE))
    assert zones.sum_rows(rows)[:, 0, 0].tolist() == [1010, 100, 0, 10001]


@pytest.mark.parametrize("fault", ["none", "late"])
def test_schedules_keep_a_binding_limit_at_the_optimal_cost(fault):
    for verdict in run_district("30:winter:21", "rd", 0.85, fault):
        assert verdict.is_published
        assert set(verdict.list_violations()) <= {"price error"}


def test_congested_feeder_pays_more_and_an_impossible_limit_is_named():
    driver = Driver(*load_district("30:summer:22"))
    sites = driver.state.roster.topology.tree.list_attached_sites(get_node(1), ELECTRICITY)
    assert driver.run_step("c").is_published
    assert driver.state.schedule.plan.premiums == ()
    limit_w = 0.9 * np.abs(driver.state.schedule.plan.power_w[sites, ELECTRICITY].sum(0)).max()

    driver.limit_feeder(1, limit_w / 1000)
    assert driver.run_solve("d").is_published
    plan = driver.state.schedule.plan
    ((feeder, premium),) = plan.premiums
    flow_w = plan.power_w[sites, ELECTRICITY].sum(0)
    assert feeder == 1
    assert np.abs(flow_w).max() <= limit_w
    assert (flow_w * np.sign(premium[ELECTRICITY]))[premium[ELECTRICITY] != 0].min() > 0.95 * limit_w

    driver = Driver(*load_district("160:summer:22"))
    # A feeder without a generator cannot serve its loads through 1 kW.
    tree = driver.state.roster.topology.tree
    types_by_feeder = [
        {device.type_name for site in sites for device in driver.scenario.sites[site].devices}
        for sites in (tree.list_attached_sites(node, ELECTRICITY) for node in tree.levels[0])
    ]
    feeder = next(index for index, types in enumerate(types_by_feeder) if "generator" not in types)
    driver.limit_feeder(feeder, 1)
    assert not driver.run_step("c").is_published
    failure = driver.solve_end.failure
    assert (failure.cause, failure.feeder, failure.market) == (FailureCause.INFEASIBLE, feeder, ELECTRICITY)


def test_generated_feeder_limits_bind_and_are_feasible(tmp_path):
    generate_scenario(tmp_path, 60, day_count=1, has_feeder_limits=True)
    driver = Driver(*load_district(str(tmp_path)))
    assert driver.run_step("c").is_published
    congested_ids = [
        driver.genesis.feeders[feeder].feeder for feeder, _ in driver.state.schedule.plan.premiums
    ]
    assert congested_ids == [feeder.id for feeder in driver.scenario.feeders] != []
