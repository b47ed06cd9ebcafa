"""The settled intervals whose bills estimated some of a meter's energy, and how late readings correct them.

Each keeps the terms of its own bill. A correction therefore charges what timely readings would have, however
they are split between bills.

A check meter's estimate is the energy of its sites' meters. It follows their corrections, and gives way only
to readings that cover the whole interval, so that an estimate never shows a gap.
"""

from typing import Final, NamedTuple

import numpy as np

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.metering.long_spans import MAX_OVERHANG_MS, divide_steps, find_long_spans
from gridquorum.market.metering.usage import END_MS, METER, START_MS, cut_spans, get_net_wh, scale_rows
from gridquorum.protocol.units import (
    DAY_MS,
    ELECTRICITY,
    INTERVAL_MS,
    MARKET_COUNT,
    QWH_PER_KWH,
    QWH_PER_WH,
    Int64Array,
)

# An estimate is a row that begins like a span. Rows are ordered by meter, and then by time.
# EXPIRY_MS is 0 until the meter's readings have skipped the uncovered time.
UNCOVERED_MS, EXPIRY_MS, IS_INTERPOLATED = range(END_MS + 1, END_MS + 4)
# Prices are in micros per kWh. The last two are in micros: the site's `silent_premium` unless readings
# measure the interval, and its part of the premium that the feeder's gap was valued without.
ADDER, DISTRICT_PRICE, SILENT_PREMIUM, GAP_PREMIUM = range(IS_INTERPOLATED + 1, IS_INTERPOLATED + 5)
# By market: the energy of the uncovered time; measured energy that is not billed yet; the billed deviation
# from the row; the row; its price; and the premium on a missed row.
ESTIMATED_WH, DUE_WH, DEVIATION_QWH, ROW_W, PRICES, PREMIUMS = (
    slice(start, start + MARKET_COUNT) for start in range(GAP_PREMIUM + 1, GAP_PREMIUM + 13, MARKET_COUNT)
)
# Of a grid connection: its rent less that of its billed energy, and then the fields of its `GridTerms`.
RENT: Final = slice(PREMIUMS.stop, PREMIUMS.stop + 11)
# Of a grid connection: the fields of its `PeakLimits`.
PEAK_LIMITS: Final = slice(RENT.stop, RENT.stop + 3)
# Of a member on no feeder: the district's gap and throughput so far, and what its connection can carry.
DISTRICT_GAP_WH, THROUGHPUT_WH, CONNECTION_WH = range(PEAK_LIMITS.stop, PEAK_LIMITS.stop + 3)
# By market: positive if the ledger had cut the row.
IS_CUT: Final = slice(CONNECTION_WH + 1, CONNECTION_WH + 1 + MARKET_COUNT)
# 1 if believed readings covered it at its bill, in a span that was held or deferred. Drift has counted those.
IS_DRIFT_COUNTED: Final = IS_CUT.stop
ESTIMATE_COLUMN_COUNT: Final = IS_DRIFT_COUNTED + 1

# Keeps the product of an energy and a price within int64. The rest of a correction follows in later bills.
MAX_CORRECTION_WH: Final = 1 << 30
# Beyond this and four per meter, the oldest estimates are merged, and then have their mean price.
MAX_ESTIMATE_COUNT: Final = 1 << 17
# For this long, a skipped time of a check meter still follows the corrections of its sites.
SKIPPED_RETENTION_MS: Final = 7 * DAY_MS
# Times are below 2^44 ms, and meter indexes below 2^19.
_TIME_BITS: Final = 44


class DistrictMeters(NamedTuple):
    """The meters whose sum is the district's gap, as in `Topology`."""

    others: list[int]
    grid_sites: list[int]
    # By site: the range of its connection's electricity in one interval.
    connections_wh: Int64Array


