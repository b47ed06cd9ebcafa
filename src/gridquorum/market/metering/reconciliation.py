"""Compares a feeder's check meter with the sum of its sites in one market, and locates a false meter.

The residual is the check meter's energy less the sites' and the expected losses. Three tests detect:

- Band: honest meters cannot differ by more than their tolerances. The excess over that is accumulated.
- Step: the residual leaves its prediction abruptly, and stays away. See gain_steps.py.
- Regression: a smaller residual that follows one meter's energy over many intervals.

Three tests locate. They name a site only without a rival, and otherwise find suspects. See locations.py.

- Step: it has the shape of one site's load, whose shortfall against its schedule changed with it. The
  check meter must be ruled out, at once or later by the regression.
- Shortfall: a residual that came without a step has a site's shape and not the check meter's, and equals
  its shortfall.
- Regression: the residual has the shape of one site's load. It also finds a site that bids as it meters.
"""

from math import isqrt
from typing import Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.arithmetic import PPM, clip_magnitude, pack_array, unpack_array
from gridquorum.market.metering import gain_steps, locations, regression
from gridquorum.market.metering.gain_steps import DistrictBalance, Step
from gridquorum.market.metering.locations import MIN_LOCATING_SAMPLE_COUNT, Location
from gridquorum.market.metering.regression import Regression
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
# The regression restarts at the first finding, so it has fewer samples than the shortfalls.
MIN_SHAPE_SAMPLE_COUNT: Final = 4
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
    packed_baseline: bytes = b""
    step: Step | None = None
    # After a confirmed step only the regression locates, since later shortfalls would match by chance.
    has_stepped: bool = False
    # That step's candidate. To name it, the regression has only the check meter to rule out.
    candidate: int | None = None


class Finding(NamedTuple):
    location: Location
    first_height: int
    numbers: tuple[tuple[str, int], ...]


def compute_expected_loss_wh(throughput_wh: int, parameters: MeteringParameters) -> int:
    return throughput_wh * parameters.feeder_loss_ppm // PPM


def has_unconfirmed_gap(monitor: Monitor) -> bool:
    return bool(monitor.excess_ppm or monitor.step)


def is_undecided(monitor: Monitor) -> bool:
    """Whether recent unexplained energy may still be corrected by late readings, or lead to a finding."""
    return bool(monitor.packed_pending) or has_unconfirmed_gap(monitor)


def describe_balance(
    monitor: Monitor, sample: Int64Array, is_complete: bool, has_gap: bool
) -> DistrictBalance | None:
    """For the district's monitor. Return None unless all of its meters measured exactly this interval."""
    if monitor.regression is None or monitor.packed_pending or has_gap or not is_complete:
        return None
    return DistrictBalance(monitor.regression, sample[NET].tolist(), _compute_gap_wh(sample))


