"""Plant with minimum loads and times gets a plan that it can follow, whatever else goes on."""

import numpy as np
import pytest
from msgspec import structs
from pytest import approx

from gridquorum.protocol.outcome import FailureCause, Reason, Revision, Trigger
from gridquorum.protocol.units import ELECTRICITY
from gridquorum.simulation.events import DeviceOutage, LoadStep, SiteSilent, SiteSlow
from tests.market_scenarios.sites import (
    create_flexible_load,
    create_generator,
    create_grid,
    create_limit,
    create_load,
    create_profile,
    create_site,
)
from tests.market_scenarios.test_bid_ranges import LOW_CREDIT

PEAK = range(40, 48)


def create_engine(site_id, max_kw, min_on_kw, cost_per_kwh=0.3, feeder="east", **keys):
    return create_site(
        site_id, create_generator(max_kw, cost_per_kwh, min_on_kw=min_on_kw, **keys), feeder=feeder
    )


def start_park(start_district, kind="grid", *other_sites):
    """The peak is 20 kW beyond the limit. The cheaper engine would have nowhere to send its minimum load."""
    grid, feeders = create_limit(kind, 500)
    return start_district(
        grid,
        create_site("works", create_load(1, "load"), feeder="east", electricity=(1000, 0)),
        create_engine("large", 900, 600, 0.25),
        create_engine("small", 200, 100, start_cost=20, min_up_minutes=180),
        *other_sites,
        profiles={"load": create_profile(300, 520, PEAK)},
        feeders=feeders,
    )


def list_running_intervals(district, site_id):
    schedule = district.schedule
    return (schedule.first_interval + np.flatnonzero(schedule.power_kw[site_id][ELECTRICITY] < -1)).tolist()


def check_small_engine_covers_the_peak(district):
    assert list_running_intervals(district, "large") == []
    intervals = list_running_intervals(district, "small")
    assert len(intervals) == 12 and set(PEAK) <= set(intervals)
    assert district.schedule.power_kw["small"][ELECTRICITY].min() == approx(-100, abs=1)
    assert district.list_failures() == []


@pytest.mark.parametrize("kind", ["grid", "feeder"])
def test_park_at_its_limit_starts_the_only_engine_that_fits(start_district, kind):
    district = start_park(start_district, kind)
    (solve,) = district.run_until(-1)
    assert [end.revisions for end in solve.attempts] == [(Revision.COMMITMENT,)]
    assert district.schedule.summary.is_certified
    check_small_engine_covers_the_peak(district)


def test_decisions_are_kept_for_an_hour(start_district):
    district = start_park(start_district)
    solves = district.run_until(61)
    assert [Revision.COMMITMENT in solve.attempts[-1].revisions for solve in solves] == [1, 0, 0, 0, 1, 0]
    check_small_engine_covers_the_peak(district)


def test_outage_renews_the_decisions_and_a_new_forecast_does_not(start_district):
    """No price is scarce, but with the duty engine out, the spare one is cheaper than the grid."""
    district = start_district(
        create_grid(1000),
        create_site("works", create_load(1, "load"), electricity=(1000, 0)),
        create_site("duty", create_generator(400, 0.1)),
        create_engine("spare", 400, 200, 0.15),
        profiles={"load": [300]},
    )
    district.run_until(2)
    district.change_forecast("works", "load", 350, range(4, 8))
    assert [solve.attempts[0].revisions for solve in district.run_until(3)] == [()]
    assert list_running_intervals(district, "spare") == []
    district.start_event(DeviceOutage, "duty", device_type="generator")
    district.run_until(4)
    assert list_running_intervals(district, "spare") == list(range(1, 97))


def test_identical_engines_do_not_all_start(start_district):
    engines = [create_engine(f"engine-{index}", 400, 200, running_cost_per_hour=5) for index in range(4)]
    district = start_district(create_grid(500), create_site("works", create_load(1100)), *engines)
    district.run_until(-1)
    is_on = np.array([district.schedule.power_kw[site.id][ELECTRICITY] < -1 for site in engines])
    assert (is_on.sum(0) == 2).all()


@pytest.mark.parametrize("kind", ["grid", "feeder"])
def test_standby_engine_starts_in_a_correction(start_district, kind):
    grid, feeders = create_limit(kind, 500)
    district = start_district(
        grid,
        create_site("works", create_load(450), feeder="east"),
        create_engine("standby", 400, 200, min_up_minutes=60),
        feeders=feeders,
        reading_period_ms=5000,
    )
    district.run_until(3)
    assert list_running_intervals(district, "standby") == []
    district.start_event(LoadStep, "works", market="electricity", delta_kw=200, duration_minutes=12)
    solve = district.run_until(16)[0]
    assert (solve.trigger, solve.failure) == (Trigger.CORRECTION, None) and solve.duration_s < 30
    assert solve.attempts[-1].shortage is None
    assert district.get_metered_kw("works", 0) + district.get_metered_kw("standby", 0) < 505
    assert list_running_intervals(district, "standby") == [2, 3, 4]


