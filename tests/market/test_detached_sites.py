"""Small slow sites are awaited only while they matter. Neither they nor a leader gain by that."""

import math

import numpy as np
import pytest

from gridquorum import market
from gridquorum.market.exchange import certificate
from gridquorum.market.solve import attendance, deniers
from gridquorum.market.solve.site_tracker import (
    MAX_STALE_ROUND_COUNT,
    MAX_WINDOW_MS,
    MIN_GRACE_ROUND_COUNT,
    RETURN_TIMEOUT_MS,
)
from gridquorum.protocol.units import INTERVAL_MS, PRICE_SCALE
from gridquorum.validator.district_clock import MAX_CLOCK_SKEW_MS
from tests.known_bugs import mark_known_bug
from tests.market.district import ROUND_MS, District
from tests.market.test_solve import compute_clearing_prices
from tests.market.trades import sum_trades

SITE_COUNT = 24
SLOW_SITE = 3


class DelayedDistrict(District):
    """A round that awaits only delayed sites lasts until their bids arrive, or for the longest window."""

    def __init__(self, seed=0, **parameter_values):
        super().__init__(SITE_COUNT, **parameter_values)
        self.random = np.random.default_rng(seed)
        self.delays_ms, self.queue = {}, []
        # Of the published plans: the time since the trigger, and the plan.
        self.plans, self.trigger_ms, self.paced_round_count = [], 0, 0
        self.run_solve()
        self.commit()

    def change_demand(self, sites, change_w):
        """Site 0 asks for the solve."""
        self.demand_w[sites] += change_w
        self.plans, self.trigger_ms, self.paced_round_count = [], self.time_ms, 0
        self.request_solve(0)

    def close_round(self, omitted_sites=(), elapsed_ms=ROUND_MS):
        for bid in self.create_bids(omitted_sites):
            self.queue.append((self.time_ms + self.delays_ms.get(bid.payload.site, 0), bid))
        open_round = market.get_open_round(self.state)
        if open_round.awaited_sites <= self.delays_ms.keys():
            rounds = {open_round.round, *dict(open_round.repeated_rounds)}
            arrivals = [(due_ms, bid.payload) for due_ms, bid in self.queue]
            arrivals = [
                item for item in arrivals if item[1].solve == open_round.solve and item[1].round in rounds
            ]
            arrival_ms = max(
                min((due_ms for due_ms, bid in arrivals if bid.site == site), default=math.inf)
                for site in open_round.awaited_sites
            )
            elapsed_ms = min(max(arrival_ms - self.time_ms, ROUND_MS), MAX_WINDOW_MS)
            self.paced_round_count += 1
        end_ms = self.time_ms + elapsed_ms
        bids = [bid for due_ms, bid in self.queue if due_ms <= end_ms]
        self.queue = [item for item in self.queue if item[0] > end_ms]
        if (end := self.commit(bids, elapsed_ms).solve_end) is not None:
            assert end.failure is None
            self.plans.append((self.time_ms - self.trigger_ms, self.state.schedule.plan))
        assert self.outcome.flags == ()

    def run_until_idle(self, close_round=None):
        """Run the open solve and its repeats."""
        while self.state.solve or self.state.is_repeat_due or self.state.is_solve_requested:
            self.open_solve()
            (close_round or self.close_round)()
        self.commit()

    def slow_down(self, delay_ms):
        """The solves learn of the delay as they do from an agent, which asks for one while it is held."""
        self.delays_ms[SLOW_SITE] = delay_ms
        self.change_demand([], 0)
        self.run_until_idle()
        if not self.state.schedule.plan.rounds[SLOW_SITE]:
            self.request_solve(SLOW_SITE)
            self.run_until_idle()
        assert SLOW_SITE in self.state.site_latencies_ms

    def measure_price_error(self, plan):
        return np.abs(plan.prices / PRICE_SCALE - compute_clearing_prices(self)).max()

    def compute_costs(self):
        """Return by site the cost of its row and of its trades, in currency."""
        shortfall_w = self.demand_w - self.state.schedule.plan.power_w
        hours = INTERVAL_MS / 3_600_000
        return (shortfall_w**2 / (2 * self.slope_w)).sum((1, 2)) * hours / 1000 + sum_trades(self)


@pytest.mark.parametrize("delay_ms", [500, 1800, 3000, 6000])
def test_slow_site_costs_at_most_twice_the_healthy_time_and_one_answer(delay_ms):
    healthy, district = DelayedDistrict(), DelayedDistrict()
    district.slow_down(delay_ms)
    for item in (healthy, district):
        item.change_demand(slice(None), 30_000)
        item.run_until_idle()
    ((healthy_ms, _),), (end_ms, plan) = healthy.plans, district.plans[-1]
    assert plan.is_certified and plan.rounds.all()
    assert district.measure_price_error(plan) < 0.002
    assert end_ms <= 2 * (healthy_ms + delay_ms) + MIN_GRACE_ROUND_COUNT * ROUND_MS


