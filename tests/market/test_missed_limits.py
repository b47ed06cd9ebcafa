"""Corrections and margins keep every limit that they can, and drift is repaid."""

import copy

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.settlement.positions import compute_shadow_prices
from gridquorum.market.solve.correction_releases import RESERVE_DIVISORS
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.payloads import FeederRestriction
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.physics.meter_adversaries import ScaledMeter
from gridquorum.simulation.scenario_feeders import FlowLimits
from gridquorum.site.specification import CurtailableLoad
from tests.market import test_drift
from tests.market.limited_district import (
    BATTERY,
    DEPOT,
    FLEXIBLE_SITE,
    GRID,
    LIMIT_KINDS,
    LIMIT_KW,
    create_limited_scenario,
    get_planned_flows_kw,
    list_imports_kw,
    start_district,
)
from tests.market.metered_district import MeteredDistrict, create_scenario
from tests.market.test_corrections import create_step, list_corrections, restart_agent, run_until


def test_limit_out_of_reach_is_relieved_and_then_reported():
    """The feeder has carried 1,000 kW for 5 minutes and needs 100 kW, so a mean of 300 kW is out of reach."""
    scenario = create_limited_scenario("feeder", (DEPOT, BATTERY))
    # A later interval's limit makes 300 kW the firm one.
    scenario.forecast.columns["limit"] = np.where(np.arange(288) == 280, 300.0, LIMIT_KW)
    feeder = replace(scenario.feeders[0], electricity=FlowLimits("limit", LIMIT_KW))
    district = InProcessDistrict(replace(scenario, feeders=(feeder,)))
    district.run_until(20)
    bounds = (Bounds(300_000, 1000 * LIMIT_KW),)
    restriction = FeederRestriction(0, district.time_ms, 0, district.time_ms // INTERVAL_MS, bounds)
    genesis, keys = district.district.genesis, district.district.keys
    district.submit(sign_entry(restriction, keys.feeders[0].owner, genesis.fingerprint))
    run_until(district, 20.5)
    # The first attempt takes 2 s, and the set-points of the second change 3 s after it opens.
    reachable_kw = (LIMIT_KW * 305 + 100 * 595) / 900
    assert get_planned_flows_kw(district)[0] == pytest.approx(reachable_kw, abs=1.5)
    # The correction keeps a part of the 900 kW of relief in reserve, so that its search can balance.
    rest_kw = district.state.schedule.plan.correction.power_w[:GRID, 0].sum() / 1000
    assert rest_kw == pytest.approx(100 + 900 / RESERVE_DIVISORS[0], abs=0.5)
    end = list_corrections(district)[-1]
    assert end.failure and not end.is_retried
    assert (end.failure.feeder_name, end.failure.imbalance_w) == ("feeder", pytest.approx(103_000, abs=3000))


def run_late_step(remaining_s):
    """Return the interval's mean import after a step of 300 kW in its last `remaining_s`."""
    district = start_district("grid", (DEPOT, BATTERY), events=(create_step(300, 30 - remaining_s / 60),))
    district.run_until(29.7)
    return list_imports_kw(run_until(district, 31, spacing_s=1))[1]


@pytest.mark.parametrize("remaining_s", [12, 13, 14, 15])
def test_step_from_12_seconds_before_the_end_is_corrected(remaining_s):
    """Without a correction the mean is 4 to 5 kW above the limit."""
    assert run_late_step(remaining_s) <= LIMIT_KW


@pytest.mark.parametrize("remaining_s", [9, 11])
def test_step_that_is_too_late_for_a_correction_adds_at_most_13_thousandths_of_its_size(remaining_s):
    assert run_late_step(remaining_s) <= LIMIT_KW + 0.013 * 300


def test_correction_uses_all_flexibility_that_it_needs():
    district = start_district("grid", (DEPOT,), events=(create_step(700),))
    district.run_until(19.9)
    run_until(district, 20.5)
    assert district.physics.compute_power_w()[1, 0] < 4000, "the depot still charges"


def test_agent_that_restarts_before_a_correction_binds_still_follows_it():
    def restart_before_binding(_, transition):
        schedule = transition.state.schedule
        if schedule and schedule.plan.correction and not schedule.is_confirmed:
            restart_agent(district, FLEXIBLE_SITE, saved_records[-1])

    def save_record():
        saved_records.append(copy.deepcopy(district.agents[FLEXIBLE_SITE].controller.update_record()))
        district._changed_sites.add(FLEXIBLE_SITE)

    district = start_district(
        "grid", (DEPOT, BATTERY), events=(create_step(500),), on_block=restart_before_binding
    )
    saved_records, district.agents[FLEXIBLE_SITE].controller.on_change = [], save_record
    district.run_until(19.9)
    run_until(district, 20.2)
    assert len(list_corrections(district)) == 1
    assert district.physics.compute_power_w()[:GRID, 0].sum() == pytest.approx(1000 * LIMIT_KW, abs=15_000)


def test_tight_feeder_keeps_the_margin_of_another():
    scenario = create_limited_scenario("feeder", feeder_loss_fraction=0.02)
    tight = create_limited_scenario("feeder", plant_kw=645)
    sites = (replace(site, id=f"tight-{site.id}", feeder="tight") for site in tight.sites[:GRID])
    feeders = (*scenario.feeders, replace(tight.feeders[0], id="tight"))
    district = InProcessDistrict(replace(scenario, sites=(*scenario.sites, *sites), feeders=feeders))
    district.run_until(0.11)
    assert get_planned_flows_kw(district).max() == pytest.approx(LIMIT_KW - 20, abs=2)


@pytest.mark.parametrize("kind", LIMIT_KINDS)
@pytest.mark.parametrize(("load_kw", "flow_kw"), [(370, 970), (395, 980)])
def test_margin_for_errors_sheds_no_load_at_a_scarcity_price(kind, load_kw, flow_kw):
    """The usual error is 60 kW, of which 20 kW are the surveyed losses."""
    load = CurtailableLoad(
        market="electricity", profile=1.0, scale_kw=load_kw, min_fraction=0, cost_per_kwh=3
    )
    district = start_district(kind, (load,), feeder_loss_fraction=0.02)
    district.state.balancing.flow_errors_w[:, 0, 1] = 60_000
    district.run_until(0.11)
    assert get_planned_flows_kw(district) == pytest.approx(flow_kw, abs=5)
    prices = compute_shadow_prices(district.state.roster.topology.tree, district.state.schedule.plan)
    assert (prices.max() > 1_000_000) == (load_kw > 380)


def test_drift_is_repaid_at_the_default_rescheduling_cost():
    load = replace(test_drift.FLEXIBLE_LOAD, cost_per_kwh=0.3)
    step = test_drift.create_step(2_000, at_minute=20, duration_minutes=10)
    district = InProcessDistrict(create_scenario([10_000] * 3, extra_devices=[load], events=(step,)))
    district.run_until(61)
    account = district.state.balancing.drift.accounts[0]
    assert account.grid_repaid_qwh == pytest.approx(account.repaid_qwh, rel=0.1)


@pytest.mark.parametrize("feeder", ["feeder", None])
@pytest.mark.parametrize("delta_kw", [4_000, -4_000])
def test_drift_of_one_honest_meter_is_not_written_off(feeder, delta_kw):
    scenario = create_scenario([10_000] * 4)
    sites = (replace(site, feeder=site.feeder and feeder) for site in scenario.sites)
    district = MeteredDistrict(replace(scenario, sites=tuple(sites)))
    district.publish()
    district.physics.start_event(test_drift.create_step(delta_kw))
    for _ in range(16):
        district.run(1)
        district.publish()
    assert abs(district.state.balancing.drift.accounts[0].written_off_qwh) < 100


@pytest.mark.parametrize("factor", [0.1, 1.9])
def test_false_check_meter_confirms_no_drift_that_the_grids_meter_lacks(factor):
    district = MeteredDistrict(create_scenario([10_000] * 4))
    district.publish()
    district.physics.meters[0].adversaries.append(ScaledMeter(factor))
    district.physics.get_check_meter(0).adversaries.append(ScaledMeter((3 + factor) / 4))
    for _ in range(4):
        district.run(1)
        assert np.abs(district.publish()).max() <= 0.02 * 40_000_000 + 8
