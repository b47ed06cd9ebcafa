"""Finds the suppliers that could have set an interval's price, and what they have revealed there.

No site declares a cost or a capacity, so both are inferred from the plans, whose rows are signed bids.

- A supplier's *capacity* is the most that any plan so far has had it supply.
- It is *pivotal* if the spare capacity of the others in its price zone could not replace its supply. At a
  scarce price they have none, or they would sell it.
- Between no supply and its capacity, it is indifferent to one more kWh. The price is then its *marginal
  cost*, within the tolerance of the plan's certificate.
- Its *derating* is what it has supplied at that time of day, but does not supply now at a scarce price.

The result informs a ruling or an adjustment, and moves no money.
"""

from bisect import bisect_left, insort
from collections import defaultdict, deque
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from gridquorum.audit.market_power.plans import PublishedPlan
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.schedule import Premiums
from gridquorum.market.core.tariffs import get_terms
from gridquorum.market.settlement.prices import convert_prices, get_scarcity_cap
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64
from gridquorum.protocol.index_sets import list_indexes
from gridquorum.protocol.members import Members
from gridquorum.protocol.units import ELECTRICITY, HORIZON, INTERVAL_MS, MARKET_COUNT, Int64Array

HISTORY_INTERVAL_COUNT: Final = 90 * HORIZON
# A supply within this fraction of the capacity from either end is at a bound, and reveals no cost.
BOUND_DIVISOR: Final = 20


class Observation(NamedTuple):
    """One supplier in the last plan before an interval. Prices are in micros per kWh, before any cap."""

    interval: int
    height: int
    site: int
    market: int
    price: int
    is_scarce: bool
    supply_w: int
    capacity_w: int
    others_spare_w: int
    is_pivotal: bool
    derating_w: int
    marginal_cost: int | None
    # The median of its marginal costs in the HISTORY_INTERVAL_COUNT intervals before this one.
    usual_cost: int | None


