"""The meters' recent energy, as spans between accepted readings. Drift and corrections read it."""

from typing import Annotated, Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.core.columns import BY_METER
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, Int64Array

# A span is a row: the meter, the times of two readings, and the steps of the registers less their offsets.
METER, START_MS, END_MS, FIRST_STEP_WH = range(4)
SPAN_COLUMN_COUNT: Final = FIRST_STEP_WH + 2 * MARKET_COUNT
STEPS_WH: Final = slice(FIRST_STEP_WH, SPAN_COLUMN_COUNT)
NO_SPANS: Final = np.zeros((0, SPAN_COLUMN_COUNT), np.int64)
MAX_SPAN_BATCH_COUNT: Final = 32
# A reading this close to a boundary measures it; interpolation then errs by 0.14% of a step at most.
BOUNDARY_TOLERANCE_MS: Final = 5_000


class Usage(Record, frozen=True):
    # Those that end after the last settled interval, or have arrived since. One array per block, until they
    # are merged.
    span_batches: tuple[Int64Array, ...]
    # The consecutive settled intervals in which the meter had no such span.
    silent_counts: Annotated[Int64Array, BY_METER]


def add_spans(usage: Usage, spans: Int64Array) -> Usage:
    if not len(spans):
        return usage
    batches = (*usage.span_batches, spans)
    if len(batches) > MAX_SPAN_BATCH_COUNT:
        batches = (merge_spans(batches),)
    return replace(usage, span_batches=batches)


def settle_spans(usage: Usage, interval: int, is_present: Mask) -> Usage:
    """Drop the spans up to the end of `interval`. `is_present` is by meter, and false after a departure."""
    spans = merge_spans(usage.span_batches)
    is_silent = is_present & ~np.isin(np.arange(len(is_present)), spans[:, METER])
    is_kept = (spans[:, END_MS] > (interval + 1) * INTERVAL_MS) & is_present[spans[:, METER]]
    return Usage((spans[is_kept],), (usage.silent_counts + 1) * is_silent)


def remove_time_before(spans: Int64Array, start_ms: Int64Array) -> Int64Array:
    """`start_ms` is by span. Return the spans that end after it, cut to begin no earlier."""
    if (spans[:, START_MS] >= start_ms).all():
        return spans
    cut = np.column_stack((spans[:, :FIRST_STEP_WH], cut_spans(spans, start_ms, spans[:, END_MS])))
    cut[:, START_MS] = np.maximum(spans[:, START_MS], start_ms)
    return cut[cut[:, START_MS] < cut[:, END_MS]]


def list_spans(usage: Usage, meters: list[int]) -> Int64Array:
    """Return the unsettled spans of `meters`."""
    spans = np.concatenate((NO_SPANS, *usage.span_batches))
    return spans[np.isin(spans[:, METER], meters)]


def cut_spans(spans: Int64Array, from_ms: Int64Array | int, to_ms: Int64Array | int) -> Int64Array:
    """Return each row's energies between the two times. Adjacent cuts sum to the whole exactly."""
    start_ms, steps_wh = spans[:, START_MS], spans[:, STEPS_WH]
    length_ms = np.maximum(spans[:, END_MS] - start_ms, 1)
    first_ms, last_ms = ((time_ms - start_ms).clip(0, length_ms) for time_ms in (from_ms, to_ms))
    return scale_rows(steps_wh, last_ms, length_ms) - scale_rows(steps_wh, first_ms, length_ms)


def get_net_wh(steps_wh: Int64Array) -> Int64Array:
    return steps_wh[:, ::2] - steps_wh[:, 1::2]


def merge_spans(batches: tuple[Int64Array, ...]) -> Int64Array:
    """Join a meter's adjacent spans within one interval, so that the rate of readings costs no memory."""
    spans = np.concatenate((NO_SPANS, *batches))
    spans = spans[np.argsort(spans[:, METER], kind="stable")]
    earlier, later = spans[:-1], spans[1:]
    is_first = np.ones(len(spans), np.bool_)
    is_first[1:] = (
        (earlier[:, METER] != later[:, METER])
        | (earlier[:, END_MS] != later[:, START_MS])
        | (earlier[:, START_MS] // INTERVAL_MS != (later[:, END_MS] - 1) // INTERVAL_MS)
    )
    merged: Int64Array = spans[is_first]
    merged[:, END_MS] = spans[np.roll(is_first, -1), END_MS]
    merged[:, STEPS_WH] = np.add.reduceat(spans[:, STEPS_WH], np.flatnonzero(is_first))
    return merged


def scale_rows(values: Int64Array, parts_ms: Int64Array, wholes_ms: Int64Array) -> Int64Array:
    """Return values * parts // wholes without overflow. Beyond 24 days, times are in coarser units."""
    units_ms = (wholes_ms >> 31) + 1
    parts, wholes = (parts_ms // units_ms)[:, None], (wholes_ms // units_ms)[:, None]
    quotients, remainders = np.divmod(values, wholes)
    return np.asarray(quotients * parts + remainders * parts // wholes)
