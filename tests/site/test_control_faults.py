"""Set-points under overrides, hard limits, wrong clocks and missed schedules."""

import contextlib
import datetime

import msgspec
import numpy as np
import pytest

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Override
from gridquorum.site.control.records import Commitment, SiteRecord
from gridquorum.site.forecast import Forecast
from gridquorum.site.planner import SitePlanner
from gridquorum.site.problem import Remainder
from tests.site.builders import answer_prices, create_planner, create_steps, create_vector
from tests.site.random_sites import START_INTERVAL as START
from tests.site.random_sites import UTC
from tests.site.test_control import BATTERY, FREEZER, GENERATOR, Site
from tests.site.test_member_devices import create_session

LOAD = spec.CurtailableLoad("electricity", 1.0, 500, 0.0, 0.2)


def set_override(site, device, controls_kw, minutes=60):
    until = datetime.datetime.fromtimestamp(site.time_ms // 1000 + 60 * minutes, datetime.UTC)
    site.controller.apply_override("test", Override(device, controls_kw, until), site.time_ms)


def convert_to_s(text):
    return datetime.datetime.fromisoformat(text).timestamp()


def list_levels_kwh(site, stored_kwh):
    """Return the battery's level at the end of each set-point, given that at present."""
    levels_kwh = [stored_kwh]
    for item in site.compute_set_points().devices["storage"]:
        hours = (convert_to_s(item.expires) - max(convert_to_s(item.start), site.time_ms / 1000)) / 3600
        inflow_kw = 0.95 * item.controls_kw["charge_kw"] - item.controls_kw["discharge_kw"] / 0.95
        levels_kwh.append(levels_kwh[-1] + hours * inflow_kw)
    return levels_kwh


def create_row(height, binding_interval, power_kw):
    power_w = encode_power_vector(create_vector(1000 * power_kw))
    return Commitment(height, height, binding_interval, binding_interval, power_w)


@pytest.mark.parametrize("seed", range(8))
def test_store_that_follows_its_set_points_stays_in_its_range_under_overrides(seed):
    generator = np.random.default_rng(seed)
    site = Site(msgspec.structs.replace(BATTERY, min_kwh=20.0), prices=generator.uniform(0, 0.4, 96))
    site.measure("storage", stored_kwh=(stored_kwh := generator.choice([30.0, 390.0]).item()))
    for minute in range(1, 120):
        if generator.random() < 0.1:
            controls_kw = [{"charge_kw": 200.0}, {"discharge_kw": 200.0}, None][generator.integers(3)]
            set_override(site, "storage", controls_kw, int(generator.integers(1, 90)))
        if generator.random() < 0.1:
            site.restart()
        levels_kwh = list_levels_kwh(site, stored_kwh)
        assert min(levels_kwh) >= 19.9 and max(levels_kwh) <= 400.1
        controls_kw = site.compute_set_points().devices["storage"][0].controls_kw
        stored_kwh += (0.95 * controls_kw["charge_kw"] - controls_kw["discharge_kw"] / 0.95) / 60
        site.set_minute(minute)


def test_hard_limit_is_enforced_until_the_projected_temperature_is_back():
    site = Site(FREEZER, prices=1000)
    site.measure("thermal_zone", temperature_c=-17)
    before = site.compute_set_points().devices["thermal_zone"]
    # Full power cools by about 0.048 K per interval, and the hysteresis is 0.25 K.
    assert [item.source for item in before[:28]] == ["hard_limit"] * 27 + ["schedule"]
    for offset in (1, 2, 26, 27, 40):
        site.set_minute(15 * offset)
        assert site.compute_set_points().devices["thermal_zone"] == before[offset:]
        site.restart()
    assert site.controller.record.devices["thermal_zone"].protection is None


def test_new_forecast_cuts_the_set_points_that_would_pass_a_hard_limit():
    def create_forecast(ambient_c):
        return Forecast(START, {"ambient": np.full(3 * HORIZON, ambient_c)}, UTC)

    zone = spec.ThermalZone("electricity", 300, -2.0, 50, 8, "ambient", 2, 2, 6, 500, 2, 8)
    controller = Controller(
        create_planner(zone, **create_forecast(30.0).columns), ["zone"], SiteRecord(), START
    )
    plan = answer_prices(controller.planner.create_problem(START), -0.1)
    controller.adopt_commitment(Commitment(1, 1, START, START, encode_power_vector(plan.power_w)), plan)
    for ambient_c, expected_kw in ((30.0, 112), (10.0, 32)):
        controller.set_forecast(create_forecast(ambient_c), is_material=False)
        set_points = controller.compute_set_points(START * INTERVAL_MS).devices["zone"]
        assert [item.controls_kw["power_kw"] for item in set_points] == pytest.approx(
            [expected_kw] * 96, abs=0.1
        )


@pytest.mark.parametrize("seed", range(10))
def test_restart_changes_no_set_point_after_any_inputs(seed):
    generator, site, minute = np.random.default_rng(seed), Site(BATTERY, FREEZER, GENERATOR), 0

    def correct_interval():
        interval, fraction = site.controller.interval, 1 - minute % 15 / 15
        expected_w = site.controller.planner.compute_draw_w(interval)[:, 0]
        problem = site.controller.planner.create_problem(interval, remainder=Remainder(fraction, expected_w))
        plan = answer_prices(problem, generator.uniform(-0.2, 0.4, 96))
        power_w, rest_w = encode_power_vector(plan.power_w), problem.compute_rest_power_w(plan.power_w)
        height = site.controller.record.height + 1
        commitment = Commitment(height, height, interval, interval, power_w, tuple(rest_w.tolist()))
        site.controller.adopt_commitment(commitment, plan)

    actions = [
        lambda: site.measure("storage", stored_kwh=generator.choice([0, 150, 420]).item()),
        lambda: site.measure("thermal_zone", temperature_c=generator.uniform(-29, -16)),
        lambda: site.measure("generator", in_service=bool(generator.integers(2))),
        lambda: set_override(site, "storage", {"discharge_kw": 150}, int(generator.integers(1, 40))),
        lambda: set_override(site, "thermal_zone", {"power_kw": 0}, int(generator.integers(1, 40))),
        lambda: site.publish(site.controller.interval + 1, generator.uniform(-0.2, 0.4, 96)),
        correct_interval,
    ]
    for _ in range(15):
        site.set_minute(minute := max(minute + int(generator.integers(-4, 10)), 0))
        with contextlib.suppress(InputError):  # After a step back, a later measurement can be in use.
            actions[generator.integers(len(actions))]()
        before, controller = site.compute_set_points(), site.controller
        site.restart()
        assert site.compute_set_points() == before
        if generator.integers(2):
            site.controller = controller


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize("step_minutes", [12, 26, 300, -10, -300, -3 * 1440, -27 * 365 * 1440, 3 * 1440])
def test_wrong_clock_changes_no_set_point_once_it_is_corrected(step_minutes, is_restarted):
    site = Site(BATTERY, FREEZER)
    site.set_minute(20)
    site.measure("storage", stored_kwh=70)
    set_override(site, "thermal_zone", {"power_kw": 0})
    site.set_minute(35)
    before = site.compute_set_points()
    site.set_minute(35 + step_minutes)
    if is_restarted:
        site.restart()
    assert convert_to_s(site.compute_set_points().devices["storage"][0].start) <= site.time_ms / 1000
    site.set_minute(35)
    after = site.compute_set_points()
    assert after.devices["thermal_zone"] == before.devices["thermal_zone"]
    assert after.devices["storage"] == before.devices["storage"]


@pytest.mark.parametrize("lead_count", [8, 2 * HORIZON, 27 * 365 * HORIZON])
def test_ledger_that_is_ahead_leaves_the_schedule_in_force_and_binds_at_its_time(lead_count, monkeypatch):
    site, built_intervals, build_problem = Site(LOAD), [], SitePlanner._build_problem

    def record_problem(planner, first_interval, *arguments, **keywords):
        built_intervals.append(first_interval)
        assert len(built_intervals) < 100
        return build_problem(planner, first_interval, *arguments, **keywords)

    monkeypatch.setattr(SitePlanner, "_build_problem", record_problem)
    before = site.list_set_points("curtailable_load")
    for interval in range(START + lead_count, START + lead_count + 8):
        site.controller.planner.compute_fallback(interval)
        site.publish(interval, prices=0.1 + interval % 2)
        site.restart()
    set_points = site.compute_set_points().devices["curtailable_load"]
    assert [(item.height, item.controls_kw["power_kw"]) for item in set_points[:8]] == [
        (START, power_kw) for power_kw in before[:8]
    ]
    site.set_minute(15 * (lead_count - 1))
    site.set_minute(15 * lead_count)
    expected_kw = [500 * (1 - (START + lead_count + offset) % 2) for offset in range(8)]
    assert site.list_set_points("curtailable_load")[:8] == pytest.approx(expected_kw, abs=0.01)


def test_retry_from_a_sender_that_is_ahead_neither_confirms_a_spike_nor_undoes_a_later_state():
    site = Site(FREEZER)
    site.measure("thermal_zone", age_minutes=-0.3, temperature_c=-22)
    for minute in (0.1, 0.2):
        site.set_minute(minute)
        with pytest.raises(InputError, match="jumped"):
            site.measure("thermal_zone", age_minutes=minute - 0.5, temperature_c=85)
    site.measure("thermal_zone", age_minutes=-0.2, temperature_c=-22, in_service=False)
    site.measure("thermal_zone", age_minutes=-0.5, in_service=True)
    site.set_minute(0.3)
    with pytest.raises(InputError, match="a later measurement"):
        site.measure("thermal_zone", age_minutes=-0.1, temperature_c=-22, in_service=False)


def test_local_control_covers_the_next_interval_too():
    site = Site(BATTERY)
    site.set_minute(15 * 96 + 14)
    set_points = site.compute_set_points().devices["storage"]
    assert [(item.source, convert_to_s(item.expires) // 900 - START) for item in set_points] == [
        ("local", 97),
        ("local", 98),
    ]


def test_correction_after_a_generators_trip_plans_from_the_set_point_in_force():
    site = Site(spec.Generator("electricity", 400, 0.01, min_kw=150, ramp_kw=100), prices=0.3)
    site.set_minute(20)
    planner = site.controller.planner
    for minute, is_in_service in ((20, False), (23, True)):
        site.set_minute(minute)
        site.measure("generator", in_service=is_in_service)
        remainder = Remainder((30 - minute) / 15, planner.compute_draw_w(START + 1)[:, 0])
        plan = answer_prices(planner.create_problem(START + 1, remainder=remainder), 0.3)
        planner.adopt_plan(START + 1, plan)
    powers_kw = site.list_set_points("generator")
    assert 0 < powers_kw[0] <= 150.01 and np.diff(powers_kw).max() <= 100.01
    assert powers_kw[5] == pytest.approx(400, abs=0.01)


def test_missed_schedule_replaces_the_stored_one_only_until_the_latest_binds():
    site = Site(LOAD)
    site.controller.adopt_commitment(create_row(START + 9, START + 2, 300))
    site.set_minute(16)
    site.restart()
    assert site.controller.may_lack_schedule
    site.controller.insert_commitments([create_row(START + 5, START + 1, 120)], START + 9)
    assert site.list_set_points("curtailable_load")[:3] == pytest.approx([120, 300, 300], abs=0.01)
    site.controller.adopt_commitment(create_row(START + 10, START + 2, 310))
    assert not site.controller.may_lack_schedule


@pytest.mark.parametrize(
    "device",
    [
        spec.CurtailableLoad("electricity", 1.0, 200, 0.0, 0.1, quadratic_cost=0.002),
        spec.ThermalZone("electricity", 300, -2.0, 200, 8, 10, -22, -25, -20, 1),
    ],
)
def test_cost_mask_scales_the_whole_cost_of_a_load(device):
    plans = []
    for factor in (1.0, 1.5):
        planner = create_planner(device)
        planner.demand_cost_factor = factor
        plans.append(answer_prices(planner.create_problem(START), 0.4 * factor))
    assert plans[1].power_w == pytest.approx(plans[0].power_w, abs=500)
    assert plans[1].compute_cost() == pytest.approx(1.5 * plans[0].compute_cost(), rel=1e-2)
    assert plans[0].compute_cost() > 1


@pytest.mark.parametrize("is_overridden", [False, True])
def test_correction_counts_a_device_that_has_left_its_plan_once(is_overridden):
    site = Site(FREEZER, prices=1000)
    site.set_minute(5)
    site.measure("thermal_zone", temperature_c=-17)
    if is_overridden:
        set_override(site, "thermal_zone", {"power_kw": 120})
    # The meters expect the set-point in force for the last 10 minutes.
    expected_w = np.array([80_000 if is_overridden else 200_000, 0])
    problem = site.controller.planner.create_problem(START, remainder=Remainder(2 / 3, expected_w))
    assert answer_prices(problem, 0.2).power_w[0, 0] == pytest.approx(expected_w[0], abs=100)


@pytest.mark.parametrize(("start_minute", "end_minute"), [(1, 14), (14, 14.5), (12, 18)])
def test_outage_stops_the_modelled_state_only_while_it_lasts(start_minute, end_minute):
    site = Site(BATTERY)
    for minute, is_in_service in ((start_minute, False), (end_minute, True)):
        site.set_minute(minute)
        site.measure("storage", in_service=is_in_service)
    site.set_minute(30)
    expected_kwh = 200 - 200 / 0.95 * (30 - end_minute + start_minute) / 60
    assert site.controller.planner.project_states(START + 2) == pytest.approx([expected_kwh], abs=0.01)


def test_late_return_applies_although_a_later_temperature_is_in_use():
    site = Site(FREEZER)
    site.measure("thermal_zone", in_service=False)
    site.set_minute(2)
    site.measure("thermal_zone", temperature_c=-17)
    site.measure("thermal_zone", age_minutes=1, temperature_c=-22, in_service=True)
    assert site.list_set_points("thermal_zone")[0] == 300


def test_late_measurement_replaces_the_states_that_were_projected_since():
    site = Site(BATTERY)
    site.set_minute(15.5)
    site.controller.planner.timelines[0].record_state(START + 1, 140, 0.01)  # As a correction does.
    site.measure("storage", age_minutes=0.7, stored_kwh=0)
    assert site.list_set_points("storage", "discharge_kw")[0] == 0


def test_sensor_that_resets_to_a_value_near_the_band_is_a_spike():
    site = Site(FREEZER)
    site.measure("thermal_zone", temperature_c=-24)
    with pytest.raises(InputError, match="jumped from -24 to 0"):
        site.measure("thermal_zone", temperature_c=0)


@pytest.mark.parametrize(("values", "expected_kwh"), [({}, 0), ({"delivered_kwh": 15}, 5)])
def test_session_that_is_extended_in_its_partial_last_interval_keeps_its_energy(values, expected_kwh):
    site = Site(spec.EvCharger(100, (create_session(0, 40, 20),)))
    site.set_minute(31)
    if values:
        site.measure("ev_charger", **values)
    site.measure("ev_charger", sessions=(create_session(0, 180, 20),))
    site.publish(START + 3)
    assert sum(site.list_set_points("ev_charger")) / 4 == pytest.approx(expected_kwh, abs=0.01)


def test_vehicle_under_local_control_gets_its_energy_while_it_reports_each_minute():
    start_minute, delivered_kwh = 15 * 100, 0.0
    site = Site(spec.EvCharger(100, (create_session(start_minute, start_minute + 30, 20),)))
    site.set_minute(15 * 96)
    for minute in range(start_minute, start_minute + 30):
        site.set_minute(minute)
        site.measure("ev_charger", delivered_kwh=delivered_kwh)
        delivered_kwh += site.list_set_points("ev_charger")[0] / 60
    assert delivered_kwh == pytest.approx(20, abs=0.05)


def test_enforced_hard_limit_follows_an_edit_of_the_rating():
    site = Site(FREEZER)
    site.measure("thermal_zone", temperature_c=-17)
    site._devices = (msgspec.structs.replace(FREEZER, max_kw=250),)
    site.restart()
    set_points = site.compute_set_points().devices["thermal_zone"][:4]
    assert [(item.source, item.controls_kw["power_kw"]) for item in set_points] == [("hard_limit", 250)] * 4


def test_override_that_ends_after_a_correction_gives_way_to_the_earlier_plan():
    site = Site(LOAD, prices=0.1)
    site.set_minute(5)
    set_override(site, "curtailable_load", {"power_kw": 120})
    planner = site.controller.planner
    plan = answer_prices(
        planner.create_problem(START, remainder=Remainder(2 / 3, np.array([246_667, 0]))), 0.1
    )
    planner.adopt_plan(START, plan)
    set_override(site, "curtailable_load", None)
    assert site.list_set_points("curtailable_load")[:2] == pytest.approx([500, 500], abs=0.01)


@pytest.mark.parametrize("report_minute", [5, 14, 16, 19])
@pytest.mark.parametrize("has_state", [False, True])
def test_trip_counts_from_its_time_whenever_it_is_reported(report_minute, has_state):
    site, expected_kwh = Site(BATTERY), 170 if has_state else 200 - 200 / 0.95 * 5 / 60
    site.set_minute(report_minute)
    site.measure("storage", report_minute - 5, in_service=False, stored_kwh=170 if has_state else None)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([expected_kwh], abs=0.01)
    site.measure("storage", max(report_minute - 6, 0), stored_kwh=160)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([160], abs=0.01)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("trip_minute", "return_minute"), [(1, 14), (0, 0.5), (14, 16)])
def test_generator_ramps_from_zero_after_any_outage(trip_minute, return_minute, is_restarted):
    site = Site(GENERATOR, prices=0.3)
    site.set_minute(120 + trip_minute)
    assert site.list_set_points("generator")[0] == pytest.approx(300, abs=0.01)
    site.measure("generator", in_service=False)
    site.set_minute(120 + return_minute)
    site.measure("generator", in_service=True)
    if is_restarted:
        site.restart()
    assert site.list_set_points("generator")[:3] == pytest.approx([50, 100, 150], abs=0.01)


@pytest.mark.parametrize("spacing_s", [2, 20])
def test_late_measurements_count_all_set_points_since_however_many_are_under_way(spacing_s):
    site = Site(BATTERY)
    for time_s in range(360, 1100, spacing_s):
        site.set_minute(time_s / 60)
        site.measure("storage", 6, stored_kwh=200 - 200 / 0.95 * (time_s - 360) / 3600)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([200 - 100 / 0.95], abs=0.05)


@pytest.mark.parametrize("is_corrected", [False, True])
def test_measurement_counts_once_after_a_step_back_across_a_boundary(is_corrected):
    """Either the step is undone, or it has itself corrected the clock."""
    site = Site(BATTERY)
    site.set_minute(16)
    site.measure("storage", stored_kwh=150)
    for minute in (11, 16.1 if is_corrected else 15):
        site.set_minute(minute)
    expected_kwh = 150 - 200 / 0.95 * (14 if is_corrected else 19) / 60
    assert site.controller.planner.project_states(START + 2) == pytest.approx([expected_kwh], abs=0.01)


@pytest.mark.parametrize("report_minute", [14, 16])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_late_trip_keeps_the_late_measurement_before_it(report_minute, is_restarted):
    site = Site(BATTERY)
    site.set_minute(report_minute)
    site.measure("storage", report_minute - 10, stored_kwh=100)
    if is_restarted:
        site.restart()
    site.measure("storage", report_minute - 13, in_service=False)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([100 - 10 / 0.95], abs=0.01)


@pytest.mark.parametrize("report_minute", [14, 16])
def test_outage_counts_also_if_it_is_reported_after_its_expected_return(report_minute):
    site = Site(BATTERY)
    site.set_minute(report_minute)
    site.measure(
        "storage", report_minute - 3, in_service=False, expected_return=create_session(0, 15, 1).departure
    )
    assert site.controller.planner.project_states(START + 2) == pytest.approx([200 - 60 / 0.95], abs=0.01)


def test_later_booking_keeps_the_energy_since_an_arrival_within_the_interval():
    site = Site(spec.EvCharger(150, (session := create_session(1, 90, 40),)))
    site.set_minute(1)
    override = Override("ev_charger", {"power_kw": 150}, create_session(0, 13, 1).departure)
    site.controller.apply_override("test", override, site.time_ms)
    site.set_minute(14)
    site.measure("ev_charger", sessions=(session, create_session(105, 200, 60)))
    assert plan_charge_kwh(site) == pytest.approx(10 + 60, abs=0.01)


def test_lowered_session_energy_counts_the_elapsed_part_of_the_interval():
    site = Site(spec.EvCharger(150, (create_session(0, 60, 150),)))
    site.set_minute(10)
    site.measure("ev_charger", sessions=(create_session(0, 60, 25),))
    assert site.list_set_points("ev_charger")[:4] == pytest.approx([0] * 4, abs=0.01)


@pytest.mark.parametrize("restart_minute", [13, 16])
def test_restart_with_an_added_device_keeps_the_effect_of_earlier_set_points(restart_minute):
    site = Site(BATTERY)
    site.set_minute(12)
    site.time_ms = START * INTERVAL_MS + restart_minute * 60_000
    site.restart(spec.FixedLoad("electricity", 1.0, 0.001), spec.Generator("electricity", 200, 0.0))
    interval = site.controller.interval
    assert site.controller.planner.timelines[0].get_elapsed_fraction(interval) == pytest.approx(
        restart_minute % 15 / 15
    )
    stored_kwh = site.controller.planner.project_states(interval)[0]
    assert stored_kwh == pytest.approx(200 - 200 / 0.95 * restart_minute / 60, abs=0.01)


@pytest.mark.parametrize("is_restarted", [False, True])
def test_brief_step_back_does_not_move_a_trip(is_restarted):
    site = Site(BATTERY)
    site.set_minute(18)
    site.measure("storage", in_service=False)
    for minute in (8, 18.1):
        site.set_minute(minute)
        if is_restarted:
            site.restart()
    assert site.controller.planner.project_states(START + 2) == pytest.approx([200 - 60 / 0.95], abs=0.01)


@pytest.mark.parametrize("stored_kwh", [None, 100 - 80 / 6])
def test_late_trip_is_undone_from_the_end_of_a_stores_range(stored_kwh):
    site = Site(spec.Storage("electricity", 100, 400, 100), prices=0.1 + create_steps((0.5, 1), (-0.09, 1)))
    site.set_minute(16)
    site.measure("storage", 14, in_service=False, stored_kwh=stored_kwh)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([100 - 80 / 6], abs=0.01)


@pytest.mark.parametrize("is_missed", [False, True])
@pytest.mark.parametrize("minute", [1, 13])
def test_late_row_applies_only_from_its_adoption(minute, is_missed):
    site = Site(BATTERY)
    site.set_minute(minute)
    row = create_row(START + 1, START, 0)
    if is_missed:
        site.controller.insert_commitments([row], row.height)
    else:
        site.controller.adopt_commitment(row)
    expected_kwh = list_levels_kwh(site, 200 - 200 / 0.95 * minute / 60)[1]
    assert site.list_set_points("storage", "discharge_kw")[0] == 0
    assert site.controller.planner.project_states(START + 1) == pytest.approx([expected_kwh], abs=0.01)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("report_minutes", "idle_minutes"), [((13, 13), 1), ((5, 9), 5), ((15.5, 16), 1.5)])
