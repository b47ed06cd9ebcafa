"""Moves the refund for late energy to the sites that have paid for it. Amounts are in micros.

Late energy was part of its balance's gap in earlier days, which the sites shared by those days' weights. It
returns through today's pools, so one further line exchanges today's shares of it for the earlier ones.
While a gap is in doubt, its suspense account takes all that cannot be shown to have flowed before the doubt.
"""

from collections.abc import Sequence
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import NO_INDEX, Anchors
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.reconciliation.day_validation import DayValidation
from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.charges import sum_residuals
from gridquorum.market.settlement.pools import compute_shares, share_losses, share_pool, sum_by_site
from gridquorum.market.settlement.suspense import SuspenseAccounts
from gridquorum.market.settlement.utility_accounts import EnergySpan
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Pool
from gridquorum.protocol.units import ELECTRICITY, HEAT, MARKET_COUNT, QWH_PER_WH, Int64Array


class PooledRefund(NamedTuple):
    """Late energy that returns through its balance's pool, although that balance's gap is in doubt."""

    node: int
    # From its start to that of the doubt.
    intervals: range
    # By market.
    amounts_micros: Int64Array


class _LateItems(NamedTuple):
    """One item for each meter, market and balance with late energy, sorted by node."""

    nodes: Int64Array
    markets: Int64Array
    # Positive if it reduces the balance's gap.
    energy_wh: Int64Array
    prices: Int64Array
    first_intervals: Int64Array
    # The most that its connection can carry in one interval.
    limits_wh: Int64Array
    # 1 if it corrects an estimate, and 0 if nothing was billed, as before a backdated record.
    has_estimate: Int64Array

    def select_node(self, node: int) -> "_LateItems":
        rows = slice(*np.searchsorted(self.nodes, (node, node + 1)))
        return _LateItems._make(column[rows] for column in self)

    def sum_values(self, energy_wh: Int64Array) -> Int64Array:
        """Return by market the value of `energy_wh`, which is by item."""
        return sum_rows(compute_values(QWH_PER_WH * energy_wh, self.prices), self.markets, MARKET_COUNT)

    def compute_pooled_wh(self, doubts: Sequence[range]) -> Int64Array:
        """Return a lower bound on the part of each item that flowed outside the intervals of `doubts`.

        No final day keeps when late energy flowed, so only the connection's limit bounds it. An estimate may
        have hidden a gap that nobody has paid for, so an item that corrects one has no such part.
        """
        overlap_counts = sum((item.stop - self.first_intervals.clip(item.start)).clip(0) for item in doubts)
        doubted_wh = np.minimum(self.limits_wh * overlap_counts, self.energy_wh.clip(0))
        return np.asarray((self.energy_wh - doubted_wh) * (1 - self.has_estimate))


def list_pooled_refunds(
    day: DayValidation, anchors: Anchors, suspense: SuspenseAccounts
) -> list[PooledRefund]:
    """`anchors` and `suspense` are those of the day's start. Carried rulings settle their own late energy."""
    end_interval, all_items, refunds = day.window.first_interval, _list_late_items(day, anchors), []
    nodes = set(all_items.nodes.tolist()) - {ruling.node for ruling in suspense.carried_rulings}
    for node in sorted(nodes.intersection(np.flatnonzero(day.is_in_doubt[:, 0]).tolist())):
        items, start = all_items.select_node(node), suspense.first_intervals.get(node, end_interval)
        # The pool has not paid for the intervals of a restitution either.
        doubts = [
            range(old.first_interval, old.end_interval) for old in suspense.restitutions if old.node == node
        ]
        pooled_wh = items.compute_pooled_wh([*doubts, range(start, end_interval)])
        amounts_micros = np.minimum(items.sum_values(pooled_wh), items.sum_values(items.energy_wh)).clip(0)
        if amounts_micros.any():
            refunds.append(PooledRefund(node, range(int(items.first_intervals.min()), start), amounts_micros))
    return refunds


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
    limits_wh = network.limits_wh.max(2)
    own_columns = (column[cells[1:]] for column in (late.prices, first_intervals, limits_wh, has_estimate))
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
    refunds, is_pooled = list_pooled_refunds(day, anchors, suspense), _find_pooled_nodes(day, suspense)
    for span in spans:
        first_intervals = np.maximum(end_interval - counts, span.first_interval)
        overlap_counts = (span.end_interval - first_intervals).clip(0)
        if not overlap_counts.any():
            continue
        part_micros = np.asarray(late_micros * overlap_counts // counts.clip(1), np.int64)
        pools_micros = sum_residuals(network, part_micros) * is_pooled[:, None]
        for node, intervals, amounts_micros in refunds:
            count = max(min(intervals.stop, span.end_interval) - max(intervals.start, span.first_interval), 0)
            pools_micros[node] = [-item * count // max(len(intervals), 1) for item in amounts_micros.tolist()]
        past_wh = _split_weights(span, weights_wh)
        # A site that has left is refunded, but not charged, since its collateral may have been returned.
        for sign, payers_wh in ((-1, past_wh), (1, past_wh * (weights_wh > 0))):
            is_moved = (sign * pools_micros > 0) & (network.tree.sum_subtrees(payers_wh) > 0)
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