class _CostHistory:
    def __init__(self) -> None:
        self._samples, self._sorted_costs = deque[tuple[int, int]](), list[int]()

    def add_cost(self, interval: int, cost: int) -> None:
        self._expire_costs(interval)
        self._samples.append((interval, cost))
        insort(self._sorted_costs, cost)

    def get_median(self, interval: int) -> int | None:
        self._expire_costs(interval)
        return self._sorted_costs[(len(self._samples) - 1) // 2] if self._samples else None

    def _expire_costs(self, interval: int) -> None:
        while self._samples and self._samples[0][0] < interval - HISTORY_INTERVAL_COUNT:
            del self._sorted_costs[bisect_left(self._sorted_costs, self._samples.popleft()[1])]


class _DecodedPlan(NamedTuple):
    published: PublishedPlan
    # By site, market and column.
    supply_w: Int64Array
    prices: Int64Array
    district_prices: Int64Array
    # Whether the row is a free answer to a proved price: not held, not cut, and not provisional.
    is_revealing: Mask
    premiums: Premiums


class Screen:
    """Takes the plans in the order of their heights."""

    def __init__(self, members: Members) -> None:
        self._members, site_count = members, len(members.sites)
        # By site, market and interval of the day.
        self._capacities_w = np.zeros((site_count, MARKET_COUNT, HORIZON), np.int64)
        self._costs = defaultdict[tuple[int, int], _CostHistory](_CostHistory)
        self._tree = Topology(members, quorum=1).tree
        self._grid_sites = members.list_grid_sites()
        self._plan: _DecodedPlan | None = None

    def add_plan(self, published: PublishedPlan) -> list[Observation]:
        """Return the observations of the intervals that have begun since the previous plan."""
        observations = self.list_observations(published.time_ms)
        self._plan = plan = self._decode_plan(published)
        supply_w = np.roll(plan.supply_w, published.schedule.summary.first_interval % HORIZON, 2)
        np.maximum(self._capacities_w, supply_w, out=self._capacities_w)
        return observations

    def list_observations(self, time_ms: int) -> list[Observation]:
        """End the latest plan at `time_ms`, and return those of the intervals that have begun under it."""
        plan, self._plan = self._plan, None
        if plan is None:
            return []
        first_interval = plan.published.schedule.summary.first_interval
        intervals = range(
            max(first_interval, plan.published.time_ms // INTERVAL_MS + 1),
            min(first_interval + HORIZON, time_ms // INTERVAL_MS + 1),
        )
        return [
            item
            for interval in intervals
            for market in range(MARKET_COUNT)
            for item in self._screen_market(plan, interval, market)
        ]

    def _decode_plan(self, published: PublishedPlan) -> _DecodedPlan:
        summary, rows = published.schedule
        district_prices = convert_prices(decode_vector64(summary.prices))
        supply_w, is_revealing = (
            np.zeros_like(self._capacities_w),
            np.zeros(self._capacities_w.shape, np.bool_),
        )
        prices = district_prices + supply_w
        for site, row in enumerate(rows):
            supply_w[site] = (-decode_power_vector(row.power_w)).clip(0)
            is_revealing[site] = not row.is_held and summary.is_certified is not False
            is_revealing[site].flat[list_indexes(row.cut_cells)] = False
            if row.premiums is not None:
                prices[site] = convert_prices(decode_vector64(row.add_premiums(summary.prices)))
        premiums = tuple((feeder, decode_vector64(premium)) for feeder, premium in summary.premiums)
        return _DecodedPlan(published, supply_w, prices, district_prices, is_revealing, premiums)

    def _screen_market(self, plan: _DecodedPlan, interval: int, market: int) -> Iterator[Observation]:
        parameters, column = (
            self._members.parameters,
            interval - plan.published.schedule.summary.first_interval,
        )
        supply_w, prices = plan.supply_w[:, market, column], plan.prices[:, market, column]
        district_price, tolerance_w = plan.district_prices[market, column], parameters.balance_tolerance_w
        capacities_w, is_grid = self._capacities_w[:, market].max(1), np.zeros(len(supply_w), np.bool_)
        usual_supply_w = self._capacities_w[:, market, interval % HORIZON].copy()
        if market == ELECTRICITY:
            is_grid[self._grid_sites] = True
            for site in self._grid_sites:
                capacities_w[site] = self._get_import_limit_w(plan.published, site, interval)
        departed_sites = list(self._members.get_exited_sites(interval))
        capacities_w[departed_sites] = usual_supply_w[departed_sites] = 0
        is_scarce = prices > get_scarcity_cap(parameters.billing)
        spare_w = (capacities_w - supply_w).clip(0) * ~is_scarce
        congested = [feeder for feeder, premium in plan.premiums if premium[market, column]]
        zones = self._tree.find_zones(congested)[self._tree.site_nodes[:, market]]
        others_spare_w = np.bincount(zones, spare_w).astype(np.int64)[zones] - spare_w
        # The grid connection is nearly always pivotal, and its cost is a tariff that its invoice shows.
        # Behind a feeder that cannot export more, a supplier can raise the price only to the district's.
        is_pivotal = (supply_w - others_spare_w > tolerance_w) & ~is_grid & (prices >= district_price)
        deratings_w = (usual_supply_w - supply_w) * is_scarce
        deratings_w *= deratings_w > np.maximum(usual_supply_w // BOUND_DIVISOR, tolerance_w)
        has_cost = np.minimum(supply_w, capacities_w - supply_w) > capacities_w // BOUND_DIVISOR
        has_cost &= plan.is_revealing[:, market, column] & ~is_grid & (capacities_w > tolerance_w)
        for site in np.flatnonzero(is_pivotal | (deratings_w > 0)).tolist():
            yield Observation(
                interval,
                plan.published.height,
                site,
                market,
                int(prices[site]),
                bool(is_scarce[site]),
                int(supply_w[site]),
                int(capacities_w[site]),
                int(others_spare_w[site]),
                bool(is_pivotal[site]),
                int(deratings_w[site]),
                int(prices[site]) if has_cost[site] else None,
                self._costs[site, market].get_median(interval),
            )
        for site in np.flatnonzero(has_cost).tolist():
            self._costs[site, market].add_cost(interval, int(prices[site]))

    def _get_import_limit_w(self, published: PublishedPlan, site: int, interval: int) -> int:
        """Without a tariff, the connection's limit stands in."""
        if site >= len(published.schedule.rows):
            return 0
        if site == self._members.shared_limit_site:
            return self._members.rewind(published.height).parameters.shared_limit.max_import_w
        limit_w, tariff = self._members.sites[site].bounds[ELECTRICITY].max_supply_w, published.tariff
        return (
            min(limit_w, get_terms(tariff, interval).max_import_w)
            if tariff and tariff.site == site
            else limit_w
        )