def test_device_that_returns_before_its_trip_is_known_follows_its_set_point(
    report_minutes, idle_minutes, is_restarted
):
    site = Site(BATTERY)
    for minute, report_minute in enumerate(report_minutes, start=1):
        site.set_minute(report_minute)
        site.measure("storage", report_minute - minute, in_service=minute == 2)
        if is_restarted:
            site.restart()
    expected_kwh = 200 - 200 / 0.95 * (30 - idle_minutes) / 60
    assert site.controller.planner.project_states(START + 2) == pytest.approx([expected_kwh], abs=0.01)


@pytest.mark.parametrize("step_minutes", [30, 200])
@pytest.mark.parametrize("is_restarted", [False, True])
def test_brief_step_ahead_ends_no_outage(step_minutes, is_restarted):
    site = Site(BATTERY)
    site.measure("storage", in_service=False, expected_return=create_session(0, 30, 1).departure)
    site.set_minute(step_minutes)
    if is_restarted:
        site.restart()
    site.set_minute(1)
    assert site.list_set_points("storage", "discharge_kw")[:3] == pytest.approx([0, 0, 200], abs=0.01)


def plan_charge_kwh(site):
    site.publish(site.controller.interval + 1)
    return sum(site.list_set_points("ev_charger")[1:]) / 4


