"""Estimates a channel's registers at the intervals' boundaries from its valid samples.

Between two samples, each register first fills its *prior*, which is the energy that was expected, in
proportion. Only its excess is spread evenly. An even spread alone would move the energy of a site that has
followed its row to other prices. Before the first sample and after the last, a register follows the prior.

Times count from the first boundary. The *past* is the time before it, whose prior is what was billed for it.
"""

from typing import Annotated, Final

import numpy as np

from gridquorum.kernels import Input, Output, kernel
from gridquorum.market.metering.validation import SAMPLE_SIZE, TIME_MS, TOTALS_WH
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# The columns of a channel: its valid samples, the time for which it is estimated, and the past's prior.
FIRST_SAMPLE, END_SAMPLE, START_MS, END_MS, PAST_WH = range(5)
CHANNEL_SIZE: Final = PAST_WH + 2
# The columns of a point: both registers, the time to the nearest sample, and whether samples enclose it.
VALUES_WH, DISTANCE_MS, IS_ENCLOSED = 0, 2, 3
POINT_SIZE: Final = 4

_DIGIT_BITS: Final = 20
_DIGIT_COUNT: Final = 3
_MAX_DIVISOR: Final = 1 << 41

_Channels = Annotated[Int64Array, Input(np.int64, "row", CHANNEL_SIZE)]


def interpolate_registers(channels: Int64Array, samples: Int64Array, priors_wh: Int64Array) -> Int64Array:
    """Return by channel a point for START_MS, and one for each boundary, limited to START_MS and END_MS.

    `priors_wh` is by channel and interval, and net. `samples` has only valid ones, up to the last boundary.
    """
    bounds = channels[:, [FIRST_SAMPLE, END_SAMPLE]].ravel()
    if (np.diff(bounds, prepend=0, append=len(samples)) < 0).any():
        raise ValueError(f"the ranges of `channels` overlap, or exceed the {len(samples)} rows of `samples`")
    point_count = priors_wh.shape[1] + 2
    # At index `k`, the sum until boundary `k`. The last interval's prior continues beyond it.
    sums_wh = np.zeros((len(channels), point_count, 2), np.int64)
    priors_wh = np.column_stack((priors_wh, priors_wh[:, -1]))
    sums_wh[:, 1:, 0], sums_wh[:, 1:, 1] = priors_wh.clip(0).cumsum(1), (-priors_wh).clip(0).cumsum(1)
    points = np.zeros((len(channels) * point_count, POINT_SIZE), np.int64)
    _interpolate_channels(0, len(channels), channels, samples, sums_wh.reshape(-1, 2), point_count, points)
    return points.reshape(len(channels), point_count, POINT_SIZE)


@kernel
def _interpolate_channels(
    start: int,
    stop: int,
    channels: _Channels,
    all_samples: Annotated[Int64Array, Input(np.int64, "sample", SAMPLE_SIZE)],
    all_sums_wh: Annotated[Int64Array, Input(np.int64, "point", 2)],
    point_count: int,
    points: Annotated[Int64Array, Output(np.int64, "point", POINT_SIZE)],
) -> None:
    for row in range(start, stop):
        channel, sums_wh = channels[row], all_sums_wh[row * point_count : (row + 1) * point_count]
        samples, later = all_samples[channel[FIRST_SAMPLE] : channel[END_SAMPLE]], 0
        for index in range(point_count):
            time_ms = max(min((index - 1) * INTERVAL_MS, channel[END_MS]), channel[START_MS])
            time_ms = time_ms if index else channel[START_MS]
            while later < len(samples) and samples[later, TIME_MS] <= time_ms:
                later += 1
            _write_point(channel, samples, sums_wh, later, time_ms, points[row * point_count + index])


def _write_point(
    channel: Int64Array, samples: Int64Array, sums_wh: Int64Array, later: int, time_ms: int, point: Int64Array
) -> None:
    """`later` is the number of samples up to `time_ms`."""
    point[DISTANCE_MS] = INTERVAL_MS
    for index in range(max(later - 1, 0), min(later + 1, len(samples))):
        point[DISTANCE_MS] = min(point[DISTANCE_MS], abs(samples[index, TIME_MS] - time_ms))
    point[IS_ENCLOSED] = 0 < later < len(samples)
    for register in range(2):
        if len(samples) == 0:
            point[VALUES_WH + register] = _sum_prior_wh(channel, sums_wh, register, time_ms)
            continue
        base = samples[max(later - 1, 0)]
        base_ms, point[VALUES_WH + register] = (
            max(base[TIME_MS], channel[START_MS]),
            base[TOTALS_WH + register],
        )
        if base_ms == time_ms:
            continue
        base_prior_wh = _sum_prior_wh(channel, sums_wh, register, base_ms)
        part_wh = _sum_prior_wh(channel, sums_wh, register, time_ms) - base_prior_wh
        if point[IS_ENCLOSED]:
            end_ms = samples[later, TIME_MS]
            advance_wh = samples[later, TOTALS_WH + register] - base[TOTALS_WH + register]
            expected_wh = _sum_prior_wh(channel, sums_wh, register, end_ms) - base_prior_wh
            filled_wh = max(min(advance_wh, expected_wh), 0)
            part_wh = _scale_value(filled_wh, part_wh, expected_wh)
            part_wh += _scale_value(advance_wh - filled_wh, time_ms - base_ms, end_ms - base_ms)
        point[VALUES_WH + register] += part_wh


def _sum_prior_wh(channel: Int64Array, sums_wh: Int64Array, register: int, time_ms: int) -> int:
    """Return the prior from the first boundary until `time_ms`, which is negative in the past."""
    if time_ms < 0:
        end_ms = min(channel[END_MS], 0)
        return -_scale_value(channel[PAST_WH + register], end_ms - time_ms, end_ms - channel[START_MS])
    index = min(time_ms // INTERVAL_MS, len(sums_wh) - 2)
    prior_wh, elapsed_ms = (
        sums_wh[index + 1, register] - sums_wh[index, register],
        time_ms - index * INTERVAL_MS,
    )
    total_wh: int = sums_wh[index, register] + prior_wh * min(elapsed_ms, INTERVAL_MS) // INTERVAL_MS
    return total_wh


def _scale_value(value: int, part: int, whole: int) -> int:
    """Return `value * part // whole` for `part <= whole`. Long division keeps it within int64."""
    if whole <= 0:
        return 0
    while whole >= _MAX_DIVISOR:
        part, whole = part >> 1, whole >> 1
    quotient, remainder = 0, 0
    for index in range(_DIGIT_COUNT):
        shift = (_DIGIT_COUNT - 1 - index) * _DIGIT_BITS
        digit = value >> shift
        value -= digit << shift
        dividend = (remainder << _DIGIT_BITS) + digit * part
        quotient, remainder = (quotient << _DIGIT_BITS) + dividend // whole, dividend % whole
    return quotient
