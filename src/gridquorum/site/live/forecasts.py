"""Keeps the last good forecast, on disk as well, and completes it with the columns that the agent derives."""

import logging
import operator
import sys
import tempfile
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import numpy as np

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.control.records import SiteRecord
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.derived_columns import (
    add_derived_columns,
    check_irradiances,
    list_derivable_names,
    list_replaced_names,
)
from gridquorum.site.forecasting.load_attribution import find_load_columns
from gridquorum.site.forecasting.load_store import LoadStore
from gridquorum.site.forecasting.price_documents import convert_price_document, is_price_document
from gridquorum.site.forecasting.repeating_forecast import UTC, RepeatingForecast
from gridquorum.site.inputs.input_checks import (
    GRID_LIMIT_KEYS,
    LEVEL_KEYS,
    LIMIT_KEYS,
    SiteChecker,
    list_column_names,
    list_non_negative_names,
)
from gridquorum.site.inputs.profile_format import ProfileFormat
from gridquorum.site.inputs.profile_table import has_column
from gridquorum.site.inputs.profile_updates import KnownColumn, read_update
from gridquorum.site.inputs.profiles import (
    Column,
    Profiles,
    format_interval,
    get_offset_interval_count,
)
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.planner import SitePlanner, get_max_price
from gridquorum.site.specification import Device, Grid, Pv, SiteSpecification, Tariff, ThermalZone

MAX_FORECAST_DAY_COUNT: Final = 400
# A shorter file is a patch, whose spacing says nothing about later ones.
MIN_REGULAR_INTERVAL_COUNT: Final = HORIZON // 2
# A smaller change in the next interval, per a column's largest magnitude, waits for the next roll.
MATERIAL_CHANGE_FRACTION: Final = 0.05
_KIND: Final = "forecast"

_logger: Final = logging.getLogger(__name__)


class _StoredForecast(msgspec.Struct, frozen=True):
    first_interval: int
    end_interval: int
    columns: dict[str, list[float]]
    # In intervals. It applies to a column that `row_spacings` lacks.
    row_spacing: int | None = None
    # `end_interval` is the earliest of these, and applies to a column without one.
    column_ends: dict[str, int] = {}
    row_spacings: dict[str, int] = {}
    # The columns whose plan repeats past rows of their file.
    repeated_names: list[str] = []
    # Of the latest file.
    warnings: list[str] = []
    # By column, the intervals before its end that the agent predicts or derives.
    column_gaps: dict[str, list[int]] = {}


class _Update(NamedTuple):
    # The file's values, with those that it lacks.
    forecast: Forecast
    # By column, the first interval that is only a guess.
    column_ends: dict[str, int]
    # The file's values of the interval in progress, or NaN.
    current_values: dict[str, float]
    row_spacings: dict[str, int]
    repeated_names: list[str]
    warnings: list[str]
    column_gaps: dict[str, list[int]]


