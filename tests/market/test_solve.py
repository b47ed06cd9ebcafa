"""Solves from their trigger to their end, with punctual, late and silent sites."""

import numpy as np
import pytest

from gridquorum import market
from gridquorum.protocol.encoding import decode_vector64, encode_vector32
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import FailureCause, Reason, Revision, Trigger
from gridquorum.protocol.payloads import BoundsChange, Fallback, SolveRequest
from gridquorum.protocol.units import HEAT, HORIZON, INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE
from tests.market.district import FIRST_INTERVAL, LIMIT_W, ROUND_MS, District
from tests.market.test_credit import create_radial_district, sign_with_notices


def compute_clearing_prices(district):
    is_connected = district.upper_w > 0
    return (district.demand_w * is_connected).sum(0) / (district.slope_w * is_connected).sum(0)


def compute_max_price_error(district):
    prices = decode_vector64(district.outcome.prices) / PRICE_SCALE
    return np.abs(prices - compute_clearing_prices(district)).max()


def get_awaited_sites(district):
    return market.get_open_round(district.state).awaited_sites


def test_first_solve_starts_after_the_roll_delay_of_the_interval_before_the_first():
    district = District()
    start_ms = (FIRST_INTERVAL - 1) * INTERVAL_MS + 3000
    assert market.get_due_time_ms(district.state) == start_ms
    assert district.commit(elapsed_ms=start_ms - 1).open_solve is None
    solve = district.commit(elapsed_ms=1).open_solve
    assert (solve.solve, solve.round, solve.first_interval) == (1, 1, FIRST_INTERVAL)
    assert market.get_request(district.state, 0).proves(solve.requests_root)
    assert market.get_open_round(district.state)[:4] == (1, 1, set(district.sites), 0)


def test_schedule_is_the_last_signed_vectors_and_balances_at_the_clearing_prices():
    district = District()
    bids = []

    def create_bids():
        bids[:] = district.create_bids()
        return bids

    solve_end = district.run_solve(create_bids)
    assert solve_end.failure is None
    assert solve_end.submission_count == 6 * solve_end.round_count
    assert [(row.round, row.power_w) for row in district.get_rows()] == [
        (solve_end.round_count, bid.payload.power_w) for bid in bids
    ]
    assert np.abs(district.get_schedule_w().sum(0)).max() == solve_end.max_imbalance_w <= 10_000
    assert district.outcome.schedule.root == district.transition.documents[0].root
    assert compute_max_price_error(district) < 0.005


def test_warm_solve_takes_fewer_rounds():
    district = District()
    cold = district.run_solve()
    district.demand_w, district.slope_w = np.roll([district.demand_w, district.slope_w], -1, -1)
    warm = district.run_solve()
    assert warm.failure is None
    assert warm.round_count < cold.round_count
    assert compute_max_price_error(district) < 0.005


def test_scarcity_prices_are_not_mistaken_for_infeasibility():
    district = District()
    district.run_solve()
    district.slope_w[:, :, 40:44] /= 200
    assert district.run_solve().failure is None
    assert compute_clearing_prices(district).max() > 40
    prices = decode_vector64(district.outcome.prices) / PRICE_SCALE
    np.testing.assert_allclose(prices, compute_clearing_prices(district), rtol=0.02)


def test_imbalance_within_the_tolerance_is_refined_until_its_value_is_negligible():
    district = District(balance_tolerance_w=10_000_000)
    assert district.run_solve().max_imbalance_w < 10_000


def test_min_round_count_postpones_closing():
    solve_end = District(3, min_round_count=90).run_solve()
    assert (solve_end.round_count, solve_end.failure) == (90, None)


@pytest.mark.parametrize(("elapsed_ms", "skipped_count"), [(1, 0), (INTERVAL_MS, 1), (3 * INTERVAL_MS, 3)])
def test_schedule_binds_from_the_interval_after_the_next_block(elapsed_ms, skipped_count):
    district = District()
    district.run_solve()
    assert district.outcome.schedule.binding_interval is None
    assert market.get_due_time_ms(district.state) <= district.time_ms
    assert district.commit(elapsed_ms=elapsed_ms).schedule.binding_interval == FIRST_INTERVAL + skipped_count


def test_silent_site_gets_one_grace_period_and_is_held_at_its_row_and_fallback():
    district = District()
    district.run_solve()
    row_w = district.get_schedule_w()[2]
    fallback_w = np.arange(2 * HORIZON).reshape(VECTOR_SHAPE)
    district.commit([district.sign(Fallback(2, 1, FIRST_INTERVAL - 5, encode_vector32(fallback_w)), 2)])

    solve_end = district.run_solve(lambda: district.create_bids(excluded=[2]))
    assert solve_end.failure is None
    assert 2000 // ROUND_MS <= solve_end.round_count < 4000 // ROUND_MS
    assert district.get_rows()[2].round == 0
    np.testing.assert_array_equal(district.get_schedule_w()[2], np.c_[row_w[:, 1:], fallback_w[:, 5]])

    # The fallback has moved the price, so one repeat awaits the site.
    assert district.run_solve(lambda: district.create_bids(excluded=[2])).trigger == Trigger.REQUEST
    district.open_solve()
    assert 2 not in get_awaited_sites(district)
    solve_end = district.run_solve(lambda: district.create_bids(excluded=[2]))
    assert solve_end.failure is None
    assert solve_end.round_count < 40


