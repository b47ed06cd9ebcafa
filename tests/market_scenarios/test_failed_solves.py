"""A solve that cannot balance publishes nothing, names its cause, and is paid for by who caused it."""

from pytest import approx

from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.outcome import FailureCause
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON
from gridquorum.simulation.events import DeviceOutage, SiteSilent
from tests.market_scenarios.sites import create_generator, create_grid, create_load, create_site


def test_outage_without_a_reserve_keeps_the_last_schedule(start_district):
    district = start_district(
        create_grid(500),
        create_site("hospital", create_load(800)),
        create_site("engine", create_generator(400, 0.1)),
    )
    district.run_until(20)
    district.start_event(DeviceOutage, "engine", device_type="generator", duration_minutes=20)
    failure = district.run_until(21)[0].failure
    assert district.schedule.power_kw["engine"][ELECTRICITY, 1:] == approx(-400, abs=1)
    assert (failure.cause, failure.market) == (FailureCause.INFEASIBLE, ELECTRICITY)
    assert failure.imbalance_w == approx(300_000, rel=0.05)
    assert district.site_ids[failure.sites[0]] == "engine"
    district.run_until(50)
    assert district.solves[-1].failure is None
    assert district.sum_lines("hospital", LineKind.FAILED_SOLVE) == 0


def test_real_demand_fails_the_first_solve_at_no_charge(start_district):
    district = start_district(
        create_grid(500),
        create_site("hospital", create_load(400)),
        create_site("works", create_load(400)),
    )
    district.run_until(20)
    assert district.solves[0].failure.imbalance_w == approx(300_000, rel=0.05)
    assert district.bills[0]["hospital"].metered_wh[ELECTRICITY] == approx(100_000, rel=0.01)
    assert district.sum_lines("hospital", LineKind.FAILED_SOLVE, LineKind.PENALTY) == 0


def test_solve_without_any_bid_times_out(start_district):
    district = start_district(create_grid(500), create_site("works", create_load(300)))
    district.run_until(5)
    district.start_event(SiteSilent, "grid", "works", duration_minutes=15)
    (solve,) = district.run_until(16)
    assert solve.failure.cause == FailureCause.TIMEOUT
    assert solve.duration_s <= 60
    district.run_until(25)
    assert district.schedule.first_interval == 2


def test_ramp_does_not_fail_every_solve(start_district):
    """The load rises by more than the boiler can follow in one interval."""
    district = start_district(
        create_grid(500),
        create_site("works", create_load(100), create_load(1, "heat", "heat"), heat=(1000, 0)),
        create_site("boiler", create_generator(1000, 0.07, "heat", ramp_kw=20)),
        profiles={"heat": [400]},
    )
    district.run_until(5)
    district.change_forecast("works", "heat", 480, range(1, 2 * HORIZON))
    district.run_until(65)
    assert district.solves[-1].failure is None
    assert district.schedule.power_kw["boiler"][HEAT, -1] == approx(-480, abs=2)


def test_supplier_pays_for_the_solves_that_its_outage_fails(start_district):
    district = start_district(
        create_grid(500),
        create_site("hospital", create_load(800)),
        create_site("engine", create_generator(400, 0.1)),
    )
    district.run_until(29)
    district.start_event(DeviceOutage, "engine", device_type="generator", duration_minutes=17)
    district.run_until(65)
    assert district.sum_lines("engine", LineKind.FAILED_SOLVE) > 0
    assert district.sum_lines("hospital", LineKind.FAILED_SOLVE) == 0