class ForecastStore:
    def __init__(
        self,
        setup: SiteSetup,
        interval: int,
        start_write: Callable[[Callable[[], None]], object] = operator.call,
    ) -> None:
        """`start_write` runs a write, and may do so on another thread."""
        self._setup, self._start_write = setup, start_write
        self._path = setup.state_directory / "forecast.json"
        self._column_names = list_column_names([setup.specification])
        self._settings = setup.config.forecast
        source_names = set().union(*self._settings.sources_by_name.values())
        self._input_names = self._column_names | source_names
        self.load_columns = find_load_columns(setup.specification)
        self._loads = LoadStore(
            setup.state_directory / "loads.json", self.load_columns, setup.timezone, start_write
        )
        # Any change of a limit within the plan is material. Only a grid's applies to the current interval.
        self._material_names = list_column_names([setup.specification], LIMIT_KEYS)
        self._limit_names = list_column_names([setup.specification], GRID_LIMIT_KEYS)
        devices = setup.specification.devices
        self._solar_names = {str(device.profile) for device in devices if isinstance(device, Pv)}
        self._solar_names |= {str(device.ambient_c) for device in devices if isinstance(device, ThermalZone)}
        self._solar_names |= {name for array in self._settings.solar.values() for name in array.source_names}
        self._row_spacings: dict[str, int] = {}
        self._repeated_names: list[str] = []
        # The district's, which a quorum can change.
        self.parameters = setup.members.parameters
        # Both are None before the first, and lack the columns that are unknown. One has no predicted loads.
        self._own: Forecast | None = None
        self.forecast = self._loads.extend_forecast(None, {}, {})
        self._file_warnings: list[str] = []
        self._column_ends: dict[str, int] = {}
        self._column_gaps: dict[str, list[int]] = {}
        if not self._column_names:
            self.forecast = Forecast(interval, {}, setup.timezone)
            _log_warnings(self._check_devices(Profiles({}, {}, []), self.forecast, {}))
        elif self._path.exists():
            self._use(read_versioned_file(self._path, _KIND).decode_content(_StoredForecast))

    @property
    def missing_names(self) -> set[str]:
        """The columns that the device file uses and the forecast lacks."""
        return self._column_names.difference(self.forecast.columns if self.forecast else ())

    @property
    def end_interval(self) -> int | None:
        """The first interval in which a column is only repeated; None if the agent derives them all."""
        derived_names = self._list_replaced_names() | self._loads.predicted_names
        return min(
            (end for name, end in self._column_ends.items() if name not in derived_names), default=None
        )

    @property
    def warnings(self) -> list[str]:
        short_names = self._loads.list_short_histories()
        return (
            self._file_warnings
            + [
                f"the load {name!r} is predicted from less than a week of measurements; send its `history`"
                for name in short_names
                if self._column_ends.get(name, 0) < self._loads.interval + HORIZON // 2
            ]
            + [
                f"the forecast of {name!r} ends within the plan, which repeats that file's past rows; if a "
                "number there stands for an unknown value, declare it in `forecast.missing_values`"
                for name in self._repeated_names
                if name not in self._loads.predicted_names and name not in self._list_replaced_names()
            ]
        )

    def list_own_names(self, interval: int) -> set[str]:
        """Return the columns for which the user has sent a value of `interval`."""
        return {
            name
            for name, end in self._column_ends.items()
            if interval < end and interval not in self._column_gaps.get(name, ())
        }

    def update_predictions(self, interval: int, measurements: Forecast | None = None) -> bool:
        """Predict the loads anew if there are `measurements` or the plan needs it. Return whether it did."""
        if measurements is None and not self._loads.is_expiring(interval):
            return False
        self._loads.update_predictions(interval, measurements, self._own, self.forecast)
        self.forecast = self._loads.extend_forecast(self._own, self._column_ends, self._column_gaps)
        return True

    def select_devices(self, record: SiteRecord) -> tuple[SiteSpecification, list[str]]:
        """Return the devices that can be planned, and their names.

        If the forecast lacks a device's column, its definition in `record` applies, or it is left out.
        """
        site, known_names = self._setup.specification, set(self.forecast.columns if self.forecast else ())
        devices: dict[str, Device] = {}
        for name, device in zip(self._setup.device_names, site.devices, strict=True):
            for item in filter(
                None, (device, record.devices[name].definition if name in record.devices else None)
            ):
                if list_column_names([msgspec.structs.replace(site, devices=(item,))]) <= known_names:
                    devices.setdefault(name, item)
        return msgspec.structs.replace(site, devices=tuple(devices.values())), list(devices)

    def accept(
        self, source: str, data: bytes, interval: int, baseline: Forecast | None = None, is_old: bool = False
    ) -> bool:
        """Replace the cells that `data` has after `interval`, and its limits. Return whether to re-solve.

        `baseline` is the forecast of the latest solve, by default the previous one. An InputError leaves the
        previous forecast in force. A file that `is_old` may be older than the stored ones, so it replaces
        only the columns that have ended.
        """
        if not self._column_names:
            raise InputError(f"{source}: no device of this site uses a forecast column")
        layout: ProfileFormat = self._settings
        if is_price_document(data):
            if not self._settings.prices:
                raise InputError(f"{source}: an XML price document needs `forecast.prices` in the config")
            data, layout = convert_price_document(source, data), ProfileFormat()
        with write_input_file(self._setup.state_directory, source, data) as path:
            profiles = self._read_profiles(path, layout, interval + 1)
            if is_old and profiles.columns:
                names = {name for name in profiles.columns if self._column_ends.get(name, 0) <= interval + 1}
                if not names:
                    return False
                profiles = replace(profiles, columns={name: profiles.columns[name] for name in sorted(names)})
            update = self._merge_profiles(path, profiles, interval + 1)
        new, ends, current_values, row_spacings, repeated_names, warnings, gaps = update
        _log_warnings(warnings := [item.replace(str(path), source) for item in warnings])
        try:
            # Once stored, a forecast that defeats the solver would stop the agent at every start.
            derived = add_derived_columns(self._settings, new, ends, gaps)
            complete = self._loads.extend_forecast(derived, ends, gaps)
            if complete and self._column_names <= complete.columns.keys():
                SitePlanner(self._setup.specification, complete, interval + 1).compute_fallback(interval + 1)
        except ArithmeticError as error:
            raise InputError(f"{source}: no plan can be computed from these values ({error})") from error
        columns, is_material = {}, bool(self.missing_names)
        for name, values in new.columns.items():
            old = self.forecast if self.forecast and name in self.forecast.columns else None
            current, upcoming = values[[0, 0]] if old is None else old.get_series(name, interval, 2)
            if old is None and np.isfinite(current_values[name]):
                current = current_values[name]
            if baseline is not None and name in baseline.columns:
                upcoming = baseline.get_series(name, interval + 1, 1)[0]
            is_material |= bool(abs(values[0] - upcoming) > MATERIAL_CHANGE_FRACTION * np.abs(values).max())
            if old is not None and name in self._material_names:
                is_material |= not np.array_equal(
                    values[:HORIZON], old.get_series(name, interval + 1, HORIZON)
                )
            # A congestion request applies at once. Any other change of this interval would rewrite its past.
            limit_kw = current_values[name]
            if name in self._limit_names and not np.isnan(limit_kw):
                is_material, current = is_material or bool(limit_kw < current), limit_kw
            columns[name] = [float(current), *values.tolist()]
        stored = _StoredForecast(
            interval, min(ends.values()), columns, None, ends, row_spacings, repeated_names, warnings, gaps
        )
        self._start_write(
            partial(replace_file, self._path, encode_versioned_file(_KIND, stored), PRIVATE_MODE)
        )
        self._use(stored)
        return is_material

    def _read_profiles(self, path: Path, layout: ProfileFormat, first_interval: int) -> Profiles:
        setup = self._setup
        for array in self._settings.solar.values() if layout.is_shared else ():
            if array.time_marks and has_column(path, array.irradiance):
                layout = msgspec.structs.replace(layout, time_marks=array.time_marks)
        known = {
            name: KnownColumn(end, self._row_spacings.get(name)) for name, end in self._column_ends.items()
        }
        # The agent supplies the rows before a file of these columns.
        for name in self._list_supplied_names():
            known[name] = KnownColumn(sys.maxsize, self._row_spacings.get(name))
        return read_update(
            path,
            layout,
            self._input_names,
            setup.timezone,
            first_interval,
            known,
            self._limit_names,
            list_column_names([setup.specification], LEVEL_KEYS),
        ).clip_noise(list_non_negative_names([setup.specification]))

    def _merge_profiles(self, path: Path, profiles: Profiles, first_interval: int) -> _Update:
        setup, missing_names, new_columns = self._setup, self.missing_names, profiles.columns
        known = self._column_ends
        row_spacings = self._row_spacings | {
            name: column.row_spacing
            for name, column in new_columns.items()
            if name not in self._row_spacings
            or np.count_nonzero(column.line_numbers) >= MIN_REGULAR_INTERVAL_COUNT
        }
        # While a column is missing, a device's earlier definition applies, and keeps its own columns.
        kept_names = known.keys() & self._input_names if missing_names <= new_columns.keys() else known.keys()
        # Those values are already converted. A file without any used column fails the check of the devices.
        kept_column = _create_converted_column(path, first_interval)
        if new_columns:
            profiles = replace(
                profiles, columns=dict.fromkeys(sorted(kept_names), kept_column) | dict(new_columns)
            )
        ends = {
            name: max(column.end_interval, first_interval, self._column_ends.get(name, 0))
            for name, column in profiles.columns.items()
        }
        count = max([first_interval + HORIZON, *ends.values()]) - first_interval
        if count > MAX_FORECAST_DAY_COUNT * HORIZON:
            raise InputError(
                f"{path}: the rows reach {format_interval(first_interval + count)}; the limit is "
                f"{MAX_FORECAST_DAY_COUNT} days ahead"
            )
        gaps = {name: self._list_gaps(name, column, ends[name]) for name, column in profiles.columns.items()}
        gaps = {name: intervals for name, intervals in gaps.items() if intervals}
        columns = {
            name: self._complete_column(name, column, count, gaps.get(name, []))
            for name, column in profiles.columns.items()
        }
        forecast = Forecast(first_interval, columns, setup.timezone)
        warnings = self._check_devices(profiles, forecast, ends)
        check_irradiances(self._settings, new_columns, first_interval)
        current_values = {
            name: float(column.values[HORIZON - 1]) for name, column in profiles.columns.items()
        }
        for name in self._limit_names & new_columns.keys():
            if (limit_kw := current_values[name]) < 0:
                cell = profiles.describe_cell(name, first_interval - 1)
                raise InputError(f"{cell}: the limit is {limit_kw:g}, but must not be negative")
        if missing_names and not self._accepts_values(profiles, forecast, ends, current_values):
            current_values |= dict.fromkeys(missing_names, np.nan)
        repeated_names = [
            name
            for name, end in sorted(ends.items())
            if end < first_interval + HORIZON
            and (
                name in self._repeated_names
                or np.isfinite(profiles.columns[name].values[end - first_interval : HORIZON - 1]).any()
            )
        ]
        return _Update(forecast, ends, current_values, row_spacings, repeated_names, warnings, gaps)

    def _accepts_values(
        self,
        profiles: Profiles,
        forecast: Forecast,
        ends: Mapping[str, int],
        current_values: dict[str, float],
    ) -> bool:
        """Whether the values of the interval before `forecast` are valid, which a file need not have."""
        columns = {
            name: np.insert(values, 0, np.nan_to_num(current_values[name], nan=values[0]))
            for name, values in forecast.columns.items()
        }
        try:
            self._check_devices(
                profiles, Forecast(forecast.first_interval - 1, columns, forecast.timezone), ends
            )
        except InputError:
            return False
        return True

    def _list_supplied_names(self) -> set[str]:
        return self._loads.predicted_names | list_derivable_names(self._settings, self._column_ends)

    def _list_gaps(self, name: str, column: Column, end_interval: int) -> list[int]:
        """Return the intervals from the present one that the agent supplies, since no file has had them."""
        if name not in self._list_supplied_names():
            return []
        present = column.first_interval + HORIZON - 1
        sent_intervals = column.first_interval + np.flatnonzero(np.isfinite(column.values))
        gaps = {item for item in self._column_gaps.get(name, ()) if item >= present}
        gaps.update(range(max(self._column_ends.get(name, 0), present + 1), end_interval))
        return sorted(gaps.difference(sent_intervals[sent_intervals > present].tolist()))

    def _complete_column(self, name: str, column: Column, count: int, gaps: list[int]) -> FloatArray:
        """An interval that the file lacks keeps its earlier forecast, or else repeats the day before."""
        values = np.full(HORIZON + count, np.nan)
        values[: len(column.values)] = column.values[: len(values)]
        if self.forecast is not None and (gaps or name in self._column_ends):
            known_end = max(self._column_ends.get(name, 0), gaps[-1] + 1 if gaps else 0)
            known = values[: max(known_end - column.first_interval, HORIZON)]
            np.copyto(
                known,
                self.forecast.get_series(name, column.first_interval, len(known)),
                where=np.isnan(known),
            )
        zone = UTC if name in self._solar_names else self._setup.timezone
        for index in (HORIZON + np.flatnonzero(np.isnan(values[HORIZON:]))).tolist():
            interval = column.first_interval + index
            # The day before has 23 or 25 hours at a clock change.
            shift = get_offset_interval_count(interval, zone) - get_offset_interval_count(
                interval - HORIZON, zone
            )
            source = max(index - HORIZON + shift, 0)
            values[index] = values[index - 1 if np.isnan(values[source]) else source]
        return values[HORIZON:]

    def _check_devices(self, profiles: Profiles, forecast: Forecast, ends: Mapping[str, int]) -> list[str]:
        """Return the warnings."""
        setup = self._setup
        forecast = add_derived_columns(self._settings, forecast, ends, {})
        derived_column = _create_converted_column(setup.config_path, forecast.first_interval)
        columns = dict.fromkeys(forecast.columns, derived_column) | dict(profiles.columns)
        profiles = replace(profiles, columns=columns)
        checker = SiteChecker(setup.resolve_path(setup.config.devices), profiles, forecast)
        for array in self._settings.solar.values():
            checker.check_weather_columns("`forecast.solar`", array.irradiance, array.ambient_c)
        pending_names = self._column_names - forecast.columns.keys() if forecast.columns else ()
        checker.check_site(setup.specification, pending_names)
        _check_grid_prices(setup.specification, self.parameters, profiles, forecast)
        return checker.warnings

    def _use(self, stored: _StoredForecast) -> None:
        columns = {name: np.array(values) for name, values in stored.columns.items()}
        self._repeated_names, self._file_warnings = stored.repeated_names, stored.warnings
        common_spacings = dict.fromkeys(columns, stored.row_spacing) if stored.row_spacing else {}
        self._row_spacings = common_spacings | stored.row_spacings
        self._column_ends = dict.fromkeys(columns, stored.end_interval) | stored.column_ends
        own = RepeatingForecast(stored.first_interval, columns, self._setup.timezone, self._solar_names)
        self._column_gaps = stored.column_gaps
        self._own = add_derived_columns(self._settings, own, self._column_ends, self._column_gaps)
        self.forecast = self._loads.extend_forecast(self._own, self._column_ends, self._column_gaps)

    def _list_replaced_names(self) -> set[str]:
        return list_replaced_names(self._settings, self._column_ends)


