"""A charging point. Each session is a window: the whole intervals during which the vehicle is there."""

import math
from collections.abc import Sequence
from zoneinfo import ZoneInfo

from gridquorum.protocol.units import ELECTRICITY, INTERVAL_HOURS, INTERVAL_SECONDS
from gridquorum.site.devices.model import MIN_REPORTED_SHORTFALL_KWH, Coupling
from gridquorum.site.devices.windowed_load import Window, WindowedLoadModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import ChargingSession, EvCharger


class EvChargerModel(WindowedLoadModel[EvCharger]):
    def __init__(self, device: EvCharger, start_interval: int) -> None:
        super().__init__(device, start_interval)
        self._windows = [Window(get_session_intervals(item), item.energy_kwh) for item in device.sessions]

    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, ELECTRICITY, 1.0)]

    def find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[Window]:
        """A vehicle that arrived before the first plan still needs all of its energy."""
        return [
            Window(range(max(intervals.start, self.start_interval), intervals.stop), energy_kwh)
            for intervals, energy_kwh in self._windows
            if max(intervals.start, first, self.start_interval) < min(intervals.stop, end)
        ]

    def find_stay(self, interval: int) -> Window | None:
        """Return the window of the latest session whose first interval is not after `interval`."""
        begun = [item for item in self._windows if item.intervals.start <= interval]
        return max(begun, key=lambda item: item.intervals.start, default=None)


def get_session_intervals(session: ChargingSession) -> range:
    arrival, departure = (
        time.timestamp() / INTERVAL_SECONDS for time in (session.arrival, session.departure)
    )
    return range(math.ceil(arrival), math.floor(departure))


def describe_unreachable_session(charger: EvCharger, session: ChargingSession) -> str | None:
    reachable_kwh = charger.max_kw * INTERVAL_HOURS * len(get_session_intervals(session))
    if session.energy_kwh <= reachable_kwh + MIN_REPORTED_SHORTFALL_KWH:
        return None
    return (
        f"the session that arrives at {session.arrival.isoformat()} gets {reachable_kwh:g} of its "
        f"{session.energy_kwh:g} kWh, since `max_kw` = {charger.max_kw:g} applies in whole intervals only"
    )
