"""An open solve takes in drift, a changed limit or a withdrawal without starting again."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.balancing.balancing import plan_target
from gridquorum.market.membership.declarations import URGENT_ALLOWANCE
from gridquorum.market.solve import triggers
from gridquorum.market.solve.revisions import MAX_REQUEST_REVISION_COUNT, MAX_TRIGGER_COUNTS, take_in_drift
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import Reason, Revision, Trigger
from gridquorum.protocol.payloads import FeederRestriction, SolveRequest
from gridquorum.protocol.units import ELECTRICITY, HEAT, INTERVAL_MS, PRICE_SCALE
from gridquorum.simulation import in_process
from gridquorum.simulation.events import LoadStep
from gridquorum.simulation.scenario_feeders import FlowLimits
from tests.market.district import LIMIT_W, ROUND_MS, District
from tests.market.limited_district import (
    BATTERY,
    DEPOT,
    LIMIT_KW,
    create_limited_scenario,
    get_planned_flows_kw,
)
from tests.market.plant_district import (
    create_boiler_site,
    create_grid_site,
    create_load,
    create_site,
    start_district,
)
from tests.market.test_slow_sites import start_chp_district
from tests.market.test_solve import compute_max_price_error

GRID, SITE, OTHER_SITE = range(3)


def open_warm_solve(round_count=3):
    district = District()
    district.run_solve()
    district.demand_w[0] += 300_000
    district.open_solve()
    for _ in range(round_count):
        district.commit(district.create_bids())
    return district


def withdraw_bids(district, excluded=()):
    request = SolveRequest(SITE, district.height, district.outcome.open_solve.solve)
    district.commit([*district.create_bids(excluded), district.sign(request, SITE)])


def test_withdrawal_lets_only_its_site_change_its_costs():
    district = open_warm_solve()
    solve = district.outcome.open_solve
    withdraw_bids(district)
    terms_rounds = [district.get_request(site).terms_round for site in district.sites]
    assert terms_rounds == [solve.round + 1 if site == SITE else 1 for site in district.sites]
    district.demand_w[SITE] += 400_000
    end = district.run_solve()
    assert (end.solve, end.failure, end.revisions) == (solve.solve, None, (Revision.WITHDRAWAL,))
    assert district.state.solve_count == solve.solve and not district.state.solve
    assert compute_max_price_error(district) < 0.005 and not district.state.credit.cases.open_cases


@pytest.mark.parametrize(("site", "reasons"), [(SITE, []), (OTHER_SITE, [Reason.NON_CONVEX])])
def test_revision_forgets_only_the_revised_sites_earlier_bids(site, reasons):
    district = open_warm_solve()
    withdraw_bids(district)
    # So much more draw shows a lower value of power, which no convex cost allows at the earlier vectors.
    district.commit([*district.create_bids([site]), district.create_bid(site, -LIMIT_W // 2)])
    bids = district.state.solve.bids
    assert [item.reason for item in district.outcome.rejections] == reasons
    assert bids.violation_counts.sum() == len(reasons)


@pytest.mark.parametrize(("site", "is_accepted"), [(SITE, False), (OTHER_SITE, True)])
def test_late_bid_counts_only_if_its_sites_terms_are_unchanged(site, is_accepted):
    district = open_warm_solve()
    late_bid = district.create_bid(site)
    withdraw_bids(district, [site])
    district.commit([*district.create_bids([site]), late_bid])
    assert (not district.outcome.rejections, district.outcome.flags) == (is_accepted, ())
    assert district.state.solve.bids.answered_rounds[site] == late_bid.payload.round * is_accepted


def test_revision_keeps_a_sites_violations():
    district = open_warm_solve()
    district.commit([*district.create_bids([SITE]), district.create_bid(SITE, 2 * LIMIT_W)])
    withdraw_bids(district)
    assert district.state.solve.bids.violation_counts[SITE] == 1


def test_leader_cannot_hold_a_revised_site_after_the_first_grace_period():
    district = open_warm_solve()
    for _ in range(2):
        district.commit(elapsed_ms=5000, closes_round=False)
    withdraw_bids(district)
    for _ in range(15):
        district.commit(district.create_bids([SITE]))
    district.run_solve()
    assert not district.get_rows()[SITE].is_held


@pytest.mark.parametrize("seed", range(6))
def test_withdrawal_in_any_round_of_active_sets_gives_the_optimal_prices(seed):
    district = District(40, active_set_min_site_count=0)
    district.run_solve()
    district.demand_w[0] += 300_000
    district.open_solve()
    for _ in range(seed):
        district.commit(district.create_bids())
    withdraw_bids(district)
    district.demand_w[SITE] += 400_000
    assert len(district.state.solve.bids.sites) == 40
    assert district.run_solve().revisions == (Revision.WITHDRAWAL,)
    assert compute_max_price_error(district) < 0.005 and not any(row.is_held for row in district.get_rows())


def test_restriction_during_a_solve_binds_its_plan():
    scenario = create_limited_scenario("feeder", (DEPOT, BATTERY))
    # A later interval's limit makes 300 kW the firm one.
    scenario.forecast.columns["limit"] = np.where(np.arange(288) == 280, 300.0, LIMIT_KW)
    feeder = replace(scenario.feeders[0], electricity=FlowLimits("limit", LIMIT_KW))

    def restrict_feeder(block, transition):
        if (solve := transition.outcome.open_solve) and (solve.solve, solve.round) == (3, 1):
            bounds = (Bounds(800_000, 1000 * LIMIT_KW),) * 2
            restriction = FeederRestriction(0, block.time_ms, 0, solve.first_interval, bounds)
            genesis, keys = district.district.genesis, district.district.keys
            district.submit(sign_entry(restriction, keys.feeders[0].owner, genesis.fingerprint))

    district = in_process.InProcessDistrict(replace(scenario, feeders=(feeder,)), on_block=restrict_feeder)
    district.run_until(17)
    assert [(end.failure, end.revisions) for end in district.solve_ends[2:]] == [(None, (Revision.LIMIT,))]
    assert get_planned_flows_kw(district)[:3] == pytest.approx([800, 800, LIMIT_KW], abs=5)


def run_load_steps(monkeypatch, round_ms, steps, start=start_chp_district):
    """`steps` has each one's second, market and kW. Return the district, and each plan with its second."""
    events = [LoadStep(("works",), market, kw, at_minute=time_s / 60) for time_s, market, kw in steps]
    plans = []

    def record_plan(block, transition):
        if (end := transition.outcome.solve_end) and end.failure is None:
            plans.append((block.time_ms % INTERVAL_MS / 1000, transition.state.schedule.plan))

    district = start(events, record_plan)
    district.run_until(1)
    plans.clear()
    monkeypatch.setattr(in_process, "ROUND_MS", round_ms)
    for time_s in range(118, steps[-1][0] + 60):
        district.run_until(time_s / 60)
    assert not district.flags
    return district, plans


