"""Charging sessions, a store's minimum charge and a peak charge, by arithmetic and against the oracle."""

import datetime

import numpy as np
import pytest

from gridquorum.protocol.errors import InputError
from gridquorum.simulation.scenario import load_scenario
from gridquorum.site.specification import ChargingSession, EvCharger, FixedLoad, Grid, Storage
from tests.oracle.central import solve_central
from tests.oracle.model import PlanInputs
from tests.scenario.builders import START, build_document, build_load, build_rows, write_scenario
from tests.site.builders import adopt_answer, create_planner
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
    assert planner.get_set_points(START_INTERVAL)[0].controls_kw == pytest.approx(
        {"import_kw": 30, "export_kw": 0}, abs=0.01
    )
    assert (adopt_answer(planner, START_INTERVAL, 0.1).power_w[0] == -100_000).all()
