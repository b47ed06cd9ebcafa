"""What the ledger remembers of each meter's readings: one row of integers per meter."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from gridquorum.market.metering.usage import END_MS, SPAN_COLUMN_COUNT
from gridquorum.protocol.encoding import DIGEST_SIZE, Record
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import NO_POWER_BOUNDS, REMEMBERED_READING_COUNT
from gridquorum.protocol.registers import REGISTER_COUNT
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

RECENT_READING_COUNT: Final = 4
RISE_SLOT_COUNT: Final = 4
DIGEST_WORD_COUNT: Final = DIGEST_SIZE // 8

# The columns of a sample, whose time is NO_SAMPLE_MS if there is none.
TIME_MS, HEIGHT, REGISTERS_WH = range(3)
OFFSETS_WH: Final = REGISTERS_WH + REGISTER_COUNT
SAMPLE_SIZE: Final = OFFSETS_WH + REGISTER_COUNT
NO_SAMPLE_MS: Final = -1
# The columns of a link of the hash chain.
SEQUENCE, LINK_HEIGHT, DIGEST = range(3)
LINK_SIZE: Final = DIGEST + DIGEST_WORD_COUNT

# The columns of a register's history, for `rollbacks.py`. Of its latest step: the load's part, the duration,
# and the excess over the power before it. Then until when the register may still be unset.
LOAD_WH, LENGTH_MS, EXCESS_OVER_PREVIOUS_WH, UNSET_UNTIL_MS = range(4)
# Whether that step is a jump, and whether the jumps since the base have led to the true value.
IS_JUMP, IS_EXPLAINED = range(4, 6)
# Of its open jump: the time of its first reading, or 0 without one, and the sample before that.
JUMP_MS, ORIGIN_MS, ORIGIN_HEIGHT, ORIGIN_WH, JUMP_VALUE_WH = range(6, 11)
# The part of the falls that nothing has undone, that part with the load meanwhile, and the consecutive falls.
FALL_WH, DEFICIT_WH, FALL_COUNT = range(11, 14)
# For `register_checks.py`: what its spans have lately left out of its advance, and when they last did.
UNCOUNTED_WH, UNCOUNTED_MS = range(14, 16)
# A ring with a slot for each recent period: its largest rise, and the time of that.
RISES_WH: Final = UNCOUNTED_MS + 1
RISE_TIMES_MS: Final = RISES_WH + RISE_SLOT_COUNT
HISTORY_SIZE: Final = RISE_TIMES_MS + RISE_SLOT_COUNT

# The columns of a meter. Those before IS_SUSPENDED follow from its card and its records.
RATINGS_W: Final = 0
CARD_RESOLUTIONS_WH: Final = RATINGS_W + MARKET_COUNT
MAX_AGES_MS: Final = CARD_RESOLUTIONS_WH + REGISTER_COUNT
IS_SERVICED: Final = MAX_AGES_MS + REGISTER_COUNT
# The opening registers of its latest record, as a sample. It has a time until a reading has followed them.
OPENING: Final = IS_SERVICED + 1
# IS_REFUSED is about the registers of the latest reading.
IS_SUSPENDED, LAST_TIME_MS, LINK_COUNT, IS_REFUSED = range(OPENING + SAMPLE_SIZE, OPENING + SAMPLE_SIZE + 4)
# Three samples: the last accepted one, the last one with values, and one for `overtaken_readings.py`. Then
# the latest correctly signed readings, accepted or not, from the oldest on.
BASE, LATEST, RUN_START, LINKS = (IS_REFUSED + 1 + index * SAMPLE_SIZE for index in range(4))
# By register: by how much its accepted steps have lately exceeded the rating, and its history.
EXCESSES_WH: Final = LINKS + RECENT_READING_COUNT * LINK_SIZE
HISTORIES: Final = EXCESSES_WH + REGISTER_COUNT
# The span that ends at the base, or zeros, and the `power_bounds_w` of the reading that ends it.
LAST_SPAN: Final = HISTORIES + REGISTER_COUNT * HISTORY_SIZE
POWER_BOUNDS_W: Final = LAST_SPAN + SPAN_COLUMN_COUNT
# Bit i is set if the i-th number before the latest is unused. A reading with an earlier time than the next
# column's may have been a replay.
SKIPPED_NUMBERS: Final = POWER_BOUNDS_W + len(NO_POWER_BOUNDS)
RUN_MIN_TIME_MS: Final = SKIPPED_NUMBERS + 1
# The time of a service record that keeps the key, until a reading has reached it; otherwise 0.
REBASE_MS: Final = RUN_MIN_TIME_MS + 1
# The earliest time from which the registers can have had the base's values.
LAST_ADVANCE_MS: Final = REBASE_MS + 1
# Of a meter that has joined after the founding: the time from which its energy is billed.
METERING_START_MS: Final = LAST_ADVANCE_MS + 1
# The lowest sequence number that is not used up, the number of verdicts, and a ring of the latest. Each has
# 56 bits of a reading's digest, and 8 for the verdict.
NEXT_SEQUENCE, VERDICT_COUNT, VERDICTS = range(METERING_START_MS + 1, METERING_START_MS + 4)
COLUMN_COUNT: Final = VERDICTS + REMEMBERED_READING_COUNT


class Meter(Record, frozen=True):
    """What rarely changes."""

    card: MeterCard
    service_count: int = 0
    service_height: int = 0
    # From its first accepted reading, whose signature other members cannot read. It salts the bills.
    secret: bytes = b""
    # The time in its latest service record.
    service_time_ms: int = 0


def create_rows(meters: tuple[Meter, ...], last_time_ms: int = 0) -> Int64Array:
    """Return the rows of meters that have no reading yet, and whose next one is not before `last_time_ms`."""
    rows = np.zeros((len(meters), COLUMN_COUNT), np.int64)
    rows[:, [sample + TIME_MS for sample in (OPENING, BASE, LATEST)]] = NO_SAMPLE_MS
    rows[:, LAST_TIME_MS], rows[:, POWER_BOUNDS_W:SKIPPED_NUMBERS] = last_time_ms, NO_POWER_BOUNDS
    rows[:, :OPENING] = [
        (*card.rating_w, *card.resolutions_wh, *card.max_sample_ages_ms, meter.service_count > 0)
        for meter in meters
        for card in (meter.card,)
    ]
    return rows


def set_opening(meter: Int64Array, time_ms: int, height: int, registers_wh: Sequence[int] | None) -> None:
    if registers_wh is not None:
        meter[OPENING : OPENING + OFFSETS_WH] = time_ms, height, *registers_wh


def get_openings_wh(table: Int64Array) -> Int64Array:
    return table[:, OPENING + REGISTERS_WH : OPENING + OFFSETS_WH]


def rebase_meter(meter: Int64Array, time_ms: int) -> None:
    """Forget the registers and the chain, as a service record with `time_ms` and the same key does."""
    last_time_ms = max(meter[LAST_TIME_MS], time_ms)
    for column in range(IS_SUSPENDED, METERING_START_MS):
        meter[column] = 0
    meter[BASE + TIME_MS] = meter[LATEST + TIME_MS] = NO_SAMPLE_MS
    meter[LAST_TIME_MS] = last_time_ms


def locate_history(register: int) -> int:
    """Return its first column."""
    return HISTORIES + register * HISTORY_SIZE


def has_sample(meter: Int64Array, column: int) -> bool:
    return bool(meter[column + TIME_MS] != NO_SAMPLE_MS)


def has_recorded_base(meter: Int64Array) -> bool:
    """Whether the base is still a record's opening registers."""
    return bool(0 < meter[BASE + HEIGHT] == meter[OPENING + HEIGHT] and not meter[LAST_SPAN + END_MS])


def copy_columns(source: Int64Array, target: Int64Array, count: int) -> None:
    for column in range(count):
        target[column] = source[column]
