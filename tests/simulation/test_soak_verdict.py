"""The soak's verdict reads the reports that the launcher writes."""

from types import SimpleNamespace

import numpy as np
import pytest

from benchmarks.soak_verdict import DAY_MINUTES, check_rejections, compute_weekly_change
from gridquorum.simulation.report import RejectionReport


@pytest.mark.parametrize("site_id", ["factory", None])
@pytest.mark.parametrize(("reason", "problem_count"), [("replay", 0), ("wrong_solve", 1), ("non_convex", 1)])
def test_rejection_that_no_pause_explains_is_a_problem(site_id, reason, problem_count):
    rejections = [RejectionReport(site_id, reason, 3)]
    report = SimpleNamespace(events=[], rejections=rejections, site_count=8, validator_count=4)
    assert len(check_rejections(SimpleNamespace(events=[]), report)) == problem_count


@pytest.mark.parametrize("change", [-20, 0, 20])
@pytest.mark.parametrize("seed", range(5))
def test_weekly_change_ignores_a_daily_cycle_and_shows_a_trend(seed, change):
    minute_count = 15 * DAY_MINUTES
    minutes = np.sort(np.random.default_rng(seed).uniform(0, minute_count, 34))
    is_day = np.sin(2 * np.pi * minutes / DAY_MINUTES) > 0
    values = np.where(is_day, 65, 10) + change * (minutes >= 8 * DAY_MINUTES)
    points = list(zip(minutes, values, strict=True))
    assert compute_weekly_change(points, minute_count) == pytest.approx(change, abs=1)
