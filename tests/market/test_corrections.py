"""Corrections, with real agents and meters. The flexible site has a store beside the depot."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum import market
from gridquorum.gateway.timeline import Timeline
from gridquorum.market.metering.usage import END_MS, cut_spans, get_net_wh, list_spans
from gridquorum.market.solve import containment
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.outcome import FailureCause, Revision, Trigger
from gridquorum.protocol.payloads import FeederRestriction
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.events import LoadStep, SiteSilent, SiteSlow
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.simulation.scenario_feeders import FlowLimits
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.live.optimizer import OptimizerPlanner
from tests.market.limited_district import (
    BATTERY,
    DEPOT,
    FLEXIBLE_SITE,
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    PLANT,
    create_limited_scenario,
    list_imports_kw,
    start_district,
)

CHECK_METER = 3


def create_step(delta_kw, at_minute=20, end_minute=30):
    timing = {"at_minute": at_minute, "duration_minutes": end_minute - at_minute}
    return LoadStep(sites=("plant",), market="electricity", delta_kw=delta_kw, **timing)


def run_until(district, minute, spacing_s=3):
    """Commit the readings every `spacing_s`."""
    start_ms = district.district.genesis.first_interval * INTERVAL_MS
    for time_s in range(max(district.time_ms - start_ms, 0) // 1000 + 1, round(60 * minute) + 1, spacing_s):
        district.run_until(time_s / 60)
    return district


def list_corrections(district):
    return [end for end in district.solve_ends if end.trigger == Trigger.CORRECTION]


def restart_agent(district, site, record):
    old, planner, record = district.agents[site], district._create_agent(site).planner, copy.deepcopy(record)
    controller = Controller(planner, list(record.devices), record, old.controller.interval)
    controller.on_change = lambda: district._changed_sites.add(site)
    arguments = old.genesis, site, old.key, controller, old.store, district, district._scenario.seed
    district.agents[site] = type(old)(*arguments)


def sum_lines(bill, *kinds):
    return sum(line.amount_micros for line in bill.lines if not kinds or line.kind in kinds)


def sum_unbilled_deviations_qwh(district, interval):
    """Return the members' metered minus scheduled electricity so far in the uncorrected `interval`."""
    start_ms, total_qwh = interval * INTERVAL_MS, 0
    for site in range(GRID):
        spans = list_spans(district.state.metering.usage, [site])
        metered_wh = get_net_wh(cut_spans(spans, start_ms, start_ms + INTERVAL_MS))[:, 0].sum()
        row_w = int(district.state.settlement.positions[interval].power_w[site, 0])
        total_qwh += 4 * metered_wh - row_w * (spans[:, END_MS].max() - start_ms) // INTERVAL_MS
    return total_qwh


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("at_minute", [15, 20, 27])
def test_a_load_step_is_corrected_within_its_interval_and_traded(kind, at_minute):
    district = start_district(kind, (DEPOT, BATTERY), events=(create_step(500, at_minute),))
    run_until(district, at_minute + 0.25)
    assert district.physics.compute_power_w()[FLEXIBLE_SITE, 0] < -90_000
    run_until(district, 31)
    assert [end.failure for end in list_corrections(district)] == [None]
    assert LIMIT_KW - 8 < list_imports_kw(district)[1] <= LIMIT_KW
    _, bills = district.bills[1]
    assert bills[PLANT].scheduled_w[0] == pytest.approx(600_000 + 500_000 * (30 - at_minute) / 15, abs=1500)
    for bill in bills:
        assert 4 * bill.metered_wh[0] == pytest.approx(bill.scheduled_w[0], abs=3000)
    account = district.state.balancing.drift.accounts[0]
    assert abs(account.drift_qwh) < 3000
    assert abs(account.scheduled_qwh + account.carried_qwh) < 3000
    assert not district.flags


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_a_second_step_and_a_step_that_ends_are_accounted_for(kind):
    events = (create_step(200, 17, 30), create_step(300, 22, 26))
    cancellations_w = []

    def record_cancellation(block, transition):
        """The block after a correction's confirmation shows its delay."""
        schedule = transition.state.schedule
        if schedule and block.height == schedule.reference.height + 2 and schedule.binding_correction:
            correction = schedule.binding_correction
            delay_ms = max(block.time_ms - correction.start_ms, 0)
            changes_w = correction.expected_w[:GRID, 0] - schedule.plan.power_w[:GRID, 0, 0]
            rest_ms = INTERVAL_MS - correction.start_ms % INTERVAL_MS
            cancellations_w.append(int((changes_w * delay_ms // rest_ms).sum()))

    district = start_district(kind, (DEPOT, BATTERY), events=events, on_block=record_cancellation)
    run_until(district, 31)
    assert [end.failure for end in list_corrections(district)] == [None, None]
    assert list_imports_kw(district)[1] <= LIMIT_KW
    deviation_w = sum(4 * bill.metered_wh[0] - bill.scheduled_w[0] for bill in district.bills[1][1][:GRID])
    assert deviation_w == pytest.approx(-300_000 * 4 / 15, abs=3000)
    account = district.state.balancing.drift.accounts[0]
    # Drift counts against the published rows, but a bill's row includes the last correction's cancellation.
    _, cancelled_w = cancellations_w
    earlier_qwh = sum(4 * bill.metered_wh[0] - bill.scheduled_w[0] for bill in district.bills[0][1][:GRID])
    unbilled_qwh = sum_unbilled_deviations_qwh(district, district.time_ms // INTERVAL_MS)
    assert account.drift_qwh == earlier_qwh + deviation_w + cancelled_w + unbilled_qwh
    assert abs(account.written_off_qwh) < 10  # The rounding of each span.


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_drift_within_the_limits_is_spread_as_before(kind):
    district = run_until(start_district(kind, (BATTERY,), events=(create_step(300),)), 21)
    assert not list_corrections(district)
    assert district.state.schedule.plan.shift_w[0, 0] < 0


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_too_little_flexibility_is_still_used(kind):
    district = run_until(start_district(kind, (DEPOT,), events=(create_step(700),)), 31)
    # After the relief, a failure reports the excess every 5 minutes.
    first, *later = list_corrections(district)
    assert (first.failure, first.revisions) == (None, (Revision.RELIEF,))
    assert first.shortage.imbalance_w == pytest.approx(200_000, abs=10_000)
    assert [(end.failure.cause, end.is_retried) for end in later] == [(FailureCause.INFEASIBLE, False)] * 2
    # The depot can stop 400 of the 700 kW, for two thirds of the interval.
    assert LIMIT_KW + 200 < list_imports_kw(district)[1] < LIMIT_KW + 210


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_a_silent_site_is_held_at_its_metered_mean(kind):
    events = (create_step(300), SiteSilent(sites=("plant",), at_minute=19))
    district = run_until(start_district(kind, (DEPOT, BATTERY), events=events), 20.5)
    plan = district.state.schedule.plan
    assert plan.rounds[PLANT] == 0
    assert plan.power_w[PLANT, 0, :2] == pytest.approx([800_000, 600_000], abs=1500)
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW


def test_a_correction_that_reaches_the_boundary_changes_nothing():
    slow = SiteSlow(sites=("plant", "flexible", "grid"), at_minute=29, duration_minutes=1, delay_ms=60_000)
    district = run_until(start_district("grid", (DEPOT, BATTERY), events=(create_step(600, 29.1), slow)), 31)
    assert [end.failure.cause for end in list_corrections(district)] == [FailureCause.TIMEOUT]
    assert district.bills[1][1][PLANT].scheduled_w[0] == 600_000
    assert district.state.schedule.plan.first_interval == district.time_ms // INTERVAL_MS + 1


def test_a_correction_that_is_confirmed_after_a_halt_binds_only_later_intervals():
    def halt_after_publishing(_, transition):
        end = transition.outcome.solve_end
        if end and end.trigger == Trigger.CORRECTION and len(list_corrections(district)) == 1:
            district.time_ms += 90_000

    events = (create_step(300),)
    district = start_district("grid", (DEPOT, BATTERY), events=events, on_block=halt_after_publishing)
    before_w = run_until(district, 19.9).physics.compute_power_w()[FLEXIBLE_SITE, 0]
    while not district.state.schedule.reference.corrected_interval:
        district.run_until((district.time_ms / 60_000) % 60 + 0.02)
    published = district.state.schedule
    district._commit([])
    assert district.state.schedule.plan is published.plan
    assert district.state.schedule.reference.binding_interval == published.plan.first_interval + 1
    assert district.physics.compute_power_w()[FLEXIBLE_SITE, 0] == before_w
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW


def test_a_snapshot_after_a_correction_gives_the_same_roots():
    blocks = []
    district = start_district(
        "feeder", (DEPOT, BATTERY), events=(create_step(300),), on_block=lambda *item: blocks.append(item)
    )
    run_until(district, 21)
    data, genesis = market.encode_state(district.state), district.district.genesis
    state = market.state.decode_snapshot(genesis, data, market.State)
    state = replace(state, root=district.state.root)
    assert state.schedule.reference.corrected_interval
    blocks.clear()
    run_until(district, 31)
    for block, transition in blocks:
        state = market.execute_block(market.filter_entries(state, block).state, block).state
        assert state.root == transition.state_root


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize("meter", [PLANT, FLEXIBLE_SITE])
def test_a_site_s_lying_meter_provokes_no_correction(kind, meter):
    district = run_until(start_district(kind, (DEPOT, BATTERY)), 16)
    district.physics.meters[meter].adversaries.append(ScaledMeter(1.8))
    assert not list_corrections(run_until(district, 31))


@pytest.mark.parametrize(("kind", "meter"), [("grid", GRID), ("feeder", CHECK_METER)])
def test_a_limit_s_lying_meter_moves_no_more_than_the_meters_tolerance(kind, meter):
    district = run_until(start_district(kind, (DEPOT, BATTERY)), 16)
    district.physics.meters[meter].adversaries.append(ScaledMeter(1.8))
    run_until(district, 31)
    assert len(list_corrections(district)) <= 12
    drawn_kw = sum(4 * bill.metered_wh[0] for bill in district.bills[1][1][:GRID]) / 1000
    assert 0.96 * LIMIT_KW < drawn_kw <= LIMIT_KW


def test_a_meter_that_exaggerates_a_real_step_gains_nothing():
    costs_micros = []
    for factor in (1, 1.2):
        district = run_until(start_district("grid", (DEPOT, BATTERY), events=(create_step(450),)), 20)
        district.physics.meters[PLANT].adversaries.append(adversary := ScaledMeter(factor))
        run_until(district, 20.5)
        district.physics.meters[PLANT].adversaries.remove(adversary)
        _, bills = run_until(district, 31).bills[1]
        assert list_corrections(district)
        costs_micros.append(np.array([sum_lines(bill) for bill in bills]))
    extra_micros = costs_micros[1] - costs_micros[0]
    assert extra_micros[PLANT] > 0
    # An accomplice with the battery is asked for no more than the registers' resolution explains.
    assert abs(extra_micros[FLEXIBLE_SITE]) < abs(costs_micros[0][FLEXIBLE_SITE]) / 100


def test_a_restriction_of_the_current_interval_takes_effect_at_once():
    scenario = create_limited_scenario("feeder", (DEPOT, BATTERY))
    # A later interval's limit makes 800 kW the firm one.
    scenario.forecast.columns["limit"] = np.where(np.arange(288) == 280, 800.0, LIMIT_KW)
    feeder = replace(scenario.feeders[0], electricity=FlowLimits("limit", LIMIT_KW))
    district = run_until(InProcessDistrict(replace(scenario, feeders=(feeder,))), 20)
    bounds = (Bounds(900_000, 1000 * LIMIT_KW),)
    restriction = FeederRestriction(0, district.time_ms, 0, district.time_ms // INTERVAL_MS, bounds)
    genesis, keys = district.district.genesis, district.district.keys
    district.submit(sign_entry(restriction, keys.feeders[0].owner, genesis.fingerprint))
    assert 892 < list_imports_kw(run_until(district, 31))[1] <= 900


def get_excess_kw(district):
    return district.physics.compute_power_w()[:GRID, 0].sum() / 1000 - LIMIT_KW


@pytest.mark.parametrize("delay_s", [3, 4.5, 6, 8])
def test_a_step_around_a_correction_gets_its_own(delay_s):
    events = (create_step(200), create_step(200, 20 + delay_s / 60))
    district = start_district("grid", (DEPOT, BATTERY), events=events)
    district.run_until(19.9)
    run_until(district, 20 + (delay_s + 15) / 60, spacing_s=1)
    assert get_excess_kw(district) < 5
    # The plant's next periodic reading must not be needed to find its step.
    correction_count = len(list_corrections(district))
    run_until(district, 24)
    assert len(list_corrections(district)) <= correction_count + 1


def test_a_step_that_cancels_a_correction_at_the_limit_s_meter_is_corrected():
    def cancel_relief(_, transition):
        relief_kw = 200 - get_excess_kw(district)
        if (
            transition.outcome.schedule
            and transition.outcome.schedule.corrected_interval
            and not steps
            and relief_kw > 100
        ):
            steps.append(create_step(relief_kw))
            district.physics.start_event(steps[0])

    steps = []
    district = start_district("grid", (DEPOT, BATTERY), events=(create_step(200),), on_block=cancel_relief)
    district.run_until(19.9)
    run_until(district, 20.15)
    assert get_excess_kw(district) == pytest.approx(200)
    district.run_until(20.4)
    assert get_excess_kw(district) < 5


def test_every_step_of_a_long_series_is_corrected():
    events = tuple(create_step(25, 16 + index / 3) for index in range(28))
    district = run_until(start_district("feeder", (DEPOT, BATTERY), events=events), 25.3)
    assert len(list_corrections(district)) >= 28
    assert get_excess_kw(district) < 5


def test_a_step_in_the_last_half_minute_is_corrected():
    district = start_district("grid", (DEPOT, BATTERY), events=(create_step(400, 29.6),))
    district.run_until(29.5)
    assert list_imports_kw(run_until(district, 31))[1] <= LIMIT_KW
    assert [end.failure for end in list_corrections(district)] == [None]


def start_infeasible_district(kind, interval, **keys):
    """From minute 16 on, the plant's forecast for `interval` is beyond every limit."""
    scenario = create_limited_scenario(kind, (DEPOT, BATTERY), **keys)
    plant = scenario.sites[PLANT]
    plant = replace(plant, devices=(replace(plant.devices[0], profile="load"),))
    scenario.forecast.columns["load"] = np.ones(288)
    district = InProcessDistrict(replace(scenario, sites=(plant, *scenario.sites[1:])))
    district.run_until(16)
    scenario.forecast.columns["load"][interval] = 3.2
    for agent in district.agents:
        agent.controller.set_forecast(copy.copy(scenario.forecast), is_material=False)
    return district


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_an_infeasible_later_interval_does_not_stop_a_correction(kind):
    district = start_infeasible_district(kind, 60, events=(create_step(300),))
    old = district.state.schedule.plan
    run_until(district, 20.5)
    (end,) = list_corrections(district)
    assert (end.failure, end.shortage, end.revisions) == (None, None, (Revision.HORIZON,))
    new = district.state.schedule.plan
    assert new.correction.is_single_interval
    assert list_corrections(district)[-1].max_imbalance_w == np.abs(new.power_w.sum(0) - new.shift_w).max()
    assert np.array_equal(new.power_w[..., 1:], old.power_w[..., :-1])
    assert np.array_equal(new.prices[..., 1:], old.prices[..., :-1])
    assert LIMIT_KW - 8 < list_imports_kw(run_until(district, 30.1))[1] <= LIMIT_KW
    assert not district.flags


@pytest.mark.parametrize(("limit_kw", "mean_kw"), [(900, (892, 900)), (300, (400, 450))])
def test_a_lowered_contract_takes_effect_at_once(limit_kw, mean_kw):
    """The second is out of reach: the district has drawn 1,000 kW for 5 minutes, and needs 100 kW."""
    district = run_until(start_district("grid", (DEPOT, BATTERY)), 20)
    agent, forecast = district.agents[GRID], copy.deepcopy(district.agents[GRID].planner.forecast)
    forecast.columns["contract"][1] = limit_kw
    agent.controller.set_forecast(forecast, is_material=True)
    run_until(district, 20.2)
    assert get_excess_kw(district) < limit_kw - LIMIT_KW
    assert mean_kw[0] < list_imports_kw(run_until(district, 30.1))[1] <= mean_kw[1]


class CurtailingPlant:
    """A load of 400 kW that is worth 0.8 per kWh."""

    def start_solve(self, first_interval, lower_kw, upper_kw):
        max_kw = np.minimum(upper_kw, [[400], [0]])
        return lambda reference_kw, step_kw, prices: (reference_kw + step_kw * (0.8 - prices)).clip(0, max_kw)

    def start_correction(self, first_interval, lower_kw, upper_kw, fraction):
        return self.start_solve(first_interval, lower_kw, upper_kw)

    def compute_fallback(self, first_interval):
        return np.tile([[400.0], [0]], 96)

    def adopt_schedule(self, first_interval, power_kw):
        self.adopted = first_interval, power_kw


def test_a_site_s_own_optimizer_is_dispatched_and_keeps_its_power_after_a_restart():
    def create_controller(record):
        planner = OptimizerPlanner(scenario.sites[FLEXIBLE_SITE], scenario.forecast, interval, optimizer)
        planner.account_unit_value = agent.planner.account_unit_value
        return Controller(planner, [], record, interval)

    def follow_optimizer(*_):
        if hasattr(optimizer, "adopted"):
            first_interval, power_kw = optimizer.adopted
            district.physics.buildings.adopt_set_points(
                FLEXIBLE_SITE, first_interval, np.rint(1000 * power_kw)
            )

    scenario, optimizer = create_limited_scenario("grid", (), events=(create_step(300),)), CurtailingPlant()
    district, interval = InProcessDistrict(scenario, on_block=follow_optimizer), scenario.start_interval
    agent = district.agents[FLEXIBLE_SITE]
    agent.controller = create_controller(SiteRecord())
    agent.planner = agent.controller.planner
    district.submit(agent.update_fallback())
    run_until(district, 21)
    interval += 1
    assert optimizer.adopted[0] == interval
    power_kw = optimizer.adopted[1][0, 0]
    assert power_kw == pytest.approx(95, abs=5)
    del optimizer.adopted
    create_controller(copy.deepcopy(agent.controller.update_record()))
    assert optimizer.adopted[1][0, 0] == power_kw
    assert LIMIT_KW - 8 < list_imports_kw(run_until(district, 30.1))[1] <= LIMIT_KW


def test_a_step_behind_a_silent_meter_is_corrected_at_that_site_s_cost():
    district = run_until(start_district("feeder", (DEPOT, BATTERY), events=(create_step(300),)), 16)
    advance = district.physics.advance
    district.physics.advance = lambda time_ms: [item for item in advance(time_ms) if item.meter != PLANT]
    run_until(district, 20.3)
    assert get_excess_kw(district) < 5
    # The meters' tolerances explain the rest.
    assert 760_000 < district.state.schedule.plan.power_w[PLANT, 0, 0] <= 800_000


def test_a_drift_solve_gives_way_to_the_correction_of_the_same_step():
    district = run_until(start_district("grid", (DEPOT, BATTERY), events=(create_step(300, 20.2),)), 20.1)
    advance, solve_count = district.physics.advance, len(district.solve_ends)

    def delay_grid_meter(time_ms):
        for item in advance(time_ms):
            district.submit(item.entry, 2500 * (item.meter == GRID))
        return []

    district.physics.advance = delay_grid_meter
    run_until(district, 21, spacing_s=1)
    assert [end.trigger for end in district.solve_ends[solve_count:]] == [Trigger.CORRECTION]


def test_a_correction_does_not_end_a_streak_of_failed_rolls(monkeypatch):
    monkeypatch.setattr(containment, "MAX_CONTAINMENT_COUNT", 0)  # As if the meter had shown that need.
    district, timeline = (
        start_infeasible_district("feeder", 98, events=(create_step(300, 35, 45),)),
        Timeline(),
    )
    run_agents = district._run_agents
    district._run_agents = lambda header: (timeline.add_header(header), run_agents(header))
    run_until(district, 36)
    assert [end.failure for end in list_corrections(district)] == [None]
    assert [streak.recovery for streak in timeline.failure_streaks] == [None]


def test_a_bid_in_a_later_interval_does_not_stop_a_single_interval_correction():
    district = start_infeasible_district("grid", 60, events=(create_step(300),))
    agent = district.agents[PLANT]
    sign_bid, extra_w = agent.sign_bid, np.outer([50_000, 0], np.arange(96) == 5)
    agent.sign_bid = lambda solve, power_w: sign_bid(solve, power_w + extra_w * (not power_w[0, 5]))
    run_until(district, 20.5)
    end = list_corrections(district)[0]
    assert (end.failure, end.revisions) == (None, (Revision.HORIZON,))
    assert {(flag.site, flag.rule) for flag in district.flags} == {(PLANT, "beyond_limit")}
    assert list_imports_kw(run_until(district, 30.1))[1] <= LIMIT_KW


@pytest.mark.parametrize("is_silent", [False, True])
def test_a_feeder_is_corrected_whether_or_not_the_grid_agent_is_silent(is_silent):
    events = (SiteSilent(sites=("grid",), at_minute=16),) * is_silent
    district = start_district("feeder", events=events)
    district.run_until(16)
    district.physics.meters[CHECK_METER].adversaries.append(ScaledMeter(1.02))
    run_until(district, 17.5, spacing_s=10)
    assert get_excess_kw(district) < -0.015 * LIMIT_KW
    assert len(list_corrections(district)) <= 12


@pytest.mark.parametrize("kind", LIMIT_KINDS)
def test_brief_step_that_a_correction_has_traded_is_no_missed_row(kind):
    events = (create_step(1000, 16, 16.3),)
    district = run_until(start_district(kind, (DEPOT, BATTERY), 200, events=events), 17)
    district.run_until(31)
    bill = district.bills[1][1][PLANT]
    assert bill.scheduled_w[0] > 2 * 4 * bill.metered_wh[0] > 2 * 200_000
    assert not district.state.credit.ranges.miss_scores[PLANT].any()
