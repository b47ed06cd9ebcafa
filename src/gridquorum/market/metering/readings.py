"""Which readings are believed.

A reading is compared with the meter's base, its last believed reading. Every register must have advanced
by no more than the meter's rating and resolution allow. Otherwise the reading is refused and the base kept:

- A register that reads 0 is a known fault of meters, and has no further consequence. Nor has an advance
  that a clock which was set back explains.
- Other refused values were a glitch, such as a sum that lacked a phase, if a later reading continues the
  base.
- The base itself was the glitch if two readings continue the one before it, or if it only read 0.
- They were a rollback if a later reading continues them instead, if they keep falling, or if they last. The
  meter is then suspended until a signed service record, because its registers pass the base again without
  having counted the energy between.

A meter's first base may arrive late, but not from a clock that is known to be behind, which would spread its
energy over the offset. Such a clock dates readings before the meter's membership, or its delay is constant,
whereas that of a queue falls.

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
    EXCESSES_WH,
    FIRST_DELAY_MS,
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
    RESOLUTIONS_WH,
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
from gridquorum.protocol.registers import (
    MAX_RESOLUTION_WH,
    NARROW_REGISTER_MODULUS,
    compute_step_wh,
    is_unset_base,
    is_within_rating,
    limit_resolution_wh,
)
from gridquorum.protocol.units import (
    HOUR_MS,
    INTERVAL_MS,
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
# Readings whose delays differ by less have the same clock offset.
DELAY_TOLERANCE_MS: Final = 5 * MINUTE_MS
# A small fall is a rollback only if the power that follows fits the base's this many times better.
ROLLBACK_FIT_MARGIN: Final = 8
# Of a market whose registers have only read 0.
ASSUMED_RESOLUTION_WH: Final = 1_000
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
    first_interval: int = 0,
) -> Verdicts:
    """Judge readings that the keys of `meters` signed, in the block with `time_ms` and `height`.

    `first_interval` is the district's. Updates `table`, to which nothing else may refer yet.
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
    oldest_ms = min(unsettled_interval * INTERVAL_MS, time_ms) - INTERVAL_MS
    limits_ms = first_interval * INTERVAL_MS, oldest_ms, time_ms + MAX_CLOCK_SKEW_MS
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


def compute_rounding_wh(table: Int64Array) -> Int64Array:
    """Return by meter and market the most energy that its registers' resolution can hide."""
    divisors_wh = table[:, RESOLUTIONS_WH:EXCESSES_WH].reshape(-1, MARKET_COUNT, 2)
    resolutions_wh = np.gcd.reduce(divisors_wh, axis=2)
    limits_wh = table[:, RATINGS_W : RATINGS_W + MARKET_COUNT].clip(max=MAX_RESOLUTION_WH)
    resolutions_wh = np.minimum(np.where(resolutions_wh, resolutions_wh, ASSUMED_RESOLUTION_WH), limits_wh)
    rounding_wh: Int64Array = resolutions_wh * np.count_nonzero(divisors_wh, axis=2).clip(1)
    return rounding_wh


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
    founding_ms: int,
    oldest_ms: int,
    latest_ms: int,
    table: Annotated[Int64Array, Output(np.int64, "meter", COLUMN_COUNT)],
    verdicts: Annotated[Int64Array, Output(np.int64, "reading", _VERDICT_SIZE)],
) -> None:
    for row in range(start, stop):
        for position in range(first_positions[row], last_positions[row] + 1):
            reading, verdict = readings[grouped[position]], verdicts[grouped[position]]
            verdict[METER] = meters[row]
            verdict[_REASON] = _judge_reading(
                table[meters[row]], reading, founding_ms, oldest_ms, latest_ms, verdict
            )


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
    meter: Int64Array,
    reading: Int64Array,
    founding_ms: int,
    oldest_ms: int,
    latest_ms: int,
    verdict: Int64Array,
) -> int:
    link = reading[_LINK:]
    reason = _find_verdict(meter, link)
    if reason != _NO_VERDICT:
        return Reason.DUPLICATE.value if reason == ACCEPTED else reason
    reason = _judge_new_reading(meter, reading, founding_ms, oldest_ms, latest_ms, verdict)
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
    meter: Int64Array,
    reading: Int64Array,
    founding_ms: int,
    oldest_ms: int,
    latest_ms: int,
    verdict: Int64Array,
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
    is_late = is_fresh and time_ms < oldest_ms and not meter[IS_SERVICED]
    if is_late and _detect_slow_clock(meter, time_ms, founding_ms, latest_ms - time_ms):
        return Reason.STALE_READING.value
    if time_ms < meter[LAST_TIME_MS] or not is_fresh:
        return Reason.REPLAY.value
    if link_count == RECENT_READING_COUNT:
        link_count -= 1
        _copy_columns(meter[LINKS + LINK_SIZE :], meter[LINKS:], link_count * LINK_SIZE)
    _copy_columns(reading[_LINK:], meter[LINKS + max(link_count, 0) * LINK_SIZE :], LINK_SIZE)
    meter[LINK_COUNT], meter[LAST_TIME_MS] = link_count + 1, time_ms
    if meter[IS_SUSPENDED]:
        return Reason.METER_SUSPENDED.value
    return ACCEPTED if _judge_registers(meter, reading, verdict) else Reason.IMPLAUSIBLE_REGISTER.value