def test_grace_restarts_with_a_new_term_and_lets_a_censored_site_in():
    district = District()
    district.open_solve()
    for round_number in range(1, 150):
        district.term = int(round_number >= 75)
        assert district.commit(district.create_bids(excluded=[0])).solve_end is None
        assert 0 in get_awaited_sites(district)
    assert district.run_solve().failure is None
    assert compute_max_price_error(district) < 0.005


def test_site_censored_after_its_first_bid_also_gets_grace():
    district = District()
    district.open_solve()
    district.commit(district.create_bids())
    assert district.run_solve(lambda: district.create_bids(excluded=[0])).round_count >= 4000 // ROUND_MS
    assert district.state.schedule.plan.deniers == (0,)


def test_changing_terms_cannot_extend_grace_to_the_deadline():
    district = District()
    district.open_solve()
    while district.outcome.solve_end is None:
        district.term += 1
        district.commit(district.create_bids(excluded=[0]), elapsed_ms=500)
    assert district.outcome.solve_end.failure is None


def test_site_that_is_always_late_counts_and_is_awaited_only_on_probation():
    district = District()
    delayed, awaited_rounds = [], []

    def create_bids():
        if 1 in get_awaited_sites(district):
            awaited_rounds.append(district.outcome.open_solve.round)
        delayed.append(district.create_bid(1))
        return district.create_bids(excluded=[1]) + delayed[-3:-2]

    solve_end = district.run_solve(create_bids)
    assert solve_end.failure is None
    assert district.get_rows()[1].round == solve_end.round_count - 2
    assert awaited_rounds == [1, 2, 3, *range(8, solve_end.round_count + 1, 8)]
    assert compute_max_price_error(district) < 0.01


def test_site_whose_first_vector_arrives_during_closing_gets_the_row_that_it_signed():
    district = District(grace_ms=0)
    district.open_solve()
    while not district.outcome.open_solve.is_closing:
        district.commit(district.create_bids(excluded=[3]))
    assert district.commit(district.create_bids()).rejections == ()
    solve_end = district.run_solve()
    assert district.get_rows()[3].round == solve_end.round_count
    assert compute_max_price_error(district) < 0.005


def test_first_vector_is_rejected_after_the_closing_deadline():
    district = District()
    district.open_solve()
    for _ in range(6):
        district.commit(district.create_bids(excluded=[3]), elapsed_ms=5000)
    (rejection,) = district.commit(district.create_bids()).rejections
    assert (rejection.site, rejection.reason, district.outcome.flags) == (3, Reason.CLOSING, ())


def test_site_that_was_silent_in_the_last_solve_can_return_until_round_8():
    district = District()
    district.run_solve(lambda: district.create_bids(excluded=[3]))
    district.demand_w, district.slope_w = np.roll([district.demand_w, district.slope_w], -1, -1)
    district.open_solve()
    solve_end = district.run_solve(
        lambda: district.create_bids([3] * (district.outcome.open_solve.round < 8))
    )
    assert district.get_rows()[3].round == solve_end.round_count


def test_site_that_falls_silent_after_a_harmful_bid_is_held_instead_of_failing_the_solve():
    district = create_radial_district()
    district.open_solve()
    district.commit([*district.create_bids([2]), district.create_bid(2, 0)])
    assert district.run_solve(lambda: district.create_bids([2])).failure is None
    assert district.get_rows()[2].is_held


@pytest.mark.parametrize(("power_w", "imbalance_w"), [(0, 300_000), (-330_000, -30_000)])
def test_responsive_site_that_leaves_its_row_is_named_and_not_held(power_w, imbalance_w):
    district = create_radial_district()
    district.lower_w[2, 0, 40] = district.upper_w[2, 0, 40] = power_w
    # Only a bid that causes a shortage needs a notice.
    solve_end = district.run_solve((lambda: sign_with_notices(district)) if imbalance_w > 0 else None)
    failure = solve_end.failure
    assert (failure.market, failure.interval, failure.imbalance_w) == (0, FIRST_INTERVAL + 41, imbalance_w)
    assert (failure.sites, solve_end.is_retried) == ((2,), False)


def test_shortage_within_the_tolerance_is_published_at_the_maximum_price():
    district = create_radial_district()
    district.lower_w[2, 0, 40] = -295_000
    solve_end = district.run_solve()
    assert (solve_end.failure, solve_end.max_imbalance_w) == (None, 5000)
    assert solve_end.round_count < 50
    assert decode_vector64(district.outcome.prices)[0, 40] == 256 * PRICE_SCALE


