"""Selects with hindsight the valid ones of a meter's readings. Each market is validated by itself.

1. An offset that returns within MAX_GLITCH_INTERVAL_COUNT intervals is subtracted from the registers.
2. First values that stand still, and then jump for good, were *unset*, and are dropped.
3. A reading *can follow* another if no register has fallen, or has advanced by more than its rating,
   resolution and sample age allow. The valid readings are those that lie on every longest such chain from
   the opening registers to the closing ones. Their signed times stand.
4. A value that only repeats a register which updates slowly says nothing about its time, and is dropped.

A *channel* is one market of one installation, and a *sample* is its part of a reading.
"""

from typing import Annotated, Final

import numpy as np

from gridquorum.kernels import Input, Output, kernel
from gridquorum.protocol.registers import (
    NARROW_REGISTER_MODULUS,
    ROUNDING_ALLOWANCE_WH,
    compute_step_wh,
    is_within_rating,
)
from gridquorum.protocol.units import INTERVAL_MS, QWH_PER_WH, Int64Array

# Covers 90 minutes that begin at any time.
MAX_GLITCH_INTERVAL_COUNT: Final = 7
# Two amounts are opposite if their sum is at most this fraction of the first.
MATCH_DIVISOR: Final = 4
# A sample that is this old, or this close to a boundary, errs by under 0.6% of an interval's energy.
NEGLIGIBLE_MS: Final = 5_000
# A page has up to two readings of a meter.
_MAX_GLITCH_SAMPLE_COUNT: Final = 2 * MAX_GLITCH_INTERVAL_COUNT
# What a returned offset may leave over, as a fraction of the energy around it, if the register kept counting.
_ADDITIVE_DIVISOR: Final = 16

# The columns of a sample. A name in the plural has the drawn and the supplied register's.
TIME_MS, REGISTERS_WH, OFFSETS_WH = 0, 1, 3
INPUT_SIZE: Final = 5
# The results: the advances since the channel's first valid sample, and the net change of the offsets since
# the previous sample that no later one takes back.
IS_VALID, TOTALS_WH, UNMATCHED_WH = 5, 6, 8
# The lengths of the longest chains that end and that begin at the sample; 0 for none.
_FORWARD_LENGTH, _BACKWARD_LENGTH = 9, 10
SAMPLE_SIZE: Final = 11
# The columns of a channel. Its samples are consecutive, and sorted by time.
FIRST_SAMPLE, END_SAMPLE, HAS_OPENING, HAS_CLOSING, BILLED_MS, RATING_W, MAX_AGE_MS, RESOLUTIONS_WH = range(8)
CHANNEL_SIZE: Final = RESOLUTIONS_WH + 2


def validate_samples(channels: Int64Array, inputs: Int64Array) -> Int64Array:
    """Return the samples of `inputs` with all columns. Matched offsets are removed from their registers."""
    bounds = channels[:, [FIRST_SAMPLE, END_SAMPLE]].ravel()
    if (np.diff(bounds, prepend=0, append=len(inputs)) < 0).any():
        raise ValueError(f"the ranges of `channels` overlap, or exceed the {len(inputs)} rows of `inputs`")
    samples = np.zeros((len(inputs), SAMPLE_SIZE), np.int64)
    samples[:, :INPUT_SIZE], samples[:, IS_VALID] = inputs, 1
    _validate_channels(0, len(channels), channels, samples)
    return samples


def are_opposite(first_wh: int, second_wh: int) -> bool:
    return abs(first_wh + second_wh) <= abs(first_wh) // MATCH_DIVISOR


@kernel
def _validate_channels(
    start: int,
    stop: int,
    channels: Annotated[Int64Array, Input(np.int64, "row", CHANNEL_SIZE)],
    all_samples: Annotated[Int64Array, Output(np.int64, "sample", SAMPLE_SIZE)],
) -> None:
    for row in range(start, stop):
        channel = channels[row]
        samples = all_samples[channel[FIRST_SAMPLE] : channel[END_SAMPLE]]
        for register in range(2):
            _subtract_matched_offsets(channel, samples, register)
        if not _is_one_chain(channel, samples):
            samples = samples[_drop_unset_samples(channel, samples) :]
            _select_chain(
                channel,
                samples,
                channel[HAS_OPENING] * (len(samples) == channel[END_SAMPLE] - channel[FIRST_SAMPLE]),
            )
        if channel[MAX_AGE_MS] > NEGLIGIBLE_MS:
            _drop_stale_samples(channel, samples)
        _sum_steps(channel, samples)


