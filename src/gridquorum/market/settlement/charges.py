"""One interval's charges, as pure functions of its terms and its energy. Amounts are in micros.

A site's *own lines* follow from its row, its prices and its meter. The provisional run bills only those. The
final run adds the lines that depend on other sites' energy, and collects what the day's pools share.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import Installations
from gridquorum.market.metering.network import MeterNetwork, add_by_node
from gridquorum.market.metering.series import Series
from gridquorum.market.settlement.amounts import compute_values, scale_amounts, sum_amounts
from gridquorum.market.settlement.deviations import Terms, compute_deviation_costs, create_terms
from gridquorum.market.settlement.interval_terms import (
    IntervalTerms,
    compute_feeder_rents,
    get_last_prices,
)
from gridquorum.market.settlement.overruns import (
    charge_overruns,
    charge_unmetered_room,
    find_overrun,
    find_unbilled_joiners,
    find_unmetered_sites,
)
from gridquorum.market.settlement.pools import sum_by_site
from gridquorum.market.settlement.positions import Position
from gridquorum.market.settlement.prices import compute_premiums
from gridquorum.market.settlement.rent import compute_rent_micros
from gridquorum.market.settlement.uncertified_trades import charge_denials
from gridquorum.market.settlement.unplanned_flows import charge_unplanned_flows
from gridquorum.market.settlement.unused_relief import charge_unused_relief
from gridquorum.market.topology.feeder_tree import ROOT, get_node
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Overrun
from gridquorum.protocol.units import ELECTRICITY, INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# Beside the trades.
OWN_KINDS: Final = frozenset(
    (LineKind.DEVIATION, LineKind.DEVIATION_ADDER, LineKind.MISSED_ROW, LineKind.DENIAL)
)


class IntervalCharges(NamedTuple):
    postings: list[Posting]
    # What the grid connection and the congested feeders have paid beyond the cost of their energy.
    rent_micros: int
    # The sum of all feeders' rents, with the shortfalls that were covered.
    feeder_surplus_micros: int = 0


class GapValues(NamedTuple):
    """By node and market: the value of a balance's residual, and that of its expected losses."""

    gaps_micros: Int64Array
    losses_micros: Int64Array
    # Energy that the sites' meters invent may be refunded by a ruling, but like a missed row without this.
    premiums_micros: Int64Array


def find_bound_sites(network: MeterNetwork, position: Position) -> Mask:
    """Return by site whether it has promised a row."""
    is_planned = np.arange(network.site_count) < position.row_count
    return np.asarray(network.is_member & is_planned & (not position.is_fee_waived))


def create_site_terms(network: MeterNetwork, terms: IntervalTerms) -> Terms:
    position = terms.load_position(network.site_count)
    has_row = find_bound_sites(network, position)
    prices = network.tree.spread_to_sites(get_last_prices(position, network.tree))
    adder = terms.plan.parameters.deviation_adder_micros_per_kwh
    return create_terms(
        position, prices, has_row, adder, terms.reference_prices, network.shared_limit_site is not None
    )


def compute_own_lines(terms: Terms, net_wh: Int64Array, is_blackout: Mask) -> list[Posting]:
    """The rows of the arguments may be one interval's sites, or one site's intervals.

    A blackout waives the fee but not a missed row's premium, which a group could otherwise avoid together.
    """
    terms = terms._replace(adders=terms.adders * ~is_blackout[:, None])
    costs = compute_deviation_costs(QWH_PER_WH * net_wh - terms.row_w, terms)
    kinds = LineKind.DEVIATION, LineKind.DEVIATION_ADDER, LineKind.MISSED_ROW
    return [
        Posting(kind, market, amounts_micros[:, market])
        for market in range(MARKET_COUNT)
        for kind, amounts_micros in zip(kinds, costs, strict=True)
    ]


