"""What a proven violation costs. A violation is a fresh, correctly signed entry that breaks a rule.

Containing a large site moves the prices at which that site itself trades, so a fee alone would not do.
"""

from collections import Counter
from collections.abc import Collection, Mapping, Sequence
from typing import Final

import numpy as np
from msgspec import field
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.postings import Posting
from gridquorum.market.core.schedule import Plan
from gridquorum.market.credit.cases import Resolution
from gridquorum.market.credit.credit import list_violators
from gridquorum.market.settlement.amounts import compute_values, share_amount, sum_amounts
from gridquorum.market.settlement.positions import Position, find_price_zones
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.outcome import Flag
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, Int64Array

# A violation's fee is this fraction of the collateral that the site's connection requires.
FEES_PER_DEPOSIT: Final = 256
# Of one site from the start of one solve to that of the next, for all kinds of violation together.
MAX_FEE_COUNT: Final = 3
# Restitution alone would leave a site that disabled its meter the deviation adders that it avoided.
MIN_PENALTIES_PER_DEPOSIT: Final = 128


# By interval and site, until a final trade: what the site has saved, or lost, compared with certificates for
# its denied changes; see `uncertified_trades.py`.
DeniedTrades = dict[int, dict[int, int]]


class FeeCounts(Record, frozen=True):
    """The fees since the start of `solve`."""

    solve: int = 0
    by_site: dict[int, int] = field(default_factory=dict)

    def copy_counts(self, solve: int) -> Counter[int]:
        return Counter(self.by_site if solve == self.solve else {})


class Penalties(Record, frozen=True):
    # By site: what the next bills charge.
    due_micros: dict[int, int]
    # The sites that were flagged for a bid since the last plan was traded.
    flagged_sites: tuple[int, ...] = ()
    # By market and interval modulo HORIZON: the billed prices of the last plan without such a site.
    clean_prices: Int64Array | None = None
    # Likewise for the feeders that were congested in it.
    clean_feeder_prices: dict[int, Int64Array] = field(default_factory=dict)
    # By denier: the surcharges that the next bills charge; see `uncertified_trades.py`.
    surcharges_micros: dict[int, int] = field(default_factory=dict)
    denied_trades: DeniedTrades = field(default_factory=dict)
    fee_counts: FeeCounts = FeeCounts()


def compute_fee_micros(topology: Topology, site: int) -> int:
    return topology.required_deposits_micros[site] // FEES_PER_DEPOSIT


def post_penalties(topology: Topology, penalties: Penalties, resolutions: Sequence[Resolution]) -> Posting:
    """Return those that are due, with those of the rulings."""
    amounts_micros = np.zeros(topology.site_count, np.int64)
    amounts_micros[list(penalties.due_micros)] = list(penalties.due_micros.values())
    # An upgrade repeats a ruling without its case's number, and that one's penalty is paid.
    for ruling in (item.ruling for item in resolutions if item.ruling.case):
        if (site := ruling.liable_site) is not None:
            limit_micros = topology.required_deposits_micros[site]
            least_micros = limit_micros // MIN_PENALTIES_PER_DEPOSIT
            amounts_micros[site] += min(max(ruling.penalty_micros, least_micros), limit_micros)
    return Posting(LineKind.PENALTY, None, amounts_micros)


def charge_denial_gains(
    penalties: Penalties, pending_intervals: Collection[int], deadline_micros: Mapping[int, int]
) -> Penalties:
    """Trades have become final, so each site's net gain is due, with `deadline_micros`.

    A denial affects all intervals at once, so their gains and losses offset each other. The gains in
    `pending_intervals`, whose trades the next plan replaces, are not due yet.
    """
    gains_micros, pending_trades = Counter[int](), {}
    for interval, trades in penalties.denied_trades.items():
        if interval in pending_intervals:
            pending_trades[interval] = trades
        else:
            gains_micros.update(trades)
    due_micros = Counter(penalties.surcharges_micros) + (+gains_micros) + Counter(deadline_micros)
    return replace(penalties, surcharges_micros=dict(due_micros), denied_trades=pending_trades)


