"""Derives a supplier's prices from the day-ahead market's, and a solar array's output from the weather."""

import importlib.util
from collections.abc import Collection, Mapping
from dataclasses import replace
from pathlib import Path
from typing import Final

import numpy as np

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.settings import DAY_AHEAD_COLUMN, ForecastSettings
from gridquorum.site.inputs.profiles import Column

# In units of account, of which a typical kWh costs 0.06 to 0.6.
MAX_ADDER_PER_KWH: Final = 2.0


def check_settings(
    path: Path, settings: ForecastSettings, column_names: Collection[str], account_unit_value: float
) -> None:
    """`column_names` are those that the devices use."""
    for table, names in (("prices", settings.prices), ("solar", settings.solar)):
        for name in names.keys() - column_names:
            raise InputError(
                f"{path}, `forecast.{table}`: no device uses the column {name!r}"
                + suggest_name(name, column_names)
            )
    for name, terms in settings.prices.items():
        if abs(terms.adder_per_kwh) > (max_adder := MAX_ADDER_PER_KWH * account_unit_value / terms.factor):
            raise InputError(
                f"{path}, `forecast.prices.{name}`: `adder_per_kwh` = {terms.adder_per_kwh:g} is beyond "
                f"{max_adder:g} per kWh; if it is per MWh, write {terms.adder_per_kwh / 1000:g}"
            )
    for name in settings.prices.keys() & settings.solar.keys():
        raise InputError(f"{path}: the column {name!r} is in both `forecast.prices` and `forecast.solar`")
    for name in settings.sources_by_name.keys() & set().union(*settings.sources_by_name.values()):
        raise InputError(f"{path}, `forecast`: the column {name!r} cannot be both derived and a source")
    if settings.solar and importlib.util.find_spec("pvlib") is None:
        raise InputError(f"{path}: `forecast.solar` needs pvlib; install `gridquorum[solar]`")


def check_irradiances(settings: ForecastSettings, columns: Mapping[str, Column], first_interval: int) -> None:
    """Check a file's own `columns`. A stored or repeated day may belong to another season or position."""
    for array in settings.solar.values():
        if (column := columns.get(array.irradiance)) is not None:
            from gridquorum.site.forecasting.solar import check_irradiance

            check_irradiance(array, first_interval, column.values[first_interval - column.first_interval :])


def list_replaced_names(settings: ForecastSettings, ends: Mapping[str, int]) -> set[str]:
    """Return the columns whose sources reach further than the user's own values.

    `ends` has each known column's first interval that is only a guess.
    """
    return {
        name
        for name, sources in settings.sources_by_name.items()
        if ends.get(name, 0) < min(ends.get(source, 0) for source in sources)
    }


def list_derivable_names(settings: ForecastSettings, ends: Mapping[str, int]) -> set[str]:
    return {name for name, sources in settings.sources_by_name.items() if ends.keys() >= set(sources)}


def add_derived_columns(
    settings: ForecastSettings, forecast: Forecast, ends: Mapping[str, int], gaps: Mapping[str, list[int]]
) -> Forecast:
    """The user's own values apply until their end, except in the intervals of `gaps`."""
    columns, replaced_names = dict(forecast.columns), list_replaced_names(settings, ends)
    for name in sorted(replaced_names | (list_derivable_names(settings, ends) & gaps.keys())):
        derived = _derive_column(settings, name, forecast)
        intervals = forecast.first_interval + np.arange(len(derived))
        is_derived = (intervals >= ends.get(name, 0)) & (name in replaced_names)
        is_derived |= np.isin(intervals, gaps.get(name, ()))
        columns[name] = np.where(is_derived, derived, columns.get(name, derived))
    return replace(forecast, columns=columns)


def _derive_column(settings: ForecastSettings, name: str, forecast: Forecast) -> FloatArray:
    if terms := settings.prices.get(name):
        return terms.factor * (forecast.columns[DAY_AHEAD_COLUMN] + terms.adder_per_kwh)
    # Only an agent that uses pvlib pays for its import.
    from gridquorum.site.forecasting.solar import compute_solar_profile

    return compute_solar_profile(settings.solar[name], forecast)
