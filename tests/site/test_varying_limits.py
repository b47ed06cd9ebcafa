"""Capacities and reserves that are series, and windows on weekdays."""

import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import Measurement, Override
from gridquorum.site.devices.daily_windows import find_daily_windows
from gridquorum.site.forecast import Forecast
from tests.oracle.central import solve_best_response
from tests.oracle.model import PlanInputs
from tests.oracle.site_fit import MAX_DEVIATION_KW, fit_site
from tests.scenario.builders import (
    BATTERY,
    FREEZER,
    NIGHT_LOAD,
    build_document,
    build_rows,
    build_scenario,
)
from tests.site.builders import adopt_answer, create_controller, create_planner
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import UTC

START_TIME = datetime.datetime.fromtimestamp(START * 900, datetime.UTC)
SESSION = spec.ChargingSession(START_TIME, START_TIME + datetime.timedelta(hours=10), 150)
DEVICES = [
    spec.Storage("electricity", 400, "max_kw", 200, 0.9, 0.02, min_kwh="min_kwh"),
    spec.HeatPump("max_kw", 3.0),
    spec.HeatDump("max_kw"),
    spec.ThermalZone("electricity", "max_kw", -2.0, 200, 2, 10, -22, -25, -20, 500),
    spec.ShiftableLoad("electricity", 150, "max_kw", datetime.time(22), datetime.time(9)),
    spec.ShiftableLoad("heat", 150, "max_kw", datetime.time(0), datetime.time(0), ("mon", "wed")),
    spec.EvCharger("max_kw", (SESSION,)),
]


def get_type_name(device):
    return device.type_name


@pytest.mark.parametrize("seed", range(4))
@pytest.mark.parametrize("device", DEVICES, ids=get_type_name)
def test_plan_is_the_oracles_optimum(device, seed):
    random = np.random.default_rng(seed)
    max_kw, min_kwh = (np.repeat(random.choice([0, 0.3, 1], 24) * scale, 8) for scale in (100, 400))
    planner = create_planner(device, max_kw=max_kw, min_kwh=min_kwh)
    for interval in (START, START + 13, START + 60):
        prices = random.uniform(-0.2, 0.4, (2, 96))
        model, state = planner.timelines[0].model, planner.project_states(interval)[0]
        inputs = PlanInputs(
            interval, states={"site": [model.describe_state(planner.forecast, interval, state)]}
        )
        row_kw = adopt_answer(planner, interval, *prices).power_w / 1000
        fit = fit_site(planner.specification, planner.forecast, inputs, row_kw, prices)
        best_kw, terms = solve_best_response(planner.specification, planner.forecast, inputs, prices)
        assert fit.deviation_kw <= MAX_DEVIATION_KW
        expected_cost = terms.sum() + np.vdot(prices, best_kw) / 4
        assert fit.cost + np.vdot(prices, row_kw) / 4 == pytest.approx(expected_cost, rel=1e-5, abs=0.02)


def test_store_charges_ahead_of_a_reserve_and_warns_of_one_beyond_its_power():
    min_kwh = np.zeros(96)
    min_kwh[1], min_kwh[40:44] = 100, 300
    planner = create_planner(spec.Storage("electricity", 400, 100, 0, min_kwh="min_kwh"), min_kwh=min_kwh)
    plan = adopt_answer(planner, START, np.linspace(0.5, 0.1, 96))
    assert [planner.project_states(START + count)[0] for count in (2, 29, 41, 44)] == pytest.approx(
        [50, 0, 300, 300], abs=0.01
    )
    assert list(plan.problem.warnings) == [
        "storage can reach only 50.000 kWh in interval 2 of the plan, not `min_kwh` = 100"
    ]


def list_total_set_points(controller):
    (set_points,) = controller.compute_set_points(START * INTERVAL_MS).devices.values()
    return np.array([sum(item.controls_kw.values()) for item in set_points])


@pytest.mark.parametrize("device", DEVICES, ids=get_type_name)
def test_set_points_in_force_follow_a_lower_capacity_at_once(device):
    columns = {"max_kw": np.full(200, 100.0), "min_kwh": np.zeros(200)}
    controller = create_controller(create_planner(device, **columns))
    prices = np.linspace(-1, -0.5, 96)
    adopt_answer(controller.planner, START, prices, prices * (not isinstance(device, spec.HeatPump)))
    assert list_total_set_points(controller).max() > 50
    controller.set_forecast(Forecast(START, columns | {"max_kw": np.full(200, 5.0)}, UTC), True)
    assert list_total_set_points(controller).max() == pytest.approx(5)


def test_override_and_hard_limit_get_each_intervals_capacity():
    zone = spec.ThermalZone("electricity", "max_kw", -2.0, 2000, 2, 10, -22, -25, -20, 500, hard_max_c=-18)
    controller = create_controller(create_planner(zone, max_kw=np.tile([40.0, 10.0], 100)))
    time_ms = START * INTERVAL_MS
    controller.apply_measurement("test", Measurement("thermal_zone", START_TIME, temperature_c=-15), time_ms)
    assert list_total_set_points(controller) == pytest.approx([40, 10])
    override = Override("thermal_zone", {"power_kw": 30}, START_TIME + datetime.timedelta(hours=1))
    controller.apply_override("test", override, time_ms)
    assert list_total_set_points(controller) == pytest.approx([30, 10])


