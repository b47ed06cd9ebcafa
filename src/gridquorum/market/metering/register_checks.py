"""Whether a reading's registers are believed. Kernels call these functions, and so does `statement`.

A reading is compared with the meter's base, its last believed reading. Every register must have advanced
by no more than the meter's rating and resolution allow. Otherwise the reading is refused and the base kept:

- A register that reads 0 is a known fault of meters, and has no further consequence, unless it only undoes
  a spike. Nor has an advance that a clock which was set back explains.
- Other refused values were a glitch, such as a sum that lacked a phase, if a later reading continues the
  base. Low values that pass the base are refused until a change of power can have undone their fall.
- The base itself was the glitch if two readings continue the one before it, if their fall only undoes a
  recent spike, or if it only read 0. A spike is a step's excess over the power on either side of it. It is at
  most that step and excuses one fall, so no register is believed below its value before the spike.
- They were a rollback if they keep falling, or if they last. The meter is then suspended until a signed
  service record, because its registers pass the base again without having counted the energy between.
"""

from typing import Final

import numpy as np

from gridquorum.market.metering.meter_table import (
    BASE,
    EXCESSES_WH,
    GLITCH_CHANGE_W,
    GLITCH_DEFICIT_WH,
    GLITCH_FALL_COUNT,
    GLITCH_FALL_WH,
    GLITCH_POWER_W,
    GLITCH_REGISTER,
    GLITCH_SPAN_MS,
    GLITCH_START_MS,
    LAST_REFUSED,
    NO_SAMPLE_MS,
    PREVIOUS_BASE,
    RATINGS_W,
    REGISTER_COUNT,
    REGISTERS_WH,
    RESOLUTIONS_WH,
    RISES_WH,
    SAMPLE_SIZE,
    SPIKE_SLOT_COUNT,
    SPIKE_TIMES_MS,
    SPIKES_WH,
    TIME_MS,
    UNDONE_TIMES_MS,
    UNDONE_WH,
    copy_columns,
    has_sample,
)
from gridquorum.market.metering.usage import END_MS, FIRST_STEP_WH, START_MS
from gridquorum.protocol.registers import (
    MAX_RESOLUTION_WH,
    MEGAJOULE_WH,
    NARROW_REGISTER_MODULUS,
    compute_step_wh,
    count_megajoules,
    is_unset_base,
    is_within_rating,
    limit_resolution_wh,
)
from gridquorum.protocol.units import (
    HOUR_MS,
    MARKET_COUNT,
    MAX_CLOCK_STEP_MS,
    MINUTE_MS,
    Int64Array,
)

ROUNDING_ALLOWANCE_WH: Final = 2
# Whatever its card says. An interval's energy at any price then fits int64.
MAX_RATING_W: Final = 1 << 36
# Between two believed readings: 27 hours at 20 GW. Times HOUR_MS, it fits int64.
MAX_STEP_WH: Final = 1 << 39
MAX_GLITCH_MS: Final = 90 * MINUTE_MS
# A sum of three phases can fall twice before it reads 0.
MAX_GLITCH_FALL_COUNT: Final = 2
# The largest offset of a time zone.
MAX_CLOCK_SETBACK_MS: Final = 14 * HOUR_MS
# A small fall is a rollback only if the power that follows fits the base's this many times better.
ROLLBACK_FIT_MARGIN: Final = 8
# A spike's size is estimated from the powers around it, so this fraction is added.
SPIKE_TOLERANCE_DIVISOR: Final = 4
SPIKE_PERIOD_MS: Final = MAX_GLITCH_MS // (SPIKE_SLOT_COUNT - 1)
# Of a market whose registers have only read 0.
ASSUMED_RESOLUTION_WH: Final = 1_000
# The most that a transformer's ratio adds to a resolution's factors of 2 and 5.
MAX_RESOLUTION_FACTOR: Final = 1_000
_NO_REGISTER: Final = -1
# The results of `judge_registers`.
BELIEVED, REFUSED, ROLLED_BACK = range(3)


