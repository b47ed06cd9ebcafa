"""Joins a site's inputs, its controller and its agent. Gateways call `accept_input` and read the outputs."""

import asyncio
import logging
from typing import Final

from gridquorum.client import VerifiedRow, Verifier
from gridquorum.config.times import format_time
from gridquorum.local_io.messages import decode_message
from gridquorum.local_io.reading_queue import ReadingQueue
from gridquorum.network import Clock
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.site.agent import SiteAgent
from gridquorum.site.agent_core import AgentCore
from gridquorum.site.agent_store import SolveStore
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.controller import Controller
from gridquorum.site.live.forecasts import ForecastStore
from gridquorum.site.live.messages import (
    MAX_INPUT_BYTES,
    InputKind,
    Measurement,
    Override,
    SetPoints,
    Status,
)
from gridquorum.site.live.optimizer import load_optimizer
from gridquorum.site.live.records import Commitment
from gridquorum.site.live.signed_readings import parse_readings

TICK_S: Final = 0.5
# A site that the schedule leaves out asks to be heard, but rarely, since it may be excluded for a cause.
MAX_HEARING_REQUEST_COUNT_PER_INTERVAL: Final = 3
HEARING_REQUEST_SPACING_MS: Final = 5000

_logger: Final = logging.getLogger(__name__)


class LiveSite:
    """It neither bids nor has set-points before its first forecast."""

    def __init__(self, setup: SiteSetup, solve_store: SolveStore, clock: Clock) -> None:
        self.setup = setup
        self.set_points = SetPoints(setup.specification.id, {}, [])
        self._solve_store, self._clock = solve_store, clock
        self._forecasts = ForecastStore(setup, clock.get_time_ms() // INTERVAL_MS)
        self._readings = ReadingQueue(setup.state_directory)
        self._optimizer = load_optimizer(setup, setup.config.optimizer) if setup.config.optimizer else None
        self._controller: Controller | None = None
        self._agent: SiteAgent | None = None
        self._has_agent = asyncio.Event()
        self._input_errors: dict[InputKind, str] = {}
        self._refresh_ms = 0
        self._hearing_request_times_ms: list[int] = []
        # Of the row that the site held at its last such request; 0 without a row.
        self._hearing_request_height: int | None = None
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

    def accept_input(self, kind: InputKind, source: str, data: bytes) -> None:
        """Return once the input is durable and in force. After an InputError nothing has changed."""
        try:
            if len(data) > MAX_INPUT_BYTES:
                raise InputError(f"{source}: the input exceeds {MAX_INPUT_BYTES >> 20} MiB")
            self._apply_input(kind, source, data, self._advance_time())
        except InputError as error:
            _logger.warning("refused a %s: %s", kind, error, extra={"input": kind})
            self._input_errors[kind] = str(error)
            raise
        self._input_errors.pop(kind, None)

    def get_status(self) -> Status:
        client = self._agent.client if self._agent else None
        commitments = self._controller.record.commitments if self._controller else []
        forecast_end = self._forecasts.end_interval
        return Status(
            site=self.setup.specification.id,
            is_connected=client is not None and client.links.relay is not None,
            height=client.height if client else 0,
            solve=commitments[-1].solve if commitments else None,
            schedule_expires=format_time(commitments[-1].end_interval * INTERVAL_MS) if commitments else None,
            forecast_expires=None if forecast_end is None else format_time(forecast_end * INTERVAL_MS),
            queued_reading_count=len(self._readings),
            input_errors=dict(self._input_errors),
        )

    async def keep_time(self) -> None:
        while True:
            time_ms = self._advance_time()
            self._request_hearing(time_ms)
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
                self._controller.planner.forecast = self._forecasts.forecast
                if is_material:
                    self._request_solve()
        elif self._controller is None:
            raise InputError(f"{source}: the site has no plan before its first forecast; send that first")
        elif kind is InputKind.STATE:
            if self._controller.apply_measurement(source, decode_message(source, data, Measurement), time_ms):
                self._request_solve()
            self._refresh_set_points()
        else:
            self._controller.apply_override(source, decode_message(source, data, Override), time_ms)
            self._refresh_set_points()

    def _start_planning(self) -> None:
        if (forecast := self._forecasts.forecast) is None:
            return
        setup, interval = self.setup, self._clock.get_time_ms() // INTERVAL_MS
        self._controller = Controller(setup, forecast, interval, self._optimizer)
        planner = self._controller.planner
        core = AgentCore(
            setup.genesis, setup.index, setup.key, planner, interval, self._solve_store, self._clock
        )
        min_height = max((item.height for item in self._controller.record.commitments), default=0)
        self._agent = SiteAgent(
            core, Verifier(setup.genesis), None, self._handle_adoption, min_height=min_height
        )
        self._has_agent.set()
        self._refresh_set_points()

    def _advance_time(self) -> int:
        time_ms = self._clock.get_time_ms()
        if self._controller and self._agent and time_ms >= self._refresh_ms:
            if (interval := time_ms // INTERVAL_MS) > self._controller.interval:
                self._controller.advance_interval(interval)
                self._agent.core.advance_start(interval)
                self._hearing_request_times_ms.clear()
            self._refresh_set_points()
        return time_ms

    def _handle_adoption(self, verified: VerifiedRow) -> None:
        row, schedule = verified.row, verified.header.outcome.schedule
        if self._controller is None or schedule is None or schedule.binding_interval is None:
            raise ValueError(f"the row at height {verified.header.context.height} is not confirmed")
        self._controller.record_commitment(
            Commitment(
                schedule.height, schedule.solve, row.first_interval, schedule.binding_interval, row.power_w
            )
        )
        self._refresh_set_points()
        _logger.info(
            "the schedule of solve %d binds from %s%s",
            schedule.solve,
            format_time(schedule.binding_interval * INTERVAL_MS),
            "; it holds this site, which was not heard" if row.is_held else "",
            extra={"height": schedule.height, "solve": schedule.solve, "is_held": row.is_held},
        )

    def _refresh_set_points(self) -> None:
        if self._controller is not None:
            time_ms = self._clock.get_time_ms()
            self.set_points = self._controller.compute_set_points(time_ms)
            self._refresh_ms = self._controller.get_next_change_ms(time_ms)
            self._notify_listeners()

    def _request_solve(self) -> None:
        # While offline it would only queue up; `_request_hearing` makes up for it.
        if self._agent is not None and self._agent.client.links.relay is not None:
            self._agent.request_solve()

    def _request_hearing(self, time_ms: int) -> None:
        """Ask for a re-solve if the site has no row yet, or is held, as after a start during a solve."""
        client, times_ms = self._agent.client if self._agent else None, self._hearing_request_times_ms
        if client is None or client.links.relay is None or not client.height or client.request is not None:
            return
        # With a new state directory, the row came from other inputs, or from a thief of the old key.
        has_bid = self._solve_store.read_solve() is not None
        is_heard = has_bid and client.row is not None and not client.row.row.is_held
        is_due = not times_ms or time_ms >= times_ms[-1] + HEARING_REQUEST_SPACING_MS
        # The ledger keeps a request until a solve starts, so repeating it only uses up the site's allowance.
        height = 0 if client.row is None else client.row.header.context.height
        if is_heard or not is_due or height == self._hearing_request_height:
            return
        if len(times_ms) < MAX_HEARING_REQUEST_COUNT_PER_INTERVAL:
            times_ms.append(time_ms)
            self._hearing_request_height = height
            self._request_solve()

    def _notify_listeners(self) -> None:
        for event in self._listeners:
            event.set()
