"""Moves the refund for late energy to the sites that have paid for it. Amounts are in micros.

Late energy was part of its balance's gap in earlier days, which the sites shared by those days' weights. It
returns through today's pools, so one further line exchanges today's shares of it for the earlier ones.
The part from a time of doubt refunds the suspense account instead, or the restitution that has emptied it.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import NO_INDEX, Anchors
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.reconciliation.day_validation import DayValidation
from gridquorum.market.reconciliation.gaps import BASELINE_SAMPLE_COUNT
from gridquorum.market.reconciliation.residuals import get_band_ppm
from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.charges import sum_residuals
from gridquorum.market.settlement.pools import compute_shares, share_losses, share_pool, sum_by_site
from gridquorum.market.settlement.restitutions import Restitution
from gridquorum.market.settlement.suspense import SuspenseAccounts
from gridquorum.market.settlement.utility_accounts import EnergySpan
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Pool
from gridquorum.protocol.units import ELECTRICITY, HEAT, HORIZON, MARKET_COUNT, QWH_PER_WH, Int64Array


class _Share(NamedTuple):
    """A part of a balance's late energy that a restitution or its suspense account has paid for."""

    node: int
    intervals: range
    # By market.
    amounts_micros: Int64Array


class LateRefunds(NamedTuple):
    # Each less its refund.
    restitutions: tuple[Restitution, ...]
    # By node and market: those refunds, and what returns through the pool although the gap is in doubt.
    restituted_micros: Int64Array
    pooled_micros: Int64Array
    shares: list[_Share]


class _LateItems(NamedTuple):
    """One item for each meter, market and balance with late energy, sorted by node."""

    nodes: Int64Array
    markets: Int64Array
    # Positive if it reduces the balance's gap.
    energy_wh: Int64Array
    prices: Int64Array
    first_intervals: Int64Array
    # 1 if it corrects an estimate, and 0 if nothing was billed, as before a backdated record.
    has_estimate: Int64Array

    def select_node(self, node: int) -> "_LateItems":
        rows = slice(*np.searchsorted(self.nodes, (node, node + 1)))
        return _LateItems._make(column[rows] for column in self)

    def sum_values(self, energy_wh: Int64Array) -> Int64Array:
        """Return by market the value of `energy_wh`, which is by item."""
        return sum_rows(compute_values(QWH_PER_WH * energy_wh, self.prices), self.markets, MARKET_COUNT)

    def compute_doubted_wh(
        self, end_interval: int, intervals: range, max_steady_wh: Int64Array
    ) -> Int64Array:
        """Return the part of each item that a gap in doubt during `intervals` has contained.

        Such a gap excludes its balance's steady error. An item that began earlier may be part of that, up to
        `max_steady_wh`, which is by market. The items end before `end_interval`.
        """
        overlap_counts = (intervals.stop - self.first_intervals.clip(intervals.start)).clip(0)
        energy_wh = compute_shares(self.energy_wh, end_interval - self.first_intervals, overlap_counts)
        is_large = np.abs(energy_wh) > max_steady_wh[self.markets]
        return np.asarray(energy_wh * (is_large | (self.first_intervals >= intervals.start)))


