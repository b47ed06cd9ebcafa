"""Joins the polling engine and a live site: set-points go out, and states, powers and outages come in."""

import asyncio
import datetime
import logging
from dataclasses import dataclass, field
from typing import Any, Final

from gridquorum.equipment.config import SunSpecEquipmentConfig
from gridquorum.equipment.driver import Snapshot
from gridquorum.equipment.poller import Poller, merge_problems
from gridquorum.health.problems import Problem, ProblemCode
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import HORIZON
from gridquorum.site import specification as spec
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement
from gridquorum.site.control.present_power import get_rating_kw
from gridquorum.site.live.equipment import device_health, drivers
from gridquorum.site.live.equipment.device_health import DeviceHealth
from gridquorum.site.live.equipment.device_response import DevicePoll
from gridquorum.site.live.equipment.limit_loop import LimitLoop
from gridquorum.site.live.site import LiveSite

TICK_S: Final = 0.5
# Each report of the states is saved, so all devices share one.
REPORT_PERIOD_MS: Final = 60_000
# Beyond its poll period, how late a device may get a start that still counts from its planned time.
MAX_START_DELAY_MS: Final = 10_000

_logger: Final = logging.getLogger(__name__)


@dataclass
class _PolledDevice:
    name: str
    device: spec.Device
    is_controlled: bool
    health: DeviceHealth
    # Of the latest snapshot: its time, its values by point, and its power in the device's own direction.
    time: datetime.datetime | None = None
    values: dict[str, float | None] = field(default_factory=dict)
    power_kw: float | None = None
    poll: DevicePoll | None = None
    # The number of the report period in which its state was last accepted.
    reported_period: int | None = None
    # By key of a measurement, why its latest value was not used.
    errors: dict[str, str] = field(default_factory=dict)
    # The latest difference between its power and its set-point, or other cause of an outage.
    fault_text: str = "its power has not followed its set-points"
    # Whether a poll has changed its run state since its latest write.
    has_lost_run: bool = False


