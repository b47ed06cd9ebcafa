"""Tells a meter's first queue from a clock that is behind. Kernels call these functions.

Both deliver old readings, but only a queue catches up. A meter's spans therefore wait until a timely reading
*confirms* its clock. Before that, a constant delay is refused, and a step of the clock shifts the spans.
A `ReadingAfterGap` states that step. For any other reading it is inferred from the energy and the arrivals.
"""

from typing import Final

from gridquorum.market.metering.long_spans import MAX_EVEN_SPAN_MS
from gridquorum.market.metering.meter_table import (
    BASE,
    BASE_ARRIVAL_MS,
    DELAY_MS,
    DELAY_START_MS,
    IS_CLOCK_CONFIRMED,
    IS_SERVICED,
    LAST_DELAY_MS,
    LAST_SPAN,
    LAST_TIME_MS,
    REGISTER_COUNT,
    REGISTERS_WH,
    TIME_MS,
    has_sample,
)
from gridquorum.market.metering.register_checks import get_rating_w
from gridquorum.market.metering.usage import END_MS, FIRST_STEP_WH, START_MS
from gridquorum.protocol.payloads import UNKNOWN_CLOCK_STEP_MS
from gridquorum.protocol.registers import (
    is_within_rating,
)
from gridquorum.protocol.units import (
    HOUR_MS,
    INTERVAL_MS,
    MINUTE_MS,
    Int64Array,
)

# A meter that signs once per interval and sends batches has no longer delay.
MAX_TIMELY_DELAY_MS: Final = INTERVAL_MS
# A delay is constant if it stays within this tolerance for this long. A queue's falls by the whole time.
DELAY_TOLERANCE_MS, CONSTANT_DELAY_MS = 5 * MINUTE_MS, 10 * MINUTE_MS
# Between two readings of a queue, which may arrive together.
MAX_QUEUED_SPACING_MS: Final = 2 * MINUTE_MS


def detect_slow_clock(meter: Int64Array, time_ms: int, block_ms: int, founding_ms: int) -> bool:
    """Whether a fresh reading with `time_ms` is dated before the membership, or has a constant delay."""
    delay_ms = block_ms - time_ms
    if meter[IS_CLOCK_CONFIRMED] or delay_ms <= MAX_TIMELY_DELAY_MS:
        return False
    # Before the first reading, LAST_TIME_MS is the time at which the meter has joined, or 0.
    is_early = time_ms < max(founding_ms, meter[LAST_TIME_MS]) - INTERVAL_MS
    is_early = is_early and not (has_sample(meter, BASE) or meter[IS_SERVICED])
    if time_ms < meter[LAST_TIME_MS] and not is_early:  # A replay changes nothing.
        return False
    if abs(delay_ms - meter[DELAY_MS]) > DELAY_TOLERANCE_MS:
        meter[DELAY_START_MS], meter[DELAY_MS] = time_ms, delay_ms
    is_slow = bool(is_early or time_ms - meter[DELAY_START_MS] >= CONSTANT_DELAY_MS)
    if is_slow:
        record_stale_delay(meter, delay_ms)
    return is_slow


def record_stale_delay(meter: Int64Array, delay_ms: int) -> None:
    """A clock is behind by at most its readings' least delay. The rest of the base's delay was in transit."""
    meter[LAST_DELAY_MS] = min(meter[LAST_DELAY_MS], delay_ms)


def estimate_clock_step_ms(meter: Int64Array, sample: Int64Array, signed_step_ms: int, block_ms: int) -> int:
    """Return by how much the clock was set forward between the base and `sample`, or 0."""
    fall_ms = meter[LAST_DELAY_MS] - (block_ms - sample[TIME_MS])
    meter[LAST_DELAY_MS] -= fall_ms
    if meter[IS_CLOCK_CONFIRMED] or not has_sample(meter, BASE):
        return 0
    if signed_step_ms != UNKNOWN_CLOCK_STEP_MS:
        # A false step must not compress a long span's energy beyond the rating.
        elapsed_ms = sample[TIME_MS] - meter[BASE + TIME_MS] - signed_step_ms
        is_possible = elapsed_ms > 0 and _can_advance(meter, sample, elapsed_ms + MAX_QUEUED_SPACING_MS)
        return signed_step_ms if is_possible else 0
    if fall_ms <= MAX_EVEN_SPAN_MS or not _detect_clock_step(meter, sample, block_ms):
        return 0
    # Readings of a queue arrive together, so the last span's length stands in for their spacing.
    last_length_ms = min(meter[LAST_SPAN + END_MS] - meter[LAST_SPAN + START_MS], INTERVAL_MS)
    spacing_ms = max(block_ms - meter[BASE_ARRIVAL_MS], last_length_ms, 1)
    step_ms: int = max(min(sample[TIME_MS] - meter[BASE + TIME_MS] - spacing_ms, fall_ms), 0)
    return step_ms


def _detect_clock_step(meter: Int64Array, sample: Int64Array, block_ms: int) -> bool:
    """Whether a sudden fall of the delay has come without the energy of an outage."""
    # If `sample` was already late when the base arrived, both were queued, which explains the base's delay.
    queued_ms = meter[BASE_ARRIVAL_MS] - sample[TIME_MS]
    if queued_ms > MAX_TIMELY_DELAY_MS:
        return False
    elapsed_ms = block_ms - meter[BASE_ARRIVAL_MS] + MAX_QUEUED_SPACING_MS
    if not _can_advance(meter, sample, elapsed_ms):
        return False
    last, total_wh, last_total_wh = meter[LAST_SPAN:], 0, 0
    for register in range(REGISTER_COUNT):
        step_wh = sample[REGISTERS_WH + register] - meter[BASE + REGISTERS_WH + register]
        total_wh, last_total_wh = total_wh + step_wh, last_total_wh + last[FIRST_STEP_WH + register]
    # The rating allows both, so the last power decides if the two times differ enough.
    length_ms = sample[TIME_MS] - meter[BASE + TIME_MS]
    if not last[END_MS] or 2 * elapsed_ms > length_ms:
        return True
    last_w = max(last_total_wh, 0) * HOUR_MS // (last[END_MS] - last[START_MS])
    return is_within_rating(total_wh, last_w, min(2 * elapsed_ms, (elapsed_ms + length_ms) // 2))


def _can_advance(meter: Int64Array, sample: Int64Array, elapsed_ms: int) -> bool:
    """Whether the rating allows each register's step from the base to `sample` in `elapsed_ms`."""
    for register in range(REGISTER_COUNT):
        step_wh = sample[REGISTERS_WH + register] - meter[BASE + REGISTERS_WH + register]
        if step_wh < 0 or not is_within_rating(step_wh, get_rating_w(meter, register), elapsed_ms):
            return False
    return True


def confirm_clock(meter: Int64Array, time_ms: int, block_ms: int) -> bool:
    """Return whether the reading with `time_ms`, or an earlier one, was timely."""
    if block_ms - time_ms <= MAX_TIMELY_DELAY_MS:
        meter[IS_CLOCK_CONFIRMED] = 1
    return bool(meter[IS_CLOCK_CONFIRMED])
