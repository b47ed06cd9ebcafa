"""What the sites' last bids show of their responses to the prices."""

import numpy as np
import pytest

from gridquorum.market.exchange import secants
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.protocol.steps import MAX_STEP_BITS, expand_steps
from gridquorum.protocol.units import MAX_POWER_W, PRICE_SCALE, VECTOR_SHAPE

SITE_COUNT = 6


def compute_resistances(power_w, gradient, step_bits):
    """`power_w` and `gradient` are by bid, from the earliest on."""
    sites, is_counted = np.arange(len(step_bits)), np.ones(len(step_bits), np.bool_)
    history = AnswerHistory.create(len(sites))
    for vectors in zip(power_w, gradient, strict=True):
        answers = Answers(*vectors, step_bits, np.abs(vectors[1]).max((1, 2)))
        history = history.append(sites, answers, is_counted)
    recent, site_zones = secants.RecentBids(history, sites), np.zeros((len(sites), 2), np.int64)
    pool_step_w = expand_steps(step_bits).sum(0, keepdims=True)
    return secants.compute_resistances(recent, is_counted, site_zones, answers, step_bits, pool_step_w)


def create_store_bids(random, intervals):
    """Return three bids of stores whose marginal costs change in common, and their powers by a sum of 0."""
    power_w, gradient = np.zeros((2, 3, SITE_COUNT, *VECTOR_SHAPE), np.int64)
    changes_w = random.integers(100, 5000, (3, SITE_COUNT, len(intervals) // 2))
    power_w[:, :, 0, intervals] = np.concatenate((changes_w, -changes_w), 2).cumsum(0)
    gradient[:, :, 0, intervals] = -(np.array([0.20, 0.21, 0.23]) * PRICE_SCALE)[:, None, None]
    return power_w, gradient, np.full(power_w.shape[1:], 21, np.uint8)


def test_store_responds_to_a_difference_between_its_intervals_but_not_to_their_common_price():
    resistances = compute_resistances(*create_store_bids(np.random.default_rng(1), range(10, 18)))
    common, difference = np.zeros((2, 1, *VECTOR_SHAPE), np.int64)
    common[0, 0, 10:18], difference[0, 0, 10:12] = PRICE_SCALE // 64, (PRICE_SCALE // 64, -PRICE_SCALE // 64)
    response_w = SITE_COUNT * (1 << 20) * common // PRICE_SCALE

    assert resistances.sum_missing_responses(common, False) == pytest.approx(response_w, rel=0.01)
    assert np.abs(resistances.sum_missing_responses(difference, False)).max() <= SITE_COUNT


def test_site_that_moves_at_a_constant_marginal_cost_responds_by_its_steps():
    power_w, gradient, step_bits = create_store_bids(np.random.default_rng(2), range(8))
    resistances = compute_resistances(power_w, gradient[[0, 0, 0]], step_bits)
    assert not resistances.sum_missing_responses(np.full((1, *VECTOR_SHAPE), PRICE_SCALE), False).any()


def test_site_with_independent_values_responds_by_its_steps():
    power_w, _, step_bits = create_store_bids(np.random.default_rng(4), range(8))
    resistances = compute_resistances(power_w, power_w * 100, step_bits)
    assert not resistances.vectors.any()


@pytest.mark.parametrize("bid_count", [2, 3])
@pytest.mark.parametrize("seed", range(30))
def test_no_bids_make_a_response_negative_or_larger_than_the_steps(seed, bid_count):
    """The magnitudes reach the limits of a bid, so an overflow would break this too."""
    random, shape = np.random.default_rng(seed), (bid_count, 1, *VECTOR_SHAPE)
    max_power_w, max_cost = MAX_POWER_W >> int(random.integers(30)), 1 << int(random.integers(4, 60))
    lowest_bits = random.integers(1, MAX_STEP_BITS + 1)
    step_bits = random.integers(lowest_bits, MAX_STEP_BITS + 1, shape[1:]).astype(np.uint8)
    bids = random.integers(-max_power_w, max_power_w, shape), random.integers(-max_cost, max_cost, shape)
    resistances, step_w = compute_resistances(*bids, step_bits), expand_steps(step_bits).astype(float)

    for direction in resistances.vectors[0] / step_w[0]:
        prices = np.rint(direction[None] / max(np.abs(direction).max(), 1e-30) * (1 << 28)).astype(np.int64)
        missing_w = resistances.sum_missing_responses(prices, False)
        assert (
            0
            <= np.vdot(prices / PRICE_SCALE, missing_w)
            <= 1.01 * ((prices / PRICE_SCALE) ** 2 * step_w).sum()
        )


def test_only_the_sites_with_the_largest_steps_count(monkeypatch):
    monkeypatch.setattr(secants, "SITE_COUNT_RANGE", (2, 2))
    power_w, gradient, step_bits = create_store_bids(np.random.default_rng(3), range(8))
    step_bits[[1, 4]] += 3
    gradient += np.arange(SITE_COUNT)[:, None, None]
    assert np.array_equal(compute_resistances(power_w, gradient, step_bits).gradient, gradient[-1, [1, 4]])
