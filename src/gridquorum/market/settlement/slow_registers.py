"""What a register that updates rarely proves of its site's earlier rows.

No provisional run measures an interval of such a register, so its site could miss every row unnoticed. But
its advance between two readings covers all energy from the first one until one sample age before the second.
"""

from typing import Final

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.packed_tables import read_rows
from gridquorum.market.credit.ranges import LaggedDeliveries
from gridquorum.market.metering.installations import NEVER_MS, NO_INDEX
from gridquorum.market.metering.measurement import MAX_BOUNDARY_DISTANCE_MS
from gridquorum.market.metering.pages import MISSING_MS, REGISTERS_WH, TIME_MS, load_readings
from gridquorum.market.metering.validation import NEGLIGIBLE_MS
from gridquorum.market.settlement.open_days import REPORTED_INTERVAL_COUNT, OpenDays
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# The open days always have the pages and the terms of this many intervals.
_WINDOW_INTERVAL_COUNT: Final = REPORTED_INTERVAL_COUNT


def bound_lagged_deliveries(days: OpenDays, is_estimated: Mask) -> LaggedDeliveries:
    """`is_estimated` is by site and market, for the provisional run of `days.next_interval`."""
    table, end_interval = days.installations, days.next_interval + 1
    intervals = range(end_interval - _WINDOW_INTERVAL_COUNT, end_interval - 1)
    is_slow = (table.max_sample_ages_ms > MAX_BOUNDARY_DISTANCE_MS) & (table.ends_ms == NEVER_MS)[:, None]
    is_slow &= (table.sites != NO_INDEX)[:, None] & is_estimated[table.sites]
    indexes, result = np.flatnonzero(is_slow.any(1)), LaggedDeliveries.create(len(is_estimated))
    if not len(indexes) or not all(interval in days.terms for interval in intervals):
        return result
    sites, bases_wh = table.sites[indexes], table.page_bases_wh[indexes]
    first = load_readings(days.pages, intervals[:1], indexes, bases_wh)[:, 0]
    recent = load_readings(days.pages, range(days.next_interval, end_interval + 1), indexes, bases_wh)[:, :-1]
    last = recent[np.arange(len(indexes)), recent[..., TIME_MS].argmax(1)]
    shape = len(indexes), MARKET_COUNT, 2
    # A range has the supply first, and a reading the draw.
    advances_wh = (last - first)[:, REGISTERS_WH].reshape(shape)[..., ::-1]
    starts_ms = INTERVAL_MS * np.array(intervals)
    ends_ms = last[:, [TIME_MS]] - table.max_sample_ages_ms[indexes] + NEGLIGIBLE_MS
    is_covered = (first[:, TIME_MS, None, None] - NEGLIGIBLE_MS <= starts_ms) & (
        starts_ms + INTERVAL_MS <= ends_ms[..., None]
    )
    is_read = (first[:, TIME_MS] != MISSING_MS) & (last[:, TIME_MS] != MISSING_MS)
    # A fall is a glitch or an overflow.
    is_covered &= (is_slow[indexes] & is_read[:, None] & (advances_wh >= 0).all(2))[..., None]
    rows_w = np.stack([read_rows(days.terms[interval].plan.rows_w, sites) for interval in intervals], 2)
    promised_w = np.stack((-rows_w, rows_w), 2).clip(0) * is_covered[:, :, None]
    counts = is_covered.sum(2).clip(1)[..., None]
    result.promised_w[sites] = np.minimum(promised_w.sum(3) // counts, _get_last(promised_w, is_covered))
    result.delivered_w[sites] = QWH_PER_WH * (advances_wh + table.resolutions_wh[indexes, :, ::-1]) // counts
    return result


def _get_last(promised_w: Int64Array, is_covered: Mask) -> Int64Array:
    """Only the newest covered interval is judged, so that one missed row counts once."""
    indexes = is_covered.cumsum(2).argmax(2)[..., None, None]
    return np.take_along_axis(promised_w, indexes, 3)[..., 0]