@pytest.mark.parametrize("minute", [31, 50])
@pytest.mark.parametrize("cause", ["outage", "override", "measurement"])
def test_extended_session_gets_what_its_window_has_not_delivered(cause, minute):
    site = Site(spec.EvCharger(100, (create_session(0, 40, 50),)))
    site.set_minute(18)
    if cause == "override":
        set_override(site, "ev_charger", {"power_kw": 0.0}, minutes=12)
    else:
        site.measure("ev_charger", **({"in_service": False} if cause == "outage" else {"delivered_kwh": 10}))
    site.set_minute(minute)
    site.restart()
    site.measure("ev_charger", in_service=True, sessions=(create_session(0, 180, 50),))
    assert plan_charge_kwh(site) == pytest.approx(20, abs=0.01)


@pytest.mark.parametrize(("minute", "expected_kwh"), [(2, 60), (14, 30)])
def test_energy_counts_from_the_arrival_on(minute, expected_kwh):
    site = Site(spec.EvCharger(200, (create_session(3, 180, 60),)))
    site.set_minute(minute)
    site.measure("ev_charger", delivered_kwh=30)
    assert plan_charge_kwh(site) == pytest.approx(expected_kwh, abs=0.01)
    assert site.controller.record.commitments[-1].compute_power_w(START + 1).sum() == pytest.approx(
        4000 * expected_kwh, abs=50
    )


