"""Searches that ran until they were overdue, though their prices were nearly right."""

import numpy as np
import pytest

from gridquorum.market.exchange import weights
from gridquorum.market.solve.search import open_round, reopen_search, save_search
from gridquorum.market.solve.search_state import Phase, Verdict
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from tests.market.linear_sites import LinearSites, SearchRun
from tests.oracle.stressed_districts import StressedDistrict


def test_price_that_drifts_with_the_rounding_of_held_rows_lets_the_search_end():
    district = StressedDistrict(150005, 40)
    district.driver.fault = "restarting"
    assert max(district.driver.run_solve(district.change_inputs()).round_count for _ in range(5)) < 200


@pytest.mark.parametrize(("seed", "shortage_w"), [(3, 3000), (4, 3000), (18, 12_000)])
def test_standing_sites_do_not_stall_a_price_between_two_costs(seed, shortage_w):
    """One site is marginal at 0.2. The new target takes all that it has, and `shortage_w` more at 0.3."""
    sites, index = LinearSites(seed, 600), (0, 7)
    sites.values[:, :, *index] = np.array([0.4, 0.3, 0.1, 0.05])[:, None]
    sites.values[1, 0, *index], marginal_w = 0.2, sites.length_w[1, 0, *index] / 2
    sites.base_w[1, *index] -= (
        sites.base_w[:, *index].sum() + sites.length_w[:2, :, *index].sum() - marginal_w
    )
    run = SearchRun(sites)
    run.run_to_verdict()
    first_round, target_w = run.round, run.search.target_w.copy()
    target_w[index] -= int(marginal_w) + shortage_w
    run.change_terms(target_w)
    assert run.run_to_verdict() == Verdict.CERTIFIED
    assert run.search.prices[0, *index] / PRICE_SCALE == pytest.approx(0.3, rel=0.02)
    assert run.round - first_round <= 60


@pytest.mark.parametrize(("imbalance_w", "sign"), [(1, 1), (-32, 1), (33, -1), (-500, -1)])
def test_tiny_steps_grow_again_once_only_rounding_remains(imbalance_w, sign):
    def fill(value, dtype=np.int64):
        return np.full((1, *VECTOR_SHAPE), value, dtype)

    old = weights.LOWEST_MIN_WEIGHT + 2 * weights.OCTAVE
    imbalances_w = fill(imbalance_w), fill(imbalance_w)
    terms = fill(PRICE_SCALE // 25), fill(PRICE_SCALE // 300), fill(300)
    new = weights.adapt_min_weights(fill(old, np.int16), *imbalances_w, *terms, site_count=30)
    assert (np.sign(new - old) == sign).all()


@pytest.mark.parametrize(("interval", "expected"), [(7, Verdict.CERTIFIED), (slice(8, None), None)])
def test_distance_from_the_moving_average_counts_only_where_a_site_moves(interval, expected):
    """In interval 7 no site can move, so an imbalance of 17 W keeps the price drifting."""
    sites = LinearSites(3)
    sites.length_w[:, :, 1, 7] = 0
    sites.base_w[0, 1, 7] += 17 - sites.base_w[:, 1, 7].sum()
    run = SearchRun(sites)
    while run.run_round() is None and run.round < 40:
        run.search = open_round(run.search)
        run.search.exchange.price_deviations[0, 1, interval] = PRICE_SCALE // 100
    assert run.search.verdict == expected


def test_damping_begins_again_after_a_bid_is_discarded():
    run = SearchRun(LinearSites(3))
    while not run.search.exchange.price_deviations.any():
        assert run.run_round() is None
    assert open_round(reopen_search(run.search)).exchange.price_deviations.any()
    reopened = reopen_search(run.search, run.search.answers)
    assert not open_round(reopened).exchange.price_deviations.any()
    assert save_search(reopened, 0).step_count == 0


@pytest.mark.parametrize(("change_w", "expected_ratio"), [(0, 2), (100_000, 1)])
def test_closing_shrinks_its_steps_only_while_the_imbalance_moves_no_price_far(change_w, expected_ratio):
    run = SearchRun(LinearSites(3))
    while run.search.phase != Phase.CLOSING:
        run.run_round()
    run.search = open_round(run.search)
    run.search.target_w[0, 7] += change_w
    run.run_round()
    assert run.search.phase == Phase.CLOSING
    assert run.search.exchange.step_scale == expected_ratio * run.search.evaluation.step_scale