def _detect_slow_clock(meter: Int64Array, time_ms: int, founding_ms: int, delay_ms: int) -> bool:
    """Whether a reading from a settled interval is from a clock that is behind, and not from a queue.

    Drops a first base that this reading shows to be from such a clock.
    """
    if _has_sample(meter, PREVIOUS_BASE) or _has_sample(meter, LAST_REFUSED):
        return False
    change_ms = abs(delay_ms - meter[FIRST_DELAY_MS])
    if _has_sample(meter, BASE):
        # In a queue, the delay falls by about the time between the two readings.
        if 2 * change_ms >= min(time_ms - meter[BASE + TIME_MS], DELAY_TOLERANCE_MS):
            return False
        meter[BASE + TIME_MS] = NO_SAMPLE_MS
        return True
    if change_ms < DELAY_TOLERANCE_MS:
        return True
    # Before the first reading, LAST_TIME_MS is the time at which the meter has joined, or 0.
    is_before_membership = bool(time_ms < max(founding_ms, meter[LAST_TIME_MS]) - INTERVAL_MS)
    if is_before_membership:
        meter[FIRST_DELAY_MS] = meter[FIRST_DELAY_MS] or delay_ms
    elif time_ms >= meter[LAST_TIME_MS]:  # It becomes the base.
        meter[FIRST_DELAY_MS] = delay_ms
    return is_before_membership


def _conflicts_with_link(reading: Int64Array, link: Int64Array) -> bool:
    if link[SEQUENCE] + 1 == reading[_LINK + SEQUENCE]:
        return not _are_digests_equal(link[DIGEST:], reading[_PREVIOUS_DIGEST:])
    return bool(link[SEQUENCE] == reading[_LINK + SEQUENCE])


def _judge_registers(meter: Int64Array, sample: Int64Array, verdict: Int64Array) -> bool:
    """Return whether `sample` is believed."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
    is_continued = _has_sample(meter, LAST_REFUSED) and _can_follow(meter, refused, sample)
    is_unset = is_continued and _is_base_unset(meter, sample)
    if is_unset and _has_base_value(meter):
        # The other market's energy is still billed, and its registers are still checked.
        _rebase_unset_market(meter)
        is_unset, is_continued = False, not _can_follow(meter, base, refused)
    if not _has_sample(meter, BASE) or is_unset:
        meter[PREVIOUS_BASE + TIME_MS] = NO_SAMPLE_MS
        _copy_columns(sample[REGISTERS_WH:], meter[RESOLUTIONS_WH:], REGISTER_COUNT)
    elif is_continued and _is_base_glitch(meter, sample):
        _write_span(meter, base, sample, verdict)
        _copy_columns(refused, meter[PREVIOUS_BASE:], SAMPLE_SIZE)
    elif not _can_follow(meter, base, sample):
        if _is_base_unset(meter, sample) or not _is_excused(meter, sample):
            _extend_glitch(meter, sample, verdict)
        return False
    elif is_continued and _continues_glitch(meter, sample):
        _suspend_meter(meter, sample, verdict)
        return False
    elif sample[TIME_MS] == base[TIME_MS]:  # The next span will include this step.
        return True
    else:
        _write_span(meter, base, sample, verdict)
        _record_steps(meter, sample)
        _copy_columns(base, meter[PREVIOUS_BASE:], SAMPLE_SIZE)
    meter[LAST_REFUSED + TIME_MS] = NO_SAMPLE_MS
    _copy_columns(sample, base, SAMPLE_SIZE)
    return True


def _is_excused(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether each register reads 0, or has an advance that a clock which was set back explains."""
    base = meter[BASE:]
    for register in range(REGISTER_COUNT):
        value_wh = sample[REGISTERS_WH + register]
        # Over hours, a fall to a small value would pass for a wrap.
        extra_ms = MAX_CLOCK_SETBACK_MS if value_wh >= base[REGISTERS_WH + register] else MAX_CLOCK_STEP_MS
        if value_wh and not _is_plausible(meter, base, sample, register, extra_ms):
            return False
    return True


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
            _copy_columns(values_wh, meter[BASE + column :], 2)
            _copy_columns(values_wh, meter[PREVIOUS_BASE + column :], 2)
            _copy_columns(values_wh, meter[RESOLUTIONS_WH + 2 * market :], 2)