class EquipmentGateway:
    def __init__(self, site: LiveSite, clock: Clock) -> None:
        self._site, self._clock, setup = site, clock, site.setup
        equipment = drivers.SiteEquipment.from_setup(setup)
        self._drivers = equipment.create_drivers()
        handle_snapshot = equipment.load_pins().guard_handler(self._handle_snapshot)
        self._poller = Poller(self._drivers, handle_snapshot, self._get_set_point_w, self._handle_write)
        self._limit_loop = LimitLoop(site, clock) if setup.config.local_meter else None
        # By the name of their table.
        self._devices: dict[str, _PolledDevice] = {}
        for name, device in equipment.devices.items():
            if (driver := self._drivers.get(table := drivers.format_table_name(name))) is not None:
                is_controlled, health = bool(driver.revert_timeout_s), DeviceHealth(clock.get_monotonic_ms())
                self._devices[table] = _PolledDevice(name, device, is_controlled, health)
        site.problem_sources.append(self.list_problems)

    async def run(self) -> None:
        """Run until cancelled. It also runs without any table, to end what an earlier config has left."""
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._poller.run())
            while True:
                self.supervise_devices()
                await asyncio.sleep(TICK_S)

    def supervise_devices(self) -> None:
        if (controller := self._site.get_controller()) is None:
            return
        controlled_names = {item.name for item in self._devices.values() if item.is_controlled}
        for name, record in controller.record.devices.items():
            if record.is_outage_detected and name not in controlled_names:
                controller.set_detected_outage(name, False, self._clock.get_time_ms())
            if name not in controlled_names:
                record.written = None
        polls: dict[str, DevicePoll | None] = {}
        for table, item in self._devices.items():
            if item.name not in controller.record.devices:
                continue
            has_failed = table in self._poller.problems
            self._report_state(item)
            if item.is_controlled:
                self._check_health(controller, table, item)
            if item.is_controlled and (
                has_failed or item.health.has_lasting_fault(self._clock.get_monotonic_ms())
            ):
                polls[item.name] = None
            elif item.poll is not None and not has_failed:
                polls[item.name] = item.poll
        now_ms = self._clock.get_monotonic_ms()
        controller.set_unresponsive_devices(
            {item.name for item in self._devices.values() if item.health.has_lasting_fault(now_ms)}
        )
        if self._limit_loop is not None:
            self._limit_loop.run_step(controller, polls)

    def list_problems(self) -> list[Problem]:
        problems = dict(sorted(self._poller.problems.items()))
        others = self._limit_loop.list_problems() if self._limit_loop else []
        for table, item in self._devices.items():
            location = f"[{table}] at {self._drivers[table].description}"
            is_out = self._site.is_outage_detected(item.name)
            effect = ", so it is planned as out of service" if is_out else ""
            if (problem := problems.pop(table, None)) is not None:
                if is_out or not self._may_sleep(item, problem):
                    others.append(problem._replace(cause=problem.cause + effect))
            elif is_out or item.health.has_lasting_fault(self._clock.get_monotonic_ms()):
                others.append(
                    Problem(ProblemCode.DEVICE_NOT_FOLLOWING, f"{location}: {item.fault_text}{effect}")
                )
            others += [
                Problem(ProblemCode.DEVICE_DATA, f"{location}: {text}") for text in item.errors.values()
            ]
        return merge_problems([*problems.values(), *others])

    def _handle_snapshot(self, table: str, snapshot: Snapshot) -> None:
        if (item := self._devices.get(table)) is None:
            if self._limit_loop is not None:
                self._limit_loop.add_snapshot(snapshot)
            return
        item.time = datetime.datetime.fromtimestamp(self._clock.get_time_ms() / 1000, datetime.UTC)
        item.values = {key: None if value is None else float(value) for key, value in snapshot.values.items()}
        if "power_w" in item.values:
            power_w = item.values["power_w"]
            is_sunspec = isinstance(self._site.setup.config.equipment[item.name], SunSpecEquipmentConfig)
            if power_w is not None and is_sunspec and drivers.get_role_name(item.device) == "meter":
                power_w = abs(power_w)  # A meter's sign depends on its manufacturer.
            if power_w is None and self._is_dark(item):
                power_w = 0.0
            power_kw = None if power_w is None else power_w / 1000
            item.power_kw = power_kw if self._report_value(item, "power_kw", power_kw) else None
        if item.is_controlled and (controller := self._find_controller(item)) is not None:
            max_delay_ms = 1000 * self._drivers[table].period_s + MAX_START_DELAY_MS
            item.has_lost_run |= controller.check_written_run(
                item.name, item.power_kw, self._clock.get_time_ms(), max_delay_ms
            )
        # Any other gateway has had the set-point at once.
        set_point_w = (
            self._poller.get_written_w(table) if item.is_controlled else self._get_set_point_w(table)
        )
        item.poll = DevicePoll(
            self._clock.get_monotonic_ms(),
            1000 * self._drivers[table].period_s,
            None if set_point_w is None else set_point_w / 1000,
            item.power_kw,
        )

    def _handle_write(self, table: str, power_w: float) -> None:
        item, timeout_ms = self._devices[table], round(1000 * (self._drivers[table].revert_timeout_s or 0))
        item.has_lost_run = False
        if (controller := self._find_controller(item)) is not None:
            controller.record_write(item.name, power_w / 1000, self._clock.get_time_ms(), timeout_ms)

    def _find_controller(self, item: _PolledDevice) -> Controller | None:
        """Return None unless the device is planned."""
        controller = self._site.get_controller()
        return controller if controller is not None and item.name in controller.record.devices else None

    def _get_set_point_w(self, table: str) -> float | None:
        """A device that the agent has taken out of service is left to its own control."""
        item = self._devices.get(table)
        if item is None or self._site.is_outage_detected(item.name):
            return None
        power_kw = self._site.saved_set_points.present_kw.get(item.name)
        if item.has_lost_run and power_kw != self._site.set_points.present_kw.get(item.name):
            return None  # The saved set-point would restart the device.
        return None if power_kw is None else 1000 * power_kw

    def _report_state(self, item: _PolledDevice) -> None:
        period = int(self._clock.get_monotonic_ms() // REPORT_PERIOD_MS)
        for point, (_, key, factor) in drivers.STATE_POINTS.items():
            if point in item.values and period != item.reported_period:
                # A snapshot is reported once, so a lost link leaves the state to the model.
                value = item.values.pop(point)
                if self._report_value(item, key, None if value is None else factor * value):
                    item.reported_period = period

    def _report_value(self, item: _PolledDevice, key: str, value: float | None) -> bool:
        """Return whether the site has accepted it."""
        item.errors[key] = f"`{key}` is not available"
        if value is not None and item.time is not None:
            fields: dict[str, Any] = {key: value}
            try:
                self._site.apply_measurement("its latest poll", Measurement(item.name, item.time, **fields))
                del item.errors[key]
            except InputError as error:
                item.errors[key] = str(error)
        return key not in item.errors

    def _check_health(self, controller: Controller, table: str, item: _PolledDevice) -> None:
        now_ms, record = self._clock.get_monotonic_ms(), controller.record.devices[item.name]
        problem, health = self._poller.problems.get(table), item.health
        if problem is not None:
            has_fault = record.is_outage_detected or not self._may_sleep(item, problem)
            item.fault_text = "its polls or writes have failed"
        else:
            has_fault = not self._check_power(controller, table, item)
        # Out of service, it has no set-point, so its power shows nothing.
        power_kw = item.power_kw if problem is None and record.is_in_service else None
        health.record_check(now_ms, has_fault, power_kw, self._compute_tolerance_kw(controller, table, item))
        if record.is_in_service and health.is_outage_due(now_ms):
            health.record_outage(
                now_ms, problem is None or problem.code is not ProblemCode.DEVICE_UNREACHABLE
            )
            controller.set_detected_outage(item.name, True, self._clock.get_time_ms())
            _logger.warning("%s is planned as out of service, since %s", item.name, item.fault_text)
        elif record.is_outage_detected and health.is_return_due(now_ms):
            controller.set_detected_outage(item.name, False, self._clock.get_time_ms())
            _logger.info("%s is planned as in service again", item.name)

    def _compute_tolerance_kw(self, controller: Controller, table: str, item: _PolledDevice) -> float:
        if (tolerance_kw := self._site.setup.config.equipment[item.name].tolerance_kw) is not None:
            return tolerance_kw
        planner = controller.planner
        device = planner.specification.devices[controller.find_device(table, item.name)[0]]
        rating_kw = get_rating_kw(planner.specification, device, planner.forecast, controller.interval)
        return device_health.TOLERANCE_PER_RATING * rating_kw + (getattr(device, "ramp_kw", 0) or 0)

    def _check_power(self, controller: Controller, table: str, item: _PolledDevice) -> bool:
        """Return False if the device's power shows that it does not follow its set-point."""
        if (set_point_w := self._get_set_point_w(table)) is None or item.power_kw is None:
            return True
        planner, set_point_kw = controller.planner, set_point_w / 1000
        device = planner.specification.devices[controller.find_device(table, item.name)[0]]
        tolerance_kw = self._compute_tolerance_kw(controller, table, item)
        soc_percent = None
        if isinstance(device, spec.Storage) and device.capacity_kwh:
            state = controller.record.devices[item.name].measured_state
            soc_percent = state and 100 * state[0] / device.capacity_kwh
        if device_health.is_following(device, set_point_kw, item.power_kw, tolerance_kw, soc_percent):
            return True
        item.fault_text = f"its power is {item.power_kw:z,.0f} kW at a set-point of {set_point_kw:z,.0f} kW"
        return False

    def _may_sleep(self, item: _PolledDevice, problem: Problem) -> bool:
        return problem.code is ProblemCode.DEVICE_UNREACHABLE and self._is_dark(item)

    def _is_dark(self, item: _PolledDevice) -> bool:
        """At night, many solar inverters do not answer, or report no power."""
        if not isinstance(item.device, spec.Pv) or (controller := self._find_controller(item)) is None:
            return False
        profile = controller.planner.forecast.get_series(item.device.profile, controller.interval, HORIZON)
        # A profile in kW has no peak but its own.
        peak = max(1.0, float(profile.max())) if item.device.peak_kw <= 1 else 1.0
        return float(profile[0]) <= device_health.TOLERANCE_PER_RATING * peak