@pytest.mark.parametrize(
    ("minute", "arrival_minute", "expected_kwh"), [(14, 1, 20), (29, 1, 20), (29, 29.5, 60)]
)
def test_measurement_belongs_to_the_session_that_had_arrived(minute, arrival_minute, expected_kwh):
    site = Site(spec.EvCharger(200, (create_session(0, 180, 60),)))
    site.set_minute(minute)
    site.measure("ev_charger", delivered_kwh=40)
    site.set_minute(minute + 0.9)
    site.measure("ev_charger", sessions=(create_session(arrival_minute, 180, 60),))
    assert plan_charge_kwh(site) == pytest.approx(expected_kwh, abs=0.01)


@pytest.mark.parametrize("advance_count", [2, 3, 10, 95])
def test_restart_under_a_clock_that_is_ahead_counts_no_interval_twice(advance_count):
    site = Site(BATTERY)
    site.set_minute(5)
    expected_kwh = site.controller.planner.project_states(START + 2)
    for index in range(advance_count):
        site.set_minute(20 + 15 * index)
    site.restart()
    site.set_minute(5)
    assert site.controller.planner.project_states(START + 2) == pytest.approx(expected_kwh, abs=0.01)


@pytest.mark.parametrize(("departure_minute", "minute"), [(180, 41), (55, 46)])
def test_session_inherits_no_energy_from_the_previous_vehicle(departure_minute, minute):
    site = Site(spec.EvCharger(200, (create_session(0, 35, 50), create_session(40, departure_minute, 60))))
    site.set_minute(33)
    site.measure("ev_charger", delivered_kwh=50)
    site.set_minute(minute)
    site.measure("ev_charger", sessions=(create_session(40, 180, 60),))
    assert plan_charge_kwh(site) == pytest.approx(60, abs=0.01)


