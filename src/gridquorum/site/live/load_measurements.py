"""Turns a site's bills, devices' powers and `history` inputs into measurements of its load columns."""

import re
from typing import Final

import numpy as np

from gridquorum.config.times import convert_to_ms
from gridquorum.protocol.bills import Bill
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.units import (
    HORIZON,
    INTERVAL_HOURS,
    INTERVAL_MS,
    INTERVAL_SECONDS,
    MARKET_COUNT,
    Int64Array,
)
from gridquorum.site.control.device_inputs import check_device_name, check_time
from gridquorum.site.control.messages import Measurement, SetPoints, Source
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.load_attribution import Expectation, ExpectationLog, attribute_load
from gridquorum.site.forecasting.load_model import HISTORY_DAY_COUNT
from gridquorum.site.forecasting.load_store import HISTORY_LENGTH
from gridquorum.site.inputs.device_file import is_grid_connection
from gridquorum.site.inputs.input_checks import SiteChecker, list_column_names, list_non_negative_names
from gridquorum.site.inputs.profile_table import (
    ProfileTable,
    check_unit_suffixes,
    group_column_names,
    read_profile_table,
)
from gridquorum.site.inputs.profiles import Profiles, RowMap
from gridquorum.site.live.config import SiteSetup
from gridquorum.site.live.device_powers import DevicePowers
from gridquorum.site.live.forecasts import ForecastStore, write_input_file
from gridquorum.site.planner import SitePlanner
from gridquorum.site.specification import CurtailableLoad, FixedLoad

# Of the load that the site can carry. A connection can be overloaded, and its limit may have been higher.
MAX_LOAD_RATIO: Final = 2
# No load rises this often without ever falling.
MIN_REGISTER_RISE_COUNT: Final = HORIZON // 2