class Feeders(NamedTuple):
    # By site: the index of its check meter, or -1.
    check_meters: Int64Array
    loss_ppm: int
    tolerance_ppm: int = 0
    district: DistrictMeters | None = None

    def add_losses(self, values: Int64Array) -> Int64Array:
        return np.asarray(values + np.abs(values) * self.loss_ppm // PPM)

    def sum_flows(self, site_values: Int64Array, meter_count: int) -> Int64Array:
        """Return by meter what `site_values` and their losses add to a check meter."""
        has_feeder = self.check_meters >= 0
        return sum_rows(self.add_losses(site_values)[has_feeder], self.check_meters[has_feeder], meter_count)


class Corrections(NamedTuple):
    """By estimate that one interval's bills correct or end."""

    # With the deviation before the correction.
    estimates: Int64Array
    energy_wh: Int64Array
    # Whether the wait for readings ends now, and whether they have now measured the interval by itself.
    is_ended: Mask
    is_measured: Mask
    # Whether it had ended before.
    is_unexpected: Mask
    # By meter: what late readings of its check meter add to the `silent_premium` of waits that had ended.
    late_premiums_micros: Int64Array
    # By meter and register: what the division of a long span adds to its even part in this interval.
    shifts_wh: Int64Array

    def sum_meters(self, values: Int64Array, meter_count: int) -> Int64Array:
        return sum_rows(values, self.estimates[:, METER], meter_count)


def create_estimates(meters: Int64Array, starts_ms: Int64Array | int, end_ms: Int64Array | int) -> Int64Array:
    estimates = np.zeros((len(meters), ESTIMATE_COLUMN_COUNT), np.int64)
    estimates[:, METER], estimates[:, START_MS], estimates[:, END_MS] = meters, starts_ms, end_ms
    estimates[:, UNCOVERED_MS] = end_ms - starts_ms
    return estimates


def find_awaited_rows(estimates: Int64Array) -> Mask:
    is_awaited: Mask = (estimates[:, UNCOVERED_MS] > 0) & (estimates[:, EXPIRY_MS] == 0)
    return is_awaited


def apply_spans(
    estimates: Int64Array, spans: Int64Array, current: Int64Array, site_count: int
) -> tuple[Int64Array, Int64Array]:
    """Replace estimated energy with that of new `spans`. Also return `Corrections.shifts_wh`."""
    first_rows = _find_rows(estimates, END_MS, spans[:, METER], spans[:, START_MS] + 1)
    counts = (_find_rows(estimates, START_MS, spans[:, METER], spans[:, END_MS]) - first_rows).clip(0)
    rows = np.arange(counts.sum()) + (first_rows + counts - counts.cumsum()).repeat(counts)
    starts_ms, ends_ms = estimates[rows, START_MS], estimates[rows, END_MS]
    steps_wh = cut_spans(spans.repeat(counts, 0), starts_ms, ends_ms)
    shifts_wh, offsets = np.zeros((len(current), steps_wh.shape[1]), np.int64), counts.cumsum() - counts
    for index in np.flatnonzero((counts > 0) & find_long_spans(spans)):
        parts, meter = slice(offsets[index], offsets[index] + counts[index]), spans[index, METER]
        changes_wh = compute_shifts_wh(spans[index], np.vstack((estimates[rows[parts]], current[meter])))
        steps_wh[parts] += changes_wh[:-1]
        shifts_wh[meter] += changes_wh[-1]
    spans = spans.repeat(counts, 0)
    overlaps_ms = _compute_overlaps_ms(spans, estimates[rows])
    is_long = np.maximum(starts_ms - spans[:, START_MS], spans[:, END_MS] - ends_ms) > MAX_OVERHANG_MS
    measured_wh = sum_rows(get_net_wh(steps_wh), rows, len(estimates))
    uncovered_ms = estimates[:, UNCOVERED_MS]
    covered_ms = np.minimum(sum_rows(overlaps_ms, rows, len(estimates)), uncovered_ms)
    replaced_wh = np.where(
        ((estimates[:, METER] >= site_count) & (covered_ms < uncovered_ms))[:, None],
        measured_wh,
        scale_rows(estimates[:, ESTIMATED_WH], covered_ms, uncovered_ms.clip(1)),
    )
    estimates = estimates.copy()
    estimates[:, UNCOVERED_MS] -= covered_ms
    estimates[:, ESTIMATED_WH] -= replaced_wh
    estimates[:, DUE_WH] += measured_wh - replaced_wh
    estimates[rows[is_long], IS_INTERPOLATED] = 1
    return estimates, shifts_wh


def correct_estimates(
    estimates: Int64Array,
    spans: Int64Array,
    current: Int64Array,
    awaited_from_ms: Int64Array,
    feeders: Feeders,
    time_ms: int,
) -> tuple[Int64Array, Corrections]:
    """Return the remaining estimates. `awaited_from_ms` is by meter: readings skip earlier times.

    `current` is by meter: an estimate of the whole interval that is being settled, or of no time.
    """
    was_awaited, old_due_wh = find_awaited_rows(estimates), estimates[:, DUE_WH]
    was_uncovered = estimates[:, UNCOVERED_MS] > 0
    site_count, current = len(feeders.check_meters), current.copy()
    # The sites come first, because a check meter's long span is divided by their energies.
    estimates, shifts_wh = apply_spans(estimates, spans[spans[:, METER] < site_count], current, site_count)
    _follow_sites(estimates, old_due_wh, feeders)
    current[:, ESTIMATED_WH] += feeders.sum_flows(get_net_wh(shifts_wh[:site_count]), len(current))
    followed_wh = estimates[:, DUE_WH]
    estimates, check_shifts_wh = apply_spans(
        estimates, spans[spans[:, METER] >= site_count], current, site_count
    )
    check_rows, has_check_row = _find_check_rows(estimates, feeders)
    is_unmeasured = has_check_row & ((estimates[:, UNCOVERED_MS] > 0) | (estimates[:, IS_INTERPOLATED] > 0))
    premiums_micros = is_unmeasured * _value_gaps(
        estimates[check_rows], (estimates[:, DUE_WH] - followed_wh)[check_rows], feeders
    )
    is_district_row = estimates[:, CONNECTION_WH] > 0
    is_district_row &= (estimates[:, UNCOVERED_MS] > 0) | (estimates[:, IS_INTERPOLATED] > 0)
    if feeders.district and is_district_row.any():
        premiums_micros += _revise_district_gaps(
            estimates, old_due_wh, is_district_row, feeders.district, feeders.tolerance_ppm
        )
    estimates[:, SILENT_PREMIUM] += premiums_micros
    is_skipped = find_awaited_rows(estimates) & (estimates[:, END_MS] <= awaited_from_ms[estimates[:, METER]])
    estimates[is_skipped, EXPIRY_MS] = time_ms + SKIPPED_RETENTION_MS
    energy_wh, is_ended = _limit_corrections(estimates), was_awaited & ~find_awaited_rows(estimates)
    is_measured = was_uncovered & (estimates[:, UNCOVERED_MS] == 0) & (estimates[:, IS_INTERPOLATED] == 0)
    rows = is_ended | is_measured | energy_wh.any(1)
    corrections = Corrections(
        estimates[rows],
        energy_wh[rows],
        is_ended[rows],
        is_measured[rows],
        ~was_awaited[rows],
        sum_rows(premiums_micros * ~was_awaited, estimates[:, METER], len(current)),
        shifts_wh + check_shifts_wh,
    )
    estimates[:, DUE_WH] -= energy_wh
    estimates[:, DEVIATION_QWH] += QWH_PER_WH * energy_wh
    is_retained = (estimates[:, UNCOVERED_MS] > 0) & (estimates[:, EXPIRY_MS] > time_ms)
    is_retained |= is_unmeasured & find_awaited_rows(estimates)[check_rows]
    if feeders.district:
        is_awaited = find_awaited_rows(estimates) & _find_district_rows(estimates, feeders.district)
        is_retained |= is_district_row & np.isin(estimates[:, START_MS], estimates[is_awaited, START_MS])
    return estimates[find_awaited_rows(estimates) | is_retained | estimates[:, DUE_WH].any(1)], corrections


def record_district_gap(
    estimates: Int64Array, net_wh: Int64Array, gross_wh: Int64Array, feeders: Feeders
) -> None:
    """Keep one interval's gap in its new `estimates`, in place. The energies are by meter and market."""
    if (district := feeders.district) and district.grid_sites:
        meters = estimates[:, METER]
        rows = np.isin(meters, district.others) & (meters < len(feeders.check_meters))
        estimates[rows, DISTRICT_GAP_WH] = -net_wh[district.others + district.grid_sites, ELECTRICITY].sum()
        estimates[rows, THROUGHPUT_WH] = gross_wh[district.others, ELECTRICITY].sum()
        estimates[rows, CONNECTION_WH] = district.connections_wh[meters[rows]].clip(max=MAX_CORRECTION_WH)


def append_estimates(estimates: Int64Array, new_estimates: Int64Array, meter_count: int) -> Int64Array:
    if len(estimates) > max(MAX_ESTIMATE_COUNT, 4 * meter_count):
        estimates = _merge_oldest(estimates)
    estimates = np.concatenate((estimates, new_estimates))
    return estimates[np.argsort(estimates[:, METER], kind="stable")]


def _find_rows(estimates: Int64Array, column: int, meters: Int64Array, times_ms: Int64Array) -> Int64Array:
    """Return the first row of each of `meters` whose `column` is at least its time, or the row after them."""
    keys = estimates[:, METER] << _TIME_BITS | estimates[:, column]
    return np.searchsorted(keys, meters << _TIME_BITS | times_ms)


def _compute_overlaps_ms(spans: Int64Array, estimates: Int64Array) -> Int64Array:
    starts_ms = np.maximum(spans[:, START_MS], estimates[:, START_MS])
    overlaps_ms: Int64Array = (np.minimum(spans[:, END_MS], estimates[:, END_MS]) - starts_ms).clip(0)
    return overlaps_ms


def compute_shifts_wh(span: Int64Array, estimates: Int64Array) -> Int64Array:
    """Return by estimate and register its part of the long `span`, less that of an even spread."""
    spans = np.tile(span, (len(estimates), 1))
    even_wh = cut_spans(spans, estimates[:, START_MS], estimates[:, END_MS])
    # A migrated or merged estimate does not show how its energy was scheduled.
    if (estimates[:, END_MS] - estimates[:, START_MS] > INTERVAL_MS).any():
        return np.zeros_like(even_wh)
    overlaps_ms, uncovered_ms = _compute_overlaps_ms(spans, estimates), estimates[:, UNCOVERED_MS]
    expected_wh = scale_rows(
        estimates[:, ESTIMATED_WH], np.minimum(overlaps_ms, uncovered_ms), uncovered_ms.clip(1)
    )
    return divide_steps(even_wh.sum(0), expected_wh, overlaps_ms) - even_wh


def _find_check_rows(estimates: Int64Array, feeders: Feeders) -> tuple[Int64Array, Mask]:
    """Return by estimate the row of its site's check meter that includes its whole time, and if one does."""
    check_meters = np.append(feeders.check_meters, -1)[
        estimates[:, METER].clip(max=len(feeders.check_meters))
    ]
    rows = _find_rows(estimates, END_MS, check_meters, estimates[:, END_MS]).clip(max=len(estimates) - 1)
    is_found = (estimates[rows, METER] == check_meters) & (
        estimates[rows, START_MS] <= estimates[:, START_MS]
    )
    return rows, is_found & (estimates[:, END_MS] <= estimates[rows, END_MS])


def _value_gaps(checks: Int64Array, gaps_wh: Int64Array, feeders: Feeders) -> Int64Array:
    """Return the value of what check meters show beyond their estimates `checks` and the tolerance."""
    flows_wh = (checks[:, ROW_W] + checks[:, DEVIATION_QWH]) // QWH_PER_WH + checks[:, DUE_WH] - gaps_wh
    tolerance_wh = np.abs(flows_wh) * 2 * feeders.tolerance_ppm // PPM
    excess_wh = (gaps_wh - gaps_wh.clip(-tolerance_wh, tolerance_wh)).clip(
        -MAX_CORRECTION_WH, MAX_CORRECTION_WH
    )
    values_micros: Int64Array = (excess_wh * checks[:, PRICES] // (QWH_PER_KWH // QWH_PER_WH)).clip(0).sum(1)
    return values_micros


def _find_district_rows(estimates: Int64Array, district: DistrictMeters) -> Mask:
    """A migrated or merged estimate does not show in which interval its corrections belong."""
    is_member = np.isin(estimates[:, METER], district.others + district.grid_sites)
    return np.asarray(is_member & (estimates[:, END_MS] - estimates[:, START_MS] == INTERVAL_MS))


def _revise_district_gaps(
    estimates: Int64Array,
    old_due_wh: Int64Array,
    is_revised: Mask,
    district: DistrictMeters,
    tolerance_ppm: int,
) -> Int64Array:
    """Add in place the other meters' new corrections to the gaps. Return the changes of the premiums."""
    is_included, old_micros = (
        _find_district_rows(estimates, district),
        _value_district_gaps(estimates, tolerance_ppm),
    )
    billed_wh = (estimates[:, ROW_W] + estimates[:, DEVIATION_QWH]) // QWH_PER_WH
    old_wh, new_wh = (
        (billed_wh + due_wh)[:, ELECTRICITY] * is_included for due_wh in (old_due_wh, estimates[:, DUE_WH])
    )
    throughputs_wh = (np.abs(new_wh) - np.abs(old_wh)) * np.isin(estimates[:, METER], district.others)
    starts_ms, indexes = np.unique(estimates[:, START_MS], return_inverse=True)
    for column, changes_wh in ((DISTRICT_GAP_WH, old_wh - new_wh), (THROUGHPUT_WH, throughputs_wh)):
        others_wh = sum_rows(changes_wh, indexes, len(starts_ms))[indexes] - changes_wh
        estimates[:, column] += others_wh * (is_revised & is_included)
    changes_micros = _value_district_gaps(estimates, tolerance_ppm) - old_micros
    return np.asarray(np.maximum(changes_micros, -estimates[:, SILENT_PREMIUM]))


def _value_district_gaps(estimates: Int64Array, tolerance_ppm: int) -> Int64Array:
    gaps_wh, limits_wh = estimates[:, DISTRICT_GAP_WH], estimates[:, CONNECTION_WH]
    tolerance_wh = estimates[:, THROUGHPUT_WH].clip(0) * 2 * tolerance_ppm // PPM
    excess_wh = (gaps_wh - gaps_wh.clip(-tolerance_wh, tolerance_wh)).clip(-limits_wh, limits_wh)
    return np.asarray(excess_wh * estimates[:, PRICES][:, ELECTRICITY] // (QWH_PER_KWH // QWH_PER_WH)).clip(0)


def _follow_sites(estimates: Int64Array, old_due_wh: Int64Array, feeders: Feeders) -> None:
    """Add in place the sites' new corrections to their check meters' estimates of the same intervals."""
    is_changed = (estimates[:, METER] < len(feeders.check_meters)) & (estimates[:, DUE_WH] != old_due_wh).any(
        1
    )
    sites = estimates[is_changed]
    billed_wh = (sites[:, ROW_W] + sites[:, DEVIATION_QWH]) // QWH_PER_WH
    changes_wh = feeders.add_losses(billed_wh + sites[:, DUE_WH])
    changes_wh -= feeders.add_losses(billed_wh + old_due_wh[is_changed])
    rows, is_found = (values[is_changed] for values in _find_check_rows(estimates, feeders))
    is_estimated = is_found & (estimates[rows, UNCOVERED_MS] > 0)
    for columns in (ESTIMATED_WH, DUE_WH):
        np.add.at(estimates[:, columns], rows[is_estimated], changes_wh[is_estimated])


def _limit_corrections(estimates: Int64Array) -> Int64Array:
    """Return the due energy that each meter's MAX_CORRECTION_WH allows, oldest first."""
    magnitudes_wh = np.abs(estimates[:, DUE_WH]).clip(max=MAX_CORRECTION_WH)
    earlier_wh = magnitudes_wh.cumsum(0) - magnitudes_wh
    earlier_wh = earlier_wh - earlier_wh[np.searchsorted(estimates[:, METER], estimates[:, METER])]
    limits_wh = (MAX_CORRECTION_WH - earlier_wh).clip(0)
    energy_wh: Int64Array = estimates[:, DUE_WH].clip(-limits_wh, limits_wh)
    return energy_wh


def _merge_oldest(estimates: Int64Array) -> Int64Array:
    """Merge pairs of one meter's awaited estimates in the older half, and drop the skipped ones there."""
    is_old = estimates[:, END_MS] <= np.sort(estimates[:, END_MS])[len(estimates) // 2]
    is_kept = ~is_old | find_awaited_rows(estimates) | estimates[:, DUE_WH].any(1)
    estimates, is_mergeable = estimates[is_kept], (is_old & find_awaited_rows(estimates))[is_kept]
    rows = np.arange(1, len(estimates), 2)
    is_adjacent = (estimates[rows, METER] == estimates[rows - 1, METER]) & (
        estimates[rows, START_MS] == estimates[rows - 1, END_MS]
    )
    rows = rows[is_adjacent & is_mergeable[rows] & is_mergeable[rows - 1]]
    earlier, later = estimates[rows - 1], estimates[rows]
    merged = earlier + later
    merged[:, RENT.start :] = 0
    merged[:, :END_MS], merged[:, END_MS] = earlier[:, :END_MS], later[:, END_MS]
    for columns in (slice(ADDER, DISTRICT_PRICE + 1), PRICES, PREMIUMS):
        changes = later[:, columns] - earlier[:, columns]
        merged[:, columns] = earlier[:, columns] + scale_rows(
            changes, later[:, UNCOVERED_MS], merged[:, UNCOVERED_MS]
        )
    estimates[rows - 1] = merged
    return np.asarray(np.delete(estimates, rows, 0))


def find_newest_rows(estimates: Int64Array, interval: int) -> Mask:
    """Return the estimates of `interval`, the last settled one."""
    is_newest: Mask = estimates[:, START_MS] == interval * INTERVAL_MS
    return is_newest
