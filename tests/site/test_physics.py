"""Integrates plans and issued set-points with the manual's formulas, and checks the devices' limits."""

import contextlib
import datetime
import itertools

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.protocol.encoding import encode_power_vector
from gridquorum.protocol.errors import InputError
from gridquorum.site import specification as spec
from gridquorum.site.control.records import Commitment
from gridquorum.site.problem import Remainder
from tests.site.builders import answer_prices, create_planner
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import GENERATOR, Site
from tests.site.test_control_faults import set_override
from tests.site.test_member_devices import create_session

BATTERY = spec.Storage("electricity", 100, 200, 50, efficiency=0.95, min_kwh=10)
FREEZER = spec.ThermalZone("electricity", 300, -2.0, 100, 2, 10, -22, -25, -20, 5, -26, -18)
PUMP = spec.ShiftableLoad("electricity", 120, 200, datetime.time(0), datetime.time(2))
CHARGER = spec.EvCharger(100, (create_session(0, 120, 80),))
DEVICES = {device.type_name: device for device in (BATTERY, FREEZER, PUMP, CHARGER)}
STATE_KEYS = {"storage": "stored_kwh", "thermal_zone": "temperature_c", "ev_charger": "delivered_kwh"}


def advance_state(device, state, controls_kw, hours):
    if isinstance(device, spec.Storage):
        inflow_kw = device.efficiency * controls_kw[0] - controls_kw[1] / device.efficiency
        return state + hours * (inflow_kw - device.loss_per_hour * state)
    if isinstance(device, spec.ThermalZone):
        inflow_kw = device.conductance_kw_per_k * (device.ambient_c - state) + device.gain * controls_kw[0]
        return state + hours * inflow_kw / device.capacitance_kwh_per_k
    return state + hours * controls_kw[0]


def list_states(device, state, controls_kw):
    states = [state]
    for column_kw in controls_kw.T:
        states.append(advance_state(device, states[-1], column_kw, 0.25))
    return np.array(states)


@pytest.mark.parametrize("min_kwh", [0, 10])
def test_store_supplies_only_its_energy_if_the_load_exceeds_the_connection(min_kwh):
    store = spec.Storage("electricity", 100, 100, 50, min_kwh=min_kwh)
    planner = create_planner(
        spec.FixedLoad("electricity", 1.0, 280), store, limits=spec.ConnectionLimits(200)
    )
    plan = answer_prices(planner.create_problem(START), 0.1)
    assert list_states(store, 50, plan.get_controls()[1]).min() == pytest.approx(min_kwh, abs=0.01)
    assert any("electricity connection limit cannot be met" in item for item in plan.problem.warnings)


def test_store_that_is_out_of_service_gains_no_energy_in_the_plan():
    store = spec.Storage("electricity", 100, 100, 50, min_kwh=40)
    planner = create_planner(store)
    planner.record_state(0, START, 0.0)
    planner.timelines[0].set_service(START, False, START + 4)
    controls_kw = answer_prices(planner.create_problem(START), 0.1).get_controls()[0]
    levels_kwh = list_states(store, 0.0, controls_kw)
    assert levels_kwh[[4, 5, 6, -1]] == pytest.approx([0, 25, max(levels_kwh[6], 40), 50], abs=0.01)


@pytest.mark.parametrize("load", [FREEZER, PUMP, CHARGER])
def test_plan_sinks_a_surplus_only_as_far_as_the_load_can_take_it(load):
    generator = spec.Generator("electricity", 100, 0.1, min_kw=100)
    planner = create_planner(generator, load, limits=spec.ConnectionLimits(0, 10))
    plan = answer_prices(planner.create_problem(START), 0.1)
    if load is FREEZER:
        assert list_states(load, -22, plan.get_controls()[1]).min() == pytest.approx(-26, abs=0.01)
    else:
        assert plan.get_controls()[1].sum() / 4 == pytest.approx(120 if load is PUMP else 80, abs=0.01)
    assert any("electricity connection limit cannot be met" in item for item in plan.problem.warnings)


def test_zone_that_passes_its_hard_limit_in_an_outage_is_planned_back_at_full_power():
    planner = create_planner(FREEZER)
    planner.timelines[0].set_service(START, False, START + 48)
    plan = answer_prices(planner.create_problem(START), 1000)
    temperatures_c = list_states(FREEZER, -22, plan.get_controls()[0])
    assert temperatures_c[48] > -16 and temperatures_c[51:].max() <= -17.99