class LoadMeasurements:
    def __init__(self, setup: SiteSetup, forecasts: ForecastStore) -> None:
        self._setup, self._forecasts, self._log = setup, forecasts, ExpectationLog()
        # A grid connection's meter shows the district's import.
        columns = {} if is_grid_connection(setup.specification) else forecasts.load_columns
        self._metered_columns = {name: column for name, column in columns.items() if column.is_metered}
        self._devices = dict(zip(setup.device_names, setup.specification.devices, strict=True))
        self._powers = DevicePowers(setup.specification, self._devices, forecasts.load_columns)
        # The latest interval whose powers have been used.
        self._measured_interval = 0

    def needs_bill(self) -> bool:
        """Whether a load has neither a forecast nor a measurement."""
        return not self._forecasts.missing_names.isdisjoint(self._metered_columns)

    def record_set_points(self, time_ms: int, planner: SitePlanner, set_points: SetPoints) -> None:
        interval, forecast = time_ms // INTERVAL_MS, planner.forecast
        if not self._metered_columns:
            return
        expectation, other_kw = self._create_expectation(interval), np.zeros(MARKET_COUNT)
        stopped_names: set[str] = set()
        running_names: set[str] = set()
        for timeline, (name, items) in zip(planner.timelines, set_points.devices.items(), strict=True):
            model, device = timeline.model, self._devices[name]
            if isinstance(device, FixedLoad | CurtailableLoad) and device.profile in self._metered_columns:
                if model.device != device:
                    # It has its earlier definition, so all of its draw counts towards the new column.
                    continue
                market = self._metered_columns[device.profile].market
                other_kw[market] -= device.scale_kw * expectation.values[device.profile]
                if isinstance(device, FixedLoad):
                    is_stopped = items[0].source is Source.OVERRIDE or timeline.get_outage_length(interval)
                    (stopped_names if is_stopped else running_names).add(device.profile)
            controls_kw = np.array([[items[0].controls_kw[control]] for control in model.control_names])
            other_kw += model.compute_draw_kw(forecast, interval, controls_kw)[:, 0]
        expectation = expectation._replace(
            other_kw=other_kw, stopped_names=frozenset(stopped_names - running_names)
        )
        self._log.record_change(time_ms, expectation)

    def check_power(self, source: str, measurement: Measurement, time_ms: int) -> None:
        if measurement.power_kw is not None:
            check_device_name(source, measurement.device, list(self._devices))
            location = f"{source}, device {measurement.device!r}"
            check_time(location, measurement, time_ms)
            self._powers.check_power(location, measurement.device, measurement.power_kw)

    def record_power(
        self, measurement: Measurement, time_ms: int, planner: SitePlanner | None, set_points: SetPoints
    ) -> None:
        if measurement.power_kw is not None:
            measured_ms = min(convert_to_ms(measurement.time), time_ms)
            self._powers.add_power(measurement.device, measurement.power_kw, measured_ms, planner, set_points)

    def measure_powers(self, interval: int) -> Forecast | None:
        """Return, once, the columns that the loads' own powers show for `interval`, which has just ended.

        A column without any forecast takes the latest power, so that the site need not wait for a plan.
        """
        values = self._powers.get_latest_values(self._forecasts.missing_names)
        if interval != self._measured_interval:
            self._measured_interval = interval
            values |= self._powers.compute_values(interval)
        return self._create_measurements(interval, values)

    def measure_bill(self, bill: Bill) -> Forecast | None:
        covered_fractions = 1 - np.array(bill.extrapolated_ms or 0) / INTERVAL_MS
        if bill.is_estimated or not covered_fractions.all() or not self._metered_columns:
            return None
        metered_kw = np.array(bill.metered_wh) / (1000 * INTERVAL_HOURS)
        # The deviation from the row is that of the time with readings.
        metered_kw += (metered_kw - np.array(bill.scheduled_w) / 1000) * (1 / covered_fractions - 1)
        if (expectation := self._log.compute_mean(bill.interval)) is None:
            if not self.needs_bill():
                return None
            # The site has had no set-points, so its whole draw is the best first guess. A supply is no load.
            expectation, metered_kw = self._create_expectation(bill.interval), metered_kw.clip(0)
        columns, known_kw = dict(self._metered_columns), self._powers.sum_deviations_kw(bill.interval)
        for name, value in self._powers.compute_values(bill.interval).items():
            if (column := columns.pop(name, None)) is not None:
                known_kw[column.market] += column.scale_kw * value
        return self._create_measurements(
            bill.interval, attribute_load(columns, expectation, metered_kw - known_kw)
        )

    def read_history(self, source: str, data: bytes, interval: int) -> Forecast:
        """Return the loads before `interval` that a profile file has. Its gaps are NaN."""
        setup, layout, names = self._setup, self._setup.config.forecast, self._forecasts.load_columns
        if not names:
            raise InputError(f"{source}: no load of this site has a column of its own")
        with write_input_file(setup.state_directory, source, data) as path:
            table = read_profile_table(
                path,
                layout,
                group_column_names(names),
                setup.timezone,
                interval * INTERVAL_SECONDS,
                HISTORY_LENGTH,
            )
            check_unit_suffixes(str(path), table.header, group_column_names(names))
            if not table.column_names:
                raise InputError(f"{path}: has none of the load columns {', '.join(map(repr, names))}")
            # A row within these bounds is all that is required.
            required = range(interval - 1, interval - HISTORY_LENGTH + 1)
            stamps = table.unix_seconds // INTERVAL_SECONDS
            if not (is_used := (required.stop <= stamps) & (stamps < interval)).any():
                raise InputError(f"{path}: has no row in the last {HISTORY_DAY_COUNT} days")
            rows = RowMap(table, layout, setup.timezone, interval, required, past_count=HISTORY_LENGTH)
            columns = {
                name: rows.create_column(index, required.stop)
                for index, name in enumerate(table.column_names)
            }
            _check_rows(table, np.flatnonzero(is_used))
            profiles = Profiles(columns, {path: table.header}, [])
            return self._check_history(
                profiles.clip_noise(list_non_negative_names([setup.specification])), interval
            )

    def _check_history(self, profiles: Profiles, interval: int) -> Forecast:
        site, columns = self._setup.specification, {}
        first_interval = interval - HISTORY_LENGTH
        for name, column in profiles.columns.items():
            values = column.values[:HISTORY_LENGTH]
            columns[name] = values = np.pad(values, (0, HISTORY_LENGTH - len(values)), constant_values=np.nan)
            load = self._forecasts.load_columns[name]
            if np.isnan(values).all():
                raise InputError(f"{column.path}: the column {name!r} has no number in the past rows")
            steps = np.diff(values[~np.isnan(values)])
            if (steps >= 0).all() and np.count_nonzero(steps) >= MIN_REGISTER_RISE_COUNT:
                raise InputError(
                    f"{column.path}: the column {name!r} never falls, like a meter's register; send each "
                    "row's own power or energy"
                )
            is_wrong = (values < MAX_LOAD_RATIO * load.min_value) | (values > MAX_LOAD_RATIO * load.max_value)
            for index in np.flatnonzero(is_wrong)[:1].tolist():
                cell, load_kw = (
                    profiles.describe_cell(name, first_interval + index),
                    values[index] * load.scale_kw,
                )
                raise InputError(
                    f"{cell}: this site cannot have a load of {load_kw:,.1f} kW; correct the cell, or "
                    "declare the column's `units`"
                )
        known = {name: np.nan_to_num(values) for name, values in columns.items()}
        path = self._setup.resolve_path(self._setup.config.devices)
        checker = SiteChecker(path, profiles, Forecast(first_interval, known, self._setup.timezone))
        checker.check_devices(site, list_column_names([site]) - known.keys())
        return Forecast(first_interval, columns, self._setup.timezone)

    def _create_measurements(self, interval: int, values: dict[str, float]) -> Forecast | None:
        columns = {name: np.array([value]) for name, value in values.items()}
        return Forecast(interval, columns, self._setup.timezone) if columns else None

    def _create_expectation(self, interval: int) -> Expectation:
        forecast = self._forecasts.forecast
        values = {
            name: float(forecast.get_series(name, interval, 1)[0])
            for name in self._metered_columns
            if forecast and name in forecast.columns
        }
        return Expectation(np.zeros(MARKET_COUNT), values, self._forecasts.list_own_names(interval))


def _check_rows(table: ProfileTable, row_indexes: Int64Array) -> None:
    """Refuse the numbers that a forecast's past rows may lose, since that would bias the prediction."""
    rows_by_time: dict[float, int] = {}
    for row in row_indexes.tolist():
        line_number, seconds = table.line_numbers[row], table.unix_seconds[row]
        if seconds % INTERVAL_SECONDS:
            raise InputError(
                f"{table.path}, line {line_number}: the timestamp is not the start of a 15-minute interval"
            )
        first_row = rows_by_time.setdefault(seconds, row)
        if first_row != row and not np.array_equal(
            table.values[first_row], table.values[row], equal_nan=True
        ):
            raise InputError(
                f"{table.path}, lines {table.line_numbers[first_row]} and {line_number}: both rows are the "
                "same instant, with different values; send one meter's rows"
            )
        for index in np.flatnonzero(np.isnan(table.values[row])).tolist():
            if re.match(r"[^#]*\d", table.get_cell(row, index)) and not table.is_cell_blank(row, index):
                table.check_cell(row, index)