def assign_late_refunds(day: DayValidation, anchors: Anchors, suspense: SuspenseAccounts) -> LateRefunds:
    """`anchors` and `suspense` are those of the day's start. Carried rulings settle their own late energy."""
    network, end_interval, all_items = day.network, day.window.first_interval, _list_late_items(day, anchors)
    nodes = set(all_items.nodes.tolist()) - {ruling.node for ruling in suspense.carried_rulings}
    restituted_micros, pooled_micros = np.zeros((2, network.node_count, MARKET_COUNT), np.int64)
    # From one end of the meters' errors to the other.
    steady_ppm = 2 * get_band_ppm(network.parameters)
    restitutions, shares = list(suspense.restitutions), []
    for index, old in enumerate(suspense.restitutions):
        if old.node not in nodes:
            continue
        items, intervals = all_items.select_node(old.node), range(old.first_interval, old.end_interval)
        throughput_wh = read_rows(old.weights_wh, np.arange(network.site_count)).sum(0)
        doubted_wh = items.compute_doubted_wh(end_interval, intervals, throughput_wh * steady_ppm // PPM)
        refund_micros = np.minimum(items.sum_values(doubted_wh), old.amounts_micros).clip(0)
        restitutions[index] = replace(
            old, amounts_micros=tuple((old.amounts_micros - refund_micros).tolist())
        )
        restituted_micros[old.node] += refund_micros
        shares.append(_Share(old.node, intervals, refund_micros))
    max_steady_wh = suspense.sum_weights_wh(network) * steady_ppm // PPM
    for node in sorted(nodes.intersection(np.flatnonzero(day.is_in_doubt[:, 0]).tolist())):
        items = all_items.select_node(node)
        intervals = range(suspense.first_intervals.get(node, end_interval), end_interval)
        earlier_wh = items.energy_wh - items.compute_doubted_wh(end_interval, intervals, max_steady_wh[node])
        # An estimate may have hidden a gap that nobody has paid for, and that the late energy reveals.
        earlier_micros, total_micros = (
            items.sum_values(energy_wh) - restituted_micros[node]
            for energy_wh in (earlier_wh * (1 - items.has_estimate), items.energy_wh)
        )
        pooled_micros[node] = np.minimum(earlier_micros, total_micros).clip(0)
        shares.append(_Share(node, intervals, total_micros - pooled_micros[node]))
    return LateRefunds(tuple(restitutions), restituted_micros, pooled_micros, shares)


def _list_late_items(day: DayValidation, anchors: Anchors) -> _LateItems:
    network, late = day.network, day.late
    has_estimate = np.zeros_like(late.energy_wh)
    np.maximum.at(has_estimate, *_list_earlier_values(day, np.sign(np.abs(anchors.billed_wh))))
    first_intervals = day.window.first_interval - count_late_intervals(day, anchors)
    # The first side is the balance above a meter, and the second the one below it.
    nodes = np.stack((network.downstream_nodes, network.upstream_nodes))
    upstream_signs = network.get_upstream_signs(np.arange(network.meter_count))[:, None]
    energy_wh = np.stack((late.energy_wh, -upstream_signs * late.energy_wh)) * (nodes != NO_INDEX)
    cells = (energy_wh * network.has_balance[nodes, np.arange(MARKET_COUNT)]).nonzero()
    own_columns = (column[cells[1:]] for column in (late.prices, first_intervals, has_estimate))
    columns, order = (
        (nodes[cells], cells[2], energy_wh[cells], *own_columns),
        nodes[cells].argsort(kind="stable"),
    )
    return _LateItems._make(column[order] for column in columns)


def move_late_refunds(
    day: DayValidation,
    anchors: Anchors,
    suspense: SuspenseAccounts,
    spans: Sequence[EnergySpan],
    weights_wh: Int64Array,
) -> Posting:
    """`anchors` and `suspense` are those of the day's start. `weights_wh` is by site and market."""
    network, end_interval = day.network, day.window.first_interval
    late_micros = compute_values(QWH_PER_WH * day.late.energy_wh, day.late.prices).astype(object)
    counts, moved_micros = count_late_intervals(day, anchors), np.zeros(network.site_count, np.int64)
    refunds, min_interval = assign_late_refunds(day, anchors, suspense), end_interval - int(counts.max())
    is_pooled = _find_pooled_nodes(day, suspense)[:, None] | (refunds.pooled_micros > 0)
    for span in spans:
        first_intervals = np.maximum(end_interval - counts, span.first_interval)
        overlap_counts = (span.end_interval - first_intervals).clip(0)
        if not overlap_counts.any():
            continue
        part_micros = np.asarray(late_micros * overlap_counts // counts.clip(1), np.int64)
        pools_micros = sum_residuals(network, part_micros)
        for node, intervals, amounts_micros in refunds.shares:
            start = max(intervals.start, min_interval)
            count = max(min(intervals.stop, span.end_interval) - max(start, span.first_interval), 0)
            pools_micros[node] += [
                item * count // max(intervals.stop - start, 1) for item in amounts_micros.tolist()
            ]
        past_wh = _split_weights(span, weights_wh)
        # A site that has left is refunded, but not charged, since its collateral may have been returned.
        for sign, payers_wh in ((-1, past_wh), (1, past_wh * (weights_wh > 0))):
            is_moved = is_pooled & (sign * pools_micros > 0) & (network.tree.sum_subtrees(payers_wh) > 0)
            if is_moved.any():
                moved_micros += _share_gaps(network, pools_micros * is_moved, payers_wh)
                moved_micros -= _share_gaps(network, pools_micros * is_moved, weights_wh)
    return Posting(LineKind.FEEDER_LOSS, None, moved_micros)


def _split_weights(span: EnergySpan, today_wh: Int64Array) -> Int64Array:
    """Return the weights of `span` by site and market. If it lacks the heat, today's ratios split it."""
    past_wh, today_wh = np.zeros_like(today_wh), today_wh[: len(span.weights_wh)]
    heat_wh = span.heat_weights_wh
    if heat_wh is None:
        heat_wh = compute_shares(span.weights_wh, today_wh.sum(1), today_wh[:, HEAT])
    past_wh[: len(heat_wh), ELECTRICITY], past_wh[: len(heat_wh), HEAT] = span.weights_wh - heat_wh, heat_wh
    return past_wh


def _list_earlier_values(day: DayValidation, values: Int64Array) -> tuple[Int64Array, Int64Array]:
    """Return the meters of the installations that began before `day`, and their rows of `values`."""
    rows = np.flatnonzero(day.installations.starts_ms < day.window.start_ms)
    return day.installations.get_meters(day.network.site_count)[rows], values[rows]


def count_late_intervals(day: DayValidation, anchors: Anchors) -> Int64Array:
    """Return by meter and market the number of final intervals that its late energy belongs to."""
    counts = 0 * day.late.energy_wh
    np.maximum.at(counts, *_list_earlier_values(day, anchors.price_counts * anchors.is_estimated))
    return np.asarray(counts * (day.late.energy_wh != 0))


def estimate_learned_wh(day: DayValidation, anchors: Anchors, suspense: SuspenseAccounts) -> Int64Array:
    """Return by site and market the late energy per interval that its balance took for a steady error.

    That error is a running mean of the intervals before a doubt. Late energy counts evenly over its own.
    """
    network, end_interval = day.network, day.window.first_interval
    counts = count_late_intervals(day, anchors)[: network.site_count]
    learned_wh = np.zeros_like(counts)
    for site, market in np.argwhere(counts).tolist():
        count, node = counts.item(site, market), network.site_nodes.item(site, market)
        doubted_count = end_interval - suspense.first_intervals.get(node, end_interval)
        sample_count = min(max(count - doubted_count, 0), HORIZON)
        mean_wh = day.late.energy_wh.item(site, market) // count
        unlearned_wh = mean_wh * (BASELINE_SAMPLE_COUNT - 1) ** sample_count
        learned_wh[site, market] = mean_wh - unlearned_wh // BASELINE_SAMPLE_COUNT**sample_count
    return learned_wh


def _find_pooled_nodes(day: DayValidation, suspense: SuspenseAccounts) -> Mask:
    """Return by node whether its pool has the late energy, and not its suspense account or a ruling."""
    is_held = day.is_in_doubt[:, 0] | suspense.get_balances(day.network.node_count).any(1)
    is_held[[ruling.node for ruling in suspense.carried_rulings]] = True
    return np.asarray(~is_held)


def _share_gaps(network: MeterNetwork, gaps_micros: Int64Array, weights_wh: Int64Array) -> Int64Array:
    """Return the shares by site. The district's gap is in the balancing pool, which has both markets."""
    losses_micros, total_wh = gaps_micros.copy(), weights_wh.sum(1)
    losses_micros[ROOT] = 0
    pool = Pool(sum_amounts(gaps_micros[ROOT]), sum_amounts(total_wh))
    postings = (
        *share_losses(network, losses_micros, weights_wh),
        share_pool(LineKind.BALANCING, pool, total_wh),
    )
    return sum_by_site(postings, network.site_count)
