"""Who pays for a solve that failed as infeasible.

A faked outage and a real one have the same bids, so both pay, as they would in a solve that still balances.
At the infeasible price, a bid claims that the site can do no more. The site is liable for the part of that
claim that goes back on a trade, or that its meter does not confirm once the interval is settled. An estimate
is the schedule, so withheld readings confirm nothing.

A false need and a real one have the same bids too. So a draw beyond the metered range may fail a solve only
while the site's credit backs it, and each such solve locks a stake until the meter has shown who was right.
"""

from collections.abc import Sequence
from typing import Annotated, Final, NamedTuple

import numpy as np

from gridquorum.market.arrays import Mask
from gridquorum.market.columns import BY_SITE
from gridquorum.market.credit.ranges import MARGIN_PERCENT_OF_CONNECTION, Credit
from gridquorum.market.members.topology import Topology
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import QWH_PER_KWH, Int64Array

# A meter this close to a bid confirms it.
FORECAST_ERROR_PERCENT: Final = 10
# A stake is this fraction of the collateral that the site's connection requires.
STAKES_PER_DEPOSIT: Final = 8
# The price at which credit must cover claimed energy. By default that is four hours of its connection.
BACKING_PERCENT_OF_CAP: Final = 5


class Claim(Record, frozen=True):
    """The last bids of a failed solve, for the market and interval of its largest imbalance."""

    first_interval: int
    interval: int
    market: int
    imbalance_w: int
    bids_w: Annotated[Int64Array, BY_SITE]
    positions_w: Annotated[Int64Array, BY_SITE]
    held_w: Annotated[Int64Array, BY_SITE]
    is_staked: Annotated[Mask, BY_SITE]
    # The overloaded feeder, whose sites alone can be liable; None for the district's imbalance.
    feeder: int | None


class Liability(NamedTuple):
    site: int
    power_w: int
    # Whether it used under half of the power that it added. An outage that ends early is not false.
    is_false: bool
    forfeit_micros: int


def find_backed_sites(
    topology: Topology, credit: Credit, claims: Sequence[Claim], claimed_qwh: Int64Array
) -> Mask:
    """Return the sites whose credit covers `claimed_qwh`, and is not all locked in stakes."""
    stake_counts = sum((claim.is_staked for claim in claims), np.zeros_like(claimed_qwh))
    cap = topology.members.parameters.billing.price_cap_micros_per_kwh
    covered_kwh = credit.available_micros // max(cap * BACKING_PERCENT_OF_CAP // 100, 1)
    is_free = stake_counts * _compute_stakes(topology) < credit.available_micros
    return np.asarray((claimed_qwh > 0) & (claimed_qwh // QWH_PER_KWH <= covered_kwh) & is_free)


def record_claim(claims: Sequence[Claim], claim: Claim) -> tuple[Claim, ...]:
    """Keep one claim per roll, so that requests for a solve cannot multiply what an outage costs."""
    is_repeat = claims and claims[-1].first_interval == claim.first_interval
    return tuple(claims) if is_repeat else (*claims, claim)


def list_liabilities(topology: Topology, claim: Claim, metered_w: Int64Array) -> list[Liability]:
    """Return the fewest sites whose liable power covers the imbalance, each with its part; or none."""
    sign = 1 if claim.imbalance_w > 0 else -1
    bids_w, imbalance_w = sign * claim.bids_w, abs(claim.imbalance_w)
    withdrawn_w = (np.minimum(bids_w, 0) - sign * claim.positions_w).clip(0)
    overstated_w = bids_w - sign * metered_w[:, claim.market]
    connections_w = topology.connections_w[:, claim.market].max(1)
    margin_w = (np.abs(bids_w) * FORECAST_ERROR_PERCENT + connections_w * MARGIN_PERCENT_OF_CONNECTION) // 100
    is_contradicted = overstated_w > margin_w
    # The grid connection's meter shows the other sites' deviations.
    is_contradicted[topology.grid_sites] = False
    liable_w = np.maximum(withdrawn_w, overstated_w * is_contradicted)
    if claim.feeder is not None:
        liable_w *= topology.meter_feeders[: len(liable_w)] == claim.feeder
    if liable_w.sum() < imbalance_w - topology.members.parameters.balance_tolerance_w:
        return []
    sites = np.argsort(-liable_w, kind="stable")
    parts_w = np.diff(np.minimum(liable_w[sites].cumsum(), imbalance_w), prepend=0)
    is_unused = 2 * overstated_w > bids_w - sign * claim.held_w
    is_false = is_contradicted & is_unused & (bids_w > margin_w) & (withdrawn_w == 0)
    forfeits_micros = _compute_stakes(topology) * (claim.is_staked & is_contradicted)
    columns = (
        item[parts_w > 0].tolist() for item in (sites, parts_w, is_false[sites], forfeits_micros[sites])
    )
    return list(map(Liability, *columns))


def _compute_stakes(topology: Topology) -> Int64Array:
    return np.array(topology.required_deposits_micros, np.int64) // STAKES_PER_DEPOSIT