def charge_interval(
    network: MeterNetwork, terms: IntervalTerms, net_wh: Int64Array, is_blackout: Mask
) -> IntervalCharges:
    """`net_wh` is by site and market, and `is_blackout` by node. The trades are no part of the result."""
    site_terms, metered_w = create_site_terms(network, terms), QWH_PER_WH * net_wh
    postings = compute_own_lines(site_terms, net_wh, is_blackout[network.site_nodes[:, ELECTRICITY]])
    missed_micros = np.stack(
        [item.amounts_micros for item in postings if item.kind == LineKind.MISSED_ROW], 1
    )
    if terms.denials:
        postings += charge_denials(terms.denials, metered_w, site_terms.prices)
    rents_micros = _compute_grid_rents(terms, site_terms.row_w, metered_w)
    # The connection buys back what missed rows leave unused. Only their premiums cover that negative rent,
    # or a false tariff could draw on the members.
    deficits_micros = (-rents_micros).clip(0)
    refunds_micros = scale_amounts(
        deficits_micros, sum_amounts(missed_micros[:, ELECTRICITY]), sum_amounts(deficits_micros)
    )
    postings.append(Posting(LineKind.RENT, ELECTRICITY, rents_micros.clip(0) - refunds_micros))
    if terms.projected_deviations or terms.traded_deviations_w.row_count:
        postings.append(charge_unused_relief(terms, site_terms, metered_w, deficits_micros - refunds_micros))
    paid_micros = missed_micros[:, ELECTRICITY] + sum_by_site(
        postings, network.site_count, LineKind.FEEDER_SHORTFALL
    )
    postings += charge_unplanned_flows(
        network, terms, site_terms.row_w[:, ELECTRICITY], metered_w[:, ELECTRICITY], paid_micros
    )
    rent_micros = sum_amounts(rents_micros.clip(0))
    if terms.position.feeders:
        feeders = _settle_feeder_rents(network, terms, site_terms, metered_w, missed_micros)
        return feeders._replace(
            postings=postings + feeders.postings, rent_micros=rent_micros + feeders.rent_micros
        )
    return IntervalCharges(postings, rent_micros)


def charge_shared_limit(
    network: MeterNetwork, terms: IntervalTerms, interval: int, energy: Series, installations: Installations
) -> tuple[list[Posting], Overrun | None]:
    """Return the lines of `overruns.py`, which only the final run charges."""
    if (site := network.shared_limit_site) is None or site not in terms.position.rents or not terms.limit:
        return [], None
    position, sites = terms.load_position(network.site_count), slice(network.site_count)
    metered_w, is_bound = QWH_PER_WH * energy.net_wh[sites, ELECTRICITY], find_bound_sites(network, position)
    deviations_w = (metered_w - position.power_w[:, ELECTRICITY]) * is_bound
    price, flow_w = position.prices_micros_per_kwh[ELECTRICITY], -int(metered_w[site])
    overrun = find_overrun(
        interval, terms.limit.contract, price, terms.overrun_price_micros_per_kwh, flow_w, deviations_w
    )
    connections = read_rows(terms.limit.connections, np.arange(network.site_count))
    is_unmetered = find_unmetered_sites(energy.quality[sites, ELECTRICITY], connections[:, 2])
    has_joined = installations.find_joined_sites(network.site_count, interval * INTERVAL_MS)
    is_unmetered &= ~find_unbilled_joiners(
        has_joined, energy.is_lost[sites, ELECTRICITY], position.power_w[:, ELECTRICITY]
    )
    unmetered_micros = charge_unmetered_room(connections[:, :2], metered_w, price)
    overrun_micros = charge_overruns(deviations_w, overrun.price_micros_per_kwh if overrun else 0)
    return [
        Posting(LineKind.OVERRUN, ELECTRICITY, overrun_micros),
        Posting(LineKind.UNMETERED, ELECTRICITY, unmetered_micros * (is_unmetered & is_bound)),
    ], overrun


def sum_residuals(network: MeterNetwork, values: Int64Array) -> Int64Array:
    """Return by node and market the upstream meter's item of `values` less the downstream ones'."""
    residuals = np.zeros((network.node_count, MARKET_COUNT), np.int64)
    add_by_node(residuals, network.downstream_nodes, -values)
    signs = network.get_upstream_signs(np.arange(network.meter_count))[:, None]
    add_by_node(residuals, network.upstream_nodes, signs * values)
    return np.asarray(residuals * network.has_balance)


