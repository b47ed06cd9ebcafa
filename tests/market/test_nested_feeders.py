"""The rules that use the feeder tree, on four levels and with a separate feeder for heat."""

import numpy as np
import pytest
from msgspec.structs import replace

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


def trade_plans(topology, *changes, caps=0):
    """Each change has premiums in eighths of electricity, and what site 0 draws. Site 0 is on feeder 3."""
    positions = {}
    for premiums, draw_w in changes:
        premiums = tuple((feeder, create_price_vector((item, 0))) for feeder, item in premiums.items())
        power_w = np.zeros_like(create_plan().power_w)
        power_w[0, 0], power_w[-1, 0] = draw_w, -draw_w
        plan = replace(create_plan(), premiums=premiums, power_w=power_w)
        zone_caps = np.zeros((1 + len(premiums), *VECTOR_SHAPE), np.int64) + np.reshape(caps, (-1, 1, 1))
        positions = trade_plan(topology, positions, plan, START_INTERVAL, zone_caps, {})
    return positions[START_INTERVAL]


def get_eighths(topology, position):
    """Return the last, the lowest and the highest price of site 0's electricity."""
    return (position.spread_prices(topology.tree)[:, 0, 0] / 125_000).tolist()


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        # The child is no longer congested, but its ancestor is.
        (({3: 4}, {1: 1}), [3, 3, 6]),
        # The child's premium cancels its ancestor's.
        (({1: 1, 3: -1},), [2, 2, 2]),
        # The child was priced by its ancestor before it had a price of its own.
        (({1: 6}, {3: 1}), [3, 3, 8]),
    ],
)
def test_prices_follow_the_path_from_plan_to_plan(topology, changes, expected):
    assert get_eighths(topology, trade_plans(topology, *((item, 4000) for item in changes))) == expected


def test_energy_is_sold_back_to_the_feeder_that_has_earned_its_rent(topology):
    position = trade_plans(topology, ({1: 4}, 8000), ({1: 4, 3: 1}, 4000))
    assert {feeder: item.rent_micros for feeder, item in position.feeders.items()} == {
        1: 500_000,
        3: -125_000,
    }


@pytest.mark.parametrize(("premium", "expected"), [(0, 8), (-10, 8), (-36, 6), (10, 16)])
def test_own_cap_applies_only_beyond_the_parents_price(topology, premium, expected):
    """The price of feeder 1 is 42 eighths, and its cap 8."""
    position = trade_plans(topology, ({1: 40, 3: premium}, 4000), caps=(0, 1_000_000, 2_000_000))
    assert get_eighths(topology, position)[0] == expected
