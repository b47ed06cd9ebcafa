"""Keeps the measured history of a site's load columns and their predictions, on disk as well."""

from collections.abc import Callable, Mapping
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Final
from zoneinfo import ZoneInfo

import msgspec
import numpy as np

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.units import HORIZON, FloatArray
from gridquorum.site.forecast import Forecast
from gridquorum.site.forecasting.load_model import HISTORY_DAY_COUNT, predict_load
from gridquorum.site.forecasting.repeating_forecast import RepeatingForecast

HISTORY_LENGTH: Final = HISTORY_DAY_COUNT * HORIZON
# Without a measurement, a prediction is renewed once it no longer covers the next plan.
PREDICTION_LENGTH: Final = 2 * HORIZON
MIN_PREDICTION_LENGTH: Final = HORIZON + 8
# A week, less a few gaps.
MIN_WEEK_LENGTH: Final = 13 * HORIZON // 2
_KIND: Final = "load history"


class _StoredLoads(msgspec.Struct, frozen=True):
    # The histories end here, and the predictions begin.
    interval: int
    # Little-endian 32-bit floats, NaN where unknown.
    histories: dict[str, bytes]
    predictions: dict[str, list[float]]


@dataclass(frozen=True, eq=False)
class PredictedForecast(Forecast):
    """Each column of `predictions` replaces that of `own` from its interval in `own_ends` on."""

    own: Forecast
    own_ends: Mapping[str, int]
    predictions: Forecast

    def get_series(self, series: float | str, first_interval: int, count: int) -> FloatArray:
        if not isinstance(series, str) or series not in self.predictions.columns:
            return self.own.get_series(series, first_interval, count)
        own_count = min(max(self.own_ends.get(series, first_interval) - first_interval, 0), count)
        predicted = self.predictions.get_series(series, first_interval + own_count, count - own_count)
        if not own_count:
            return predicted
        return np.concatenate((self.own.get_series(series, first_interval, own_count), predicted))


class LoadStore:
    def __init__(
        self,
        path: Path,
        names: set[str],
        timezone: ZoneInfo,
        start_write: Callable[[Callable[[], None]], object],
    ) -> None:
        """A column that is not in `names` keeps its history, in case the device file uses it again."""
        self._path, self._names, self._timezone, self._start_write = path, names, timezone, start_write
        self._stored = _StoredLoads(0, {}, {})
        if path.exists():
            self._stored = read_versioned_file(path, _KIND).decode_content(_StoredLoads)

    @property
    def predicted_names(self) -> set[str]:
        return self._names & self._stored.predictions.keys()

    @property
    def interval(self) -> int:
        """Of the latest prediction."""
        return self._stored.interval

    def list_short_histories(self) -> list[str]:
        """Return the predicted columns whose history cannot have every weekday."""
        histories = {name: self._stored.histories.get(name, b"") for name in sorted(self.predicted_names)}
        return [
            name
            for name, data in histories.items()
            if np.isfinite(np.frombuffer(data, "<f4")).sum() < MIN_WEEK_LENGTH
        ]

    def is_expiring(self, interval: int) -> bool:
        end_interval = self._stored.interval + PREDICTION_LENGTH
        return bool(self.predicted_names) and end_interval - interval < MIN_PREDICTION_LENGTH

    def extend_forecast(self, own: Forecast | None, own_ends: Mapping[str, int]) -> Forecast | None:
        if not self.predicted_names:
            return own
        columns = {name: np.array(self._stored.predictions[name]) for name in sorted(self.predicted_names)}
        predictions = RepeatingForecast(self._stored.interval, columns, self._timezone)
        own = own or replace(predictions, columns={})
        all_columns = columns | dict(own.columns)
        return PredictedForecast(own.first_interval, all_columns, own.timezone, own, own_ends, predictions)

    def update_predictions(
        self, interval: int, measurements: Forecast | None, own: Forecast | None, previous: Forecast | None
    ) -> None:
        """Add `measurements`, whose unknown values are NaN, and predict from `interval` on.

        `own` has the user's columns. The interval in progress keeps its value of `previous`.
        """
        histories, predictions = {}, {}
        new_columns = measurements.columns if measurements else {}
        for name in sorted(self._stored.histories.keys() | new_columns.keys()):
            history = np.full(HISTORY_LENGTH, np.nan)
            old = np.frombuffer(self._stored.histories.get(name, b""), "<f4").astype(np.float64)
            _copy_known_values(history, interval, old, self._stored.interval)
            if measurements and name in new_columns:
                values = new_columns[name]
                _copy_known_values(history, interval, values, measurements.first_interval + len(values))
            if np.isnan(history).all():
                # After a long silence of the meter, the last prediction is all that is known.
                if name in self.predicted_names and previous:
                    predictions[name] = previous.get_series(name, interval, PREDICTION_LENGTH).tolist()
                continue
            histories[name] = history.astype("<f4").tobytes()
            if name in self._names:
                predictions[name] = self._predict_column(name, history, interval, own).tolist()
                if previous and name in previous.columns:
                    predictions[name][0] = float(previous.get_series(name, interval, 1)[0])
        self._stored = _StoredLoads(interval, histories, predictions)
        data = encode_versioned_file(_KIND, self._stored)
        self._start_write(partial(replace_file, self._path, data, PRIVATE_MODE))

    def _predict_column(
        self, name: str, history: FloatArray, interval: int, own: Forecast | None
    ) -> FloatArray:
        known_count = int(np.flatnonzero(~np.isnan(history))[-1]) + 1
        # The latest error fades from the time of its measurement, and is gone after a day.
        age = min(HISTORY_LENGTH - known_count, HORIZON)
        defaults = np.full(age + PREDICTION_LENGTH, history[known_count - 1])
        if own and name in own.columns:
            defaults = own.get_series(name, interval - age, len(defaults))
        return predict_load(history[: HISTORY_LENGTH - age], interval - age, self._timezone, defaults)[age:]


def _copy_known_values(history: FloatArray, end_interval: int, values: FloatArray, values_end: int) -> None:
    indexes = np.arange(-len(values), 0) + values_end - end_interval + len(history)
    is_used = (indexes >= 0) & (indexes < len(history)) & ~np.isnan(values)
    history[indexes[is_used]] = values[is_used]
