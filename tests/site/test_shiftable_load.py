import datetime
from zoneinfo import ZoneInfo

import numpy as np
import pytest
from numpy.testing import assert_array_equal

from gridquorum.site.specification import ConnectionLimits, ShiftableLoad
from tests.site.builders import adopt_answer, create_planner, create_steps, list_set_points, set_outage
from tests.site.random_sites import START_INTERVAL as START


def create_load(start="22:00", end="06:00", energy_kwh=80, max_kw=40):
    times = map(datetime.time.fromisoformat, (start, end))
    return ShiftableLoad("electricity", energy_kwh, max_kw, *times)


def test_windows_cut_by_the_start_and_by_the_plan_end_get_their_shares():
    plan = adopt_answer(create_planner(create_load()), START)
    assert_array_equal(plan.power_w[0], create_steps((10_000, 24), (0, 64), (10_000, 8)))


def test_window_in_progress_gets_what_is_left_of_its_share():
    planner = create_planner(create_load())
    rising_prices = np.arange(96) / 100
    assert_array_equal(adopt_answer(planner, START, rising_prices).power_w[0, :24], [40_000] * 6 + [0] * 18)
    assert planner.project_states(START + 4) == [pytest.approx(40)]
    plan = adopt_answer(planner, START + 4)
    assert_array_equal(plan.power_w[0], create_steps((4000, 20), (0, 64), (10_000, 12)))


def test_every_window_receives_its_energy_over_days_of_rolling_plans():
    planner = create_planner(create_load())
    prices = np.random.default_rng(1).random(400)
    for offset in range(0, 220, 3):
        adopt_answer(planner, START + offset, prices[offset : offset + 96])
        if offset in (24, 120, 216):
            intervals = range(START + max(offset - 32, 0), START + offset)
            energy_kwh = sum(list_set_points(planner, interval)[0].draw_kw[0] for interval in intervals) / 4
            assert energy_kwh == pytest.approx(60 if offset == 24 else 80)


@pytest.mark.parametrize(
    ("day", "window", "first_index", "interval_count"),
    [
        ("2027-03-27", ("22:00", "06:00"), 40, 28),
        ("2027-10-30", ("22:00", "06:00"), 36, 36),
        ("2027-03-27", ("01:30", "06:00"), 52, 16),  # The start is skipped.
        ("2027-10-30", ("01:30", "06:00"), 50, 22),  # The start is repeated.
    ],
)
def test_window_counts_real_intervals_across_a_clock_change(day, window, first_index, interval_count):
    start = int(datetime.datetime.fromisoformat(f"{day}T12:00Z").timestamp()) // 900
    planner = create_planner(create_load(*window), start=start, timezone=ZoneInfo("Europe/London"))
    expected_w = create_steps((0, first_index), (round(320_000 / interval_count), interval_count))
    assert_array_equal(adopt_answer(planner, start).power_w[0], expected_w)


def test_equal_times_mean_back_to_back_daily_windows():
    planner = create_planner(create_load("06:00", "06:00", energy_kwh=96))
    power_w = adopt_answer(planner, START, np.arange(96) / 100).power_w[0]
    assert (power_w[:24].sum(), power_w[24:].sum()) == (96_000, 288_000)


def test_window_that_lost_time_to_an_outage_runs_at_full_power_and_warns(caplog):
    planner = create_planner(create_load())
    adopt_answer(planner, START)
    set_outage(planner, "shiftable_load", START, True)
    set_outage(planner, "shiftable_load", START + 20, False)
    assert_array_equal(adopt_answer(planner, START + 20).power_w[0, :5], [40_000] * 4 + [0])
    assert "needs 60.000 kWh" in caplog.text


def test_energy_gives_way_to_the_connection_limit(caplog):
    planner = create_planner(create_load("08:00", "10:00"), limits=ConnectionLimits(25))
    plan = adopt_answer(planner, START, 5.0)
    assert_array_equal(plan.power_w[0], create_steps((0, 32), (25_000, 8)))
    assert plan.get_controls()[0].max() == pytest.approx(25)
    assert "`energy_kwh` cannot be met" in caplog.text