def test_extended_session_counts_a_measurement_that_arrived_after_its_window():
    site = Site(spec.EvCharger(100, (create_session(0, 40, 50),)))
    site.set_minute(31)
    site.measure("ev_charger", 4, delivered_kwh=10)
    site.measure("ev_charger", sessions=(create_session(0, 180, 50),))
    assert plan_charge_kwh(site) == pytest.approx(35, abs=0.01)


def test_corrected_arrival_counts_the_energy_since_the_measurement_once():
    site = Site(spec.EvCharger(100, (create_session(0, 60, 100),)))
    site.set_minute(16)
    site.measure("ev_charger", delivered_kwh=10)
    site.set_minute(28)
    expected = site.controller.planner.project_states(START + 2)
    site.measure("ev_charger", sessions=(create_session(1, 60, 100),))
    assert site.controller.planner.project_states(START + 2) == pytest.approx(expected, abs=0.01)


@pytest.mark.parametrize("is_edited", [False, True])
def test_later_of_an_edit_and_a_report_sets_the_sessions(is_edited):
    charger = spec.EvCharger(100, (create_session(30, 180, 10),))
    site = Site(charger)
    site.measure("ev_charger", sessions=(create_session(30, 180, 20),))
    sessions = (create_session(30, 180, 60),) if is_edited else charger.sessions
    site._devices = (spec.EvCharger(90, sessions),)
    site.restart()
    assert plan_charge_kwh(site) == pytest.approx(60 if is_edited else 20, abs=0.01)


