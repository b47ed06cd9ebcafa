"""Neither a leader's omissions, nor its block times, nor a halt may keep an answering site out of a solve."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.outcome import FailureCause
from gridquorum.validator.clients import FAILOVER_ROUND_COUNT
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from tests.market.district import District
from tests.market.test_solve import compute_max_price_error

VICTIM = 0


def open_warm_solve():
    """Without faults it ends after 5 rounds."""
    district = District()
    for _ in range(2):
        district.run_solve()
        district.demand_w, district.slope_w = np.roll([district.demand_w, district.slope_w], -1, -1)
    district.open_solve()
    return district


def omit_victim(district, last_round):
    while district.outcome.open_solve and district.outcome.open_solve.round <= last_round:
        district.commit(district.create_bids(excluded=[VICTIM]))


def check_victim_is_scheduled(district):
    solve_end = district.outcome.solve_end if district.outcome.open_solve is None else district.run_solve()
    assert solve_end.failure is None
    assert district.get_rows()[VICTIM].round == solve_end.round_count
    assert compute_max_price_error(district) < 0.005


@pytest.mark.parametrize("heard_round_count", [1, 2])
def test_warm_solve_waits_for_a_site_that_is_omitted_after_its_first_bids(heard_round_count):
    district = open_warm_solve()
    for _ in range(heard_round_count):
        district.commit(district.create_bids())
    omit_victim(district, FAILOVER_ROUND_COUNT)
    check_victim_is_scheduled(district)


def test_leader_cannot_skip_the_grace_period_with_its_block_times():
    """Voters accept a time that is MAX_CLOCK_SKEW_MS behind their clocks, and then one as far ahead."""
    district = open_warm_solve()
    district.commit(district.create_bids(excluded=[VICTIM]))
    district.commit(district.create_bids(excluded=[VICTIM]), elapsed_ms=2 * MAX_CLOCK_SKEW_MS)
    omit_victim(district, FAILOVER_ROUND_COUNT)
    check_victim_is_scheduled(district)


def test_slow_rounds_prolong_the_grace_period_by_the_clock_skew_at_most():
    district = open_warm_solve()
    district.commit(district.create_bids(excluded=[VICTIM]))
    for _ in range(2):
        district.commit(district.create_bids(excluded=[VICTIM]), elapsed_ms=2 * MAX_CLOCK_SKEW_MS)
    assert not district.state.solve.is_in_grace


@pytest.mark.parametrize(("halt_ms", "is_restarted"), [(12_000, False), (29_900, True), (45_000, True)])
def test_site_that_reconnects_late_after_a_halt_is_not_held(halt_ms, is_restarted):
    district = open_warm_solve()
    district.commit(district.create_bids(excluded=[VICTIM]))
    solve_end = district.commit(district.create_bids(excluded=[VICTIM]), elapsed_ms=halt_ms).solve_end
    omit_victim(district, 40)
    check_victim_is_scheduled(district)
    assert (solve_end and solve_end.failure.cause) == (FailureCause.INTERRUPTED if is_restarted else None)


def test_site_that_is_omitted_until_a_solve_ends_keeps_its_grace_period_in_the_next():
    district = open_warm_solve()
    district.commit(district.create_bids())
    district.run_solve(lambda: district.create_bids(excluded=[VICTIM]))
    district.open_solve()
    omit_victim(district, FAILOVER_ROUND_COUNT)
    check_victim_is_scheduled(district)


@pytest.mark.parametrize("period", [5, 12])
def test_site_that_is_heard_only_periodically_still_determines_the_prices(period):
    district = District(grace_ms=50)
    district.run_solve()
    district.demand_w[VICTIM] += 100_000

    def create_bids():
        is_heard = district.outcome.open_solve.round % period == 1
        return district.create_bids([] if is_heard else [VICTIM, 1])

    solve_end = district.run_solve(create_bids)
    assert solve_end.failure is None
    assert district.get_rows()[VICTIM].round > solve_end.round_count - period
    assert compute_max_price_error(district) < 0.005
    assert district.outcome.flags == ()


@pytest.mark.parametrize("delay_round_count", [1, 4, 10])
def test_first_bid_in_the_grace_period_counts_after_the_search_deadline(delay_round_count):
    """As in a late retry, whose first block has only one site's bid."""
    district = open_warm_solve()
    district.demand_w[VICTIM] += 100_000
    solve = district.state.solve
    budget = replace(solve.task.budget, start_ms=district.time_ms - 46_000)
    district.state = replace(district.state, solve=replace(solve, task=replace(solve.task, budget=budget)))
    for _ in range(delay_round_count):
        district.commit([district.create_bid(1)])
    assert district.run_solve().failure is None
    assert all(row.round for row in district.get_rows())
