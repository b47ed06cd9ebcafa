"""A plan's intervals, and the series and daily windows that fall into them."""

import datetime

import numpy as np

INTERVAL_COUNT = 96
INTERVAL_MINUTES = 15
INTERVAL_SECONDS = 900
DT = 0.25


def get_series(forecast, series, first_interval):
    if not isinstance(series, str):
        return np.full(INTERVAL_COUNT, series)
    return forecast.get_series(series, first_interval, INTERVAL_COUNT)


def list_windows(device, timezone, first_interval):
    """Yield the start and end of each window that overlaps the plan, as indexes into the plan."""
    first_date = datetime.datetime.fromtimestamp(first_interval * INTERVAL_SECONDS, timezone).date()

    def get_index(day, time):
        instant = datetime.datetime.combine(first_date + datetime.timedelta(days=day), time, timezone)
        return int(instant.timestamp()) // INTERVAL_SECONDS - first_interval

    for day in range(-1, 3):
        start = get_index(day, device.window_start)
        end = get_index(day + (device.window_end <= device.window_start), device.window_end)
        weekday = f"{first_date + datetime.timedelta(days=day):%a}".lower()
        is_active = not device.weekdays or weekday in [name[:3].lower() for name in device.weekdays]
        if is_active and max(start, 0) < min(end, INTERVAL_COUNT):
            yield start, end
