"""Which readings are accepted: by their time, their order and hash chain, and `register_checks.py`.

Registers are cumulative, so lost readings lose no energy. The hash chain is checked where they are adjacent.

As in `membership/verdicts.py`, a reading has one verdict: it uses up its sequence number even if it is
refused, and a copy gets the first verdict or, once that is forgotten, REPLAY.
"""

from typing import Annotated, Final, NamedTuple, cast

import numpy as np

from gridquorum.kernels import Indexes, Input, Output, kernel
from gridquorum.market.core.arrays import Mask
from gridquorum.market.metering.meter_table import (
    BASE,
    COLUMN_COUNT,
    DIGEST,
    DIGEST_WORD_COUNT,
    IS_REFUSED,
    IS_SERVICED,
    IS_SUSPENDED,
    LAST_SPAN,
    LAST_TIME_MS,
    LINK_COUNT,
    LINK_HEIGHT,
    LINK_SIZE,
    LINKS,
    METERING_START_MS,
    NEXT_SEQUENCE,
    ORIGIN_HEIGHT,
    POWER_BOUNDS_W,
    REBASE_MS,
    RECENT_READING_COUNT,
    SAMPLE_SIZE,
    SEQUENCE,
    TIME_MS,
    VERDICT_COUNT,
    VERDICTS,
    copy_columns,
    locate_history,
    rebase_meter,
)
from gridquorum.market.metering.overtaken_readings import (
    is_within_run,
    prepare_run,
    record_fresh_number,
    record_fresh_replay,
    take_skipped_number,
)
from gridquorum.market.metering.register_checks import ROLLED_BACK, VALID, validate_registers
from gridquorum.market.metering.usage import END_MS, METER, SPAN_COLUMN_COUNT
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.entry_table import ReadingColumns
from gridquorum.protocol.outcome import Reason
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, NO_POWER_BOUNDS, REMEMBERED_READING_COUNT, Reading
from gridquorum.protocol.units import (
    INTERVAL_MS,
    MAX_POWER_W,
    Int64Array,
)

RULE_ROLLBACK: Final = "meter_rollback"
RULE_EQUIVOCATION: Final = "meter_equivocation"

# The columns of a reading: a sample, a link, the previous digest and the power bounds.
_LINK, _PREVIOUS_DIGEST = SAMPLE_SIZE, SAMPLE_SIZE + LINK_SIZE
_POWER_BOUNDS_W: Final = _PREVIOUS_DIGEST + DIGEST_WORD_COUNT
_READING_SIZE: Final = _POWER_BOUNDS_W + len(NO_POWER_BOUNDS)
# The columns of a verdict: a span, the reason, and a violation.
_REASON, _HAS_VIOLATION, _FIRST_HEIGHT, _NUMBER = range(SPAN_COLUMN_COUNT, SPAN_COLUMN_COUNT + 4)
_VERDICT_SIZE: Final = _NUMBER + 1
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
    # By reading: the span since the previous accepted one. Its end is 0 if there is none.
    spans: Int64Array
    # Each follows its meter.
    violations: list[tuple[int, Violation]]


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
            columns.offsets_wh,
            columns.sequences,
            heights,
            *digests,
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
    violations = map(_read_violation, verdicts[order[verdicts[order, _HAS_VIOLATION] > 0]].tolist())
    return Verdicts(verdicts[:, _REASON], verdicts[:, :SPAN_COLUMN_COUNT], list(violations))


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
    """Return each span between the last two accepted readings, or zeros if a refused one has followed."""
    is_current = ~table[meters, IS_REFUSED].astype(np.bool_) & ~table[meters, IS_SUSPENDED].astype(np.bool_)
    spans: Int64Array = table[meters, LAST_SPAN : LAST_SPAN + SPAN_COLUMN_COUNT] * is_current[:, None]
    spans[:, METER] = meters
    return spans


def _read_violation(verdict: list[int]) -> tuple[int, Violation]:
    """A flag is public, so it has no register's value. Its heights lead to the readings."""
    is_equivocation = verdict[_REASON] == Reason.EQUIVOCATION
    rule, name = (RULE_EQUIVOCATION, "sequence") if is_equivocation else (RULE_ROLLBACK, "register")
    return verdict[METER], Violation(rule, verdict[_FIRST_HEIGHT], ((name, verdict[_NUMBER]),))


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
    is_fresh = link[SEQUENCE] >= meter[NEXT_SEQUENCE]
    reason = _judge_new_reading(meter, reading, founding_ms, block_ms, verdict)
    if is_overtaken and reason == Reason.REPLAY.value:
        reason = ACCEPTED if is_within_run(meter, reading) else Reason.IMPLAUSIBLE_REGISTER.value
    elif is_fresh and reason == Reason.REPLAY.value:
        record_fresh_replay(meter, reading[TIME_MS])
    elif is_fresh:
        is_compared = reason == Reason.IMPLAUSIBLE_REGISTER.value or verdict[END_MS] > 0
        record_fresh_number(meter, link[SEQUENCE], is_compared)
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
                verdict[_FIRST_HEIGHT], verdict[_NUMBER] = meter[link + LINK_HEIGHT], meter[link + SEQUENCE]
                return Reason.EQUIVOCATION.value
    # Before the first reading, LAST_TIME_MS is the time at which the meter has joined, or 0.
    is_new = not (meter[LINK_COUNT] or meter[IS_SERVICED])
    if is_fresh and is_new and time_ms < max(founding_ms, meter[LAST_TIME_MS]) - INTERVAL_MS:
        return Reason.STALE_READING.value
    if time_ms < _get_min_time_ms(meter) or not is_fresh:
        return Reason.REPLAY.value
    prepare_run(meter)
    if link_count == RECENT_READING_COUNT:
        link_count -= 1
        copy_columns(meter[LINKS + LINK_SIZE :], meter[LINKS:], link_count * LINK_SIZE)
    copy_columns(reading[_LINK:], meter[LINKS + max(link_count, 0) * LINK_SIZE :], LINK_SIZE)
    meter[LINK_COUNT], meter[LAST_TIME_MS] = link_count + 1, max(time_ms, meter[LAST_TIME_MS])
    if meter[IS_SUSPENDED]:
        return Reason.METER_SUSPENDED.value
    result = validate_registers(meter, reading, verdict)
    if verdict[END_MS]:
        copy_columns(verdict, meter[LAST_SPAN:], SPAN_COLUMN_COUNT)
        meter[LAST_SPAN + METER] = 0  # A join changes the indexes.
        copy_columns(reading[_POWER_BOUNDS_W:], meter[POWER_BOUNDS_W:], _READING_SIZE - _POWER_BOUNDS_W)
    if result >= ROLLED_BACK:
        _suspend_meter(meter, reading, result - ROLLED_BACK, verdict)
    return ACCEPTED if result == VALID else Reason.IMPLAUSIBLE_REGISTER.value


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


def _suspend_meter(meter: Int64Array, sample: Int64Array, register: int, verdict: Int64Array) -> None:
    history = meter[locate_history(register) :]
    meter[IS_SUSPENDED], verdict[_HAS_VIOLATION], verdict[_FIRST_HEIGHT] = 1, 1, history[ORIGIN_HEIGHT]
    verdict[_NUMBER] = register


def _are_digests_equal(first: Int64Array, second: Int64Array) -> bool:
    difference = 0
    for word in range(DIGEST_WORD_COUNT):
        difference |= first[word] ^ second[word]
    return difference == 0
