"""Sites with piecewise linear costs, whose answers, regrets and joint optimum have closed forms."""

import numpy as np

from gridquorum.market.exchange.convexity import Answers, derive_answers
from gridquorum.market.exchange.history import AnswerHistory
from gridquorum.market.exchange.update import start_exchange
from gridquorum.market.solve.active_set import include_all_sites
from gridquorum.market.solve.search import evaluate_round, open_round, save_search, start_search
from gridquorum.market.solve.search_state import RoundInput
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.steps import expand_steps
from gridquorum.protocol.units import PRICE_SCALE, VECTOR_SHAPE
from tests.market.flat_zones import create_flat_zones

SEGMENT_COUNT = 4
MAX_ROUND_COUNT = 600


class LinearSites:
    """A site draws `base_w`, plus each segment's `length_w` while the price is below that segment's value.

    Segments are the first axis, in the order of falling values. Prices are in the unit of account.
    """

    def __init__(self, seed, site_count=12):
        random = np.random.default_rng(seed)
        shape = (SEGMENT_COUNT, site_count, *VECTOR_SHAPE)
        sizes_w = np.exp(random.uniform(np.log(2e4), np.log(4e5), (site_count, 1, 1)))
        self.values = -np.sort(-random.uniform(0.02, 0.4, shape), 0)
        self.length_w = np.rint(sizes_w * random.uniform(0.2, 1, shape))
        self.base_w = -np.rint(self.length_w.sum(0) * random.uniform(0.2, 0.8, shape[1:]))

    @property
    def limits_w(self):
        ranges_w = -self.base_w.min(2), (self.base_w + self.length_w.sum(0)).max(2)
        return np.stack(ranges_w, -1).clip(0).astype(np.int64)

    def compute_answers(self, sites, reference_w, step_w, prices):
        length_w = self.length_w[:, sites]
        start_w = self.base_w[sites] + length_w.cumsum(0) - length_w
        used_w = (reference_w + step_w * (self.values[:, sites] - prices) - start_w).clip(0, length_w)
        return np.rint(self.base_w[sites] + used_w.sum(0)).astype(np.int64)

    def compute_values(self, power_w):
        start_w = self.base_w + self.length_w.cumsum(0) - self.length_w
        return (self.values * (power_w - start_w).clip(0, self.length_w)).sum(0)

    def compute_regrets(self, power_w, prices):
        """Return what each site could gain at `prices`, which broadcast against `power_w`."""
        best_w = self.base_w + (self.length_w * (self.values > prices)).sum(0)
        gains = self.compute_values(best_w) - self.compute_values(power_w) - prices * (best_w - power_w)
        return gains.sum((1, 2))

    def compute_prices(self, total_w, sites=slice(None)):
        """Return the prices at which `sites` draw `total_w`; infinite where they cannot."""
        values, length_w = (
            item[:, sites].reshape(-1, *VECTOR_SHAPE) for item in (self.values, self.length_w)
        )
        order = np.argsort(-values, 0)
        draw_w = self.base_w[sites].sum(0) + np.take_along_axis(length_w, order, 0).cumsum(0)
        prices = np.take_along_axis(
            values, np.take_along_axis(order, (draw_w >= total_w).argmax(0)[None], 0), 0
        )
        is_short, is_long = total_w < self.base_w[sites].sum(0), total_w > draw_w[-1]
        return np.select((is_short, is_long), (np.inf, -np.inf), prices[0])


class SearchRun:
    """Drives one search without a ledger. A site in `is_silent` sends no answer, and is held at once."""

    def __init__(self, sites, zones=None, **parameter_values):
        self.sites, site_count = sites, len(sites.base_w)
        self.parameters = MarketParameters(**parameter_values)
        zones = zones or create_flat_zones([None] * site_count)
        limits_w, held_w = sites.limits_w, np.zeros((site_count, *VECTOR_SHAPE), np.int64)
        exchange = start_exchange(self.parameters, limits_w.sum(2, keepdims=True), None, 0, zones)
        answers = Answers.create_held(held_w)
        self.search = start_search(exchange, answers, held_w[0], limits_w, self.parameters, is_cold=True)
        self.round, self.answered_rounds = 0, np.zeros(site_count, np.int64)
        self.history = AnswerHistory.create(site_count)
        self.is_silent, self.is_awaited = np.zeros(site_count, bool), np.ones(site_count, bool)
        self.asked_counts = []

    def change_terms(self, target_w=None, zones=None, withdrawn_sites=()):
        """Continue the search as a revision of its solve does."""
        old, limits_w = include_all_sites(self.search), self.sites.limits_w
        width_w, zones = limits_w.sum(2, keepdims=True), zones or old.exchange.zones
        exchange = start_exchange(self.parameters, width_w, save_search(old, 0), 0, zones)
        rows = np.array(withdrawn_sites, int)
        answers = old.answers.replace_rows(rows, Answers.create_held(0 * old.answers.power_w[rows]))
        self.history = self.history.discard(np.isin(np.arange(len(limits_w)), rows))
        target_w = old.target_w if target_w is None else target_w
        self.search = start_search(
            exchange, answers, target_w, limits_w, self.parameters, False, self.round + 1
        )

    def falsify_answers(self, power_w):
        return power_w

    def run_round(self, is_past_deadline=False):
        search = self.search if self.search.evaluation is None else open_round(self.search)
        self.round += 1
        self.asked_counts.append(len(search.sites))
        requests, is_answering = search.exchange.requests, ~self.is_silent[search.sites]
        prices = np.broadcast_to(
            search.exchange.zones.spread(requests.zone_prices), requests.reference_w.shape
        )
        terms = requests.reference_w, expand_steps(requests.step_bits), prices / PRICE_SCALE
        power_w = self.falsify_answers(self.sites.compute_answers(search.sites, *terms))
        answers = derive_answers(power_w, requests.reference_w, requests.step_bits, prices)
        answers = search.answers.replace_rows(is_answering, answers.select(is_answering))
        self.answered_rounds[search.sites[is_answering]] = self.round
        self.history = self.history.append(search.sites, answers, is_answering)
        nobody = np.zeros_like(self.is_silent)
        round_input = RoundInput(
            self.round,
            self.answered_rounds.copy(),
            is_accepted=~self.is_silent,
            is_late=nobody,
            is_held=self.is_silent.copy(),
            is_contained=nobody,
            is_at_offer=nobody,
            is_awaited=self.is_awaited,
            may_close=True,
            is_past_deadline=is_past_deadline,
            history=self.history,
        )
        self.search = evaluate_round(search, answers, round_input)
        return self.search.verdict

    def run_to_verdict(self, deadline_round=MAX_ROUND_COUNT):
        while (verdict := self.run_round(self.round + 1 >= deadline_round)) is None:
            assert self.round < MAX_ROUND_COUNT
        return verdict