def compute_rounding_wh(table: Int64Array) -> Int64Array:
    """Return by meter and market the most energy that its registers' resolution can hide."""
    divisors_wh = table[:, RESOLUTIONS_WH:EXCESSES_WH].reshape(-1, MARKET_COUNT, 2)
    resolutions_wh = np.gcd.reduce(divisors_wh, axis=2)
    limits_wh = table[:, RATINGS_W : RATINGS_W + MARKET_COUNT].clip(max=MAX_RESOLUTION_WH)
    # An idle meter's divisor is its register's value, which is only a multiple of the resolution.
    idle_limits_wh = MAX_RESOLUTION_FACTOR * np.gcd(resolutions_wh, MAX_RESOLUTION_WH)
    limits_wh = np.where(resolutions_wh > limits_wh, np.minimum(limits_wh, idle_limits_wh), limits_wh)
    resolutions_wh = np.minimum(np.where(resolutions_wh, resolutions_wh, ASSUMED_RESOLUTION_WH), limits_wh)
    rounding_wh: Int64Array = resolutions_wh * np.count_nonzero(divisors_wh, axis=2).clip(1)
    return rounding_wh


def judge_registers(meter: Int64Array, sample: Int64Array, span: Int64Array) -> int:
    """A believed `sample` writes its `span`, unless it has the base's time or is a first base."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    is_continued = has_sample(meter, LAST_REFUSED) and _can_follow(meter, refused, sample)
    is_unset = is_continued and _is_base_unset(meter, sample)
    if is_unset and _has_base_value(meter):
        # The other market's energy is still billed, and its registers are still checked.
        _rebase_unset_market(meter)
        is_unset, is_continued = False, not _can_follow(meter, base, refused)
    if not has_sample(meter, BASE) or is_unset:
        meter[PREVIOUS_BASE + TIME_MS] = NO_SAMPLE_MS
        copy_columns(sample[REGISTERS_WH:], meter[RESOLUTIONS_WH:], REGISTER_COUNT)
    elif is_continued and _is_base_glitch(meter, sample):
        write_span(meter, base, sample, span)
        _rebase_on_refused(meter)
        _record_spikes(meter, sample)
        copy_columns(refused, meter[PREVIOUS_BASE:], SAMPLE_SIZE)
    elif not _can_follow(meter, base, sample):
        if _is_base_unset(meter, sample) or not _is_excused(meter, sample):
            return _extend_glitch(meter, sample)
        return REFUSED
    elif is_continued and _continues_glitch(meter, sample):
        return _extend_glitch(meter, sample)
    elif sample[TIME_MS] == base[TIME_MS]:  # The next span will include this step.
        return BELIEVED
    else:
        continue_base(meter, sample, span)
    replace_base(meter, sample)
    return BELIEVED


def continue_base(meter: Int64Array, sample: Int64Array, span: Int64Array) -> None:
    write_span(meter, meter[BASE:], sample, span)
    _record_steps(meter, sample)
    _record_spikes(meter, sample)
    copy_columns(meter[BASE:], meter[PREVIOUS_BASE:], SAMPLE_SIZE)


def replace_base(meter: Int64Array, sample: Int64Array) -> None:
    meter[LAST_REFUSED + TIME_MS] = NO_SAMPLE_MS
    copy_columns(sample, meter[BASE:], SAMPLE_SIZE)


def _rebase_on_refused(meter: Int64Array) -> None:
    """Make the last refused sample the base. Only the registers that have fallen use up their spikes."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    _record_spikes(meter, refused)
    for register in range(REGISTER_COUNT):
        fall_wh = -_compute_step_wh(meter, base, refused, register)
        if fall_wh > 0:
            meter[UNDONE_WH + register] = max(get_recent_spike_wh(meter, register, refused[TIME_MS]), fall_wh)
            meter[UNDONE_TIMES_MS + register] = refused[TIME_MS]
            meter[RISES_WH + register] = 0
            for slot in range(register * SPIKE_SLOT_COUNT, (register + 1) * SPIKE_SLOT_COUNT):
                meter[SPIKES_WH + slot] = 0
    copy_columns(base, meter[PREVIOUS_BASE:], SAMPLE_SIZE)
    copy_columns(refused, base, SAMPLE_SIZE)


