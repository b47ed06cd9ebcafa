"""The powers that a site's own readings have proved in a final day.

A provisional run cannot measure a register that updates hourly, or a meter that reports late. Without this,
such a site would have no metered range.
"""

from typing import NamedTuple

import numpy as np

from gridquorum.market.credit.ranges import measure_range
from gridquorum.market.metering.series import Series
from gridquorum.market.reconciliation.residuals import sum_gaps
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.units import QWH_PER_WH, Int64Array


class ShownRanges(NamedTuple):
    """By site."""

    ranges_w: Int64Array
    # The number of intervals that have proved a power in both markets.
    interval_counts: Int64Array


def measure_shown_ranges(series: Series) -> ShownRanges:
    """An interpolation follows the rows, which a site chooses, so only its mean counts."""
    is_unproved = ~np.isin(series.quality, (Quality.MEASURED, Quality.REPAIRED, Quality.INTERPOLATED))
    # An interpolation may reach beyond the day.
    is_unproved[..., [0, -1]] |= series.is_unmeasured[..., [0, -1]]
    energies_wh, counts, unproved_counts = (
        sum_gaps(values.astype(np.int64), series.is_open)
        for values in (series.net_wh, np.ones_like(is_unproved), is_unproved)
    )
    is_proved = unproved_counts == 0
    return ShownRanges(measure_range(QWH_PER_WH * energies_wh // counts * is_proved), is_proved.all(1).sum(1))