@pytest.mark.parametrize("delay_ms", [3000, 6000, 9000])
@pytest.mark.parametrize("change_w", [0, 100_000])
def test_every_plan_has_the_signed_row_of_a_site_that_is_known_to_be_slow(delay_ms, change_w):
    district = DelayedDistrict()
    district.slow_down(delay_ms)
    for _ in range(2):
        district.change_demand(slice(None), change_w)
        district.run_until_idle()
        ((_, plan),) = district.plans
        assert plan.is_certified and plan.rounds.all()


@mark_known_bug("journal/bugs/bug-late-site-gets-unsigned-row.md")
def test_no_certified_plan_lacks_the_signed_row_of_a_site_that_has_just_become_slow():
    district = DelayedDistrict()
    district.delays_ms = {SLOW_SITE: 6000}
    district.change_demand([], 0)
    district.run_until_idle()
    assert all(plan.rounds.all() for _, plan in district.plans if plan.is_certified)


def test_solve_that_a_held_site_asks_for_awaits_it(monkeypatch):
    """A wider site that has long been down fills the list of missing sites."""
    monkeypatch.setattr(deniers, "MAX_DENIER_COUNT", 1)
    district = DelayedDistrict()
    for delay_ms in (None, 6000):
        district.delays_ms = {1: INTERVAL_MS} | ({SLOW_SITE: delay_ms} if delay_ms else {})
        district.change_demand([], 0)
        district.run_until_idle()
    assert not district.plans[0][1].rounds[SLOW_SITE]
    district.plans.clear()
    district.request_solve(SLOW_SITE)
    district.run_until_idle()
    assert district.plans[0][1].rounds[SLOW_SITE]


def test_bid_that_still_passes_the_certificate_is_not_renewed():
    district = DelayedDistrict()
    district.slow_down(1500)
    district.change_demand([], 0)
    district.close_round()
    district.delays_ms[SLOW_SITE] = RETURN_TIMEOUT_MS
    district.run_until_idle()
    ((_, plan),) = district.plans
    assert plan.is_certified and plan.rounds[SLOW_SITE] == 1


@pytest.mark.parametrize(("change_w", "has_grace"), [(0, False), (100_000, True)])
def test_site_that_stops_after_a_bid_has_a_grace_period_only_if_that_is_outdated(change_w, has_grace):
    """Two other sites trade, so the search takes its rounds at nearly the same prices."""
    district = DelayedDistrict()
    district.demand_w[[1, 2]] += np.array([300_000, -300_000])[:, None, None]
    district.change_demand(slice(None), change_w)
    district.close_round()
    while not district.plans:
        district.close_round([SLOW_SITE])
    ((end_ms, plan),) = district.plans
    assert district.outcome.solve_end.round_count > MAX_STALE_ROUND_COUNT + 2
    assert (end_ms >= district.genesis.parameters.grace_ms) == has_grace
    assert plan.is_certified != has_grace


def test_repeated_requests_get_the_same_vector_at_any_prices():
    district = DelayedDistrict()
    district.slow_down(6000)
    district.change_demand(slice(None), 100_000)
    vectors_w = []
    district.open_solve()
    while not district.state.solve.tracker.blocking_sites:
        vectors_w.append(district.compute_answer(SLOW_SITE))
        district.close_round()
    assert len(vectors_w) > 4
    assert np.ptp(vectors_w, 0).max() <= 3


def test_bid_for_a_renewal_ends_the_wait_of_a_later_round():
    district = DelayedDistrict()
    district.slow_down(6000)
    district.change_demand(slice(None), 100_000)
    while not (district.state.solve and district.state.solve.tracker.blocking_sites):
        district.open_solve()
        district.close_round()
    renewal_round = district.state.solve.round
    district.close_round()
    while not district.state.solve.tracker.blocking_sites:
        district.close_round()
    open_round = market.get_open_round(district.state)
    assert open_round.awaited_sites == {SLOW_SITE}
    assert [number for number, _ in open_round.repeated_rounds] == [1, renewal_round]


def test_site_is_detached_until_it_is_quick_again():
    district = DelayedDistrict()
    district.slow_down(3000)
    district.delays_ms.clear()
    district.change_demand(slice(None), 30_000)
    district.run_until_idle()
    ((_, plan),) = district.plans
    assert plan.is_certified and plan.rounds.all() and district.state.site_latencies_ms == {}


