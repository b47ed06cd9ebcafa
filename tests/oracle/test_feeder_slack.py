"""A feeder's slack can put the grid connection at a kink of its cost, where the price is not unique."""

from msgspec.structs import replace

from gridquorum.protocol.units import ELECTRICITY, PRICE_SCALE
from gridquorum.simulation.scenario_feeders import FeederSpecification, FlowLimits
from gridquorum.site.specification import CurtailableLoad
from tests.market.metered_district import create_scenario
from tests.market.plant_district import create_grid_site, create_site
from tests.oracle.comparison import MAX_PRICE_ERROR, measure_price_error, measure_schedule
from tests.oracle.driver import SHIFT_INTERVAL_COUNT, Driver
from tests.oracle.nested_feeders import SLACK_FRACTION


def create_feeders(limit_kw):
    return (FeederSpecification("east", FlowLimits(limit_kw, limit_kw)),)


def roll_behind_full_feeder(limit_kw):
    """Return the driver after a roll, in which the grid connection's row in force already has the shift."""
    load = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=1.25 * limit_kw, min_fraction=0, cost_per_kwh=0.6
    )
    works = replace(create_site("works", load, electricity=(1.5 * limit_kw, 0)), feeder="east")
    sites = create_grid_site(1.5 * limit_kw, 0), works
    scenario = replace(create_scenario([1]), sites=sites, feeders=create_feeders(limit_kw))
    driver = Driver(scenario, scenario.start_interval)
    driver.shift_w[ELECTRICITY, :SHIFT_INTERVAL_COUNT] = -500_000
    assert all(driver.run_step(step).is_published for step in "cr")
    return driver


def measure_error(driver):
    return measure_price_error(driver, measure_schedule(driver).price_errors)


def test_price_is_accurate_while_the_slack_is_within_the_balance_tolerance():
    assert measure_error(roll_behind_full_feeder(40_000)) <= MAX_PRICE_ERROR


def test_many_prices_are_optimal_for_a_limit_that_a_larger_slack_has_lowered():
    """The tariff is 0.2. Leaving the row in force costs 0.12 more in one direction, and 0.03 in the other."""
    driver = roll_behind_full_feeder(400_000)

    def is_optimal(price):
        driver.state.schedule.plan.prices[ELECTRICITY, : SHIFT_INTERVAL_COUNT - 1] = price * PRICE_SCALE
        return measure_error(driver) <= MAX_PRICE_ERROR

    assert [is_optimal(price) for price in (0.17, 0.32)] == [False, True]
    driver.scenario = replace(driver.scenario, feeders=create_feeders(400_000 * (1 - SLACK_FRACTION)))
    assert [is_optimal(price) for price in (0.1, 0.17, 0.25, 0.32, 0.4)] == [False, True, True, True, False]
