"""Moves the refund for late energy to the sites that have paid for it. Amounts are in micros.

Late energy was part of its balance's gap in earlier days, which the sites shared by those days' weights. It
returns through today's pools, so one further line exchanges today's shares of it for the earlier ones.
Where a ruling has charged that gap, it refunds the restitution instead.
"""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.core.postings import Posting
from gridquorum.market.metering.installations import Anchors
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.reconciliation.day_validation import DayValidation
from gridquorum.market.reconciliation.residuals import get_band_ppm
from gridquorum.market.settlement.amounts import compute_values, sum_amounts
from gridquorum.market.settlement.charges import sum_residuals
from gridquorum.market.settlement.pools import share_losses, share_pool, sum_by_site
from gridquorum.market.settlement.restitutions import Restitution
from gridquorum.market.settlement.suspense import SuspenseAccounts
from gridquorum.market.settlement.utility_accounts import EnergySpan
from gridquorum.market.topology.feeder_tree import ROOT
from gridquorum.protocol.bills import LineKind
from gridquorum.protocol.final_bills import Pool
from gridquorum.protocol.units import HEAT, MARKET_COUNT, QWH_PER_WH, Int64Array


def refund_restitutions(
    day: DayValidation, anchors: Anchors, suspense: SuspenseAccounts
) -> tuple[tuple[Restitution, ...], Int64Array]:
    """Return the revised restitutions, and the refunds by restitution and market.

    `anchors` and `suspense` are those of the day's start. A carried ruling settles its late energy itself.
    """
    network, counts = day.network, _count_late_intervals(day, anchors)
    first_intervals = day.window.first_interval - counts
    carried_nodes = {ruling.node for ruling in suspense.carried_rulings}
    refunds_micros = np.zeros((len(suspense.restitutions), MARKET_COUNT), np.int64)
    for item, refund_micros in zip(suspense.restitutions, refunds_micros, strict=True):
        overlap_counts = (item.end_interval - np.maximum(first_intervals, item.first_interval)).clip(0)
        if item.node in carried_nodes or not overlap_counts.any():
            continue
        late_wh = np.asarray(day.late.energy_wh.astype(object) * overlap_counts // counts.clip(1), np.int64)
        # A restitution excludes the balance's steady error. Energy that began before the doubt may be part of
        # that, unless it exceeds the whole range of such errors.
        throughput_wh = read_rows(item.weights_wh, np.arange(network.site_count)).sum(0)
        max_steady_wh = throughput_wh * 2 * get_band_ppm(network.parameters) // PPM
        late_wh *= (first_intervals >= item.first_interval) | (np.abs(late_wh) > max_steady_wh)
        gaps_micros = sum_residuals(network, compute_values(QWH_PER_WH * late_wh, day.late.prices))
        refund_micros[:] = np.minimum(-gaps_micros[item.node], item.amounts_micros).clip(0)
    revised = tuple(
        replace(item, amounts_micros=tuple((item.amounts_micros - refund_micros).tolist()))
        for item, refund_micros in zip(suspense.restitutions, refunds_micros, strict=True)
    )
    return revised, refunds_micros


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
    counts, moved_micros = _count_late_intervals(day, anchors), np.zeros(network.site_count, np.int64)
    is_pooled, (_, refunds_micros) = (
        _find_pooled_nodes(day, suspense),
        refund_restitutions(day, anchors, suspense),
    )
    for span in spans:
        first_intervals = np.maximum(end_interval - counts, span.first_interval)
        overlap_counts = (span.end_interval - first_intervals).clip(0)
        if span.heat_weights_wh is None or not overlap_counts.any():
            continue
        part_micros = np.asarray(late_micros * overlap_counts // counts.clip(1), np.int64)
        past_wh = np.zeros_like(weights_wh)
        past_wh[: len(span.weights_wh)] = (span.weights_wh - span.heat_weights_wh)[:, None]
        past_wh[: len(span.weights_wh), HEAT] = span.heat_weights_wh
        # A site that has left gets no further line.
        past_wh *= weights_wh > 0
        has_payer = network.tree.sum_subtrees(past_wh) > 0
        pools_micros = sum_residuals(network, part_micros)
        for item, refund_micros in zip(suspense.restitutions, refunds_micros.astype(object), strict=True):
            intervals = range(max(item.first_interval, end_interval - int(counts.max())), item.end_interval)
            count = min(intervals.stop, span.end_interval) - max(intervals.start, span.first_interval)
            pools_micros[item.node] += np.array(
                refund_micros * max(count, 0) // max(len(intervals), 1), np.int64
            )
        pools_micros *= is_pooled[:, None] * has_payer
        moved_micros += _share_gaps(network, pools_micros, past_wh)
        moved_micros -= _share_gaps(network, pools_micros, weights_wh)
    return Posting(LineKind.FEEDER_LOSS, None, moved_micros)


def _count_late_intervals(day: DayValidation, anchors: Anchors) -> Int64Array:
    """Return by meter and market the number of final intervals that its late energy belongs to."""
    owners, counts = day.installations.get_meters(day.network.site_count), 0 * day.late.energy_wh
    rows = np.flatnonzero(day.installations.starts_ms < day.window.start_ms)
    np.maximum.at(counts, owners[rows], (anchors.price_counts * anchors.is_estimated)[rows])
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
