"""Generates the weather, prices and load shapes of a district in northern England."""

import datetime
from dataclasses import dataclass
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray

SHAPE_VARIANT_COUNT = 12
LATITUDE_RADIANS = np.radians(53.5)
DECIMAL_COUNT = 4

# Local start and end hour of production, and the share of it that runs at weekends.
_SHIFT_PATTERNS = ((7.0, 17.0, 0.0), (6.0, 22.0, 0.3), (8.0, 18.0, 0.1), (-2.0, 26.0, 0.8))


@dataclass(frozen=True)
class _Calendar:
    local_hour: FloatArray
    solar_hour: FloatArray
    day_of_year: FloatArray
    is_weekday: FloatArray


def generate_profiles(
    timestamps: list[datetime.datetime], timezone: ZoneInfo, rng: np.random.Generator
) -> dict[str, FloatArray]:
    """Return every column that a generated device can name, rounded as it is written."""
    local_times = [timestamp.astimezone(timezone) for timestamp in timestamps]
    calendar = _Calendar(
        local_hour=np.array([time.hour + time.minute / 60 for time in local_times]),
        solar_hour=np.array([time.timestamp() / 3600 % 24 for time in local_times]),
        day_of_year=np.array([time.timetuple().tm_yday + time.hour / 24 for time in local_times]),
        is_weekday=np.array([float(time.weekday() < 5) for time in local_times]),
    )
    columns = _generate_weather(calendar, rng)
    columns |= _generate_prices(calendar, columns["solar"], rng)
    is_occupied = calendar.is_weekday * (calendar.local_hour >= 7) * (calendar.local_hour < 19)
    columns["office_min_c"] = 16 + 4 * is_occupied
    columns["office_max_c"] = 29 - 3 * is_occupied
    for variant in range(SHAPE_VARIANT_COUNT):
        for name, shape in _generate_load_shapes(calendar, columns["ambient_c"], variant, rng).items():
            noise = 0.03 * _generate_noise(len(timestamps), correlation_hours=2, rng=rng)
            columns[f"{name}_{variant}"] = np.clip(shape * (1 + noise), 0, 1)
    return {name: values.round(DECIMAL_COUNT) + 0.0 for name, values in columns.items()}


def _generate_noise(count: int, correlation_hours: float, rng: np.random.Generator) -> FloatArray:
    """Return smooth noise of about unit variance, bounded so that long scenarios have no wilder extremes."""
    step = correlation_hours * HORIZON / 24
    knots = np.clip(rng.standard_normal(int(count / step) + 2), -2, 2)
    return np.interp(np.arange(count) / step, np.arange(len(knots)), knots)


def _compute_daily_window(hour: FloatArray, start_hour: float, end_hour: float) -> FloatArray:
    """Return 1 between the hours and 0 outside, with ramps of about an hour."""
    return np.asarray((np.tanh(2 * (hour - start_hour)) - np.tanh(2 * (hour - end_hour))) / 2)


def _generate_weather(calendar: _Calendar, rng: np.random.Generator) -> dict[str, FloatArray]:
    count = len(calendar.local_hour)
    summer = -np.cos(2 * np.pi * (calendar.day_of_year - 20) / 365.25)
    daily_swing = (3.2 + 1.2 * summer) * np.cos(2 * np.pi * (calendar.solar_hour - 14.5) / 24)
    ambient_c = 10 + 7 * summer + daily_swing + 2.5 * _generate_noise(count, 36, rng)

    declination = -0.409 * np.cos(2 * np.pi * (calendar.day_of_year + 10) / 365.25)
    hour_angle = 2 * np.pi * (calendar.solar_hour - 12) / 24
    sun_height = np.sin(LATITUDE_RADIANS) * np.sin(declination)
    sun_height += np.cos(LATITUDE_RADIANS) * np.cos(declination) * np.cos(hour_angle)
    clearness = 0.65 + 0.18 * _generate_noise(count, 18, rng) + 0.08 * _generate_noise(count, 1, rng)
    return {
        "ambient_c": ambient_c,
        "solar": np.maximum(sun_height, 0) * np.clip(clearness, 0.1, 1),
        "cop": 2.6 + 0.06 * ambient_c,
    }


def _generate_prices(
    calendar: _Calendar, solar: FloatArray, rng: np.random.Generator
) -> dict[str, FloatArray]:
    count = len(solar)
    winter = np.cos(2 * np.pi * (calendar.day_of_year - 15) / 365.25)
    daytime = _compute_daily_window(calendar.local_hour, 7, 22)
    evening_peak = calendar.is_weekday * _compute_daily_window(calendar.local_hour, 16, 19.5)
    wholesale = 0.07 + 0.01 * winter + 0.04 * daytime + (0.07 + 0.03 * winter) * evening_peak - 0.05 * solar
    wholesale += 0.012 * _generate_noise(count, 24, rng) + 0.004 * _generate_noise(count, 1, rng)
    wholesale = wholesale[np.arange(count) // 2 * 2]  # The market settles half-hourly.
    gas_price = 0.048 + 0.004 * winter + 0.002 * _generate_noise(count, 72, rng)
    gas_price = gas_price[np.arange(count) // HORIZON * HORIZON]
    return {
        "import_price": wholesale + 0.05 + 0.03 * evening_peak,
        "export_price": wholesale - 0.02,
        "boiler_cost": gas_price / 0.9,
        "chp_cost": gas_price / 0.38 + 0.012,
    }


def _generate_load_shapes(
    calendar: _Calendar, ambient_c: FloatArray, variant: int, rng: np.random.Generator
) -> dict[str, FloatArray]:
    hour = calendar.local_hour + rng.uniform(-0.75, 0.75)
    start_hour, end_hour, weekend_share = _SHIFT_PATTERNS[variant % len(_SHIFT_PATTERNS)]
    production = _compute_daily_window(hour, start_hour, end_hour)
    production *= weekend_share + (1 - weekend_share) * calendar.is_weekday
    occupancy = _compute_daily_window(hour, 7.5, 18.5) * (0.1 + 0.9 * calendar.is_weekday)
    cooling = np.clip((ambient_c - 16) / 12, 0, 1)
    heating = np.clip((15.5 - ambient_c) / 20, 0, 1)
    idle_share = rng.uniform(0.2, 0.35)
    return {
        "factory": idle_share + (0.92 - idle_share) * production,
        "office": 0.24 + occupancy * (0.56 + 0.16 * cooling),
        "continuous": 0.7 + 0.16 * _compute_daily_window(hour, 7, 20) + 0.08 * cooling,
        "heat": 0.12 + 0.25 * production + 0.6 * heating,
    }
