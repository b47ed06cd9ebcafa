"""Each meter's energy in a window, from its own readings alone. A site can repeat this for its bill."""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.metering.anchors import advance_anchors
from gridquorum.market.metering.installations import Anchors, Installations
from gridquorum.market.metering.interpolation import (
    DISTANCE_MS,
    IS_ENCLOSED,
    VALUES_WH,
    interpolate_registers,
)
from gridquorum.market.metering.long_gaps import close_long_gaps
from gridquorum.market.metering.pages import ReadingPages
from gridquorum.market.metering.samples import ValidSamples, select_samples
from gridquorum.market.metering.series import ABOVE, BELOW, Series
from gridquorum.market.metering.validation import NEGLIGIBLE_MS, TOTALS_WH
from gridquorum.market.metering.window import Window
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import INTERVAL_MS, MINUTE_MS, Int64Array

# A reading that is further from a boundary could move energy to another price.
MAX_BOUNDARY_DISTANCE_MS: Final = 3 * MINUTE_MS


class Measurement(NamedTuple):
    """By installation and market. `series` has the energy of its own time only."""

    series: Series
    anchors: Anchors
    late_wh: Int64Array
    # The mean of the intervals whose estimate `late_wh` corrects.
    late_prices: Int64Array
    # How much more energy earlier days had than their own readings and rows gave them.
    evidence_wh: Int64Array


def measure_installations(
    pages: ReadingPages,
    installations: Installations,
    anchors: Anchors,
    indexes: Int64Array,
    window: Window,
    priors_wh: Int64Array,
    limits_wh: Int64Array,
    prices: Int64Array,
) -> Measurement:
    """All arguments but `pages` have only the rows of the installations with `indexes`.

    `priors_wh` and `prices` are by market and interval, and `limits_wh` is as in MeterNetwork.
    """
    samples = select_samples(pages, installations, anchors, indexes, window)
    samples = close_long_gaps(samples, pages, installations, indexes, window, priors_wh)
    points = _interpolate_samples(samples, anchors, priors_wh)
    totals_wh = points[..., VALUES_WH] - points[..., VALUES_WH + 1]
    late_wh = (totals_wh[..., 1] - totals_wh[..., 0] - anchors.billed_wh) * anchors.is_estimated
    new_anchors = advance_anchors(installations, anchors, samples, window, totals_wh, prices)
    # The slack of a time that had no opening registers, or whose meter is removed, is spent.
    is_evidence = samples.has_opening & (samples.ends_ms > 0)
    return Measurement(
        _create_series(samples, points[:, :, 1:], limits_wh),
        new_anchors,
        late_wh,
        anchors.price_sums // anchors.price_counts.clip(1),
        (late_wh + anchors.adjusted_wh - new_anchors.adjusted_wh) * is_evidence,
    )


def combine_series(series: Series, positions: Int64Array, meter_count: int) -> Series:
    """Return by meter the sum over its installations. `positions` has the meter of each row of `series`."""
    if np.array_equal(positions, np.arange(meter_count)):
        return series
    columns = [np.zeros((meter_count, *item.shape[1:]), item.dtype) for item in series]
    for name, column, values in zip(Series._fields, columns, series, strict=True):
        (np.maximum if name == "quality" else np.add).at(column, positions, values)
    return Series._make(columns)


