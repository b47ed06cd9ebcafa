"""Costs with and without the district, in cases that can be computed by hand."""

from types import SimpleNamespace

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.config.times import format_offset_time
from gridquorum.protocol.encoding import encode_vector32, encode_vector64
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, PRICE_SCALE
from gridquorum.site import specification as spec
from gridquorum.site.control.records import write_site_record
from gridquorum.site.inputs.profile_format import ProfileFormat
from gridquorum.site.live import savings_log
from gridquorum.site.live.savings_log import list_savings, prepare_day_write
from gridquorum.site.savings import DayPlan, compare_costs, create_day_plan
from gridquorum.site.specification import Tariff
from tests.client.fake_ledger import create_genesis
from tests.site.builders import answer_prices, create_planner, create_steps, create_vector
from tests.site.random_sites import START_INTERVAL, UTC
from tests.site.test_control import Site
from tests.site.test_member_devices import create_session

LOAD = spec.FixedLoad("electricity", 1.0, 100)
TARIFF = Tariff(0.3, 0.05)


def compare(*devices, electricity=0.2, heat=0.0, tariff=TARIFF, **columns):
    planner = create_planner(*devices, **columns)
    row_w = answer_prices(planner.create_problem(START_INTERVAL), electricity, heat).power_w
    prices = create_vector(np.rint(electricity * PRICE_SCALE), np.rint(heat * PRICE_SCALE))
    states, outage_lengths = planner.project_states(START_INTERVAL), [0] * len(devices)
    day = DayPlan(
        START_INTERVAL,
        encode_vector32(row_w),
        encode_vector64(prices),
        START_INTERVAL,
        states,
        outage_lengths,
    )
    return compare_costs(
        create_genesis([1] * 4).parameters, planner.specification, planner.forecast, tariff, day
    )


@pytest.mark.parametrize(
    ("devices", "expected_per_hour"),
    [
        ([LOAD], (20, 30)),
        ([LOAD, spec.Pv(1.0, 300)], (-40, -10)),
        # It runs only for its own load, and only when that would cost 0.3.
        ([LOAD, spec.Generator("electricity", 300, 0.25)], (20, 25)),
        # It is served at 0.2, and half of it is shed at 0.3.
        ([spec.CurtailableLoad("electricity", 1.0, 100, 0.5, 0.25)], (20, 27.5)),
        ([LOAD, spec.FixedLoad("heat", 1.0, 50)], (25, 35)),
    ],
)
def test_site_alone_trades_at_the_tariff_and_plans_for_it(devices, expected_per_hour):
    costs = compare(*devices, heat=0.1)
    assert (costs.cost / 24, costs.standalone_cost / 24) == pytest.approx(expected_per_hour, abs=0.01)


def test_site_with_its_own_tariff_pays_that_and_the_congestion_price():
    planner = create_planner(LOAD, spec.Generator("electricity", 40, 0.35))
    planner.specification = replace(planner.specification, tariff=TARIFF)
    row_w = answer_prices(planner.create_problem(START_INTERVAL), 0.1).power_w
    prices = encode_vector64(create_vector(round(0.1 * PRICE_SCALE), 0))
    states = planner.project_states(START_INTERVAL)
    day = DayPlan(START_INTERVAL, encode_vector32(row_w), prices, START_INTERVAL, states, [0, 0])
    costs = compare_costs(
        create_genesis([1] * 4).parameters, planner.specification, planner.forecast, TARIFF, day
    )
    assert (costs.cost / 24, costs.standalone_cost / 24) == pytest.approx(
        (60 * 0.4 + 40 * 0.35, 30), abs=0.01
    )


