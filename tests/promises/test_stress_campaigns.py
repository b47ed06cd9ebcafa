"""Campaigns with more than f lost disks, with 200 rounds, and with floods in active rounds."""

import pytest

from tests.district.support import Size
from tests.promises.test_campaigns import (
    ACTIVE_ROUNDS_SIZE,
    check_solve_counts,
    has_active_round,
    list_flags,
    run_and_judge,
)

pytestmark = pytest.mark.district


def test_ledger_resumes_after_more_than_f_lost_disks(tmp_path):
    report, verdict = run_and_judge(tmp_path, ACTIVE_ROUNDS_SIZE, "lost_disks", solve_count=6)
    assert [len(event.validators) for event in report.events] == [2, 1, 1]
    check_solve_counts(verdict, 6)
    assert any(map(has_active_round, report.solves[1:]))
    assert list_flags(report) == set()


def test_solves_of_200_rounds_under_faults(tmp_path):
    report, verdict = run_and_judge(
        tmp_path,
        Size(12, 4),
        "crash",
        "withhold",
        solve_count=5,
        min_round_count=200,
        forces_active_sets=False,
    )
    assert min(solve.round_count for solve in report.solves) >= 200
    check_solve_counts(verdict, 5)


def test_floods_in_active_rounds(tmp_path):
    report, verdict = run_and_judge(tmp_path, ACTIVE_ROUNDS_SIZE, "floods")
    check_solve_counts(verdict, 14)
    # The first solve has no flood, and asks every site in every round.
    assert [solve.solve for solve in report.solves[1:14] if not has_active_round(solve)] == []
