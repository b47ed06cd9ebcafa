"""Each meter's energy in a day, from its own readings alone. A site can repeat this for its bill.

A day begins at each installation's anchor, and leaves a new one. What it bills beyond that anchor is deducted
from the next day, so the days' energies sum exactly to the advance of the registers. If that amount was an
estimate, the difference from the readings that end it is *late energy*.
"""

from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering import interpolation, validation
from gridquorum.market.metering.installations import UNKNOWN_REGISTER_WH, Anchors, Installations
from gridquorum.market.metering.pages import (
    MISSING_MS,
    OFFSETS_WH,
    REGISTERS_WH,
    TIME_MS,
    ReadingPages,
    load_readings,
)
from gridquorum.market.metering.series import ABOVE, BELOW, Series
from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT, NEGLIGIBLE_MS
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import DAY_MS, INTERVAL_MS, MARKET_COUNT, MINUTE_MS, Int64Array

# A reading that is further from a boundary could move energy to another price.
MAX_BOUNDARY_DISTANCE_MS: Final = 3 * MINUTE_MS
# A meter's queue spans this long, so a removed meter's may still bring late energy.
MAX_BACKLOG_MS: Final = 70 * DAY_MS


class Window(NamedTuple):
    """The intervals that are billed, and after them those that show whether a glitch has ended."""

    first_interval: int
    billed_count: int
    lookahead_count: int = MAX_GLITCH_INTERVAL_COUNT

    @property
    def indexes(self) -> range:
        return range(self.billed_count + self.lookahead_count)

    @property
    def start_ms(self) -> int:
        return self.first_interval * INTERVAL_MS

    @property
    def end_ms(self) -> int:
        """The end of the billed intervals."""
        return (self.first_interval + self.billed_count) * INTERVAL_MS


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
    shape = (len(indexes), MARKET_COUNT)
    # From here on, times count from the window's start.
    ends_ms = np.broadcast_to(installations.ends_ms[:, None] - window.start_ms, shape)
    anchors_ms, has_opening = anchors.times_ms - window.start_ms, anchors.registers_wh[..., 0] >= 0
    starts_ms = np.minimum(np.where(anchors.is_estimated, anchors_ms, anchors_ms.clip(0)), ends_ms)
    samples, rows = _list_valid_samples(pages, installations, anchors, indexes, window, starts_ms)
    counts = np.bincount(rows[samples[:, validation.IS_VALID] > 0], minlength=starts_ms.size)
    offsets_wh = _spread_offsets(samples, rows, starts_ms.size, window).reshape(*shape, -1)
    samples, rows = (item[samples[:, validation.IS_VALID] > 0] for item in (samples, rows))
    firsts = counts.cumsum() - counts
    # An amount that is no estimate stands, so the day begins at the registers that it has reached.
    past_wh = np.stack((anchors.billed_wh.clip(0), (-anchors.billed_wh).clip(0)), 2)
    is_continued, shifted = has_opening & ~anchors.is_estimated, samples.copy()
    shifted[firsts[is_continued.ravel()], validation.TOTALS_WH : validation.TOTALS_WH + 2] += past_wh[
        is_continued
    ]
    channels = np.column_stack(
        (firsts, firsts + counts, starts_ms.ravel(), ends_ms.ravel(), past_wh.reshape(-1, 2))
    )
    points = interpolation.interpolate_registers(channels, shifted, priors_wh.reshape(len(channels), -1))
    points = points.reshape(*shape, -1, interpolation.POINT_SIZE)
    net_wh = points[..., interpolation.VALUES_WH] - points[..., interpolation.VALUES_WH + 1]
    late_wh = (net_wh[..., 1] - net_wh[..., 0] - anchors.billed_wh) * anchors.is_estimated

    billed_ms = window.end_ms - window.start_ms
    billed_counts = np.bincount(rows[samples[:, validation.TIME_MS] <= billed_ms], minlength=len(counts))
    has_sample = (billed_counts > 0).reshape(shape)
    padded = np.vstack((samples, np.zeros(validation.SAMPLE_SIZE, np.int64)))
    last = padded[firsts + billed_counts - 1].reshape(*shape, -1)
    last_wh = last[..., validation.TOTALS_WH] - last[..., validation.TOTALS_WH + 1]
    latest_ms = np.where(counts > 0, padded[firsts + counts - 1, validation.TIME_MS], -(1 << 62)).reshape(
        shape
    )
    is_estimated = (latest_ms < ends_ms.clip(max=billed_ms)) & (starts_ms < billed_ms)
    is_estimated &= ends_ms + MAX_BACKLOG_MS > billed_ms
    has_news = (counts.reshape(shape) > has_opening) | ~anchors.is_estimated
    registers_wh, offsets = (
        last[..., item : item + 2] for item in (validation.REGISTERS_WH, validation.OFFSETS_WH)
    )
    closing = Anchors(
        np.where(has_sample, last[..., validation.TIME_MS] + window.start_ms, anchors.times_ms),
        np.where(has_sample[..., None], registers_wh, anchors.registers_wh),
        np.where(has_sample[..., None], offsets, anchors.offsets_wh),
        net_wh[..., 1 + window.billed_count] - np.where(has_sample, last_wh, net_wh[..., 0]),
        anchors.adjusted_wh * ~has_news,
        is_estimated,
        anchors.price_sums,
        anchors.price_counts,
    )
    # The bills of a time that had no opening registers, or has ended, were never evidence.
    evidence_wh = (late_wh + anchors.adjusted_wh * has_news) * (has_opening & (ends_ms > 0))
    return Measurement(
        _create_series(points[:, :, 1:], starts_ms, ends_ms, has_opening, limits_wh, offsets_wh),
        _add_prices(installations, closing, window, prices),
        late_wh,
        anchors.price_sums // anchors.price_counts.clip(1),
        evidence_wh,
    )


