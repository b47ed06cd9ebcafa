"""Joins a site's inputs, its controller and its agent. Gateways call `save_input` and read the outputs."""

import asyncio
import logging
from functools import partial
from typing import Final

from gridquorum.client import DistrictMonitor, VerifiedRow, Verifier
from gridquorum.config.times import format_time
from gridquorum.health.problems import format_problems
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.messages import decode_message
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement, Override, SetPoints
from gridquorum.site.control.records import prepare_record_write, read_site_record
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.deviation_monitor import DeviationMonitor
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.messages import MAX_INPUT_BYTES, InputKind, Status
from gridquorum.site.live.optimizer import OptimizerPlanner, load_optimizer
from gridquorum.site.live.optimizer_thread import OptimizerThread
from gridquorum.site.live.savings_log import store_day_plan
from gridquorum.site.live.signed_readings import parse_readings
from gridquorum.site.planner import SitePlanner

TICK_S: Final = 0.5

_logger: Final = logging.getLogger(__name__)


class LiveSite:
    """It neither bids nor has set-points before its first forecast."""

    def __init__(
        self, setup: SiteSetup, solve_store: SolveStore, clock: Clock, monitor: DistrictMonitor | None = None
    ) -> None:
        self.setup = setup
        self._monitor = monitor
        # Gateways serve only the saved ones, which a restart cannot change.
        self.set_points = self.saved_set_points = SetPoints(setup.specification.id, {}, [])
        self._disk = DiskThread()
        self._solve_store, self._clock = solve_store, clock
        self._forecasts = ForecastStore(setup, clock.get_time_ms() // INTERVAL_MS)
        self.deviations = DeviationMonitor(setup)
        self._shedding_warnings: list[str] = []
        self._readings = ReadingQueue(setup.state_directory, self._disk)
        self._optimizer: OptimizerThread | None = None
        if name := setup.config.optimizer:
            self._optimizer = OptimizerThread(partial(load_optimizer, setup, name), self._resume_planning)
        self._controller: Controller | None = None
        self._agent: SiteAgent | None = None
        self._has_agent = asyncio.Event()
        self._input_errors: dict[InputKind, str] = {}
        # The times for which the set-points are valid.
        self._valid_times_ms = range(0)
        self._logged_local_interval = 0
        self._listeners: list[asyncio.Event] = []
        self._status: Status | None = None
        self._start_planning()
        if self._controller is None:
            has_gateway = setup.config.files or setup.config.http or setup.config.mqtt
            hint = "" if has_gateway else "; to receive it, add [files], [http] or [mqtt] to the config"
            _logger.warning("waiting for the first forecast%s", hint)

    def subscribe(self) -> asyncio.Event:
        """Return an event that is set now, and whenever the set-points or the status change."""
        self._listeners.append(event := asyncio.Event())
        event.set()
        return event

    async def save_input(self, kind: InputKind, source: str, data: bytes) -> None:
        """Return once the input is durable and in force."""
        self.accept_input(kind, source, data)
        await self._disk.wait_until_saved()

    def accept_input(self, kind: InputKind, source: str, data: bytes) -> None:
        """Apply the input, and start saving it. After an InputError nothing has changed."""
        try:
            if len(data) > MAX_INPUT_BYTES:
                raise InputError(f"{source}: the input exceeds {MAX_INPUT_BYTES >> 20} MiB")
            self._apply_input(kind, source, data, self._advance_time())
        except InputError as error:
            _logger.warning("refused a %s: %s", kind, error, extra={"input": kind})
            self._input_errors[kind] = str(error)
            raise
        self._input_errors.pop(kind, None)
        self._advance_time()

    def accepts_old_input(self, kind: InputKind) -> bool:
        """Whether an input of unknown age cannot undo a newer one. Readings and states have their time."""
        if kind is InputKind.FORECAST:
            end_interval = self._forecasts.end_interval
            return end_interval is None or end_interval <= self._clock.get_time_ms() // INTERVAL_MS + 1
        return kind in (InputKind.READING, InputKind.STATE)

    def get_status(self) -> Status:
        client = self._agent.client if self._agent else None
        commitments = self._controller.record.commitments if self._controller else []
        forecast_end = self._forecasts.end_interval
        plan_warnings = self._controller.planner.warnings if self._controller else []
        return Status(
            site=self.setup.specification.id,
            is_connected=client is not None and client.links.relay is not None,
            height=client.height if client else 0,
            solve=commitments[-1].solve if commitments else None,
            schedule_expires=format_time(commitments[-1].end_interval * INTERVAL_MS) if commitments else None,
            forecast_expires=None if forecast_end is None else format_time(forecast_end * INTERVAL_MS),
            queued_reading_count=len(self._readings),
            input_errors=dict(self._input_errors),
            warnings=plan_warnings + self._shedding_warnings + self.deviations.warnings,
            problems=format_problems(self._monitor.list_problems() if self._monitor else ()),
        )

    async def keep_time(self) -> None:
        while True:
            time_ms = self._advance_time()
            if (status := self.get_status()) != self._status:
                if status.is_connected != (self._status is not None and self._status.is_connected):
                    _logger.info(
                        "%s the validators", "connected to" if status.is_connected else "cut off from"
                    )
                self._status = status
                self._notify_listeners()
            # Waking at the boundary keeps the next set-points on time.
            await asyncio.sleep(min(TICK_S, (INTERVAL_MS - time_ms % INTERVAL_MS) / 1000))

    async def submit_readings(self) -> None:
        await self._has_agent.wait()
        if self._agent is not None:
            await self._readings.submit_forever(self._agent.client)

    def close(self) -> None:
        if self._agent is not None:
            self._agent.close()
        self._disk.close()

    def _apply_input(self, kind: InputKind, source: str, data: bytes, time_ms: int) -> None:
        if kind is InputKind.READING:
            readings = parse_readings(self.setup, source, data, time_ms)
            self._readings.check_capacity(source, len(readings))
            self._readings.add_readings(readings)
        elif kind is InputKind.FORECAST:
            is_material = self._forecasts.accept(source, data, time_ms // INTERVAL_MS)
            if self._controller is None:
                self._start_planning()
            elif self._forecasts.forecast is not None:
                self._controller.set_forecast(self._forecasts.forecast, is_material)
        elif self._controller is None:
            raise InputError(f"{source}: the site has no plan before its first forecast; send that first")
        elif kind is InputKind.STATE:
            self._controller.apply_measurement(source, decode_message(source, data, Measurement), time_ms)
        else:
            self._controller.apply_override(source, decode_message(source, data, Override), time_ms)

    def _start_planning(self) -> None:
        if (forecast := self._forecasts.forecast) is None:
            return
        setup, interval = self.setup, self._clock.get_time_ms() // INTERVAL_MS
        planner = SitePlanner(setup.specification, forecast, interval)
        if self._optimizer is not None:
            planner = OptimizerPlanner(setup.specification, forecast, interval, self._optimizer)
        planner.account_unit_value = setup.genesis.parameters.account_unit.value
        record = read_site_record(setup.state_directory)
        self._controller = controller = Controller(planner, setup.device_names, record, interval)
        controller.on_change = partial(self._save_change, controller)
        join_height = setup.members.join_heights.get(setup.index, 0)
        core = AgentCore(
            setup.genesis, setup.index, setup.key, controller, self._solve_store, self._clock, join_height
        )
        verifier = self._monitor.verifier if self._monitor else Verifier(setup.genesis)
        self._agent = SiteAgent(core, verifier, on_adoption=partial(self._record_adoption, planner))
        self._has_agent.set()
        self._save_change(controller)

    def _record_adoption(self, planner: SitePlanner, verified: VerifiedRow) -> None:
        self._disk.call_when_saved(partial(_log_adoption, verified))
        store_day_plan(self.setup, planner, verified)

    def _resume_planning(self) -> None:
        if self._agent is not None:
            self._agent.resume_planning()

    def _advance_time(self) -> int:
        if self._agent is not None:
            self._agent.poll()
        time_ms = self._clock.get_time_ms()
        if self._controller is not None and time_ms not in self._valid_times_ms:
            self._save_change(self._controller)
        return time_ms

    def _save_change(self, controller: Controller) -> None:
        # Local control plans when its set-points are needed, and the record must have that plan.
        self._refresh_set_points(controller)
        write_record = prepare_record_write(self.setup.state_directory, controller.update_record())
        self._disk.start_operation(write_record)
        self._disk.call_when_saved(partial(self._publish_set_points, self.set_points))

    def _publish_set_points(self, set_points: SetPoints) -> None:
        self.saved_set_points = set_points
        self._notify_listeners()

    def _refresh_set_points(self, controller: Controller) -> None:
        time_ms, interval = self._clock.get_time_ms(), controller.interval
        self.set_points = controller.compute_set_points(time_ms)
        previous_warnings, self._shedding_warnings = self._shedding_warnings, controller.describe_shedding()
        for warning in self._shedding_warnings:
            if warning not in previous_warnings:
                _logger.warning("%s", warning)
        self._valid_times_ms = range(time_ms, controller.get_next_change_ms(time_ms))
        if controller.record.find_commitment(interval) is None and interval != self._logged_local_interval:
            self._logged_local_interval = interval
            _logger.warning(
                "no schedule covers %s; local control applies", format_time(interval * INTERVAL_MS)
            )

    def _notify_listeners(self) -> None:
        for event in self._listeners:
            event.set()


def _log_adoption(verified: VerifiedRow) -> None:
    schedule, is_held = verified.header.outcome.schedule, verified.row.is_held
    if schedule is not None and schedule.binding_interval is not None:
        _logger.info(
            "the schedule of solve %d binds from %s%s",
            schedule.solve,
            format_time(schedule.binding_interval * INTERVAL_MS),
            "; it holds this site, which was not heard" if is_held else "",
            extra={
                "height": schedule.height,
                "solve": schedule.solve,
                "round": verified.row.round,
                "is_held": is_held,
            },
        )