def value_gaps(
    network: MeterNetwork,
    terms: IntervalTerms,
    net_wh: Int64Array,
    gross_wh: Int64Array,
    errors_wh: Int64Array | int = 0,
) -> GapValues:
    """The energies are by meter and market. A balance has its own node's price.

    `errors_wh` is by node and market, and counts as expected losses.
    """
    prices, parameters = get_last_prices(terms.position, network.tree), terms.plan.parameters
    gaps_w, throughput_wh = QWH_PER_WH * sum_residuals(network, net_wh), np.zeros_like(prices)
    add_by_node(throughput_wh, network.downstream_nodes, gross_wh * network.has_losses)
    premiums = compute_premiums(prices, terms.reference_prices, parameters.deviation_adder_micros_per_kwh)
    premiums[ROOT] = 0
    return GapValues(
        compute_values(gaps_w, prices),
        compute_values(QWH_PER_WH * (throughput_wh * parameters.feeder_loss_ppm // PPM + errors_wh), prices),
        compute_values(-gaps_w, premiums).clip(0),
    )


def _compute_grid_rents(terms: IntervalTerms, row_w: Int64Array, metered_w: Int64Array) -> Int64Array:
    """Return by site the rent in its trades and in its deviation."""
    rents_micros, price = np.zeros(len(row_w), np.int64), terms.position.prices_micros_per_kwh[ELECTRICITY]
    for site, rent in terms.position.rents.items():
        metered, scheduled = (
            compute_rent_micros(rent.terms, price, int(item[site, ELECTRICITY]))
            for item in (metered_w, row_w)
        )
        rents_micros[site] = rent.amount_micros + metered - scheduled
    return rents_micros


def _settle_feeder_rents(
    network: MeterNetwork,
    terms: IntervalTerms,
    site_terms: Terms,
    metered_w: Int64Array,
    missed_micros: Int64Array,
) -> IntervalCharges:
    """Return the shortfalls, and the sum of the positive rents: what each feeder adds to its parent's prices.

    A rent is negative if a feeder's sites sell back, or leave unused, more than they paid for, as when its
    limit falls. Missed rows' premiums cover it, then those of the projected draws that corrections have
    traded back, and then the positions that gained by the price. So other feeders do not.
    The deepest feeders go first, and no premium or gain covers two shortfalls.
    """
    position, tree = terms.position, network.tree
    deviation_rents_micros = compute_feeder_rents(position, tree, metered_w - site_terms.row_w)
    rents_micros = {
        get_node(feeder): trades.rent_micros + rent_micros
        for (feeder, trades), rent_micros in zip(
            position.feeders.items(), deviation_rents_micros, strict=True
        )
    }
    gains_micros = read_rows(terms.gains_micros, np.arange(network.site_count)) - missed_micros
    covers_micros, charges_micros = (
        tree.sum_subtrees(missed_micros).sum(1),
        np.zeros(network.site_count, np.int64),
    )
    adder = terms.plan.parameters.deviation_adder_micros_per_kwh
    premiums = compute_premiums(site_terms.prices, terms.reference_prices, adder)
    resold_w = read_rows(terms.resold_deviations_w, np.arange(network.site_count))
    resales_micros = compute_values(resold_w, premiums).clip(0)
    deficit_nodes = (node for node, rent_micros in rents_micros.items() if rent_micros < 0)
    for node in sorted(deficit_nodes, key=lambda node: -len(tree.get_ancestors(node))):
        covered_micros = min(-rents_micros[node], max(int(covers_micros[node]), 0))
        covers_micros[tree.get_ancestors(node)] -= covered_micros
        shortfall_micros = -rents_micros[node] - covered_micros
        for limits_micros in (resales_micros, resales_micros + gains_micros):
            bases_micros = ((limits_micros * tree.find_subtree_sites(node)).sum(1) - charges_micros).clip(0)
            parts_micros = scale_amounts(bases_micros, shortfall_micros, sum_amounts(bases_micros))
            charges_micros += parts_micros
            shortfall_micros -= sum_amounts(parts_micros)
    total_micros, surplus_micros = (
        sum(max(item, 0) for item in rents_micros.values()),
        sum(rents_micros.values()),
    )
    shortfalls = Posting(LineKind.FEEDER_SHORTFALL, None, charges_micros)
    return IntervalCharges([shortfalls], total_micros, surplus_micros + sum_amounts(charges_micros))
