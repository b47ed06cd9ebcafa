"""A charging point. Each session is a window: the whole intervals during which the vehicle is there."""

import bisect
import math
from collections.abc import Sequence
from functools import cached_property
from typing import NamedTuple
from zoneinfo import ZoneInfo

from gridquorum.common.device_state import State
from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_HOURS, INTERVAL_MS, INTERVAL_SECONDS
from gridquorum.site.devices.model import MIN_REPORTED_SHORTFALL_KWH, Coupling
from gridquorum.site.devices.windowed_load import Window, WindowedLoadModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import ChargingSession, EvCharger


class Stay(NamedTuple):
    arrival_ms: int
    departure_ms: int
    intervals: range


class EvChargerModel(WindowedLoadModel[EvCharger]):
    def __init__(self, device: EvCharger, start_interval: int) -> None:
        super().__init__(device, start_interval)
        self._windows = [Window(get_session_intervals(item), item.energy_kwh) for item in device.sessions]
        self._stays = [
            Stay(convert_to_ms(item.arrival), convert_to_ms(item.departure), get_session_intervals(item))
            for item in sorted(device.sessions, key=lambda item: item.arrival.timestamp())
        ]

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, ELECTRICITY, 1.0)]

    def find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[Window]:
        """A vehicle that arrived before the first plan still needs all of its energy."""
        return [
            Window(range(max(intervals.start, self.start_interval), intervals.stop), energy_kwh)
            for intervals, energy_kwh in self._windows
            if max(intervals.start, first, self.start_interval) < min(intervals.stop, end)
        ]

    def compute_known_shortfall_kwh(self, window: Window) -> float:
        if isinstance(max_kw := self.device.max_kw, str):
            return 0.0
        return max(window.energy_kwh - max_kw * INTERVAL_HOURS * len(window.intervals), 0.0)

    def describe_unreachable_sessions(self, time_ms: int) -> list[str]:
        """Return a warning for each session within a day of `time_ms` that is too short for its energy."""
        return [
            f"{self.label}: {problem}"
            for session, problem in self._unreachable_sessions
            if convert_to_ms(session.arrival) - HORIZON * INTERVAL_MS
            < time_ms
            < convert_to_ms(session.departure)
        ]

    @cached_property
    def _unreachable_sessions(self) -> list[tuple[ChargingSession, str]]:
        problems = ((item, describe_unreachable_session(self.device, item)) for item in self.device.sessions)
        return [(session, problem) for session, problem in problems if problem]

    def advance_state(
        self, forecast: Forecast, interval: int, state: State, controls_kw: Sequence[float]
    ) -> State:
        """Energy counts from the arrival on, unless another vehicle was there in the same interval."""
        start_ms = interval * INTERVAL_MS
        if self.is_occupied(start_ms + INTERVAL_MS - 1) and not self.is_occupied(start_ms):
            return self.advance_within(forecast, interval, state, controls_kw, 1.0)
        return super().advance_state(forecast, interval, state, controls_kw)

    def find_stay(self, time_ms: int) -> Stay | None:
        """Return the latest session that has begun at `time_ms`."""
        count = bisect.bisect(self._stays, time_ms, key=lambda item: item.arrival_ms)
        return self._stays[count - 1] if count else None

    def is_occupied(self, time_ms: int) -> bool:
        return (stay := self.find_stay(time_ms)) is not None and time_ms < stay.departure_ms


def get_session_intervals(session: ChargingSession) -> range:
    arrival, departure = (
        time.timestamp() / INTERVAL_SECONDS for time in (session.arrival, session.departure)
    )
    return range(math.ceil(arrival), math.floor(departure))


def describe_unreachable_session(charger: EvCharger, session: ChargingSession) -> str | None:
    """A `max_kw` that varies is known only when a plan is made, which then warns."""
    if isinstance(charger.max_kw, str):
        return None
    reachable_kwh = charger.max_kw * INTERVAL_HOURS * len(get_session_intervals(session))
    if session.energy_kwh <= reachable_kwh + MIN_REPORTED_SHORTFALL_KWH:
        return None
    return (
        f"the session that arrives at {session.arrival.isoformat()} gets {reachable_kwh:g} of its "
        f"{session.energy_kwh:g} kWh, since `max_kw` = {charger.max_kw:g} applies in whole intervals only"
    )
