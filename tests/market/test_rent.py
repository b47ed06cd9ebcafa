"""The grid connection's rent, its return to the members, and the intervals that have the full price cap."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.core.schedule import Correction, Plan
from gridquorum.market.settlement.settlement import book_plan
from gridquorum.market.transition.trades import trade_confirmed_plan
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import encode_power_vector, encode_vector32
from gridquorum.protocol.payments import Tariff
from gridquorum.protocol.units import HORIZON, PRICE_SCALE, VECTOR_SHAPE
from tests.market.metered_district import START_INTERVAL, MeteredDistrict, create_scenario
from tests.market.test_settlement import create_power_w

GRID = 2


def declare_tariff(district, price, solve=None):
    prices, limits_w = np.full(VECTOR_SHAPE, round(price * 1e6)), np.full(VECTOR_SHAPE, 2_000_000)
    tariff = Tariff(
        GRID,
        district.height + 1,
        START_INTERVAL,
        encode_vector32(prices),
        encode_power_vector(limits_w),
        solve=solve,
    )
    assert district.commit([district.sign(tariff, district.keys.sites[GRID].bidding)]) == []


def create_plan(solve, load_kw, price):
    power_w = np.zeros((3, *VECTOR_SHAPE), np.int64)
    power_w[0, 0], power_w[GRID, 0] = 1000 * load_kw, -1000 * load_kw
    prices = np.full(VECTOR_SHAPE, round(price * PRICE_SCALE))
    return Plan(solve, START_INTERVAL, prices, np.zeros_like(prices), power_w, np.ones(3, np.int64))


@pytest.mark.parametrize("seed", range(8))
def test_rent_does_not_depend_on_how_many_plans_a_tariff_is_late(seed):
    def compute_rent(delays):
        generator, district = np.random.default_rng(seed), MeteredDistrict(create_scenario([400, 100]))
        if seed % 2:
            declare_tariff(district, 0.2)
        solve = 0
        for delay in delays:
            first_solve, price = solve + 1, generator.uniform(0.1, 0.5)
            for index in range(4):
                if index == delay:
                    declare_tariff(district, price, first_solve)
                solve += 1
                plan = create_plan(solve, generator.integers(100, 800), price * generator.choice([1, 3]))
                district.state = trade_confirmed_plan(district.state, plan, START_INTERVAL, district.time_ms)
        return district.state.settlement.positions[START_INTERVAL].rents[GRID].amount_micros

    assert compute_rent([1, 3, 2]) == compute_rent([0, 0, 0]) != 0


def test_rent_returns_by_the_energy_of_the_whole_day():
    """A refund by the congested interval's own energy would cancel the price that relieves it."""
    district, prices = MeteredDistrict(create_scenario([400, 100])), np.full(VECTOR_SHAPE, 0.2)
    declare_tariff(district, 0.2)
    prices[0, 0] = 1.16
    power_w = create_power_w(100, 400)
    power_w[:2, 0, 0] = 400_000, 100_000
    district.publish(power_w, prices)
    district.run(HORIZON)
    assert district.sum_lines(GRID, LineKind.RENT) == 120_000_000
    share_micros = 120_000_000 * (400 + 95 * 100) // (96 * 500)
    assert district.sum_lines(0, LineKind.RENT) == pytest.approx(-share_micros, abs=100)
    assert sum(district.sum_lines(site, LineKind.RENT) for site in range(3)) == pytest.approx(0, abs=100)


def test_single_interval_correction_counts_only_its_own_interval_as_scarce():
    district = MeteredDistrict(create_scenario([400, 100]))
    district.publish()
    plan, zeros = create_plan(1, 400, 0.2), np.zeros((3, 2), np.int64)
    for index in range(8):
        plan.prices[0, index] = 3 * PRICE_SCALE
        start_ms = district.start_ms + index * 900_000
        plan = replace(
            plan, correction=Correction(start_ms, start_ms, zeros, zeros, zeros, is_single_interval=True)
        )
        state = district.state
        settlement, credit = book_plan(
            district.topology, state.settlement, state.credit, plan, START_INTERVAL + index
        )
        district.state = replace(state, settlement=settlement, credit=credit)
        district.run(1)
    assert [summary.prices_micros_per_kwh[0] for summary in district.summaries] == [3_000_000] * 8
    assert len(district.state.settlement.price_history.scarce_intervals[0]) == 8
