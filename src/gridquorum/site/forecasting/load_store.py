"""Keeps the measured history of a site's load columns and their predictions, on disk as well."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Annotated, Final
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.load_attribution import LoadColumn
from gridquorum.site.forecasting.load_model import HISTORY_DAY_COUNT, predict_load
from gridquorum.site.forecasting.repeating_forecast import RepeatingForecast

HISTORY_LENGTH: Final = HISTORY_DAY_COUNT * HORIZON
# Without a measurement, a prediction is renewed once it no longer covers the next plan.
PREDICTION_LENGTH: Final = 2 * HORIZON
MIN_PREDICTION_LENGTH: Final = HORIZON + 8
# A week, less a few gaps.
MIN_WEEK_LENGTH: Final = 13 * HORIZON // 2
WEEK_LENGTH: Final = 7 * HORIZON
_KIND: Final = "load history"


class _History(msgspec.Struct, frozen=True):
    """It ends with its latest measurement, so that neither a long silence nor a wrong clock erases it."""

    end_interval: int
    # In kW, as little-endian 32-bit floats, NaN where unknown.
    data: Annotated[bytes, msgspec.Meta(min_length=4 * HISTORY_LENGTH, max_length=4 * HISTORY_LENGTH)]

    @property
    def values_kw(self) -> FloatArray:
        return np.frombuffer(self.data, "<f4").astype(np.float64)


class _StoredLoads(msgspec.Struct, frozen=True):
    """Its values are in kW, since the device file's `scale_kw` may change."""

    # The predictions begin here.
    interval: int
    histories: dict[str, _History]
    predictions: dict[str, list[float]]


@dataclass(frozen=True, eq=False)
class PredictedForecast(Forecast):
    """Each column of `predictions` replaces that of `own` in `own_gaps`, and from `own_ends` on."""

    own: Forecast
    own_ends: Mapping[str, int]
    own_gaps: Mapping[str, list[int]]
    predictions: Forecast

    def get_series(self, series: float | str, first_interval: int, count: int) -> FloatArray:
        if not isinstance(series, str) or series not in self.predictions.columns:
            return self.own.get_series(series, first_interval, count)
        predicted = self.predictions.get_series(series, first_interval, count)
        if (own_end := self.own_ends.get(series, 0)) <= first_interval:
            return predicted
        intervals = first_interval + np.arange(count)
        is_own = (intervals < own_end) & ~np.isin(intervals, self.own_gaps.get(series, ()))
        return np.where(is_own, self.own.get_series(series, first_interval, count), predicted)


class LoadStore:
    def __init__(
        self,
        path: Path,
        columns: Mapping[str, LoadColumn],
        timezone: ZoneInfo,
        start_write: Callable[[Callable[[], None]], object],
    ) -> None:
        """A column that is not in `columns` keeps its history, in case the device file uses it again."""
        self._path, self._columns, self._timezone, self._start_write = path, columns, timezone, start_write
        self._stored = _StoredLoads(0, {}, {})
        if path.exists():
            self._stored = read_versioned_file(path, _KIND).decode_content(_StoredLoads)

    @property
    def predicted_names(self) -> set[str]:
        return self._columns.keys() & self._stored.predictions.keys()

    @property
    def interval(self) -> int:
        """Of the latest prediction."""
        return self._stored.interval

    def list_short_histories(self) -> list[str]:
        """Return the predicted columns whose history cannot have every weekday."""
        return [
            name
            for name in sorted(self.predicted_names)
            if np.isfinite(self._stored.histories[name].values_kw).sum() < MIN_WEEK_LENGTH
        ]

    def is_expiring(self, interval: int) -> bool:
        """Whether a column with a history lacks a prediction for the plan from `interval` on."""
        names = self._columns.keys() & self._stored.histories.keys()
        is_current = abs(interval - self._stored.interval) <= PREDICTION_LENGTH - MIN_PREDICTION_LENGTH
        return bool(names - self.predicted_names if is_current else names)

    def extend_forecast(
        self, own: Forecast | None, own_ends: Mapping[str, int], own_gaps: Mapping[str, list[int]]
    ) -> Forecast | None:
        if not self.predicted_names:
            return own
        columns = {}
        for name in sorted(self.predicted_names):
            column = self._columns[name]
            values = np.array(self._stored.predictions[name]) / column.scale_kw
            columns[name] = values.clip(column.min_value, column.max_value)
        predictions = RepeatingForecast(self._stored.interval, columns, self._timezone)
        own = own or replace(predictions, columns={})
        all_columns = columns | dict(own.columns)
        return PredictedForecast(
            own.first_interval, all_columns, own.timezone, own, own_ends, own_gaps, predictions
        )

    def update_predictions(
        self, interval: int, measurements: Forecast | None, own: Forecast | None, previous: Forecast | None
    ) -> None:
        """Add `measurements`, whose unknown values are NaN, and predict from `interval` on.

        `own` has the user's columns. The interval in progress keeps its value of `previous`.
        """
        histories, predictions = dict(self._stored.histories), {}
        for name, column in self._columns.items():
            if measurements and name in measurements.columns:
                values_kw = column.scale_kw * measurements.columns[name]
                histories[name] = _extend_history(histories.get(name), measurements.first_interval, values_kw)
            if name in histories:
                predictions[name] = self._predict_column(name, histories[name], interval, own).tolist()
                if previous and name in previous.columns:
                    predictions[name][0] = column.scale_kw * float(previous.get_series(name, interval, 1)[0])
        self._stored = _StoredLoads(interval, histories, predictions)
        data = encode_versioned_file(_KIND, self._stored)
        self._start_write(partial(replace_file, self._path, data, PRIVATE_MODE))

    def _predict_column(self, name: str, stored: _History, interval: int, own: Forecast | None) -> FloatArray:
        age = interval - stored.end_interval
        if not 0 <= age < HISTORY_LENGTH // 2:
            # A history that is old, or ahead of the clock, moves by whole weeks.
            age %= WEEK_LENGTH
        # The latest error fades from the time of its measurement, and is gone after a day.
        lead_count, values_kw = min(age, HORIZON), stored.values_kw
        start, history = interval - lead_count, np.full(HISTORY_LENGTH - lead_count, np.nan)
        _copy_known_values(history, start, values_kw, interval - age)
        defaults = np.full(lead_count + PREDICTION_LENGTH, values_kw[-1])
        if own and name in own.columns:
            defaults = self._columns[name].scale_kw * own.get_series(name, start, len(defaults))
        return predict_load(history, start, self._timezone, defaults)[lead_count:]


def _extend_history(old: _History | None, first_interval: int, values_kw: FloatArray) -> _History:
    """`values_kw` begin at `first_interval`, and at least one of them is known."""
    end_interval = first_interval + int(np.flatnonzero(~np.isnan(values_kw))[-1]) + 1
    history = np.full(HISTORY_LENGTH, np.nan)
    if old is not None:
        if 0 < old.end_interval - end_interval < HISTORY_LENGTH:
            end_interval = old.end_interval
        _copy_known_values(history, end_interval, old.values_kw, old.end_interval)
    _copy_known_values(history, end_interval, values_kw, first_interval + len(values_kw))
    return _History(end_interval, history.astype("<f4").tobytes())


def _copy_known_values(history: FloatArray, end_interval: int, values: FloatArray, values_end: int) -> None:
    indexes = np.arange(-len(values), 0) + values_end - end_interval + len(history)
    is_used = (indexes >= 0) & (indexes < len(history)) & ~np.isnan(values)
    history[indexes[is_used]] = values[is_used]
