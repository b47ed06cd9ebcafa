"""Compares a feeder's check meter with the sum of its sites in one market, and locates a false meter.

The residual is the check meter's energy less the sites' and the expected losses. Two tests detect:

- Band: honest meters cannot differ by more than their tolerances. The excess over that is accumulated.
- Regression: a smaller residual that follows one meter's energy over many intervals.

Two tests locate. Either must also rule out every other site and the check meter:

- Shortfall: the residual equals what one site's meter shows less than its schedule. It works within hours.
- Regression: the residual has the shape of one site's load. It also finds a site that bids as it meters.
"""

from math import isqrt
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market import regression
from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_array, unpack_array
from gridquorum.market.regression import Regression
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import HORIZON, Int64Array

# Rows of a sample. Its columns are the feeder's sites and then its check meter.
NET, GROSS, SCHEDULED = range(3)

LOSS_UNCERTAINTY_PPM: Final = 5_000
# The accumulated excess that raises the alarm, in standard deviations of one meter's noise.
BAND_ALARM_NOISE_MULTIPLE: Final = 10
# Added to the throughput per meter, so that rounding to Wh on an idle feeder stays inside the band.
THROUGHPUT_FLOOR_WH: Final = 200
# Scores are squared standard deviations.
ALARM_SCORE: Final = 36
LOCATING_SCORE_MARGIN: Final = 25
MAX_REGRESSION_SAMPLE_COUNT: Final = 14 * HORIZON
MIN_LOCATING_SAMPLE_COUNT: Final = 6
# A site's shortfall must leave this many times less squared residual than any other explanation.
SHORTFALL_MARGIN: Final = 3
INSIDE_SMOOTHING_SAMPLE_COUNT: Final = 4
# Given days, some honest site's deviation matches any lasting residual by chance.
MAX_SHORTFALL_ALARM_SAMPLE_COUNT: Final = 32
MAX_SHORTFALL_PPM: Final = 4 * PPM


class Monitor(Record, frozen=True):
    # The sum of the samples since all meters last had a reading at an interval's end; empty if none.
    packed_pending: bytes = b""
    has_pending_gap: bool = False
    # Whether a ruling has judged the pending samples.
    is_ruled: bool = False
    excess_ppm: int = 0
    regression: Regression | None = None
    # The height at which the evidence in `regression` and `excess_ppm` begins.
    first_height: int = 0
    # Running means over the samples inside and outside the band: the squared residual that each site's
    # shortfall leaves, and then the whole squared residual.
    packed_inside_misfits: bytes = b""
    packed_outside_misfits: bytes = b""
    outside_sample_count: int = 0
    # The number of samples from the first finding on.
    alarm_sample_count: int = 0


class Finding(NamedTuple):
    # The position among the feeder's sites; None if the site is unknown.
    position: int | None
    first_height: int
    numbers: tuple[tuple[str, int], ...]


def compute_expected_loss_wh(throughput_wh: int, parameters: MeteringParameters) -> int:
    return throughput_wh * parameters.feeder_loss_ppm // PPM


def is_undecided(monitor: Monitor) -> bool:
    """Whether recent unexplained energy may still be corrected by late readings, or lead to a finding."""
    return bool(monitor.packed_pending or monitor.excess_ppm)


