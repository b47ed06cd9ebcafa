"""A load is predicted from its weekday, its local time and its last hours."""

import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest

from gridquorum.protocol.units import HORIZON
from gridquorum.site.forecasting.load_model import predict_load

BERLIN = ZoneInfo("Europe/Berlin")
DEFAULTS = np.full(HORIZON, -1.0)


def find_interval(*time):
    return int(datetime.datetime(*time, tzinfo=BERLIN).timestamp()) // 900


def create_office_load(end_interval, count):
    """100 kW from 08:00 to 17:00 on working days, and otherwise 20 kW."""
    intervals = range(end_interval - count, end_interval)
    times = (datetime.datetime.fromtimestamp(900 * interval, BERLIN) for interval in intervals)
    return np.array([100.0 if time.weekday() < 5 and 8 <= time.hour < 17 else 20.0 for time in times])


@pytest.mark.parametrize(
    "start",
    [(2027, 1, 10, 21), (2027, 1, 15, 21), (2027, 3, 28, 21), (2027, 10, 31, 21)],
    ids=["Sunday", "Friday", "after the spring change", "after the autumn change"],
)
@pytest.mark.parametrize("week_count", [1, 8])
def test_next_day_follows_its_weekday_and_the_local_clock(start, week_count):
    interval = find_interval(*start)
    history = create_office_load(interval, week_count * 7 * HORIZON)
    expected = create_office_load(interval + HORIZON, HORIZON)
    assert predict_load(history, interval, BERLIN, DEFAULTS) == pytest.approx(expected, abs=2)


@pytest.mark.parametrize("seed", range(5))
def test_gaps_and_outliers_do_not_move_the_prediction(seed):
    generator, interval = np.random.default_rng(seed), find_interval(2027, 1, 12, 3)
    history = create_office_load(interval, 28 * HORIZON)
    history[generator.random(len(history)) < 0.2] = np.nan
    history[generator.integers(0, len(history) - HORIZON, 20)] = 900
    errors = predict_load(history, interval, BERLIN, DEFAULTS) - create_office_load(
        interval + HORIZON, HORIZON
    )
    assert np.abs(errors).mean() < 2


def test_idle_morning_of_a_holiday_lowers_the_next_hours():
    interval = find_interval(2027, 1, 13, 10)
    history = create_office_load(interval, 28 * HORIZON)
    history[-8:] = 20
    assert predict_load(history, interval, BERLIN, DEFAULTS)[:4].mean() < 50


def test_new_base_load_raises_the_next_hours():
    interval = find_interval(2027, 1, 13, 1)
    history = create_office_load(interval, 28 * HORIZON)
    history[-8:] += 30
    prediction = predict_load(history, interval, BERLIN, DEFAULTS)
    assert 40 < prediction[0] < 50 and prediction[-1] < 25


@pytest.mark.parametrize("value", [0.0, 7.0, -3.0])
def test_constant_load_is_predicted_exactly(value):
    assert set(predict_load(np.full(3 * HORIZON, value), 2_000_000, BERLIN, DEFAULTS)) == {value}


def test_time_of_day_without_a_measurement_has_its_default():
    prediction = predict_load(np.full(8, 5.0), 2_000_000, BERLIN, DEFAULTS)
    assert set(prediction[:80]) == {-1} and set(prediction[-8:]) == {5}