def test_correction_with_too_little_relief_gives_what_there_is_at_its_scarce_price(start_district):
    """The large engine would be the cheapest relief, but the step leaves no room for its minimum load."""
    district = start_district(
        create_grid(500),
        create_site("works", create_load(400)),
        create_site("store", create_flexible_load(50, 2)),
        create_engine("small", 60, 30),
        create_engine("large", 1500, 1200, 0.25),
        reading_period_ms=5000,
    )
    district.run_until(3)
    district.start_event(LoadStep, "works", market="electricity", delta_kw=400, duration_minutes=12)
    solves = district.run_until(4)
    assert max(item.duration_s for item in solves) < 20
    solve = next(item for item in solves if item.schedule and item.attempts[-1].shortage)
    assert solve.schedule.power_kw["small"][ELECTRICITY, 0] < -30
    assert solve.schedule.prices[ELECTRICITY, 0] == approx(2, rel=0.1)


def test_standby_engine_starts_although_its_credit_is_below_its_minimum_load(start_district):
    district = start_district(
        create_grid(500),
        create_site("works", create_load(520)),
        create_engine("duty", 200, 100, 0.1),
        create_engine("standby", 600, 400),
        parameters=LOW_CREDIT,
    )
    district.run_until(3)
    district.start_event(DeviceOutage, "duty", device_type="generator")
    district.run_until(4)
    assert district.list_failures() == []
    assert district.schedule.power_kw["standby"][ELECTRICITY].max() == approx(-400, abs=1)


@pytest.mark.parametrize(
    ("max_kw", "min_on_kw", "cause"),
    [(50, 10, FailureCause.INFEASIBLE), (900, 700, FailureCause.UNCONVERGED)],
)
def test_only_a_shortage_of_relaxed_plant_is_called_infeasible(start_district, max_kw, min_on_kw, cause):
    district = start_district(
        create_grid(500), create_site("works", create_load(600)), create_engine("engine", max_kw, min_on_kw)
    )
    solve = district.run_until(-14)[0]
    assert solve.failure.cause == cause and solve.duration_s < 30 and district.schedule is None
    assert solve.attempts[0].failure.imbalance_w == approx(50_000 if max_kw == 50 else -100_000, rel=0.01)


def test_load_is_shed_if_no_engine_fits(start_district):
    district = start_district(
        create_grid(500),
        create_site("works", create_load(400), create_flexible_load(200, 10)),
        create_engine("engine", 900, 700),
    )
    district.run_until(-1)
    assert district.schedule.power_kw["works"][ELECTRICITY] == approx(500, abs=10)


@pytest.mark.parametrize("at_round", range(1, 80, 13))
def test_site_that_falls_silent_in_any_stage_keeps_a_row_that_it_can_follow(start_district, at_round):
    """Its relaxed answer is the 20 kW that the peak needs."""
    district = start_park(start_district, "grid", create_engine("spare", 200, 100, 0.2, start_cost=100))
    district.start_event(SiteSilent, "spare", at_solve=1, at_round=at_round)
    solve = district.run_until(-1)[0]
    power_kw = -district.schedule.power_kw["spare"][ELECTRICITY]
    assert solve.failure is None and ((power_kw == 0) | (power_kw >= 100)).all()


def test_only_supplier_that_falls_silent_in_a_wave_is_awaited_without_a_repair(start_district):
    district = start_district(
        create_grid(500),
        create_site("works", create_load(800)),
        create_engine("engine", 600, 400),
        create_engine("spare", 100, 50, 0.5),
    )
    district.start_event(SiteSilent, "engine", at_solve=1, at_round=10, duration_seconds=8)
    solve = district.run_until(-1)[0]
    assert solve.failure is None and solve.duration_s < 25


@pytest.mark.parametrize("delay_ms", [300, 2000])
def test_slow_engine_is_committed_in_time(start_district, delay_ms):
    district = start_district(
        create_grid(1000), create_site("works", create_load(300)), create_engine("engine", 600, 200, 0.1)
    )
    district.run_until(44)
    district.start_event(SiteSlow, "engine", delay_ms=delay_ms)
    solve = district.run_until(46)[0]
    assert solve.failure is None and solve.duration_s < 60 and solve.schedule.held_sites == []
    assert solve.schedule.power_kw["engine"][ELECTRICITY] == approx(-300, abs=10)


def test_site_that_stays_relaxed_is_flagged_and_held(start_district):
    def stay_relaxed(bid):
        return structs.replace(bid, is_relaxed=True)

    district = start_park(start_district, "grid", create_site("office", create_load(1), feeder="east"))
    district.replace_bids("office", stay_relaxed)
    district.run_until(-1)
    assert set(district.list_flags()) == {("office", "relaxed_bid")}
    assert district.rejection_counts["office", Reason.RELAXED_BID] == 3
    assert district.schedule.held_sites == ["office"]
    check_small_engine_covers_the_peak(district)
