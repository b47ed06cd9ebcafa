"""Turns the meters' believed readings into energy per interval.

Energy between two readings is spread evenly over their time. Time that no readings cover when its interval
is settled is estimated at the schedule, and corrected in a later interval if readings then cover it.
"""

from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arrays import Mask
from gridquorum.market.columns import BY_METER
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import INTERVAL_MS, MARKET_COUNT, QWH_PER_WH, Int64Array

# A span is a row: the meter, the times of two readings, and the steps of the four registers between them.
METER, START_MS, END_MS, STEPS_WH = 0, 1, 2, slice(3, None)
SPAN_COLUMN_COUNT: Final = 3 + 2 * MARKET_COUNT
MAX_SPAN_BATCH_COUNT: Final = 32
# A reading this close to a boundary measures it; interpolation then errs by 0.14% of a step at most.
BOUNDARY_TOLERANCE_MS: Final = 5_000
# Keeps the product of an energy and a price within int64. The rest of a correction follows in later bills.
MAX_CORRECTION_WH: Final = 1 << 30


class Usage(Record, frozen=True):
    """What is known of the meters' energy and not settled yet. Arrays are by meter, and then by market."""

    # One array per block, until they are merged.
    span_batches: tuple[Int64Array, ...]
    # Bills have assumed `estimated_wh` from this time until the end of the last settled interval.
    estimate_start_ms: Annotated[Int64Array, BY_METER]
    estimated_wh: Annotated[Int64Array, BY_METER]
    # The mean over that time.
    estimate_prices_micros_per_kwh: Annotated[Int64Array, BY_METER]
    deferred_correction_wh: Annotated[Int64Array, BY_METER]
    # Consecutive settled intervals without a believed reading at their end.
    incomplete_counts: Annotated[Int64Array, BY_METER]


class Deliveries(NamedTuple):
    """One interval's energy, by meter and then by market."""

    net_wh: Int64Array
    # Draw plus supply.
    gross_wh: Int64Array
    correction_wh: Int64Array
    correction_prices_micros_per_kwh: Int64Array
    is_estimated: Mask
    # Whether some time up to the interval's end will never be measured.
    has_gap: Mask
    # The time that is estimated or interpolated, and its part of `net_wh`.
    uncertain_ms: Int64Array
    uncertain_wh: Int64Array


def create_usage(meter_count: int, interval: int) -> Usage:
    zeros, counts = np.zeros((meter_count, MARKET_COUNT), np.int64), np.zeros(meter_count, np.int64)
    return Usage((), counts + interval * INTERVAL_MS, zeros, zeros, zeros, counts)


def add_spans(usage: Usage, spans: Int64Array) -> Usage:
    batches = (*usage.span_batches, spans)
    if len(batches) > MAX_SPAN_BATCH_COUNT:
        batches = (_merge_spans(batches),)
    return replace(usage, span_batches=batches)


def list_spans(usage: Usage, meters: list[int]) -> Int64Array:
    """Return the unsettled spans of `meters`."""
    spans = np.concatenate((np.zeros((0, SPAN_COLUMN_COUNT), np.int64), *usage.span_batches))
    return spans[np.isin(spans[:, METER], meters)]


def cut_spans(spans: Int64Array, from_ms: Int64Array | int, to_ms: Int64Array | int) -> Int64Array:
    """Return each row's energies between the two times. Adjacent cuts sum to the whole exactly."""
    start_ms, steps_wh = spans[:, START_MS], spans[:, STEPS_WH]
    length_ms = np.maximum(spans[:, END_MS] - start_ms, 1)
    first_ms, last_ms = ((time_ms - start_ms).clip(0, length_ms) for time_ms in (from_ms, to_ms))
    return _scale_rows(steps_wh, last_ms, length_ms) - _scale_rows(steps_wh, first_ms, length_ms)


def get_net_wh(steps_wh: Int64Array) -> Int64Array:
    return steps_wh[:, ::2] - steps_wh[:, 1::2]


def sum_rows(values: Int64Array, indexes: Int64Array, row_count: int) -> Int64Array:
    """Return the sum of the rows of `values` that have each index."""
    sums = np.zeros((row_count, *values.shape[1:]), np.int64)
    np.add.at(sums, indexes, values)
    return sums


