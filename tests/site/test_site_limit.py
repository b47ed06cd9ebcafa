"""A site keeps its row or its fallback limit, in a closed loop with devices that follow their set-points."""

import datetime
import random

import msgspec
import numpy as np
import pytest

from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.control.site_limit import SiteLimiter
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import FREEZER, Site

LOAD = spec.FixedLoad("electricity", 1.0, 300)
# Its cost keeps it idle at a constant price.
BATTERY = spec.Storage("electricity", 400, 200, 200, cost_per_kwh=1.0)
GENERATOR = spec.Generator("electricity", 100, 0.5)
OFFICE = spec.CurtailableLoad("electricity", 1.0, 100, 0.4, 5.0)
SOLAR = spec.Pv(0.5, 400)
DEADBAND_KW = 10


class Loop(Site):
    def __init__(self, *devices, fallback_kw=None, is_measured=False, price=0.1):
        super().__init__(*devices, prices=np.full(96, price))
        self.limiter, self._is_measured = SiteLimiter(self.controller, fallback_kw), is_measured
        self.extra_kw, self.available_kw, self.stuck_names = 0.0, {"pv": 200, "curtailable_load": 100}, set()

    @property
    def powers_kw(self):
        present_kw = self.compute_set_points().present_kw
        return {
            name: 0.0 if name in self.stuck_names else min(power_kw, self.available_kw.get(name, np.inf))
            for name, power_kw in present_kw.items()
        }

    @property
    def metered_kw(self):
        signs = {"pv": -1, "generator": -1, "chp": -1, "grid": 0}
        return self.extra_kw + sum(signs.get(name, 1) * item for name, item in self.powers_kw.items())

    def run_steps(self, count=1, is_failing=True, seconds=5):
        for _ in range(count):
            self.set_minute((self.time_ms - START * INTERVAL_MS + 1000 * seconds) / 60_000)
            powers_kw = (self.powers_kw if self._is_measured else {}) | dict.fromkeys(self.stuck_names)
            self.limiter.run_step(
                self.time_ms, is_failing, self.compute_set_points(), self.metered_kw, powers_kw
            )

    def list_adjusted_names(self):
        return [
            name
            for name, items in self.compute_set_points().devices.items()
            if items[0].source == "site_limit"
        ]


@pytest.mark.parametrize("is_measured", [False, True])
@pytest.mark.parametrize(
    ("extra_kw", "expected_kw", "expected_names"),
    [
        (150, 200, ["storage"]),
        (250, 200, ["storage", "generator"]),
        (340, 200, ["storage", "generator", "curtailable_load"]),
        (500, 340, ["storage", "generator", "curtailable_load"]),
        (-150, 200, ["storage"]),
        # Solar output is curtailed only against an export.
        (-300, 100, ["storage"]),
        (-450, 0, ["storage", "pv"]),
    ],
)
def test_devices_move_in_their_order_and_return(is_measured, extra_kw, expected_kw, expected_names):
    loop = Loop(LOAD, BATTERY, GENERATOR, OFFICE, SOLAR, is_measured=is_measured)
    loop.extra_kw = extra_kw
    loop.run_steps(is_failing=False)
    assert loop.metered_kw == pytest.approx(200 + extra_kw, abs=0.1)
    for count in (1, 100):
        loop.run_steps(count)
        assert loop.metered_kw == pytest.approx(expected_kw, abs=0.1)
        assert loop.list_adjusted_names() == expected_names
    assert loop.limiter.is_exhausted == (expected_kw > 200)
    loop.run_steps(is_failing=False)
    assert loop.list_adjusted_names() == []
    assert loop.needs_solve


@pytest.mark.parametrize("seed", range(4))
def test_any_load_within_the_devices_reach_is_held_within_a_few_steps(seed):
    generator = random.Random(seed)
    loop = Loop(LOAD, BATTERY, GENERATOR, OFFICE, SOLAR, is_measured=seed % 2)
    for _ in range(25):
        loop.extra_kw, loop.available_kw["pv"] = generator.uniform(-100, 240), generator.uniform(100, 300)
        loop.run_steps(3)
        assert loop.metered_kw == pytest.approx(200, abs=DEADBAND_KW)


def test_store_hands_over_when_it_is_empty_and_its_state_follows_across_a_restart():
    loop = Loop(LOAD, BATTERY, GENERATOR)
    loop.measure("storage", stored_kwh=20)
    loop.extra_kw = 100
    loop.run_steps(13)
    loop.restart()
    loop.limiter = SiteLimiter(loop.controller, None)
    assert loop.powers_kw["storage"] == pytest.approx(-100, abs=0.1)
    assert loop.controller.project_present_state(1, loop.time_ms) == pytest.approx(20 - 100 / 60, abs=0.01)
    for _ in range(120):
        loop.run_steps(seconds=15)
        assert loop.metered_kw == pytest.approx(300, abs=2 * DEADBAND_KW)
    assert loop.powers_kw["generator"] > 85


