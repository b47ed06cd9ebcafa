"""The soak's verdict reads the reports that the launcher writes."""

from types import SimpleNamespace

import pytest

from benchmarks.soak_verdict import check_rejections
from gridquorum.simulation.report import RejectionReport


@pytest.mark.parametrize("site_id", ["factory", None])
@pytest.mark.parametrize(("reason", "problem_count"), [("replay", 0), ("wrong_solve", 1), ("non_convex", 1)])
def test_rejection_that_no_pause_explains_is_a_problem(site_id, reason, problem_count):
    rejections = [RejectionReport(site_id, reason, 3)]
    report = SimpleNamespace(events=[], rejections=rejections, site_count=8, validator_count=4)
    assert len(check_rejections(SimpleNamespace(events=[]), report)) == problem_count
