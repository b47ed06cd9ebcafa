"""A small district of sites with quadratic costs, driven through the market's public API."""

import numpy as np

from gridquorum import market
from gridquorum.market.core.arrays import stack_bounds
from gridquorum.market.core.solve_task import SolveTask
from gridquorum.market.solve.controller import start_solve
from gridquorum.protocol.encoding import decode, decode_power_vector, encode_power_vector
from gridquorum.protocol.entries import sign_entry
from gridquorum.protocol.entry_table import EntryTable
from gridquorum.protocol.genesis import Bounds, Genesis, MeterCard, SiteCard, ValidatorCard
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.outcome import Request, ScheduleRow, Trigger
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payloads import Bid, SolveRequest
from gridquorum.protocol.steps import decode_steps
from gridquorum.protocol.stored_parameters import store_parameters
from gridquorum.protocol.units import INTERVAL_MS, PRICE_SCALE, VECTOR_SHAPE

FIRST_INTERVAL = 2_000_000
LIMIT_W = 1_000_000
ROUND_MS = 50
VALIDATOR_COUNT = 4


def create_key(role, index):
    return SigningKey(f"{role} {index}".encode().ljust(32))


def create_genesis(site_count, limit_w=LIMIT_W, **parameters):
    """The last site has no heat connection."""
    validators = tuple(
        ValidatorCard(
            f"v{i}", *(create_key(role, i).public_key for role in ("holder", "vote", "tls")), "h", 1
        )
        for i in range(VALIDATOR_COUNT)
    )
    bounds = Bounds(limit_w, limit_w)
    sites = tuple(
        SiteCard(
            f"site-{i}",
            create_key("owner", i).public_key,
            create_key("bid", i).public_key,
            MeterCard(f"m{i}", create_key("meter", i).public_key, (2 * limit_w, 2 * limit_w)),
            None,
            i == 0,
            (bounds, bounds if i < site_count - 1 else Bounds(0, 0)),
        )
        for i in range(site_count)
    )
    auditor_keys = (create_key("auditor", 0).public_key,)
    return Genesis(
        "test",
        FIRST_INTERVAL,
        validators,
        sites,
        (),
        auditor_keys,
        store_parameters(MarketParameters(**parameters)),
    )


class District:
    """At price p a site wants demand_w - slope_w * p, within lower_w and upper_w."""

    def __init__(self, site_count=6, limit_w=LIMIT_W, **parameters):
        self.genesis = create_genesis(site_count, limit_w, **parameters)
        self.state = market.create_state(self.genesis)
        self.sites = range(site_count)
        self.keys = [create_key("bid", site) for site in self.sites]
        random = np.random.default_rng(1)
        shape = (site_count, *VECTOR_SHAPE)
        self.demand_w = random.uniform(0, 400_000, shape)
        self.slope_w = random.uniform(500_000, 2_000_000, shape)
        self.upper_w = np.full(shape, float(limit_w))
        self.upper_w[-1, 1] = 0
        self.lower_w = -self.upper_w
        self.height = self.term = self.view = self.time_ms = 0
        self.transition = None

    @property
    def outcome(self):
        return self.transition.outcome

    def commit(self, entries=(), elapsed_ms=ROUND_MS, forged_indexes=(), closes_round=None):
        self.height += 1
        self.time_ms += elapsed_ms
        if closes_round is None:
            closes_round = market.get_open_round(self.state) is not None
        block = market.BlockInput(
            self.height,
            self.term,
            self.time_ms,
            closes_round,
            EntryTable.from_entries(entries),
            frozenset(forged_indexes),
            view=self.view,
        )
        self.transition = self.execute_block(block)
        self.state = self.transition.state
        return self.outcome

    def execute_block(self, block):
        return market.execute_block(self.state, block)

    def open_solve(self):
        while market.get_open_round(self.state) is None:
            self.commit(elapsed_ms=max(market.get_due_time_ms(self.state) - self.time_ms, 1))
        return self.outcome.open_solve

    def open_shifted_solve(self, shift_w):
        self.time_ms = market.get_due_time_ms(self.state)
        block = market.BlockInput(self.height, self.term, self.time_ms, False, EntryTable.from_entries(()))
        self.state = start_solve(
            self.state, block, SolveTask(Trigger.DRIFT, block.time_ms // INTERVAL_MS + 1, shift_w)
        )
        self.commit(closes_round=False)

    def get_request(self, site):
        return decode(market.get_request(self.state, site).leaf, Request)

    def compute_answer(self, site):
        request = self.get_request(site)
        step_w = np.maximum(decode_steps(request.step_bits), 1)
        prices = request.decode_prices(self.outcome) / PRICE_SCALE
        pull = (
            self.demand_w[site] / self.slope_w[site]
            - prices
            + decode_power_vector(request.reference_w) / step_w
        )
        power_w = pull / (1 / self.slope_w[site] + 1 / step_w)
        power_w = power_w.clip(self.lower_w[site], self.upper_w[site])
        lower_w, upper_w = stack_bounds([request.limits.allowed])
        return np.rint(power_w.clip(lower_w[0], upper_w[0])).astype(np.int64)

    def sign(self, payload, site):
        return sign_entry(payload, self.keys[site], self.genesis.fingerprint)

    def request_solve(self, site):
        """As an agent does when its equipment or its forecast has changed."""
        return self.commit([self.sign(SolveRequest(site, self.height), site)])

    def create_bid(self, site, power_w=None):
        solve = self.outcome.open_solve
        power_w = self.compute_answer(site) if power_w is None else np.broadcast_to(power_w, VECTOR_SHAPE)
        bid = Bid(site, solve.solve, solve.round, encode_power_vector(power_w))
        return self.sign(bid, site)

    def create_bids(self, excluded=()):
        sites = (site for site in market.get_asked_sites(self.state) if site in self.sites)
        return [self.create_bid(site) for site in sites if site not in excluded]

    def run_solve(self, create_entries=None):
        """Run the open solve, or else the next one, to its end."""
        self.open_solve()
        while (solve_end := self.commit((create_entries or self.create_bids)()).solve_end) is None:
            pass
        return solve_end

    def get_rows(self):
        return [decode(leaf, ScheduleRow) for leaf in self.transition.documents[0].leaves[1:]]

    def get_schedule_w(self):
        return np.array([decode_power_vector(row.power_w) for row in self.get_rows()], np.int64)

    def get_interval(self):
        return self.time_ms // INTERVAL_MS
