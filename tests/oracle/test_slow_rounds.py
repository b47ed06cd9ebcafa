"""Rounds that reach the search deadline before the prices have reached a costly device."""

from tests.oracle.differential import run_district


def test_feasible_solve_with_slow_rounds_refuses_no_bid():
    verdicts = run_district(590012, solve_count=5, max_site_count=16, fault="none", round_ms=1200)
    assert [verdict.list_violations() for verdict in verdicts] == [[]] * 5
