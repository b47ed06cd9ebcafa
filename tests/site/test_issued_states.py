"""Modelled states and bids follow the set-points that a device has had, never a plan that it did not get."""

import datetime
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.units import HORIZON, INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.records import Commitment, SiteRecord
from gridquorum.site.live.ledger_reads import fetch_latest_bid
from gridquorum.site.problem import Remainder
from tests.known_bugs import mark_known_bug
from tests.network.support import run_in_loop
from tests.site.builders import answer_prices, create_steps
from tests.site.plant_sites import create_step
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import BATTERY, FREEZER, GENERATOR, Site
from tests.site.test_control_faults import LOAD, list_levels_kwh, set_override
from tests.site.test_plant_set_points import BATCH, ENGINE, HIGH_PRICE, LOW_PRICE, start_site

EARLY_RUN_PRICES = create_step(np.arange(HORIZON) / 100)


def create_correction(site):
    planner, fraction = site.controller.planner, 1 - site.time_ms % INTERVAL_MS / INTERVAL_MS
    return planner.create_problem(START, remainder=Remainder(fraction, planner.compute_draw_w(START)[:, 0]))


@pytest.mark.parametrize("delay_minutes", [0, 0.2, 10])
def test_late_correction_applies_only_from_its_adoption(delay_minutes):
    site = Site(BATTERY, prices=0.1)
    site.set_minute(1)
    plan = answer_prices(create_correction(site), 0.1 + create_steps((0.5, 1), (-0.09, 8)))
    site.set_minute(1 + delay_minutes)
    site.controller.adopt_commitment(
        Commitment(START + 1, START + 1, START, START, encode_power_vector(plan.power_w)), plan
    )
    levels_kwh = list_levels_kwh(site, 200)
    assert site.controller.planner.project_states(START + 1) == pytest.approx([levels_kwh[1]], abs=0.01)
    assert max(levels_kwh) <= 400.02


@pytest.mark.parametrize("override_minutes", [5, 12, 14])
def test_bid_starts_from_the_state_that_an_override_leads_to(override_minutes):
    site = Site(replace(BATTERY, initial_kwh=60), prices=0.1)
    set_override(site, "storage", {"discharge_kw": 200}, override_minutes)
    site.set_minute(13)
    site.publish(START + 1, 0.1 + create_steps((0.5, 1)))
    set_points = site.compute_set_points()
    controls_kw = next(
        item.controls_kw
        for item in set_points.devices["storage"]
        if item.start == set_points.schedule[1].start
    )
    power_kw = controls_kw["charge_kw"] - controls_kw["discharge_kw"]
    assert power_kw == pytest.approx(set_points.schedule[1].electricity_kw, abs=0.01)


def test_bid_ramps_from_the_output_of_an_override():
    site = Site(GENERATOR, prices=1.0)
    set_override(site, "generator", {"power_kw": 20}, 15)
    site.set_minute(5)
    plan = answer_prices(site.controller.planner.create_problem(START + 1), 1.0)
    assert plan.power_w[0, 0] == pytest.approx(-70_000, abs=10)


@pytest.mark.parametrize("override_minutes", [6, 14, 15, 20])
def test_correction_offers_nothing_of_an_overridden_device(override_minutes):
    site = Site(LOAD, prices=0.1)
    set_override(site, "curtailable_load", {"power_kw": 500}, override_minutes)
    site.set_minute(5)
    assert answer_prices(create_correction(site), 5.0).power_w[0, 0] == pytest.approx(500_000, abs=10)


@pytest.mark.parametrize("duration_minutes", [30, 75, 120])
@pytest.mark.parametrize(("minutes", "down_minutes"), [(61, 0), (80, 0), (50, 12)])
def test_complete_run_satisfies_its_window_after_an_edit(duration_minutes, minutes, down_minutes):
    batch = replace(BATCH, window_end=BATCH.window_end.replace(hour=6))
    site = start_site(batch, step=EARLY_RUN_PRICES)
    site.wait(minutes - 5)
    site.specification = replace(
        site.specification, devices=(replace(batch, duration_minutes=duration_minutes),)
    )
    site.restart(down_minutes)
    site.adopt_plan(site.bid(LOW_PRICE))
    assert not any(site.list_set_points()[:24])


