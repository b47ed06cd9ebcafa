"""A fleet's plans, and their division among the vehicles."""

import datetime
from zoneinfo import ZoneInfo

import msgspec
import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.simulation.simulated_core import create_controller, project_fleet_energies
from gridquorum.simulation.site_setup import PlannerStates
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import Measurement, Override
from gridquorum.site.control.records import TimedControls
from gridquorum.site.fleet.grouping import MAX_LANE_COUNT
from tests.fleet.depots import Depot, create_expected, create_vehicle, draw_vehicles, get_time
from tests.known_bugs import mark_known_bug
from tests.oracle.fleet import add_fleet
from tests.oracle.program import Program
from tests.site.builders import adopt_answer, answer_prices, create_planner
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import UTC

TRUCKS = spec.EvFleet(700, 100)
TRUCK = create_vehicle("bay", 30 + 52 / 60, 80 + 52 / 60, 75)


@pytest.mark.parametrize("seed", range(8))
def test_every_row_is_divided_within_all_limits(seed):
    generator = np.random.default_rng(seed)
    count = [3, 10, MAX_LANE_COUNT + 9, 40][seed % 4]
    vehicles = draw_vehicles(generator, count, ["night", "mixed"][seed // 4])
    max_kw = (0.6 if seed < 4 else 0.4) * sum(item.max_kw for item in vehicles) + 25
    depot = Depot(spec.EvFleet(max_kw, 11, 4.2, vehicles=vehicles), limits=spec.ConnectionLimits(5000))
    row_kw = depot.publish(START, generator.uniform(0, 0.4, 96)).power_w[0] / 1000
    means_kw = []
    for minute in range(15, 1441, 15):
        before_kwh = sum(depot.delivered_kwh.values())
        depot.run_until(minute)
        means_kw.append(4 * (sum(depot.delivered_kwh.values()) - before_kwh))
    assert means_kw == pytest.approx(row_kw, abs=0.02)
    assert depot.delivered_kwh == pytest.approx(
        {item.charger: item.energy_kwh for item in vehicles}, abs=0.01
    )
    ratings_kw = {item.charger: item.max_kw for item in vehicles}
    for powers_kw in depot.powers_kw:
        assert sum(powers_kw.values()) <= max_kw + 0.01
        assert all(kw == 0 or 4.2 <= kw <= ratings_kw[charger] for charger, kw in powers_kw.items())
    assert not depot.record.needs_solve


@pytest.mark.parametrize("has_schedule", [True, False])
@pytest.mark.parametrize("expected", [(), (create_expected(30, 80, 75),), (create_expected(90, 200, 75),)])
def test_truck_gets_75_kwh_in_50_minutes_without_a_solve(expected, has_schedule):
    depot = Depot(spec.EvFleet(700, 100, 10, expected))
    if has_schedule:
        depot.publish(START)
    depot.report()
    depot.run_until(30 + 52 / 60)
    depot.report(TRUCK)
    depot.run_until(90)
    assert depot.delivered_kwh == pytest.approx({"bay": 75}, abs=0.02)


def test_seven_trucks_of_one_interval_get_their_energy_without_a_solve():
    depot, trucks = Depot(TRUCKS), []
    depot.publish(START)
    for index in range(7):
        depot.run_until(minute := 38.4 + index * 8 / 60)
        trucks.append(create_vehicle(f"bay-{index}", minute, minute + 40, 30))
        depot.report(*trucks)
    assert depot.record.needs_solve
    depot.run_until(90)
    assert depot.delivered_kwh == pytest.approx({item.charger: 30 for item in trucks}, abs=0.02)


def test_vehicle_that_arrives_during_a_solve_is_served_after_its_row_binds():
    depot = Depot(TRUCKS)
    depot.publish(START)
    depot.run_until(30 + 52 / 60)
    depot.publish(START + 3, before_adoption=lambda: depot.report(TRUCK))
    depot.run_until(90)
    assert depot.delivered_kwh == pytest.approx({"bay": 75}, abs=0.02)


def test_unplanned_vehicle_stays_within_the_connection_and_is_named():
    depot = Depot(TRUCKS, spec.FixedLoad("electricity", 1.0, 40), limits=spec.ConnectionLimits(100))
    depot.publish(START)
    depot.report(create_vehicle("bay", 0, 60, 75))
    assert depot.compute_powers_kw() == pytest.approx({"bay": 60}, abs=0.01)
    assert depot.controller.fleets.describe_shortfalls() == [
        "ev_fleet: the vehicle at 'bay' will lack 15.0 kWh at its departure, "
        "because of the site's or fleet's limit"
    ]


def test_fleet_beside_a_grid_device_gets_a_partial_interval():
    depot = Depot(TRUCKS, spec.Grid(1000, 1000, 0.2, 0.1))
    depot.publish(START)
    depot.run_until(40)
    depot.report(create_vehicle("bay", 40, 70, 48))
    depot.run_until(90)
    assert depot.delivered_kwh == pytest.approx({"bay": 48}, abs=0.02)


def test_power_of_a_vehicle_that_leaves_goes_to_the_others_at_once():
    first, second = create_vehicle("a", 0, 30, 50), create_vehicle("b", 0, 240, 100)
    depot = Depot(TRUCKS)
    depot.report(first, second)
    depot.publish(START)
    depot.run_until(5)
    assert depot.compute_powers_kw() == pytest.approx({"a": 100, "b": 0}, abs=0.01)
    depot.report(second)
    assert depot.compute_powers_kw() == pytest.approx({"b": 100}, abs=0.01)
    assert depot.record.needs_solve


def test_others_make_room_for_an_uncontrolled_vehicle():
    others = [create_vehicle(name, 0, 240, 40) for name in "ab"]
    depot = Depot(spec.EvFleet(30, 22))
    depot.report(*others, create_vehicle("c", 0, 240, 40))
    depot.publish(START)
    depot.report(*others, create_vehicle("c", 0, 240, 40, uncontrolled_kw=22))
    depot.run_until(90)
    depot.report(*others)
    depot.run_until(240)
    assert depot.powers_kw[0]["c"] == 22
    assert max(sum(item.values()) for item in depot.powers_kw) <= 30.01
    assert depot.delivered_kwh == pytest.approx({"a": 40, "b": 40, "c": 33}, abs=0.02)


def test_arrival_replaces_an_expected_vehicle_and_an_overdue_one_is_dropped():
    depot = Depot(spec.EvFleet(700, 100, expected=(create_expected(60, 600, 80, count=3),)))

    def plan_kwh():
        interval = depot.time_ms // INTERVAL_MS + 1
        return depot.publish(interval).power_w[0, : 48 - (interval - START)].sum() / 4000

    depot.report()
    assert plan_kwh() == pytest.approx(240, abs=0.05)
    depot.run_until(50)
    depot.report(create_vehicle("a", 50, 600, 30), create_vehicle("b", 50, 600, 0))
    assert plan_kwh() == pytest.approx(30 + 80, abs=0.05)
    depot.report(create_vehicle("a", 50, 600, 30))
    depot.run_until(170)
    assert plan_kwh() == pytest.approx(30 + 80, abs=0.05)
    depot.run_until(180)
    assert plan_kwh() == pytest.approx(30, abs=0.05)


def test_expected_arrivals_follow_local_weekdays():
    berlin = ZoneInfo("Europe/Berlin")
    friday = int(datetime.datetime(2027, 3, 26, 12, tzinfo=berlin).timestamp()) // 900
    night = spec.ExpectedArrival(datetime.time(22), datetime.time(6), 70, 2, ("sat",))
    fleet = spec.EvFleet(100, 10, expected=(night,))
    assert not answer_prices(
        create_planner(fleet, start=friday, timezone=berlin).create_problem(friday)
    ).power_w.any()
    saturday = friday + 96
    power_w = answer_prices(
        create_planner(fleet, start=saturday, timezone=berlin).create_problem(saturday)
    ).power_w
    # Summer time begins in that night, which has 7 hours.
    assert power_w[0].tolist() == [0] * 40 + [20_000] * 28 + [0] * 28


def test_rolling_plans_deliver_each_vehicles_energy_once():
    generator = np.random.default_rng(1)
    vehicles = draw_vehicles(generator, 6, "night")
    planner, drawn_kwh = create_planner(spec.EvFleet(500, 11, vehicles=vehicles)), 0.0
    for interval in range(START, START + 62):
        adopt_answer(planner, interval, generator.uniform(0, 0.4, 96))
        drawn_kwh += planner.list_controls(range(interval, interval + 1))[0].item() / 4
    assert drawn_kwh == pytest.approx(sum(item.energy_kwh for item in vehicles), abs=0.01)


def test_restarts_change_no_vehicles_energy():
    vehicles = draw_vehicles(np.random.default_rng(2), 5, "night")
    depot = Depot(spec.EvFleet(500, 11, 4.2))
    depot.report(*vehicles)
    depot.publish(START, np.random.default_rng(2).uniform(0, 0.4, 96))
    for minute in range(67, 1000, 67):
        depot.run_until(minute)
        depot.restart()
    assert depot.delivered_kwh == pytest.approx(
        {item.charger: item.energy_kwh for item in vehicles}, abs=0.03
    )


def test_measurement_corrects_the_model_and_a_small_error_asks_for_no_solve():
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("a", 0, 240, 100))
    depot.publish(START, np.linspace(0.1, 0.3, 96))
    depot.run_until(12)
    depot.report(create_vehicle("a", 0, 240, 100, delivered_kwh=9), age_minutes=6)
    depot.run_until(15)
    assert not depot.record.needs_solve
    depot.publish(START + 2)
    depot.run_until(240)
    assert depot.delivered_kwh["a"] == pytest.approx(101, abs=0.02)


def test_override_limits_the_chargers_and_the_vehicle_catches_up():
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("a", 0, 120, 100))
    depot.publish(START, np.linspace(0.1, 0.3, 96))
    depot.controller.apply_override(
        "test", Override("ev_fleet", {"power_kw": 20}, get_time(20)), depot.time_ms
    )
    depot.run_until(20)
    assert depot.delivered_kwh["a"] == pytest.approx(20 / 3, abs=0.01)
    depot.run_until(120)
    assert depot.delivered_kwh["a"] == pytest.approx(100, abs=0.02)