def reconcile(
    monitor: Monitor,
    sample: Int64Array,
    is_complete: bool,
    has_gap: bool,
    height: int,
    parameters: MeteringParameters,
    district: DistrictBalance | None = None,
) -> tuple[Monitor, Finding | None]:
    """Add one interval. Intervals that lack a reading at their end are judged together with the next."""
    if monitor.packed_pending:
        sample = sample + unpack_array(monitor.packed_pending, sample.shape[1])
        # The district's balance covers only the last of these intervals.
        district = None
    has_gap |= monitor.has_pending_gap
    if not is_complete:
        return replace(monitor, packed_pending=pack_array(sample), has_pending_gap=has_gap), None
    monitor = replace(
        monitor, packed_pending=b"", has_pending_gap=False, first_height=monitor.first_height or height
    )
    if monitor.is_ruled or not sample[GROSS].any():
        return replace(monitor, excess_ppm=0, is_ruled=False), None

    gross_wh = int(sample[GROSS, :-1].sum())
    loss_wh = compute_expected_loss_wh(gross_wh, parameters)
    residual_wh = _compute_gap_wh(sample) - loss_wh
    # The check meter's own throughput is left out, or it could widen the band by reading high.
    throughput_wh = gross_wh + THROUGHPUT_FLOOR_WH * sample.shape[1]
    residual_ppm = _convert_to_ppm(residual_wh, throughput_wh)
    band_ppm = (
        2 * parameters.meter_tolerance_ppm * (PPM + parameters.feeder_loss_ppm) // PPM + LOSS_UNCERTAINTY_PPM
    )
    alarm_ppm = max(BAND_ALARM_NOISE_MULTIPLE * parameters.meter_noise_ppm, LOSS_UNCERTAINTY_PPM)
    excess_ppm = min(max(monitor.excess_ppm + abs(residual_ppm) - band_ppm, 0), alarm_ppm)
    first_height, score, step_score = monitor.first_height, 0, 0
    step_location, shortfall_location, regression_position = Location(), Location(), None
    # An estimate can leave too much energy unexplained, but says nothing about any meter's gain.
    if not has_gap:
        is_outside_band = abs(residual_ppm) > band_ppm
        monitor, step = _test_step(monitor, sample, residual_wh, throughput_wh, parameters, district)
        if step:
            step_score = step.score if step.is_confirmed else 0
            step_location = gain_steps.locate_step(step, sample[GROSS].tolist(), is_outside_band)
            monitor = replace(monitor, candidate=step_location.candidate)
        monitor, score, regression_position = _test_shapes(monitor, sample, residual_wh, height, parameters)
        misfits = _compute_misfits(sample, residual_ppm, throughput_wh)
        monitor = _record_misfits(monitor, misfits, is_outside_band, excess_ppm)
        if is_outside_band:
            shortfall_location = _locate_shortfall(monitor, sample[GROSS].tolist(), residual_wh)
    monitor = replace(monitor, excess_ppm=excess_ppm)
    if monitor.alarm_sample_count:
        monitor = replace(monitor, alarm_sample_count=monitor.alarm_sample_count + 1)
    if monitor.excess_ppm < alarm_ppm and score < ALARM_SCORE and not step_score:
        return monitor, None
    if not monitor.alarm_sample_count:
        # Samples from before the meter changed would point to any site whose load changed at that time.
        monitor, regression_position = replace(monitor, alarm_sample_count=1, regression=None), None
    numbers = (
        ("residual_wh", residual_wh),
        ("residual_ppm", residual_ppm),
        ("band_ppm", band_ppm),
        ("standard_deviations", isqrt(max(score, step_score))),
        ("intervals_outside_band", monitor.outside_sample_count),
    )
    positions = (step_location.named, shortfall_location.named, regression_position)
    named = next((position for position in positions if position is not None), None)
    suspects = step_location.suspects | shortfall_location.suspects
    return monitor, Finding(Location(named, suspects), first_height, numbers)


def _compute_gap_wh(sample: Int64Array) -> int:
    return int(sample[NET, -1] - sample[NET, :-1].sum())


