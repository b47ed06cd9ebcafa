"""Whether a reading's registers are accepted. Kernels call these functions.

A reading is compared with the meter's *base*, its last accepted one. Each register less its offset must have
advanced by no more than the card allows. The register alone may do so instead, since a gateway that has lost
its state starts at offsets of 0. Any other reading is refused, and so is one with a register that shows no
value. `rollbacks.py` decides whether the base was wrong, and whether the meter is suspended.

A record's opening value that the meter has never shown is no rollback, but a wrong record. The first reading
then stands in for it. A thief gains nothing by that: it could as well turn back to the stated value.
"""

from typing import Final

from gridquorum.market.metering.meter_table import (
    BASE,
    EXCESSES_WH,
    HEIGHT,
    HISTORY_SIZE,
    IS_EXPLAINED,
    IS_REFUSED,
    JUMP_MS,
    JUMP_VALUE_WH,
    LAST_ADVANCE_MS,
    LATEST,
    METERING_START_MS,
    NO_SAMPLE_MS,
    OFFSETS_WH,
    OPENING,
    ORIGIN_HEIGHT,
    ORIGIN_MS,
    REBASE_MS,
    REGISTERS_WH,
    SAMPLE_SIZE,
    TIME_MS,
    UNCOUNTED_MS,
    UNCOUNTED_WH,
    copy_columns,
    has_recorded_base,
    has_sample,
    locate_history,
)
from gridquorum.market.metering.register_steps import (
    get_rating_w,
    is_step_possible,
    measure_net_step_wh,
    measure_raw_step_wh,
    measure_step_wh,
)
from gridquorum.market.metering.rollbacks import (
    is_failed_read,
    is_still_low,
    start_histories,
    track_register,
)
from gridquorum.market.metering.usage import END_MS, FIRST_STEP_WH, START_MS
from gridquorum.protocol.registers import (
    MAX_GLITCH_MS,
    REGISTER_COUNT,
    ROUNDING_ALLOWANCE_WH,
    is_within_rating,
)
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MINUTE_MS, Int64Array

# The results of `validate_registers`. That of a rollback is ROLLED_BACK plus its register.
VALID, REFUSED, ROLLED_BACK = range(3)
_IMPOSSIBLE: Final = -1
# A gateway signs once a minute.
_MAX_SAMPLED_SPAN_MS: Final = 2 * MINUTE_MS


def validate_registers(meter: Int64Array, sample: Int64Array, span: Int64Array) -> int:
    """A valid `sample` writes its `span`, unless it has the base's time or is the first base."""
    base, is_valid = meter[BASE:], True
    _prepare_base(meter, sample[TIME_MS])
    if is_failed_read(meter, sample):
        meter[IS_REFUSED] = 1
        return REFUSED
    if not has_sample(meter, BASE):
        _start_at_sample(meter, sample, False)
        return VALID
    for register in range(REGISTER_COUNT):
        step_wh = _find_step_wh(meter, sample, register)
        if track_register(meter, sample, register):
            if not _is_opening_refuted(meter, sample, register):
                return ROLLED_BACK + register
            _replace_opening(meter, register)
            step_wh = _find_step_wh(meter, sample, register)
        span[FIRST_STEP_WH + register] = step_wh
        is_valid &= step_wh != _IMPOSSIBLE
        # A low value that has passed the base again is still low.
        has_offset = sample[OFFSETS_WH + register] != 0 or base[OFFSETS_WH + register] != 0
        is_valid &= has_offset or not is_still_low(meter[locate_history(register) :])
    copy_columns(sample, meter[LATEST:], SAMPLE_SIZE)
    meter[IS_REFUSED] = not is_valid
    # Otherwise the next span includes this step.
    if is_valid and sample[TIME_MS] > base[TIME_MS]:
        span[START_MS], span[END_MS] = base[TIME_MS], sample[TIME_MS]
        _record_excesses(meter, span)
        _record_advance(meter, span)
        for register in range(REGISTER_COUNT):
            span[FIRST_STEP_WH + register] -= _take_overcount_wh(
                meter, sample, register, span[FIRST_STEP_WH + register]
            )
        copy_columns(sample, base, SAMPLE_SIZE)
    return VALID if is_valid else REFUSED


def can_follow(meter: Int64Array, earlier: Int64Array, later: Int64Array) -> bool:
    elapsed_ms, is_possible = later[TIME_MS] - earlier[TIME_MS], True
    for register in range(REGISTER_COUNT):
        is_possible &= is_step_possible(
            meter, register, measure_net_step_wh(meter, register, earlier, later), elapsed_ms
        ) or is_step_possible(
            meter, register, measure_raw_step_wh(meter, register, earlier, later), elapsed_ms
        )
    return is_possible


def _prepare_base(meter: Int64Array, time_ms: int) -> None:
    """Apply what the meter's records say about a reading with `time_ms`."""
    if 0 <= meter[OPENING + TIME_MS] <= time_ms and not meter[REBASE_MS]:
        _start_at_sample(meter, meter[OPENING:], True)
        meter[OPENING + TIME_MS] = NO_SAMPLE_MS
    elif time_ms < meter[METERING_START_MS]:  # The installer may still reset the registers.
        meter[BASE + TIME_MS] = meter[LATEST + TIME_MS] = NO_SAMPLE_MS


