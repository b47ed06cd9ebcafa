"""The certificate's sums against exact regrets, and against unbounded integers at the protocol's limits."""

from itertools import pairwise

import numpy as np
import pytest

from gridquorum.market.exchange import certificate
from gridquorum.market.exchange.congestion import Congestion
from gridquorum.market.exchange.convexity import derive_answers
from gridquorum.market.exchange.update import MAX_PRICE, WarmStart, start_exchange
from gridquorum.market.exchange.weights import LOWEST_MIN_WEIGHT
from gridquorum.protocol.change_rules import MAX_SITE_COUNT
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import MAX_STEP_BITS, expand_steps
from gridquorum.protocol.units import MAX_POWER_W, PRICE_SCALE, VECTOR_SHAPE
from tests.market.flat_zones import create_flat_zones
from tests.market.linear_sites import LinearSites
from tests.market.test_exchange import create_answers, draw_answers, draw_extremes, draw_prices, draw_vectors

TOLERANCE_W = 10_000
# The unit of `sum_closing_costs`, in W times the unit of a price.
CLOSING_COST_UNIT = 2**14


def create_tolerances(prices, answers):
    zones = create_flat_zones([None] * len(answers.power_w))
    congestion = Congestion(zones, np.zeros(zones.shape, np.int64))
    volume_w = zones.sum_magnitudes(answers.power_w)
    return certificate.create_tolerances(congestion, prices[None], volume_w, TOLERANCE_W)


def sum_regrets(tolerances, answers, limits_w, is_tested=None):
    is_tested = np.ones(len(limits_w), bool) if is_tested is None else is_tested
    site_zones = tolerances.congestion.zones.site_zones
    return certificate.sum_regrets(tolerances, site_zones, answers, limits_w, is_tested)[0]


def sum_closing_costs(tolerances, answers, searched_w):
    sites, site_zones = np.arange(len(searched_w)), tolerances.congestion.zones.site_zones
    return certificate.sum_closing_costs(tolerances, site_zones, answers, sites >= 0, sites, searched_w)


def draw_bids(sites, random, prices, spread_w):
    """Return the answers to random steps, and to references within `spread_w` of the best responses."""
    shape = sites.base_w.shape
    best_w = sites.base_w + (sites.length_w * (sites.values > prices / PRICE_SCALE)).sum(0)
    reference_w = np.rint(best_w + random.uniform(-spread_w, spread_w, shape)).astype(np.int64)
    step_bits = random.integers(22, 27, shape).astype(np.uint8)
    power_w = sites.compute_answers(slice(None), reference_w, expand_steps(step_bits), prices / PRICE_SCALE)
    return derive_answers(power_w, reference_w, step_bits, prices)