@pytest.mark.parametrize(
    ("power_kw", "end_minute"),
    [(0, 300), (0, 236), (0, 230), (0, 190), (0, 170), (0, 5), (10, 300), (30, 300)],
)
def test_override_warns_of_the_energy_that_the_vehicle_then_lacks(power_kw, end_minute):
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("a", 0, 235, 100))
    depot.publish(START, np.linspace(0.3, 0.1, 96))
    override = Override("ev_fleet", {"power_kw": power_kw}, get_time(end_minute))
    depot.controller.apply_override("test", override, depot.time_ms)
    depot.compute_powers_kw()
    warnings = depot.controller.fleets.describe_shortfalls()
    warned_kwh = sum(float(item.split("will lack ")[1].split()[0]) for item in warnings)
    depot.run_until(235)
    assert warned_kwh == pytest.approx(100 - depot.delivered_kwh.get("a", 0), abs=0.1)


def test_limiters_adjustment_is_the_vehicles_power_beside_an_unreachable_charger():
    depot = Depot(TRUCKS)
    controller = depot.controller
    controller.fleets.replace_vehicles("ev_fleet", (create_vehicle("a", 0, 60, 100),), depot.time_ms, (50, 0))
    depot.publish(START)
    controller.set_adjustment(
        "ev_fleet", TimedControls({"power_kw": 80}, depot.time_ms + 60_000), depot.time_ms
    )
    assert depot.compute_powers_kw() == pytest.approx({"a": 80}, abs=0.01)