@contextmanager
def write_input_file(directory: Path, source: str, data: bytes) -> Iterator[Path]:
    """Yield a temporary file with `data`. An InputError names `source` instead of its path."""
    with tempfile.TemporaryDirectory(dir=directory) as temporary_directory:
        path = Path(temporary_directory) / "input.csv"
        path.write_bytes(data)
        try:
            yield path
        except InputError as error:
            message = str(error).replace(str(path), source)
            raise InputError(message if source in message else f"{source}: {message}") from error


def _create_converted_column(path: Path, first_interval: int) -> Column:
    """It stands for values that no cell of the file at `path` has."""
    return Column(path, "kw", first_interval - HORIZON, np.full(HORIZON, np.nan), np.zeros(HORIZON, np.int64))


def _check_grid_prices(
    site: SiteSpecification, parameters: MarketParameters, profiles: Profiles, forecast: Forecast
) -> None:
    """A solve takes an interval that needs a higher price for infeasible, and then publishes nothing."""
    limit = get_max_price(parameters)
    for item in (*site.devices, site.tariff):
        for name in (item.import_price, item.export_price) if isinstance(item, Grid | Tariff) else ():
            if isinstance(name, str) and (is_beyond := np.abs(forecast.columns.get(name, 0)) >= limit).any():
                index = int(is_beyond.argmax())
                raise InputError(
                    f"{profiles.describe_cell(name, forecast.first_interval + index)}: no solve reaches "
                    f"{forecast.columns[name][index]:g} per kWh, since `infeasible_price` is {limit:g}; "
                    "correct the cell, or declare the column's `units`"
                )


def _log_warnings(warnings: list[str]) -> None:
    for warning in warnings:
        _logger.warning("%s", warning)