@pytest.mark.parametrize("spread_w", [100, 5_000, 50_000])
@pytest.mark.parametrize("seed", range(5))
def test_regret_of_each_site_is_within_its_bound(seed, spread_w):
    sites, random = LinearSites(seed), np.random.default_rng(seed)
    request_prices = random.integers(PRICE_SCALE // 10, PRICE_SCALE // 3, VECTOR_SHAPE)
    answers = draw_bids(sites, random, request_prices, spread_w)
    prices = request_prices + random.integers(-PRICE_SCALE // 200, PRICE_SCALE // 200, VECTOR_SHAPE)
    tolerances, exact = create_tolerances(prices, answers), sites.compute_regrets
    regrets = exact(answers.power_w, prices / PRICE_SCALE)
    assert regrets.min() > 0
    for site, regret in enumerate(regrets):
        bound = sum_regrets(tolerances, answers, sites.limits_w, np.arange(len(regrets)) == site).total
        assert regret <= bound / PRICE_SCALE


@pytest.mark.parametrize("seed", range(5))
def test_closing_costs_bound_the_regret_that_later_bids_add(seed):
    sites, random = LinearSites(seed), np.random.default_rng(seed)
    prices = random.integers(PRICE_SCALE // 10, PRICE_SCALE // 3, VECTOR_SHAPE)
    searched = draw_bids(sites, random, prices, 1000)
    closed = draw_bids(sites, random, prices + random.integers(-(2**19), 2**19, VECTOR_SHAPE), 1000)
    costs = sum_closing_costs(create_tolerances(prices, searched), closed, searched.power_w)
    old, new = (
        sites.compute_regrets(item.power_w, prices / PRICE_SCALE).sum() for item in (searched, closed)
    )
    assert 0 < new - old <= costs.sum() * CLOSING_COST_UNIT / PRICE_SCALE < 10 * (new - old)


@pytest.mark.parametrize("bits", [0, 9, 20])
def test_regrets_match_python_integers_at_extreme_inputs(bits):
    random = np.random.default_rng(bits)
    answers, prices = draw_answers(random, 30), draw_prices(random) >> bits // 2
    answers = create_answers(answers.power_w >> bits, answers.gradient >> 2 * bits, answers.step_bits)
    limits_w = draw_extremes(random, 30, 0, MAX_POWER_W)[..., -2:].copy()
    regrets = sum_regrets(create_tolerances(prices, answers), answers, limits_w)
    power_w, limits_w, prices = (item.astype(object) for item in (answers.power_w, limits_w, prices))
    offsets, scales = answers.gradient + prices, abs(prices) + certificate.PRICE_FLOOR
    max_offsets = np.maximum(abs(prices), certificate.PRICE_FLOOR) // 64
    rounding = PRICE_SCALE // expand_steps(answers.step_bits).astype(object)
    distances = np.minimum(np.maximum(abs(offsets) - rounding, 0), scales)
    room_w = np.maximum(np.where(offsets > 0, limits_w[..., :1] + power_w, limits_w[..., 1:] - power_w), 0)
    assert (
        regrets.distant_room_w[0] == (room_w * (np.maximum(distances, 2 * rounding) > max_offsets)).sum(0)
    ).all()
    assert regrets.total == pytest.approx((distances * room_w).sum(), rel=1e-6)


@pytest.mark.parametrize("price", [2 * PRICE_SCALE - certificate.PRICE_FLOOR - 1, MAX_PRICE])
def test_sums_of_the_largest_district_fit_int64(price):
    """Each sum of one site is as large as it can be."""
    shape = (1, *VECTOR_SHAPE)
    power_w, step_bits = np.full(shape, MAX_POWER_W), np.full(shape, MAX_STEP_BITS, np.uint8)
    answers = create_answers(power_w, np.full(shape, 2**61), step_bits)
    tolerances = create_tolerances(np.full(VECTOR_SHAPE, price), answers)
    limits_w, is_tested = np.full((1, 2, 2), MAX_POWER_W), np.ones(1, bool)
    regrets, site_regrets = certificate.sum_regrets(
        tolerances, np.zeros((1, 2), int), answers, limits_w, is_tested
    )
    expected = 192 * (price + certificate.PRICE_FLOOR) * 2 * MAX_POWER_W
    assert regrets.total == pytest.approx(expected, rel=1e-6)
    costs = sum_closing_costs(tolerances, answers, -power_w)
    assert site_regrets.ranks[0] > 0 and site_regrets.distant_counts[0] == 192
    for value in (
        (site_regrets.ranks[0] >> certificate.DISTANT_RANK_SHIFT) // 192,
        costs.max(),
        4 * regrets.distant_room_w.max(),
    ):
        assert 0 < int(value) * MAX_SITE_COUNT < 2**63


def test_closing_costs_keep_their_signs_at_extreme_inputs():
    random = np.random.default_rng(0)
    answers, prices, searched_w = draw_answers(random, 1), draw_prices(random), draw_vectors(random, 1)
    costs = sum_closing_costs(create_tolerances(prices, answers), answers, searched_w)
    exact = (answers.gradient.astype(object) + prices) * (answers.power_w - searched_w)
    is_large = abs(exact) > 2**50
    assert is_large.sum() > 50 and ((costs > 0) == (exact > 0))[is_large].all()


@pytest.mark.parametrize(("width_w", "passes"), [(100, True), (500, True), (50_000, False)])
@pytest.mark.parametrize("false_value", [-1000, -0.5, 3, 1000])
def test_only_a_site_with_much_room_can_fail_the_tests_by_a_false_value(width_w, passes, false_value):
    """The other sites trade 1 MW at their marginal values."""
    shape, prices = (3, *VECTOR_SHAPE), np.full(VECTOR_SHAPE, PRICE_SCALE // 5)
    power_w = np.broadcast_to(np.array([10**6, -(10**6), 0])[:, None, None], shape).copy()
    gradient = np.broadcast_to(-prices, shape).copy()
    gradient[2] = -round(false_value * PRICE_SCALE)
    answers = create_answers(power_w, gradient, np.full(shape, 20, np.uint8))
    limits_w = np.broadcast_to(np.array([10**7, 10**7, width_w // 2])[:, None, None], (3, 2, 2)).copy()
    tolerances = create_tolerances(prices, answers)
    assert certificate.are_bids_optimal(tolerances, sum_regrets(tolerances, answers, limits_w)) == passes


@pytest.mark.parametrize(("premium", "is_negligible"), [(0, True), (PRICE_SCALE // 5, False)])
def test_feeder_that_leaves_its_limit_is_priced_at_its_premium(premium, is_negligible):
    limits_w = np.broadcast_to(np.array([-(10**6), 10**6])[:, None, None], (2, *VECTOR_SHAPE))
    zones = create_flat_zones([None, 0], {0: limits_w})
    by_zone = np.ones(zones.shape, np.int64)
    congestion = Congestion(zones, by_zone * [[[0]], [[1]]])
    prices = by_zone * [[[PRICE_SCALE // 5]], [[PRICE_SCALE // 5 + premium]]]
    tolerances = certificate.create_tolerances(congestion, prices, by_zone * 10**6, TOLERANCE_W)
    imbalance_w = congestion.compute_imbalances(by_zone * [[[-990_000]], [[990_000]]], 0 * by_zone[0])
    assert certificate.is_imbalance_negligible(tolerances, imbalance_w, 0 * by_zone, 2) == is_negligible


@pytest.mark.parametrize("period", [6, 12, 18])
def test_price_that_swings_beyond_its_bound_passes_in_no_round(period):
    """The imbalance is the price's change times the steps, so it is near 0 at each turning point."""
    answers = create_answers(*np.zeros((3, 2, *VECTOR_SHAPE), np.int64))
    tolerances = create_tolerances(np.zeros(VECTOR_SHAPE, np.int64), answers)
    step_w, ones = 1_000_000, np.ones((1, *VECTOR_SHAPE), np.int64)

    def count_passing_rounds(amplitude):
        prices = amplitude * 0.06 * np.cos(2 * np.pi * np.arange(period + 2) / period)
        imbalances_w = np.rint(step_w * np.diff(prices)).astype(np.int64)
        return sum(
            certificate.are_imbalances_small(
                tolerances, last_w * ones, previous_w * ones, step_w * ones, ones > 0, 2
            )
            for previous_w, last_w in pairwise(imbalances_w)
        )

    assert (count_passing_rounds(0.05), count_passing_rounds(0.003)) == (0, period)


@pytest.mark.parametrize("step_w", [1, 128, 256, 1024, 4096, 2**20])
@pytest.mark.parametrize("price", [0, 0.06, 0.2, 5])
def test_rounded_bid_hides_no_offset_of_twice_the_limit(price, step_w):
    prices = np.full(VECTOR_SHAPE, round(price * PRICE_SCALE))
    offsets = (
        np.linspace(2, 20, 192).reshape(1, *VECTOR_SHAPE) * max(price, 0.06) / certificate.OFFSET_DIVISOR
    )
    power_w = np.rint(offsets * step_w).astype(np.int64)
    answers = derive_answers(
        power_w, 0 * power_w, np.full(power_w.shape, step_w.bit_length(), np.uint8), prices
    )
    regrets = sum_regrets(create_tolerances(prices, answers), answers, np.full((1, 2, 2), 10**7))
    assert regrets.distant_room_w.all()


@pytest.mark.parametrize("warm_level", [2**10, 2**16])
def test_every_request_of_a_search_resolves_test_1(warm_level):
    """Each site bids its reference, so only the rounding could fail the test."""
    prices = np.geomspace(1000, 256 * PRICE_SCALE, 192).astype(np.int64).reshape(VECTOR_SHAPE)
    width_w = np.array([1, 100, 10**4]).repeat(2).reshape(3, 2, 1)
    weights = np.full((3, *VECTOR_SHAPE), LOWEST_MIN_WEIGHT, np.int16)
    warm_start = WarmStart(0, prices, np.zeros(weights.shape, np.int64), weights)
    parameters, zones = MarketParameters(warm_level=warm_level), create_flat_zones([None] * 3)
    requests = start_exchange(parameters, width_w, warm_start, 0, zones).requests
    answers = derive_answers(requests.reference_w, requests.reference_w, requests.step_bits, prices)
    regrets = sum_regrets(create_tolerances(prices, answers), answers, width_w.repeat(2, 2))
    assert not regrets.distant_room_w.any()


@pytest.mark.parametrize("sign", [1, -1])
@pytest.mark.parametrize(
    ("remaining_w", "offset_share", "expected"),
    [(0, 0.2, False), (0, 0.3, True), (-200_000, 0.1, False), (-200_000, 0.3, True), (10_000, 0.6, True)],
)
def test_shortage_is_hidden_only_if_the_power_that_closing_has_moved_is_costly(
    sign, remaining_w, offset_share, expected
):
    """Stores can carry other intervals' imbalances into one that had only 20 kW."""
    prices, ones = np.full(VECTOR_SHAPE, PRICE_SCALE // 10), np.ones((1, *VECTOR_SHAPE), np.int64)
    tolerances = create_tolerances(prices, derive_answers(ones, ones, ones.astype(np.uint8), prices))
    costs = (tolerances.scales * offset_share * (20_000 - remaining_w) / CLOSING_COST_UNIT).astype(np.int64)
    imbalances_w = sign * 20_000 * ones, sign * remaining_w * ones
    is_hidden = certificate.find_hidden_shortages(tolerances, costs, *imbalances_w, TOLERANCE_W)
    assert (is_hidden == expected).all()
