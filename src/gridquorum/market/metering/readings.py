"""Which readings are believed.

A reading is compared with the meter's base, its last believed reading. Every register must have advanced
by no more than the meter's rating allows. Otherwise the reading is refused and the base kept:

- A register that reads 0 is a known fault of meters, and has no further consequence. Nor has an advance
  that a clock which was set back explains.
- Other refused values were a glitch, such as a sum that lacked a phase, if a later reading continues the
  base.
- They were a rollback if that reading continues them instead, if they keep falling, or if they last. The
  meter is then suspended until a signed service record, because its registers pass the base again without
  having counted the energy between.

A meter's first base must be recent. A clock that is months behind would otherwise spread its energy over
them.

Registers are cumulative, so lost readings lose no energy. The hash chain is checked where they are adjacent.

As in `market/verdicts.py`, a reading has one verdict: it uses up its sequence number even if it is refused,
and a copy gets the first verdict or, once that is forgotten, REPLAY.
"""

from typing import Annotated, Final, NamedTuple, cast

import numpy as np

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.market.metering.meter_table import (
    BASE,
    COLUMN_COUNT,
    DIGEST,
    DIGEST_WORD_COUNT,
    GLITCH_FALL_COUNT,
    GLITCH_START_MS,
    HEIGHT,
    IS_SERVICED,
    IS_SUSPENDED,
    LAST_REFUSED,
    LAST_TIME_MS,
    LINK_COUNT,
    LINK_HEIGHT,
    LINK_SIZE,
    LINKS,
    NEXT_SEQUENCE,
    NO_SAMPLE_MS,
    PREVIOUS_BASE,
    RATINGS_W,
    RECENT_READING_COUNT,
    REGISTER_COUNT,
    REGISTERS_WH,
    SAMPLE_SIZE,
    SEQUENCE,
    TIME_MS,
    VERDICT_COUNT,
    VERDICTS,
)
from gridquorum.market.metering.usage import END_MS, METER, SPAN_COLUMN_COUNT, START_MS
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, REMEMBERED_READING_COUNT, Reading
from gridquorum.protocol.registers import compute_step_wh
from gridquorum.protocol.units import HOUR_MS, INTERVAL_MS, MAX_CLOCK_STEP_MS, MINUTE_MS, Int64Array

ROUNDING_ALLOWANCE_WH: Final = 2
# Whatever its card says. An interval's energy at any price then fits int64.
MAX_RATING_W: Final = 1 << 36
# Between two believed readings: 27 hours at 20 GW. Times HOUR_MS, it fits int64.
MAX_STEP_WH: Final = 1 << 39
MAX_GLITCH_MS: Final = 90 * MINUTE_MS
# A sum of three phases can fall twice before it reads 0.
MAX_GLITCH_FALL_COUNT: Final = 2
RULE_ROLLBACK: Final = "meter_rollback"
RULE_EQUIVOCATION: Final = "meter_equivocation"

# The columns of a reading: a sample, a link and the previous digest.
_LINK, _PREVIOUS_DIGEST = SAMPLE_SIZE, SAMPLE_SIZE + LINK_SIZE
_READING_SIZE: Final = _PREVIOUS_DIGEST + DIGEST_WORD_COUNT
# The columns of a verdict: a span, whose end is 0 if there is none, the reason, and a violation.
_REASON, _HAS_VIOLATION, _FIRST_HEIGHT, _NUMBERS = range(SPAN_COLUMN_COUNT, SPAN_COLUMN_COUNT + 4)
_ROLLBACK_NUMBERS: Final = ("register", "base_wh", "refused_wh", "next_wh")
_VERDICT_SIZE: Final = _NUMBERS + len(_ROLLBACK_NUMBERS)
ACCEPTED: Final = -1
_NO_REGISTER: Final = -1
_NO_VERDICT: Final = -2
# The part of a remembered verdict that is not from the digest.
_VERDICT_MASK: Final = 0xFF