def _is_base_glitch(meter: Int64Array, sample: Int64Array) -> bool:
    """`sample` continues the refused one. Return whether both continue the reading before the base."""
    previous, refused = meter[PREVIOUS_BASE:], meter[LAST_REFUSED:]
    if refused[TIME_MS] != meter[GLITCH_START_MS] or sample[TIME_MS] == refused[TIME_MS]:
        return False
    if not (_has_sample(meter, PREVIOUS_BASE) and _can_follow(meter, previous, refused)):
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


def _record_steps(meter: Int64Array, sample: Int64Array) -> None:
    base = meter[BASE:]
    for register in range(REGISTER_COUNT):
        step_wh, rating_w = _compute_step_wh(meter, base, sample, register), _get_rating_w(meter, register)
        divisor_wh = meter[RESOLUTIONS_WH + register] or base[REGISTERS_WH + register]
        meter[RESOLUTIONS_WH + register] = _compute_divisor(divisor_wh, step_wh)
        excess_wh = meter[EXCESSES_WH + register] + step_wh - ROUNDING_ALLOWANCE_WH
        elapsed_ms = sample[TIME_MS] - base[TIME_MS]
        meter[EXCESSES_WH + register] = (
            0
            if is_within_rating(excess_wh, rating_w, elapsed_ms)
            else excess_wh - rating_w * elapsed_ms // HOUR_MS
        )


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
    """`sample` is plausible after both the base and the last refused one, so the power decides."""
    base, refused = meter[BASE:], meter[LAST_REFUSED:]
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
    return max(_find_implausible_register(meter, meter[BASE:], meter[LAST_REFUSED:]), 0)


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
    step_wh, rating_w = _compute_step_wh(meter, earlier, later, register), _get_rating_w(meter, register)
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
    divisor_wh = _compute_divisor(meter[RESOLUTIONS_WH + register] or old_wh, step_wh)
    allowance_wh = limit_resolution_wh(divisor_wh, rating_w) - meter[EXCESSES_WH + register]
    return is_within_rating(step_wh - max(allowance_wh, 0) - ROUNDING_ALLOWANCE_WH, rating_w, elapsed_ms)


def _can_wrap(meter: Int64Array, sample: Int64Array, register: int, step_wh: int) -> bool:
    """Whether a lower value may have passed 2^32. After hours, the rating allows that of any fall."""
    if sample[REGISTERS_WH + register] == 0:
        return False
    if step_wh < NARROW_REGISTER_MODULUS // 2:
        return True
    if not _has_sample(meter, PREVIOUS_BASE):
        return False
    last_w = _compute_power_w(meter, meter[PREVIOUS_BASE:], meter[BASE:], register)
    return is_within_rating(step_wh // 2, last_w, sample[TIME_MS] - meter[BASE + TIME_MS])


def _get_rating_w(meter: Int64Array, register: int) -> int:
    rating_w: int = min(meter[RATINGS_W + register // 2], MAX_RATING_W)
    return rating_w


def _compute_divisor(first: int, second: int) -> int:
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
