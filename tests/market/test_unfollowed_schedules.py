"""A schedule binds only what its sites can follow."""

from copy import copy

import pytest

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import FailureCause, Revision, Trigger
from gridquorum.protocol.payloads import SolveRequest
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.events import DeviceOutage
from tests.attacks.test_money import HOSPITAL, PLANT, create_scenario, run_district
from tests.market.district import District
from tests.market.metered_district import START_INTERVAL


class LedgerHaltError(Exception):
    """Its argument is the header of a block that is notarized, and not yet final."""


def test_solve_does_not_publish_the_supply_of_a_plant_that_has_failed():
    """The plant fails in the second round of the second solve, which trades one more interval."""
    outage = DeviceOutage(("plant",), "generator", at_solve=2, at_round=2)
    district = run_district(create_scenario(1500), 0, outage)
    position = district.state.settlement.positions.get(START_INTERVAL + HORIZON)
    assert position is None or not position.power_w[PLANT].any()


def test_revised_solve_plans_without_the_failed_plant_and_needs_no_other():
    """The plant also misses its row of the current interval, so the meters later start a drift solve."""
    outage = DeviceOutage(("plant",), "generator", at_solve=2, at_round=2)
    district = run_district(create_scenario(), 0, outage, end_minute=0.11)
    assert [(end.failure, end.revisions) for end in district.solve_ends[1:]] == [
        (None, (Revision.WITHDRAWAL,))
    ]
    assert not district.state.schedule.plan.power_w[PLANT].any()
    district.run_until(2)
    assert {(end.trigger, end.failure) for end in district.solve_ends[2:]} == {(Trigger.DRIFT, None)}
    assert not district.flags