def _convert_to_ppm(energy_wh: int, throughput_wh: int) -> int:
    return clip_magnitude(energy_wh * PPM // throughput_wh, MAX_SHORTFALL_PPM)


def _compute_shortfalls_wh(sample: Int64Array) -> Int64Array:
    """Without a schedule there is no shortfall."""
    shortfalls_wh: Int64Array = (sample[SCHEDULED, :-1] - sample[NET, :-1]) * sample[SCHEDULED].any()
    return shortfalls_wh


def _test_step(
    monitor: Monitor,
    sample: Int64Array,
    residual_wh: int,
    throughput_wh: int,
    parameters: MeteringParameters,
    district: DistrictBalance | None,
) -> tuple[Monitor, Step | None]:
    baseline, step, shortfalls_wh = monitor.packed_baseline, monitor.step, _compute_shortfalls_wh(sample)
    # A meter that was false before makes a step whenever its load changes.
    if step is None and (monitor.has_stepped or monitor.excess_ppm):
        return monitor, None
    if baseline and (prior := step.regression if step else monitor.regression):
        mean_wh, deviation_wh = regression.predict_residual_wh(prior, sample[NET].tolist(), parameters)
        if step or gain_steps.is_step(residual_wh - mean_wh, deviation_wh, throughput_wh):
            step = gain_steps.extend_step(
                step or Step(prior), baseline, residual_wh - mean_wh, deviation_wh, sample[NET], shortfalls_wh
            )
            if district is not None:
                step = gain_steps.compare_district(step, residual_wh - mean_wh, district, parameters)
            has_stepped = monitor.has_stepped or step.is_confirmed
            return replace(monitor, step=step if step.is_open else None, has_stepped=has_stepped), step
    baseline = gain_steps.extend_baseline(baseline, sample[NET], shortfalls_wh)
    return replace(monitor, packed_baseline=baseline), None


def _compute_misfits(sample: Int64Array, residual_ppm: int, throughput_wh: int) -> Int64Array:
    shortfalls_wh = _compute_shortfalls_wh(sample).tolist()
    shortfalls_ppm = [_convert_to_ppm(energy_wh, throughput_wh) for energy_wh in shortfalls_wh]
    return (residual_ppm - np.array([*shortfalls_ppm, 0], np.int64)) ** 2


def _record_misfits(monitor: Monitor, misfits: Int64Array, is_outside_band: bool, excess_ppm: int) -> Monitor:
    if not is_outside_band:
        inside = _update_mean(monitor.packed_inside_misfits, misfits, INSIDE_SMOOTHING_SAMPLE_COUNT)
        count = monitor.outside_sample_count if excess_ppm else 0
        return replace(monitor, packed_inside_misfits=pack_array(inside), outside_sample_count=count)
    count = monitor.outside_sample_count + 1
    outside = _update_mean(monitor.packed_outside_misfits, misfits, min(count, HORIZON))
    return replace(monitor, packed_outside_misfits=pack_array(outside), outside_sample_count=count)


def _locate_shortfall(monitor: Monitor, gross_wh: list[int], residual_wh: int) -> Location:
    if monitor.has_stepped or monitor.alarm_sample_count > MAX_SHORTFALL_ALARM_SAMPLE_COUNT:
        return Location()
    misfits = unpack_array(monitor.packed_outside_misfits)
    # A shortfall that was there before the residual, such as an outage, did not cause it.
    if monitor.packed_inside_misfits:
        misfits = misfits + unpack_array(monitor.packed_inside_misfits)
    suspects, site = locations.select_explaining(range(len(misfits)), misfits.tolist()), None
    shapes = monitor.regression
    if (
        monitor.outside_sample_count >= MIN_LOCATING_SAMPLE_COUNT
        and shapes is not None
        and shapes.sample_count >= MIN_SHAPE_SAMPLE_COUNT
    ):
        scores = regression.compute_scores(shapes)
        excesses = (max(scores) - np.array(scores)).tolist()
        if excesses[-1] >= locations.CLOSE_SHAPE_MARGIN:
            site = locations.find_sole_explanation(suspects, misfits.tolist(), excesses, gross_wh)
    if site is not None and 0 < locations.MAX_GAP_PER_METERED * gross_wh[site] < abs(residual_wh):
        site = None
    return Location(site, frozenset(suspects))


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
        # The next sample needs a prediction.
        restarted = regression.add_sample(
            regression.create_regression(meter_count), sample[NET].tolist(), residual_wh, parameters
        )
        return replace(monitor, regression=restarted if does_fit else None, first_height=height), score, None
    # A large gain error also scales its meter's noise, which the model omits. That favours one meter over
    # another by up to about twice the residual's share in each sample.
    bias = 4 * posterior.sample_count * abs(residual_wh) // (int(sample[GROSS].max()) + 1)
    margin = score - second_score
    if monitor.candidate is not None and score - scores[monitor.candidate] < locations.CLOSE_SHAPE_MARGIN:
        position, margin = monitor.candidate, scores[monitor.candidate] - scores[-1]
    is_located = (
        posterior.sample_count >= MIN_LOCATING_SAMPLE_COUNT
        and position < meter_count - 1
        and margin >= LOCATING_SCORE_MARGIN + bias
    )
    return replace(monitor, regression=posterior), score, position if is_located else None
