"""A simulated building's controller, which talks to its site's agent through the agent's HTTP interface."""

import asyncio
import datetime
import logging
from collections.abc import Callable
from typing import Final

import aiohttp
import msgspec
import numpy as np

from gridquorum.client.readings import format_reading
from gridquorum.common.device_state import State
from gridquorum.config.times import convert_to_ms, format_time
from gridquorum.network import Clock
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, MARKET_COUNT
from gridquorum.simulation.physics.equipment import SimulatedDevice
from gridquorum.simulation.scenario import Scenario
from gridquorum.site.control.messages import Measurement, SetPoints
from gridquorum.site.devices.model import require_state
from gridquorum.site.forecasting.repeating_forecast import RepeatingForecast
from gridquorum.site.inputs.input_checks import list_column_names
from gridquorum.site.live.messages import InputKind
from gridquorum.site.specification import Storage, ThermalZone

POLL_S: Final = 1.0
MEASUREMENT_PERIOD_MS: Final = 300_000
FORECAST_PERIOD_MS: Final = HORIZON * INTERVAL_MS
FORECAST_INTERVAL_COUNT: Final = 3 * HORIZON
MAX_READING_COUNT_PER_POST: Final = 100

_logger: Final = logging.getLogger(__name__)


class SitePower(msgspec.Struct, frozen=True):
    """What a building draws under its set-points, by market and by interval from `first_interval` on."""

    site: int
    first_interval: int
    power_w: list[list[int]]


class Building:
    """`on_power` is called whenever the set-points or an outage change the building's draw."""

    def __init__(
        self,
        scenario: Scenario,
        site: int,
        clock: Clock,
        on_power: Callable[[SitePower], None],
        states: list[State] | None,
    ) -> None:
        self._scenario, self._site, self._clock, self._on_power = scenario, site, clock, on_power
        self._specification = specification = scenario.sites[site]
        time_ms, profiles = self._get_time_ms(), scenario.forecast
        # A trial runs until it is stopped, which can be after the profiles' end.
        self._forecast = RepeatingForecast(profiles.first_interval, profiles.columns, profiles.timezone)
        self.devices = [
            SimulatedDevice(device, self._forecast, time_ms, states[index] if states else None)
            for index, device in enumerate(specification.devices)
        ]
        self.plants = {index: item.plant for index, item in enumerate(self.devices) if item.plant is not None}
        self._readings: list[Entry] = []
        self._has_news = asyncio.Event()
        self._forecast_due_ms = self._measurement_due_ms = 0
        self._set_points_data = b""
        self._end_interval = 0

    def add_reading(self, entry: Entry) -> None:
        self._readings.append(entry)
        self._has_news.set()

    def change_outage(self, device_type: str, is_start: bool) -> None:
        self._advance_devices()
        for device in self.devices:
            if device.model.device.type_name == device_type:
                device.change_outage(is_start)
        self._report_power()
        self._measurement_due_ms = 0
        self._has_news.set()

    async def run(self, session: aiohttp.ClientSession) -> None:
        """`session` has the agent's address and token. While the agent is down, the set-points stay."""
        while True:
            self._has_news.clear()
            try:
                await self._send_inputs(session)
                async with session.get("/set-points", raise_for_status=True) as response:
                    self._adopt_set_points(await response.read())
            except (aiohttp.ClientError, TimeoutError) as error:
                _logger.debug("the agent of site %d does not answer: %r", self._site, error)
            timer = asyncio.get_running_loop().call_later(POLL_S, self._has_news.set)
            await self._has_news.wait()
            timer.cancel()

    async def _send_inputs(self, session: aiohttp.ClientSession) -> None:
        while readings := self._readings[:MAX_READING_COUNT_PER_POST]:
            await self._post(session, InputKind.READING, "\n".join(map(format_reading, readings)).encode())
            del self._readings[: len(readings)]
        if (time_ms := self._clock.get_time_ms()) >= self._forecast_due_ms:
            if data := self._format_forecast(time_ms // INTERVAL_MS):
                await self._post(session, InputKind.FORECAST, data)
            self._forecast_due_ms = time_ms + FORECAST_PERIOD_MS
        if time_ms >= self._measurement_due_ms:
            # An outage that begins during a request sets it to 0 again.
            self._measurement_due_ms = time_ms + MEASUREMENT_PERIOD_MS
            try:
                for measurement in self._measure_devices(time_ms):
                    await self._post(session, InputKind.STATE, msgspec.json.encode(measurement))
            except BaseException:
                self._measurement_due_ms = 0
                raise

    async def _post(self, session: aiohttp.ClientSession, kind: InputKind, data: bytes) -> None:
        async with session.post(f"/{kind}", data=data) as response:
            if response.status == 400:
                _logger.warning("site %d refused a %s: %s", self._site, kind, await response.text())
            else:
                response.raise_for_status()

    def _format_forecast(self, interval: int) -> bytes:
        """The first row also stands for the intervals before the scenario's start."""
        forecast, names = self._forecast, sorted(list_column_names([self._specification]))
        if not names:
            return b""
        lines = [",".join(["timestamp", *(f'"{name}"' for name in names)])]
        for index in range(interval, interval + FORECAST_INTERVAL_COUNT):
            values = (forecast.get_series(name, max(index, forecast.first_interval), 1)[0] for name in names)
            lines.append(",".join([format_time(index * INTERVAL_MS), *map(str, values)]))
        return "\n".join(lines).encode()

    def _measure_devices(self, time_ms: int) -> list[Measurement]:
        self._advance_devices()
        time = datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC)
        return [
            Measurement(
                str(device.model.device.name),
                time,
                temperature_c=require_state(device.state)
                if isinstance(device.model.device, ThermalZone)
                else None,
                stored_kwh=require_state(device.state) if isinstance(device.model.device, Storage) else None,
                is_on=None if device.plant is None else device.plant.state.is_on,
                in_service=device.is_in_service,
            )
            for device in self.devices
        ]

    def _adopt_set_points(self, data: bytes) -> None:
        if data == self._set_points_data:
            return
        self._set_points_data = data
        self._advance_devices()
        by_name = msgspec.json.decode(data, type=SetPoints).devices
        for device in self.devices:
            # Of two set-points in one interval the earlier applies; the agent removes it when it expires.
            controls_kw = {
                convert_to_ms(datetime.datetime.fromisoformat(item.start)) // INTERVAL_MS: item.controls_kw
                for item in reversed(by_name.get(str(device.model.device.name), []))
            }
            device.set_controls(controls_kw)
            self._end_interval = max(controls_kw, default=self._end_interval - 1) + 1
        self._report_power()

    def _report_power(self) -> None:
        if intervals := range(self._get_time_ms() // INTERVAL_MS, self._end_interval):
            draw_kw = np.zeros((MARKET_COUNT, len(intervals)))
            for device in self.devices:
                draw_kw += device.compute_draw_kw(intervals)
            self._on_power(
                SitePower(self._site, intervals.start, np.rint(1000 * draw_kw).astype(int).tolist())
            )

    def _advance_devices(self) -> None:
        for device in self.devices:
            device.advance(self._get_time_ms())
            while device.plant is not None and device.plant.broken_set_points:
                interval, rule = device.plant.broken_set_points.pop()
                name, start = device.model.label, format_time(interval * INTERVAL_MS)
                _logger.warning(
                    "site %d: the set-point of %s for %s breaks %s", self._site, name, start, rule
                )

    def _get_time_ms(self) -> int:
        """The devices stand still until the scenario's start."""
        return max(self._clock.get_time_ms(), self._scenario.start_interval * INTERVAL_MS)