def _is_excused(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether each register reads 0, or has an advance that a clock which was set back explains."""
    base = meter[BASE:]
    for register in range(REGISTER_COUNT):
        value_wh = sample[REGISTERS_WH + register]
        # Over hours, a fall to a small value would pass for a wrap.
        extra_ms = MAX_CLOCK_SETBACK_MS if value_wh >= base[REGISTERS_WH + register] else MAX_CLOCK_STEP_MS
        if not _is_plausible(meter, base, sample, register, extra_ms) and (
            value_wh or _is_true_zero(meter, sample, register)
        ):
            return False
    return True


def _is_true_zero(meter: Int64Array, sample: Int64Array, register: int) -> bool:
    """Whether the 0 in `register` undoes a recent spike that was its whole value, while others count on."""
    has_value = False
    for other in range(REGISTER_COUNT):
        has_value |= sample[REGISTERS_WH + other] != 0
    start_ms = meter[GLITCH_START_MS] if has_sample(meter, LAST_REFUSED) else sample[TIME_MS]
    spike_wh = get_recent_spike_wh(meter, register, start_ms)
    return has_value and bool(meter[BASE + REGISTERS_WH + register] <= spike_wh)


def get_recent_spike_wh(meter: Int64Array, register: int, time_ms: int) -> int:
    spike_wh: int = meter[RISES_WH + register]
    for slot in range(register * SPIKE_SLOT_COUNT, (register + 1) * SPIKE_SLOT_COUNT):
        if time_ms - meter[SPIKE_TIMES_MS + slot] <= MAX_GLITCH_MS:
            spike_wh = max(spike_wh, meter[SPIKES_WH + slot])
    return spike_wh


def _is_base_unset(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether the base has a market that only read 0, and that `sample` cannot follow."""
    elapsed_ms = sample[TIME_MS] - meter[BASE + TIME_MS]
    for register in range(REGISTER_COUNT):
        column, rating_w = REGISTERS_WH + register, meter[RATINGS_W + register // 2]
        if (
            rating_w
            and not meter[BASE + REGISTERS_WH + (register ^ 1)]
            and is_unset_base(meter[BASE + column], sample[column], rating_w, elapsed_ms)
        ):
            return True
    return False


def _has_base_value(meter: Int64Array) -> bool:
    has_value = False
    for register in range(REGISTER_COUNT):
        has_value |= meter[BASE + REGISTERS_WH + register] != 0
    return has_value


def _rebase_unset_market(meter: Int64Array) -> None:
    """Give the market that only read 0 the refused reading's values, as if it had always had them."""
    for market in range(MARKET_COUNT):
        column = REGISTERS_WH + 2 * market
        if not (meter[BASE + column] or meter[BASE + column + 1]):
            values_wh = meter[LAST_REFUSED + column :]
            copy_columns(values_wh, meter[BASE + column :], 2)
            copy_columns(values_wh, meter[PREVIOUS_BASE + column :], 2)
            copy_columns(values_wh, meter[RESOLUTIONS_WH + 2 * market :], 2)


def _is_base_glitch(meter: Int64Array, sample: Int64Array) -> bool:
    """`sample` continues the refused one. Return whether the base was too high, and both are true."""
    previous, refused = meter[PREVIOUS_BASE:], meter[LAST_REFUSED:]
    if sample[TIME_MS] == refused[TIME_MS]:
        return False
    is_first = refused[TIME_MS] == meter[GLITCH_START_MS]
    # Several registers may return from their high values in consecutive readings.
    if (is_first or meter[GLITCH_FALL_COUNT] > 0) and _is_spike_undone(meter, refused):
        return True
    if not (is_first and has_sample(meter, PREVIOUS_BASE) and _can_follow(meter, previous, refused)):
        return False
    register = _find_refused_register(meter)
    if _compute_step_wh(meter, meter[BASE:], refused, register) >= 0 or not _can_follow(
        meter, previous, sample
    ):
        return False
    next_w = _compute_power_w(meter, refused, sample, register)
    base_misfit_w = abs(_compute_power_w(meter, previous, meter[BASE:], register) - next_w)
    return (
        base_misfit_w
        >= abs(_compute_power_w(meter, previous, refused, register) - next_w) // ROLLBACK_FIT_MARGIN
    )


def _is_spike_undone(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether no register has fallen since the base by more than a recent spike had added to it."""
    base = meter[BASE:]
    for register in range(REGISTER_COUNT):
        if not _is_plausible(meter, base, sample, register, 0):
            fall_wh = -_compute_step_wh(meter, base, sample, register)
            if not 0 < fall_wh <= get_recent_spike_wh(meter, register, sample[TIME_MS]):
                return False
    return not _can_follow(meter, base, sample)


def _record_spikes(meter: Int64Array, sample: Int64Array) -> None:
    """Either side of a step counts, because the load may have changed on the other."""
    previous, base = meter[PREVIOUS_BASE:], meter[BASE:]
    period = base[TIME_MS] // SPIKE_PERIOD_MS
    for register in range(REGISTER_COUNT):
        rise_wh, slot = 0, register * SPIKE_SLOT_COUNT + period % SPIKE_SLOT_COUNT
        if has_sample(meter, PREVIOUS_BASE):
            drop_wh = _compute_spike_wh(meter, previous, base, base, sample, register)
            spike_wh = max(meter[RISES_WH + register], drop_wh)
            if (
                meter[SPIKE_TIMES_MS + slot] // SPIKE_PERIOD_MS != period
                or spike_wh >= meter[SPIKES_WH + slot]
            ):
                meter[SPIKES_WH + slot], meter[SPIKE_TIMES_MS + slot] = spike_wh, base[TIME_MS]
            rise_wh = _compute_spike_wh(meter, base, sample, previous, base, register)
        meter[RISES_WH + register] = rise_wh


def _compute_spike_wh(
    meter: Int64Array,
    start: Int64Array,
    end: Int64Array,
    reference_start: Int64Array,
    reference_end: Int64Array,
    register: int,
) -> int:
    """Return the excess of the step from `start` to `end` over the power between the reference samples."""
    duration_ms: int = end[TIME_MS] - start[TIME_MS]
    if duration_ms > MAX_GLITCH_MS:  # The product could exceed int64.
        return 0
    resolution_wh = limit_resolution_wh(meter[RESOLUTIONS_WH + register], get_rating_w(meter, register))
    reference_wh = _compute_step_wh(meter, reference_start, reference_end, register)
    # A step of one resolution occurs at any power above 0.
    reference_wh *= reference_wh > resolution_wh
    reference_ms: int = max(reference_end[TIME_MS] - reference_start[TIME_MS], 1)
    step_wh = _compute_step_wh(meter, start, end, register)
    excess_wh = step_wh - reference_wh * duration_ms // reference_ms
    if excess_wh <= 0:
        return 0
    return min(excess_wh + excess_wh // SPIKE_TOLERANCE_DIVISOR + resolution_wh, step_wh)


def _record_steps(meter: Int64Array, sample: Int64Array) -> None:
    base = meter[BASE:]
    for register in range(REGISTER_COUNT):
        step_wh, rating_w = _compute_step_wh(meter, base, sample, register), get_rating_w(meter, register)
        meter[RESOLUTIONS_WH + register] = infer_resolution_wh(
            meter[RESOLUTIONS_WH + register], base[REGISTERS_WH + register], step_wh
        )
        excess_wh = meter[EXCESSES_WH + register] + step_wh - ROUNDING_ALLOWANCE_WH
        elapsed_ms = sample[TIME_MS] - base[TIME_MS]
        meter[EXCESSES_WH + register] = (
            0
            if is_within_rating(excess_wh, rating_w, elapsed_ms)
            else excess_wh - rating_w * elapsed_ms // HOUR_MS
        )


def _extend_glitch(meter: Int64Array, sample: Int64Array) -> int:
    has_glitch, has_fallen = has_sample(meter, LAST_REFUSED), False
    for register in range(REGISTER_COUNT):
        has_fallen |= (
            _compute_step_wh(meter, meter[LAST_REFUSED if has_glitch else BASE :], sample, register) < 0
        )
    fall_count = (meter[GLITCH_FALL_COUNT] * has_glitch + 1) * has_fallen
    if not has_glitch:
        meter[GLITCH_START_MS] = sample[TIME_MS]
    is_falling = fall_count > MAX_GLITCH_FALL_COUNT and not _is_spike_undone(meter, sample)
    if is_falling or _has_glitch_expired(meter, sample):
        return ROLLED_BACK
    meter[GLITCH_FALL_COUNT] = fall_count
    _record_glitch_step(meter, sample)
    copy_columns(sample, meter[LAST_REFUSED:], SAMPLE_SIZE)
    return REFUSED


def _record_glitch_step(meter: Int64Array, sample: Int64Array) -> None:
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    is_continued = has_sample(meter, LAST_REFUSED) and _can_follow(meter, refused, sample)
    register, meter[GLITCH_SPAN_MS] = _find_implausible_register(meter, base, sample), 0
    if register == _NO_REGISTER:
        register, meter[GLITCH_SPAN_MS] = meter[GLITCH_REGISTER], sample[TIME_MS] - refused[TIME_MS]
    elif not is_continued or register != meter[GLITCH_REGISTER]:
        fall_wh, last_w = -_compute_step_wh(meter, base, sample, register), 0
        if has_sample(meter, PREVIOUS_BASE):
            last_w = min(_compute_power_w(meter, meter[PREVIOUS_BASE:], base, register), MAX_RATING_W)
        elapsed_ms = min(sample[TIME_MS] - base[TIME_MS], MAX_GLITCH_MS)
        meter[GLITCH_REGISTER], meter[GLITCH_FALL_WH], meter[GLITCH_POWER_W] = register, fall_wh, last_w
        meter[GLITCH_DEFICIT_WH] = fall_wh + last_w * elapsed_ms // HOUR_MS
    if is_continued:
        power_w = _compute_power_w(meter, refused, sample, register)
        meter[GLITCH_POWER_W], meter[GLITCH_CHANGE_W] = power_w, abs(power_w - meter[GLITCH_POWER_W])


def _may_undo_fall(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether the last refused span may include the end of a low value, by the powers on both its sides."""
    refused, fall_wh, deficit_wh = meter[LAST_REFUSED:], meter[GLITCH_FALL_WH], meter[GLITCH_DEFICIT_WH]
    if fall_wh <= 0:
        return False
    min_rise_wh, length_ms = fall_wh - fall_wh // SPIKE_TOLERANCE_DIVISOR, meter[GLITCH_SPAN_MS]
    change_w = abs(_compute_power_w(meter, refused, sample, meter[GLITCH_REGISTER]) - meter[GLITCH_POWER_W])
    # No later span will be judged, so one side has to suffice for the span up to `sample`.
    if _has_glitch_expired(meter, sample) and is_within_rating(
        min_rise_wh, change_w, sample[TIME_MS] - refused[TIME_MS]
    ):
        return True
    smaller_w, larger_w = min(change_w, meter[GLITCH_CHANGE_W]), max(change_w, meter[GLITCH_CHANGE_W])
    tolerance_wh = fall_wh // ROLLBACK_FIT_MARGIN
    if is_within_rating(tolerance_wh, smaller_w, length_ms):
        return is_within_rating(min_rise_wh, larger_w, length_ms)
    # A span with the power of one side is a step of the load, unless that step has the deficit's size.
    return is_within_rating(deficit_wh - tolerance_wh, larger_w, length_ms) and not is_within_rating(
        deficit_wh + tolerance_wh, larger_w, length_ms
    )


def _has_glitch_expired(meter: Int64Array, sample: Int64Array) -> bool:
    return bool(sample[TIME_MS] - meter[GLITCH_START_MS] > MAX_GLITCH_MS)


def _continues_glitch(meter: Int64Array, sample: Int64Array) -> bool:
    """`sample` is plausible after both the base and the last refused one, so the power decides."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    if _may_undo_fall(meter, sample):
        return False
    if not has_sample(meter, PREVIOUS_BASE) or _can_follow(meter, base, refused):
        return True
    register = _find_refused_register(meter)
    if not refused[REGISTERS_WH + register] and _is_true_zero(meter, refused, register):
        return False
    last_w = _compute_power_w(meter, meter[PREVIOUS_BASE:], base, register)
    from_refused_w = _compute_power_w(meter, refused, sample, register)
    return abs(from_refused_w - last_w) < abs(_compute_power_w(meter, base, sample, register) - last_w)


def find_refused_value(meter: Int64Array) -> tuple[int, int]:
    """Return a register, and a value of it in the glitch that cannot follow the base."""
    register = _find_implausible_register(meter, meter[BASE:], meter[LAST_REFUSED:])
    if register != _NO_REGISTER:
        return register, meter[LAST_REFUSED + REGISTERS_WH + register]
    register = meter[GLITCH_REGISTER]
    return register, meter[BASE + REGISTERS_WH + register] - meter[GLITCH_FALL_WH]


def _find_refused_register(meter: Int64Array) -> int:
    return max(_find_implausible_register(meter, meter[BASE:], meter[LAST_REFUSED:]), 0)


def can_follow_base(meter: Int64Array, sample: Int64Array) -> bool:
    return _can_follow(meter, meter[BASE:], sample)


def _can_follow(meter: Int64Array, earlier: Int64Array, later: Int64Array) -> bool:
    return _find_implausible_register(meter, earlier, later) == _NO_REGISTER


def _find_implausible_register(meter: Int64Array, earlier: Int64Array, later: Int64Array) -> int:
    for register in range(REGISTER_COUNT):
        if not _is_plausible(meter, earlier, later, register, 0):
            return register
    return _NO_REGISTER


def _is_plausible(
    meter: Int64Array, earlier: Int64Array, later: Int64Array, register: int, extra_ms: int
) -> bool:
    step_wh, rating_w = _compute_step_wh(meter, earlier, later, register), get_rating_w(meter, register)
    old_wh, new_wh = earlier[REGISTERS_WH + register], later[REGISTERS_WH + register]
    elapsed_ms = later[TIME_MS] - earlier[TIME_MS] + extra_ms
    if (
        step_wh < 0
        or step_wh > MAX_STEP_WH
        or (new_wh < old_wh and not _can_wrap(meter, later, register, step_wh))
    ):
        return False
    if step_wh == 0 or is_within_rating(
        step_wh + meter[EXCESSES_WH + register] - ROUNDING_ALLOWANCE_WH, rating_w, elapsed_ms
    ):
        return True
    divisor_wh = infer_resolution_wh(meter[RESOLUTIONS_WH + register], old_wh, step_wh)
    allowance_wh = limit_resolution_wh(divisor_wh, rating_w) - meter[EXCESSES_WH + register]
    return is_within_rating(step_wh - max(allowance_wh, 0) - ROUNDING_ALLOWANCE_WH, rating_w, elapsed_ms)


def _can_wrap(meter: Int64Array, sample: Int64Array, register: int, step_wh: int) -> bool:
    """Whether a lower value may have passed 2^32. After hours, the rating allows that of any fall."""
    if sample[REGISTERS_WH + register] == 0:
        return False
    if step_wh < NARROW_REGISTER_MODULUS // 2:
        return True
    if not has_sample(meter, PREVIOUS_BASE):
        return False
    last_w = _compute_power_w(meter, meter[PREVIOUS_BASE:], meter[BASE:], register)
    return is_within_rating(step_wh // 2, last_w, sample[TIME_MS] - meter[BASE + TIME_MS])


def get_rating_w(meter: Int64Array, register: int) -> int:
    rating_w: int = min(meter[RATINGS_W + register // 2], MAX_RATING_W)
    return rating_w


def infer_resolution_wh(resolution_wh: int, old_wh: int, step_wh: int) -> int:
    """Return a register's resolution after `step_wh` from `old_wh`. `resolution_wh` is 0 if unknown.

    Values that were converted from MJ have no divisor in Wh, so theirs is a multiple of MEGAJOULE_WH.
    """
    resolution_wh = resolution_wh or old_wh
    divisor_wh = compute_divisor(resolution_wh, step_wh)
    if step_wh <= 0 or divisor_wh == resolution_wh:
        return divisor_wh
    old_count, new_count = count_megajoules(old_wh), count_megajoules(old_wh + step_wh)
    is_converted = resolution_wh != old_wh and resolution_wh % MEGAJOULE_WH == 0
    count = resolution_wh // MEGAJOULE_WH if is_converted else count_megajoules(resolution_wh)
    if min(count, old_count, new_count) < 0:
        return divisor_wh
    converted_wh = MEGAJOULE_WH * compute_divisor(count, new_count - old_count)
    # 5 kWh are also whole MJ.
    return converted_wh if converted_wh > divisor_wh + divisor_wh // 100 else divisor_wh


def compute_divisor(first: int, second: int) -> int:
    while second:
        first, second = second, first % second
    return first


def _compute_power_w(meter: Int64Array, earlier: Int64Array, later: Int64Array, register: int) -> int:
    elapsed_ms: int = max(later[TIME_MS] - earlier[TIME_MS], 1)
    return _compute_step_wh(meter, earlier, later, register) * HOUR_MS // elapsed_ms


def _compute_step_wh(meter: Int64Array, earlier: Int64Array, later: Int64Array, register: int) -> int:
    rating_w = max(meter[RATINGS_W], meter[RATINGS_W + 1])
    column, elapsed_ms = REGISTERS_WH + register, later[TIME_MS] - earlier[TIME_MS]
    return compute_step_wh(earlier[column], later[column], rating_w, elapsed_ms)


def write_span(meter: Int64Array, earlier: Int64Array, later: Int64Array, span: Int64Array) -> None:
    span[START_MS], span[END_MS] = earlier[TIME_MS], later[TIME_MS]
    for register in range(REGISTER_COUNT):
        span[FIRST_STEP_WH + register] = _compute_step_wh(meter, earlier, later, register)
