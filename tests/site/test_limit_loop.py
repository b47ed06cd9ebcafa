"""The live limiter in a closed loop with polled devices that respond late, partly or not at all."""

import random
from decimal import Decimal
from types import SimpleNamespace

import msgspec
import numpy as np
import pytest

from gridquorum.equipment.config import ModbusConfig
from gridquorum.equipment.driver import Snapshot
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site import specification as spec
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.live.equipment.device_response import DevicePoll
from gridquorum.site.live.equipment.limit_loop import LimitLoop
from tests.site.random_sites import START_INTERVAL as START
from tests.site.test_control import Site
from tests.site.test_site_limit import BATTERY, DEADBAND_KW, GENERATOR, LOAD

LIMIT_KW = 350
POWER_MAP = msgspec.convert(
    {"type": "modbus", "host": "127.0.0.1", "points": {"power_w": {"address": 0, "data_type": "int32"}}},
    ModbusConfig,
)


class Device:
    """Each poll reads it and then writes it. It follows `delay_s` later, by at most `slope_kw` a second."""

    def __init__(
        self, sign, period_s=1, delay_s=0, slope_kw=1000, gain=1.0, max_kw=1000, idle_kw=0, min_kw=0
    ):
        vars(self).update(locals())
        self.power_kw, self.writes, self.poll = idle_kw, [], None

    def run_second(self, second, set_point_kw):
        if second % self.period_s == 0:
            written_kw = self.writes[-1][1] if self.writes else None
            self.poll = DevicePoll(1000 * second, 1000 * self.period_s, written_kw, self.power_kw)
            self.writes.append((second, set_point_kw))
        target_kw = next((kw for time_s, kw in reversed(self.writes) if time_s + self.delay_s <= second), 0)
        target_kw = min(max(self.gain * target_kw, -self.max_kw), self.max_kw)
        target_kw = self.idle_kw + target_kw * (abs(target_kw) >= self.min_kw)
        self.power_kw += min(max(target_kw - self.power_kw, -self.slope_kw), self.slope_kw)


class Plant(Site):
    """It stands in for the live site and its clock. Its row is 300 kW."""

    def __init__(self, battery, engine, has_row=False, meter_sign=1, others=()):
        generator = msgspec.structs.replace(GENERATOR, max_kw=200)
        super().__init__(LOAD, BATTERY, generator, *others, prices=np.full(96, 0.1))
        if not has_row:
            self._start_controller(SiteRecord())
        limit = SimpleNamespace(max_supply_kw=50, max_draw_kw=LIMIT_KW)
        self.setup = SimpleNamespace(
            config=SimpleNamespace(local_meter=POWER_MAP, fallback_limit=limit, settling_time_s=5)
        )
        self.devices, self.meter_sign = {"storage": battery, "generator": engine}, meter_sign
        self.second, self.load_kw, self._set_points = 0, 300, None
        self.controller.on_change = lambda: setattr(self, "_set_points", None)
        self.loop = LimitLoop(self, self)

    @property
    def set_points(self):
        self._set_points = self._set_points or self.compute_set_points()
        return self._set_points

    def get_time_ms(self):
        return self.time_ms

    def get_monotonic_ms(self):
        return self.time_ms - START * INTERVAL_MS

    def list_district_problems(self):
        return [Problem.from_code(ProblemCode.HALTED)]

    def run_seconds(self, count, handle_second=lambda: None):
        """Return the site's draw in each."""
        draws_kw = []
        for self.second in range(self.second + 1, self.second + 1 + count):  # noqa: B020
            self.set_minute(self.second / 60)
            handle_second()
            for name, device in self.devices.items():
                device.run_second(self.second, self.set_points.present_kw[name])
            draws_kw.append(self.load_kw + sum(item.sign * item.power_kw for item in self.devices.values()))
            self.loop.add_snapshot(Snapshot({"power_w": Decimal(1000 * self.meter_sign * draws_kw[-1])}, {}))
            polls = {name: device.poll for name, device in self.devices.items() if device.poll}
            self.loop.run_step(self.controller, polls)
        return draws_kw


def create_device(generator, sign):
    return Device(
        sign,
        period_s=generator.choice([1, 3, 10, 20]),
        delay_s=generator.choice([0, 2, 12]),
        slope_kw=generator.choice([5, 1000]),
        gain=generator.uniform(0.9, 1.1),
    )


