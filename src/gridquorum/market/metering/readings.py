"""Which readings are accepted: by their order and hash chain, `clock_checks.py` and `register_checks.py`.

Registers are cumulative, so lost readings lose no energy. The hash chain is checked where they are adjacent.

As in `membership/verdicts.py`, a reading has one verdict: it uses up its sequence number even if it is
refused, and a copy gets the first verdict or, once that is forgotten, REPLAY.
"""

from typing import Annotated, Final, NamedTuple, cast

import numpy as np

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.advances import ADVANCE_COLUMN_COUNT, advance_meter, advance_suspended_meter
from gridquorum.market.metering.clock_checks import detect_slow_clock
from gridquorum.market.metering.meter_table import (
    BASE,
    COLUMN_COUNT,
    DIGEST,
    DIGEST_WORD_COUNT,
    HEIGHT,
    IS_SERVICED,
    IS_SUSPENDED,
    LAST_REFUSED,
    LAST_TIME_MS,
    LINK_COUNT,
    LINK_HEIGHT,
    LINK_SIZE,
    LINKS,
    METERING_START_MS,
    NEXT_SEQUENCE,
    POWER_BOUNDS_W,
    PREVIOUS_BASE,
    REBASE_MS,
    RECENT_READING_COUNT,
    REGISTERS_WH,
    SAMPLE_SIZE,
    SEQUENCE,
    TIME_MS,
    VERDICT_COUNT,
    VERDICTS,
    copy_columns,
    has_sample,
    rebase_meter,
)
from gridquorum.market.metering.overtaken_readings import (
    NO_BASE,
    is_within_run,
    record_fresh_number,
    record_fresh_replay,
    take_skipped_number,
)
from gridquorum.market.metering.register_checks import (
    BELIEVED,
    ROLLED_BACK,
    find_refused_value,
    write_span,
)
from gridquorum.market.metering.usage import END_MS, METER, SPAN_COLUMN_COUNT
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, REMEMBERED_READING_COUNT, Reading
from gridquorum.protocol.units import (
    INTERVAL_MS,
    MAX_POWER_W,
    Int64Array,
)

RULE_ROLLBACK: Final = "meter_rollback"
RULE_EQUIVOCATION: Final = "meter_equivocation"

# The columns of a reading: a sample, a link, the previous digest, the clock's step and the power bounds.
_LINK, _PREVIOUS_DIGEST = SAMPLE_SIZE, SAMPLE_SIZE + LINK_SIZE
_CLOCK_STEP_MS: Final = _PREVIOUS_DIGEST + DIGEST_WORD_COUNT
_POWER_BOUNDS_W: Final = _CLOCK_STEP_MS + 1
_READING_SIZE: Final = _POWER_BOUNDS_W + 4
# The columns of a verdict: an advance, the reason, and a violation.
_HAS_ADVANCE: Final = ADVANCE_COLUMN_COUNT
_REASON, _HAS_VIOLATION, _FIRST_HEIGHT, _NUMBERS = range(_HAS_ADVANCE + 1, _HAS_ADVANCE + 5)
_ROLLBACK_NUMBERS: Final = ("register", "base_wh", "refused_wh", "next_wh")
_VERDICT_SIZE: Final = _NUMBERS + len(_ROLLBACK_NUMBERS)
ACCEPTED: Final = -1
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
    advances: Int64Array
    violations: list[tuple[int, Violation]]

    @property
    def spans(self) -> Int64Array:
        """Those between believed readings, including the ones that are not billed yet."""
        return self.advances[self.advances[:, END_MS] > 0, :SPAN_COLUMN_COUNT]


def judge_readings(
    table: Int64Array,
    meters: Int64Array,
    columns: ReadingColumns,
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
        (
            columns.times_ms,
            heights,
            columns.registers_wh,
            columns.sequences,
            heights,
            *digests,
            columns.clock_steps_ms,
            columns.power_bounds_w.clip(-MAX_POWER_W, MAX_POWER_W),
        )
    )
    # By sequence number, so that the leader's order of batches cannot make a reading stale.
    order = np.argsort(columns.sequences, kind="stable")
    grouped = order[np.argsort(meters[order], kind="stable")]
    starts = np.flatnonzero(np.diff(meters[grouped], prepend=-1))
    groups = meters[grouped[starts]], starts, np.flatnonzero(np.diff(meters[grouped], append=-1))
    verdicts = np.zeros((len(meters), _VERDICT_SIZE), np.int64)
    founding_ms = first_interval * INTERVAL_MS
    _judge_readings(0, len(starts), *groups, grouped, readings, founding_ms, time_ms, table, verdicts)
    advances = verdicts[order[verdicts[order, _HAS_ADVANCE] > 0], :ADVANCE_COLUMN_COUNT]
    violations = map(_read_violation, verdicts[order[verdicts[order, _HAS_VIOLATION] > 0]].tolist())
    return Verdicts(verdicts[:, _REASON], advances, list(violations))


