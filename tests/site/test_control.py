"""Set-points under measurements, restarts and clock steps."""

import datetime

import msgspec
import numpy as np
import pytest

from gridquorum.config.times import format_time
from gridquorum.protocol.encoding import encode_vector32
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement, Override
from gridquorum.site.control.records import Commitment, SiteRecord
from tests.site.builders import answer_prices, create_planner, create_steps
from tests.site.random_sites import START_INTERVAL as START

BATTERY = spec.Storage("electricity", 400, 200, 200, efficiency=0.95)
FREEZER = spec.ThermalZone("electricity", 300, -2.0, 2000, 8, 10, -22, -25, -20, 500, -28, -18)
GENERATOR = spec.Generator("electricity", 300, 0.01, ramp_kw=50)
# The battery discharges at full power, and then charges at full power.
PRICES = 0.1 + create_steps((0.5, 3), (-0.09, 8))


class Site:
    def __init__(self, *devices, prices=PRICES):
        self._devices, self.time_ms = devices, START * INTERVAL_MS
        self._start_controller(SiteRecord())
        self.publish(START, prices)

    def publish(self, interval, prices=PRICES, before_adoption=lambda: None):
        plan = answer_prices(self.controller.planner.create_problem(interval), prices)
        self.controller.freeze_inputs()
        before_adoption()
        commitment = Commitment(interval, interval, interval, interval, encode_vector32(plan.power_w))
        self.controller.adopt_commitment(commitment, plan)

    def restart(self, *added_devices):
        self._devices += added_devices
        data = msgspec.json.encode(self.controller.update_record())
        self._start_controller(msgspec.json.decode(data, type=SiteRecord))

    def set_minute(self, minute):
        self.time_ms = START * INTERVAL_MS + round(minute * 60_000)
        self.controller.set_time(self.time_ms)

    def measure(self, device, age_minutes=0, **values):
        time = datetime.datetime.fromtimestamp(self.time_ms / 1000 - 60 * age_minutes, datetime.UTC)
        self.controller.apply_measurement("test", Measurement(device, time, **values), self.time_ms)

    def list_set_points(self, device, control="power_kw"):
        return [item.controls_kw[control] for item in self.compute_set_points().devices[device]]

    def compute_set_points(self):
        return self.controller.compute_set_points(self.time_ms)

    @property
    def needs_solve(self):
        return self.controller.record.needs_solve

    def _start_controller(self, record):
        names = [device.type_name for device in self._devices]
        self.controller = Controller(
            create_planner(*self._devices),
            names,
            record,
            self.time_ms // INTERVAL_MS,
            elapsed_ms=self.time_ms % INTERVAL_MS,
        )


def test_empty_battery_may_report_slightly_less_than_nothing():
    site = Site(BATTERY)
    with pytest.raises(InputError, match="`stored_kwh` = -21 is not between -20 and 420"):
        site.measure("storage", stored_kwh=-21)
    data = msgspec.json.encode({"device": "storage", "time": format_time(site.time_ms), "stored_kwh": -0.2})
    site.controller.apply_measurement("test", msgspec.json.decode(data, type=Measurement), site.time_ms)
    assert site.list_set_points("storage", "discharge_kw")[0] == 0


def test_empty_battery_stops_discharging_at_once_and_asks_for_a_solve():
    site = Site(BATTERY, FREEZER)
    site.set_minute(1.5)
    before = site.compute_set_points()
    assert site.list_set_points("storage", "discharge_kw")[:3] == pytest.approx([200] * 3, abs=0.01)
    site.measure("storage", stored_kwh=0)
    assert site.list_set_points("storage", "discharge_kw")[:3] == [0, 0, 0]
    assert site.needs_solve
    site.measure("storage", stored_kwh=200)
    assert site.list_set_points("storage", "discharge_kw")[:3] == pytest.approx([200] * 3, abs=0.01)
    assert site.compute_set_points().devices["thermal_zone"] == before.devices["thermal_zone"]


@pytest.mark.parametrize("seed", range(20))
def test_set_points_keep_a_store_within_its_range_and_survive_a_restart(seed):
    generator = np.random.default_rng(seed)
    min_kwh, minute = generator.choice([0.0, 60.0]).item(), generator.uniform(0, 200)
    site = Site(
        msgspec.structs.replace(BATTERY, min_kwh=min_kwh), FREEZER, prices=generator.uniform(0, 0.4, 96)
    )
    site.set_minute(minute)
    stored_kwh = generator.choice([0, 400, generator.uniform(0, 400)]).item()
    site.measure("storage", stored_kwh=stored_kwh)
    hours = (15 - minute % 15) / 60
    for charge_kw, discharge_kw in zip(
        *(site.list_set_points("storage", key) for key in ("charge_kw", "discharge_kw")), strict=True
    ):
        lowest_kwh = min(min_kwh, stored_kwh)
        stored_kwh, hours = stored_kwh + hours * (0.95 * charge_kw - discharge_kw / 0.95), 0.25
        assert lowest_kwh - 0.02 <= stored_kwh <= 400.02
    before, needs_solve = site.compute_set_points(), site.needs_solve
    site.restart()
    assert (site.compute_set_points(), site.needs_solve) == (before, needs_solve)