def test_adjustment_ends_without_the_meter_and_skips_a_device_that_ignores_it():
    loop = Loop(LOAD, BATTERY, GENERATOR)
    loop.extra_kw, loop.stuck_names = 80, {"storage"}
    loop.run_steps()
    assert loop.list_adjusted_names() == ["generator"]
    loop.set_minute(6)
    assert loop.list_adjusted_names() == []


@pytest.mark.parametrize(("price", "extra_kw", "expected_kw"), [(0.1, 300, 0), (0.9, -300, 40)])
def test_on_off_unit_is_neither_started_nor_stopped(price, extra_kw, expected_kw):
    unit = msgspec.structs.replace(GENERATOR, min_on_kw=40, initial_on=price > 0.5)
    loop = Loop(LOAD, unit, price=price)
    loop.extra_kw = extra_kw
    for _ in range(80):
        loop.run_steps(seconds=15)
        assert loop.powers_kw["generator"] == pytest.approx(expected_kw, abs=0.1)


def test_fleet_gives_up_charging_power_and_its_chargers_follow():
    arrival = datetime.datetime.fromtimestamp(START * INTERVAL_MS / 1000, datetime.UTC)
    vehicle = spec.Vehicle(arrival, arrival + datetime.timedelta(hours=2), 200, charger="bay-1")
    loop = Loop(LOAD, spec.EvFleet(100, 100, vehicles=(vehicle,)))
    loop.extra_kw = 60
    loop.run_steps(2)
    assert loop.metered_kw == pytest.approx(400, abs=0.1)
    assert loop.compute_set_points().chargers["ev_fleet"] == {"bay-1": pytest.approx(40, abs=0.1)}


def test_zone_pauses_only_inside_its_comfort_band():
    loop = Loop(LOAD, msgspec.structs.replace(FREEZER, initial_c=-20))
    planned_kw, loop.extra_kw = loop.powers_kw["thermal_zone"], 500
    loop.run_steps()
    assert loop.powers_kw["thermal_zone"] == planned_kw > 50
    loop.measure("thermal_zone", temperature_c=-22)
    loop.run_steps()
    assert loop.powers_kw["thermal_zone"] == 0


def test_fallback_limit_applies_beyond_the_schedule_and_only_as_far_as_needed():
    loop = Loop(LOAD, BATTERY, fallback_kw=(-50, 350))
    loop._start_controller(SiteRecord())
    loop.limiter = SiteLimiter(loop.controller, (-50, 350))
    for loop.extra_kw, expected_kw in ((40, 340), (200, 350), (100, 350), (0, 300), (-400, -50)):
        loop.run_steps(is_failing=False)
        assert loop.metered_kw == pytest.approx(expected_kw, abs=0.1)


def test_grid_connection_keeps_its_contract_with_its_own_devices():
    loop = Loop(spec.Grid(300, 100, 0.1, 0.05), BATTERY)
    for loop.extra_kw, expected_kw in ((250, 250), (448, 300), (-150, -100)):
        loop.run_steps()
        assert loop.metered_kw == pytest.approx(expected_kw, abs=0.1)


def test_deviation_that_a_correction_has_allowed_for_is_not_compensated_again():
    loop = Loop(LOAD, BATTERY)
    loop.extra_kw = 120
    loop.run_steps(is_failing=False)
    commitments = loop.controller.record.commitments
    commitments[-1] = msgspec.structs.replace(commitments[-1], height=START + 1, rest_power_w=(300_000, 0))
    loop.extra_kw = 170
    loop.run_steps(2)
    assert loop.metered_kw == pytest.approx(420, abs=0.1)


@pytest.mark.parametrize("extra_kw", [120, -120])
def test_deviation_that_a_correction_has_allowed_for_is_not_replaced_when_it_ends(extra_kw):
    loop = Loop(LOAD, BATTERY)
    loop.extra_kw = extra_kw
    loop.run_steps(is_failing=False)
    commitments = loop.controller.record.commitments
    commitments[-1] = msgspec.structs.replace(commitments[-1], height=START + 1, rest_power_w=(300_000, 0))
    for loop.extra_kw in (extra_kw, extra_kw / 2, 0):
        loop.run_steps(2)
        assert loop.list_adjusted_names() == []


@pytest.mark.parametrize("extra_kw", [120, -120])
@pytest.mark.parametrize("restart_step", range(4))
def test_restart_at_any_step_keeps_the_deviation_that_a_correction_has_allowed_for(extra_kw, restart_step):
    loop = Loop(LOAD, BATTERY)
    loop.extra_kw = extra_kw
    loop.run_steps(is_failing=False)
    commitments = loop.controller.record.commitments
    commitments[-1] = msgspec.structs.replace(commitments[-1], height=START + 1, rest_power_w=(300_000, 0))
    for step, (is_failing, step_kw) in enumerate([(False, 0), (False, 0), (True, 50), (True, 50)]):
        if step == restart_step:
            loop.restart()
            loop.limiter = SiteLimiter(loop.controller, None)
        # The live loop asks this before the meter's first value.
        loop.limiter.is_active(is_failing)
        loop.extra_kw = extra_kw + (step_kw if extra_kw > 0 else -step_kw)
        loop.run_steps(is_failing=is_failing)
        assert loop.metered_kw == pytest.approx(300 + extra_kw, abs=0.1)
