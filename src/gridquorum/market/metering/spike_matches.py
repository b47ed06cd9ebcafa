"""Matches a register's fall with the earlier spike that it undoes. Kernels call these functions."""

from typing import Final

from gridquorum.market.metering.meter_table import (
    BASE,
    LAST_REFUSED,
    LAST_SPAN,
    REGISTER_COUNT,
    RISES_WH,
    SPIKE_SLOT_COUNT,
    SPIKE_TIMES_MS,
    SPIKES_WH,
    UNDONE_TIMES_MS,
)
from gridquorum.market.metering.register_checks import MAX_GLITCH_MS, MAX_STEP_WH, write_span
from gridquorum.market.metering.usage import END_MS, FIRST_STEP_WH, SPAN_COLUMN_COUNT, START_MS
from gridquorum.protocol.units import Int64Array

# A match is a row. It begins with the span of the fall, whose steps are replaced by the registers' errors.
# Then comes by register the end of the span that has added its error, or 0 if no spike matches.
SPIKE_ENDS_MS: Final = SPAN_COLUMN_COUNT
MATCH_COLUMN_COUNT: Final = SPIKE_ENDS_MS + REGISTER_COUNT
# The terms of an interval with a smaller spike are not kept.
MIN_SPIKE_WH: Final = 1_000


def write_match(meter: Int64Array, tail: Int64Array, match: Int64Array) -> None:
    """`tail` is the span from the last refused reading. Call it before `judge_registers` clears spikes."""
    write_span(meter, meter[BASE:], meter[LAST_REFUSED:], match)
    length_ms = min(match[END_MS] - match[START_MS], MAX_GLITCH_MS)
    for register in range(REGISTER_COUNT):
        fall_wh = -match[FIRST_STEP_WH + register]
        # The lower of the two adjacent powers, so that a change of load does not count as an error.
        error_wh = fall_wh + min(
            _scale_step_wh(meter[LAST_SPAN:], register, length_ms), _scale_step_wh(tail, register, length_ms)
        )
        # A spike in the span before the fall is left to the BOUNDARY_HOLD of `held_spans.py`.
        if fall_wh <= 0 or meter[RISES_WH + register] >= max(fall_wh, 3 * error_wh // 4):
            continue
        # A spike of over twice the error is a change of load.
        best_wh = 2 * error_wh + 1
        for slot in range(register * SPIKE_SLOT_COUNT, (register + 1) * SPIKE_SLOT_COUNT):
            spike_wh, end_ms = meter[SPIKES_WH + slot], meter[SPIKE_TIMES_MS + slot]
            is_recent = match[END_MS] - end_ms <= MAX_GLITCH_MS
            if is_recent and max(fall_wh, 3 * error_wh // 4, MIN_SPIKE_WH) <= spike_wh < best_wh:
                best_wh, match[SPIKE_ENDS_MS + register] = spike_wh, end_ms
        match[FIRST_STEP_WH + register] = min(error_wh, best_wh)


def confirm_match(meter: Int64Array, match: Int64Array) -> None:
    """Clear the registers of `match` whose fall `judge_registers` has not taken for the end of a spike."""
    for register in range(REGISTER_COUNT):
        match[SPIKE_ENDS_MS + register] *= meter[UNDONE_TIMES_MS + register] == match[END_MS]


def _scale_step_wh(span: Int64Array, register: int, length_ms: int) -> int:
    step_wh: int = min(max(span[FIRST_STEP_WH + register], 0), MAX_STEP_WH)
    span_ms: int = max(span[END_MS] - span[START_MS], 1)
    return min(step_wh * length_ms // span_ms, MAX_STEP_WH)