def correct_interval(site, minute, prices):
    controller = site.controller
    interval, height = controller.interval, controller.record.height + 1
    remainder = Remainder(1 - minute % 15 / 15, controller.planner.compute_draw_w(interval)[:, 0])
    plan = answer_prices(controller.planner.create_problem(interval, remainder=remainder), prices)
    rest_w = tuple(plan.problem.compute_rest_power_w(plan.power_w).tolist())
    commitment = Commitment(height, height, interval, interval, encode_power_vector(plan.power_w), rest_w)
    controller.adopt_commitment(commitment, plan)


@pytest.mark.parametrize("seed", range(24))
def test_devices_that_follow_their_set_points_keep_their_limits(seed):
    """The agent's model must match them, although most changes are followed by no measurement."""
    generator, names = np.random.default_rng(seed), list(DEVICES)
    site = Site(*DEVICES.values(), prices=generator.uniform(-0.2, 0.4, 96))
    states = dict(zip(names, (50.0, -22.0, 0.0, 0.0), strict=True))
    is_in_service = dict.fromkeys(names, True)
    history = []
    for minute in range(105):
        history.append(dict(states))
        name, action = names[generator.integers(len(names))], generator.integers(14)
        if action == 0:
            control = generator.choice(["charge_kw", "discharge_kw"]) if name == "storage" else "power_kw"
            controls_kw = {str(control): generator.uniform(0, DEVICES[name].max_kw)}
            set_override(site, name, controls_kw, int(generator.integers(1, 25)))
        elif action == 1:
            set_override(site, name, None)
        elif action == 2:
            is_in_service[name] = not is_in_service[name]
            site.measure(name, in_service=is_in_service[name])
        elif action in (3, 7) and name in STATE_KEYS:
            age = 0 if action == 3 else int(generator.integers(min(minute, 14) + 1))
            with contextlib.suppress(InputError):  # A later measurement can be in use.
                site.measure(name, age, **{STATE_KEYS[name]: history[minute - age][name]})
        elif action == 4:
            site.publish(site.controller.interval + 1, generator.uniform(-0.2, 0.4, 96))
        elif action == 5:
            correct_interval(site, minute, generator.uniform(-0.2, 0.4, 96))
        elif action == 6:
            site.restart()
        set_points = site.compute_set_points().devices
        for name, device in DEVICES.items():
            set_point, previous = set_points[name][0], states[name]
            controls_kw = list(set_point.controls_kw.values())
            assert is_in_service[name] or not any(controls_kw)
            states[name] = state = advance_state(device, previous, controls_kw, 1 / 60)
            if device is BATTERY:
                assert 9.95 <= state <= 100.05
            elif set_point.source != "override" and device is FREEZER:
                assert state >= min(previous, -26.05)
            elif set_point.source != "override":
                assert state <= max(previous + 0.01, 120.05 if device is PUMP else 80.05)
        site.set_minute(minute + 1)
        if minute % 15 == 14:
            modelled = site.controller.planner.project_states(site.controller.interval)
            assert modelled == pytest.approx(list(states.values()), abs=0.05)


@pytest.mark.parametrize("is_restarted", [False, True])
@pytest.mark.parametrize(("minutes", "end_minute"), [(5, None), (10, None), (35, None), (60, 12), (60, 40)])
def test_generator_ramps_up_from_the_output_of_its_override(minutes, end_minute, is_restarted):
    site, outputs_kw = Site(GENERATOR, prices=0.3), []
    for minute in range(150):
        site.set_minute(minute)
        if minute in (5, end_minute):
            set_override(site, "generator", {"power_kw": 20} if minute == 5 else None, minutes)
        if is_restarted and minute % 7 == 0:
            site.restart()
        outputs_kw.append(site.list_set_points("generator")[0])
    steps_kw = [kw for kw, _ in itertools.groupby(outputs_kw)]
    assert steps_kw == pytest.approx([300, 20, 70, 120, 170, 220, 270, 300], abs=0.01)


def test_override_follows_a_lowered_rating():
    site = Site(BATTERY)
    set_override(site, "storage", {"charge_kw": 150, "discharge_kw": 50}, 5)
    site._devices = (replace(BATTERY, max_kw=100),)
    site.restart()
    assert site.compute_set_points().devices["storage"][0].controls_kw == {
        "charge_kw": 75,
        "discharge_kw": 25,
    }