class Violation(NamedTuple):
    rule: str
    first_height: int
    numbers: tuple[tuple[str, int], ...]


class Verdicts(NamedTuple):
    # By reading: a Reason, or ACCEPTED.
    reasons: Int64Array
    # In the order in which the readings were judged. A violation follows its meter.
    spans: Int64Array
    violations: list[tuple[int, Violation]]


def judge_readings(
    table: Int64Array,
    meters: Int64Array,
    columns: ReadingColumns,
    unsettled_interval: int,
    time_ms: int,
    height: int,
) -> Verdicts:
    """Judge readings that the keys of `meters` signed, in the block with `time_ms` and `height`.

    Updates `table`, to which nothing else may refer yet.
    """
    heights = np.full(len(meters), height)
    digests = columns.digests.view("<i8"), columns.previous_digests.view("<i8")
    readings = np.column_stack(
        (columns.times_ms, heights, columns.registers_wh, columns.sequences, heights, *digests)
    )
    # By sequence number, so that the leader's order of batches cannot make a reading stale.
    order = np.argsort(columns.sequences, kind="stable")
    grouped = order[np.argsort(meters[order], kind="stable")]
    starts = np.flatnonzero(np.diff(meters[grouped], prepend=-1))
    groups = meters[grouped[starts]], starts, np.flatnonzero(np.diff(meters[grouped], append=-1))
    verdicts = np.zeros((len(meters), _VERDICT_SIZE), np.int64)
    limits_ms = min(unsettled_interval * INTERVAL_MS, time_ms) - INTERVAL_MS, time_ms + MAX_CLOCK_SKEW_MS
    _judge_readings(0, len(starts), *groups, grouped, readings, *limits_ms, table, verdicts)
    spans = verdicts[order[verdicts[order, END_MS] > 0], :SPAN_COLUMN_COUNT]
    violations = map(_read_violation, verdicts[order[verdicts[order, _HAS_VIOLATION] > 0]].tolist())
    return Verdicts(verdicts[:, _REASON], spans, list(violations))


def predict_change(meter: Int64Array, entry: Entry) -> bool | None:
    """Whether `judge_readings` would change `meter` in a block that is late enough for the entry's reading.

    It is quick, and knows a repeated reading and the next one. For any other it returns None.
    """
    reading, word = cast(Reading, entry.payload), int.from_bytes(entry.digest[:8], "little", signed=True)
    if not ((meter[VERDICTS:] ^ word) & ~_VERDICT_MASK).all():
        return False
    return bool(reading.sequence >= meter[NEXT_SEQUENCE] and reading.time_ms >= meter[LAST_TIME_MS]) or None


def remember_verdict(meter: Int64Array, link: Int64Array, reason: int) -> None:
    column = VERDICTS + meter[VERDICT_COUNT] % REMEMBERED_READING_COUNT
    meter[column] = (link[DIGEST] & ~_VERDICT_MASK) | (reason - _NO_VERDICT)
    meter[VERDICT_COUNT] += 1


def list_last_spans(table: Int64Array, meters: Int64Array) -> Int64Array:
    """Return each span between the last two believed readings, or zeros if a refused one has followed."""
    spans = np.zeros((len(meters), SPAN_COLUMN_COUNT), np.int64)
    _list_last_spans(0, len(meters), meters, table, spans)
    return spans


def _read_violation(verdict: list[int]) -> tuple[int, Violation]:
    if verdict[_REASON] == Reason.EQUIVOCATION:
        rule, numbers = RULE_EQUIVOCATION, [("sequence", verdict[_NUMBERS])]
    else:
        rule, numbers = RULE_ROLLBACK, list(zip(_ROLLBACK_NUMBERS, verdict[_NUMBERS:], strict=True))
    return verdict[METER], Violation(rule, verdict[_FIRST_HEIGHT], tuple(numbers))


