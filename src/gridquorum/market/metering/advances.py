"""What a believed reading adds to its meter's energy. Kernels and `statement` call these functions."""

from typing import Final

from gridquorum.market.metering.clock_checks import confirm_clock, estimate_clock_step_ms
from gridquorum.market.metering.long_spans import MAX_EVEN_SPAN_MS, detect_outage, is_predecessor
from gridquorum.market.metering.meter_table import (
    BASE,
    BASE_ARRIVAL_MS,
    LAST_REFUSED,
    LAST_SPAN,
    METERING_START_MS,
    NO_SAMPLE_MS,
    PREVIOUS_BASE,
    REGISTER_COUNT,
    REGISTERS_WH,
    TIME_MS,
    copy_columns,
    has_sample,
)
from gridquorum.market.metering.register_checks import (
    BELIEVED,
    compute_divisor,
    continue_base,
    judge_registers,
    replace_base,
    write_span,
)
from gridquorum.market.metering.spike_matches import MATCH_COLUMN_COUNT, confirm_match, write_match
from gridquorum.market.metering.usage import (
    END_MS,
    FIRST_STEP_WH,
    IS_OUTAGE,
    METER,
    SPAN_COLUMN_COUNT,
    START_MS,
)
from gridquorum.protocol.registers import MAX_RESOLUTION_WH
from gridquorum.protocol.units import (
    INTERVAL_MS,
    Int64Array,
)

# An advance is a row. It begins with the span from the base, and then has the one from the last refused
# reading; the end of either is 0 if there is none. CLOCK_STEP_MS is to be added to the held spans' times.
TAIL: Final = SPAN_COLUMN_COUNT
# It ends with a match of `spike_matches.py`.
HOLD, CLOCK_STEP_MS, MATCH = range(2 * SPAN_COLUMN_COUNT, 2 * SPAN_COLUMN_COUNT + 3)
ADVANCE_COLUMN_COUNT: Final = MATCH + MATCH_COLUMN_COUNT
# Why its span is not billed yet; see `held_spans.py`.
NO_HOLD, CLOCK_HOLD, BOUNDARY_HOLD = range(3)
# A step is a jump if it exceeds the previous power's by this energy and by 2% of an interval's.
MIN_JUMP_WH: Final = 1_000
MIN_JUMP_MS: Final = INTERVAL_MS // 50


def advance_meter(
    meter: Int64Array,
    sample: Int64Array,
    signed_step_ms: int,
    block_ms: int,
    is_believed: bool,
    advance: Int64Array,
) -> int:
    """Return the result of `judge_registers`, and write `advance` if that is BELIEVED.

    `is_believed` imposes the ledger's verdict on a `meter` that lacks earlier readings.
    """
    if sample[TIME_MS] <= meter[METERING_START_MS]:  # The installer may still reset the registers.
        meter[BASE + TIME_MS] = meter[LAST_REFUSED + TIME_MS] = NO_SAMPLE_MS
    clock_step_ms = estimate_clock_step_ms(meter, sample, signed_step_ms, block_ms)
    if clock_step_ms:
        meter[LAST_REFUSED + TIME_MS] = NO_SAMPLE_MS
    if has_sample(meter, LAST_REFUSED):
        write_span(meter, meter[LAST_REFUSED:], sample, advance[TAIL:])
        write_match(meter, advance[TAIL:], advance[MATCH:])
    result = judge_registers(meter, sample, advance)
    confirm_match(meter, advance[MATCH:])
    if result != BELIEVED:
        if not is_believed:
            return result
        continue_base(meter, sample, advance)
        replace_base(meter, sample)
    meter[BASE_ARRIVAL_MS] = block_ms
    advance[CLOCK_STEP_MS] = clock_step_ms
    if advance[END_MS]:
        advance[START_MS] += clock_step_ms
        meter[PREVIOUS_BASE + TIME_MS] += clock_step_ms
        advance[IS_OUTAGE] = detect_outage(meter[LAST_SPAN:], advance)
    if not confirm_clock(meter, sample[TIME_MS], block_ms):
        advance[HOLD] = CLOCK_HOLD
    elif _is_boundary_jump(meter[LAST_SPAN:], advance, sample):
        advance[HOLD] = BOUNDARY_HOLD
    if advance[END_MS]:
        copy_columns(advance, meter[LAST_SPAN:], SPAN_COLUMN_COUNT)
        meter[LAST_SPAN + METER] = 0  # A join changes the indexes.
        _remove_time_before(advance, meter[METERING_START_MS])
    return BELIEVED


def _remove_time_before(span: Int64Array, start_ms: int) -> None:
    """Interpolate the registers at `start_ms`, if that is within `span`."""
    if span[START_MS] < start_ms < span[END_MS]:
        for column in range(FIRST_STEP_WH, IS_OUTAGE):
            span[column] += span[column] * (span[START_MS] - start_ms) // (span[END_MS] - span[START_MS])
        span[START_MS] = start_ms


def advance_suspended_meter(meter: Int64Array, time_ms: int, block_ms: int, advance: Int64Array) -> None:
    """Its readings have no span, but may release those from before the suspension."""
    advance[HOLD] = NO_HOLD if confirm_clock(meter, time_ms, block_ms) else CLOCK_HOLD


def _is_boundary_jump(last: Int64Array, span: Int64Array, sample: Int64Array) -> bool:
    """Whether `span` ends its interval at a much higher power than `last`, which is in that interval."""
    start_ms, length_ms = span[START_MS] // INTERVAL_MS * INTERVAL_MS, span[END_MS] - span[START_MS]
    if span[END_MS] < start_ms + INTERVAL_MS or length_ms > MAX_EVEN_SPAN_MS:
        return False
    if not is_predecessor(last, span):
        return False
    for register in range(REGISTER_COUNT):
        last_wh, step_wh = max(last[FIRST_STEP_WH + register], 0), max(span[FIRST_STEP_WH + register], 0)
        # Unlike the meter's resolution, `statement` can compute this from three readings.
        rounding_wh = compute_divisor(compute_divisor(last_wh, step_wh), sample[REGISTERS_WH + register])
        # A register that had only read 0 would otherwise pass any value off as its resolution.
        rounding_wh = compute_divisor(rounding_wh, sample[REGISTERS_WH + (register ^ 1)])
        rounding_wh = min(rounding_wh, MAX_RESOLUTION_WH)
        limit_wh = (last_wh + rounding_wh) * (length_ms + MIN_JUMP_MS) // (last[END_MS] - last[START_MS])
        if step_wh > limit_wh + rounding_wh + MIN_JUMP_WH:
            return True
    return False
