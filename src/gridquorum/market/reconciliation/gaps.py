"""Detects energy that a balance of meters leaves unexplained. All balances are tested at once, as columns.

A *balance* is a set of meters whose energies, with their signs and the expected losses, sum to zero. What
they leave is the *residual*. It is compared with two references, each of which honest meters match within a
bound:

- Band: zero. The bound is the sum of the meters' tolerances.
- Step: the recent residual, scaled by the throughput. Gain errors are constant, so only a change in the mix
  of loads can move it, and the bound is several times smaller.

The excess over a bound is accumulated (a CUSUM), and raises an alarm at ALARM_NOISE_MULTIPLE. A meter whose
energy is estimated has *slack*: how much higher or lower its true energy could be. Each test has two modes:

- Immediate: the slack widens this interval's bound, so the other meters are checked without a delay.
- Cumulative: the slack is withdrawn when late readings cover the time, so that these are checked as well.

Arrays end in (meter or balance, market). Before that come mode, reference and sign of the residual, if any.
"""

from math import isqrt
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec.structs import replace

from gridquorum.market.core.arithmetic import PPM
from gridquorum.market.core.arrays import Mask, sum_rows
from gridquorum.market.core.columns import BY_BALANCE_AND_MARKET, BY_METER_AND_MARKET
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.parameters import MeteringParameters
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

# Rows of a sample, and of its baseline. A site's shortfall is its scheduled less its metered energy.
NET, GROSS, SHORTFALL = range(3)
# The modes.
IMMEDIATE, CUMULATIVE = range(2)
SIGNS: Final = np.array([1, -1], np.int64).reshape(2, 1, 1)

