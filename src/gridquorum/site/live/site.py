"""Joins a site's inputs, its controller and its agent. Gateways call `save_input` and read the outputs."""

import asyncio
import dataclasses
import logging
import math
from collections.abc import Callable, Coroutine
from contextlib import closing, suppress
from functools import partial
from typing import Any, Final

from gridquorum.client import Client, DistrictMonitor, VerifiedRow, Verifier
from gridquorum.config.times import format_time
from gridquorum.health.problems import (
    Problem,
    ProblemCode,
    ProblemLog,
    ProblemSource,
    collect_problems,
    format_problems,
)
from gridquorum.local_io.disk_thread import DiskThread
from gridquorum.local_io.messages import decode_message
from gridquorum.local_io.proof_store import ProofStore
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.network import Clock
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.control.controller import Controller
from gridquorum.site.control.messages import Measurement, Override, SetPoints, Trips
from gridquorum.site.control.records import SiteRecord, TimedControls, read_site_record
from gridquorum.site.control.set_points import apply_limiter_steps, drop_expired_set_points
from gridquorum.site.devices.ev_charger import EvChargerModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.inputs.input_checks import describe_quoted_number
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.deviation_monitor import DeviationMonitor
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.ledger_reads import LedgerReads, wait_for_meter
from gridquorum.site.live.load_measurements import LoadMeasurements
from gridquorum.site.live.messages import MAX_INPUT_BYTES, MISNAMED_FILE_KEY, InputKind, Status
from gridquorum.site.live.optimizer import OptimizerPlanner
from gridquorum.site.live.optimizer_process import OptimizerProcess
from gridquorum.site.live.optimizer_thread import OptimizerThread
from gridquorum.site.live.savings_log import prepare_day_write
from gridquorum.site.live.signed_readings import parse_readings
from gridquorum.site.live.state_saver import StateSaver
from gridquorum.site.planner import SitePlanner
from gridquorum.site.specification import Vehicle

TICK_S: Final = 0.5
# A site that has only missed a solve asks for another, which takes no longer than this.
MAX_HELD_MS: Final = 60_000
# A refused forecast leaves the plans outdated until the next one. Any other input may never be sent again.
REFUSAL_PROBLEM_MS: Final = INTERVAL_MS
# While a write takes longer than the first, the saved set-points advance without it. The second is a problem.
SLOW_WRITE_S: Final = 0.5
MAX_WRITE_S: Final = 10.0
# A record from an earlier interval gives set-points once the ledger has been read, or else after this long.
FIRST_ROW_TIMEOUT_S: Final = 5.0
FIRST_ROW_POLL_PERIOD_S: Final = 0.02

_logger: Final = logging.getLogger(__name__)


