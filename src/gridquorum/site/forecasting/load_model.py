"""Predicts a load from its own history.

Each earlier day is a candidate for the coming one. It weighs more if it is recent, has the same weekday, and
resembled the last hours. The prediction is a trimmed mean of the candidates, corrected by their latest error.
journal/load-forecast.md has the backtest from which the constants come.
"""

from typing import Final
from zoneinfo import ZoneInfo

import numpy as np

from gridquorum.protocol.units import HORIZON, FloatArray, Int64Array
from gridquorum.site.inputs.profiles import get_offset_interval_count

HISTORY_DAY_COUNT: Final = 56
HALF_LIFE_DAY_COUNT: Final = 14
# Relative to the same weekday: of another working day, and of any other day.
WORKDAY_WEIGHT: Final = 0.3
OTHER_DAY_WEIGHT: Final = 0.02
# Of the quarter-hours before and after a candidate's own.
NEIGHBOUR_WEIGHT: Final = 0.3
# The share of the weight that is dropped at each end.
TRIMMED_FRACTION: Final = 0.3
# The time constants are in intervals.
SIMILARITY_TIME_CONSTANT: Final = 12
# Below about 0.2, an idle Saturday evening that equals the present one outweighs the weekday.
MIN_RELATIVE_DISTANCE: Final = 0.3
# The last half hour's error fades over the next hours, and the last day's relative error lasts.
RECENT_ERROR_GAIN: Final = 0.8
RECENT_ERROR_TIME_CONSTANT: Final = 2
RECENT_ERROR_DECAY: Final = 12
LEVEL_ERROR_GAIN: Final = 0.4
_SATURDAY: Final = 5
_EPOCH_WEEKDAY: Final = 3


def predict_load(
    history: FloatArray, end_interval: int, timezone: ZoneInfo, defaults: FloatArray
) -> FloatArray:
    """Return the values from `end_interval` on. `history` ends there, and is NaN where it is unknown.

    The result is as long as `defaults`, which stand in for the times of day that `history` lacks.
    """
    first_interval = end_interval - len(history)
    slots = np.arange(first_interval, end_interval + len(defaults))
    # A load follows the local clock.
    slots += [get_offset_interval_count(interval, timezone) for interval in slots.tolist()]
    first_slot = int(slots[len(history)]) - (HISTORY_DAY_COUNT + 2) * HORIZON
    values = np.full(int(slots.max()) + 2 - first_slot, np.nan)
    values[slots[: len(history)] - first_slot] = history

    # The last day is predicted too, which gives the candidates' errors.
    recent = np.pad(history, (HORIZON, 0), constant_values=np.nan)[-HORIZON:]
    targets = np.pad(slots, (HORIZON, 0), "edge")[-HORIZON - len(defaults) :]
    day_counts = np.arange(1, HISTORY_DAY_COUNT + 1)[:, None]
    sources = targets - HORIZON * day_counts
    weights = 0.5 ** (day_counts / HALF_LIFE_DAY_COUNT) * _weigh_weekdays(targets, sources)
    candidates = [values[sources - first_slot + offset] for offset in (0, -1, 1)]
    weights *= _weigh_similarity(candidates[0][:, :HORIZON], recent)[:, None]
    base = _compute_trimmed_mean(
        np.concatenate(candidates),
        np.concatenate((weights, NEIGHBOUR_WEIGHT * weights, NEIGHBOUR_WEIGHT * weights)),
    )
    prediction = _correct_prediction(base[HORIZON:], base[:HORIZON], recent)
    bounded = prediction.clip(np.nanmin(history), np.nanmax(history))
    return np.where(np.isnan(bounded), defaults, bounded)


def _weigh_weekdays(targets: Int64Array, sources: Int64Array) -> FloatArray:
    target_days, source_days = ((slots // HORIZON + _EPOCH_WEEKDAY) % 7 for slots in (targets, sources))
    are_workdays = (target_days < _SATURDAY) & (source_days < _SATURDAY)
    return np.where(target_days == source_days, 1.0, np.where(are_workdays, WORKDAY_WEIGHT, OTHER_DAY_WEIGHT))


def _weigh_similarity(earlier_days: FloatArray, recent: FloatArray) -> FloatArray:
    """Return a weight for each row of `earlier_days`. One that cannot be compared counts as the nearest."""
    distances = _average_recent(np.abs(earlier_days - recent), SIMILARITY_TIME_CONSTANT)
    known = distances[distances > 0]
    nearest = np.nanmin(distances, initial=known.max(initial=0))
    relative_distances = np.nan_to_num(distances, nan=nearest) / (
        np.quantile(known, 0.25) if known.size else 1
    )
    return (relative_distances + MIN_RELATIVE_DISTANCE) ** -2.0


def _compute_trimmed_mean(candidates: FloatArray, weights: FloatArray) -> FloatArray:
    """Return it for each column; NaN if all its candidates are."""
    order = np.argsort(candidates, axis=0)
    candidates = np.take_along_axis(candidates, order, 0)
    sums = np.cumsum(np.take_along_axis(weights, order, 0) * ~np.isnan(candidates), axis=0)
    with np.errstate(invalid="ignore"):
        quantiles = (sums / sums[-1]).clip(TRIMMED_FRACTION, 1 - TRIMMED_FRACTION)
    shares = np.diff(quantiles, axis=0, prepend=TRIMMED_FRACTION)
    mean: FloatArray = (shares * np.nan_to_num(candidates)).sum(axis=0) / shares.sum(axis=0)
    return mean


def _correct_prediction(base: FloatArray, recent_base: FloatArray, recent: FloatArray) -> FloatArray:
    errors = recent - recent_base
    recent_error = np.nan_to_num(_average_recent(errors, RECENT_ERROR_TIME_CONSTANT))
    level = _average_recent(np.where(np.isnan(errors), np.nan, np.abs(recent_base)), HORIZON)
    level_error = (_average_recent(errors, HORIZON) / level).clip(-1, 1) if level > 0 else 0.0
    gains = RECENT_ERROR_GAIN * np.exp(-np.arange(1, len(base) + 1) / RECENT_ERROR_DECAY)
    corrected: FloatArray = (
        base + gains * recent_error + (1 - gains) * LEVEL_ERROR_GAIN * level_error * np.abs(base)
    )
    return corrected


def _average_recent(values: FloatArray, time_constant: float) -> FloatArray:
    """Average the last axis with weights that fall with age; NaN if all its values are."""
    weights = np.exp(np.arange(-HORIZON, 0) / time_constant) * ~np.isnan(values)
    with np.errstate(invalid="ignore"):
        mean: FloatArray = (weights * np.nan_to_num(values)).sum(axis=-1) / weights.sum(axis=-1)
    return mean