def post_surcharges(topology: Topology, penalties: Penalties, position: Position) -> Posting:
    """The other members share them by their rows. A pool would return much of a large denier's to it."""
    amounts_micros, weights_w = np.zeros((2, topology.site_count), np.int64)
    if surcharges_micros := penalties.surcharges_micros:
        weights_w[topology.member_sites] = np.abs(position.power_w[topology.member_sites]).sum(1)
        weights_w[list(surcharges_micros)] = 0
        amounts_micros[list(surcharges_micros)] = list(surcharges_micros.values())
        amounts_micros -= share_amount(sum_amounts(amounts_micros), weights_w)
    return Posting(LineKind.DENIAL, None, amounts_micros)


def charge_violations(
    topology: Topology, penalties: Penalties, flags: Sequence[Flag], solve: int
) -> Penalties:
    """`solve` is the latest one that had started before the block."""
    due_micros, fee_counts = Counter(penalties.due_micros), penalties.fee_counts.copy_counts(solve)
    for site in list_violators(flags):
        if fee_counts[site] < MAX_FEE_COUNT:
            fee_counts[site] += 1
            due_micros[site] += compute_fee_micros(topology, site)
    flagged_sites = {*penalties.flagged_sites, *(flag.site for flag in flags if flag.site is not None)}
    return replace(
        penalties,
        due_micros=dict(due_micros),
        flagged_sites=tuple(sorted(flagged_sites)),
        fee_counts=FeeCounts(solve, dict(fee_counts)),
    )


def charge_plan(
    topology: Topology,
    penalties: Penalties,
    quarantined_sites: Collection[int],
    positions: Mapping[int, Position],
    plan: Plan,
    prices: Int64Array,
    is_traded: Mask,
) -> Penalties:
    """Charge each flagged site what its trades at the billed `prices` gain it over the last clean ones.

    `prices` is by price zone, and `is_traded` by interval. A quarantined site commits no further violation
    but stays held, so it also pays a fee for each plan.
    """
    sites = sorted({*penalties.flagged_sites, *quarantined_sites})
    clean_prices, clean_feeder_prices = penalties.clean_prices, penalties.clean_feeder_prices
    if not sites or clean_prices is None:
        rolled = np.roll(prices, plan.first_interval % HORIZON, -1)
        clean_prices = rolled[0]
        clean_feeder_prices = {feeder: rolled[zone] for zone, (feeder, _) in enumerate(plan.premiums, 1)}
    change_w = plan.power_w[sites].astype(np.int64)
    for column in range(HORIZON):
        if position := positions.get(plan.first_interval + column):
            change_w[:, :, column] -= position.power_w[sites]
    tree, due_micros, markets = topology.tree, Counter(penalties.due_micros), np.arange(MARKET_COUNT)
    zones, clean_zones = find_price_zones(tree, plan), tree.find_zones(list(clean_feeder_prices))
    clean_zone_prices = np.stack((clean_prices, *clean_feeder_prices.values()))
    for site, site_change_w in zip(sites, change_w * is_traded, strict=True):
        nodes = tree.site_nodes[site]
        site_prices = clean_zone_prices[clean_zones[nodes], markets]
        discounts = np.roll(site_prices, -plan.first_interval % HORIZON, -1) - prices[zones[nodes], markets]
        due_micros[site] += max(sum_amounts(compute_values(site_change_w, discounts)), 0)
        due_micros[site] += compute_fee_micros(topology, site) if site in quarantined_sites else 0
    return replace(
        penalties,
        due_micros=dict(due_micros),
        flagged_sites=(),
        clean_prices=clean_prices,
        clean_feeder_prices=clean_feeder_prices,
    )
