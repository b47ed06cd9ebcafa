"""What the ledger remembers of each meter's readings: one row of integers per meter."""

from typing import Final

import numpy as np

from gridquorum.market.metering.usage import SPAN_COLUMN_COUNT
from gridquorum.protocol.encoding import DIGEST_SIZE, Record
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import NO_POWER_BOUNDS, REMEMBERED_READING_COUNT
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

RECENT_READING_COUNT: Final = 4
REGISTER_COUNT: Final = 2 * MARKET_COUNT
SPIKE_SLOT_COUNT: Final = 4
DIGEST_WORD_COUNT: Final = DIGEST_SIZE // 8

# The columns of a sample, whose time is NO_SAMPLE_MS if there is none.
TIME_MS, HEIGHT, REGISTERS_WH = range(3)
SAMPLE_SIZE: Final = REGISTERS_WH + REGISTER_COUNT
NO_SAMPLE_MS: Final = -1
# The columns of a link of the hash chain.
SEQUENCE, LINK_HEIGHT, DIGEST = range(3)
LINK_SIZE: Final = DIGEST + DIGEST_WORD_COUNT

# The columns of a meter. The first three follow from its `Meter`.
RATINGS_W: Final = 0
IS_SERVICED, IS_SUSPENDED, LAST_TIME_MS, LINK_COUNT = range(MARKET_COUNT, MARKET_COUNT + 4)
# A glitch is the refused readings since the base: the time of the first, and in how many consecutive ones up
# to the last a register fell.
GLITCH_START_MS, GLITCH_FALL_COUNT = LINK_COUNT + 1, LINK_COUNT + 2
# Three samples, and then the latest correctly signed readings, believed or not, from the oldest on.
BASE, PREVIOUS_BASE, LAST_REFUSED, LINKS = (GLITCH_FALL_COUNT + 1 + index * SAMPLE_SIZE for index in range(4))
LINKS_END: Final = LINKS + RECENT_READING_COUNT * LINK_SIZE
# By register: the greatest common divisor of its first believed value and its steps, which is 0 while they
# are; and by how much its steps have lately exceeded the rating, as those of a coarse register do.
RESOLUTIONS_WH, EXCESSES_WH = LINKS_END, LINKS_END + REGISTER_COUNT
# By register: its latest step's excess over the power before it.
RISES_WH: Final = EXCESSES_WH + REGISTER_COUNT
# By register, a ring with a slot for each recent period: its largest spike, and the time of that.
SPIKES_WH: Final = RISES_WH + REGISTER_COUNT
SPIKE_TIMES_MS: Final = SPIKES_WH + REGISTER_COUNT * SPIKE_SLOT_COUNT
# Of a glitch: a refused register, its fall below the base, and that plus the advance that was expected.
GLITCH_REGISTER: Final = SPIKE_TIMES_MS + REGISTER_COUNT * SPIKE_SLOT_COUNT
GLITCH_FALL_WH, GLITCH_DEFICIT_WH = GLITCH_REGISTER + 1, GLITCH_REGISTER + 2
# Of that register's latest span: its power, the change from the previous one's, and its length if the glitch
# may have ended in it.
GLITCH_POWER_W, GLITCH_CHANGE_W, GLITCH_SPAN_MS = range(GLITCH_DEFICIT_WH + 1, GLITCH_DEFICIT_WH + 4)
# By register: its latest spike that was taken back, and the time of its fall.
UNDONE_WH, UNDONE_TIMES_MS = GLITCH_SPAN_MS + 1, GLITCH_SPAN_MS + 1 + REGISTER_COUNT
# The span that ends at the base, or zeros.
LAST_SPAN: Final = UNDONE_TIMES_MS + REGISTER_COUNT
# For `overtaken_readings.py`. Bit i is set if the i-th number before the latest is unused. Then a sample.
SKIPPED_NUMBERS: Final = LAST_SPAN + SPAN_COLUMN_COUNT
RUN_START: Final = SKIPPED_NUMBERS + 1
# The time of a service record that keeps the key, until a reading has reached it; otherwise 0.
REBASE_MS: Final = RUN_START + SAMPLE_SIZE
# For `clock_checks.py`. LAST_DELAY_MS is the least since the last reading with judged registers.
IS_CLOCK_CONFIRMED, BASE_ARRIVAL_MS, LAST_DELAY_MS = range(REBASE_MS + 1, REBASE_MS + 4)
# The time and the delay of the first reading that had about the latest one's delay.
DELAY_START_MS, DELAY_MS = LAST_DELAY_MS + 1, LAST_DELAY_MS + 2
# Of a meter that has joined after the founding: the time from which its energy is billed.
METERING_START_MS: Final = DELAY_MS + 1
# By register, from the card. Then the `power_bounds_w` of the reading that ends LAST_SPAN.
CARD_RESOLUTIONS_WH, MAX_AGES_MS, POWER_BOUNDS_W = (
    METERING_START_MS + 1 + index * REGISTER_COUNT for index in range(3)
)
# The lowest sequence number that is not used up, the number of verdicts, and a ring of the latest. Each has
# 56 bits of a reading's digest, and 8 for the verdict.
NEXT_SEQUENCE, VERDICT_COUNT, VERDICTS = range(POWER_BOUNDS_W + 4, POWER_BOUNDS_W + 7)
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
    rows[:, [BASE + TIME_MS, PREVIOUS_BASE + TIME_MS, LAST_REFUSED + TIME_MS]] = NO_SAMPLE_MS
    rows[:, LAST_TIME_MS] = last_time_ms
    rows[:, :IS_SUSPENDED] = [(*meter.card.rating_w, meter.service_count > 0) for meter in meters]
    rows[:, CARD_RESOLUTIONS_WH:POWER_BOUNDS_W] = [
        (*meter.card.resolutions_wh, *meter.card.max_sample_ages_ms) for meter in meters
    ]
    rows[:, POWER_BOUNDS_W:NEXT_SEQUENCE] = NO_POWER_BOUNDS
    return rows


def rebase_meter(meter: Int64Array, time_ms: int) -> None:
    """Forget the registers and the chain, as a service record with `time_ms` and the same key does."""
    last_time_ms = max(meter[LAST_TIME_MS], time_ms)
    for column in range(IS_SUSPENDED, IS_CLOCK_CONFIRMED):
        meter[column] = 0
    for sample in range(BASE, LINKS, SAMPLE_SIZE):
        meter[sample + TIME_MS] = NO_SAMPLE_MS
    meter[LAST_TIME_MS] = last_time_ms


def has_sample(meter: Int64Array, column: int) -> bool:
    return bool(meter[column + TIME_MS] != NO_SAMPLE_MS)


def copy_columns(source: Int64Array, target: Int64Array, count: int) -> None:
    for column in range(count):
        target[column] = source[column]