@pytest.mark.parametrize("minute", [59, 60, 600])
def test_spike_is_refused_however_old_the_previous_measurement_is(minute):
    site = Site(FREEZER)
    site.measure("thermal_zone", temperature_c=-22)
    site.set_minute(minute)
    with pytest.raises(InputError, match="jumped from -22 to 85"):
        site.measure("thermal_zone", temperature_c=85)


def test_large_change_that_the_model_expects_is_no_spike():
    site = Site(msgspec.structs.replace(FREEZER, capacitance_kwh_per_k=20))
    site.measure("thermal_zone", temperature_c=-22, in_service=False)
    site.set_minute(600)
    site.measure("thermal_zone", temperature_c=9)
    assert site.controller.record.devices["thermal_zone"].measured_state[0] == 9


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(
    ("device", "expected_kw"),
    [(LOAD, 500), (spec.Generator("electricity", 300, 0.01), 0), (spec.Generator("heat", 300, 0.01), 300)],
)
def test_local_control_repeats_only_a_supply_of_heat(device, expected_kw, is_restarted):
    site = Site(device)
    plan = answer_prices(site.controller.planner.create_problem(START), 5.0, 5.0)
    site.controller.adopt_commitment(Commitment(2, 2, START, START, encode_power_vector(plan.power_w)), plan)
    site.set_minute(600)
    if is_restarted:
        site.restart()
    site.set_minute(15 * (HORIZON + 2))
    current = site.compute_set_points().devices[device.type_name][0]
    assert current.source == "local"
    assert sum(current.controls_kw.values()) == pytest.approx(expected_kw, abs=0.01)


