"""A solve's deadlines follow from when its trigger became due."""

import pytest

from gridquorum.market.solve.budget import BALANCE_ROUND_COUNT, Budget, Stage
from gridquorum.market.solve.site_tracker import MAX_GRACE_FACTOR
from gridquorum.protocol.parameters import MarketParameters

START_MS, TIMEOUT_MS = 1_000_000, MarketParameters().solve_timeout_ms


def create_budget(wait_ms, is_urgent=True):
    return Budget.create(START_MS, TIMEOUT_MS, START_MS - wait_ms, is_urgent)


@pytest.mark.parametrize("wait_ms", [0, 4000, 15_000])
def test_plan_is_due_half_a_timeout_after_its_trigger(wait_ms):
    budget = create_budget(wait_ms)
    assert (budget.due_ms, budget.deadline_ms) == (START_MS - wait_ms + 30_000, START_MS + 60_000)


@pytest.mark.parametrize("wait_ms", [15_001, 59_999, 60_000, 10**9])
def test_no_wait_leaves_less_than_the_longest_grace_period(wait_ms):
    assert create_budget(wait_ms).due_ms - START_MS > MAX_GRACE_FACTOR * MarketParameters().grace_ms


@pytest.mark.parametrize("round_ms", [0, 25, 2000])
@pytest.mark.parametrize("is_urgent", [False, True])
def test_stages_follow_in_order_and_leave_the_rounds_to_balance(round_ms, is_urgent):
    budget = create_budget(0, is_urgent)
    times_ms = range(START_MS, budget.deadline_ms, 50)
    stages = [budget.get_stage(time_ms, round_ms) for time_ms in times_ms]
    assert stages == sorted(stages) and set(stages) == set(Stage)
    assert times_ms[stages.index(Stage.BALANCE)] == budget.due_ms - BALANCE_ROUND_COUNT * round_ms