class LiveSite:
    """It neither bids nor has set-points before its first forecast."""

    def __init__(
        self, setup: SiteSetup, solve_store: SolveStore, clock: Clock, monitor: DistrictMonitor | None = None
    ) -> None:
        self.setup = setup
        self._monitor = monitor
        self._verifier = monitor.verifier if monitor else Verifier(setup.genesis, setup.handovers)
        self._disk = DiskThread()
        self._proofs = ProofStore(setup.state_directory, self._verifier, self._disk)
        self._saver = StateSaver(
            setup.state_directory, self._disk, self._capture_state, self._publish_set_points
        )
        self._solve_store, self._clock = solve_store, clock
        self._record = read_site_record(setup.state_directory)
        # Only the ledger tells a long downtime from an older copy, whose set-points are out of date.
        self._may_be_older_copy = (self._record.interval or math.inf) < clock.get_time_ms() // INTERVAL_MS
        self._forecasts = ForecastStore(setup, clock.get_time_ms() // INTERVAL_MS, self._disk.start_operation)
        self._join_height = setup.members.join_heights.get(setup.index, 0)
        self._ledger_reads = LedgerReads(setup.members, self._join_height, self._record_members)
        # A gateway adds the functions that list its problems and warnings.
        self.problem_sources: list[ProblemSource] = []
        self.warning_sources: list[Callable[[], list[str]]] = []
        # The fleet whose vehicles the OCPP gateway reports.
        self.ocpp_fleet_name: str | None = None
        self._loads = LoadMeasurements(setup, self._forecasts)
        self.deviations = DeviationMonitor(setup, self.record_bill, self._loads.needs_bill)
        self._shedding_warnings: list[str] = []
        self._fleet_warnings: list[str] = []
        self._readings = ReadingQueue(setup.state_directory, self._disk)
        self._readings.on_receipt = self._proofs.save_proof
        self.problem_sources.append(self._readings.list_problems)
        self._optimizer: OptimizerThread | None = None
        self._optimizer_process: OptimizerProcess | None = None
        if name := setup.config.optimizer:
            self._optimizer_process = process = OptimizerProcess()
            load_optimizer = partial(process.load_optimizer, setup.config_path, name)
            self._optimizer = OptimizerThread(load_optimizer, self._resume_planning)
            self.problem_sources.append(process.list_problems)
        self._controller: Controller | None = None
        self._agent: SiteAgent | None = None
        self._has_agent = asyncio.Event()
        # By kind: the latest error, and its monotonic time.
        self._input_errors: dict[str, tuple[str, float]] = {}
        # None after a change, until they are next needed.
        self._set_points: SetPoints | None = None
        # The times for which the set-points are valid.
        self._valid_times_ms = range(0)
        self._logged_local_interval = 0
        # The monotonic time since which every schedule has held the site.
        self._held_since_ms: float | None = None
        self._listeners: list[asyncio.Event] = []
        self._status: Status | None = None
        self._start_planning()
        # Gateways serve only those that a restart cannot change. The stored record gives the first ones.
        self.saved_set_points = self._get_issued_set_points()

    @property
    def set_points(self) -> SetPoints:
        """They reflect every input so far, whether or not it is saved."""
        if self._controller is None:
            return SetPoints(self.setup.specification.id, {}, [])
        if self._set_points is None:
            self._set_points = self._compute_set_points(self._controller)
        return self._set_points

    @property
    def removed_device_names(self) -> list[str]:
        return self._record.removed_names

    def ensure_session_key(self) -> PublicKey:
        """Return the key that names the MQTT session, in which the broker queues the site's inputs."""
        if self._record.session_key is None:
            self._record.session_key = self.setup.key.public_key
            self._saver.request_save()
        return self._record.session_key

    def get_override(self, device_name: str) -> TimedControls | None:
        device = self._record.devices.get(device_name)
        return None if device is None else device.override

    def get_trips(self, fleet_name: str) -> Trips | None:
        """Return None while the fleet is not planned."""
        record = self._record.fleets.get(fleet_name) if self._controller else None
        return None if record is None else record.trips

    def report_vehicles(
        self, fleet_name: str, vehicles: tuple[Vehicle, ...], reserves_kw: tuple[float, float]
    ) -> None:
        """Unlike an input, it is neither checked nor dated."""
        if self._controller is not None:
            self._controller.fleets.replace_vehicles(fleet_name, vehicles, self._advance_time(), reserves_kw)
            self._save_change()

    def get_controller(self) -> Controller | None:
        """Return it at the present time; None before the first forecast."""
        self._advance_time()
        return self._controller

    def is_in_service(self, device_name: str) -> bool:
        device = self._record.devices.get(device_name)
        return device is None or device.is_in_service

    def is_outage_detected(self, device_name: str) -> bool:
        device = self._record.devices.get(device_name)
        return device is not None and device.is_outage_detected

    def list_district_problems(self) -> list[Problem]:
        return self._monitor.list_problems() if self._monitor else []

    def subscribe(self) -> asyncio.Event:
        """Return an event that is set now, and whenever the set-points or the status change."""
        self._listeners.append(event := asyncio.Event())
        event.set()
        return event

    def save_input(
        self, kind: InputKind, source: str, data: bytes, is_old: bool = False
    ) -> Coroutine[Any, Any, None]:
        """Apply the input at once. Await the result to know that it is durable and in force."""
        self.accept_input(kind, source, data, is_old)
        return self.wait_until_saved()

    async def wait_until_saved(self) -> None:
        """Return once every accepted input is durable and in force."""
        await self._saver.wait_until_saved()

    def accept_input(self, kind: InputKind, source: str, data: bytes, is_old: bool = False) -> None:
        """Apply the input, and start saving it. After an InputError nothing has changed.

        One that `is_old` has an unknown age.
        """
        try:
            if len(data) > MAX_INPUT_BYTES:
                raise InputError(f"{source}: the input exceeds {MAX_INPUT_BYTES >> 20} MiB")
            self._apply_input(kind, source, data, self._advance_time(), is_old)
        except InputError as error:
            self.record_refusal(kind, error)
            raise
        self._input_errors.pop(kind, None)
        self._input_errors.pop(MISNAMED_FILE_KEY, None)
        self._advance_time()

    def apply_measurement(self, source: str, measurement: Measurement) -> None:
        """A power alone is not saved, and can precede the first forecast, unless it shows a start."""
        time_ms = self._advance_time()
        self._loads.check_power(source, measurement, time_ms)
        if self._controller is not None:
            measurement = self._controller.infer_start(measurement, time_ms)
        if not measurement.has_only_power:
            self._require_controller(source).apply_measurement(source, measurement, time_ms)
        if measurement.power_kw is not None:
            self._loads.record_power(
                measurement,
                time_ms,
                self._controller.planner if self._controller else None,
                self.set_points,
            )

    def record_bill(self, bill: Bill) -> None:
        if measurements := self._loads.measure_bill(bill):
            self._update_predictions(self._advance_time(), measurements)

    def record_refusal(self, kind: str, error: InputError) -> None:
        _logger.warning("refused a %s: %s", kind, error, extra={"input": kind})
        self._input_errors[kind] = str(error), self._clock.get_monotonic_ms()

    def accepts_old_input(self, kind: InputKind) -> bool:
        """Whether an input of unknown age can be of use. Measurements have their time."""
        if kind is InputKind.FORECAST:
            end_interval = self._forecasts.end_interval
            return end_interval is None or end_interval <= self._clock.get_time_ms() // INTERVAL_MS + 1
        return kind is not InputKind.OVERRIDE

    def get_status(self) -> Status:
        client = self._agent.client if self._agent else None
        commitments = self._controller.record.commitments if self._controller else []
        schedule_end = self._record.get_end_interval(commitments[-1]) if commitments else None
        forecast_end = self._forecasts.end_interval
        plan_warnings = self._controller.planner.warnings if self._controller else []
        for timeline in self._controller.planner.timelines if self._controller else ():
            if isinstance(timeline.model, EvChargerModel):
                plan_warnings += timeline.model.describe_unreachable_sessions(self._clock.get_time_ms())
        plan_warnings += self._fleet_warnings
        return Status(
            site=self.setup.specification.id,
            is_connected=client is not None and client.links.relay is not None,
            height=client.height if client else 0,
            solve=commitments[-1].solve if commitments else None,
            schedule_expires=None if schedule_end is None else format_time(schedule_end * INTERVAL_MS),
            forecast_expires=None if forecast_end is None else format_time(forecast_end * INTERVAL_MS),
            queued_reading_count=len(self._readings),
            input_errors={kind: error for kind, (error, _) in self._input_errors.items()},
            warnings=[
                *self.setup.warnings,
                *self._forecasts.warnings,
                *plan_warnings,
                *self._shedding_warnings,
                *self.deviations.warnings,
                *(item for source in self.warning_sources for item in source()),
            ],
            problems=format_problems([*self.list_district_problems(), *self._list_problems()]),
        )

    async def keep_time(self) -> None:
        problem_log = ProblemLog(_logger)
        while True:
            if self._optimizer_process is not None:
                self._optimizer_process.check_running()
            time_ms = self._advance_time()
            if self._saver.write_duration_s > SLOW_WRITE_S:
                # The limiter starts and stops nothing, so a restart may forget its steps.
                self._publish_set_points(
                    apply_limiter_steps(self.saved_set_points, self._get_issued_set_points())
                )
            self._update_predictions(time_ms, self._loads.measure_powers(time_ms // INTERVAL_MS - 1))
            problem_log.log_changes(self._list_problems())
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
        async with asyncio.TaskGroup() as tasks:
            for key in await self._readings.read_keys() | {self.setup.new_meter_key}:
                if key and key not in self.setup.members.used_keys:
                    tasks.create_task(self._defer_meter(key))
            # Tasks start in order, so the deferrals precede the first submission.
            tasks.create_task(self._submit_queued_readings())

    async def _submit_queued_readings(self) -> None:
        """Bills need the readings even while the site has no forecast, and so no agent."""
        if self._agent is None:
            with closing(Client(self._verifier, self.setup.key)) as client:
                async with asyncio.TaskGroup() as tasks:
                    submission = tasks.create_task(self._readings.submit_forever(client))
                    await self._has_agent.wait()
                    submission.cancel()
        if self._agent is not None:
            await self._readings.submit_forever(self._agent.client)

    async def _defer_meter(self, key: PublicKey) -> None:
        """Until its service record, a meter's readings would get no verdict, and block the queue."""
        with self._readings.defer_meter(key):
            await wait_for_meter(self._verifier, self.setup.key, key)

    async def read_ledger(self) -> None:
        await self._has_agent.wait()
        if self._agent is not None:
            await self._ledger_reads.run(self._agent, self.subscribe())

    async def wait_for_first_row(self) -> None:
        """Return when gateways may serve the set-points. Until then, their receivers keep what they have."""
        if not self._may_be_older_copy or (agent := self._agent) is None or not self._record.commitments:
            return
        controller = agent.core.controller
        with suppress(TimeoutError):
            async with asyncio.timeout(FIRST_ROW_TIMEOUT_S):
                while agent.core.row is None or controller.may_lack_schedule or controller.unchecked_height:
                    await asyncio.sleep(FIRST_ROW_POLL_PERIOD_S)
                await self.wait_until_saved()

    def close(self) -> None:
        if self._agent is not None:
            self._agent.close()
        if self._optimizer_process is not None:
            self._optimizer_process.close()
        self._saver.close()
        self._disk.close()

    def _list_problems(self) -> list[Problem]:
        """Return those of this site. The monitor has those of the district and the clock."""
        problems = [
            *self._ledger_reads.problems,
            *collect_problems(self.problem_sources),
            *(self._agent.list_problems() if self._agent else ()),
        ]
        if names := self._forecasts.missing_names:
            effect = "the edited or added devices that use them are not planned as the device file has them"
            if self._controller is None:
                effect = "the site neither bids nor has set-points"
            cause = f"there is no forecast of {', '.join(map(repr, sorted(names)))}, so {effect}"
            problems.append(Problem(ProblemCode.NO_FORECAST, cause + describe_quoted_number(names)))
        if kinds := [
            kind
            for kind, (_, refused_ms) in self._input_errors.items()
            if kind == InputKind.FORECAST or self._clock.get_monotonic_ms() - refused_ms < REFUSAL_PROBLEM_MS
        ]:
            cause = f"the agent has refused the latest {', '.join(sorted(kinds))}"
            problems.append(Problem(ProblemCode.INPUT_REFUSED, cause))
        if self._saver.write_duration_s > MAX_WRITE_S:
            problems.append(Problem.from_code(ProblemCode.DISK_STALLED))
        if self._record.exit_interval is not None:
            problems.append(Problem.from_code(ProblemCode.SITE_LEFT))
        elif (
            self._held_since_ms is not None
            and self._clock.get_monotonic_ms() - self._held_since_ms > MAX_HELD_MS
        ):
            problems.append(Problem.from_code(ProblemCode.SITE_HELD))
        return problems

    def _apply_input(self, kind: InputKind, source: str, data: bytes, time_ms: int, is_old: bool) -> None:
        if kind is InputKind.READING:
            setup = dataclasses.replace(
                self.setup, meter_keys=self.setup.meter_keys | self._record.meter_keys
            )
            readings = parse_readings(setup, source, data, time_ms)
            self._readings.check_capacity(source, len(readings))
            self._readings.add_readings(readings)
        elif kind is InputKind.FORECAST:
            baseline = self._controller.frozen_forecast if self._controller else None
            had_all_columns = not self._forecasts.missing_names
            is_material = self._forecasts.accept(source, data, time_ms // INTERVAL_MS, baseline, is_old)
            self._use_forecast(had_all_columns, is_material)
        elif kind is InputKind.HISTORY:
            measurements = self._loads.read_history(source, data, time_ms // INTERVAL_MS)
            self._update_predictions(time_ms, measurements, is_material=True)
        elif kind is InputKind.STATE:
            measurement = decode_message(source, data, Measurement)
            if measurement.vehicles is not None and measurement.device == self.ocpp_fleet_name:
                raise InputError(f"{source}: [ocpp] reports this fleet's `vehicles`; send `trips` instead")
            self.apply_measurement(source, measurement)
        else:
            self._require_controller(source).apply_override(
                source, decode_message(source, data, Override), time_ms
            )

    def _require_controller(self, source: str) -> Controller:
        if self._controller is None:
            raise InputError(f"{source}: the site has no plan before its first forecast; send that first")
        return self._controller

    def _update_predictions(
        self, time_ms: int, measurements: Forecast | None = None, is_material: bool = False
    ) -> None:
        had_all_columns = not self._forecasts.missing_names
        if self._forecasts.update_predictions(time_ms // INTERVAL_MS, measurements):
            self._use_forecast(had_all_columns, is_material)

    def _use_forecast(self, had_all_columns: bool, is_material: bool) -> None:
        if self._controller is None:
            self._start_planning()
        elif self._forecasts.forecast is not None:
            is_completed = not had_all_columns and not self._forecasts.missing_names
            self._controller.set_forecast(self._forecasts.forecast, is_material or is_completed)
            if is_completed:
                self._controller.set_devices(self.setup.specification, self.setup.device_names)

    def _start_planning(self) -> None:
        setup, record = self.setup, self._record
        interval, elapsed_ms = divmod(self._clock.get_time_ms(), INTERVAL_MS)
        if self._forecasts.missing_names and record.interval is None:
            return
        forecast = self._forecasts.forecast or Forecast(interval, {}, setup.timezone)
        specification, device_names = self._forecasts.select_devices(record)
        # The controller takes the records of `device_names` from those that were already pending.
        planned_names = set(device_names).intersection(record.devices)
        record.set_pending_devices(set(setup.device_names) - planned_names)
        planner = SitePlanner(specification, forecast, interval)
        if self._optimizer is not None:
            planner = OptimizerPlanner(specification, forecast, interval, self._optimizer)
        planner.account_unit_value = setup.genesis.parameters.account_unit.value
        self._controller = controller = Controller(
            planner, device_names, record, interval, elapsed_ms=elapsed_ms
        )
        controller.on_change = self._save_change
        core = AgentCore(
            setup.genesis,
            setup.index,
            setup.key,
            controller,
            self._solve_store,
            self._clock,
            self._join_height,
        )
        on_adoption = partial(self._record_adoption, planner)
        self._agent = SiteAgent(core, self._verifier, on_adoption=on_adoption, may_have_signed=True)
        if self._monitor:
            self._monitor.use_client(self._agent.client)
        self._has_agent.set()
        self._record_members(setup.members)

    def _record_members(self, members: Members) -> None:
        if self._agent is not None:
            self._agent.record_members(members)
        self._forecasts.parameters = self._record.compute_parameters(members.genesis)
        self._record.meter_keys.add(members.sites[self.setup.index].meter.key)
        self._save_change()

    def _record_adoption(self, planner: SitePlanner, verified: VerifiedRow) -> None:
        # The record's write starts later, so no set-point follows a row whose proof could be lost.
        self._proofs.save_proof()
        held_since_ms = self._held_since_ms or self._clock.get_monotonic_ms()
        self._held_since_ms = held_since_ms if verified.row.is_held else None
        self._saver.call_when_saved(partial(_log_adoption, verified))
        if not planner.has_left and (write_day := prepare_day_write(self.setup, planner, verified)):
            self._disk.start_operation(write_day)
            self._save_change()  # A failure of that write then ends the agent.

    def _resume_planning(self) -> None:
        if self._agent is not None:
            self._agent.resume_planning()

    def _advance_time(self) -> int:
        if self._agent is not None:
            self._agent.poll()
            self._agent.declare_limits()
        time_ms = self._clock.get_time_ms()
        if self._set_points is not None and time_ms not in self._valid_times_ms:
            self._save_change()
        return time_ms

    def _save_change(self) -> None:
        self._set_points = None
        self._saver.request_save()

    def _get_issued_set_points(self) -> SetPoints:
        set_points = self.set_points
        return self._controller.withhold_unknown_plant(set_points) if self._controller else set_points

    def _capture_state(self) -> tuple[SiteRecord, SetPoints]:
        # Local control plans when its set-points are needed, and the record must have that plan.
        set_points = self._get_issued_set_points()
        return self._controller.update_record() if self._controller else self._record, set_points

    def _publish_set_points(self, set_points: SetPoints) -> None:
        if (controller := self._controller) is not None:
            names, time_ms = list(controller.record.devices), self._clock.get_time_ms()
            set_points = drop_expired_set_points(set_points, controller.planner, names, time_ms)
        self.saved_set_points = set_points
        self._notify_listeners()

    def _compute_set_points(self, controller: Controller) -> SetPoints:
        time_ms, interval = self._clock.get_time_ms(), controller.interval
        # If the clock has left the controller's interval since the latest poll, the next one sees that.
        time_ms = min(max(time_ms, interval * INTERVAL_MS), (interval + 1) * INTERVAL_MS - 1)
        set_points = controller.compute_set_points(time_ms)
        self._loads.record_set_points(time_ms, controller.planner, set_points)
        previous_warnings, self._shedding_warnings = self._shedding_warnings, controller.describe_shedding()
        for warning in self._shedding_warnings:
            if warning not in previous_warnings:
                _logger.warning("%s", warning)
        self._fleet_warnings = controller.fleets.describe_shortfalls()
        self._valid_times_ms = range(time_ms, controller.get_next_change_ms(time_ms))
        if controller.record.find_commitment(interval) is None and interval != self._logged_local_interval:
            self._logged_local_interval = interval
            _logger.warning(
                "no schedule covers %s; local control applies", format_time(interval * INTERVAL_MS)
            )
        return set_points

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