def predict_change(meter: Int64Array, entry: Entry) -> bool | None:
    """Whether `judge_readings` would change `meter` in a block that is late enough for the entry's reading.

    It is quick, and knows a repeated reading and the next one. For any other it returns None.
    """
    reading, word = cast(Reading, entry.payload), int.from_bytes(entry.digest[:8], "little", signed=True)
    if not ((meter[VERDICTS:] ^ word) & ~_VERDICT_MASK).all():
        return False
    return bool(reading.sequence >= meter[NEXT_SEQUENCE] and reading.time_ms >= meter[LAST_TIME_MS]) or None


def find_next_readings(table: Int64Array, meters: Int64Array, readings: ReadingColumns) -> Mask:
    """Return the readings for which `predict_change` is True. Judging one gives it a remembered verdict."""
    words = readings.digests.view("<i8")[:, :1]
    is_next: Mask = ((table[meters, VERDICTS:] ^ words) & ~_VERDICT_MASK).all(1)
    is_next &= readings.sequences >= table[meters, NEXT_SEQUENCE]
    is_next &= readings.times_ms >= table[meters, LAST_TIME_MS]
    return is_next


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
    founding_ms: int,
    block_ms: int,
    table: Annotated[Int64Array, Output(np.int64, "meter", COLUMN_COUNT)],
    verdicts: Annotated[Int64Array, Output(np.int64, "reading", _VERDICT_SIZE)],
) -> None:
    for row in range(start, stop):
        for position in range(first_positions[row], last_positions[row] + 1):
            reading, verdict = readings[grouped[position]], verdicts[grouped[position]]
            verdict[METER] = meters[row]
            verdict[_REASON] = _judge_reading(table[meters[row]], reading, founding_ms, block_ms, verdict)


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
        if has_sample(meter, PREVIOUS_BASE) and not (has_sample(meter, LAST_REFUSED) or meter[IS_SUSPENDED]):
            write_span(meter, meter[PREVIOUS_BASE:], meter[BASE:], spans[row])