def test_restart_in_a_later_interval_gives_the_set_points_of_an_agent_that_kept_running():
    running, restarted = Site(BATTERY, FREEZER), Site(BATTERY, FREEZER)
    for site in (running, restarted):
        site.set_minute(5)
        site.measure("storage", stored_kwh=70)
    running.set_minute(20)
    restarted.time_ms = running.time_ms
    restarted.restart()
    assert restarted.compute_set_points() == running.compute_set_points()


def test_late_measurement_counts_the_discharge_since_its_time():
    site = Site(BATTERY)
    site.set_minute(15.5)
    site.measure("storage", age_minutes=14, stored_kwh=40)
    assert site.list_set_points("storage", "discharge_kw")[0] == 0


def test_measurement_during_a_solve_limits_the_plan_that_it_publishes():
    site = Site(BATTERY, prices=0.1)
    site.publish(START + 1, before_adoption=lambda: site.measure("storage", stored_kwh=0))
    assert site.list_set_points("storage", "discharge_kw")[1:3] == [0, 0]
    assert site.needs_solve


def test_noise_asks_for_no_solve_but_a_slow_departure_does_and_only_once():
    site = Site(BATTERY, FREEZER)
    for minute in range(1, 14):
        site.set_minute(minute)
        site.measure("storage", stored_kwh=200 - minute * 200 / 60 / 0.95 + 4 * (-1) ** minute)
        site.measure("thermal_zone", temperature_c=-22 + 0.3 * (-1) ** minute)
    assert not site.needs_solve
    for temperature_c in (-21.6, -21.2, -20.8):
        site.measure("thermal_zone", temperature_c=temperature_c)
    assert site.needs_solve
    site.publish(START + 1)
    site.measure("thermal_zone", temperature_c=-20.8)
    assert not site.needs_solve


def test_small_error_of_a_large_store_asks_for_a_solve_if_it_cuts_the_next_set_point():
    site = Site(spec.Storage("electricity", 4000, 200, 120))
    site.measure("storage", stored_kwh=60)
    assert site.list_set_points("storage", "discharge_kw")[:2] != pytest.approx([160, 160], abs=1)
    assert site.needs_solve


def test_zone_is_not_cooled_past_its_hard_limit():
    site = Site(FREEZER, prices=0.1 - create_steps((0.2, 20)))
    assert site.list_set_points("thermal_zone")[0] == pytest.approx(300, abs=0.01)
    site.measure("thermal_zone", temperature_c=-28)
    # That power only makes up for the 38 K to the ambient temperature.
    assert site.list_set_points("thermal_zone")[:3] == pytest.approx([152] * 3, abs=0.01)


def test_generator_returns_from_an_outage_at_its_ramp_rate():
    site = Site(GENERATOR)
    site.measure("generator", in_service=False)
    assert site.needs_solve
    site.set_minute(15)
    site.measure("generator", in_service=True)
    assert site.list_set_points("generator")[:3] == [50, 100, 150]


def test_override_cannot_discharge_an_empty_or_failed_battery():
    site = Site(BATTERY)
    until = datetime.datetime.fromtimestamp(site.time_ms / 1000 + 600, datetime.UTC)
    site.controller.apply_override("test", Override("storage", {"discharge_kw": 90}, until), site.time_ms)
    powers_kw = []
    for values in ({"stored_kwh": 100}, {"stored_kwh": 0}, {"stored_kwh": 100, "in_service": False}):
        site.measure("storage", **values)
        powers_kw.append(site.list_set_points("storage", "discharge_kw")[0])
    assert powers_kw == [90, 0, 0]


def test_temperature_spike_is_refused_until_a_later_measurement_agrees():
    site = Site(FREEZER)
    site.measure("thermal_zone", temperature_c=-22)
    before = site.compute_set_points()
    site.set_minute(1)
    for _ in range(2):
        with pytest.raises(InputError, match="jumped from -22 to 85"):
            site.measure("thermal_zone", temperature_c=85)
    assert (site.compute_set_points(), site.needs_solve) == (before, False)
    site.set_minute(2)
    site.measure("thermal_zone", temperature_c=84)
    assert site.list_set_points("thermal_zone")[0] == 300


def test_good_value_after_a_planned_spike_asks_for_a_solve():
    site = Site(FREEZER)
    site.measure("thermal_zone", temperature_c=85)
    site.publish(START + 1)
    assert sum(site.list_set_points("thermal_zone")[1:]) / 4 == pytest.approx(7200, abs=1)
    site.measure("thermal_zone", temperature_c=-22)
    assert site.needs_solve
    site.publish(START + 1)
    assert sum(site.list_set_points("thermal_zone")[1:]) / 4 < 2000


@pytest.mark.parametrize("step_minutes", [16, 3 * 24 * 60])
def test_set_points_cover_the_present_after_the_clock_was_ahead(step_minutes):
    site = Site(BATTERY)
    site.set_minute(step_minutes)
    site.set_minute(1)
    current = site.compute_set_points().devices["storage"][0]
    assert current.source == "schedule"
    assert datetime.datetime.fromisoformat(current.start).timestamp() == START * 900