@pytest.mark.parametrize("seed", range(24))
def test_site_settles_within_its_range_with_any_devices(seed):
    generator, has_row = random.Random(seed), seed % 2
    battery, engine = create_device(generator, 1), create_device(generator, -1)
    battery.max_kw = generator.choice([0, 60, 1000])
    plant = Plant(battery, engine, has_row)
    for plant.load_kw in (generator.uniform(400, 470), generator.uniform(360, 470), 300):
        draws_kw = plant.run_seconds(400)[-100:]
        expected_kw = min(plant.load_kw, 300 if has_row else LIMIT_KW)
        assert draws_kw == pytest.approx([expected_kw] * 100, abs=2 * DEADBAND_KW)
        assert plant.loop.list_problems() == []


@pytest.mark.parametrize(
    ("quirk", "load_kw"), [({"idle_kw": 30}, 375), ({"idle_kw": 30}, 450), ({"min_kw": 25}, 450)]
)
def test_auxiliary_load_or_dead_zone_does_not_disable_a_device(quirk, load_kw):
    plant = Plant(Device(1, **quirk), Device(-1, max_kw=0))
    for plant.load_kw in (300, LIMIT_KW + 20, load_kw):
        draws_kw = plant.run_seconds(120)
    assert draws_kw[-1] == pytest.approx(LIMIT_KW, abs=2 * DEADBAND_KW)


def test_excess_that_devices_fail_to_remove_is_reported():
    plant = Plant(Device(1, max_kw=0), Device(-1, max_kw=20))
    plant.load_kw = 450
    assert plant.run_seconds(90)[-1] == 430
    assert [problem.code for problem in plant.loop.list_problems()] == [ProblemCode.SITE_LIMIT_MISSED]


@pytest.mark.parametrize("has_row", [False, True])
def test_meter_with_the_wrong_sign_costs_one_small_step(has_row):
    plant = Plant(Device(1), Device(-1), has_row, meter_sign=-1)
    plant.load_kw = 450
    draws_kw = plant.run_seconds(60)
    assert max(draws_kw) <= 450 + 10 * plant.loop._limiter.deadband_kw + 0.1
    assert draws_kw[-20:] == pytest.approx([300 if has_row else LIMIT_KW] * 20, abs=DEADBAND_KW)


@pytest.mark.parametrize("export_kw", [500, 700])
def test_ramp_during_a_step_does_not_reverse_the_sign_for_good(export_kw):
    for slope_kw in range(10, 45, 2):
        plant = Plant(Device(1), Device(-1))
        plant.setup.config.fallback_limit.max_draw_kw = 900

        def ramp_load(plant=plant, slope_kw=slope_kw):
            plant.load_kw = max(300 - slope_kw * plant.second, -export_kw)

        assert plant.run_seconds(200, ramp_load)[-1] == pytest.approx(200 - export_kw, abs=1), slope_kw


def test_fluctuating_load_does_not_reverse_the_sign_for_good():
    for period_s in range(10, 18):
        plant = Plant(Device(1), Device(-1))
        plant.setup.config.fallback_limit.max_draw_kw = 900

        def cycle_load(plant=plant, period_s=period_s):
            is_high = 2 * plant.second // period_s % 2 or plant.second > 40
            plant.load_kw = -400 if is_high else -200

        assert plant.run_seconds(200, cycle_load)[-1] == pytest.approx(-200, abs=1), period_s


def test_auxiliary_load_that_starts_later_does_not_block_a_device():
    plant = Plant(battery := Device(1), Device(-1, max_kw=0))
    plant.run_seconds(30)
    battery.idle_kw = 30
    plant.run_seconds(30)
    plant.load_kw = LIMIT_KW + 10
    assert plant.run_seconds(120)[-1] == pytest.approx(LIMIT_KW, abs=2 * DEADBAND_KW)


@pytest.mark.parametrize("market", ["heat", "electricity"])
def test_set_point_that_keeps_changing_does_not_stop_the_steps(market):
    plant = Plant(Device(1), Device(-1), others=[spec.CurtailableLoad(market, 1.0, 100, 0.4, 5.0)])
    plant.load_kw = 450

    def change_set_point():
        present_kw = plant.set_points.present_kw | {"curtailable_load": 50 + 50 * (plant.second % 2)}
        plant._set_points = msgspec.structs.replace(plant.set_points, present_kw=present_kw)

    assert plant.run_seconds(90, change_set_point)[-1] <= LIMIT_KW + DEADBAND_KW