def test_window_belongs_to_the_local_day_on_which_it_starts():
    timezone = ZoneInfo("Pacific/Auckland")  # The clocks go back on Sunday 4 April.
    load = spec.ShiftableLoad("heat", 1, 1, datetime.time(22), datetime.time(6), ("SAT", "Monday"))
    first = int(datetime.datetime(2027, 4, 1, tzinfo=timezone).timestamp()) // 900
    assert [
        (f"{datetime.datetime.fromtimestamp(window.start * 900, timezone):%a %H:%M}", len(window) / 4)
        for window in find_daily_windows(load.window, timezone, first, first + 7 * 96)
    ] == [("Sat 22:00", 9), ("Mon 22:00", 8)]


def build_with_column(directory, devices, name, value, step_minutes=15, units=None):
    header, *rows = build_rows(row_count=96 * 15 // step_minutes, step_minutes=step_minutes)
    document = build_document(devices)
    document["profiles"] = [{"path": "profiles.csv", "units": {name: units} if units else {}}]
    return build_scenario(directory, document, [[*header, name], *([*row, str(value)] for row in rows)])


@pytest.mark.parametrize("step_minutes", [15, 30, 60])
@pytest.mark.parametrize(
    ("name", "value", "units"),
    [("Reserve (kWh)", 40, None), ("Reserve", 40, "kwh"), ("Reserve", 0.04, "mwh")],
)
def test_reserve_is_a_level_and_no_energy_per_row(tmp_path, name, value, units, step_minutes):
    scenario = build_with_column(tmp_path, [BATTERY | {"min_kwh": name}], name, value, step_minutes, units)
    assert scenario.forecast.columns[name] == pytest.approx(40)


@pytest.mark.parametrize(
    ("device", "name", "value", "units", "expected_message"),
    [
        (BATTERY | {"min_kwh": "x"}, "x", 101, None, "line 2.*`min_kwh` 101 exceeds `capacity_kwh` = 100"),
        (BATTERY | {"min_kwh": "x"}, "x", -1, None, "`min_kwh` is -1, but must not be negative"),
        (BATTERY | {"min_kwh": "x"}, "x", 20, "percent", "unit is `percent`, but `min_kwh` is an energy"),
        (BATTERY | {"min_kwh": "SoC (%)"}, "SoC (%)", 20, None, "it would be read as kWh"),
        (BATTERY | {"min_kwh": "min_mwh"}, "min_mwh", 0.02, None, "it would be read as kWh"),
        (BATTERY | {"min_kwh": "x", "max_kw": "x"}, "x", 20, "kwh", "`max_kw` needs a column of its own"),
        (FREEZER | {"max_kw": "x"}, "x", -1, None, "`max_kw` is -1, but must not be negative"),
        (NIGHT_LOAD | {"max_kw": "y"}, "x", 1, None, "`max_kw` = 'y' is not a column"),
        (NIGHT_LOAD | {"weekdays": ["mon-fri"]}, "x", 1, None, "'plant'.*`weekdays` has 'mon-fri'"),
        (NIGHT_LOAD | {"weekdays": []}, "x", 1, None, "'plant'.*weekdays"),
    ],
)
def test_bad_limit_is_refused_with_its_cause(tmp_path, device, name, value, units, expected_message):
    with pytest.raises(InputError, match=expected_message):
        build_with_column(tmp_path, [device], name, value, units=units)


def test_window_that_its_capacity_cannot_fill_is_a_warning(tmp_path):
    load = NIGHT_LOAD | {"max_kw": "x", "window_start": datetime.time(1)}
    assert build_with_column(tmp_path, [load], "x", 16).warnings == ()
    (warning,) = build_with_column(tmp_path, [load], "x", 10).warnings
    assert "line 6" in warning and "delivers only 50 of `energy_kwh` = 80" in warning


def test_heat_pump_offsets_a_load_by_its_capacity_times_its_cop(tmp_path):
    load = {"type": "fixed_load", "market": "heat", "profile": 1, "scale_kw": 600}
    devices = [load, {"type": "heat_pump", "max_kw": "x", "cop": "x"}]
    assert build_with_column(tmp_path, devices, "x", 10).warnings == ()
    with pytest.raises(InputError, match="offset at most 81 kW"):
        build_with_column(tmp_path, devices, "x", 9)


@pytest.mark.parametrize(("weekday", "expected_kwh"), [("mon", 80), ("tue", 0)])
def test_batch_runs_only_on_its_weekdays(weekday, expected_kwh):
    batch = spec.BatchLoad("electricity", 40, 120, datetime.time(6), datetime.time(18), (weekday,))
    assert adopt_answer(create_planner(batch), START).power_w.sum() / 4000 == pytest.approx(
        expected_kwh, abs=0.1
    )


def test_override_stops_a_unit_whose_capacity_is_below_its_minimum_load():
    pump = spec.HeatPump("max_kw", 3.0, min_on_kw=50)
    controller = create_controller(create_planner(pump, max_kw=np.tile([60.0, 40.0], 100)))
    override = Override("heat_pump", {"power_kw": 80}, START_TIME + datetime.timedelta(hours=1))
    controller.apply_override("test", override, START * INTERVAL_MS)
    assert list_total_set_points(controller) == pytest.approx([60, 0])