def find_estimated_intervals(installations: Installations, anchors: Anchors, window: Window) -> Mask:
    """Return by installation, market and billed interval whether the new `anchors` have estimated it."""
    starts_ms = window.start_ms + INTERVAL_MS * np.arange(window.billed_count)
    is_after_anchor = anchors.times_ms[..., None] < starts_ms + INTERVAL_MS
    is_installed = starts_ms < installations.ends_ms[:, None, None]
    return np.asarray(anchors.is_estimated[..., None] & is_after_anchor & is_installed)


def record_adjustments(
    installations: Installations, anchors: Anchors, window: Window, moved_wh: Int64Array, added_wh: Int64Array
) -> Anchors:
    """Add to the new `anchors` what the balances have changed in their meters' series.

    `moved_wh` sums to 0 over `window`, and `added_wh` has the changes of estimated intervals.
    """
    billed = slice(window.billed_count)
    is_current = (installations.starts_ms <= window.end_ms) & (window.end_ms < installations.ends_ms)
    changes_wh = (added_wh[..., billed] * find_estimated_intervals(installations, anchors, window)).sum(2)
    changes_wh += moved_wh[..., billed].sum(2) * is_current[:, None]
    return replace(
        anchors, billed_wh=anchors.billed_wh + changes_wh, adjusted_wh=anchors.adjusted_wh + changes_wh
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


def _list_valid_samples(
    pages: ReadingPages,
    installations: Installations,
    anchors: Anchors,
    indexes: Int64Array,
    window: Window,
    starts_ms: Int64Array,
) -> tuple[Int64Array, Int64Array]:
    """Return the results of `validate_samples`, and each one's channel."""
    intervals = range(window.first_interval - 1, window.first_interval + len(window.indexes) + 1)
    # Later readings may still change the last one of the interval after the window.
    readings = load_readings(pages, intervals, indexes, installations.opening_registers_wh)[:, :-1]
    is_stored = readings[..., TIME_MS] != MISSING_MS
    is_stored &= readings[..., TIME_MS] <= installations.ends_ms[:, None]
    ends_ms, closing_wh = installations.ends_ms - window.start_ms, installations.closing_registers_wh
    has_opening = anchors.registers_wh[..., 0] != UNKNOWN_REGISTER_WH
    has_closing = (closing_wh[..., 0] != UNKNOWN_REGISTER_WH) & (starts_ms + has_opening <= ends_ms[:, None])
    has_closing &= ends_ms[:, None] <= (len(window.indexes) + 1) * INTERVAL_MS
    times_ms = readings[:, None, :, TIME_MS] - window.start_ms
    # The records' registers take precedence over a reading with the same time.
    is_used = is_stored[:, None] & (times_ms >= (starts_ms + has_opening)[..., None])
    is_used &= times_ms <= (ends_ms[:, None] - has_closing)[..., None]
    counts = (is_used.sum(2) + has_opening + has_closing).ravel()
    ends = counts.cumsum()
    firsts, inputs = ends - counts, np.zeros((counts.sum(), validation.INPUT_SIZE), np.int64)
    opening_rows, closing_rows = firsts[has_opening.ravel()], ends[has_closing.ravel()] - 1
    is_reading = np.ones(len(inputs), np.bool_)
    is_reading[opening_rows] = is_reading[closing_rows] = False
    rows, markets, slots = is_used.nonzero()
    reading_rows = np.flatnonzero(is_reading)
    inputs[reading_rows, validation.TIME_MS] = times_ms[rows, 0, slots]
    for target, source in ((validation.REGISTERS_WH, REGISTERS_WH), (validation.OFFSETS_WH, OFFSETS_WH)):
        for register in range(2):
            inputs[reading_rows, target + register] = readings[
                rows, slots, source.start + 2 * markets + register
            ]
    opening = np.dstack((anchors.times_ms - window.start_ms, anchors.registers_wh, anchors.offsets_wh))
    inputs[opening_rows] = opening[has_opening]
    # A record states no offsets, so they do not change.
    inputs[closing_rows] = inputs[(closing_rows - 1).clip(0)] * (counts[has_closing.ravel()] > 1)[:, None]
    inputs[closing_rows, validation.TIME_MS] = ends_ms[has_closing.nonzero()[0]]
    inputs[closing_rows, validation.REGISTERS_WH : validation.OFFSETS_WH] = closing_wh[has_closing]
    columns = (
        firsts,
        ends,
        has_opening,
        has_closing,
        installations.ratings_w,
        installations.max_sample_ages_ms,
    )
    channels = np.column_stack((*map(np.ravel, columns), installations.resolutions_wh.reshape(-1, 2)))
    return validation.validate_samples(channels, inputs), np.arange(len(counts)).repeat(counts)


def _spread_offsets(samples: Int64Array, rows: Int64Array, channel_count: int, window: Window) -> Int64Array:
    """Return by channel and interval the unmatched change of the offsets between the samples around it."""
    changes_wh = np.zeros((channel_count, len(window.indexes) + 1), np.int64)
    later = np.flatnonzero(samples[:, validation.UNMATCHED_WH])
    for sign, indexes in (
        (1, samples[later - 1, validation.TIME_MS] // INTERVAL_MS),
        (-1, -(-samples[later, validation.TIME_MS] // INTERVAL_MS)),
    ):
        cells = rows[later], indexes.clip(0, len(window.indexes))
        np.add.at(changes_wh, cells, sign * samples[later, validation.UNMATCHED_WH])
    return changes_wh.cumsum(1)[:, :-1]


def _create_series(
    points: Int64Array,
    starts_ms: Int64Array,
    ends_ms: Int64Array,
    has_opening: Mask,
    limits_wh: Int64Array,
    offsets_wh: Int64Array,
) -> Series:
    """`points` has one for each boundary."""
    boundaries_ms = INTERVAL_MS * np.arange(points.shape[2])
    installed_ms = np.diff(boundaries_ms.clip(starts_ms[..., None], ends_ms[..., None]))
    drawn_wh, supplied_wh = (np.diff(points[..., interpolation.VALUES_WH + index]) for index in range(2))
    distances_ms, is_present = points[..., interpolation.DISTANCE_MS], installed_ms > 0
    is_far = distances_ms > MAX_BOUNDARY_DISTANCE_MS
    is_outside = is_far & (points[..., interpolation.IS_ENCLOSED] == 0)
    is_estimated = is_outside[..., :-1] | is_outside[..., 1:]
    quality = (Quality.MEASURED + (is_far[..., :-1] | is_far[..., 1:]) + is_estimated) * is_present
    is_last = is_present & (boundaries_ms[1:] >= ends_ms[..., None])
    # Without opening registers, the time before the first reading stays estimated.
    is_lost = np.logical_and.accumulate(is_outside[..., :-1] | ~is_present, 2) & ~has_opening[..., None]
    distances_ms = distances_ms * (distances_ms > NEGLIGIBLE_MS)
    uncertain_ms = np.minimum(distances_ms[..., :-1] + distances_ms[..., 1:], installed_ms)
    net_wh, slack_wh = drawn_wh - supplied_wh, np.zeros((2, *drawn_wh.shape), np.int64)
    cells = uncertain_ms.nonzero()
    supply_wh, draw_wh = limits_wh[cells[:2]].T
    for slack, limit_wh, sign in zip(slack_wh, (draw_wh, supply_wh), (1, -1), strict=True):
        room_wh = limit_wh * installed_ms[cells] // INTERVAL_MS - sign * net_wh[cells]
        slack[cells] = room_wh.clip(0, (supply_wh + draw_wh) * uncertain_ms[cells] // INTERVAL_MS)
    is_inexact = (distances_ms[..., 1:] > 0) & is_present & ~is_last
    return Series(
        net_wh=net_wh,
        gross_wh=np.abs(drawn_wh) + np.abs(supplied_wh),
        quality=quality,
        is_open=is_inexact & is_far[..., 1:],
        is_inexact=is_inexact,
        has_reading=is_present & (distances_ms[..., :-1] + distances_ms[..., 1:] <= INTERVAL_MS),
        is_lost=is_lost & is_present | is_last,
        slack_above_wh=slack_wh[ABOVE],
        slack_below_wh=slack_wh[BELOW],
        offset_wh=offsets_wh,
    )


def _add_prices(
    installations: Installations, anchors: Anchors, window: Window, prices: Int64Array
) -> Anchors:
    is_counted = find_estimated_intervals(installations, anchors, window)
    is_older = anchors.is_estimated & (anchors.times_ms < window.start_ms)
    return replace(
        anchors,
        price_sums=anchors.price_sums * is_older + (prices[..., : window.billed_count] * is_counted).sum(2),
        price_counts=anchors.price_counts * is_older + is_counted.sum(2),
    )