@kernel
def _judge_readings(
    start: int,
    stop: int,
    meters: Annotated[Int64Array, Indexes("row", "meter")],
    first_positions: Annotated[Int64Array, Indexes("row", "reading")],
    last_positions: Annotated[Int64Array, Indexes("row", "reading")],
    grouped: Annotated[Int64Array, Indexes("reading", "reading")],
    readings: Annotated[Int64Array, Input(np.int64, "reading", _READING_SIZE)],
    oldest_ms: int,
    latest_ms: int,
    table: Annotated[Int64Array, Output(np.int64, "meter", COLUMN_COUNT)],
    verdicts: Annotated[Int64Array, Output(np.int64, "reading", _VERDICT_SIZE)],
) -> None:
    for row in range(start, stop):
        for position in range(first_positions[row], last_positions[row] + 1):
            reading, verdict = readings[grouped[position]], verdicts[grouped[position]]
            verdict[METER] = meters[row]
            verdict[_REASON] = _judge_reading(table[meters[row]], reading, oldest_ms, latest_ms, verdict)


@kernel
def _list_last_spans(
    start: int,
    stop: int,
    meters: Annotated[Int64Array, Indexes("row", "meter")],
    table: Annotated[Int64Array, Input(np.int64, "meter", COLUMN_COUNT)],
    spans: Annotated[Int64Array, Output(np.int64, "row", SPAN_COLUMN_COUNT)],
) -> None:
    for row in range(start, stop):
        meter, spans[row, METER] = table[meters[row]], meters[row]
        if _has_sample(meter, PREVIOUS_BASE) and not (
            _has_sample(meter, LAST_REFUSED) or meter[IS_SUSPENDED]
        ):
            _write_span(meter, meter[PREVIOUS_BASE:], meter[BASE:], spans[row])


def _judge_reading(
    meter: Int64Array, reading: Int64Array, oldest_ms: int, latest_ms: int, verdict: Int64Array
) -> int:
    link = reading[_LINK:]
    reason = _find_verdict(meter, link)
    if reason != _NO_VERDICT:
        return Reason.DUPLICATE.value if reason == ACCEPTED else reason
    reason = _judge_new_reading(meter, reading, oldest_ms, latest_ms, verdict)
    # Anyone can repeat a replay, which must not displace the verdicts. It stays one without a record.
    if reason != Reason.REPLAY.value:
        remember_verdict(meter, link, reason)
        meter[NEXT_SEQUENCE] = max(meter[NEXT_SEQUENCE], link[SEQUENCE] + 1)
    return reason


def _find_verdict(meter: Int64Array, link: Int64Array) -> int:
    for column in range(VERDICTS, VERDICTS + min(meter[VERDICT_COUNT], REMEMBERED_READING_COUNT)):
        if (meter[column] ^ link[DIGEST]) & ~_VERDICT_MASK == 0:
            reason: int = (meter[column] & _VERDICT_MASK) + _NO_VERDICT
            return reason
    return _NO_VERDICT