def test_imbalance_in_a_market_that_no_answering_site_trades_in_is_infeasible():
    """Site 0 can supply all that site 1 has bought, until its bounds fall."""
    district = District()
    district.lower_w[:, HEAT] = district.upper_w[:, HEAT] = np.array([-1, 1, 0, 0, 0, 0])[:, None] * 50_000
    district.run_solve()
    bounds = Bounds(LIMIT_W, LIMIT_W), Bounds(0, 0)
    district.commit([district.sign(BoundsChange(0, 1, bounds), 0)])
    failure = district.run_solve(lambda: [district.create_bid(5)]).failure
    assert (failure.cause, failure.market, failure.imbalance_w) == (FailureCause.INFEASIBLE, HEAT, 50_000)


def test_fallback_in_a_market_that_no_answering_site_trades_in_is_cut():
    district = District()
    district.commit(
        [district.sign(Fallback(0, 1, FIRST_INTERVAL, encode_vector32(np.full(VECTOR_SHAPE, 50_000))), 0)]
    )
    assert district.run_solve(lambda: [district.create_bid(5)]).failure is None
    assert district.get_schedule_w()[0].tolist() == [[50_000] * HORIZON, [0] * HORIZON]


def test_infeasible_solve_names_the_shortfall_and_keeps_the_schedule():
    district = District()
    district.run_solve()
    district.commit()
    schedule, prices = district.outcome.schedule, district.outcome.prices
    district.lower_w[:5, HEAT, 17] = 30_000
    requests = [district.sign(SolveRequest(site, 1), site) for site in range(5)]
    district.commit(requests, elapsed_ms=INTERVAL_MS)
    solve_end = district.run_solve()
    failure = solve_end.failure
    assert (failure.market, failure.interval, failure.imbalance_w) == (HEAT, FIRST_INTERVAL + 18, 150_000)
    assert (failure.cause, solve_end.is_retried) == (FailureCause.INFEASIBLE, False)
    assert solve_end.round_count < 40
    assert (district.outcome.schedule, district.outcome.prices) == (schedule, prices)
    assert district.transition.documents == ()

    district.lower_w[:5, HEAT, 17] = -30_000
    assert district.run_solve().failure is None


@pytest.mark.parametrize(("shift_w", "is_feasible"), [(-200_000, True), (-5_500_000, False)])
def test_shift_is_met_or_else_dropped_within_the_same_deadline(shift_w, is_feasible):
    district = District()
    target_w = np.zeros(VECTOR_SHAPE, np.int64)
    target_w[HEAT, :8] = shift_w
    district.open_shifted_solve(target_w)
    deadline_ms = district.state.solve.task.budget.deadline_ms
    solve_end = district.run_solve()
    assert (solve_end.solve, solve_end.failure) == (1, None) and district.time_ms <= deadline_ms
    assert solve_end.revisions == (Revision.SHIFT,) * (not is_feasible)
    assert np.abs(district.get_schedule_w().sum(0) - target_w * is_feasible).max() <= 10_000


def test_solve_that_nobody_answers_times_out_without_a_schedule():
    district = District()
    district.open_solve()
    for _ in range(30):
        assert district.commit(elapsed_ms=2000).solve_end is None
        assert get_awaited_sites(district) == set(district.sites)
    outcome = district.commit(elapsed_ms=1)
    assert (outcome.solve_end.failure.cause, outcome.schedule) == (FailureCause.TIMEOUT, None)


@pytest.mark.parametrize("halt_ms", [61_000, 5 * INTERVAL_MS])
def test_solve_that_a_halt_interrupts_is_retried(halt_ms):
    district = District()
    district.open_solve()
    district.commit(district.create_bids())
    outcome = district.commit(district.create_bids(), elapsed_ms=halt_ms)
    assert (outcome.solve_end.failure.cause, outcome.solve_end.is_retried) == (FailureCause.INTERRUPTED, True)
    assert (outcome.open_solve.solve, outcome.open_solve.first_interval) == (2, district.get_interval() + 1)
    assert district.run_solve().failure is None


def test_repeat_that_a_halt_interrupts_still_gives_way_to_the_roll():
    district = District()
    district.open_solve()
    for _ in range(4):
        district.commit(district.create_bids(), elapsed_ms=8000)
    district.run_solve()
    district.open_solve()
    assert district.state.solve.task.is_repeat
    halt_ms = INTERVAL_MS - district.time_ms % INTERVAL_MS - 1000
    assert district.commit(elapsed_ms=halt_ms).solve_end.failure.cause == FailureCause.INTERRUPTED
    assert district.commit(elapsed_ms=5000).open_solve.trigger == Trigger.ROLL


@pytest.mark.parametrize("offset_ms", [5_000, 450_000, 899_000])
def test_solve_request_starts_a_solve_in_its_own_block(offset_ms):
    district = District()
    district.run_solve()
    elapsed_ms = offset_ms - district.time_ms % INTERVAL_MS
    solve = district.commit([district.sign(SolveRequest(1, 1), 1)], elapsed_ms=elapsed_ms).open_solve
    assert (solve.trigger, solve.first_interval) == (Trigger.REQUEST, FIRST_INTERVAL)
    assert district.run_solve().failure is None
    solve = district.open_solve()
    assert (solve.trigger, solve.first_interval) == (Trigger.ROLL, FIRST_INTERVAL + 1)
