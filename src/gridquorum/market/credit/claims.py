"""Who pays for a solve that failed as infeasible.

A faked outage and a real one have the same bids, so both pay, as they would in a solve that still balances.
At the infeasible price, a bid claims that the site can do no more. The site is liable for the part of that
claim that goes back on a trade, or that its meter does not confirm in that interval. An estimate is the
schedule, so withheld readings confirm nothing.
"""

from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np

from gridquorum.market.core.columns import BY_SITE
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.ranges import MARGIN_PERCENT_OF_CONNECTION
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.topology.feeder_tree import get_node
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import Int64Array

# A meter this close to a bid confirms it.
FORECAST_ERROR_PERCENT: Final = 10
# What a store may lose by supplying later.
STORAGE_LOSS_PERCENT: Final = 3

# By site and market.
Changes = dict[int, tuple[int, ...]]


class Claim(Record, frozen=True):
    """The last bids of a failed solve, for the market and interval of its largest imbalance."""

    first_interval: int
    interval: int
    market: int
    imbalance_w: int
    # As if no site had moved power to another scarce interval.
    bids_w: Annotated[Int64Array, BY_SITE]
    positions_w: Annotated[Int64Array, BY_SITE]
    held_w: Annotated[Int64Array, BY_SITE]
    # The overloaded feeder, whose sites alone can be liable; None for the district's imbalance.
    feeder: int | None
    # A secondary claim is for the largest imbalance if no site had moved power, since liars can bid like a
    # store. Only false needs are liable for it, and what `moving_sites` withdraw beyond their moves.
    is_secondary: bool = False
    moving_sites: tuple[int, ...] = ()
    # The part of the imbalance that is missing from `bids_w`, since it counts as moved.
    moved_w: int = 0


class Liability(NamedTuple):
    site: int
    power_w: int
    # Whether it used under half of the power that it added. An outage that ends early is not false.
    is_false: bool


def spread_changes(sums_w: Changes, market: int, site_count: int) -> Int64Array:
    return np.array([sums_w[site][market] if site in sums_w else 0 for site in range(site_count)], np.int64)


def add_changes(sums_w: Changes, changes_w: Int64Array) -> Changes:
    sites = np.flatnonzero(changes_w.any(1)).tolist()
    return sums_w | {site: tuple((changes_w[site] + sums_w.get(site, 0)).tolist()) for site in sites}


def compute_moved_power(changes_w: Int64Array, corrected_w: Int64Array) -> Int64Array:
    """Return the parts of each site's rises and falls in `changes_w` that offset each other.

    A store moves power only because the prices ask for it, or because corrections have used its energy.
    `changes_w` is by site and interval, and is 0 where power is not scarce. `corrected_w` is by site.
    """
    rises_w, falls_w = changes_w.clip(0), (-changes_w).clip(0)
    rise_w, fall_w = rises_w.sum(1), falls_w.sum(1) + (-corrected_w).clip(0)
    rise_percents = np.minimum(fall_w * (100 + STORAGE_LOSS_PERCENT) // rise_w.clip(1), 100)
    fall_percents = np.minimum(rise_w * 100 // fall_w.clip(1), 100)
    return np.asarray(rises_w * rise_percents[:, None] // 100 - falls_w * fall_percents[:, None] // 100)


def record_claims(claims: Sequence[Claim], new_claims: Sequence[Claim]) -> tuple[Claim, ...]:
    """Keep one solve's claims per roll, so that requests for a solve cannot multiply what an outage costs."""
    is_repeat = claims and claims[-1].first_interval == new_claims[0].first_interval
    return tuple(claims) if is_repeat else (*claims, *new_claims)


def withdraw_claim(
    claims: Sequence[Claim], plan: Plan, missed_sites: Sequence[int], tolerance_w: int
) -> tuple[Claim, ...]:
    """Nobody pays for a solve that failed without `missed_sites`, if their rows in `plan` close its gap."""
    claim = next((item for item in claims if item.first_interval == plan.first_interval), None)
    if claim is None:
        return tuple(claims)
    sites = [site for site in missed_sites if plan.rounds[site]]
    rows_w = plan.power_w[sites, claim.market, claim.interval - plan.first_interval]
    relief_w = int(np.sign(claim.imbalance_w) * (claim.bids_w[sites] - rows_w).sum())
    is_closed = sites and relief_w >= abs(claim.imbalance_w) - tolerance_w
    return tuple(item for item in claims if not is_closed or item.first_interval != plan.first_interval)


def list_liabilities(
    network: MeterNetwork,
    claim: Claim,
    metered_w: Int64Array,
    traded_w: Int64Array,
    corrected_w: Int64Array,
    tolerance_w: int,
) -> list[Liability]:
    """Return the fewest sites whose liable power covers the imbalance, each with its part; or none.

    `corrected_w` is by site: the part of `traded_w` that corrections have added in the claim's market.
    """
    sign = 1 if claim.imbalance_w > 0 else -1
    bids_w, imbalance_w = sign * claim.bids_w, abs(claim.imbalance_w)
    withdrawn_w = (np.minimum(bids_w, 0) - sign * claim.positions_w).clip(0)
    # A correction plans one interval, so it can buy stored energy that the bid had kept for a later one.
    sold_w = np.minimum(sign * claim.positions_w, 0) - sign * traded_w[:, claim.market]
    sold_w = np.minimum(sold_w, -sign * corrected_w).clip(0)
    overstated_w = bids_w - sign * metered_w[:, claim.market] - sold_w
    connections_w = network.connections_w[:, claim.market].max(1)
    margin_w = (np.abs(bids_w) * FORECAST_ERROR_PERCENT + connections_w * MARGIN_PERCENT_OF_CONNECTION) // 100
    # The grid connection's meter shows the other sites' deviations.
    is_contradicted = (overstated_w > margin_w) & network.is_member
    liable_w = np.maximum(withdrawn_w, overstated_w * is_contradicted)
    is_unused = 2 * overstated_w > bids_w - sign * claim.held_w
    is_false = is_contradicted & is_unused & (bids_w > margin_w) & (withdrawn_w == 0)
    if claim.is_secondary:
        # A store's losses must not count for a remainder that would have failed no solve.
        is_moving = np.isin(np.arange(len(liable_w)), claim.moving_sites) & (imbalance_w > tolerance_w)
        liable_w = np.where(is_false, liable_w, withdrawn_w * is_moving)
    liable_w *= network.tree.find_subtree_sites(get_node(claim.feeder))[:, claim.market]
    excess_w = max(imbalance_w - tolerance_w, 1)
    if liable_w.sum() < excess_w:
        return []
    sites = np.argsort(-liable_w, kind="stable")
    parts_w = np.diff(np.minimum(liable_w[sites].cumsum(), imbalance_w), prepend=0)
    # An imbalance within the tolerance fails no solve.
    parts_w *= parts_w.cumsum() - parts_w < excess_w
    # Unconfirmed needs have not caused a failure that would have happened without all of them.
    is_need = withdrawn_w == 0
    if liable_w[is_need].sum() + claim.moved_w < excess_w:
        parts_w *= ~is_need[sites]
    columns = (item[parts_w > 0].tolist() for item in (sites, parts_w, is_false[sites]))
    return list(map(Liability, *columns))