@pytest.mark.parametrize(("day_count", "expected_kw"), [(2, 1900), (40, 0), (365, 0)])
def test_peak_lasts_for_its_month_across_a_long_downtime(day_count, expected_kw):
    site = Site(spec.Grid(2000, 0, 0.2, 0.0, peak_charge_per_kw=10.0, base_peak_kw=300))
    site.measure("grid", peak_kw=1900)
    site.time_ms += day_count * HORIZON * INTERVAL_MS
    site.restart()
    assert site.controller.planner.project_states(site.controller.interval) == [expected_kw]


@pytest.mark.parametrize("is_restarted", [False, True])
def test_supplier_of_heat_sheds_no_electric_load_under_local_control(is_restarted):
    site = Site(LOAD, spec.Generator("heat", 300, 0.01))
    plan = answer_prices(site.controller.planner.create_problem(START), 5.0, 5.0)
    site.controller.adopt_commitment(Commitment(2, 2, START, START, encode_power_vector(plan.power_w)), plan)
    assert site.list_set_points(LOAD.type_name)[0] == pytest.approx(0, abs=0.01)
    site.set_minute(15 * (HORIZON + 2))
    if is_restarted:
        site.restart()
    controls_kw = [
        list(items[0].controls_kw.values()) for items in site.compute_set_points().devices.values()
    ]
    assert np.ravel(controls_kw) == pytest.approx([500, 300], abs=0.01)


