"""How each final day continues the one before it, so that their energies sum to the registers' advance.

A day begins at each channel's *anchor*, which is its last valid sample, and deducts what was billed since.
If that amount was an estimate, the difference from the readings that end the estimate is *late energy*.
"""

from typing import Final

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.installations import Anchors, Installations
from gridquorum.market.metering.samples import ValidSamples
from gridquorum.market.metering.validation import INPUT_SIZE, OFFSETS_WH, REGISTERS_WH, TIME_MS, TOTALS_WH
from gridquorum.market.metering.window import Window
from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.units import DAY_MS, INTERVAL_MS, Int64Array

# A meter's queue spans this long, so a removed meter's may still bring late energy.
MAX_BACKLOG_MS: Final = 70 * DAY_MS


def advance_anchors(
    installations: Installations,
    old: Anchors,
    samples: ValidSamples,
    window: Window,
    totals_wh: Int64Array,
    prices: Int64Array,
) -> Anchors:
    """`totals_wh` has each channel's net total at its start, and then at each boundary of `window`."""
    billed_ms = window.end_ms - window.start_ms
    (has_anchor, anchors), (has_sample, latest) = samples.find_last(billed_ms), samples.find_last(MAX_COUNTER)
    anchors_wh = np.where(
        has_anchor, anchors[..., TOTALS_WH] - anchors[..., TOTALS_WH + 1], totals_wh[..., 0]
    )
    is_estimated = ~has_sample | (latest[..., TIME_MS] < samples.ends_ms.clip(max=billed_ms))
    is_estimated &= (samples.starts_ms < billed_ms) & (billed_ms < samples.ends_ms + MAX_BACKLOG_MS)
    new = replace(
        old,
        times_ms=np.where(has_anchor, anchors[..., TIME_MS] + window.start_ms, old.times_ms),
        registers_wh=np.where(has_anchor[..., None], anchors[..., REGISTERS_WH:OFFSETS_WH], old.registers_wh),
        offsets_wh=np.where(has_anchor[..., None], anchors[..., OFFSETS_WH:INPUT_SIZE], old.offsets_wh),
        billed_wh=totals_wh[..., 1 + window.billed_count] - anchors_wh,
        # The gap tests see an adjustment once the estimate that it has changed is over.
        adjusted_wh=old.adjusted_wh * (old.is_estimated & (samples.counts == samples.has_opening)),
        is_estimated=is_estimated,
    )
    is_counted = _find_estimated_intervals(installations, new, window)
    is_older = is_estimated & (new.times_ms < window.start_ms)
    return replace(
        new,
        price_sums=old.price_sums * is_older + (prices[..., : window.billed_count] * is_counted).sum(2),
        price_counts=old.price_counts * is_older + is_counted.sum(2),
    )


def record_adjustments(
    installations: Installations, anchors: Anchors, window: Window, moved_wh: Int64Array, added_wh: Int64Array
) -> Anchors:
    """Add to the new `anchors` what the balances have changed in their meters' series.

    `moved_wh` sums to 0 over `window`, since its first interval includes the change of the late energy.
    `added_wh` has the changes of estimated intervals.
    """
    billed = slice(window.billed_count)
    is_current = (installations.starts_ms <= window.end_ms) & (window.end_ms < installations.ends_ms)
    changes_wh = (added_wh[..., billed] * _find_estimated_intervals(installations, anchors, window)).sum(2)
    changes_wh += moved_wh[..., billed].sum(2) * is_current[:, None]
    return replace(
        anchors, billed_wh=anchors.billed_wh + changes_wh, adjusted_wh=anchors.adjusted_wh + changes_wh
    )


def _find_estimated_intervals(installations: Installations, anchors: Anchors, window: Window) -> Mask:
    """Return by installation, market and billed interval whether the new `anchors` have estimated it."""
    starts_ms = window.start_ms + INTERVAL_MS * np.arange(window.billed_count)
    is_after_anchor = anchors.times_ms[..., None] < starts_ms + INTERVAL_MS
    is_installed = starts_ms < installations.ends_ms[:, None, None]
    return np.asarray(anchors.is_estimated[..., None] & is_after_anchor & is_installed)
