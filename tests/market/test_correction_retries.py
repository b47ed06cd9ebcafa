"""A correction uses the flexibility behind its limit, whatever fails in another market or interval."""

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.balancing.corrections import project_interval
from gridquorum.market.credit.ranges import BidRanges
from gridquorum.market.solve.admission import BidTable
from gridquorum.protocol.outcome import FailureCause, Revision
from gridquorum.protocol.parameters import MarketParameters, MeteringParameters
from gridquorum.protocol.units import VECTOR_SHAPE
from gridquorum.simulation.events import LoadStep, SiteSilent
from gridquorum.simulation.in_process import InProcessDistrict
from gridquorum.simulation.scenario_feeders import FlowLimits
from gridquorum.site.specification import (
    ConnectionLimits,
    CurtailableLoad,
    FixedLoad,
    Generator,
    SiteSpecification,
    Storage,
)
from tests.market.limited_district import LIMIT_KW, PLANT, create_limited_scenario, list_imports_kw
from tests.market.test_corrections import create_step, list_corrections, run_until

PROCESS = CurtailableLoad(market="electricity", profile=1.0, scale_kw=390, min_fraction=0.0, cost_per_kwh=0.6)
HOMES = 3


def add_heat_sites(scenario, homes_feeder):
    load = FixedLoad(market="heat", profile=1.0, scale_kw=600)
    boiler = Generator(market="heat", max_kw=1000, cost_per_kwh=0.08)
    sites = (
        SiteSpecification("homes", feeder=homes_feeder, heat=ConnectionLimits(1000, 0), devices=(load,)),
        SiteSpecification("boiler", feeder="west", heat=ConnectionLimits(0, 1000), devices=(boiler,)),
    )
    return replace(scenario, sites=(*scenario.sites, *sites))


def run_step(scenario, step_minute, end_minute, parameters=None):
    district = InProcessDistrict(scenario, parameters)
    district.run_until(step_minute - 0.1)
    run_until(district, step_minute + 1.5)
    return run_until(district, end_minute, spacing_s=30)


def test_missed_heat_rows_do_not_fail_another_feeder_s_correction():
    shortfall = LoadStep(sites=("homes",), market="heat", delta_kw=-400, at_minute=0.5)
    scenario = create_limited_scenario("feeder", (PROCESS,), events=(shortfall, create_step(300, 54, 60)))
    district = run_step(add_heat_sites(scenario, "west"), 54, 56)
    assert [end.failure for end in list_corrections(district)] == [None]
    # The current row stays in force, and does not widen the range of the later ones.
    row_w = district.state.schedule.plan.power_w[HOMES, 1]
    assert row_w[0] == 600_000
    assert row_w[1:].max() < 300_000
    assert list_imports_kw(run_until(district, 61, spacing_s=30))[3] <= LIMIT_KW


@pytest.mark.parametrize(
    ("first_w", "later_w", "is_beyond"),
    [(600, 200, False), (400, -50, False), (601, 200, True), (600, 201, True), (-51, 0, True)],
)
def test_only_the_first_value_may_reach_an_expected_mean_beyond_the_range(first_w, later_w, is_beyond):
    allowed_w, held_w = np.array([[[50, 200], [0, 0]]]), np.zeros((1, *VECTOR_SHAPE), np.int64)
    held_w[0, 0, 0] = 600
    bids = BidTable.create(10 * allowed_w, held_w, BidRanges(*[allowed_w] * 4, np.array([False])))
    power_w = np.zeros_like(held_w)
    power_w[0, 0, [0, -1]] = first_w, later_w
    assert bids.find_beyond_limits(np.array([0]), power_w).tolist() == [is_beyond]


def test_heat_limit_out_of_reach_does_not_block_the_feeder_s_electricity_correction():
    excess = LoadStep(sites=("homes",), market="heat", delta_kw=60, at_minute=16)
    scenario = create_limited_scenario("feeder", (PROCESS,), events=(excess, create_step(300, 17)))
    feeder = replace(scenario.feeders[0], heat=FlowLimits(620, 620))
    district = run_step(replace(add_heat_sites(scenario, "feeder"), feeders=(feeder,)), 17, 31)
    assert {end.failure.market for end in list_corrections(district) if end.failure} == {1}
    assert list_imports_kw(district)[1] <= LIMIT_KW


@pytest.mark.parametrize("drift_threshold_ppm", [5_000, 1_000_000])
def test_correction_that_failed_without_a_site_is_repeated_when_it_returns(drift_threshold_ppm):
    silence = SiteSilent(sites=("flexible",), at_minute=25, duration_minutes=0.34)
    scenario = create_limited_scenario("feeder", (PROCESS,), events=(silence, create_step(250, 25)))
    parameters = MarketParameters(metering=MeteringParameters(drift_threshold_ppm=drift_threshold_ppm))
    district = run_step(scenario, 25, 31, parameters)
    assert list_corrections(district)[0].shortage
    assert list_imports_kw(district)[1] <= LIMIT_KW


