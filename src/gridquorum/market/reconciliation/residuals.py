"""What each balance leaves unexplained in a day. Its meters are added in chunks, from the sites upwards.

The sums are of integers, so they do not depend on the chunks. Arrays are by node, market and interval.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.lib.stride_tricks import sliding_window_view

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.installations import NO_INDEX
from gridquorum.market.metering.network import MeterNetwork, add_by_node, spread_nodes
from gridquorum.market.metering.series import Series, SeriesChunk, gather_series
from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT
from gridquorum.market.reconciliation.gaps import LOSS_UNCERTAINTY_PPM
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.final_bills import Quality
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# With fewer segments, a median would follow a glitch.
MIN_BASELINE_SEGMENT_COUNT: Final = 3


class DownstreamSums(Record, frozen=True):
    # With the expected losses.
    net_wh: Int64Array
    gross_wh: Int64Array
    # The error of the measured meters from their resolution, their sample age and readings beside a boundary.
    rounding_wh: Int64Array
    # Of the other meters, by ABOVE and BELOW first.
    slack_wh: Int64Array
    has_open_meter: Mask
    has_estimate: Mask


class Residuals(Record, frozen=True):
    # The upstream flow less the downstream one, and less the baseline that the meters' gain errors cause.
    excess_wh: Int64Array
    # A smaller excess may be the error of honest meters.
    threshold_wh: Int64Array
    # As in DownstreamSums, but the last two include the upstream meter.
    slack_wh: Int64Array
    has_open_meter: Mask
    has_estimate: Mask


class Segments(NamedTuple):
    """A *segment* lies between two boundaries that all meters of its balance have measured."""

    # By interval: the index at which its segment starts.
    starts: Int64Array
    # Whether the interval ends a segment whose energy all those meters have measured.
    is_end: Mask

    def sum_values(self, values: Int64Array) -> Int64Array:
        """Return by interval the sum from its segment's start."""
        sums = values.cumsum(-1)
        return np.asarray(sums - np.take_along_axis(sums - values, self.starts, -1))


def create_sums(node_count: int, interval_count: int) -> DownstreamSums:
    zeros = np.zeros((node_count, MARKET_COUNT, interval_count), np.int64)
    return DownstreamSums(zeros, zeros, zeros, np.stack((zeros, zeros)), zeros > 0, zeros > 0)


def get_band_ppm(parameters: MeteringParameters) -> int:
    """Return the largest residual of honest meters, per throughput."""
    return 2 * parameters.meter_tolerance_ppm + LOSS_UNCERTAINTY_PPM


def get_priors_wh(
    network: MeterNetwork, sums: DownstreamSums, meters: Int64Array, rows_wh: Int64Array
) -> Int64Array:
    """An upstream meter is expected to show its downstream meters' flow, and any other its site's row."""
    nodes, signs = network.upstream_nodes[meters], network.get_upstream_signs(meters)[:, None, None]
    return np.where(nodes[..., None] == NO_INDEX, rows_wh, signs * spread_nodes(sums.net_wh, nodes))


def narrow_slack(network: MeterNetwork, sums: DownstreamSums, meters: Int64Array, series: Series) -> Series:
    """A feeder's downstream meters bound a silent check meter more tightly than its sites' limits."""
    if meters[0] < network.site_count:
        return series
    nodes = meters - network.site_count + 1
    errors_wh = (sums.net_wh[nodes] - series.net_wh) * series.is_unmeasured
    bounds_wh = sums.slack_wh[:, nodes] + sums.rounding_wh[nodes]
    bounds_wh += sums.gross_wh[nodes] * get_band_ppm(network.parameters) // PPM
    # A glitch that its gateway has seen may begin or end while it has no valid readings.
    offsets_wh = np.pad(np.abs(series.offset_wh), ((0, 0), (0, 0), (MAX_GLITCH_INTERVAL_COUNT, 0)))
    bounds_wh += sliding_window_view(offsets_wh, MAX_GLITCH_INTERVAL_COUNT + 1, 2).max(3)
    # What a gap in its readings has beyond the downstream flow may lie in any one of its intervals.
    bounds_wh += np.abs(errors_wh) + np.abs(sum_gaps(errors_wh, series.is_open))
    above_wh, below_wh = np.minimum(series.slack_wh, bounds_wh)
    return series._replace(slack_above_wh=above_wh, slack_below_wh=below_wh)


def add_downstream_meters(
    network: MeterNetwork,
    sums: DownstreamSums,
    meters: Int64Array,
    series: Series,
    rounding_wh: Int64Array,
    losses_ppm: Int64Array,
) -> DownstreamSums:
    """`rounding_wh` is by item of `meters` and market, and `losses_ppm` by interval."""
    nodes = network.downstream_nodes[meters]

    def add_values(old: Int64Array | Mask, values: Int64Array | Mask) -> Int64Array:
        totals = old.astype(np.int64)
        add_by_node(totals, nodes, values.astype(np.int64, copy=False))
        return totals

    losses_wh = series.gross_wh * losses_ppm // PPM * network.has_losses[meters, :, None]
    slack_wh = series.slack_wh * series.is_unmeasured
    return DownstreamSums(
        add_values(sums.net_wh, series.net_wh + losses_wh),
        add_values(sums.gross_wh, series.gross_wh),
        add_values(sums.rounding_wh, compute_errors_wh(series, rounding_wh[..., None])),
        np.stack(list(map(add_values, sums.slack_wh, slack_wh))) if slack_wh.any() else sums.slack_wh,
        add_values(sums.has_open_meter, series.is_open) > 0,
        add_values(sums.has_estimate, series.quality == Quality.ESTIMATED) > 0,
    )


