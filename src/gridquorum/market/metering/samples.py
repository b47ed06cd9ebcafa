"""Collects each channel's samples from its records and the pages, and keeps the valid ones.

Times count from the window's start. Arrays *by channel* are by installation and market.
"""

from typing import NamedTuple

import numpy as np

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering import pages as page_columns
from gridquorum.market.metering.installations import UNKNOWN_REGISTER_WH, Anchors, Installations
from gridquorum.market.metering.pages import MISSING_MS, ReadingPages, load_readings
from gridquorum.market.metering.validation import (
    INPUT_SIZE,
    IS_VALID,
    OFFSETS_WH,
    REGISTERS_WH,
    SAMPLE_SIZE,
    TIME_MS,
    UNMATCHED_WH,
    validate_samples,
)
from gridquorum.market.metering.window import Window
from gridquorum.protocol.units import INTERVAL_MS, Int64Array


class ValidSamples(NamedTuple):
    # With the columns of `validation.py`, sorted by channel and time.
    rows: Int64Array
    # The rest is by channel: its number of rows, and whether the first is its anchor.
    counts: Int64Array
    has_opening: Mask
    # The time for which it is measured. That starts before the window if its anchor's amount is an estimate.
    starts_ms: Int64Array
    ends_ms: Int64Array
    # By interval: the unmatched change of its offsets between the samples around that interval.
    offsets_wh: Int64Array

    @property
    def first_rows(self) -> Int64Array:
        return np.asarray(self.counts.cumsum().reshape(self.counts.shape) - self.counts)

    def find_last(self, time_ms: int) -> tuple[Mask, Int64Array]:
        """Return by channel whether it has a sample up to `time_ms`, and the last one."""
        earlier_counts = np.append(0, np.cumsum(self.rows[:, TIME_MS] <= time_ms))
        counts = earlier_counts[self.first_rows + self.counts] - earlier_counts[self.first_rows]
        samples = np.zeros((*counts.shape, SAMPLE_SIZE), np.int64)
        samples[counts > 0] = self.rows[(self.first_rows + counts - 1)[counts > 0]]
        return counts > 0, samples


