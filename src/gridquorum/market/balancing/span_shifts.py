"""How the bills will divide the long spans that they have not applied yet, for drift and corrections."""

from collections.abc import Callable

import numpy as np

from gridquorum.market.core.scheduled_interval import Positions
from gridquorum.market.metering.estimates import ESTIMATED_WH, compute_shifts_wh, create_estimates
from gridquorum.market.metering.long_spans import find_long_spans
from gridquorum.market.metering.metering import Metering
from gridquorum.market.metering.usage import END_MS, METER, START_MS, get_net_wh
from gridquorum.market.topology.limit_flows import compute_feeder_flows
from gridquorum.market.topology.topology import Topology
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# By unsettled interval, span and market: the net energy in Wh beyond that of an even spread.
SpanShifts = dict[int, Int64Array]


def divide_long_spans(
    topology: Topology, metering: Metering, spans: Int64Array, positions: Positions, unsettled_interval: int
) -> SpanShifts:
    """Divide the long ones of the unbilled `spans` as the bills will, if `positions` do not change."""

    def get_rows_w(interval: int) -> Int64Array | None:
        if interval not in positions:
            return None
        return compute_feeder_flows(topology, positions[interval].power_w.astype(np.int64))

    return compute_span_shifts(spans, metering.usage.estimates, unsettled_interval, get_rows_w)


def compute_span_shifts(
    spans: Int64Array,
    estimates: Int64Array,
    unsettled_interval: int,
    get_rows_w: Callable[[int], Int64Array | None],
) -> SpanShifts:
    """`get_rows_w` returns an interval's scheduled power by meter, or None if no plan has covered it."""
    shifts_wh: SpanShifts = {}
    rows_w: dict[int, Int64Array | None] = {}
    is_divided = find_long_spans(spans) & (spans[:, END_MS] > unsettled_interval * INTERVAL_MS)
    for index in np.flatnonzero(is_divided).tolist():
        meter, start_ms, end_ms = spans[index, [METER, START_MS, END_MS]].tolist()
        intervals = np.arange(max(start_ms // INTERVAL_MS, unsettled_interval), -(-end_ms // INTERVAL_MS))
        unsettled = create_estimates(
            np.full(len(intervals), meter), intervals * INTERVAL_MS, (intervals + 1) * INTERVAL_MS
        )
        for estimate, interval in zip(unsettled, intervals.tolist(), strict=True):
            if interval not in rows_w:
                rows_w[interval] = get_rows_w(interval)
            if (row_w := rows_w[interval]) is not None:
                estimate[ESTIMATED_WH] = row_w[meter] // QWH_PER_WH
        settled = estimates[(estimates[:, METER] == meter) & (estimates[:, END_MS] > start_ms)]
        parts_wh = get_net_wh(compute_shifts_wh(spans[index], np.vstack((settled, unsettled))))
        for interval, part_wh in zip(intervals.tolist(), parts_wh[len(settled) :], strict=True):
            if interval not in shifts_wh:
                shifts_wh[interval] = np.zeros((len(spans), MARKET_COUNT), np.int64)
            shifts_wh[interval][index] = part_wh
    return shifts_wh