def compute_rounding_wh(installations: Installations, limits_wh: Int64Array) -> Int64Array:
    """Return by installation and market the most energy that its resolution and its sample age can hide."""
    resolutions_wh = (installations.resolutions_wh * (limits_wh[..., ::-1] > 0)).sum(2)
    ages_ms = (installations.max_sample_ages_ms - NEGLIGIBLE_MS).clip(0, INTERVAL_MS)
    return np.asarray(resolutions_wh + limits_wh.max(2) * ages_ms // INTERVAL_MS)


def _interpolate_samples(samples: ValidSamples, anchors: Anchors, priors_wh: Int64Array) -> Int64Array:
    """Return by installation and market the points of `interpolate_registers`."""
    past_wh, rows = np.dstack((anchors.billed_wh.clip(0), (-anchors.billed_wh).clip(0))), samples.rows.copy()
    # An amount that is no estimate stands, so the day begins at the registers that it has reached.
    is_continued = samples.has_opening & ~anchors.is_estimated
    rows[samples.first_rows[is_continued], TOTALS_WH : TOTALS_WH + 2] += past_wh[is_continued]
    bounds = samples.first_rows, samples.first_rows + samples.counts, samples.starts_ms, samples.ends_ms
    points = interpolate_registers(
        np.dstack((*bounds, past_wh)).reshape(-1, len(bounds) + 2),
        rows,
        priors_wh.reshape(-1, priors_wh.shape[2]),
    )
    return points.reshape(*samples.counts.shape, *points.shape[1:])


def _create_series(samples: ValidSamples, points: Int64Array, limits_wh: Int64Array) -> Series:
    """`points` has one for each boundary."""
    boundaries_ms = INTERVAL_MS * np.arange(points.shape[2])
    installed_ms = np.diff(boundaries_ms.clip(samples.starts_ms[..., None], samples.ends_ms[..., None]))
    drawn_wh, supplied_wh = (np.diff(points[..., VALUES_WH + index]) for index in range(2))
    distances_ms, is_present = points[..., DISTANCE_MS], installed_ms > 0
    is_far = distances_ms > MAX_BOUNDARY_DISTANCE_MS
    is_outside = is_far & (points[..., IS_ENCLOSED] == 0)
    is_estimated = is_outside[..., :-1] | is_outside[..., 1:]
    quality = (Quality.MEASURED + (is_far[..., :-1] | is_far[..., 1:]) + is_estimated) * is_present
    is_last = is_present & (boundaries_ms[1:] >= samples.ends_ms[..., None])
    # Without opening registers, the time before the first reading stays estimated.
    is_lost = (
        np.logical_and.accumulate(is_outside[..., :-1] | ~is_present, 2) & ~samples.has_opening[..., None]
    )
    distances_ms = distances_ms * (distances_ms > NEGLIGIBLE_MS)
    uncertain_ms = np.minimum(distances_ms[..., :-1] + distances_ms[..., 1:], installed_ms)
    outside_ms = distances_ms * (points[..., IS_ENCLOSED] == 0)
    net_wh, slack_wh = drawn_wh - supplied_wh, np.zeros((2, *drawn_wh.shape), np.int64)
    cells = uncertain_ms.nonzero()
    supply_wh, draw_wh = limits_wh[cells[:2]].T
    for slack, limit_wh, sign in zip(slack_wh, (draw_wh, supply_wh), (1, -1), strict=True):
        room_wh = limit_wh * installed_ms[cells] // INTERVAL_MS - sign * net_wh[cells]
        slack[cells] = room_wh.clip(0, (supply_wh + draw_wh) * uncertain_ms[cells] // INTERVAL_MS)
    is_inexact = (distances_ms[..., 1:] > 0) & is_present & ~is_last
    return Series(
        net_wh=net_wh,
        # No other meter confirms an amount that both registers count, so it is no weight and no tolerance.
        gross_wh=np.abs(net_wh),
        quality=quality,
        is_open=is_inexact & is_far[..., 1:],
        is_inexact=is_inexact,
        has_reading=is_present & (distances_ms[..., :-1] + distances_ms[..., 1:] <= INTERVAL_MS),
        is_lost=is_lost & is_present,
        is_last=is_last,
        is_unclosed=is_last & (distances_ms[..., 1:] > 0),
        slack_above_wh=slack_wh[ABOVE],
        slack_below_wh=slack_wh[BELOW],
        offset_wh=samples.offsets_wh,
        extrapolated_ms=np.minimum(outside_ms[..., :-1] + outside_ms[..., 1:], installed_ms),
    )