def _subtract_matched_offsets(channel: Int64Array, samples: Int64Array, register: int) -> None:
    column = OFFSETS_WH + register
    for first in range(1, len(samples)):
        change_wh = samples[first, column] - samples[first - 1, column]
        if change_wh == 0:
            # A gateway of an earlier release signs no offsets.
            fall_wh = min(_compute_advance_wh(channel, samples[first - 1], samples[first], register), 0)
            samples[first, UNMATCHED_WH] += fall_wh * (1 - 2 * register)
            continue
        end = _find_offset_return(samples, first, column)
        if end == first:
            samples[first, UNMATCHED_WH] += change_wh * (1 - 2 * register)
            continue
        # A register that showed a constant, such as 0, has not counted the energy meanwhile.
        advance_wh = _compute_advance_wh(channel, samples[first - 1], samples[end], register)
        rest_wh = abs(samples[end, column] - samples[first - 1, column]) - channel[RESOLUTIONS_WH + register]
        for index in range(first, end):
            value_wh = samples[index, REGISTERS_WH + register]
            is_narrow = value_wh < NARROW_REGISTER_MODULUS
            value_wh -= change_wh
            samples[index, REGISTERS_WH + register] = (
                value_wh % NARROW_REGISTER_MODULUS if is_narrow else value_wh
            )
            samples[index, column] -= change_wh
            samples[index, IS_VALID] *= rest_wh <= advance_wh // _ADDITIVE_DIVISOR


def _find_offset_return(samples: Int64Array, first: int, column: int) -> int:
    """Return the first later sample whose offset takes back the change at `first`, or else `first`."""
    change_wh = samples[first, column] - samples[first - 1, column]
    for index in range(first + 1, len(samples)):
        if samples[index - 1, TIME_MS] - samples[first, TIME_MS] >= MAX_GLITCH_INTERVAL_COUNT * INTERVAL_MS:
            break
        if are_opposite(change_wh, samples[index, column] - samples[index - 1, column]):
            return index
    return first


def _compute_advance_wh(channel: Int64Array, earlier: Int64Array, later: Int64Array, register: int) -> int:
    elapsed_ms = later[TIME_MS] - earlier[TIME_MS] + channel[MAX_AGE_MS]
    column = REGISTERS_WH + register
    return compute_step_wh(earlier[column], later[column], channel[RATING_W], elapsed_ms)


def _can_follow(channel: Int64Array, earlier: Int64Array, later: Int64Array, max_fall_wh: int) -> bool:
    elapsed_ms = later[TIME_MS] - earlier[TIME_MS] + channel[MAX_AGE_MS]
    for register in range(2):
        advance_wh = _compute_advance_wh(channel, earlier, later, register)
        allowance_wh = channel[RESOLUTIONS_WH + register] + ROUNDING_ALLOWANCE_WH
        # A 0 is far more often a failed read than the exact result of an overflow.
        is_reset = later[REGISTERS_WH + register] == 0 and advance_wh > 0
        if advance_wh < -max_fall_wh or is_reset:
            return False
        if not is_within_rating(advance_wh - allowance_wh, channel[RATING_W], elapsed_ms):
            return False
    return bool(earlier[IS_VALID] and later[IS_VALID])


def _is_one_chain(channel: Int64Array, samples: Int64Array) -> bool:
    index = 1
    while index < len(samples) and _can_follow(channel, samples[index - 1], samples[index], 0):
        index += 1
    return index >= len(samples)


def _drop_unset_samples(channel: Int64Array, samples: Int64Array) -> int:
    """Return their number. After hours, a chain could bill the jump from them as energy."""
    first, count = samples[0], 1
    while count < len(samples) and _has_same_registers(first, samples[count]):
        count += 1
    # A later jump could still return, and the next day judges it.
    if count + 1 >= len(samples) or samples[count, TIME_MS] > channel[BILLED_MS]:
        return 0
    jump, end_ms = samples[count], samples[count, TIME_MS] + MAX_GLITCH_INTERVAL_COUNT * INTERVAL_MS
    is_zero = not (first[REGISTERS_WH] or first[REGISTERS_WH + 1])
    if not is_zero and (channel[HAS_OPENING] or _can_follow(channel, first, jump, _get_max_fall_wh(channel))):
        return 0
    is_lasting = not _can_follow(channel, samples[count - 1], jump, 0)
    for index in range(count + 1, len(samples)):
        if samples[index - 1, TIME_MS] < end_ms:
            is_lasting &= _can_follow(channel, samples[index - 1], samples[index], 0)
    for index in range(count * is_lasting):
        samples[index, IS_VALID] = 0
    return count * is_lasting


def _get_max_fall_wh(channel: Int64Array) -> int:
    """Return the energy of the longest glitch at the rating."""
    energy_wh: int = channel[RATING_W] // QWH_PER_WH * MAX_GLITCH_INTERVAL_COUNT
    return energy_wh