@pytest.mark.parametrize("delay_s", [3, 8, 14, 20, 26, 32, 45])
def test_second_step_is_planned_within_40_s_if_a_round_takes_2_s(monkeypatch, delay_s):
    steps = (120, "electricity", 120), (120 + delay_s, "heat", 120)
    _, plans = run_load_steps(monkeypatch, 2000, steps)
    for (step_s, *_), market in zip(steps, (ELECTRICITY, HEAT), strict=True):
        assert min(time_s for time_s, plan in plans if plan.shift_w[market, 0] < -5000) - step_s <= 40


@pytest.mark.parametrize("delay_s", [6, 10, 14, 18, 22])
def test_correction_that_is_expected_in_vain_delays_a_step_only_by_its_own_wait(monkeypatch, delay_s):
    """The drift meets the open solve, or else the repeat of its provisional plan."""
    monkeypatch.setattr(triggers, "is_correction_expected", lambda *_: True)
    district, plans = run_load_steps(
        monkeypatch, 2000, ((120, "electricity", 120), (120 + delay_s, "heat", 120))
    )
    end_s, plan = next(item for item in plans if item[1].shift_w[HEAT, 0] < -5000)
    (end,) = (end for end in district.solve_ends if end.solve == plan.solve)
    assert end.trigger == Trigger.DRIFT and (Revision.DRIFT in end.revisions or delay_s > 10)
    assert end_s - 120 - delay_s <= 40 + triggers.LIMIT_READING_TIMEOUT_MS / 1000


def test_meter_that_keeps_stepping_delays_no_plan(monkeypatch):
    steps = [(120 + 2 * index, "electricity", 240 * (-1) ** index) for index in range(20)]
    revisions = []

    def start(events, on_block):
        def record_revisions(block, transition):
            revisions.append(transition.state.solve.task.revisions if transition.state.solve else ())
            on_block(block, transition)

        return start_chp_district(events, record_revisions)

    _, plans = run_load_steps(monkeypatch, 1000, steps, start)
    assert max(item.count(Revision.DRIFT) for item in revisions) == MAX_TRIGGER_COUNTS[Revision.DRIFT]
    assert plans[0][0] - 120 <= 40