def reconcile(
    monitor: Monitor,
    sample: Int64Array,
    is_complete: bool,
    has_gap: bool,
    height: int,
    parameters: MeteringParameters,
) -> tuple[Monitor, Finding | None]:
    """Add one interval. Intervals that lack a reading at their end are judged together with the next."""
    if monitor.packed_pending:
        sample = sample + unpack_array(monitor.packed_pending, sample.shape[1])
    has_gap |= monitor.has_pending_gap
    if not is_complete:
        return replace(monitor, packed_pending=pack_array(sample), has_pending_gap=has_gap), None
    monitor = replace(
        monitor, packed_pending=b"", has_pending_gap=False, first_height=monitor.first_height or height
    )
    if monitor.is_ruled or not sample[GROSS].any():
        return replace(monitor, excess_ppm=0, is_ruled=False), None

    gross_wh = int(sample[GROSS, :-1].sum())
    residual_wh = int(sample[NET, -1] - sample[NET, :-1].sum()) - compute_expected_loss_wh(
        gross_wh, parameters
    )
    # The check meter's own throughput is left out, or it could widen the band by reading high.
    throughput_wh = gross_wh + THROUGHPUT_FLOOR_WH * sample.shape[1]
    residual_ppm = clip_magnitude(residual_wh * PPM // throughput_wh, MAX_SHORTFALL_PPM)
    band_ppm = (
        2 * parameters.meter_tolerance_ppm * (PPM + parameters.feeder_loss_ppm) // PPM + LOSS_UNCERTAINTY_PPM
    )
    alarm_ppm = max(BAND_ALARM_NOISE_MULTIPLE * parameters.meter_noise_ppm, LOSS_UNCERTAINTY_PPM)
    monitor = replace(
        monitor, excess_ppm=min(max(monitor.excess_ppm + abs(residual_ppm) - band_ppm, 0), alarm_ppm)
    )
    first_height, position, score, regression_position = monitor.first_height, None, 0, None
    # An estimate can leave too much energy unexplained, but says nothing about any meter's gain.
    if not has_gap:
        is_outside_band = abs(residual_ppm) > band_ppm
        monitor, position = _test_shortfalls(monitor, sample, residual_ppm, throughput_wh, is_outside_band)
        monitor, score, regression_position = _test_shapes(monitor, sample, residual_wh, height, parameters)
    if monitor.alarm_sample_count:
        monitor = replace(monitor, alarm_sample_count=monitor.alarm_sample_count + 1)
    if monitor.excess_ppm < alarm_ppm and score < ALARM_SCORE:
        return monitor, None
    if not monitor.alarm_sample_count:
        # Samples from before the meter changed would point to any site whose load changed at that time.
        monitor, regression_position = replace(monitor, alarm_sample_count=1, regression=None), None
    numbers = (
        ("residual_wh", residual_wh),
        ("residual_ppm", residual_ppm),
        ("band_ppm", band_ppm),
        ("standard_deviations", isqrt(score)),
        ("intervals_outside_band", monitor.outside_sample_count),
    )
    return monitor, Finding(regression_position if position is None else position, first_height, numbers)


def _test_shortfalls(
    monitor: Monitor, sample: Int64Array, residual_ppm: int, throughput_wh: int, is_outside_band: bool
) -> tuple[Monitor, int | None]:
    shortfalls_wh = (sample[SCHEDULED, :-1] - sample[NET, :-1]).tolist()
    shortfalls_ppm = [
        clip_magnitude(energy_wh * PPM // throughput_wh, MAX_SHORTFALL_PPM) for energy_wh in shortfalls_wh
    ]
    misfits = (residual_ppm - np.array([*shortfalls_ppm, 0], np.int64)) ** 2
    if not is_outside_band:
        inside = _update_mean(monitor.packed_inside_misfits, misfits, INSIDE_SMOOTHING_SAMPLE_COUNT)
        count = monitor.outside_sample_count if monitor.excess_ppm else 0
        return replace(monitor, packed_inside_misfits=pack_array(inside), outside_sample_count=count), None
    count = monitor.outside_sample_count + 1
    misfits = _update_mean(monitor.packed_outside_misfits, misfits, min(count, HORIZON))
    monitor = replace(monitor, packed_outside_misfits=pack_array(misfits), outside_sample_count=count)
    # A shortfall that was there before the residual, such as an outage, did not cause it.
    if monitor.packed_inside_misfits:
        misfits = misfits + unpack_array(monitor.packed_inside_misfits)
    best, *others = np.argsort(misfits, kind="stable").tolist()
    is_located = (
        count >= MIN_LOCATING_SAMPLE_COUNT
        and monitor.alarm_sample_count <= MAX_SHORTFALL_ALARM_SAMPLE_COUNT
        and best < len(shortfalls_wh)
        and SHORTFALL_MARGIN * misfits[best] < misfits[others[0]]
    )
    return monitor, best if is_located else None


def _update_mean(packed_mean: bytes, values: Int64Array, sample_count: int) -> Int64Array:
    mean = unpack_array(packed_mean) if packed_mean else values
    return mean + (values - mean) // sample_count


def _test_shapes(
    monitor: Monitor, sample: Int64Array, residual_wh: int, height: int, parameters: MeteringParameters
) -> tuple[Monitor, int, int | None]:
    """Return the highest score, and its site's position if no other meter explains the samples as well."""
    meter_count = sample.shape[1]
    if not 2 <= meter_count <= regression.MAX_METER_COUNT:
        return monitor, 0, None
    prior = monitor.regression or regression.create_regression(meter_count)
    posterior = regression.add_sample(prior, sample[NET].tolist(), residual_wh, parameters)
    scores = regression.compute_scores(posterior)
    second_score, score = sorted(scores)[-2:]
    position = scores.index(score)
    # One constant error does not fit if a meter has changed, or if several are false. Then start again.
    does_fit = regression.get_chi_squared(posterior) - score <= 3 * posterior.sample_count // 2 + ALARM_SCORE
    if not does_fit or posterior.sample_count >= MAX_REGRESSION_SAMPLE_COUNT:
        return replace(monitor, regression=None, first_height=height), score, None
    # A large gain error also scales its meter's noise, which the model omits. That favours one meter over
    # another by up to about twice the residual's share in each sample.
    bias = 4 * posterior.sample_count * abs(residual_wh) // (int(sample[GROSS].max()) + 1)
    is_located = (
        posterior.sample_count >= MIN_LOCATING_SAMPLE_COUNT
        and position < meter_count - 1
        and score - second_score >= LOCATING_SCORE_MARGIN + bias
    )
    return replace(monitor, regression=posterior), score, position if is_located else None