def test_outage_stops_the_chargers():
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("a", 0, 60, 100))
    depot.publish(START)
    depot.run_until(6)
    depot.controller.apply_measurement(
        "test", Measurement("ev_fleet", get_time(6), in_service=False), depot.time_ms
    )
    depot.run_until(60)
    assert depot.delivered_kwh["a"] == pytest.approx(10, abs=0.01)


@pytest.mark.parametrize(
    ("vehicles", "message"),
    [
        ([create_vehicle("a", 0, 60, 5), create_vehicle("a", 30, 90, 5)], "both name the `charger` 'a'"),
        (
            [create_vehicle("a", 0, 60, 5, delivered_kwh=12345)],
            "charger 'a': `delivered_kwh` = 12345 exceeds",
        ),
    ],
)
def test_wrong_report_is_refused_and_changes_nothing(vehicles, message):
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("b", 0, 60, 100))
    with pytest.raises(InputError, match=message):
        depot.report(*vehicles)
    with pytest.raises(InputError, match="a later report of `vehicles` is in use"):
        depot.report(age_minutes=1)
    assert depot.compute_powers_kw() == pytest.approx({"b": 100}, abs=0.01)


def test_truck_catches_up_as_soon_as_an_override_ends():
    depot = Depot(TRUCKS)
    depot.report(create_vehicle("a", 0, 50, 75))
    depot.publish(START)
    depot.controller.apply_override("test", Override("ev_fleet", {"power_kw": 0}, get_time(4)), depot.time_ms)
    depot.run_until(50)
    assert depot.delivered_kwh["a"] == pytest.approx(75, abs=0.02)