def test_slow_site_that_only_asks_for_solves_is_awaited_once():
    district = DelayedDistrict()
    district.slow_down(3000)
    district.delays_ms[SLOW_SITE], counts = INTERVAL_MS, []
    for _ in range(3):
        district.paced_round_count = 0
        district.request_solve(SLOW_SITE)
        district.run_until_idle()
        counts.append(district.paced_round_count)
    assert counts[0] <= RETURN_TIMEOUT_MS // MAX_WINDOW_MS + 1 and counts[1:] == [0, 0]


@pytest.mark.parametrize("min_site_count", [0, 200], ids=["active sets", "full rounds"])
@pytest.mark.parametrize("seed", range(12))
def test_leader_cannot_shape_the_prices_by_choosing_who_is_heard(seed, min_site_count):
    """It has made a site seem slow. It omits others too, and skips time, for as long as a censor can lead."""
    district = DelayedDistrict(seed, active_set_min_site_count=min_site_count)
    random = district.random
    district.slow_down(int(random.choice([600, 1500, 4000])))
    district.delays_ms.clear()
    victims = [SLOW_SITE, *random.choice(SITE_COUNT, seed % 4).tolist()]
    district.change_demand(victims, random.choice([-1, 1]) * 150_000)
    first_rounds = random.integers(1, 4, len(victims))
    jump_round = random.integers(1, MIN_GRACE_ROUND_COUNT)

    def close_round():
        number = district.outcome.open_solve.round
        is_omitted = (first_rounds <= number) & (number < MIN_GRACE_ROUND_COUNT)
        elapsed_ms = 2 * MAX_CLOCK_SKEW_MS if number == jump_round else ROUND_MS
        district.close_round(np.array(victims)[is_omitted].tolist(), elapsed_ms)

    district.run_until_idle(close_round)
    assert district.plans[-1][1].is_certified
    for _, plan in district.plans:
        assert plan.rounds.all()
        assert not plan.is_certified or district.measure_price_error(plan) < 0.002


@pytest.mark.parametrize("seed", range(8))
def test_site_gains_nothing_by_being_slow(seed):
    punctual, district = (DelayedDistrict(seed, active_set_min_site_count=200 * (seed < 4)) for _ in range(2))
    district.slow_down(int(district.random.uniform(400, 7000)))
    changes_w = district.random.uniform(-1, 1, (SITE_COUNT, 1, 1)) * 60_000 + (-1) ** seed * 10_000 * seed
    for item in (punctual, district):
        item.change_demand(slice(None), changes_w)
        item.run_until_idle()
    # The certificate's bound for what all sites together could gain.
    tolerance = np.abs(sum_trades(punctual)).sum() / 2 / 1024
    assert district.compute_costs()[SLOW_SITE] >= punctual.compute_costs()[SLOW_SITE] - tolerance


def test_late_site_has_one_push_of_closing_under_way(monkeypatch):
    # This district would otherwise converge so far that it needs no closing.
    for name in ("REGRET_DIVISOR", "PRICE_CHANGE_DIVISOR", "OFFSET_DIVISOR", "CLOSING_COST_DIVISOR"):
        monkeypatch.setattr(certificate, name, 16)
    monkeypatch.setattr(certificate, "IMBALANCE_VOLUME_DIVISOR", 8)
    district, lag, vectors_w = DelayedDistrict(), 5, []
    district.delays_ms[SLOW_SITE] = (lag + 1) * ROUND_MS
    district.change_demand(slice(None), 100_000)
    while not district.plans:
        if district.state.solve.exchange.is_anchored:
            vectors_w.append(district.compute_answer(SLOW_SITE))
        district.close_round()
    assert len(vectors_w) > 2 and district.plans[0][1].is_certified
    assert np.ptp(vectors_w[:lag], 0).max() <= 3


def test_site_that_begins_to_set_the_pace_in_an_active_round_is_modelled_by_its_own_bid(monkeypatch):
    district = DelayedDistrict(active_set_min_site_count=0)
    district.slow_down(1500)
    site_counts = []

    def find_unsettled_sites(solve):
        site_counts.append(len(solve.bids.sites))
        has_answered = solve.tracker.heard_rounds >= solve.request_round
        return solve.tracker.is_detached & has_answered & (site_counts[-1] < SITE_COUNT)

    monkeypatch.setattr(attendance, "find_unsettled_sites", find_unsettled_sites)
    district.change_demand([SLOW_SITE], 30_000)
    district.open_solve()
    while district.state.solve.tracker.paced_stage is None:
        district.close_round()
    solve = district.state.solve
    assert site_counts[-1] < SITE_COUNT == len(solve.bids.sites)
    assert (solve.slow.model.signed.power_w == solve.bids.answers.power_w[SLOW_SITE]).all()
    district.run_until_idle()
    assert district.plans[-1][1].is_certified