def _is_opening_refuted(meter: Int64Array, sample: Int64Array, register: int) -> bool:
    """Whether the register's open jump has left the recorded opening value, and `sample` continues it."""
    history, base = meter[locate_history(register) :], meter[BASE:]
    elapsed_ms = sample[TIME_MS] - history[JUMP_MS]
    step_wh = measure_step_wh(
        meter, register, history[JUMP_VALUE_WH], sample[REGISTERS_WH + register], elapsed_ms
    )
    is_first = history[ORIGIN_MS] == base[TIME_MS] and history[ORIGIN_HEIGHT] == base[HEIGHT]
    return bool(
        has_recorded_base(meter) and is_first and is_step_possible(meter, register, step_wh, elapsed_ms)
    )


def _replace_opening(meter: Int64Array, register: int) -> None:
    history = meter[locate_history(register) :]
    meter[BASE + REGISTERS_WH + register] = meter[OPENING + REGISTERS_WH + register] = history[JUMP_VALUE_WH]
    for column in range(HISTORY_SIZE):
        history[column] = 0


def _start_at_sample(meter: Int64Array, sample: Int64Array, is_recorded: bool) -> None:
    copy_columns(sample, meter[BASE:], SAMPLE_SIZE)
    copy_columns(sample, meter[LATEST:], SAMPLE_SIZE)
    meter[IS_REFUSED], meter[LAST_ADVANCE_MS] = 0, sample[TIME_MS]
    start_histories(meter, is_recorded)


def _find_step_wh(meter: Int64Array, sample: Int64Array, register: int) -> int:
    """Return the load's part of the step from the base, or _IMPOSSIBLE."""
    base = meter[BASE:]
    net_wh, raw_wh = (
        measure_net_step_wh(meter, register, base, sample),
        measure_raw_step_wh(meter, register, base, sample),
    )
    # An offset can have taken in the energy of a time without values, or with a wrong clock.
    is_gap = meter[IS_REFUSED] or sample[TIME_MS] - base[TIME_MS] > _MAX_SAMPLED_SPAN_MS
    first_wh, second_wh = (raw_wh, net_wh) if is_gap else (net_wh, raw_wh)
    if _is_allowed(meter, register, first_wh, sample[TIME_MS] - base[TIME_MS]):
        return first_wh
    if _is_allowed(meter, register, second_wh, sample[TIME_MS] - base[TIME_MS]):
        return second_wh
    # The base itself may have been wrong.
    step_wh, elapsed_ms = (
        measure_raw_step_wh(meter, register, meter[LATEST:], sample),
        sample[TIME_MS] - meter[LATEST + TIME_MS],
    )
    is_continued = meter[locate_history(register) + IS_EXPLAINED] and elapsed_ms > 0
    return step_wh if is_continued and _is_allowed(meter, register, step_wh, elapsed_ms) else _IMPOSSIBLE


def _is_allowed(meter: Int64Array, register: int, step_wh: int, elapsed_ms: int) -> bool:
    """The resolution and the sample age excuse an excess over the rating once, and not in every step."""
    total_wh = step_wh + meter[EXCESSES_WH + register]
    return step_wh == 0 or (step_wh > 0 and is_step_possible(meter, register, total_wh, elapsed_ms))


def _record_excesses(meter: Int64Array, span: Int64Array) -> None:
    elapsed_ms = span[END_MS] - span[START_MS]
    for register in range(REGISTER_COUNT):
        excess_wh = meter[EXCESSES_WH + register] + span[FIRST_STEP_WH + register] - ROUNDING_ALLOWANCE_WH
        rating_w = get_rating_w(meter, register)
        is_covered = is_within_rating(excess_wh, rating_w, elapsed_ms)
        meter[EXCESSES_WH + register] = 0 if is_covered else excess_wh - rating_w * elapsed_ms // HOUR_MS


def _record_advance(meter: Int64Array, span: Int64Array) -> None:
    """After an outage, the energy may have flowed at the rating from the span's start on."""
    for register in range(REGISTER_COUNT):
        step_wh, end_ms = span[FIRST_STEP_WH + register], span[END_MS]
        if step_wh > 0:
            if end_ms - span[START_MS] > INTERVAL_MS:
                duration_ms = step_wh * HOUR_MS // max(get_rating_w(meter, register), 1) + 1
                end_ms = min(end_ms, span[START_MS] + duration_ms)
            meter[LAST_ADVANCE_MS] = max(meter[LAST_ADVANCE_MS], end_ms)


def _take_overcount_wh(meter: Int64Array, sample: Int64Array, register: int, step_wh: int) -> int:
    """Return what the spans have counted of a glitch that has ended, if only its fall was a jump."""
    history, time_ms = meter[locate_history(register) :], sample[TIME_MS]
    change_wh = measure_raw_step_wh(meter, register, meter[BASE:], sample) - step_wh
    if time_ms - history[UNCOUNTED_MS] > 2 * MAX_GLITCH_MS:
        history[UNCOUNTED_WH] = 0
    if change_wh:
        history[UNCOUNTED_WH], history[UNCOUNTED_MS] = history[UNCOUNTED_WH] + change_wh, time_ms
    overcount_wh: int = max(-history[UNCOUNTED_WH], 0) * history[IS_EXPLAINED]
    history[UNCOUNTED_WH], history[IS_EXPLAINED] = history[UNCOUNTED_WH] + overcount_wh, 0
    # A larger amount is the jump from an unset value.
    return overcount_wh if is_step_possible(meter, register, overcount_wh, MAX_GLITCH_MS) else 0
