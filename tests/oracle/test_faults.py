"""Whatever happens to the bids, no certified plan misses the central solver's bounds."""

import pytest

from tests.oracle.differential import run_district


def list_violations(verdicts):
    return [verdict for verdict in verdicts if verdict.list_violations()]


@pytest.mark.parametrize(
    ("fault", "round_ms"),
    [
        ("missing", None),
        ("late", None),
        ("grid", None),
        ("restarting", None),
        ("stalling", None),
        ("none", 1000),
        ("late", 500),
    ],
)
def test_certified_plans_meet_the_bounds(fault, round_ms):
    verdicts = [item for seed in (1, 2) for item in run_district(seed, 4, 12, fault, round_ms)]
    assert list_violations(verdicts) == []
    assert any(verdict.is_certified for verdict in verdicts)


@pytest.mark.parametrize(("seed", "solve_count"), [(300002, 3), (300007, 5), (300009, 2)])
def test_stalled_site_whose_bid_is_discarded_sets_no_certified_price(seed, solve_count):
    verdicts = run_district(seed, solve_count, 40, "stalling")
    assert list_violations(verdicts) == []
    assert verdicts[-1].is_published and not verdicts[-1].is_certified


def test_price_that_overshoots_while_the_grid_is_late_drops_no_shift():
    assert list_violations(run_district(150003, 11, 40, "grid")) == []