@pytest.mark.parametrize(
    ("kind", "count"),
    [
        ("night", MAX_LANE_COUNT),
        ("mixed", 2 * MAX_LANE_COUNT),
        pytest.param("night", 60, marks=mark_known_bug("merged vehicles lose flexibility")),
    ],
)
def test_plan_costs_as_little_as_with_a_variable_for_each_vehicle(kind, count):
    generator = np.random.default_rng(3)
    fleet = spec.EvFleet(5000, 11, vehicles=draw_vehicles(generator, count, kind))
    prices, program = generator.uniform(0.1, 0.3, 96), Program()
    mean_kw = add_fleet(program, fleet, {}, UTC, START, START * 900)
    program.add_cost(mean_kw, prices)
    problem = create_planner(fleet, limits=spec.ConnectionLimits(5000)).create_problem(START)
    cost = answer_prices(problem, prices).power_w[0] @ prices / 1000
    assert cost == pytest.approx(mean_kw.evaluate(program.solve(1e-7)) @ prices, rel=0.001)


def test_resumed_simulation_delivers_only_the_energy_that_a_vehicle_lacks():
    planner = create_planner(spec.EvFleet(100, 100, vehicles=(create_vehicle("bay", 0, 480, 100),)))
    adopt_answer(planner, START, np.linspace(0.1, 0.3, 96))
    earlier_kwh = planner.list_controls(range(START, START + 16))[0].sum() / 4
    states = PlannerStates(
        START + 16,
        {0: planner.project_states(START + 16)},
        fleet_energies={0: project_fleet_energies(planner, START + 16)},
    )
    states = msgspec.msgpack.decode(msgspec.msgpack.encode(states), type=PlannerStates)
    arguments = (
        planner.specification,
        planner.forecast,
        START + 16,
        states.by_site[0],
        states.fleet_energies[0],
    )
    resumed = create_controller(*arguments).planner
    later_kwh = answer_prices(resumed.create_problem(START + 16), 0.1).power_w[0].sum() / 4000
    assert earlier_kwh + later_kwh == pytest.approx(100, abs=0.1)