def settle_usage(
    usage: Usage,
    interval: int,
    scheduled_w: Int64Array,
    prices_micros_per_kwh: Int64Array,
    is_present: Mask,
) -> tuple[Usage, Deliveries]:
    """Take the oldest unsettled interval out of `usage`. A meter that is not present delivers exactly 0."""
    start_ms, end_ms, count = interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS, len(scheduled_w)
    spans = _merge_spans(usage.span_batches)
    spans, scheduled_w = spans[is_present[spans[:, METER]]], scheduled_w * is_present[:, None]
    usage, correction_wh, has_gap = _correct_estimates(usage, spans, start_ms)
    steps_wh = sum_rows(cut_spans(spans, start_ms, end_ms), spans[:, METER], count)
    covered_ms, covered_until_ms = _measure_coverage(spans, np.full(count, start_ms), end_ms)
    has_estimate, is_covered = usage.estimate_start_ms < start_ms, covered_ms > 0
    has_gap |= (covered_ms < covered_until_ms - start_ms) | (is_covered & has_estimate)
    lead_ms, lag_ms = end_ms - spans[:, START_MS], spans[:, END_MS] - end_ms
    is_at_boundary = (lead_ms > 0) & (lag_ms >= 0) & (np.minimum(lead_ms, lag_ms) <= BOUNDARY_TOLERANCE_MS)
    is_complete = ~is_present
    is_complete[spans[is_at_boundary, METER]] = True
    estimated_wh = _estimate_energy_wh(scheduled_w, INTERVAL_MS - covered_ms)
    net_wh = get_net_wh(steps_wh) + estimated_wh
    exact = spans[np.maximum(lead_ms - INTERVAL_MS, lag_ms) <= BOUNDARY_TOLERANCE_MS]
    exact_wh = sum_rows(get_net_wh(cut_spans(exact, start_ms, end_ms)), exact[:, METER], count)
    deliveries = Deliveries(
        net_wh=net_wh,
        gross_wh=steps_wh[:, ::2] + steps_wh[:, 1::2] + np.abs(estimated_wh),
        correction_wh=correction_wh,
        correction_prices_micros_per_kwh=usage.estimate_prices_micros_per_kwh,
        is_estimated=is_present & ((usage.incomplete_counts > 0) | ~is_complete | (covered_ms < INTERVAL_MS)),
        has_gap=has_gap,
        uncertain_ms=INTERVAL_MS - _measure_coverage(exact, np.full(count, start_ms), end_ms)[0],
        uncertain_wh=net_wh - exact_wh,
    )
    estimate_start_ms = np.where(is_covered, covered_until_ms, usage.estimate_start_ms)
    trailing_ms, old_prices = end_ms - covered_until_ms, usage.estimate_prices_micros_per_kwh
    price_changes = prices_micros_per_kwh - old_prices
    return Usage(
        (spans[spans[:, END_MS] > end_ms],),
        estimate_start_ms,
        usage.estimated_wh * ~is_covered[:, None] + _estimate_energy_wh(scheduled_w, trailing_ms),
        old_prices + _scale_rows(price_changes, trailing_ms, np.maximum(end_ms - estimate_start_ms, 1)),
        usage.deferred_correction_wh,
        (usage.incomplete_counts + 1) * ~is_complete,
    ), deliveries


def _merge_spans(batches: tuple[Int64Array, ...]) -> Int64Array:
    """Join a meter's adjacent spans within one interval, so that the rate of readings costs no memory."""
    spans = np.concatenate((np.zeros((0, SPAN_COLUMN_COUNT), np.int64), *batches))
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


def _correct_estimates(usage: Usage, spans: Int64Array, settled_ms: int) -> tuple[Usage, Int64Array, Mask]:
    """Return what remains estimated, measured minus estimated energy, and whether readings skip any time."""
    starts_ms, count = usage.estimate_start_ms, len(usage.estimate_start_ms)
    estimates = np.column_stack((np.arange(count), starts_ms, np.full(count, settled_ms), usage.estimated_wh))
    spans = spans[spans[:, START_MS] < settled_ms]
    meters = spans[:, METER]
    measured_wh = get_net_wh(cut_spans(spans, starts_ms[meters], settled_ms))
    assumed_wh = cut_spans(estimates[meters], spans[:, START_MS], spans[:, END_MS])
    due_wh = usage.deferred_correction_wh + sum_rows(measured_wh - assumed_wh, meters, count)
    correction_wh = due_wh.clip(-MAX_CORRECTION_WH, MAX_CORRECTION_WH)
    covered_ms, covered_until_ms = _measure_coverage(spans, starts_ms, settled_ms)
    usage = replace(
        usage,
        estimate_start_ms=covered_until_ms,
        estimated_wh=cut_spans(estimates, covered_until_ms, settled_ms),
        deferred_correction_wh=due_wh - correction_wh,
    )
    return usage, correction_wh, covered_ms < covered_until_ms - starts_ms


def _measure_coverage(spans: Int64Array, from_ms: Int64Array, to_ms: int) -> tuple[Int64Array, Int64Array]:
    """Return the time that each meter's spans cover between the two times, and the end of the last."""
    spans = spans[spans[:, START_MS] < to_ms]
    meters, covered_until_ms = spans[:, METER], from_ms.copy()
    starts_ms, ends_ms = (spans[:, column].clip(from_ms[meters], to_ms) for column in (START_MS, END_MS))
    np.maximum.at(covered_until_ms, meters, ends_ms)
    return sum_rows(ends_ms - starts_ms, meters, len(from_ms)), covered_until_ms


def _estimate_energy_wh(power_w: Int64Array, durations_ms: Int64Array) -> Int64Array:
    return power_w * durations_ms[:, None] // (QWH_PER_WH * INTERVAL_MS)


def _scale_rows(values: Int64Array, parts_ms: Int64Array, wholes_ms: Int64Array) -> Int64Array:
    """Return values * parts // wholes without overflow. Beyond 24 days, times are in coarser units."""
    units_ms = (wholes_ms >> 31) + 1
    parts, wholes = (parts_ms // units_ms)[:, None], (wholes_ms // units_ms)[:, None]
    quotients, remainders = np.divmod(values, wholes)
    return np.asarray(quotients * parts + remainders * parts // wholes)
