"""The integer arithmetic of the exchange and of the convexity check."""

import itertools

import numpy as np
import pytest
from msgspec.structs import replace
from numpy.testing import assert_array_equal

from gridquorum.market.exchange import update as exchange
from gridquorum.market.exchange import weights
from gridquorum.market.exchange.convexity import (
    HISTORY_LENGTH,
    Answers,
    derive_answers,
    find_non_convex,
)
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.infeasibility import is_infeasibility_proven
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import compute_step_bits, expand_steps
from gridquorum.protocol.units import HORIZON, PRICE_SCALE, VECTOR_SHAPE
from tests.market import exact_exchange
from tests.market.exact_exchange import MAX_POWER_W
from tests.market.flat_zones import create_flat_zones


def start_exchange(parameters, width_w, warm_start, first_interval):
    zones = create_flat_zones([None] * len(width_w))
    return exchange.start_exchange(parameters, width_w, warm_start, first_interval, zones)


def draw_extremes(random, site_count, lowest, highest):
    """Each value is an extreme, or of a random magnitude. All sites agree in the first eight intervals."""
    shape = (site_count, *VECTOR_SHAPE)
    values = random.choice([lowest, highest], shape) >> random.choice([0, 0, 0, 3, 11, 19, 27], shape)
    values[:, :, :8] = values[0, :, :8]
    return values.clip(lowest, highest)


def draw_vectors(random, site_count):
    return draw_extremes(random, site_count, -MAX_POWER_W, MAX_POWER_W)


def draw_prices(random):
    return draw_extremes(random, 1, -exchange.MAX_PRICE, exchange.MAX_PRICE)[0]


def draw_answers(random, site_count):
    step_bits = compute_step_bits(draw_extremes(random, site_count, 1, 2**35))
    vectors = draw_vectors(random, site_count), draw_vectors(random, site_count)
    return derive_answers(*vectors, step_bits, draw_prices(random))


def create_answers(power_w, gradient, step_bits):
    return Answers(power_w, gradient, step_bits, np.abs(gradient).max((1, 2)))


def answer_requests(requests, power_w):
    return derive_answers(power_w, requests.reference_w, requests.step_bits, requests.prices)


@pytest.mark.parametrize(("bits", "price_factor"), [(0, 1), (12, 1), (0, exchange.RAISED_PRICE_FACTOR)])
@pytest.mark.parametrize(
    ("site_count", "step_scales"), [(5, [2**28, 4, 2**28, 2**16] * 3), (1001, [2**28, 2**16])]
)
def test_update_matches_python_integers_at_extreme_inputs(site_count, step_scales, bits, price_factor):
    random = np.random.default_rng(site_count)
    width_w = draw_extremes(random, site_count, 1, 2 * MAX_POWER_W)[:, :, -1:]
    width_w[-1, 1] = 0
    warm_weights = draw_extremes(random, site_count, weights.MIN_WEIGHT, weights.MAX_WEIGHT).astype(np.int16)
    warm_start = exchange.WarmStart(
        0, draw_prices(random) * price_factor >> bits, draw_vectors(random, site_count) >> bits, warm_weights
    )
    state = start_exchange(
        MarketParameters(warm_level=2**28, infeasible_price=exchange.MAX_PRICE), width_w, warm_start, 0
    )
    previous = draw_answers(random, site_count)
    paces = itertools.cycle(
        [exchange.Pace[name] for name in ("RELAXED", "ANCHORED", "PLAIN", "DAMPED", "DAMPED")]
    )
    for step_scale, pace in zip(step_scales, paces, strict=False):
        power_w = (draw_vectors(random, site_count) >> bits) * (width_w > 0)
        power_w = np.where(random.random(power_w.shape) < 0.3, previous.power_w * (width_w > 0), power_w)
        target_w = draw_vectors(random, 1)[0] >> bits
        masks = random.random((4, site_count)) < [[0.8], [0.9], [0.1], [0.3]]
        answers = answer_requests(state.requests, power_w)
        assert_array_equal(answers.gradient, exact_exchange.compute_gradient(power_w, state.requests))
        observation = exchange.observe_round(state, target_w, answers, masks[0], masks[2])
        adapted = exchange.adapt_exchange(state, observation, previous, masks[1], masks[0])
        updated = exchange.update_exchange(adapted, observation, step_scale, pace, masks[3])
        prices, reference_w, step_w, request_step_w, expected_weights = exact_exchange.compute_next_round(
            state, power_w, previous, target_w, masks, step_scale, pace.name, updated.min_weights[0]
        )
        # The weights of a market in which a site cannot trade have no effect.
        assert_array_equal(updated.weights.logarithms * (width_w > 0), expected_weights * (width_w > 0))
        assert_array_equal(expand_steps(updated.step_bits), step_w)
        assert_array_equal(expand_steps(updated.requests.step_bits), request_step_w)
        assert_array_equal(updated.total_step_w[0], step_w.sum(0))
        assert_array_equal(updated.requests.prices, prices)
        assert_array_equal(updated.requests.reference_w, reference_w)
        state, previous = updated, answers