def _judge_new_reading(
    meter: Int64Array, reading: Int64Array, oldest_ms: int, latest_ms: int, verdict: Int64Array
) -> int:
    time_ms, is_fresh = reading[TIME_MS], reading[_LINK + SEQUENCE] >= meter[NEXT_SEQUENCE]
    link_count = min(meter[LINK_COUNT], RECENT_READING_COUNT)
    links_end = LINKS + link_count * LINK_SIZE
    for link in range(LINKS, links_end, LINK_SIZE):
        if _are_digests_equal(meter[link + DIGEST :], reading[_LINK + DIGEST :]):
            return Reason.REPLAY.value
    if time_ms > latest_ms:
        return Reason.FUTURE_READING.value if is_fresh else Reason.REPLAY.value
    # A reading from before the last one's predecessors may be a replay from before a service record.
    if time_ms >= meter[LAST_TIME_MS] or not meter[IS_SERVICED]:
        for link in range(LINKS, links_end, LINK_SIZE):
            if _conflicts_with_link(reading, meter[link:]):
                verdict[_HAS_VIOLATION], meter[IS_SUSPENDED] = 1 - meter[IS_SUSPENDED], 1
                verdict[_FIRST_HEIGHT], verdict[_NUMBERS] = meter[link + LINK_HEIGHT], meter[link + SEQUENCE]
                return Reason.EQUIVOCATION.value
    if time_ms < meter[LAST_TIME_MS] or not is_fresh:
        return Reason.REPLAY.value
    if not _has_sample(meter, BASE) and time_ms < oldest_ms:
        return Reason.STALE_READING.value
    if link_count == RECENT_READING_COUNT:
        link_count -= 1
        _copy_columns(meter[LINKS + LINK_SIZE :], meter[LINKS:], link_count * LINK_SIZE)
    _copy_columns(reading[_LINK:], meter[LINKS + max(link_count, 0) * LINK_SIZE :], LINK_SIZE)
    meter[LINK_COUNT], meter[LAST_TIME_MS] = link_count + 1, time_ms
    if meter[IS_SUSPENDED]:
        return Reason.METER_SUSPENDED.value
    return ACCEPTED if _judge_registers(meter, reading, verdict) else Reason.IMPLAUSIBLE_REGISTER.value


def _conflicts_with_link(reading: Int64Array, link: Int64Array) -> bool:
    if link[SEQUENCE] + 1 == reading[_LINK + SEQUENCE]:
        return not _are_digests_equal(link[DIGEST:], reading[_PREVIOUS_DIGEST:])
    return bool(link[SEQUENCE] == reading[_LINK + SEQUENCE])


def _judge_registers(meter: Int64Array, sample: Int64Array, verdict: Int64Array) -> bool:
    """Return whether `sample` is believed."""
    base = meter[BASE:]
    if _has_sample(meter, BASE):
        if _find_implausible_register(meter, base, sample, 0, 0) != _NO_REGISTER:
            is_early = _find_implausible_register(meter, base, sample, MAX_CLOCK_STEP_MS, 0) == _NO_REGISTER
            if not is_early and _find_implausible_register(meter, base, sample, 0, 1) != _NO_REGISTER:
                _extend_glitch(meter, sample, verdict)
            return False
        if _has_sample(meter, LAST_REFUSED) and _continues_glitch(meter, sample):
            _suspend_meter(meter, sample, verdict)
            return False
        if sample[TIME_MS] == base[TIME_MS]:  # The next span will include this step.
            return True
        _write_span(meter, base, sample, verdict)
        _copy_columns(base, meter[PREVIOUS_BASE:], SAMPLE_SIZE)
        meter[LAST_REFUSED + TIME_MS] = NO_SAMPLE_MS
    _copy_columns(sample, base, SAMPLE_SIZE)
    return True


def _extend_glitch(meter: Int64Array, sample: Int64Array, verdict: Int64Array) -> None:
    has_glitch, has_fallen = _has_sample(meter, LAST_REFUSED), False
    for register in range(REGISTER_COUNT):
        has_fallen |= (
            _compute_step_wh(meter, meter[LAST_REFUSED if has_glitch else BASE :], sample, register) < 0
        )
    fall_count = (meter[GLITCH_FALL_COUNT] * has_glitch + 1) * has_fallen
    if not has_glitch:
        meter[GLITCH_START_MS] = sample[TIME_MS]
    if fall_count > MAX_GLITCH_FALL_COUNT or sample[TIME_MS] - meter[GLITCH_START_MS] > MAX_GLITCH_MS:
        _suspend_meter(meter, sample, verdict)
    else:
        meter[GLITCH_FALL_COUNT] = fall_count
        _copy_columns(sample, meter[LAST_REFUSED:], SAMPLE_SIZE)


