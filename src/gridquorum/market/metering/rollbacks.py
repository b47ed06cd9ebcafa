"""Tells a register that was turned back from one that has glitched. Kernels call these functions.

They follow each register's own value through all of a meter's readings, accepted or not, so no offset can
hide a rollback. A *jump* is a step that the card does not allow, and a *rise* is a step's excess over the
power beside it. A glitch has two opposite steps within MAX_GLITCH_MS, of which only one need be a jump:

- A fall is explained by a recent rise of its size. That rise excuses one fall, and at most its own step.
- So is a jump from an *unset* value: the first one of a new register, or 0 in a market that never counted.
- Any other jump stays open until the register continues its earlier value, and rises have undone its falls.

A jump that stays open is a rollback, unless it is a rise that a clock which was set back explains. So is a
register that keeps falling.
"""

from typing import Final

from gridquorum.market.metering.meter_table import (
    BASE,
    DEFICIT_WH,
    EXCESS_OVER_PREVIOUS_WH,
    FALL_COUNT,
    FALL_WH,
    HEIGHT,
    HISTORIES,
    HISTORY_SIZE,
    IS_EXPLAINED,
    IS_JUMP,
    JUMP_MS,
    JUMP_VALUE_WH,
    LATEST,
    LENGTH_MS,
    LOAD_WH,
    ORIGIN_HEIGHT,
    ORIGIN_MS,
    ORIGIN_WH,
    REGISTERS_WH,
    RISE_SLOT_COUNT,
    RISE_TIMES_MS,
    RISES_WH,
    TIME_MS,
    UNSET_UNTIL_MS,
    has_recorded_base,
    has_sample,
    locate_history,
)
from gridquorum.market.metering.register_steps import (
    MAX_STEP_WH,
    get_rating_w,
    get_resolution_wh,
    is_step_possible,
    measure_raw_step_wh,
    measure_step_wh,
)
from gridquorum.protocol.registers import MAX_GLITCH_MS, NOT_AVAILABLE_WH, REGISTER_COUNT
from gridquorum.protocol.units import HOUR_MS, Int64Array

# A sum of three phases can fall twice before it reads 0.
MAX_GLITCH_FALL_COUNT: Final = 2
# The largest offset of a time zone.
MAX_CLOCK_SETBACK_MS: Final = 14 * HOUR_MS
# A rise is estimated from the powers around it, so it may be off by this fraction.
RISE_TOLERANCE_DIVISOR: Final = 4
# A step of the load passes for the end of a low value only if their sizes agree to this fraction.
LOAD_STEP_TOLERANCE_DIVISOR: Final = 8
_RISE_PERIOD_MS: Final = MAX_GLITCH_MS // (RISE_SLOT_COUNT - 1)


def start_histories(meter: Int64Array, is_recorded: bool) -> None:
    """LATEST is the meter's first sample. If it `is_recorded`, people have read its registers."""
    for column in range(HISTORIES, HISTORIES + REGISTER_COUNT * HISTORY_SIZE):
        meter[column] = 0
    for register in range(0 if is_recorded else REGISTER_COUNT):
        meter[locate_history(register) + UNSET_UNTIL_MS] = meter[LATEST + TIME_MS] + MAX_GLITCH_MS