def observe_answers(state, power_w, gradient):
    shape, is_accepted = state.requests.step_bits.shape, np.ones(len(state.width_w), bool)
    power_w, gradient = np.broadcast_to(power_w, shape), np.broadcast_to(gradient, shape)
    answers = create_answers(power_w.astype(np.int64), gradient.astype(np.int64), state.requests.step_bits)
    return exchange.observe_round(state, 0, answers, is_accepted, ~is_accepted)


def test_probe_that_moves_a_rigid_site_raises_its_weight_to_the_slope_at_once():
    low_weights = np.full((40, *VECTOR_SHAPE), -5 * weights.OCTAVE, np.int16)
    warm_start = exchange.WarmStart(
        0, np.zeros(VECTOR_SHAPE, np.int64), low_weights.astype(np.int64) * 0, low_weights
    )
    state, is_accepted = (
        start_exchange(MarketParameters(), np.full((40, 2, 1), 2**20), warm_start, 0),
        np.ones(40, bool),
    )
    assert (state.requests.step_bits >= state.step_bits + 3).all()
    power_w = np.zeros(low_weights.shape, np.int64)
    previous = answer_requests(state.requests, power_w.copy())
    power_w[0, 0, 0] = 10_000
    answers = create_answers(power_w, previous.gradient, previous.step_bits)
    observation = exchange.observe_round(state, power_w.sum(0), answers, is_accepted, ~is_accepted)
    adapted = exchange.adapt_exchange(state, observation, previous, is_accepted, is_accepted)
    updated = exchange.update_exchange(
        adapted, observation, state.step_scale, exchange.Pace.PLAIN, ~is_accepted
    )
    assert updated.step_bits[0, 0, 0] == state.requests.step_bits[0, 0, 0]
    assert (updated.step_bits[1:] < state.step_bits[1:]).all()


@pytest.mark.parametrize(("cost", "is_proven"), [(256, True), (255, True), (100, False), (5, False)])
def test_maximum_price_proves_no_infeasibility_while_one_small_site_is_cheaper(cost, is_proven):
    parameters = MarketParameters(starting_prices=(256 * PRICE_SCALE, 0))
    width_w = np.full((100, 2, 1), 1_000_000)
    width_w[0] = 50_000
    state = start_exchange(parameters, width_w, None, 0)
    power_w, gradient = np.zeros((2, 100, *VECTOR_SHAPE), np.int64)
    gradient -= state.requests.prices
    power_w[1, 0, 7], gradient[0, 0, 7] = 20_000, -cost * PRICE_SCALE
    observation = observe_answers(state, power_w, gradient)
    assert is_infeasibility_proven(state, observation, 10_000) == is_proven


def is_non_convex(answers, earlier, site):
    total = 0
    columns = (
        array[site].ravel().tolist()
        for item in (answers, earlier)
        for array in (item.power_w, item.gradient, expand_steps(item.step_bits))
    )
    for power_w, gradient, step_w, old_power_w, old_gradient, old_step_w in zip(*columns, strict=True):
        if step_w:
            rounding = PRICE_SCALE // step_w + PRICE_SCALE // old_step_w + 2
            gradient_change, power_change_w = gradient - old_gradient, power_w - old_power_w
            total += gradient_change * power_change_w + 4 * abs(gradient_change)
            total += 2 * rounding * (abs(power_change_w) + 4)
    return total < 0


