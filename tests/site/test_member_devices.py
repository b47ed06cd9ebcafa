"""Charging sessions, a store's minimum charge and a peak charge, by arithmetic and against the oracle."""

import datetime

import msgspec
import numpy as np
import pytest

from gridquorum.config.times import format_time
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.encoding import encode_power_vector, encode_vector32
from gridquorum.protocol.errors import InputError
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment, SiteRecord
from gridquorum.site.live.deviation_monitor import describe_deviations
from gridquorum.site.specification import (
    ChargingSession,
    CurtailableLoad,
    EvCharger,
    FixedLoad,
    Generator,
    Grid,
    Storage,
)
from tests.oracle.central import solve_central
from tests.oracle.model import PlanInputs
from tests.scenario.builders import START, build_document, build_load, build_rows, write_scenario
from tests.site.builders import adopt_answer, answer_prices, create_planner, list_set_points
from tests.site.random_sites import START_INTERVAL

RISING_PRICES = np.linspace(0.1, 0.2, 96)


def create_session(arrival_minute, departure_minute, energy_kwh):
    start = datetime.datetime.fromtimestamp(START_INTERVAL * 900, datetime.UTC)
    times = (start + datetime.timedelta(minutes=minute) for minute in (arrival_minute, departure_minute))
    return ChargingSession(*times, energy_kwh)


def test_vehicle_charges_only_while_it_is_there_and_gets_its_energy():
    sessions = (create_session(-60, 60, 8), create_session(65, 250, 20))
    planner = create_planner(EvCharger(10, sessions))
    drawn_kw = []
    for interval in range(START_INTERVAL, START_INTERVAL + 20):
        drawn_kw.append(adopt_answer(planner, interval, RISING_PRICES).power_w[0, 0] / 1000)
    assert drawn_kw == pytest.approx([10, 10, 10, 2, 0] + [10] * 8 + [0] * 7, abs=0.01)


def test_overlapping_and_unreachable_sessions(tmp_path):
    session = {"arrival": START, "departure": START + datetime.timedelta(hours=1), "energy_kwh": 30}
    charger = {"type": "ev_charger", "max_kw": 11, "sessions": [session]}
    (warning,) = load_scenario(write_scenario(tmp_path, build_document([charger]))).warnings
    assert "gets 11 of its 30 kWh" in warning
    with pytest.raises(InputError, match=r"device 1 \(ev_charger\): the sessions .* overlap"):
        load_scenario(write_scenario(tmp_path, build_document([charger | {"sessions": [session] * 2}])))


@pytest.mark.parametrize(
    ("stored_kwh", "expected_kwh"), [(80, [70, 60, 50, 40, 40]), (10, [20, 30, 40, 40, 40])]
)
def test_store_keeps_or_regains_its_minimum(stored_kwh, expected_kwh):
    planner = create_planner(Storage("electricity", 100, 40, 80, min_kwh=40))
    planner.record_state(0, START_INTERVAL, stored_kwh)
    adopt_answer(planner, START_INTERVAL, RISING_PRICES[::-1])
    levels_kwh = [planner.project_states(START_INTERVAL + count)[0] for count in range(1, 6)]
    assert levels_kwh == pytest.approx(expected_kwh, abs=0.01)


def test_peak_charge_shaves_down_to_the_peak_already_reached():
    load_kw = np.where(np.arange(200) % 96 == 40, 300.0, 100.0)
    grid = Grid(1000, 0, 0.1, 0.0, peak_charge_per_kw=10, base_peak_kw=150)
    devices = grid, FixedLoad("electricity", "load", 1), Storage("electricity", 100, 200, 50, efficiency=0.9)
    for reached_kw, expected_kw in ((0, 150), (240, 240)):
        planner = create_planner(*devices, load=load_kw)
        planner.record_state(0, START_INTERVAL, reached_kw)
        planner.adopt_row(START_INTERVAL, np.zeros((2, 96), np.int64))
        assert planner.project_states(START_INTERVAL + 96)[0] == pytest.approx(expected_kw, abs=0.5)


def test_each_month_pays_its_own_peak(tmp_path):
    start = datetime.datetime(2027, 1, 31, 12, tzinfo=datetime.UTC)
    document = build_document([build_load(100)], start)
    document["sites"][0]["devices"][0] |= {"peak_charge_per_kw": 2, "base_peak_kw": 60}
    scenario = load_scenario(write_scenario(tmp_path, document, build_rows(start)))
    optimum = solve_central(scenario, PlanInputs(scenario.start_interval, states={"grid": [{"peak_kw": 90}]}))
    assert optimum.cost == pytest.approx(480 + 2 * (10 + 40))

    # A kW more costs 2 and sells 12 kWh, so it needs a margin of 0.17 per kWh.
    planner = create_planner(Grid(100, 0, 0.1, 0.0, 0, 2, 60), start=scenario.start_interval)
    planner.record_state(0, scenario.start_interval, 90)
    plan = adopt_answer(planner, scenario.start_interval, np.repeat([0.3, 0.2], 48))
    assert -plan.power_w[0] / 1000 == pytest.approx(np.repeat([100, 60], 48), abs=0.01)
    assert planner.project_states(scenario.start_interval + 47) == pytest.approx([100], abs=0.01)
    assert planner.project_states(scenario.start_interval + 96) == pytest.approx([60], abs=0.01)