def _continues_glitch(meter: Int64Array, sample: Int64Array) -> bool:
    """`sample` is plausible after the base. If it also is after the last refused one, the power decides."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    if _find_implausible_register(meter, refused, sample, 0, 0) != _NO_REGISTER:
        return False
    if not _has_sample(meter, PREVIOUS_BASE):
        return True
    register = _find_refused_register(meter)
    last_w = _compute_power_w(meter, meter[PREVIOUS_BASE:], base, register)
    from_refused_w = _compute_power_w(meter, refused, sample, register)
    return abs(from_refused_w - last_w) < abs(_compute_power_w(meter, base, sample, register) - last_w)


def _suspend_meter(meter: Int64Array, sample: Int64Array, verdict: Int64Array) -> None:
    register = _find_refused_register(meter)
    column = REGISTERS_WH + register
    meter[IS_SUSPENDED], verdict[_HAS_VIOLATION], verdict[_FIRST_HEIGHT] = 1, 1, meter[BASE + HEIGHT]
    verdict[_NUMBERS], verdict[_NUMBERS + 1] = register, meter[BASE + column]
    verdict[_NUMBERS + 2], verdict[_NUMBERS + 3] = meter[LAST_REFUSED + column], sample[column]


def _find_refused_register(meter: Int64Array) -> int:
    return max(_find_implausible_register(meter, meter[BASE:], meter[LAST_REFUSED:], 0, 0), 0)


def _find_implausible_register(
    meter: Int64Array, earlier: Int64Array, later: Int64Array, extra_ms: int, min_value_wh: int
) -> int:
    """Return the first one among those that read at least `min_value_wh` in `later`."""
    elapsed_ms = later[TIME_MS] - earlier[TIME_MS] + extra_ms
    for register in range(REGISTER_COUNT):
        step_wh = _compute_step_wh(meter, earlier, later, register)
        rating_w = min(meter[RATINGS_W + register // 2], MAX_RATING_W)
        if later[REGISTERS_WH + register] >= min_value_wh and not _is_plausible(
            step_wh, rating_w, elapsed_ms
        ):
            return register
    return _NO_REGISTER


def _is_plausible(step_wh: int, rating_w: int, elapsed_ms: int) -> bool:
    if step_wh < 0 or step_wh > MAX_STEP_WH:
        return False
    # The product of `rating_w` and `elapsed_ms` may exceed int64.
    energy_w_ms = (step_wh - ROUNDING_ALLOWANCE_WH) * HOUR_MS
    return energy_w_ms <= 0 or (rating_w > 0 and elapsed_ms > (energy_w_ms - 1) // rating_w)


def _compute_power_w(meter: Int64Array, earlier: Int64Array, later: Int64Array, register: int) -> int:
    elapsed_ms: int = max(later[TIME_MS] - earlier[TIME_MS], 1)
    return _compute_step_wh(meter, earlier, later, register) * HOUR_MS // elapsed_ms


def _compute_step_wh(meter: Int64Array, earlier: Int64Array, later: Int64Array, register: int) -> int:
    rating_w = max(meter[RATINGS_W], meter[RATINGS_W + 1])
    return compute_step_wh(earlier[REGISTERS_WH + register], later[REGISTERS_WH + register], rating_w)


def _write_span(meter: Int64Array, earlier: Int64Array, later: Int64Array, span: Int64Array) -> None:
    span[START_MS], span[END_MS] = earlier[TIME_MS], later[TIME_MS]
    for register in range(REGISTER_COUNT):
        span[END_MS + 1 + register] = _compute_step_wh(meter, earlier, later, register)


def _has_sample(meter: Int64Array, column: int) -> bool:
    return bool(meter[column + TIME_MS] != NO_SAMPLE_MS)


def _are_digests_equal(first: Int64Array, second: Int64Array) -> bool:
    difference = 0
    for word in range(DIGEST_WORD_COUNT):
        difference |= first[word] ^ second[word]
    return difference == 0


def _copy_columns(source: Int64Array, target: Int64Array, count: int) -> None:
    for column in range(count):
        target[column] = source[column]