@pytest.mark.parametrize("bits", [0, 12, 20, 27])
def test_convexity_check_matches_python_integers(bits):
    random = np.random.default_rng(bits)
    answers, earlier = draw_answers(random, 60), draw_answers(random, 60)
    answers, earlier = (
        create_answers(
            item.power_w >> min(bits, 26), random.permuted(item.gradient, axis=2) >> bits, item.step_bits
        )
        for item in (answers, earlier)
    )
    expected = [is_non_convex(answers, earlier, site) for site in range(60)]
    assert 0 < sum(expected) < 60
    assert find_non_convex(answers, earlier).tolist() == expected
    is_checked = np.ones(60, bool)
    sites = np.arange(60)
    history = AnswerHistory.create(60).append(sites, earlier, is_checked)
    width_w = np.abs(answers.power_w.astype(np.int64) - earlier.power_w).max((1, 2))
    assert history.find_violations(sites, sites, answers, width_w).tolist() == expected


def test_history_keeps_each_sites_last_accepted_answers():
    random = np.random.default_rng(3)
    history, accepted_rounds = AnswerHistory.create(20), [[] for _ in range(20)]
    for round_number in range(1, 30):
        sites = np.flatnonzero(random.random(20) < random.choice([0.3, 1]))
        is_accepted = random.random(len(sites)) < sites / 19
        # Only a probe with the opposite gradient in this round's interval contradicts this answer.
        vector = np.zeros((len(sites), *VECTOR_SHAPE), np.int64)
        vector[:, 0, round_number] = 10**6
        history = history.append(sites, create_answers(vector, vector, vector * 0 + 20), is_accepted)
        for site in sites[is_accepted]:
            accepted_rounds[site].append(round_number)
    for round_number in range(1, 30):
        probe = np.zeros((20, *VECTOR_SHAPE), np.int64)
        probe[:, 0, round_number] = 10**6
        answers = create_answers(3 * probe, probe // 4, probe * 0 + 20)
        is_violation = history.find_violations(np.arange(20), np.arange(20), answers, np.full(20, 10**7))
        assert is_violation.tolist() == [
            round_number in rounds[-HISTORY_LENGTH:] for rounds in accepted_rounds
        ]


def test_with_unchanged_steps_the_price_update_is_admms():
    state = start_exchange(MarketParameters(), np.full((3, 2, 1), 2**20), None, 0)
    requests, is_accepted = state.requests, np.ones(3, bool)
    power_w = np.random.default_rng(4).integers(0, 2**19, (3, *VECTOR_SHAPE), np.int32)
    answers = answer_requests(requests, power_w)
    observation = exchange.observe_round(state, 0, answers, is_accepted, ~is_accepted)
    updated = exchange.update_exchange(
        state, observation, state.step_scale, exchange.Pace.PLAIN, ~is_accepted
    )
    expected = requests.prices + power_w.sum(0) * PRICE_SCALE / state.total_step_w[0]
    np.testing.assert_allclose(updated.requests.prices, expected, atol=8)
    np.testing.assert_allclose(updated.requests.reference_w, power_w - power_w.mean(0), atol=1)


@pytest.mark.parametrize(
    ("elapsed_count", "expected"),
    [(0, [*range(96)]), (1, [*range(1, 96), 95]), (99, [*range(3, 96), 0, 1, 95])],
)
def test_warm_start_aligns_the_intervals_and_keeps_the_last_one_last(elapsed_count, expected):
    values = np.broadcast_to(np.arange(HORIZON), (1, *VECTOR_SHAPE))
    warm_start = exchange.WarmStart(10, values[0], values, values.astype(np.int16))
    width_w = np.array([[[100], [0]]])
    state = start_exchange(MarketParameters(), width_w, warm_start, 10 + elapsed_count)
    requests = state.requests
    assert requests.prices.tolist() == [expected, expected]
    assert requests.reference_w.tolist() == [[expected, [0] * HORIZON]]
    assert expand_steps(state.step_bits)[0, :, 0].tolist() == [128, 0]
    assert expand_steps(requests.step_bits)[0, :, 0].tolist() == [16384, 0]


@pytest.mark.parametrize("deviation", [-7, -1, 1, 7])
def test_damping_leaves_a_converged_price_unchanged(deviation):
    """One unit of a price can move a large district by more than the rounding of its imbalance."""
    state = start_exchange(MarketParameters(), np.full((3, 2, 1), 2**20), None, 0)
    state = replace(state, price_deviations=state.price_deviations + deviation)
    observation = observe_answers(state, 0, -state.requests.prices)
    updated = exchange.update_exchange(
        state, observation, state.step_scale, exchange.Pace.DAMPED, np.zeros(3, bool)
    )
    assert_array_equal(updated.requests.prices, state.requests.prices)
