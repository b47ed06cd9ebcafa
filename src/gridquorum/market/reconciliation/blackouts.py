"""Recognizes a blackout of the district or of a feeder, in which no site pays a deviation fee.

A site that trips by itself pays its fee, so a blackout needs most of a node's sites to fall short of their
rows. The fewer they are, the further they must. A blackout's first and last minutes lie in the intervals
beside those that show it, which therefore count too.
"""

from typing import Final

import numpy as np

from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.metering.network import MeterNetwork
from gridquorum.market.metering.series import Series
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import ELECTRICITY, Int64Array

# Each is the least number of interrupted sites, and the fraction of its row that each of them is below. The
# first recognizes any blackout of 27 minutes, and the second any of over 15.
MIN_SITE_COUNTS, ROW_DIVISORS = (3, 9), (8, 2)
MIN_INTERRUPTED_PERCENT: Final = 75


def count_interruptions(
    network: MeterNetwork, sites: Int64Array, series: Series, rows_wh: Int64Array
) -> Int64Array:
    """Return by node and interval how many `sites` have a row and readings, and are below each fraction."""
    rows_wh, quality = np.abs(rows_wh[:, ELECTRICITY]), series.quality[:, ELECTRICITY]
    is_tested = (rows_wh > 0) & (quality != Quality.ABSENT) & (quality != Quality.ESTIMATED)
    masks = (is_tested & (divisor * series.gross_wh[:, ELECTRICITY] < rows_wh) for divisor in ROW_DIVISORS)
    values = np.dstack((is_tested, *masks)).astype(np.int64)
    return sum_rows(values, network.site_nodes[sites, ELECTRICITY], network.node_count)


def create_counts(node_count: int, interval_count: int) -> Int64Array:
    return np.zeros((node_count, interval_count, 1 + len(ROW_DIVISORS)), np.int64)


def find_blackouts(network: MeterNetwork, counts: Int64Array) -> Mask:
    """Return by node and interval whether it, or a node above it, shows a blackout."""
    tested_counts, interrupted_counts = np.split(network.tree.accumulate_subtrees(counts), [1], 2)
    is_blackout = 100 * interrupted_counts >= MIN_INTERRUPTED_PERCENT * tested_counts
    is_blackout &= interrupted_counts >= MIN_SITE_COUNTS
    return network.tree.reduce_paths(np.logical_or, np.asarray(is_blackout.any(2)))


def extend_blackouts(is_blackout: Mask, previous_nodes: tuple[int, ...]) -> Mask:
    """Add the intervals beside those of `is_blackout`. `previous_nodes` had one in the interval before."""
    is_extended = is_blackout.copy()
    is_extended[:, 1:] |= is_blackout[:, :-1]
    is_extended[:, :-1] |= is_blackout[:, 1:]
    is_extended[list(previous_nodes), 0] = True
    return is_extended
