"""Divides the spans between readings among their intervals, as the bills do (`metering/interpolation.py`).

An even spread would give drift to a site that has followed its rows through an outage of its meter. Each
register therefore first fills what the rows expect, in proportion. Only its excess is spread evenly.
"""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.usage import END_MS, METER, START_MS, STEPS_WH, get_net_wh
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MARKET_COUNT, Int64Array

# Returns an interval's scheduled power of some meters, or None if no plan has covered it.
RowReader = Callable[[int, Int64Array], Int64Array | None]


class SpanParts(NamedTuple):
    """By planned interval of a span."""

    span_indexes: Int64Array
    meters: Int64Array
    intervals: Int64Array
    # From the interval's start.
    from_ms: Int64Array
    to_ms: Int64Array
    # By market.
    net_wh: Int64Array
    rows_w: Int64Array

    def select(self, is_selected: Mask) -> "SpanParts":
        return SpanParts._make(item[is_selected] for item in self)


def divide_spans(spans: Int64Array, row_intervals: Int64Array, read_rows: RowReader) -> SpanParts:
    """`read_rows` has rows in `row_intervals` at most. Any time between them is one part of a span."""
    starts = np.unique(np.concatenate(([-1], row_intervals, row_intervals + 1)))
    ends_ms = np.append(starts[1:] * INTERVAL_MS, np.iinfo(np.int64).max)
    firsts = np.searchsorted(ends_ms, spans[:, START_MS], "right")
    counts = (np.searchsorted(ends_ms, spans[:, END_MS]) - firsts + 1).clip(1)
    indexes, first_parts = np.repeat(np.arange(len(spans)), counts), counts.cumsum() - counts
    ranks, own = np.arange(len(indexes)) - first_parts[indexes], spans[indexes]
    segments = firsts[indexes] + ranks
    intervals = starts[segments]
    from_ms = np.where(ranks, 0, own[:, START_MS] - intervals * INTERVAL_MS)
    to_ms = np.minimum(own[:, END_MS], ends_ms[segments]) - intervals * INTERVAL_MS
    rows_w, is_planned = _gather_rows(intervals, own[:, METER], read_rows)
    steps_wh = own[:, STEPS_WH].copy()
    if len(rows := np.flatnonzero(counts[indexes] > 1)):
        lengths_ms = to_ms[rows] - from_ms[rows]
        steps_wh[rows] = _divide_steps(own[rows], ranks[rows], lengths_ms, rows_w[rows], is_planned[rows])
    parts = SpanParts(indexes, own[:, METER], intervals, from_ms, to_ms, get_net_wh(steps_wh), rows_w)
    return parts if is_planned.all() else parts.select(is_planned)


def _gather_rows(intervals: Int64Array, meters: Int64Array, read_rows: RowReader) -> tuple[Int64Array, Mask]:
    rows_w, is_planned = np.zeros((len(meters), MARKET_COUNT), np.int64), np.zeros(len(meters), np.bool_)
    order = np.argsort(intervals, kind="stable")
    distinct, starts = np.unique(intervals[order], return_index=True)
    for interval, indexes in zip(distinct.tolist(), np.split(order, starts[1:]), strict=False):
        if (row_w := read_rows(interval, meters[indexes])) is not None:
            rows_w[indexes], is_planned[indexes] = row_w, True
    return rows_w, is_planned


def _divide_steps(
    spans: Int64Array, ranks: Int64Array, lengths_ms: Int64Array, rows_w: Int64Array, is_planned: Mask
) -> Int64Array:
    """The arguments are by part. A part without a plan expects its span's mean power."""
    steps_wh, parts_ms = spans[:, STEPS_WH], lengths_ms[:, None]
    wholes_ms = spans[:, [END_MS]] - spans[:, [START_MS]]
    expected_wh = np.stack((rows_w, -rows_w), 2).reshape(len(spans), -1).clip(0) * parts_ms // HOUR_MS
    (unplanned,) = np.nonzero(~is_planned)
    expected_wh[unplanned] = _scale_exactly(
        steps_wh[unplanned].clip(0), parts_ms[unplanned], wholes_ms[unplanned]
    )
    first_parts = np.arange(len(spans)) - ranks
    last_parts = np.flatnonzero(np.roll(ranks == 0, -1))[np.cumsum(ranks == 0) - 1]

    def accumulate_parts(values: Int64Array) -> Int64Array:
        totals = values.cumsum(0)
        return np.asarray(totals - (totals - values)[first_parts])

    so_far_wh = accumulate_parts(expected_wh)
    filled_wh = np.maximum(np.minimum(steps_wh, so_far_wh[last_parts]), 0)
    totals_wh = _scale_exactly(so_far_wh, filled_wh, np.maximum(so_far_wh[last_parts], 1))
    totals_wh += _scale_exactly(steps_wh - filled_wh, accumulate_parts(parts_ms), wholes_ms)
    return np.asarray(totals_wh - np.roll(totals_wh, 1, 0) * (ranks > 0)[:, None])


def _scale_exactly(values: Int64Array, factors: Int64Array, divisors: Int64Array) -> Int64Array:
    """Return values * factors // divisors, with Python integers only where the product exceeds int64."""
    scaled = values * factors // divisors
    if (is_wide := np.abs(values) > np.iinfo(np.int64).max // np.maximum(factors, 1)).any():
        values, factors, divisors = (
            item[is_wide].astype(object) for item in np.broadcast_arrays(values, factors, divisors)
        )
        scaled[is_wide] = values * factors // divisors
    return np.asarray(scaled)