def compute_errors_wh(series: Series, rounding_wh: Int64Array) -> Int64Array:
    """Return the errors that the next interval offsets, so that they do not add up."""
    slack_wh = np.maximum(series.slack_above_wh, series.slack_below_wh) * ~series.is_unmeasured
    return np.asarray(slack_wh + rounding_wh * (series.quality != Quality.ABSENT))


def compute_residuals(
    network: MeterNetwork,
    sums: DownstreamSums,
    chunks: tuple[SeriesChunk, ...],
    rounding_wh: Int64Array,
    nodes: range,
) -> tuple[Residuals, Int64Array]:
    """Return the rows of `nodes`, and how far all meters' slack can raise and lower their excess."""
    rows, parameters = slice(nodes.start, nodes.stop), network.parameters
    local_nodes = network.upstream_nodes - nodes.start
    local_nodes[(local_nodes < 0) | (local_nodes >= len(nodes))] = NO_INDEX
    meters = np.flatnonzero((local_nodes != NO_INDEX).any(1))
    series = gather_series(chunks, meters, range(sums.net_wh.shape[2]))

    def sum_upstream(values: Int64Array | Mask) -> Int64Array:
        totals = np.zeros_like(sums.net_wh[rows])
        add_by_node(totals, local_nodes[meters], values.astype(np.int64))
        return totals

    signs, gross_wh = network.get_upstream_signs(meters)[:, None, None], sums.gross_wh[rows]
    is_upstream_estimated = sum_upstream(series.quality == Quality.ESTIMATED) > 0
    has_open_meter = sums.has_open_meter[rows] | (sum_upstream(series.is_open) > 0)
    has_estimate = sums.has_estimate[rows] | is_upstream_estimated
    residual_wh = (sum_upstream(signs * series.net_wh) - sums.net_wh[rows]) * network.has_balance[
        rows, :, None
    ]
    baseline_ppm, has_baseline = _compute_baselines(
        parameters, residual_wh, gross_wh, find_segments(has_open_meter, has_estimate)
    )
    threshold_ppm = np.where(has_baseline, parameters.meter_tolerance_ppm, get_band_ppm(parameters))
    errors_wh = sums.rounding_wh[rows] + sum_upstream(compute_errors_wh(series, rounding_wh[meters, :, None]))
    upstream_slack_wh = np.where(signs > 0, series.slack_wh, series.slack_wh[::-1]) * series.is_unmeasured
    return Residuals(
        residual_wh - gross_wh * baseline_ppm // PPM * ~is_upstream_estimated,
        gross_wh * threshold_ppm // PPM + errors_wh,
        sums.slack_wh[:, rows],
        has_open_meter,
        has_estimate,
    ), sums.slack_wh[::-1, rows] + np.stack(list(map(sum_upstream, upstream_slack_wh)))


def join_residuals(earlier: Residuals | None, later: Residuals) -> Residuals:
    if earlier is None:
        return later
    pairs = ((getattr(earlier, name), getattr(later, name)) for name in Residuals.__struct_fields__)
    return Residuals(*(np.concatenate(pair, -3) for pair in pairs))


def find_segments(is_open: Mask, is_estimated: Mask) -> Segments:
    starts = np.maximum.accumulate(np.arange(is_open.shape[-1]) * find_gap_starts(is_open), -1)
    segments = Segments(starts, ~is_open)
    return segments._replace(is_end=~is_open & (segments.sum_values(is_estimated.astype(np.int64)) == 0))


def sum_gaps(values: Int64Array, is_open: Mask) -> Int64Array:
    """Return by interval the sum of `values` over the run of intervals that open boundaries join it to."""
    is_start = find_gap_starts(is_open).ravel()
    return np.asarray(
        np.add.reduceat(values.ravel(), np.flatnonzero(is_start))[is_start.cumsum() - 1]
    ).reshape(values.shape)


def find_gap_starts(is_open: Mask) -> Mask:
    is_start = np.ones(is_open.shape, np.bool_)
    is_start[..., 1:] = ~is_open[..., :-1]
    return is_start


def _compute_baselines(
    parameters: MeteringParameters, residual_wh: Int64Array, gross_wh: Int64Array, segments: Segments
) -> tuple[Int64Array, Mask]:
    """Return the median residual per throughput of each balance's segments, and whether it has enough."""
    band_ppm, totals_wh = get_band_ppm(parameters), segments.sum_values(gross_wh)
    ratios_ppm = segments.sum_values(residual_wh).clip(-totals_wh, totals_wh) * PPM // totals_wh.clip(1)
    is_used = segments.is_end & (totals_wh > 0)
    counts = is_used.sum(-1, keepdims=True)
    ratios_ppm = np.sort(np.where(is_used, ratios_ppm.clip(-band_ppm, band_ppm), band_ppm))
    has_baseline = counts >= MIN_BASELINE_SEGMENT_COUNT
    return np.take_along_axis(ratios_ppm, (counts - 1).clip(0) // 2, -1) * has_baseline, has_baseline