def test_removal_of_a_past_session_keeps_the_reported_ones():
    site = Site(spec.EvCharger(100, (create_session(-600, -30, 10),)))
    site.measure("ev_charger", sessions=(create_session(30, 180, 20),))
    site._devices = (spec.EvCharger(100, ()),)
    site.restart()
    assert plan_charge_kwh(site) == pytest.approx(20, abs=0.01)


@pytest.mark.parametrize(("departure_minute", "expected_kwh"), [(180, 0), (2 * 1440, 40)])
def test_long_downtime_keeps_the_energy_only_of_a_vehicle_that_has_stayed(departure_minute, expected_kwh):
    sessions = [create_session(0, departure_minute, 60), create_session(departure_minute, 3 * 1440, 60)]
    site = Site(spec.EvCharger(100, tuple(sessions)))
    site.set_minute(25)
    site.measure("ev_charger", delivered_kwh=40, in_service=False)
    site.time_ms += (HORIZON + 20) * INTERVAL_MS
    site.restart()
    assert site.controller.planner.project_states(site.controller.interval) == [expected_kwh]


@pytest.mark.parametrize(("return_minute", "expected_kwh"), [(None, 0), (28, 4), (33, 4), (38, 1)])
def test_late_trip_report_takes_no_energy_of_the_previous_vehicle(return_minute, expected_kwh):
    site = Site(spec.EvCharger(60, (create_session(0, 120, 100),)))
    until = datetime.datetime.fromtimestamp(site.time_ms / 1000 + 6000, UTC)
    site.controller.apply_override("test", Override("ev_charger", {"power_kw": 60}, until), site.time_ms)
    site.set_minute(35)
    site.measure("ev_charger", sessions=(create_session(35, 180, 60),))
    site.set_minute(39)
    site.measure("ev_charger", age_minutes=14, in_service=False)
    if return_minute:
        site.measure("ev_charger", age_minutes=39 - return_minute, in_service=True)
    assert site.controller.planner.project_states(START + 2) == pytest.approx([expected_kwh], abs=0.01)
