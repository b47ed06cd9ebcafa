"""No set-point breaks a minimum load, a minimum time or a batch's run, whatever happens to the site."""

import datetime

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.simulation.physics.equipment import SimulatedDevice
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import Override
from gridquorum.site.control.records import SiteRecord
from tests.known_bugs import mark_known_bug
from tests.site.builders import create_planner, create_steps, create_vector
from tests.site.plant_sites import PlantSite, RandomPlantSite, create_step

ENGINE = spec.Generator("electricity", 100, 0.1, min_on_kw=40, min_up_minutes=60, min_down_minutes=30)
BATCH = spec.BatchLoad("electricity", 50, 60, datetime.time(0), datetime.time(3))
HIGH_PRICE, LOW_PRICE = create_step(1.0), create_step(-1.0)


def start_site(*devices, step=None, **columns):
    """With `step`, the site has followed its answer to that for 5 minutes."""
    planner = create_planner(*devices, **columns)
    site = PlantSite(planner.specification, planner.forecast)
    if step is not None:
        site.adopt_plan(site.bid(step, is_correction=True))
        site.wait(5)
    return site


def override_power(site, power_kw, minutes):
    until = datetime.datetime.fromtimestamp(site.time_ms / 1000 + 60 * minutes, datetime.UTC)
    site.controller.apply_override("test", Override("0", {"power_kw": power_kw}, until), site.time_ms)


@pytest.mark.parametrize("seed", range(24))
def test_plant_can_follow_every_set_point_through_random_events(seed):
    site = RandomPlantSite(seed)
    site.simulate_events(20)
    assert not site.broken_set_points


def test_standby_engine_starts_in_a_correction_and_runs_its_minimum_time_across_a_restart():
    site = start_site(ENGINE, step=LOW_PRICE)
    plan = site.adopt_plan(site.bid(create_step(create_steps((9.0, 1))), is_correction=True))
    assert plan.power_w[0, 0] == pytest.approx(-100_000 * 2 / 3, abs=5)
    assert site.list_set_points()[:6] == [100, 40, 40, 40, 40, 0]
    site.wait(1)
    site.restart()
    site.adopt_plan(site.bid(LOW_PRICE, is_correction=True))
    assert site.list_set_points()[:6] == [40, 40, 40, 40, 40, 0]


def test_held_row_below_the_minimum_load_is_rounded():
    site = start_site(ENGINE, step=LOW_PRICE)
    site.adopt_row(site.interval + 1, create_vector(-1000 * create_steps((30, 3), (15, 8))))
    assert site.list_set_points()[:7] == [0, 40, 40, 40, 40, 0, 0]


def test_silent_site_follows_its_fallback_exactly():
    site = start_site(ENGINE, replace(ENGINE, cost_per_kwh=0.2, min_on_kw=70), BATCH, step=HIGH_PRICE)
    power_w = site.planner.compute_fallback(site.interval + 1)
    site.adopt_row(site.interval + 1, power_w)
    assert site.planner.compute_draw_w(site.interval + 1) == pytest.approx(power_w, abs=3)


def test_unit_waits_for_its_down_time_after_an_outage_of_no_length():
    site = start_site(ENGINE, step=HIGH_PRICE)
    site.report(in_service=False)
    site.report(in_service=True)
    assert site.list_set_points()[:5] == [0, 0, 0, 100, 100]


def test_aborted_batch_gets_a_whole_new_run_and_a_complete_one_gets_no_other():
    site = start_site(BATCH, step=create_step(np.arange(HORIZON) / 100))
    site.wait(30)
    site.report(in_service=False)
    site.wait(15)
    site.report(in_service=True)
    site.adopt_plan(site.bid(create_step(np.arange(HORIZON) / 100)))
    assert site.list_set_points()[:7] == [0, 50, 50, 50, 50, 0, 0]
    site.restart(down_minutes=70)
    site.adopt_plan(site.bid(LOW_PRICE))
    assert not any(site.list_set_points()[:12]) and not site.broken_set_points


def test_local_control_runs_a_batch_once_a_day_and_a_boiler_for_a_load_below_its_minimum():
    boiler = replace(ENGINE, market="heat")
    store, load = spec.Storage("heat", 200, 100, 100), spec.FixedLoad("heat", 1.0, 15)
    site, batch_kw = start_site(BATCH, boiler, store, load), []
    for _ in range(16):
        batch_kw.append(site.list_set_points()[0])
        assert site.planner.compute_draw_w(site.interval)[1, 0] <= 2
        site.wait(15)
    assert sum(batch_kw) == 200 and not site.broken_set_points