def withdraw_after(district, delay_ms):
    """Site 1 withdraws its bids, and the next block closes a round. No gap is long enough for a halt."""
    for _ in range(5):
        district.commit(elapsed_ms=delay_ms // 6 + 1, closes_round=False)
    request = SolveRequest(1, district.height, district.outcome.open_solve.solve)
    district.commit([district.sign(request, 1)], elapsed_ms=delay_ms // 6 + 1, closes_round=False)
    district.commit(district.create_bids())


@pytest.mark.parametrize(("delay_ms", "revision_count"), [(0, 2), (8000, 2), (23_000, 1), (45_000, 0)])
def test_withdrawals_are_few_and_leave_time_to_search_and_keep_the_deadline(delay_ms, revision_count):
    district = District()
    district.run_solve()
    solve, deadline_ms = district.open_solve().solve, district.state.solve.task.budget.deadline_ms
    for _ in range(revision_count):
        withdraw_after(district, delay_ms)
        assert not district.state.is_solve_requested
    withdraw_after(district, delay_ms)
    task = district.state.solve.task
    assert (task.revisions, task.budget.deadline_ms) == ((Revision.WITHDRAWAL,) * revision_count, deadline_ms)
    end = district.run_solve()
    assert (end.solve, end.failure, district.state.is_solve_requested) == (solve, None, True)


@pytest.mark.parametrize("delay_ms", [16_000, 29_000, 31_000])
def test_solve_does_not_publish_bids_that_were_withdrawn_late(delay_ms):
    """The withdrawn bid is the last one that site 1 sends."""
    district = District()
    district.run_solve()
    district.open_solve()
    withdraw_after(district, delay_ms)
    end = district.outcome.solve_end or district.run_solve(lambda: district.create_bids(excluded=[1]))
    assert (end.solve, end.failure) == (2, None)
    assert district.get_rows()[1].is_held


def test_withdrawal_without_time_to_search_is_planned_by_the_next_solve():
    district = District()
    district.run_solve()
    district.open_solve()
    withdraw_after(district, 46_000)
    end = district.outcome.solve_end or district.run_solve(lambda: district.create_bids(excluded=[1]))
    assert (end.solve, end.failure, end.revisions) == (2, None, ())
    assert district.get_schedule_w()[1].any() and district.state.is_solve_requested
    published_ms = district.time_ms
    district.lower_w[1] = district.upper_w[1] = 0
    assert district.run_solve().failure is None
    assert not district.get_schedule_w()[1].any()
    assert district.time_ms - published_ms < 60_000


def run_long_solve(round_ms, withdrawal_ms, later_round_ms=None):
    """Return the district and the end of a roll of 200 rounds, from which site 1 withdraws its bids."""
    district = District(site_count=2, min_round_count=200)
    district.run_solve()
    solve = district.open_solve().solve
    withdrawal_round, round_number = withdrawal_ms // round_ms, 0
    while True:
        round_number += 1
        requests = [district.sign(SolveRequest(1, 1, solve), 1)] * (round_number == withdrawal_round)
        elapsed_ms = later_round_ms if later_round_ms and round_number > withdrawal_round else round_ms
        end = district.commit([*district.create_bids(), *requests], elapsed_ms=elapsed_ms).solve_end
        if end is not None and not end.is_retried:
            return district, end


@pytest.mark.parametrize(
    ("round_ms", "withdrawal_ms"),
    [(120, 20_000), (160, 17_000), (160, 29_000), (210, 20_000), (250, 14_500), (280, 5000)],
)
def test_withdrawal_does_not_time_out_a_solve_of_200_rounds(round_ms, withdrawal_ms):
    district, end = run_long_solve(round_ms, withdrawal_ms)
    assert (end.solve, end.failure, end.revisions) == (2, None, (Revision.WITHDRAWAL,))
    assert end.round_count >= 200 and not district.state.is_solve_requested


@pytest.mark.parametrize(("round_ms", "withdrawal_round"), [(4000, None), (3000, 4), (4000, 3), (3000, 9)])
def test_withdrawal_does_not_time_out_a_solve_with_slow_rounds(round_ms, withdrawal_round):
    district = District()
    district.run_solve()
    solve, round_number, end = district.open_solve().solve, 0, None
    district.demand_w[0] += 300_000
    while end is None or end.is_retried:
        round_number += 1
        requests = [district.sign(SolveRequest(1, 1, solve), 1)] * (round_number == withdrawal_round)
        end = district.commit([*district.create_bids(), *requests], elapsed_ms=round_ms).solve_end
    assert end.failure is None


def test_accurate_solve_is_not_repeated_because_its_forced_rounds_took_long():
    district, end = run_long_solve(round_ms=200, withdrawal_ms=0)
    assert end.failure is None
    district.commit(elapsed_ms=15_000)
    assert district.state.solve is None


def test_revised_solve_that_times_out_is_followed_by_another_solve():
    district, end = run_long_solve(round_ms=280, withdrawal_ms=10_000, later_round_ms=400)
    assert end.failure.cause == FailureCause.TIMEOUT
    assert district.open_solve().trigger == Trigger.REQUEST


def run_halt(monkeypatch, is_confirmation_seen, delay_ms=0):
    """At minute 13, a solve raises the plant's row from 700 to 850 kW. A halt of 17 minutes follows."""
    scenario = create_scenario(1500, plant_cost=0.5)
    district = run_district(scenario, 0, end_minute=13)
    old_solve, run_agents = district.state.schedule.plan.solve, district._run_agents
    scenario.forecast.columns["extra"][1:] = 150
    district.agents[HOSPITAL].controller.set_forecast(copy(scenario.forecast), is_material=True)

    def halt_at_confirmation(header):
        if district.state.schedule.plan.solve > old_solve and district.state.schedule.is_confirmed:
            raise LedgerHaltError(header)
        run_agents(header)

    with monkeypatch.context() as patch, pytest.raises(LedgerHaltError) as halt:
        patch.setattr(district, "_run_agents", halt_at_confirmation)
        district.run_until(13.1)
        district.run_until(14.5)
    if is_confirmation_seen:
        run_agents(*halt.value.args)
    if delay_ms:
        district.time_ms += delay_ms
        district._commit([])
    root, district.time_ms = district.state.root, (START_INTERVAL + 2) * INTERVAL_MS - 1000
    for reading in district.physics.advance(district.time_ms):
        district.submit(reading.entry)
    followed_w = district.physics.compute_power_w()[PLANT, 0]
    run_agents(*halt.value.args)
    district.run_until(31)
    return root, followed_w, *district.bills[1]


def test_halt_after_a_confirmation_costs_no_fee_whichever_row_the_sites_follow(monkeypatch):
    """The ledger is the same in both runs, so no rule can bind the row that is followed."""
    roots = set()
    for is_confirmation_seen, output_kw in ((False, 700), (True, 850)):
        root, followed_w, summary, bills = run_halt(monkeypatch, is_confirmation_seen)
        roots.add(root)
        assert followed_w == pytest.approx(-1000 * output_kw, abs=2000)
        price = summary.prices_micros_per_kwh[0]
        lines = [line for line in bills[PLANT].lines if line.kind not in (LineKind.RENT, LineKind.BALANCING)]
        assert sum(line.amount_micros for line in lines) == pytest.approx(followed_w * price / 4000, rel=0.01)
    assert len(roots) == 1


def test_halt_long_after_a_confirmation_waives_no_fee(monkeypatch):
    *_, summary, _ = run_halt(monkeypatch, is_confirmation_seen=False, delay_ms=11_000)
    assert not summary.is_fee_waived
