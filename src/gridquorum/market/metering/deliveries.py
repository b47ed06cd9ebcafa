"""Turns the meters' spans into one interval's energy.

Energy between two readings is spread evenly over their time, except as `long_spans.py` says. A site's time
that no readings cover when its interval is settled is estimated at the schedule, and corrected in a later
interval if readings then cover it.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.metering import estimates as estimate_rules
from gridquorum.market.metering.estimates import Corrections, Feeders
from gridquorum.market.metering.long_spans import MAX_OVERHANG_MS, MIN_OUTAGE_MS, find_long_spans
from gridquorum.market.metering.usage import (
    BOUNDARY_TOLERANCE_MS,
    END_MS,
    IS_OUTAGE,
    METER,
    START_MS,
    Usage,
    cut_spans,
    get_net_wh,
    merge_spans,
)
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, QWH_PER_WH, Int64Array

# For this long after a meter's last interval, its queued readings still correct the estimates.
DEPARTED_BACKLOG_INTERVAL_COUNT: Final = HORIZON
NO_FEEDERS: Final = Feeders(np.full(1, -1), 0)


class IntervalEnergy(NamedTuple):
    """One interval's energy, by meter and then by market."""

    interval: int
    net_wh: Int64Array
    # Draw plus supply.
    gross_wh: Int64Array
    corrections: Corrections
    is_estimated: Mask
    # Whether some time up to the interval's end will never be measured.
    has_gap: Mask
    # Whether later readings or intervals may still offset more than minutes of its energy.
    is_awaited: Mask
    # Whether an earlier estimate has a `silent_premium` that the site may still owe.
    has_open_premium: Mask
    uncovered_ms: Int64Array
    # The time that is estimated or interpolated, and its part of `net_wh`.
    uncertain_ms: Int64Array
    uncertain_wh: Int64Array
    # Whether readings show its energy in this interval, apart from minutes at the ends.
    is_measured: Mask
    # Whether these bills are the first with a span in which readings are missing.
    has_outage: Mask

    @property
    def correction_wh(self) -> Int64Array:
        return self.corrections.sum_meters(self.corrections.energy_wh, len(self.net_wh))


def create_usage(meter_count: int, interval: int) -> Usage:
    counts = np.zeros(meter_count, np.int64)
    estimates = estimate_rules.create_estimates(counts[:0], 0, 0)
    return Usage((), estimates, counts + interval * INTERVAL_MS, counts, counts)


