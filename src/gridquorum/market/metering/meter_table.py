"""What the ledger remembers of each meter's readings: one row of integers per meter."""

from typing import Final

import numpy as np

from gridquorum.protocol.encoding import DIGEST_SIZE, Record
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import REMEMBERED_READING_COUNT
from gridquorum.protocol.units import MARKET_COUNT, Int64Array

RECENT_READING_COUNT: Final = 4
REGISTER_COUNT: Final = 2 * MARKET_COUNT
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
# Before a meter's first span or glitch, the column holds the delay of a late first reading, or 0.
FIRST_DELAY_MS: Final = GLITCH_START_MS
# Three samples, and then the latest correctly signed readings, believed or not, from the oldest on.
BASE, PREVIOUS_BASE, LAST_REFUSED, LINKS = (GLITCH_FALL_COUNT + 1 + index * SAMPLE_SIZE for index in range(4))
LINKS_END: Final = LINKS + RECENT_READING_COUNT * LINK_SIZE
# By register: the greatest common divisor of its first believed value and its steps, which is 0 while they
# are; and by how much its steps have lately exceeded the rating, as those of a coarse register do.
RESOLUTIONS_WH, EXCESSES_WH = LINKS_END, LINKS_END + REGISTER_COUNT
_EXCESSES_END: Final = EXCESSES_WH + REGISTER_COUNT
# The lowest sequence number that is not used up, the number of verdicts, and a ring of the latest. Each has
# 56 bits of a reading's digest, and 8 for the verdict.
NEXT_SEQUENCE, VERDICT_COUNT, VERDICTS = range(_EXCESSES_END, _EXCESSES_END + 3)
COLUMN_COUNT: Final = VERDICTS + REMEMBERED_READING_COUNT


class Meter(Record, frozen=True):
    """What rarely changes."""

    card: MeterCard
    service_count: int = 0
    service_height: int = 0
    # From its first accepted reading, whose signature other members cannot read. It salts the bills.
    secret: bytes = b""


def create_rows(meters: tuple[Meter, ...], last_time_ms: int = 0) -> Int64Array:
    """Return the rows of meters that have no reading yet, and whose next one is not before `last_time_ms`."""
    rows = np.zeros((len(meters), COLUMN_COUNT), np.int64)
    rows[:, [BASE + TIME_MS, PREVIOUS_BASE + TIME_MS, LAST_REFUSED + TIME_MS]] = NO_SAMPLE_MS
    rows[:, LAST_TIME_MS] = last_time_ms
    rows[:, :IS_SUSPENDED] = [(*meter.card.rating_w, meter.service_count > 0) for meter in meters]
    return rows