LOSS_UNCERTAINTY_PPM: Final = 5_000
MIN_NOISE_PPM: Final = 1_500
# Added to each meter's energy, so that rounding to Wh on an idle feeder counts as noise.
ENERGY_FLOOR_WH: Final = 2_000
ALARM_NOISE_MULTIPLE: Final = 8
BASELINE_SAMPLE_COUNT: Final = 8
# By samples in the baseline: the step bound's margin in 1/16 of the noise. That is half a standard deviation,
# and 4.5 of the baseline's own, whose variance falls to 1/15 of a sample's.
NOISE_MARGINS: Final = np.array([0, *(8 + isqrt(72**2 // count) for count in range(1, 16))], np.int64)
SCALE_BITS: Final = 12
MAX_SCALE: Final = 256 << SCALE_BITS


class Balances(NamedTuple):
    """By meter: its balance, its sign in that (0 if it is in none), and its share of losses."""

    balance_count: int
    indexes: Int64Array
    signs: Int64Array
    losses_ppm: Int64Array

    def sum_meters(self, values: Int64Array) -> Int64Array:
        sums = np.zeros((*values.shape[:-2], self.balance_count, MARKET_COUNT), np.int64)
        # One-dimensional `at` is several times faster.
        for index in np.ndindex(values.shape[:-2]):
            for market in range(MARKET_COUNT):
                np.add.at(sums[index][:, market], self.indexes, values[index][:, market])
        return sums


class Sample(NamedTuple):
    """One interval, by meter and market."""

    net_wh: Int64Array
    gross_wh: Int64Array
    scheduled_wh: Int64Array
    # How far above and how far below its estimate the true energy can be.
    slack_wh: Int64Array
    # The largest error of its energy in any run of intervals, such as its registers' resolution.
    rounding_wh: Int64Array
    # Whether no later reading will measure it, and whether one may.
    is_lost: Mask
    is_awaited: Mask
    # What late readings add to earlier intervals.
    correction_wh: Int64Array
    # As in Series.
    is_last: Mask
    is_unclosed: Mask


class Monitor(Record, frozen=True):
    # By meter: running means of the samples without an excess.
    baseline_wh: Annotated[Int64Array, BY_METER_AND_MARKET]
    # By sign and meter: the slack that late readings may still withdraw.
    open_slack_wh: Annotated[Int64Array, BY_METER_AND_MARKET]
    # By meter: whether that is over for its present run of estimated intervals.
    is_lost: Annotated[Mask, BY_METER_AND_MARKET]
    # The rest is by balance.
    baseline_counts: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    baseline_residual_wh: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    baseline_slack_wh: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    # Includes the open slack.
    excess_wh: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    # The highest of the intervals that make up the excess.
    alarm_wh: Annotated[Int64Array, BY_BALANCE_AND_MARKET]
    # Whether a ruling has judged the interval in progress.
    is_ruled: Annotated[Mask, BY_BALANCE_AND_MARKET]


class Result(NamedTuple):
    """By balance, but for `changes_wh`."""

    residual_wh: Int64Array
    band_wh: Int64Array
    # The residual less its baseline, the bound on that, and by meter the sample less its baseline.
    step_wh: Int64Array
    step_bound_wh: Int64Array
    changes_wh: Int64Array
    has_baseline: Mask
    # The accumulated excess, in 1/ALARM_NOISE_MULTIPLE of the alarm's level.
    score: Int64Array
    has_excess: Mask
    # As `Monitor.excess_wh`: the part that open slack and rounding can explain.
    margin_wh: Int64Array
    alarm_wh: Int64Array


def create_monitor(meter_count: int, balance_count: int) -> Monitor:
    by_meter = np.zeros((meter_count, MARKET_COUNT), np.int64)
    by_balance = np.zeros((balance_count, MARKET_COUNT), np.int64)
    return Monitor(
        np.stack([by_meter] * 3),
        np.stack([by_meter] * 2),
        by_meter > 0,
        by_balance,
        by_balance,
        np.stack([by_balance] * 2),
        np.zeros((2, 2, 2, *by_balance.shape), np.int64),
        by_balance,
        by_balance > 0,
    )


def check_balances(
    monitor: Monitor,
    balances: Balances,
    sample: Sample,
    parameters: MeteringParameters,
    doubt_wh: Int64Array | int = 0,
) -> tuple[Monitor, Result]:
    """Add one interval. `doubt_wh` is further slack, by sign and balance."""
    rows, is_member = balances.indexes, balances.signs != 0
    sample_wh = np.stack((sample.net_wh, sample.gross_wh, sample.scheduled_wh - sample.net_wh))
    sample_wh *= is_member

    # From here on, slack is how far the meter can raise the residual, and how far lower it.
    slack_wh = np.where(balances.signs < 0, sample.slack_wh, sample.slack_wh[::-1]) * is_member
    # Open slack belongs to one installation. That of an exchange's interval may be either one's, so it is
    # both spent for the old one and kept open for the new one.
    is_lost = monitor.is_lost & ~sample.is_last | monitor.is_ruled[rows] | sample.is_lost
    is_spent, is_awaited = is_lost | monitor.is_lost | sample.is_unclosed, sample.is_awaited & is_member
    lost_wh = balances.sum_meters(monitor.open_slack_wh * is_spent + slack_wh * (is_spent | sample.is_last))
    open_slack_wh = (monitor.open_slack_wh * ~sample.is_last + slack_wh) * (is_awaited & ~is_lost)
    corrections_wh = sample.correction_wh * (is_member & ~is_spent)
    correction_wh = balances.sum_meters(balances.signs * corrections_wh)
    # A late reading that is too high moves energy from this interval into the estimated one before it. Only
    # the cumulative mode sees both, and not before this interval has its readings.
    shifts_wh = (SIGNS * balances.signs * corrections_wh).clip(0)
    open_slack_wh += shifts_wh * is_awaited
    moved_wh = np.maximum(monitor.open_slack_wh, shifts_wh)[::-1]
    moved_wh *= ~is_awaited & ~is_spent & is_member
    open_wh, immediate_wh = balances.sum_meters(open_slack_wh), balances.sum_meters(slack_wh + moved_wh)
    # The losses and the gain errors of corrected energy were not in any earlier bound.
    rates_ppm = balances.losses_ppm + parameters.meter_tolerance_ppm + LOSS_UNCERTAINTY_PPM
    lost_wh += balances.sum_meters(np.abs(corrections_wh) * rates_ppm // PPM)

    # The residual, both references and their bounds.
    losses_wh = sample_wh[GROSS] * balances.losses_ppm // PPM
    residual_wh = balances.sum_meters(balances.signs * sample_wh[NET] - losses_wh)
    floored_wh = (np.stack((sample_wh[GROSS], monitor.baseline_wh[GROSS])) + ENERGY_FLOOR_WH) * is_member
    total_wh, baseline_total_wh = balances.sum_meters(floored_wh)
    has_baseline = monitor.baseline_counts > 0
    scale = compute_scale(total_wh, baseline_total_wh) * has_baseline
    changes_wh = sample_wh - (monitor.baseline_wh * scale[rows] >> SCALE_BITS)
    noise_ppm = max(parameters.meter_noise_ppm * 9 // 8, MIN_NOISE_PPM)
    largest_wh = np.maximum(floored_wh[0], floored_wh[1] * scale[rows] >> SCALE_BITS)
    noise_wh = _compute_norms(balances, largest_wh) * noise_ppm // PPM + 1
    band_wh, mix_wh = (_bound_errors_wh(balances, values, parameters) for values in (sample_wh, changes_wh))
    step_wh = residual_wh - (monitor.baseline_residual_wh * scale >> SCALE_BITS)
    step_bound_wh = mix_wh + noise_wh * NOISE_MARGINS[monitor.baseline_counts] // 16
    # Rounding errors do not add up over time, so the mean of the baseline's samples has a part of one.
    rounding_wh = _bound_sums(balances, sample.rounding_wh * is_member)
    sample_counts = monitor.baseline_counts.clip(1, BASELINE_SAMPLE_COUNT // 2)
    step_bound_wh += (rounding_wh * scale >> SCALE_BITS) // sample_counts
    baseline_slack_wh = monitor.baseline_slack_wh[::-1] * scale >> SCALE_BITS

    # The accumulated excess. Open slack counts in the honest meters' favour at both of its limits.
    step_excess_wh = SIGNS * step_wh - step_bound_wh - baseline_slack_wh
    increments_wh = np.stack((SIGNS * residual_wh - band_wh, step_excess_wh))
    adjustments_wh = np.stack((-immediate_wh, SIGNS * correction_wh - lost_wh))[:, None] - doubt_wh
    pending_wh = np.stack((np.zeros_like(open_wh), open_wh))[:, None]
    alarm_wh = np.maximum(ALARM_NOISE_MULTIPLE * noise_wh, monitor.alarm_wh)
    sums_wh = (monitor.excess_wh + increments_wh + adjustments_wh) * ~monitor.is_ruled
    uncapped_wh = sums_wh.clip(-pending_wh[:, :, ::-1])
    margin_wh = np.broadcast_to(pending_wh + rounding_wh, sums_wh.shape)
    excess_wh = np.minimum(uncapped_wh, margin_wh + alarm_wh)
    certain_wh = (excess_wh - margin_wh).max(axis=(0, 1, 2))
    has_excess = certain_wh > 0

    # A sample with slack blurs the baseline, so it is used only if the baseline's age costs more.
    is_learned = ~has_excess & ~monitor.is_ruled & (2 * (immediate_wh + doubt_wh).max(axis=0) <= mix_wh)
    counts = (monitor.baseline_counts + is_learned).clip(max=len(NOISE_MARGINS) - 1)
    divisors = counts.clip(1, BASELINE_SAMPLE_COUNT)
    corrected_wh = changes_wh + np.stack((corrections_wh, np.abs(corrections_wh), -corrections_wh))
    return Monitor(
        _update_mean(monitor.baseline_wh, sample_wh, divisors[rows], is_learned[rows]),
        open_slack_wh,
        is_lost & is_awaited,
        counts,
        _update_mean(monitor.baseline_residual_wh, residual_wh, divisors, is_learned),
        _update_mean(monitor.baseline_slack_wh, immediate_wh + doubt_wh, divisors, is_learned),
        excess_wh,
        alarm_wh * (has_excess | open_wh.any(axis=0)),
        np.zeros_like(monitor.is_ruled),
    ), Result(
        residual_wh + correction_wh,
        band_wh,
        step_wh + correction_wh,
        step_bound_wh + immediate_wh.max(axis=0),
        corrected_wh,
        has_baseline,
        certain_wh.clip(0) * ALARM_NOISE_MULTIPLE // alarm_wh,
        has_excess,
        margin_wh,
        alarm_wh,
    )


def compute_scale(total_wh: Int64Array, baseline_total_wh: Int64Array) -> Int64Array:
    """Return the ratio of two throughputs, with SCALE_BITS fractional bits."""
    return np.asarray(((total_wh << SCALE_BITS) // baseline_total_wh.clip(1)).clip(max=MAX_SCALE))


def reset_balance(monitor: Monitor, *balances: int) -> Monitor:
    """Discard the evidence that a ruling has judged, including that of the interval in progress."""
    is_reset = np.isin(np.arange(len(monitor.is_ruled)), balances)[:, None]
    return replace(
        monitor, baseline_counts=monitor.baseline_counts * ~is_reset, is_ruled=monitor.is_ruled | is_reset
    )


def allow_gain_change(
    monitor: Monitor, balances: Int64Array, meters: Int64Array, parameters: MeteringParameters
) -> Monitor:
    """A serviced meter may have another gain error. The rest of the baseline still holds."""
    slack_wh = monitor.baseline_slack_wh.copy()
    errors_wh = monitor.baseline_wh[GROSS, meters] * 2 * parameters.meter_tolerance_ppm // PPM
    slack_wh += sum_rows(errors_wh, balances, slack_wh.shape[1])
    return replace(monitor, baseline_slack_wh=slack_wh)


def _bound_errors_wh(balances: Balances, sample_wh: Int64Array, parameters: MeteringParameters) -> Int64Array:
    exposure_wh = _bound_sums(balances, np.abs(sample_wh[:SHORTFALL]).max(axis=0))
    drawn_wh = np.abs(balances.sum_meters(sample_wh[GROSS] * (balances.signs < 0)))
    bound: Int64Array = exposure_wh * parameters.meter_tolerance_ppm + drawn_wh * LOSS_UNCERTAINTY_PPM
    return bound // PPM


def _bound_sums(balances: Balances, limits: Int64Array) -> Int64Array:
    """Independent errors are bounded by the sum of their limits, and by 3.5 standard deviations if less."""
    return np.minimum(balances.sum_meters(limits), 2 * _compute_norms(balances, limits))


def _compute_norms(balances: Balances, values: Int64Array) -> Int64Array:
    """Return each balance's root sum of squares of non-negative values, to six digits."""
    units = (balances.sum_meters(values) >> 24) + 1
    squares = balances.sum_meters((values // units[balances.indexes]) ** 2)
    return units * np.array(list(map(isqrt, squares.ravel().tolist())), np.int64).reshape(squares.shape)


def _update_mean(mean: Int64Array, values: Int64Array, divisors: Int64Array, is_updated: Mask) -> Int64Array:
    return mean + (values - mean + divisors // 2) // divisors * is_updated
