"""After missed rows, a site's meter shows its repair an interval before its metered range includes it."""

from typing import Final

import numpy as np

from gridquorum.market.balancing.corrections import project_delivered_ranges
from gridquorum.market.core.arrays import Mask
from gridquorum.market.credit.ranges import (
    MIN_TESTED_PERCENT_OF_CONNECTION,
    add_margin,
    find_failing_ranges,
    measure_range,
)
from gridquorum.market.state import State
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

MIN_DELIVERED_PERCENT: Final = 90


def project_repaired_ranges(state: State, time_ms: int, is_corrected: bool) -> Int64Array:
    """Return `project_delivered_ranges` where a range is failing, and 0 elsewhere.

    Without a reading in the interval, the projection is only the row. That counts only if `is_corrected`,
    since a correction may have traded on it.
    """
    interval = time_ms // INTERVAL_MS
    is_failing = find_failing_ranges(state.credit.ranges)
    has_reading = state.metering.reported_until_ms[: len(is_failing)] > interval * INTERVAL_MS
    is_failing &= (has_reading | is_corrected)[:, None, None]
    if interval not in state.settlement.positions or not is_failing.any():
        return np.zeros_like(state.credit.ranges.envelope_w)
    return np.asarray(project_delivered_ranges(state.balancing_input, time_ms) * is_failing)


def find_repaired_sites(state: State, time_ms: int) -> Mask:
    """Return the sites that are delivering a cut row, or one of a tested size, in each failing range.

    A cut row includes the range's margin, so a plant that is limited to what it has shown cannot deliver it.
    """
    topology, is_failing = state.roster.topology, find_failing_ranges(state.credit.ranges)
    if (position := state.settlement.positions.get(time_ms // INTERVAL_MS)) is None or not is_failing.any():
        return np.zeros(len(is_failing), np.bool_)
    row_w = measure_range(position.power_w[..., None].astype(np.int64))
    required_w = add_margin(topology, row_w * MIN_DELIVERED_PERCENT // 100)
    is_delivered = project_repaired_ranges(state, time_ms, is_corrected=False) >= required_w
    is_tested = 100 * row_w >= MIN_TESTED_PERCENT_OF_CONNECTION * topology.connections_w
    for market, sites in enumerate(position.cut_sites):
        is_tested[list(sites), market] |= row_w[list(sites), market] > 0
    is_delivered &= is_tested
    return np.asarray((is_delivered | ~is_failing).all((1, 2)) & is_failing.any((1, 2)))