def test_drift_does_not_restore_a_shift_that_the_solve_has_given_up():
    """The boiler is at its limit, so nobody can follow the shift of heat."""
    works = create_site(
        "works", create_load(200), create_load(1000, "heat"), electricity=(600, 0), heat=(1500, 0)
    )
    shifts_w = []

    def take_drift_in(block, transition):
        if (solve := transition.state.solve) and solve.task.revisions == (Revision.SHIFT,):
            _, request = plan_target(transition.state.balancing_input, Trigger.DRIFT, block.time_ms)
            shifts_w.append(
                (request.shift_w, take_in_drift(transition.state, solve, block).solve.task.shift_w)
            )

    steps = [LoadStep(("works",), market, 300, at_minute=2) for market in ("electricity", "heat")]
    sites = create_grid_site(1000, 100), works, create_boiler_site(1000)
    start_district(sites, steps, on_block=take_drift_in).run_until(2.5)
    requested_w, shift_w = shifts_w[0]
    assert requested_w.any(1).all() and not shift_w[HEAT].any()
    assert (shift_w[ELECTRICITY] == requested_w[ELECTRICITY]).all()


def sign_request(district, site, is_withdrawal=False):
    solve = district.outcome.open_solve.solve if is_withdrawal else None
    return district.sign(SolveRequest(site, district.height, solve, is_withdrawal), site)


@pytest.mark.parametrize(("site", "revision"), [(GRID, Revision.LIMIT), (SITE, Revision.REQUEST)])
@pytest.mark.parametrize("round_count", [0, 2, 5])
def test_open_solve_plans_the_new_inputs_of_a_request(site, revision, round_count):
    district = open_warm_solve(round_count)
    number = district.outcome.open_solve.solve
    district.commit([*district.create_bids(), sign_request(district, site)])
    district.upper_w[site], district.lower_w[site] = 20_000, -20_000
    end = district.run_solve()
    assert (end.solve, end.failure, end.revisions) == (number, None, (revision,))
    assert np.abs(district.get_schedule_w()[site]).max() == 20_000
    assert district.state.schedule.plan.is_certified and not district.state.credit.cases.open_cases
    assert district.commit().open_solve is None


def test_open_solve_takes_in_a_grid_limit_beyond_the_allowance():
    district = District()
    district.run_solve()
    for _ in range(2 * URGENT_ALLOWANCE.burst_count):
        district.request_solve(GRID)
        district.open_solve()
        district.commit([*district.create_bids(), sign_request(district, GRID)])
        assert district.run_solve().revisions == (Revision.LIMIT,)


@pytest.mark.parametrize("is_withdrawal", [False, True])
@pytest.mark.parametrize("attacker", [GRID, OTHER_SITE])
def test_flooding_site_neither_keeps_a_solve_open_nor_uses_up_another_s_revisions(attacker, is_withdrawal):
    district = open_warm_solve(0)
    for _ in range(6):
        district.commit([*district.create_bids(), sign_request(district, attacker, is_withdrawal)])
    assert len(district.state.solve.task.revisions) <= 3
    withdraw_bids(district)
    assert district.get_request(SITE).terms_round == district.outcome.open_solve.round
    end = district.run_solve(
        lambda: [*district.create_bids(), sign_request(district, attacker, is_withdrawal)]
    )
    assert end.failure is None and end.round_count < 40


def test_requests_of_many_sites_wait_for_the_next_solve():
    district = open_warm_solve(0)
    for site in district.sites[1:]:
        district.commit([*district.create_bids(), sign_request(district, site)])
    assert district.state.solve.task.revisions == (Revision.REQUEST,) * MAX_REQUEST_REVISION_COUNT
    district.run_solve()
    end_ms = district.time_ms
    assert district.open_solve().trigger == Trigger.REQUEST and district.time_ms - end_ms <= ROUND_MS


def test_late_request_does_not_defer_the_plan():
    district = open_warm_solve()
    for _ in range(4):
        district.commit(elapsed_ms=4000, closes_round=False)
    district.commit([*district.create_bids(), sign_request(district, SITE)])
    task = district.state.solve.task
    assert task.budget.is_urgent and not task.revisions and district.state.is_solve_requested


def test_shift_is_dropped_long_before_its_price_reaches_the_maximum():
    """The boiler is at its limit, so nobody can follow the shift of heat."""
    works = create_site("works", create_load(1000, "heat"), heat=(1500, 0))
    prices = []

    def record_prices(_, transition):
        if solve := transition.state.solve:
            prices.append(solve.exchange.requests.prices.max() / PRICE_SCALE)

    steps = [LoadStep(("works",), "heat", 300, at_minute=2)]
    sites = create_grid_site(1000, 100), works, create_boiler_site(1000)
    district = start_district(sites, steps, on_block=record_prices)
    district.run_until(2.5)
    assert (district.solve_ends[-1].failure, district.solve_ends[-1].revisions) == (None, (Revision.SHIFT,))
    assert max(prices) < 8