def create_peak_scenario(step):
    """For four hours the plant needs 40 kW of the battery, which leaves it about 10 kWh to spare."""
    battery = Storage(market="electricity", capacity_kwh=180, max_kw=700, initial_kwh=180, efficiency=0.97)
    scenario = create_limited_scenario("feeder", (battery,), plant_kw=1, events=(step,))
    scenario.forecast.columns["load"] = np.where(np.arange(288) < 16, LIMIT_KW + 40.0, 800.0)
    scenario.forecast.columns["price"] = np.full(288, 0.2)
    plant = scenario.sites[PLANT]
    plant = replace(plant, devices=(replace(plant.devices[0], profile="load"),))
    return replace(scenario, sites=(plant, *scenario.sites[1:]))


@pytest.mark.parametrize("delta_kw", [300, 550])
def test_battery_that_later_intervals_need_still_keeps_the_current_limit(delta_kw):
    district = run_step(create_peak_scenario(create_step(delta_kw, 10, 15)), 10, 16)
    assert list_imports_kw(district)[0] <= LIMIT_KW


def test_overload_beyond_a_batterys_energy_keeps_the_current_limit_and_fails_the_roll():
    """The load passes the limit by more energy than the battery holds, so no schedule can keep it."""
    step = create_step(550, 10, 15)
    scenario = create_peak_scenario(step)
    scenario.forecast.columns["price"] = np.tile(np.linspace(0.1, 0.3, 96), 3)
    planned_excess_kwh = (scenario.forecast.columns["load"] - LIMIT_KW).clip(0).sum() / 4
    excess_kwh = planned_excess_kwh + step.delta_kw * step.duration_minutes / 60
    assert excess_kwh > scenario.sites[1].devices[0].capacity_kwh
    district = run_step(scenario, 10, 16)
    assert list_imports_kw(district)[0] <= LIMIT_KW
    failure = district.solve_ends[-1].failure
    assert (failure.cause, failure.feeder_name) == (FailureCause.INFEASIBLE, "feeder")
    assert failure.interval < scenario.start_interval + 16
    assert district.state.schedule.plan.first_interval < scenario.start_interval + 2


@pytest.mark.parametrize("has_missed_heat_rows", [False, True])
def test_correction_sheds_a_process_before_it_drains_a_battery_that_rolls_need(has_missed_heat_rows):
    """The process runs for an hour, and the plant needs the battery in the four hours after it."""
    scenario = add_heat_sites(create_peak_scenario(create_step(550, 54, 60)), "west")
    for name, values in (("load", [440.0, LIMIT_KW + 40.0, 800.0]), ("process", [1.0, 0.0, 0.0])):
        scenario.forecast.columns[name] = np.repeat(values, [4, 16, 268])
    process = replace(
        scenario.sites[PLANT], id="process", devices=(replace(PROCESS, profile="process", scale_kw=555),)
    )
    shortfall = LoadStep(sites=("homes",), market="heat", delta_kw=-400, at_minute=0.5)
    events = (*scenario.events, *[shortfall] * has_missed_heat_rows)
    district = run_step(replace(scenario, sites=(*scenario.sites, process), events=events), 54, 61)
    assert list_imports_kw(district)[3] <= LIMIT_KW
    assert district.state.schedule.plan.first_interval == scenario.start_interval + 5


@pytest.mark.parametrize("first_minute", [0, 15.6])
def test_partial_relief_is_followed_by_a_failure_whenever_the_readings_begin(first_minute):
    """The plant's step exceeds its connection, so its corrected row is far below its power."""
    scenario = create_limited_scenario("grid", (PROCESS,), plant_kw=100, events=(create_step(1400, 15.5),))
    plant = replace(scenario.sites[PLANT], electricity=ConnectionLimits(150, 150))
    scenario = replace(scenario, sites=(plant, *scenario.sites[1:]))
    district = InProcessDistrict(scenario)
    advance, first_ms = district.physics.advance, scenario.convert_minute_to_ms(first_minute)
    district.physics.advance = lambda time_ms: [item for item in advance(time_ms) if item.time_ms >= first_ms]
    run_until(run_until(district, 15.4, spacing_s=60), 18)
    *_, partial, last = list_corrections(district)
    assert (partial.failure, partial.revisions) == (None, (Revision.RELIEF,))
    assert last.failure.cause == FailureCause.INFEASIBLE
    inputs, interval = district.state.balancing_input, scenario.start_interval + 1
    assert project_interval(inputs, interval, district.time_ms).flows_w[0, 0, 1] > 1_400_000