def test_report_of_a_stop_begins_the_down_time_unless_the_unit_may_still_be_starting():
    site = start_site(ENGINE, step=HIGH_PRICE)
    site.report(is_on=False)
    assert site.list_set_points()[0] == 100 and not site.controller.record.needs_solve
    site.wait(1)
    site.report(is_on=True)
    site.wait(1)
    site.report(is_on=False)
    site.restart()
    assert site.list_set_points()[:4] == [0, 0, 0, 100] and site.controller.record.needs_solve


def test_report_of_a_running_unit_or_batch_lets_its_run_finish():
    for device, expected_kw in ((ENGINE, 40), (BATCH, 50)):
        site = start_site(device, step=create_step(-np.arange(HORIZON) / 100))
        site.report(is_on=True)
        assert site.list_set_points()[:12] == [expected_kw] * 5 + [0] * 7


def test_device_that_does_not_switch_refuses_a_report_of_it():
    site = start_site(ENGINE, spec.HeatPump(10, 3))
    with pytest.raises(InputError, match="a heat_pump without `min_on_kw` has no `is_on`"):
        site.report("1", is_on=True)


def test_override_may_stop_a_unit_early_but_not_run_it_below_its_minimum_load():
    site = start_site(ENGINE, step=HIGH_PRICE)
    with pytest.raises(InputError, match="30 kW is below the 40 kW that the device takes"):
        override_power(site, 30, 5)
    override_power(site, 0, 5)
    assert site.list_set_points()[:5] == [0, 0, 0, 0, 100]
    site.wait(12)
    assert site.list_set_points()[:3] == [0, 0, 100]


def test_edit_that_adds_or_removes_min_on_kw_keeps_the_output():
    plain = spec.Generator("electricity", 100, 0.1, ramp_kw=20)
    site = start_site(plain, step=HIGH_PRICE)
    site.wait(10)
    for device in (replace(plain, min_on_kw=30), plain):
        site.specification = replace(site.specification, devices=(device,))
        site.restart()
        site.adopt_row(site.interval, create_vector())
        assert site.list_set_points()[:2] == [80, 60]


def test_state_survives_a_downtime_of_several_days():
    site = start_site(ENGINE, BATCH, step=HIGH_PRICE)
    site.time_ms += 3 * HORIZON * INTERVAL_MS
    site.restart()
    site.adopt_plan(site.bid(LOW_PRICE))
    assert not any(site.list_set_points()[1:]) and 50 in site.list_set_points("1")[:12]


@pytest.mark.parametrize(("step", "override_kw", "planned_kw"), [(HIGH_PRICE, 0, 100), (LOW_PRICE, 70, 0)])
def test_minimum_time_passes_during_an_override(step, override_kw, planned_kw):
    site = start_site(replace(ENGINE, initial_on=True), step=step)
    override_power(site, override_kw, 100)
    for _ in range(20):
        site.wait(5)
    assert site.list_set_points()[0] == planned_kw


def test_report_of_a_running_unit_is_ignored_while_it_is_out_of_service():
    site = start_site(ENGINE, step=HIGH_PRICE)
    site.report(in_service=False)
    site.wait(60)
    site.controller.freeze_inputs()
    site.report(is_on=True)
    assert not site.controller.record.needs_solve


def test_late_row_does_not_stop_a_unit_that_the_earlier_one_has_started():
    site = start_site(ENGINE, step=create_step(create_steps((0, 1), (1, 95))))
    plan = site.bid(LOW_PRICE)
    site.wait(11)
    site.adopt_plan(plan)
    assert site.list_set_points()[:5] == [40, 40, 40, 40, 0]


def test_local_control_after_an_exit_does_not_undo_a_start():
    site = start_site(ENGINE, step=HIGH_PRICE)
    site.controller.set_exit_interval(site.interval)
    assert site.list_set_points()[:2] == [40, 40]


