"""Loads that need an amount of energy in a daily window."""

import math
from collections.abc import Sequence
from zoneinfo import ZoneInfo

from gridquorum.protocol.units import HORIZON, INTERVAL_HOURS, MARKETS
from gridquorum.site.devices.daily_windows import find_daily_windows
from gridquorum.site.devices.model import Coupling
from gridquorum.site.devices.windowed_load import Window, WindowedLoadModel
from gridquorum.site.forecast import Forecast
from gridquorum.site.specification import ShiftableLoad


class ShiftableLoadModel(WindowedLoadModel[ShiftableLoad]):
    def get_couplings(self, forecast: Forecast, first_interval: int, count: int) -> Sequence[Coupling]:
        return [Coupling(0, MARKETS.index(self.device.market), 1.0)]

    def find_windows(self, timezone: ZoneInfo, first: int, end: int) -> list[Window]:
        load = self.device
        min_count = HORIZON  # A capacity that varies may need the window's usual length.
        if not isinstance(load.max_kw, str) and load.energy_kwh < HORIZON * INTERVAL_HOURS * load.max_kw:
            min_count = math.ceil(load.energy_kwh / (INTERVAL_HOURS * load.max_kw))
        windows = find_daily_windows(load.window, timezone, first, end, min_count)
        return [Window(item, load.energy_kwh) for item in windows]