def poll_power(site, power_kw):
    return site.controller.check_written_run("0", power_kw, site.time_ms, 10_000)


def write_set_point(site, revert_minutes=1):
    site.controller.record_write("0", site.list_set_points()[0], site.time_ms, revert_minutes * 60_000)


@pytest.mark.parametrize(
    ("down_minutes", "power_kw", "expected_kw"),
    [(0.5, 0, [100] * 4), (2, 100, [100] * 4), (2, None, [100] * 4), (2, 0, [0, 0, 0, 100])],
)
def test_unit_that_has_stopped_at_its_revert_timeout_keeps_its_down_time(down_minutes, power_kw, expected_kw):
    site = start_site(ENGINE, step=HIGH_PRICE)
    write_set_point(site)
    site.restart(down_minutes)
    poll_power(site, power_kw)
    assert site.list_set_points()[:4] == expected_kw


def test_unit_whose_start_fell_into_a_downtime_runs_its_whole_minimum_time():
    site = start_site(ENGINE)
    site.adopt_plan(site.bid(create_step(create_steps((1, 4)))))
    write_set_point(site)
    site.restart(down_minutes=70)
    assert poll_power(site, 0) and not poll_power(site, 0)
    assert [power_kw > 0 for power_kw in site.list_set_points()[:6]] == [True] * 5 + [False]


@pytest.mark.parametrize(
    ("up_minutes", "down_minutes", "is_run_lost"),
    [
        (1, 14.1, False),
        (1, 30, True),
        (1, 80, True),
        (20, 10, True),
        (20, 60, True),
        (74.5, 9, False),
        (80, 9, False),
    ],
)
def test_batch_that_a_downtime_has_cut_or_skipped_gets_a_whole_run(up_minutes, down_minutes, is_run_lost):
    site = start_site(BATCH)
    site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    site.wait(up_minutes)
    write_set_point(site)
    site.restart(down_minutes)
    assert poll_power(site, 0) == is_run_lost == site.controller.record.needs_solve
    if is_run_lost:
        site.adopt_plan(site.bid(EARLY_RUN_PRICES))
        assert site.list_set_points()[:6] == [0, 50, 50, 50, 50, 0]


@pytest.mark.parametrize("is_row_missed", [False, True])
@pytest.mark.parametrize(("minutes", "remaining_count"), [(20, 4), (50, 2), (80, 0)])
def test_batch_keeps_its_run_after_an_older_record_is_restored(minutes, remaining_count, is_row_missed):
    site = start_site(BATCH)
    site.adopt_plan(site.bid(create_step(-np.arange(HORIZON) / 100), is_correction=True))
    data = msgspec.json.encode(site.controller.update_record())
    site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    site.wait(minutes)
    site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    *_, current, latest = (replace(item, is_bid=True) for item in site.controller.record.commitments)
    site.start_controller(msgspec.json.decode(data, type=SiteRecord))
    if is_row_missed:
        site.controller.adopt_commitment(latest)
        set_points = site.controller.compute_set_points(site.time_ms)
        assert "0" not in site.controller.withhold_unknown_plant(set_points).present_kw
        site.controller.insert_commitments([current], latest.height)
    else:
        site.controller.adopt_commitment(current)
    set_points = site.controller.compute_set_points(site.time_ms)
    assert site.controller.withhold_unknown_plant(set_points) == set_points
    assert site.list_set_points()[:12] == [50] * remaining_count + [0] * (12 - remaining_count)


def report_power(site, power_kw):
    time = datetime.datetime.fromtimestamp(site.time_ms / 1000, datetime.UTC)
    measurement = site.controller.infer_start(Measurement("0", time, power_kw=power_kw), site.time_ms)
    if measurement.is_on is not None:
        site.report(is_on=measurement.is_on)


@pytest.mark.parametrize("has_stopped", [False, True])
@pytest.mark.parametrize("minutes", [11, 40, 200])
def test_batch_that_overruns_gets_no_new_run_unless_it_has_stopped(minutes, has_stopped):
    site = start_site(BATCH, step=EARLY_RUN_PRICES)
    site.wait(56)
    report_power(site, 0 if has_stopped else 50)
    site.wait(minutes)
    report_power(site, 50)
    assert site.list_set_points()[0] == 50 * has_stopped


