"""Saves a reading that a later one has overtaken, as a faulty relay can arrange. Kernels call this.

A *run* is a series of readings within one interval, of which only the last believed one matters. A number
that the run has skipped can be used once, by a reading between its ends. That reading changes no bill.
"""

from typing import Final

from gridquorum.market.metering.meter_table import (
    BASE,
    IS_SUSPENDED,
    LAST_TIME_MS,
    NEXT_SEQUENCE,
    REBASE_MS,
    REGISTER_COUNT,
    REGISTERS_WH,
    RUN_START,
    SAMPLE_SIZE,
    SKIPPED_NUMBERS,
    TIME_MS,
    copy_columns,
)
from gridquorum.market.metering.register_checks import can_follow_base
from gridquorum.protocol.registers import compute_step_wh
from gridquorum.protocol.units import INTERVAL_MS, Int64Array

# The latest numbers of which the ledger knows whether they were skipped. A client's flight has fewer.
TRACKED_NUMBER_COUNT: Final = 62
NO_BASE: Final = -1


def record_fresh_number(meter: Int64Array, sequence: int, old_base: int, old_time_ms: int) -> None:
    """Call before NEXT_SEQUENCE moves.

    `old_base` is the column of the base that the reading was compared with, or NO_BASE, and `old_time_ms` the
    time of the reading before it.
    """
    if old_base == NO_BASE or not _is_in_interval_of(meter, old_base):
        meter[SKIPPED_NUMBERS] = 0
        return
    if not (meter[SKIPPED_NUMBERS] and _is_in_interval_of(meter, RUN_START)):
        meter[SKIPPED_NUMBERS] = 0
        copy_columns(meter[old_base:], meter[RUN_START:], SAMPLE_SIZE)
        # A reading with an earlier time may have been a replay.
        meter[RUN_START + TIME_MS] = old_time_ms
    shift = min(sequence + 1 - meter[NEXT_SEQUENCE], TRACKED_NUMBER_COUNT)
    kept_bits = meter[SKIPPED_NUMBERS] & ((1 << (TRACKED_NUMBER_COUNT - shift)) - 1)
    meter[SKIPPED_NUMBERS] = (kept_bits << shift) | ((1 << shift) - 2)


def record_fresh_replay(meter: Int64Array, time_ms: int) -> None:
    """Such a reading leaves its number unused, and must stay a replay once that has been skipped."""
    if time_ms >= meter[RUN_START + TIME_MS]:
        meter[SKIPPED_NUMBERS] = 0


def take_skipped_number(meter: Int64Array, sequence: int, time_ms: int) -> bool:
    """Use up `sequence` if it was skipped, and return whether its reading's time is within the run."""
    age = meter[NEXT_SEQUENCE] - 1 - sequence
    if not (0 < age < TRACKED_NUMBER_COUNT and meter[SKIPPED_NUMBERS] >> age & 1):
        return False
    meter[SKIPPED_NUMBERS] ^= 1 << age
    if meter[IS_SUSPENDED] or meter[REBASE_MS]:
        return False
    return bool(meter[RUN_START + TIME_MS] <= time_ms <= meter[LAST_TIME_MS])


def is_within_run(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether each register is between its values at the run's ends, or can follow the last believed one."""
    if sample[TIME_MS] > meter[BASE + TIME_MS]:
        return can_follow_base(meter, sample)
    for column in range(REGISTERS_WH, REGISTERS_WH + REGISTER_COUNT):
        first_wh, last_wh = meter[RUN_START + column], meter[BASE + column]
        if first_wh <= last_wh:
            if not first_wh <= sample[column] <= last_wh:
                return False
        elif (
            not 0
            <= compute_step_wh(first_wh, sample[column], 0, 0)
            <= compute_step_wh(first_wh, last_wh, 0, 0)
        ):
            return False
    return True


def _is_in_interval_of(meter: Int64Array, sample: int) -> bool:
    """Whether no interval's boundary is strictly between the latest reading and the sample at that column."""
    return bool(meter[LAST_TIME_MS] <= (meter[sample + TIME_MS] // INTERVAL_MS + 1) * INTERVAL_MS)