def test_higher_export_price_never_pays_for_importing_and_exporting_at_once():
    planner = create_planner(Grid(100, 100, 0.08, 0.15))
    planner.adopt_row(START_INTERVAL, np.array([[-30_000] * 96, [0] * 96]))
    assert list_set_points(planner, START_INTERVAL)[0].controls_kw == pytest.approx(
        {"import_kw": 30, "export_kw": 0}, abs=0.01
    )
    assert (adopt_answer(planner, START_INTERVAL, 0.1).power_w[0] == -100_000).all()


def create_controller(device, record=None, interval=START_INTERVAL):
    return Controller(create_planner(device), ["device"], record or SiteRecord(), interval)


def report(controller, minute, **values):
    time_ms = START_INTERVAL * 900_000 + minute * 60_000
    controller.set_interval(time_ms // 900_000)
    time = datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC)
    controller.apply_measurement("test", Measurement("device", time, **values), time_ms)


def list_charging_kw(controller):
    return controller.planner.list_controls(range(controller.interval, controller.interval + 5))[0][
        0
    ].tolist()


def test_live_sessions_are_planned_survive_a_restart_and_end_early():
    controller = create_controller(EvCharger(10))
    report(controller, 5, sessions=(create_session(5, 80, 8),))
    assert controller.record.needs_solve
    plan = answer_prices(controller.planner.create_problem(START_INTERVAL + 1), RISING_PRICES)
    row = encode_vector32(plan.power_w)
    controller.adopt_commitment(Commitment(1, 1, START_INTERVAL + 1, START_INTERVAL + 1, row), plan)
    assert list_charging_kw(controller) == pytest.approx([0, 10, 10, 10, 2], abs=0.01)

    report(controller, 30, delivered_kwh=4.0)
    record = msgspec.json.decode(msgspec.json.encode(controller.update_record()), type=SiteRecord)
    controller = create_controller(EvCharger(10), record, START_INTERVAL + 2)
    assert list_charging_kw(controller) == pytest.approx([10, 6, 0, 0, 0], abs=0.01)

    with pytest.raises(InputError, match="overlap"):
        report(controller, 31, sessions=(create_session(5, 80, 8),) * 2)
    report(controller, 32, sessions=())
    assert list_charging_kw(controller) == [0] * 5


def test_measured_peak_replaces_the_planned_one():
    controller = create_controller(Grid(1000, 0, 0.1, 0.0, peak_charge_per_kw=10, base_peak_kw=150))
    report(controller, 20, peak_kw=640.0)
    assert controller.planner.project_states(START_INTERVAL + 2) == [640]
    with pytest.raises(InputError, match="a grid has no `peak_kw`"):
        report(create_controller(Grid(1000, 0, 0.1, 0.0)), 20, peak_kw=640.0)


@pytest.mark.parametrize(
    ("metered_wh", "expected_hint"), [(16_000, None), (60_000, "kWh per"), (0, "equipment")]
)
def test_meter_far_from_the_schedule_is_a_warning(metered_wh, expected_hint):
    bill = Bill(0, START_INTERVAL, (60_000, 0), (metered_wh, 100), (0, 0), False, (), 0, 0)
    warnings = describe_deviations(create_planner().specification, bill)
    assert [expected_hint in warning for warning in warnings] == [True] * bool(expected_hint)


def test_plan_counts_on_a_device_from_its_expected_return():
    controller = create_controller(Generator("electricity", 100, 0.01, min_kw=50, ramp_kw=30))
    time = datetime.datetime.fromtimestamp(START_INTERVAL * 900 + 50 * 60, datetime.UTC)
    report(controller, 5, in_service=False, expected_return=time)
    assert controller.record.needs_solve
    plan = answer_prices(controller.planner.create_problem(START_INTERVAL + 1), 0.2)
    assert -plan.power_w[0, :8] / 1000 == pytest.approx([0, 0, 0, 30, 60, 90, 100, 100], abs=0.01)

    controller.freeze_inputs()
    controller.set_interval(START_INTERVAL + 4)
    assert controller.record.devices["device"].is_in_service and not controller.record.needs_solve
    plan = answer_prices(controller.planner.create_problem(START_INTERVAL + 5), 0.2)
    assert -plan.power_w[0, 3:] / 1000 == pytest.approx([100] * 93, abs=0.01)


@pytest.mark.parametrize("minute", [50, 55, 65])
def test_overdue_device_that_repeats_its_expected_return_is_out_of_service(minute):
    controller = create_controller(Generator("electricity", 100, 0.01))
    time = datetime.datetime.fromtimestamp(START_INTERVAL * 900 + 50 * 60, datetime.UTC)
    report(controller, 5, in_service=False, expected_return=time)
    controller.set_interval(START_INTERVAL + minute // 15)
    report(controller, minute, in_service=False, expected_return=time)
    controller.set_interval(START_INTERVAL + 6)
    plan = answer_prices(controller.planner.create_problem(START_INTERVAL + 7), 0.2)
    assert plan.power_w[0] / 1000 == pytest.approx([0] * 96, abs=0.01)


def test_site_is_warned_when_its_row_sheds_load():
    controller = create_controller(CurtailableLoad("electricity", 1, 40, 0.5, 3.0))
    assert controller.describe_shedding() == []
    prices = np.where(np.arange(96) == 79, 5.0, 0.2)
    plan = answer_prices(controller.planner.create_problem(START_INTERVAL + 1), prices)
    row = encode_power_vector(plan.power_w)
    controller.adopt_commitment(Commitment(1, 1, START_INTERVAL + 1, START_INTERVAL + 1, row), plan)
    (warning,) = controller.describe_shedding()
    assert f"20.0 kW of 'device' between {format_time((START_INTERVAL + 80) * 900_000)} and" in warning
