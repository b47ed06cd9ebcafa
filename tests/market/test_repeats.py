"""Another solve follows a provisional plan."""

import pytest

from gridquorum.market.solve.repeats import HELD_REPEAT_DELAY_MS
from gridquorum.protocol.parameters import MarketParameters
from tests.market.district import District

SITE = 0


def run_until_certified(district, create_entries):
    """Return when each solve has opened, in ms after the end of the solve before it."""
    delays_ms = []
    while not district.state.schedule.plan.is_certified:
        end_ms = district.time_ms
        district.open_solve()
        delays_ms.append(district.time_ms - end_ms)
        assert district.run_solve(create_entries).failure is None
    return delays_ms


def open_warm_solve():
    district = District()
    district.run_solve()
    district.demand_w[1] += 300_000
    district.open_solve()
    return district


def test_search_that_ran_out_of_time_is_resumed_at_once():
    district = open_warm_solve()
    for _ in range(4):
        district.commit(elapsed_ms=8000, closes_round=False)
    district.run_solve()
    assert run_until_certified(district, district.create_bids) == [pytest.approx(0, abs=100)]
    assert not district.state.is_repeat_due


@pytest.mark.parametrize("is_back", [True, False])
def test_held_site_has_time_to_return_and_a_certified_plan_follows_within_a_minute(is_back):
    district = open_warm_solve()
    district.commit(district.create_bids())
    district.run_solve(lambda: district.create_bids(excluded=[SITE]))
    end_ms = district.time_ms
    delays_ms = run_until_certified(district, lambda: district.create_bids(excluded=[SITE] * (not is_back)))
    assert delays_ms == [HELD_REPEAT_DELAY_MS]
    assert district.time_ms - end_ms < MarketParameters().solve_timeout_ms


def test_site_that_leaves_every_solve_causes_only_one_repeat():
    district = open_warm_solve()
    for is_repeat_due in (True, False):
        district.open_solve()
        district.commit(district.create_bids())
        district.run_solve(lambda: district.create_bids(excluded=[SITE]))
        assert not district.state.schedule.plan.is_certified
        assert district.state.is_repeat_due == is_repeat_due
        district.demand_w[1] -= 300_000
