"""A small slice of `python -m tests.oracle.differential`, and that its checks can fail."""

import pytest
from msgspec.structs import replace

from tests.oracle.comparison import measure_schedule
from tests.oracle.differential import MAX_LOST_OPPORTUNITY, MAX_PRICE_ERROR, run_district
from tests.oracle.stressed_districts import StressedDistrict


@pytest.mark.parametrize("seed", range(1, 7))
def test_solves_agree_with_the_central_solver(seed):
    verdicts = run_district(seed, solve_count=8, max_site_count=12)
    assert [verdict for verdict in verdicts if verdict.list_violations()] == []


@pytest.mark.parametrize(
    ("seed", "solve_count"), [(20124, 7), (20020, 6)], ids=["peak charge", "shortage within the tolerance"]
)
def test_districts_that_earlier_rules_missed(seed, solve_count):
    assert [verdict for verdict in run_district(seed, solve_count) if verdict.list_violations()] == []


def test_comparison_detects_prices_that_are_a_tenth_too_high():
    district = StressedDistrict(1, max_site_count=12)
    driver = district.driver
    driver.run_solve(district.change_inputs())
    schedule = driver.state.schedule
    plan = replace(schedule.plan, prices=schedule.plan.prices * 11 // 10)
    driver.state = replace(driver.state, schedule=replace(schedule, plan=plan))
    comparison = measure_schedule(driver)
    assert comparison.lost_opportunity > MAX_LOST_OPPORTUNITY
    assert comparison.price_errors.max() > MAX_PRICE_ERROR