@mark_known_bug("journal/bugs/bug-downtime-breaks-runs.md")
def test_controlled_load_that_a_downtime_has_stopped_gets_its_energy_later():
    site = start_site(spec.ShiftableLoad("electricity", 100, 100, datetime.time(0), datetime.time(6)))
    site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    write_set_point(site)
    site.restart(down_minutes=85)
    poll_power(site, 0)
    site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    assert sum(site.list_set_points()[:18]) / 4 == pytest.approx(100, abs=1)


@mark_known_bug("journal/bugs/bug-local-plan-lags-override.md")
def test_local_set_points_after_an_override_make_up_for_it_at_once():
    site = start_site(spec.ShiftableLoad("electricity", 50, 360, datetime.time(0), datetime.time(0, 30)))
    assert site.list_set_points()[:2] == pytest.approx([100, 100], abs=1)
    set_override(site, "0", {"power_kw": 0}, minutes=15)
    assert site.list_set_points()[:2] == pytest.approx([0, 200], abs=1)


def test_zone_whose_thermostat_is_off_at_the_first_poll_is_not_assumed_to_have_left_its_band():
    site = start_site(replace(FREEZER, capacitance_kwh_per_k=200), step=HIGH_PRICE)
    write_set_point(site)
    site.restart(down_minutes=600)
    poll_power(site, 0)
    assert site.controller.project_present_state(0, site.time_ms) <= FREEZER.max_c + 0.1


def test_polled_power_that_the_plan_explains_does_not_finish_a_load():
    site = start_site(spec.ShiftableLoad("electricity", 100, 100, datetime.time(0), datetime.time(6)))
    site.adopt_plan(site.bid(create_step(-np.arange(HORIZON) / 100), is_correction=True))
    write_set_point(site)
    site.restart(down_minutes=301)
    poll_power(site, 100)
    assert site.list_set_points()[0] == pytest.approx(100)


@pytest.mark.parametrize("is_older_copy", [False, True])
@run_in_loop
async def test_batch_keeps_its_run_if_the_site_has_been_held_since_its_record(is_older_copy):
    site = start_site(BATCH)
    site.adopt_plan(site.bid(create_step(-np.arange(HORIZON) / 100), is_correction=True))
    data = msgspec.json.encode(site.controller.update_record())
    plan = site.adopt_plan(site.bid(EARLY_RUN_PRICES))
    if not is_older_copy:
        data = msgspec.json.encode(site.controller.update_record())
    site.wait(50)
    power_w = encode_power_vector(np.roll(plan.power_w, -2, axis=1))

    async def read_own_row(height):
        schedule = SimpleNamespace(
            height=height, solve=height, binding_interval=None, corrected_interval=None
        )
        row = SimpleNamespace(first_interval=START + height - 1, power_w=power_w, is_held=height > 2)
        proof = SimpleNamespace(header=SimpleNamespace(outcome=SimpleNamespace(schedule=schedule)))
        return SimpleNamespace(proof=proof, value=(None, row))

    site.start_controller(msgspec.json.decode(data, type=SiteRecord))
    site.controller.adopt_commitment(Commitment(4, 4, START + 3, START + 3, power_w))
    reader = SimpleNamespace(read_own_row=read_own_row)
    await fetch_latest_bid(reader, site.controller, site.controller.unchecked_height)
    assert site.controller.record.needs_solve == is_older_copy
    assert site.list_set_points()[:12] == [50] * 2 + [0] * 10


@pytest.mark.parametrize(
    "adoption_minute",
    [14, pytest.param(16, marks=mark_known_bug("journal/bugs/bug-late-row-out-of-reach.md"))],
)
def test_set_points_reach_the_later_intervals_of_a_late_row(adoption_minute):
    site = Site(replace(BATTERY, initial_kwh=0), prices=0.1)
    site.set_minute(13)
    prices = create_steps((0.01, 1), (0.3, 94), (0.9, 1))
    site.publish(START + 1, prices, before_adoption=lambda: site.set_minute(adoption_minute))
    site.set_minute(30)
    row_kw = [item.electricity_kw for item in site.compute_set_points().schedule]
    charges_kw, discharges_kw = (
        site.list_set_points("storage", key) for key in ("charge_kw", "discharge_kw")
    )
    assert np.subtract(charges_kw, discharges_kw)[: len(row_kw)] == pytest.approx(row_kw, abs=0.05)
