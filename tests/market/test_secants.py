"""What the sites' last bids show of their responses to the prices."""

import numpy as np
import pytest

from gridquorum.market.exchange import secants, update
from gridquorum.market.exchange.convexity import Answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import MAX_STEP_BITS, expand_steps
from gridquorum.protocol.units import MAX_POWER_W, PRICE_SCALE, VECTOR_SHAPE
from tests.market.flat_zones import create_flat_zones

SITE_COUNT = 6


def record_bids(power_w, gradient, step_bits):
    """Return the history and the last answers. `power_w` and `gradient` are by bid, from the earliest on."""
    sites, history = np.arange(len(step_bits)), AnswerHistory.create(len(step_bits))
    for vectors in zip(power_w, gradient, strict=True):
        answers = Answers(*vectors, step_bits, np.abs(vectors[1]).max((1, 2)))
        history = history.append(sites, answers, sites >= 0)
    return secants.RecentBids(history, sites), answers


def compute_resistances(power_w, gradient, step_bits):
    recent, answers = record_bids(power_w, gradient, step_bits)
    is_counted, site_zones = np.ones(len(step_bits), np.bool_), np.zeros((len(step_bits), 2), np.int64)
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


@pytest.mark.parametrize("pace", [update.Pace.RELAXED, update.Pace.ANCHORED])
def test_shortage_that_stores_only_pass_on_gets_a_larger_push(pace):
    power_w, gradient, step_bits = create_store_bids(np.random.default_rng(5), range(10, 18))
    recent, answers = record_bids(power_w, gradient, step_bits)
    warm_start = update.WarmStart(0, -gradient[-1, 0], power_w[-1], np.zeros(step_bits.shape, np.int16))
    width_w, zones = np.full((SITE_COUNT, 2, 1), 1 << 20), create_flat_zones([None] * SITE_COUNT)
    exchange = update.start_exchange(MarketParameters(), width_w, warm_start, 0, zones)
    target_w, nobody = answers.total_w.copy(), np.zeros(SITE_COUNT, np.bool_)
    target_w[0, 10:18] -= 600
    observation = update.observe_round(exchange, target_w, answers, ~nobody, nobody)

    def compute_pushes_w(bids):
        """Return by how much sites that respond by their steps would draw less."""
        requests = update.update_exchange(exchange, observation, 1 << 16, pace, nobody, bids).requests
        slide_w = expand_steps(requests.step_bits) * (requests.prices + answers.gradient) / PRICE_SCALE
        return (answers.power_w - requests.reference_w + slide_w).sum(0)[0, 10:18]

    ratios = compute_pushes_w(recent) / compute_pushes_w(None)
    assert (ratios > update.EXTENSION_ITERATION_COUNT / 2).all()
    assert (ratios < update.EXTENSION_ITERATION_COUNT + 2).all()