def _extend_chains(channel: Int64Array, samples: Int64Array, has_opening: int, opening_fall_wh: int) -> int:
    """Write _FORWARD_LENGTH, and return its maximum. A register may be so far below its opening value."""
    best_length = 0
    for later in range(len(samples)):
        length = samples[later, IS_VALID] * (later == 0 or not has_opening)
        for earlier in range(later - 1, -1, -1):
            other_length, max_fall_wh = samples[earlier, _FORWARD_LENGTH], opening_fall_wh * (earlier == 0)
            if other_length >= max(length, 1) and _can_follow(
                channel, samples[earlier], samples[later], max_fall_wh
            ):
                length = other_length + 1
        samples[later, _FORWARD_LENGTH], best_length = length, max(best_length, length)
    return best_length


def _select_chain(channel: Int64Array, samples: Int64Array, has_opening: int) -> None:
    # An earlier day may have ended in a glitch. An idle register would never reach that value again.
    opening_fall_wh = has_opening * _get_max_fall_wh(channel)
    gained_count = _extend_chains(channel, samples, has_opening, opening_fall_wh)
    gained_count -= _extend_chains(channel, samples, has_opening, 0)
    opening_fall_wh *= gained_count > _MAX_GLITCH_SAMPLE_COUNT
    count, best_length = len(samples), _extend_chains(channel, samples, has_opening, opening_fall_wh)
    # Closing registers bind nothing unless they can follow the opening ones or, without those, a reading.
    is_closed = channel[HAS_CLOSING] > 0 and samples[count - 1, _FORWARD_LENGTH] > 1
    if is_closed:
        best_length = samples[count - 1, _FORWARD_LENGTH]
    for earlier in range(count - 1, -1, -1):
        length, max_fall_wh = (
            samples[earlier, IS_VALID] * (earlier == count - 1 or not is_closed),
            opening_fall_wh * (earlier == 0),
        )
        for later in range(earlier + 1, count):
            other_length = samples[later, _BACKWARD_LENGTH]
            if other_length >= max(length, 1) and _can_follow(
                channel, samples[earlier], samples[later], max_fall_wh
            ):
                length = other_length + 1
        samples[earlier, _BACKWARD_LENGTH] = length
    # A sample is on every longest chain if it is the only one that any of them has at its position.
    for index in range(count):
        rival_count = 0
        for other in range(count):
            is_rival = samples[other, _FORWARD_LENGTH] == samples[index, _FORWARD_LENGTH]
            rival_count += is_rival and _is_on_chain(samples[other], best_length)
        samples[index, IS_VALID] = rival_count == 1 and _is_on_chain(samples[index], best_length)


def _is_on_chain(sample: Int64Array, length: int) -> bool:
    forward_length, backward_length = sample[_FORWARD_LENGTH], sample[_BACKWARD_LENGTH]
    return bool(min(forward_length, backward_length) > 0 and forward_length + backward_length - 1 == length)


def _drop_stale_samples(channel: Int64Array, samples: Int64Array) -> None:
    """A repeated value is current if it still stands MAX_AGE_MS later, or the register has updated since."""
    later, run_end_ms = len(samples), 0
    for index in range(len(samples) - 1, -1, -1):
        if not samples[index, IS_VALID]:
            continue
        if later == len(samples) or not _has_same_registers(samples[index], samples[later]):
            run_end_ms = samples[index, TIME_MS]
        elif not (channel[HAS_CLOSING] and later == len(samples) - 1):
            time_ms = samples[later, TIME_MS]
            distance_ms = max(run_end_ms - time_ms, time_ms - samples[index, TIME_MS])
            samples[later, IS_VALID] = distance_ms >= channel[MAX_AGE_MS]
        later = index
    # Nothing shows since when the first value has stood.
    if later < len(samples) and not (channel[HAS_OPENING] and later == 0):
        samples[later, IS_VALID] = not 0 < run_end_ms - samples[later, TIME_MS] < channel[MAX_AGE_MS]


def _has_same_registers(first: Int64Array, second: Int64Array) -> bool:
    drawn, supplied = REGISTERS_WH, REGISTERS_WH + 1
    return bool(first[drawn] == second[drawn] and first[supplied] == second[supplied])


def _sum_steps(channel: Int64Array, samples: Int64Array) -> None:
    earlier = -1
    for later in range(len(samples)):
        if not samples[later, IS_VALID]:
            continue
        for register in range(2 if earlier >= 0 else 0):
            advance_wh = _compute_advance_wh(channel, samples[earlier], samples[later], register)
            samples[later, TOTALS_WH + register] = samples[earlier, TOTALS_WH + register] + advance_wh
        earlier = later