def settle_usage(
    usage: Usage,
    interval: int,
    scheduled_w: Int64Array,
    departed_counts: Int64Array,
    feeders: Feeders = NO_FEEDERS,
) -> tuple[Usage, IntervalEnergy]:
    """Take the oldest unsettled interval out of `usage`. `scheduled_w` is by site.

    `departed_counts` is by meter: for how many intervals, including this one, it has delivered exactly 0.
    """
    start_ms, end_ms, count = interval * INTERVAL_MS, (interval + 1) * INTERVAL_MS, len(departed_counts)
    spans, is_present = merge_spans(usage.span_batches), departed_counts == 0
    is_reporting = np.isin(np.arange(count), spans[:, METER])
    # A span that has reached beyond the previous interval is still here, but has been applied.
    is_applied = (spans[:, START_MS] < start_ms) & (spans[:, END_MS] > start_ms)
    is_applied &= usage.covered_until_ms[spans[:, METER]] >= start_ms
    # A long span is divided by the rows of all its intervals, so it waits for the bill of its last one.
    is_deferred = find_long_spans(spans) & (spans[:, END_MS] > end_ms)
    is_deferred &= is_present[spans[:, METER]] & ~is_applied
    deferred_spans, spans, is_applied = spans[is_deferred], spans[~is_deferred], is_applied[~is_deferred]
    _, covered_until_ms = _measure_coverage(spans, usage.covered_until_ms, end_ms)
    is_expired = departed_counts > DEPARTED_BACKLOG_INTERVAL_COUNT
    late_spans = spans[(spans[:, START_MS] < start_ms) & ~is_applied]
    spans, starts_ms = spans[is_present[spans[:, METER]]], np.full(count, start_ms)
    steps_wh = sum_rows(cut_spans(spans, start_ms, end_ms), spans[:, METER], count)
    uncovered_ms = (INTERVAL_MS - _measure_coverage(spans, starts_ms, end_ms)[0]) * is_present
    current = estimate_rules.create_estimates(
        np.arange(count), np.where(is_present, start_ms, end_ms), end_ms
    )
    # As if the check meters had no readings: their estimates are then their sites' energy.
    is_site = np.arange(count) < len(scheduled_w)
    current[:, estimate_rules.ESTIMATED_WH] = _estimate_energy_wh(
        get_net_wh(steps_wh) * is_site[:, None],
        scheduled_w,
        np.where(is_site, uncovered_ms, INTERVAL_MS),
        feeders,
    )
    current[is_site, estimate_rules.ESTIMATED_WH] = scheduled_w // QWH_PER_WH
    estimates, corrections = estimate_rules.correct_estimates(
        usage.estimates, late_spans, current, np.where(is_expired, end_ms, covered_until_ms), feeders, end_ms
    )
    steps_wh += corrections.shifts_wh
    measured_wh = get_net_wh(steps_wh)
    estimated_wh = _estimate_energy_wh(measured_wh, scheduled_w, uncovered_ms, feeders)
    net_wh = measured_wh + estimated_wh

    lead_ms, lag_ms = end_ms - spans[:, START_MS], spans[:, END_MS] - end_ms
    is_at_end, offsets_ms = (lead_ms > 0) & (lag_ms >= 0), np.minimum(lead_ms, lag_ms)
    overhangs_ms = np.maximum(lead_ms - INTERVAL_MS, lag_ms) * (lead_ms > 0) * (lag_ms > -INTERVAL_MS)

    def has_span(is_selected: Mask) -> Mask:
        return np.isin(np.arange(count), spans[is_selected, METER])

    is_complete = ~is_present | has_span(is_at_end & (offsets_ms <= BOUNDARY_TOLERANCE_MS))
    is_awaited = (uncovered_ms > 0) | ~is_complete & ~has_span(
        is_at_end & (lead_ms + lag_ms <= MAX_OVERHANG_MS)
    )
    awaited = estimates[estimate_rules.find_awaited_rows(estimates)]
    is_awaited[awaited[:, METER]] = True
    is_interpolated = has_span(overhangs_ms > MAX_OVERHANG_MS)
    has_gap = uncovered_ms > end_ms - covered_until_ms.clip(start_ms)
    is_skipped = corrections.is_ended & (corrections.estimates[:, estimate_rules.UNCOVERED_MS] > 0)
    has_gap[corrections.estimates[is_skipped, METER]] = True
    exact = spans[overhangs_ms <= BOUNDARY_TOLERANCE_MS]
    exact_wh = sum_rows(get_net_wh(cut_spans(exact, start_ms, end_ms)), exact[:, METER], count)
    is_estimated = is_present & ((usage.incomplete_counts > 0) | ~is_complete | (uncovered_ms > 0))
    # A departed meter's bills count as estimated until its corrections are over, as any other's do.
    is_estimated[corrections.estimates[:, METER]] |= ~is_present[corrections.estimates[:, METER]]
    is_estimated |= is_awaited
    # A check meter's estimate is of the whole interval.
    is_derived = ~is_site & (uncovered_ms > 0)
    is_outage = find_long_spans(spans) | (spans[:, IS_OUTAGE] > 0)
    is_outage |= (spans[:, START_MS] < start_ms - MIN_OUTAGE_MS) & (spans[:, END_MS] > start_ms)
    deliveries = IntervalEnergy(
        interval=interval,
        net_wh=net_wh,
        gross_wh=np.abs(steps_wh[:, ::2]) + np.abs(steps_wh[:, 1::2]) + np.abs(estimated_wh),
        corrections=corrections,
        is_estimated=is_estimated,
        has_gap=has_gap,
        is_awaited=is_awaited,
        has_open_premium=np.isin(
            np.arange(count), awaited[awaited[:, estimate_rules.SILENT_PREMIUM] > 0, METER]
        ),
        uncovered_ms=uncovered_ms,
        uncertain_ms=(INTERVAL_MS - _measure_coverage(exact, starts_ms, end_ms)[0] * ~is_derived)
        * is_present,
        uncertain_wh=net_wh - exact_wh * ~is_derived[:, None],
        is_measured=(uncovered_ms == 0) & ~is_interpolated,
        has_outage=has_span(is_outage & (lag_ms <= 0)),
    )

    meters = np.flatnonzero(uncovered_ms)
    added = estimate_rules.create_estimates(meters, start_ms, end_ms)
    added[:, estimate_rules.UNCOVERED_MS] = uncovered_ms[meters]
    added[:, estimate_rules.IS_INTERPOLATED] = is_interpolated[meters]
    added[:, estimate_rules.ESTIMATED_WH] = estimated_wh[meters]
    estimate_rules.record_district_gap(added, net_wh, deliveries.gross_wh, feeders)
    return Usage(
        (np.vstack((deferred_spans, spans[spans[:, END_MS] > end_ms])),),
        estimate_rules.append_estimates(estimates, added, count),
        covered_until_ms,
        (usage.incomplete_counts + 1) * ~is_complete,
        (usage.silent_counts + 1) * (is_present & ~is_reporting),
    ), deliveries


def _estimate_energy_wh(
    measured_wh: Int64Array, scheduled_w: Int64Array, uncovered_ms: Int64Array, feeders: Feeders
) -> Int64Array:
    """Return by meter the energy of the uncovered time."""
    site_count, count = len(scheduled_w), len(measured_wh)
    sites_wh = scheduled_w * uncovered_ms[:site_count, None] // (QWH_PER_WH * INTERVAL_MS)
    flows_wh = feeders.sum_flows(measured_wh[:site_count] + sites_wh, count)
    estimated_wh: Int64Array = (flows_wh - measured_wh) * (uncovered_ms > 0)[:, None]
    estimated_wh[:site_count] = sites_wh
    return estimated_wh


def _measure_coverage(spans: Int64Array, from_ms: Int64Array, to_ms: int) -> tuple[Int64Array, Int64Array]:
    """Return the time that each meter's spans cover between the two times, and the end of the last."""
    spans = spans[spans[:, START_MS] < to_ms]
    meters, covered_until_ms = spans[:, METER], from_ms.copy()
    starts_ms, ends_ms = (spans[:, column].clip(from_ms[meters], to_ms) for column in (START_MS, END_MS))
    np.maximum.at(covered_until_ms, meters, ends_ms)
    return sum_rows(ends_ms - starts_ms, meters, len(from_ms)), covered_until_ms