def test_battery_alone_raises_the_peak_that_a_congested_price_prevents():
    prices = 0.3 - create_steps((0.2, 2))
    battery = spec.Storage("electricity", 100, 200, 0, cost_per_kwh=0.01)
    costs = compare(LOAD, battery, electricity=0.3, tariff=Tariff("utility", 0.0), utility=prices)
    assert (costs.draw_kw.max(), costs.standalone_draw_kw.max()) == pytest.approx((100, 300), abs=0.1)
    assert costs.congestion_prices[:3] == pytest.approx([0.2, 0.2, 0], abs=1e-6)


@pytest.mark.parametrize("is_held", [False, True])
def test_day_is_stored_with_the_states_that_its_row_was_bid_from(is_held):
    planner = create_planner(spec.Storage("electricity", 100, 400, 100))
    states = planner.project_states(START_INTERVAL)
    plan = answer_prices(planner.create_problem(START_INTERVAL), 0.2)
    planner.timelines[0].record_state(START_INTERVAL, states[0] / 2)
    planner.follow_row(START_INTERVAL, plan.power_w, None if is_held else plan)
    row = SimpleNamespace(first_interval=START_INTERVAL, power_w=b"", add_premiums=bytes, is_held=is_held)
    header = SimpleNamespace(outcome=SimpleNamespace(schedule=None, open_solve=None, prices=b""))
    day = create_day_plan(create_genesis([1] * 4), planner, SimpleNamespace(row=row, header=header), None)
    assert (day and day.states) == (None if is_held else list(states))


def store_day(site, interval, state_directory):
    """Offer the plan in force from `interval` on to the log, and return the site's setup."""
    planner = site.controller.planner
    power_w = encode_vector32(planner.compute_draw_w(interval))
    prices = encode_vector64(create_vector(round(0.2 * PRICE_SCALE)))
    row = SimpleNamespace(first_interval=interval, power_w=power_w, add_premiums=bytes, is_held=False)
    header = SimpleNamespace(outcome=SimpleNamespace(schedule=None, open_solve=None, prices=prices))
    setup = SimpleNamespace(
        genesis=create_genesis([1] * 4),
        state_directory=state_directory,
        specification=planner.specification,
        config=SimpleNamespace(optimizer=None, forecast=ProfileFormat()),
        timezone=UTC,
    )
    write_site_record(state_directory, site.controller.update_record())
    if write_day := prepare_day_write(setup, planner, SimpleNamespace(row=row, header=header)):
        write_day()
    return setup


@pytest.mark.parametrize("is_bid", [False, True])
def test_day_is_stored_with_the_reported_sessions(is_bid, tmp_path):
    site, sessions = Site(spec.EvCharger(100, ())), (create_session(30, 180, 60),)
    site.measure("ev_charger", sessions=sessions)
    site.publish(START_INTERVAL + 1)
    planner = site.controller.planner
    planner.bid_problem = planner.bid_problem if is_bid else None
    setup = store_day(site, START_INTERVAL + 1, tmp_path)
    [day] = list_savings(setup, Tariff(0.2, 0.0), None, 1)
    assert (day.cost, day.standalone_cost) == (12, 12)


@pytest.mark.parametrize(("is_earlier_release", "expected_offsets"), [(False, [90, 186]), (True, [96, 192])])
def test_listed_days_do_not_overlap(is_earlier_release, expected_offsets, tmp_path, monkeypatch):
    site, genesis = Site(LOAD), create_genesis([1] * 4)
    midnight = START_INTERVAL + (genesis.first_interval - START_INTERVAL) % HORIZON
    with monkeypatch.context() as patch:
        if is_earlier_release:
            patch.setattr(savings_log, "_is_overlapping", lambda *_: False, raising=False)
        for offset in (90, 96, 185, 186, 192):
            site.set_minute(15 * (midnight + offset - START_INTERVAL))
            site.publish(midnight + offset)
            setup = store_day(site, midnight + offset, tmp_path)
    starts = [day.start for day in list_savings(setup, TARIFF, None, 7)]
    assert starts == [
        format_offset_time((midnight + offset) * INTERVAL_MS, UTC) for offset in expected_offsets
    ]