def _judge_reading(
    meter: Int64Array,
    reading: Int64Array,
    founding_ms: int,
    block_ms: int,
    verdict: Int64Array,
) -> int:
    link = reading[_LINK:]
    reason = _find_verdict(meter, link)
    if reason != _NO_VERDICT:
        return Reason.DUPLICATE.value if reason == ACCEPTED else reason
    is_overtaken = take_skipped_number(meter, link[SEQUENCE], reading[TIME_MS])
    is_fresh, old_time_ms = link[SEQUENCE] >= meter[NEXT_SEQUENCE], meter[LAST_TIME_MS]
    reason = _judge_new_reading(meter, reading, founding_ms, block_ms, verdict)
    if is_overtaken and reason == Reason.REPLAY.value:
        reason = ACCEPTED if is_within_run(meter, reading) else Reason.IMPLAUSIBLE_REGISTER.value
    elif is_fresh and reason == Reason.REPLAY.value:
        record_fresh_replay(meter, reading[TIME_MS])
    elif is_fresh:
        old_base = BASE if reason == Reason.IMPLAUSIBLE_REGISTER.value else NO_BASE
        if reason == ACCEPTED and verdict[END_MS] > 0:
            old_base = PREVIOUS_BASE
        record_fresh_number(meter, link[SEQUENCE], old_base, old_time_ms)
    # A service record covers whatever happened before its time.
    verdict[_HAS_VIOLATION] *= meter[REBASE_MS] == 0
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
    block_ms: int,
    verdict: Int64Array,
) -> int:
    time_ms, is_fresh = reading[TIME_MS], reading[_LINK + SEQUENCE] >= meter[NEXT_SEQUENCE]
    is_future = time_ms > block_ms + MAX_CLOCK_SKEW_MS
    if meter[REBASE_MS] and not is_fresh:
        return Reason.REPLAY.value
    if 0 < meter[REBASE_MS] <= time_ms and not is_future:
        rebase_meter(meter, meter[REBASE_MS])
    link_count = min(meter[LINK_COUNT], RECENT_READING_COUNT)
    links_end = LINKS + link_count * LINK_SIZE
    for link in range(LINKS, links_end, LINK_SIZE):
        if _are_digests_equal(meter[link + DIGEST :], reading[_LINK + DIGEST :]):
            return Reason.REPLAY.value
    if is_future:
        return Reason.FUTURE_READING.value if is_fresh else Reason.REPLAY.value
    # A reading from before the last one's predecessors may be a replay from before a service record.
    if time_ms >= meter[LAST_TIME_MS] or not meter[IS_SERVICED]:
        for link in range(LINKS, links_end, LINK_SIZE):
            if _conflicts_with_link(reading, meter[link:]):
                verdict[_HAS_VIOLATION], meter[IS_SUSPENDED] = 1 - meter[IS_SUSPENDED], 1
                verdict[_FIRST_HEIGHT], verdict[_NUMBERS] = meter[link + LINK_HEIGHT], meter[link + SEQUENCE]
                return Reason.EQUIVOCATION.value
    if is_fresh and detect_slow_clock(meter, time_ms, block_ms, founding_ms):
        return Reason.STALE_READING.value
    if time_ms < _get_min_time_ms(meter) or not is_fresh:
        return Reason.REPLAY.value
    if link_count == RECENT_READING_COUNT:
        link_count -= 1
        copy_columns(meter[LINKS + LINK_SIZE :], meter[LINKS:], link_count * LINK_SIZE)
    copy_columns(reading[_LINK:], meter[LINKS + max(link_count, 0) * LINK_SIZE :], LINK_SIZE)
    meter[LINK_COUNT], meter[LAST_TIME_MS] = link_count + 1, max(time_ms, meter[LAST_TIME_MS])
    if meter[IS_SUSPENDED]:
        advance_suspended_meter(meter, time_ms, block_ms, verdict)
        verdict[_HAS_ADVANCE] = 1
        return Reason.METER_SUSPENDED.value
    result = advance_meter(meter, reading, reading[_CLOCK_STEP_MS], block_ms, False, verdict)
    verdict[_HAS_ADVANCE] = result == BELIEVED
    if result == BELIEVED and verdict[END_MS]:
        copy_columns(reading[_POWER_BOUNDS_W:], meter[POWER_BOUNDS_W:], 4)
    if result == ROLLED_BACK:
        _suspend_meter(meter, reading, verdict)
    return ACCEPTED if result == BELIEVED else Reason.IMPLAUSIBLE_REGISTER.value


def _get_min_time_ms(meter: Int64Array) -> int:
    """A reading from up to an interval before the join is the base of the span across the join."""
    min_time_ms: int = meter[LAST_TIME_MS]
    if min_time_ms == meter[METERING_START_MS] and not meter[IS_SERVICED]:
        min_time_ms = max(min_time_ms - INTERVAL_MS, meter[BASE + TIME_MS])
    return min_time_ms


def _conflicts_with_link(reading: Int64Array, link: Int64Array) -> bool:
    if link[SEQUENCE] + 1 == reading[_LINK + SEQUENCE]:
        return not _are_digests_equal(link[DIGEST:], reading[_PREVIOUS_DIGEST:])
    return bool(link[SEQUENCE] == reading[_LINK + SEQUENCE])


def _suspend_meter(meter: Int64Array, sample: Int64Array, verdict: Int64Array) -> None:
    register, refused_wh = find_refused_value(meter)
    column = REGISTERS_WH + register
    meter[IS_SUSPENDED], verdict[_HAS_VIOLATION], verdict[_FIRST_HEIGHT] = 1, 1, meter[BASE + HEIGHT]
    verdict[_NUMBERS], verdict[_NUMBERS + 1] = register, meter[BASE + column]
    verdict[_NUMBERS + 2], verdict[_NUMBERS + 3] = refused_wh, sample[column]


def _are_digests_equal(first: Int64Array, second: Int64Array) -> bool:
    difference = 0
    for word in range(DIGEST_WORD_COUNT):
        difference |= first[word] ^ second[word]
    return difference == 0
