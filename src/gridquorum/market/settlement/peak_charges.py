"""Each month's peak import of the grid connection, beyond the base peak that its holder has declared."""

from typing import Final

from gridquorum.market.core.tariffs import GridTerms
from gridquorum.market.settlement.positions import Position
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.units import ELECTRICITY, HORIZON, MAX_POWER_W, Int64Array

# Declared months that start closer together are one month, so that a peak cannot be billed more often.
MIN_MONTH_INTERVAL_COUNT: Final = 27 * HORIZON
MAX_MONTH_INTERVAL_COUNT: Final = 32 * HORIZON
# A meter's queue spans 70 days, and so up to four months.
MAX_MONTH_COUNT: Final = 4


class MonthPeak(Record, frozen=True):
    # The highest import less the base peak that `masked_base_peak_w` stands for; negative if below that.
    excess_w: int = -MAX_POWER_W
    masked_base_peak_w: int = 0
    # The sum of the rises.
    billed_w: int = 0


def record_peaks(
    old: dict[int, MonthPeak], interval: int, position: Position, metered_w: Int64Array
) -> dict[int, MonthPeak]:
    """Add the grid connections' imports. The keys are the months' first intervals."""
    peaks = dict(old)
    for site, rent in position.rents.items():
        if (month := open_month(peaks, interval, rent.terms)) is not None:
            peaks[month] = record_import(peaks[month], rent.terms, -int(metered_w[site, ELECTRICITY]))
    return dict(sorted(peaks.items())[-MAX_MONTH_COUNT:])


def open_month(peaks: dict[int, MonthPeak], interval: int, terms: GridTerms) -> int | None:
    """Return the key of the month of `terms`, and add it to `peaks`; None if it has no valid charge."""
    month = _find_month(peaks, interval, terms.month_start_interval)
    if month is None or not terms.peak_price_micros_per_kw:
        return None
    peaks.setdefault(month, MonthPeak(masked_base_peak_w=terms.masked_base_peak_w))
    return month


def record_import(peak: MonthPeak, terms: GridTerms, import_w: int) -> MonthPeak:
    """Add the rise of `import_w` above both the month's peak and the base peak of `terms`."""
    base_change_w = terms.masked_base_peak_w - peak.masked_base_peak_w
    # A larger change is the mask of another key.
    old_excess_w = peak.excess_w - base_change_w * (abs(base_change_w) <= MAX_POWER_W)
    excess_w = max(old_excess_w, import_w - terms.base_peak_w)
    rise_w = max(excess_w, 0) - max(old_excess_w, 0)
    # Whatever bases the holder declares, a month's rises sum to at most its highest import.
    billed_w = max(min(peak.billed_w + rise_w, import_w), peak.billed_w)
    return MonthPeak(excess_w, terms.masked_base_peak_w, billed_w)


def _find_month(peaks: dict[int, MonthPeak], interval: int, start_interval: int) -> int | None:
    """Return the key of the declared month in `peaks`; None if it lacks `interval`, or is forgotten."""
    if not 0 <= interval - start_interval < MAX_MONTH_INTERVAL_COUNT:
        return None
    for month in peaks:
        if abs(month - start_interval) < MIN_MONTH_INTERVAL_COUNT:
            return month
    return None if len(peaks) >= MAX_MONTH_COUNT and start_interval < min(peaks) else start_interval
