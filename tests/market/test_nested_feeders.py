"""The rules that use the feeder tree, on four levels and with a separate feeder for heat."""

import numpy as np
import pytest

from gridquorum.market.core.schedule import Plan
from gridquorum.market.settlement.positions import trade_plan
from gridquorum.market.solve.schedule_document import publish_plan
from gridquorum.market.topology.feeder_tree import FeederTree
from gridquorum.market.topology.limit_flows import sum_by_limit
from gridquorum.protocol.encoding import decode, decode_vector64, encode_vector64
from gridquorum.protocol.outcome import ScheduleRow
from gridquorum.protocol.units import HORIZON, PRICE_SCALE, VECTOR_SHAPE
from tests.market.metered_district import START_INTERVAL, MeteredDistrict, create_scenario

# Feeders 0 to 3 are a chain, and feeder 4 is beside it. The last site is the grid connection.
PARENTS = [None, 0, 1, 2, None]
SITE_FEEDERS = [(3, 4), (1, 1), (0, None), (None, None)]
POWER_W = np.array([[1000, 8000], [2000, -8000], [4000, 0], [-7000, 0]])
# In eighths of the currency per kWh, by market.
PRICES = (2, 1)
PREMIUMS = {1: (1, 0), 3: (4, 0), 4: (0, 2)}
SITE_PRICES = np.array([[7, 3], [3, 1], [2, 1], [2, 1]])


@pytest.fixture
def topology():
    topology = MeteredDistrict(create_scenario([1, 2, 4])).topology
    topology.tree = FeederTree(PARENTS, SITE_FEEDERS)
    return topology


def create_price_vector(eighths):
    return np.repeat(np.array(eighths)[:, None] * PRICE_SCALE // 8, HORIZON, 1)


def create_plan():
    premiums = tuple((feeder, create_price_vector(item)) for feeder, item in PREMIUMS.items())
    power_w, shift_w = np.repeat(POWER_W[..., None], HORIZON, -1), np.zeros(VECTOR_SHAPE, np.int64)
    rounds = np.ones(len(power_w), np.int64)
    return Plan(1, START_INTERVAL, create_price_vector(PRICES), shift_w, power_w, rounds, premiums)


def test_limit_carries_the_sites_of_its_descendants(topology):
    expected_w = [[7000, 0], [7000, -8000], [3000, -8000], [1000, 0], [1000, 0], [0, 8000]]
    assert sum_by_limit(topology, POWER_W).tolist() == expected_w


def test_row_has_the_premiums_of_its_path_in_each_market(topology):
    _, document = publish_plan(plan := create_plan(), 1, topology)
    for leaf, eighths in zip(document.leaves[1:], SITE_PRICES, strict=True):
        prices = decode(leaf, ScheduleRow).add_premiums(encode_vector64(plan.prices))
        assert (decode_vector64(prices) == create_price_vector(eighths)).all()


def test_site_trades_at_the_prices_of_its_path_in_each_market(topology):
    caps = np.zeros((1 + len(PREMIUMS), *VECTOR_SHAPE), np.int64)
    position = trade_plan(topology, {}, create_plan(), START_INTERVAL, caps, {})[START_INTERVAL]
    prices_micros_per_kwh = SITE_PRICES * 125_000
    assert (position.spread_prices(topology.tree)[0] == prices_micros_per_kwh).all()
    assert (position.traded_micros == POWER_W * prices_micros_per_kwh // 4000).all()
    assert sum(item.rent_micros for item in position.feeders.values()) == position.traded_micros.sum()
