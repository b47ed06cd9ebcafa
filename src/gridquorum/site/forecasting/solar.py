"""Computes a solar array's output from the irradiance. It needs the extra `solar`."""

from typing import Final

import numpy as np
import pandas
import pvlib

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import INTERVAL_SECONDS, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.settings import SolarArray
from gridquorum.site.inputs.profiles import format_interval

# Clouds' edges can raise the irradiance above the solar constant of 1,361 W/m2.
MAX_IRRADIANCE: Final = 1500.0
# A sensor's offset. An hourly row keeps its mean for less than an hour of darkness.
MAX_NIGHT_IRRADIANCE: Final = 50.0
NIGHT_ZENITH_DEG: Final = 100.0
# An overcast sky gives over 20 W/m2 at this zenith angle, so a column below 2 is in kW/m2.
DAY_ZENITH_DEG: Final = 75.0
MIN_DAY_IRRADIANCE: Final = 2.0
MAX_ROW_INTERVAL_COUNT: Final = 4
# The sun's weight in twilight, where the cosine of its zenith angle is 0 or less.
MIN_SUN_WEIGHT: Final = 0.001
# Of crystalline silicon.
POWER_COEFFICIENT_PER_K: Final = -0.004


def compute_solar_profile(array: SolarArray, forecast: Forecast) -> FloatArray:
    """Return the output per peak power in each interval of the column `array.irradiance`."""
    irradiance = forecast.columns[array.irradiance]
    times = _list_times(forecast.first_interval, len(irradiance))
    zenith_deg, azimuth_deg = _compute_sun_position(array, times)
    irradiance = np.where(zenith_deg > NIGHT_ZENITH_DEG, 0, _spread_row_means(irradiance.clip(0), zenith_deg))
    parts = pvlib.irradiance.erbs(irradiance, zenith_deg, times.day_of_year.to_numpy())
    on_plane = pvlib.irradiance.get_total_irradiance(
        array.tilt_deg, array.azimuth_deg, zenith_deg, azimuth_deg, parts["dni"], irradiance, parts["dhi"]
    )["poa_global"]
    ambient_c = forecast.get_series(array.ambient_c, forecast.first_interval, len(irradiance))
    cell_c = pvlib.temperature.faiman(on_plane, ambient_c)
    output = pvlib.pvsystem.pvwatts_dc(on_plane, cell_c, 1.0, POWER_COEFFICIENT_PER_K)
    return np.asarray(output * (1 - array.loss_fraction), np.float64).clip(0, 1)


def check_irradiance(array: SolarArray, first_interval: int, values: FloatArray) -> None:
    """`values` begin at `first_interval`, and are NaN where unknown."""
    zenith_deg, _ = _compute_sun_position(array, _list_times(first_interval, len(values)))
    is_low = np.nanmax(values, initial=0) < MIN_DAY_IRRADIANCE
    is_in_kw = (values > 0) & (zenith_deg < DAY_ZENITH_DEG) & is_low
    for is_wrong, cause in (
        ((values > MAX_IRRADIANCE) | (values < -MAX_NIGHT_IRRADIANCE), "which is no irradiance in W/m2"),
        (is_in_kw, "in daylight; convert it to W/m2"),
        (
            (values > MAX_NIGHT_IRRADIANCE) & (zenith_deg > NIGHT_ZENITH_DEG),
            "at night; check the file's time zone, and the array's `latitude_deg` and `longitude_deg`",
        ),
    ):
        for index in np.flatnonzero(is_wrong)[:1].tolist():
            time = format_interval(first_interval + index)
            raise InputError(f"column {array.irradiance!r} is {values[index]:g} at {time}, {cause}")


def _spread_row_means(irradiance: FloatArray, zenith_deg: FloatArray) -> FloatArray:
    """Share a row's mean among its intervals by the sun's height. Equal neighbours count as one row."""
    rows = np.cumsum(np.diff(irradiance, prepend=irradiance[0]) != 0)
    weights, counts = np.cos(np.radians(zenith_deg)).clip(MIN_SUN_WEIGHT), np.bincount(rows)[rows]
    shares = counts * weights / np.bincount(rows, weights)[rows]
    return np.where(counts <= MAX_ROW_INTERVAL_COUNT, irradiance * shares, irradiance)


def _list_times(first_interval: int, count: int) -> pandas.DatetimeIndex:
    """Return the middle of each interval."""
    seconds = (first_interval + np.arange(count)) * INTERVAL_SECONDS + INTERVAL_SECONDS // 2
    return pandas.to_datetime(seconds, unit="s", utc=True)


def _compute_sun_position(array: SolarArray, times: pandas.DatetimeIndex) -> tuple[FloatArray, FloatArray]:
    """Return the zenith angles and the azimuths, in degrees."""
    sun = pvlib.solarposition.get_solarposition(times, array.latitude_deg, array.longitude_deg)
    return sun["zenith"].to_numpy(), sun["azimuth"].to_numpy()