def select_samples(
    pages: ReadingPages, installations: Installations, anchors: Anchors, indexes: Int64Array, window: Window
) -> ValidSamples:
    """`installations` and `anchors` have only the rows with `indexes`."""
    anchors_ms = anchors.times_ms - window.start_ms
    ends_ms = np.broadcast_to(installations.ends_ms[:, None] - window.start_ms, anchors_ms.shape)
    starts_ms = np.minimum(np.where(anchors.is_estimated, anchors_ms, anchors_ms.clip(0)), ends_ms)
    has_opening = anchors.registers_wh[..., 0] != UNKNOWN_REGISTER_WH
    has_closing = installations.closing_registers_wh[..., 0] != UNKNOWN_REGISTER_WH
    has_closing &= (starts_ms + has_opening <= ends_ms) & (ends_ms <= (len(window.indexes) + 1) * INTERVAL_MS)

    intervals = range(window.first_interval - 1, window.first_interval + len(window.indexes) + 1)
    # Later readings may still change the last one of the interval after the window.
    readings = load_readings(pages, intervals, indexes, installations.page_bases_wh)[:, :-1]
    times_ms = readings[:, None, :, page_columns.TIME_MS] - window.start_ms
    # The records' registers take precedence over a reading with the same time.
    is_used = ((starts_ms + has_opening)[..., None] <= times_ms) & (
        times_ms <= (ends_ms - has_closing)[..., None]
    )
    is_used &= readings[:, None, :, page_columns.TIME_MS] != MISSING_MS
    is_slow = ~has_opening & (installations.max_sample_ages_ms > INTERVAL_MS)
    if not window.lookahead_count and is_slow.any():
        # In a provisional run, such a first value may be older than the window, and so may its advance.
        is_used &= ~(is_slow[..., None] & _find_first_values(readings, is_used))

    counts = is_used.sum(2) + has_opening + has_closing
    ends = counts.cumsum().reshape(counts.shape)
    inputs, is_reading = np.zeros((counts.sum(), INPUT_SIZE), np.int64), np.ones(counts.sum(), np.bool_)
    opening_rows, closing_rows = (ends - counts)[has_opening], ends[has_closing] - 1
    is_reading[opening_rows] = is_reading[closing_rows] = False
    inputs[opening_rows] = np.dstack((anchors_ms, anchors.registers_wh, anchors.offsets_wh))[has_opening]
    inputs[is_reading] = _split_readings(readings, is_used, window)
    # A record states no offsets, so they do not change.
    inputs[closing_rows] = inputs[closing_rows - 1] * (counts[has_closing] > 1)[:, None]
    inputs[closing_rows, :OFFSETS_WH] = np.dstack((ends_ms, installations.closing_registers_wh))[has_closing]

    cards = installations.ratings_w, installations.max_sample_ages_ms, installations.resolutions_wh
    billed_ms = np.full_like(counts, window.end_ms - window.start_ms)
    channels = np.dstack((ends - counts, ends, has_opening, has_closing, billed_ms, *cards))
    samples = validate_samples(channels.reshape(counts.size, channels.shape[2]), inputs)
    owners, is_valid = np.arange(counts.size).repeat(counts.ravel()), samples[:, IS_VALID] > 0
    has_opening[has_opening] = is_valid[opening_rows]
    valid_counts = np.bincount(owners[is_valid], minlength=counts.size).reshape(counts.shape)
    offsets_wh = _spread_offsets(samples, owners, counts.size, window).reshape(
        *counts.shape, len(window.indexes)
    )
    return ValidSamples(samples[is_valid], valid_counts, has_opening, starts_ms, ends_ms, offsets_wh)


def _find_first_values(readings: Int64Array, is_used: Mask) -> Mask:
    """Return by channel and reading whether it has the registers of the channel's first one in `is_used`."""
    registers_wh = readings[..., page_columns.REGISTERS_WH].reshape(*readings.shape[:2], -1, 2).swapaxes(1, 2)
    first_wh = np.take_along_axis(registers_wh, is_used.argmax(2)[..., None, None], 2)
    return np.asarray((registers_wh == first_wh).all(3))


def _split_readings(readings: Int64Array, is_used: Mask, window: Window) -> Int64Array:
    """Return a sample for each true item of `is_used`, which is by channel and reading."""
    rows, markets, slots = is_used.nonzero()
    samples = np.zeros((len(rows), INPUT_SIZE), np.int64)
    samples[:, TIME_MS] = readings[rows, slots, page_columns.TIME_MS] - window.start_ms
    for target, source in ((REGISTERS_WH, page_columns.REGISTERS_WH), (OFFSETS_WH, page_columns.OFFSETS_WH)):
        for register in range(2):
            samples[:, target + register] = readings[rows, slots, source.start + 2 * markets + register]
    return samples


def _spread_offsets(
    samples: Int64Array, owners: Int64Array, channel_count: int, window: Window
) -> Int64Array:
    """`owners` has each sample's channel."""
    changes_wh = np.zeros((channel_count, len(window.indexes) + 1), np.int64)
    later = np.flatnonzero(samples[:, UNMATCHED_WH])
    first_indexes, end_indexes = (
        samples[later - 1, TIME_MS] // INTERVAL_MS,
        -(-samples[later, TIME_MS] // INTERVAL_MS),
    )
    for sign, indexes in ((1, first_indexes), (-1, end_indexes)):
        np.add.at(
            changes_wh,
            (owners[later], indexes.clip(0, len(window.indexes))),
            sign * samples[later, UNMATCHED_WH],
        )
    return changes_wh.cumsum(1)[:, :-1]