def is_failed_read(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether a register has the code for no value, or a 0 that does not only undo a recent rise."""
    is_failed = False
    for register in range(REGISTER_COUNT):
        value_wh, last_wh = sample[REGISTERS_WH + register], meter[LATEST + REGISTERS_WH + register]
        is_failed |= value_wh == NOT_AVAILABLE_WH
        if (
            value_wh == 0
            and last_wh > 0
            and has_sample(meter, LATEST)
            and not _may_be_zero(meter, sample, register)
        ):
            is_failed |= last_wh > _find_recent_rise_wh(meter[locate_history(register) :], sample[TIME_MS])
    return is_failed


def _may_be_zero(meter: Int64Array, sample: Int64Array, register: int) -> bool:
    """Whether only a record has shown another value, and the register's market has been read or is unused."""
    is_first = has_recorded_base(meter) and meter[LATEST + TIME_MS] == meter[BASE + TIME_MS]
    return bool(is_first and (sample[REGISTERS_WH + (register ^ 1)] or not get_rating_w(meter, register)))


def is_still_low(history: Int64Array) -> bool:
    """Whether a fall is open that the latest step cannot have undone."""
    return bool(history[FALL_WH] and not _covers_fall(history[EXCESS_OVER_PREVIOUS_WH], history[FALL_WH]))


def track_register(meter: Int64Array, sample: Int64Array, register: int) -> bool:
    """Add the step from LATEST to `sample`. Return whether the register has been rolled back."""
    history, latest, time_ms = meter[locate_history(register) :], meter[LATEST:], sample[TIME_MS]
    step_wh, elapsed_ms = measure_raw_step_wh(meter, register, latest, sample), time_ms - latest[TIME_MS]
    if history[UNSET_UNTIL_MS] and not (
        latest[REGISTERS_WH + register] or latest[REGISTERS_WH + (register ^ 1)]
    ):
        history[UNSET_UNTIL_MS] = time_ms + MAX_GLITCH_MS
    if is_step_possible(meter, register, step_wh, elapsed_ms):
        _add_load(history, step_wh, elapsed_ms, time_ms, get_resolution_wh(meter, register))
    elif _add_jump(history, step_wh, elapsed_ms, time_ms, _is_unset(meter, register, step_wh, time_ms)):
        history[IS_EXPLAINED] = not history[JUMP_MS]
    elif not history[JUMP_MS]:
        history[IS_EXPLAINED] = 0
        history[JUMP_MS], history[JUMP_VALUE_WH] = time_ms, sample[REGISTERS_WH + register]
        history[ORIGIN_MS], history[ORIGIN_HEIGHT] = latest[TIME_MS], latest[HEIGHT]
        history[ORIGIN_WH] = latest[REGISTERS_WH + register]
    return bool(history[JUMP_MS] and _review_jump(meter, sample, register))


def _is_unset(meter: Int64Array, register: int, step_wh: int, time_ms: int) -> bool:
    """Whether the jump `step_wh` leaves a 0, or a code that is far from the register's true value."""
    is_code = not (
        meter[LATEST + REGISTERS_WH + register]
        and is_step_possible(meter, register, abs(step_wh), MAX_GLITCH_MS)
    )
    return bool(is_code and time_ms <= meter[locate_history(register) + UNSET_UNTIL_MS])


def _add_load(history: Int64Array, step_wh: int, elapsed_ms: int, time_ms: int, resolution_wh: int) -> None:
    """Add a possible step, which also shows the power after the previous one."""
    history[FALL_COUNT], history[UNSET_UNTIL_MS] = 0, history[UNSET_UNTIL_MS] * (step_wh == 0)
    last_wh, last_ms = history[LOAD_WH], history[LENGTH_MS]
    # A step of one resolution occurs at any power above 0.
    over_previous_wh = step_wh - _scale_step_wh(last_wh * (last_wh > resolution_wh), last_ms, elapsed_ms)
    over_next_wh = last_wh - _scale_step_wh(step_wh * (step_wh > resolution_wh), elapsed_ms, last_ms)
    over_next_wh *= not history[IS_JUMP]
    is_expired = time_ms - history[JUMP_MS] > MAX_GLITCH_MS
    # No later step will be judged, so one side has to suffice for the last.
    if history[FALL_WH] and (
        _may_undo_fall(history, history[EXCESS_OVER_PREVIOUS_WH], over_next_wh)
        or (is_expired and _covers_fall(over_previous_wh, history[FALL_WH]))
    ):
        history[FALL_WH] = history[DEFICIT_WH] = 0
        _forget_rises(history)
    elif last_ms:
        if last_ms <= MAX_GLITCH_MS:
            record_rise(history, _pad_rise_wh(over_next_wh, resolution_wh, last_wh), time_ms - elapsed_ms)
        if elapsed_ms <= MAX_GLITCH_MS:
            record_rise(history, _pad_rise_wh(over_previous_wh, resolution_wh, step_wh), time_ms)
    history[IS_JUMP] = 0
    history[LOAD_WH], history[LENGTH_MS], history[EXCESS_OVER_PREVIOUS_WH] = (
        step_wh,
        elapsed_ms,
        over_previous_wh,
    )


def _add_jump(history: Int64Array, step_wh: int, elapsed_ms: int, time_ms: int, is_unset: bool) -> bool:
    """Add an impossible step, in which the last power stands in for the load. Return if it is explained."""
    load_wh = _scale_step_wh(history[LOAD_WH], history[LENGTH_MS], elapsed_ms)
    history[LOAD_WH], history[LENGTH_MS], history[EXCESS_OVER_PREVIOUS_WH] = load_wh, elapsed_ms, 0
    history[IS_JUMP] = 1
    if step_wh > 0:
        record_rise(history, step_wh - history[FALL_WH], time_ms)
        rest_wh = 0 if _covers_fall(step_wh, history[FALL_WH]) else history[FALL_WH] - step_wh
        history[FALL_WH], history[DEFICIT_WH], history[FALL_COUNT] = rest_wh, rest_wh, 0
        return is_unset
    if is_unset or -step_wh <= _find_recent_rise_wh(history, time_ms):
        _forget_rises(history)
        return True
    history[FALL_WH], history[FALL_COUNT] = history[FALL_WH] - step_wh, history[FALL_COUNT] + 1
    history[DEFICIT_WH] += load_wh - step_wh
    return False


def _review_jump(meter: Int64Array, sample: Int64Array, register: int) -> bool:
    """Close the open jump if it is over. Return whether it is a rollback."""
    history, elapsed_ms = (
        meter[locate_history(register) :],
        sample[TIME_MS] - meter[locate_history(register) + ORIGIN_MS],
    )
    step_wh = measure_step_wh(
        meter, register, history[ORIGIN_WH], sample[REGISTERS_WH + register], elapsed_ms
    )
    is_expired = sample[TIME_MS] - history[JUMP_MS] > MAX_GLITCH_MS
    if history[FALL_WH] or not is_step_possible(
        meter, register, step_wh, elapsed_ms + is_expired * MAX_CLOCK_SETBACK_MS
    ):
        return bool(is_expired or history[FALL_COUNT] > MAX_GLITCH_FALL_COUNT)
    history[JUMP_MS], history[IS_EXPLAINED] = 0, 1
    return False


def _may_undo_fall(history: Int64Array, over_previous_wh: int, over_next_wh: int) -> bool:
    """Whether a step with these two excesses may include the end of a low value."""
    tolerance_wh, rise_wh = (
        history[FALL_WH] // LOAD_STEP_TOLERANCE_DIVISOR,
        max(over_previous_wh, over_next_wh),
    )
    if min(abs(over_previous_wh), abs(over_next_wh)) >= tolerance_wh:
        return _covers_fall(rise_wh, history[FALL_WH])
    # With the power of one side, it looks like a step of the load.
    return bool(abs(rise_wh - history[DEFICIT_WH]) <= tolerance_wh)


def _covers_fall(rise_wh: int, fall_wh: int) -> bool:
    return rise_wh >= fall_wh - fall_wh // RISE_TOLERANCE_DIVISOR


def _scale_step_wh(step_wh: int, length_ms: int, elapsed_ms: int) -> int:
    """Return the energy of that step's power in `elapsed_ms`. The limits keep the product within int64."""
    return min(step_wh * min(elapsed_ms, MAX_GLITCH_MS) // max(length_ms, 1), MAX_STEP_WH)


def _pad_rise_wh(excess_wh: int, resolution_wh: int, step_wh: int) -> int:
    """Return the largest high value that can have begun in a step with `excess_wh`."""
    return min(excess_wh + excess_wh // RISE_TOLERANCE_DIVISOR + resolution_wh, step_wh) * (excess_wh > 0)


def record_rise(history: Int64Array, rise_wh: int, time_ms: int) -> None:
    slot = time_ms // _RISE_PERIOD_MS % RISE_SLOT_COUNT
    is_outdated = history[RISE_TIMES_MS + slot] // _RISE_PERIOD_MS != time_ms // _RISE_PERIOD_MS
    if is_outdated or rise_wh >= history[RISES_WH + slot]:
        history[RISES_WH + slot], history[RISE_TIMES_MS + slot] = max(rise_wh, 0), time_ms


def _find_recent_rise_wh(history: Int64Array, time_ms: int) -> int:
    rise_wh = 0
    for slot in range(RISE_SLOT_COUNT):
        if time_ms - history[RISE_TIMES_MS + slot] <= MAX_GLITCH_MS:
            rise_wh = max(rise_wh, history[RISES_WH + slot])
    return rise_wh


def _forget_rises(history: Int64Array) -> None:
    for slot in range(RISE_SLOT_COUNT):
        history[RISES_WH + slot] = 0