def test_batch_runs_in_a_window_that_the_last_schedule_covers_only_in_part():
    batch = replace(BATCH, window_start=datetime.time(22), window_end=datetime.time(0, 30))
    site = start_site(batch, step=HIGH_PRICE)
    site.wait(21 * 60)
    power_kw = []
    for _ in range(16):
        power_kw.append(site.list_set_points()[0])
        site.wait(15)
    assert power_kw == [0] * 10 + [50] * 4 + [0] * 2 and not site.broken_set_points


def lose_state(site):
    """Replace the agent by one with an empty record, which then reads the row in force."""
    row = site.controller.record.commitments[-1]
    site.start_controller(SiteRecord())
    withheld = site.controller.withhold_unknown_plant(site.controller.compute_set_points(site.time_ms))
    assert not any(withheld.devices[name] or name in withheld.present_kw for name in site.plants)
    site.controller.adopt_commitment(row)
    set_points = site.controller.compute_set_points(site.time_ms)
    assert site.controller.withhold_unknown_plant(set_points) == set_points


@pytest.mark.parametrize("minutes", [20, 35, 50, 80, 95])
@pytest.mark.parametrize("initial_on", [False, True])
def test_agent_that_has_lost_its_state_deduces_the_plant_states_from_its_row(minutes, initial_on):
    # A smaller batch could be hidden in the row by another output of the engine.
    site = start_site(replace(ENGINE, initial_on=initial_on), replace(BATCH, power_kw=150))
    prices = create_steps((-1, 1), (0.9, 1), (0.4, 4), (0.05, 2), (1, 88))
    site.adopt_plan(site.bid(create_step(prices), is_correction=True))
    site.wait(minutes)
    expected = [site.list_set_points(name)[:12] for name in "01"]
    lose_state(site)
    assert [site.list_set_points(name)[:12] for name in "01"] == expected
    # These prices switch the engine as early as its deduced state allows.
    site.adopt_plan(site.bid(LOW_PRICE if expected[0][0] else HIGH_PRICE, is_correction=True))
    site.wait(180)
    assert not site.broken_set_points


@pytest.mark.parametrize(("minutes", "remaining_count"), [(20, 3), (50, 1), (65, 0), (100, 0)])
def test_batch_gets_no_second_run_after_its_agent_has_lost_its_state(minutes, remaining_count):
    site = start_site(BATCH, spec.FixedLoad("electricity", 1.0, 7))
    site.adopt_plan(site.bid(create_step(np.arange(HORIZON) / 100), is_correction=True))
    site.wait(minutes)
    lose_state(site)
    site.adopt_plan(site.bid(LOW_PRICE))
    assert site.list_set_points()[:12] == [50] * remaining_count + [0] * (12 - remaining_count)


@mark_known_bug("a row shows only the site's sum")
def test_batch_that_another_load_could_replace_keeps_its_run_after_a_lost_state():
    site = start_site(BATCH, spec.CurtailableLoad("electricity", 1.0, 100, 0.0, 0.2))
    site.adopt_plan(site.bid(create_step(np.arange(HORIZON) / 100), is_correction=True))
    site.wait(35)
    lose_state(site)
    site.wait(200)
    assert not site.broken_set_points


def test_first_start_within_an_interval_begins_no_run_that_its_window_cuts_short():
    site = start_site(replace(BATCH, window_end=datetime.time(1)))
    site.time_ms += 10 * 60_000
    site.start_controller(SiteRecord())
    assert not any(site.list_set_points())


@pytest.mark.parametrize("is_reported", [False, True])
def test_step_back_of_the_clock_undoes_no_start(is_reported):
    site = start_site(ENGINE)
    site.adopt_plan(site.bid(create_step(create_steps((1, 1)))))
    site.wait(16)
    if is_reported:
        site.report(is_on=True)
    site.time_ms -= 2 * 60_000
    site.controller.set_time(site.time_ms)
    assert site.list_set_points()[:6] == [40, 100, 40, 40, 40, 0]


def test_simulated_batch_begins_no_second_run_within_its_timer_tolerance():
    planner = create_planner(BATCH)
    start = planner.first_interval
    device = SimulatedDevice(BATCH, planner.forecast, start * INTERVAL_MS)
    device.set_controls({start + index: {"power_kw": 50} for index in range(4)})
    for minutes in (59.5, 59.9, 70):
        device.advance(start * INTERVAL_MS + round(minutes * 60_000))
    assert not device.plant.broken_set_points and not device.plant.state.is_on
