"""The search without a ledger, against the exact optimum of sites with piecewise linear costs."""

from itertools import pairwise, product

import numpy as np
import pytest
from msgspec.structs import replace

from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.errors import SolveError
from gridquorum.market.solve.search import open_round
from gridquorum.market.solve.search_state import Phase, Verdict
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from tests.known_bugs import mark_known_bug
from tests.market.flat_zones import create_flat_zones
from tests.market.linear_sites import LinearSites, SearchRun
from tests.oracle.comparison import MAX_LOST_OPPORTUNITY, MAX_PRICE_ERROR, MIN_REFERENCE_PRICE

TOLERANCE_W = 10_000
FEEDER_SITE_COUNT = 4


def create_zones(sites, limit_w):
    site_feeders = [0 if site < FEEDER_SITE_COUNT else None for site in range(len(sites.base_w))]
    limits_w = np.broadcast_to(np.array([-limit_w, limit_w])[:, None, None], (2, *VECTOR_SHAPE))
    return create_flat_zones(site_feeders, {0: limits_w})


def compute_feeder_limit_w(sites):
    """Return a limit that the feeder can keep, and that binds in some intervals."""
    rows = slice(FEEDER_SITE_COUNT)
    return int((sites.length_w[:, rows].sum((0, 1)).mean()) // 8)


def compute_price_errors(sites, prices, total_w, rows=slice(None)):
    """Return the relative distances from the prices that are optimal within the tolerance of `total_w`."""
    highest, lowest = (sites.compute_prices(total_w + sign * TOLERANCE_W, rows) for sign in (-1, 1))
    nearest = prices.clip(lowest, highest)
    return np.abs(prices - nearest) / np.abs(nearest).clip(MIN_REFERENCE_PRICE)


def is_accurate(run):
    search = include_all_sites(run.search)
    power_w, prices = search.answers.power_w, search.prices / PRICE_SCALE
    site_prices = np.broadcast_to(search.exchange.zones.spread(prices), power_w.shape)
    regret = run.sites.compute_regrets(power_w, site_prices)[~run.is_silent].sum()
    has_small_regret = regret <= MAX_LOST_OPPORTUNITY * np.abs(site_prices * power_w).sum() / 2
    if search.exchange.zones.feeders:
        return has_small_regret
    total_w = search.target_w - power_w[run.is_silent].sum(0)
    errors = compute_price_errors(run.sites, prices[0], total_w, ~run.is_silent)
    return has_small_regret and errors.max() <= MAX_PRICE_ERROR


def check_certified_plan(run):
    assert run.run_to_verdict() == Verdict.CERTIFIED
    assert not run.search.find_excesses().any() and is_accurate(run)


@pytest.mark.parametrize("seed", range(6))
def test_certified_plan_is_accurate(seed):
    check_certified_plan(SearchRun(LinearSites(seed)))


@pytest.mark.parametrize("seed", range(3))
def test_plan_that_a_deadline_cuts_short_balances_and_is_certified_only_if_accurate(seed):
    outcomes = set()
    for deadline_round in (1, 2, 3, 5, 8, 13, 21, 34, 55, 200):
        run = SearchRun(LinearSites(seed))
        outcomes.add((run.run_to_verdict(deadline_round), bool(is_accurate(run))))
        assert not run.search.find_excesses().any()
    assert outcomes - {(Verdict.PROVISIONAL, True)} == {
        (Verdict.PROVISIONAL, False),
        (Verdict.CERTIFIED, True),
    }


@pytest.mark.parametrize("seed", range(3))
def test_congested_feeder_has_the_price_of_its_own_sites_at_its_limit(seed):
    sites = LinearSites(seed)
    limit_w = compute_feeder_limit_w(sites)
    run = SearchRun(sites, create_zones(sites, limit_w))
    check_certified_plan(run)
    rows, (district_prices, prices) = slice(FEEDER_SITE_COUNT), run.search.prices / PRICE_SCALE
    flow_w, signs = run.search.answers.power_w[rows].sum(0), np.sign(prices - district_prices)
    assert np.abs(flow_w).max() <= limit_w and (signs != 0).sum() > 10
    has_premium = np.abs(prices - district_prices) > 0.001
    assert (flow_w * signs)[has_premium].min() > limit_w - TOLERANCE_W
    assert compute_price_errors(sites, prices, flow_w, rows).max() <= MAX_PRICE_ERROR
    others = slice(FEEDER_SITE_COUNT, None)
    assert compute_price_errors(sites, district_prices, -flow_w, others).max() <= MAX_PRICE_ERROR


@pytest.mark.parametrize("seed", range(2))
def test_standing_answers_are_certified_too_and_failing_ones_are_renewed_in_time(seed):
    run = SearchRun(LinearSites(seed, 400))
    check_certified_plan(run)
    run.change_terms(target_w=np.full(VECTOR_SHAPE, 300_000))
    run.asked_counts = []
    check_certified_plan(run)
    full_rounds = np.flatnonzero(np.array(run.asked_counts) == 400)
    assert len(run.asked_counts) - len(full_rounds) > 30
    assert 3 < len(full_rounds) <= len(run.asked_counts) / 4
    # The first active rounds are far from the optimum, and each asks a fifth of the sites.
    assert np.diff(full_rounds)[:3].tolist() == [6, 6, 6]


def test_sites_that_fail_test_1_are_asked_once_only_the_standing_answers_fail():
    run = SearchRun(LinearSites(0, 400))
    run.search = replace(run.search, is_cold=False)
    run.run_round()
    run.run_round()
    evaluation, is_distant = run.search.evaluation, np.arange(400) % 4 == 0
    site_regrets = replace(evaluation.site_regrets, distant_counts=is_distant.astype(np.int64))
    for needs_renewal in (False, True):
        evaluation = replace(evaluation, site_regrets=site_regrets, needs_renewal=needs_renewal)
        sites = open_round(replace(run.search, evaluation=evaluation)).sites
        assert len(sites) <= 200 and (is_distant[sites].sum() == 100) == needs_renewal


@pytest.mark.parametrize("seed", range(3))
def test_search_continues_after_a_change_of_target_in_fewer_rounds_than_a_new_one(seed):
    run = SearchRun(LinearSites(seed))
    check_certified_plan(run)
    first_round_count, target_w = run.round, np.zeros(VECTOR_SHAPE, np.int64)
    target_w[0, :8] = -40_000
    run.change_terms(target_w=target_w)
    check_certified_plan(run)
    assert run.round < 2 * first_round_count
    assert np.abs(run.search.answers.total_w - target_w).max() <= TOLERANCE_W


@pytest.mark.parametrize("round_count", [1, 6, 200])
def test_search_continues_after_a_feeder_is_limited_and_after_it_is_released(round_count):
    run = SearchRun(sites := LinearSites(0))
    free_zones, limit_w = run.search.exchange.zones, compute_feeder_limit_w(sites)
    while run.run_round() is None and run.round < round_count:
        pass
    run.change_terms(zones=create_zones(sites, limit_w))
    check_certified_plan(run)
    assert np.abs(run.search.answers.power_w[:FEEDER_SITE_COUNT].sum(0)).max() <= limit_w
    run.change_terms(zones=free_zones)
    check_certified_plan(run)


@pytest.mark.parametrize("round_count", [2, 200])
def test_search_continues_after_a_site_withdraws_and_bids_other_costs(round_count):
    run = SearchRun(sites := LinearSites(1))
    while run.run_round() is None and run.round < round_count:
        pass
    sites.length_w[:2, 0] = 0
    run.change_terms(withdrawn_sites=[0])
    check_certified_plan(run)


@pytest.mark.parametrize("sign", [1, -1])
def test_imbalance_that_nobody_can_remove_is_proved_and_located(sign):
    sites = LinearSites(2)
    extreme_w = sites.base_w.sum(0) + sites.length_w.sum((0, 1)) * (sign < 0)
    sites.base_w[0, 1, 40] += sign * 50_000 - extreme_w[1, 40]
    run = SearchRun(sites)
    assert run.run_to_verdict() == Verdict.INFEASIBLE
    assert np.argwhere(run.search.failing_signs == sign).tolist() == [[0, 1, 40]]
    # Releasing the target ends the shortage, and its price.
    target_w = np.zeros(VECTOR_SHAPE, np.int64)
    target_w[1, 40] = sign * 300_000
    run.change_terms(target_w=target_w)
    check_certified_plan(run)


def create_shortage(seed, site_count, shortage_w):
    """Only a device at 20 per kWh can remove the shortage, which is in interval 7."""
    sites = LinearSites(seed, site_count)
    sites.values[0, 0, 0, 7], sites.length_w[0, 0, 0, 7] = 20, 100_000
    sites.base_w[1, 0, 7] += shortage_w - 100_000 - sites.base_w[:, 0, 7].sum()
    return sites


@pytest.mark.parametrize(
    ("site_count", "shortage_w"),
    [
        *product([12, 150], [500, 4_000, 15_000, 60_000]),
        (60, 200),
        pytest.param(150, 100, marks=mark_known_bug("journal/bugs/bug-tiny-shortage-is-underpriced.md")),
    ],
)
def test_shortage_that_only_a_costly_device_can_remove_is_priced_at_its_cost(site_count, shortage_w):
    run = SearchRun(create_shortage(3, site_count, shortage_w))
    check_certified_plan(run)
    assert run.search.prices[0, 0, 7] / PRICE_SCALE == pytest.approx(20, rel=MAX_PRICE_ERROR)


@pytest.mark.parametrize(
    ("seed", "site_count", "shortage_w"),
    [
        (0, 60, 50),
        (3, 150, 100),
        (3, 400, 200),
        (0, 150, 100),
    ],
)
def test_price_that_a_tiny_shortage_still_raises_is_not_certified(seed, site_count, shortage_w):
    run = SearchRun(create_shortage(seed, site_count, shortage_w))
    is_certified, price = run.run_to_verdict() == Verdict.CERTIFIED, run.search.prices[0, 0, 7] / PRICE_SCALE
    assert not is_certified or price == pytest.approx(20, rel=MAX_PRICE_ERROR)


@pytest.mark.parametrize(
    ("is_awaited", "expected"), [(True, Verdict.PROVISIONAL), (False, Verdict.CERTIFIED)]
)
@pytest.mark.parametrize("round_count", [0, 2])
def test_plan_without_a_wide_site_is_provisional_while_that_site_is_awaited(
    round_count, is_awaited, expected
):
    run = SearchRun(sites := LinearSites(4))
    for _ in range(round_count):
        run.run_round()
    site = sites.limits_w.sum((1, 2)).argmax()
    run.is_silent[site], run.is_awaited[site] = True, is_awaited
    assert run.run_to_verdict() == expected and is_accurate(run)


def test_small_site_that_falls_silent_leaves_the_plan_certified():
    run = SearchRun(sites := LinearSites(4, 60))
    for _ in range(10):
        run.run_round()
    run.is_silent[sites.limits_w.sum((1, 2)).argmin()] = True
    check_certified_plan(run)


def test_site_that_returns_after_the_proof_reopens_the_search():
    run = SearchRun(sites := LinearSites(5))
    site = sites.limits_w.sum((1, 2)).argmax()
    run.is_silent[site] = True
    run.run_to_verdict()
    run.is_silent[site] = False
    assert run.run_round() is None and run.search.phase == Phase.SEARCHING
    check_certified_plan(run)


@pytest.mark.parametrize("seed", range(3))
def test_tiny_site_with_random_bids_cannot_deny_the_certificate(seed):
    sites, random = LinearSites(seed), np.random.default_rng(seed)
    sites.base_w[0], sites.length_w[:, 0] = -20, 10
    honest, run = SearchRun(sites), SearchRun(sites)

    def add_noise(power_w):
        power_w[0] = random.integers(-20, 21, VECTOR_SHAPE)
        return power_w

    run.falsify_answers = add_noise
    check_certified_plan(honest)
    check_certified_plan(run)
    assert run.round < 2 * honest.round


def test_round_cannot_be_opened_twice():
    run = SearchRun(LinearSites(0))
    run.run_round()
    with pytest.raises(SolveError, match="evaluate_round must precede"):
        open_round(open_round(run.search))


def test_search_selects_its_sites_in_each_round_and_closing_keeps_them():
    run, rounds = SearchRun(LinearSites(0, 400), balance_tolerance_w=2000), []
    run.run_to_verdict()
    run.change_terms(target_w=np.full(VECTOR_SHAPE, 100_000))
    # Closing can end in its first round, and goes on while a verdict awaits a site.
    while run.search.verdict is None or rounds[-2][0] != Phase.CLOSING:
        phase = run.search.phase
        run.run_round()
        rounds.append((phase, run.search.sites.tolist()))
    changes = {
        (phase, sites != next_sites)
        for (phase, sites), (next_phase, next_sites) in pairwise(rounds)
        if phase == next_phase and len(sites) < 400
    }
    assert changes == {(Phase.SEARCHING, True), (Phase.CLOSING, False)}
    assert all(len(sites) < 400 for phase, sites in rounds if phase == Phase.CLOSING)
