"""Saves a reading that a later one has overtaken, as a faulty relay can arrange. Kernels call this.

A *run* is the readings since the last accepted one before the oldest skipped number. A number that the run
has skipped can be used once, by a reading between its ends. That reading adds no drift, since a span covers
its time, but it enters its page like any other.
"""

from typing import Final

from gridquorum.market.metering.meter_table import (
    BASE,
    IS_SUSPENDED,
    LAST_TIME_MS,
    NEXT_SEQUENCE,
    REBASE_MS,
    RUN_MIN_TIME_MS,
    RUN_START,
    SAMPLE_SIZE,
    SKIPPED_NUMBERS,
    TIME_MS,
    copy_columns,
    has_sample,
)
from gridquorum.market.metering.register_checks import can_follow
from gridquorum.protocol.units import Int64Array

# The latest numbers of which the ledger knows whether they were skipped. A client's flight has fewer.
TRACKED_NUMBER_COUNT: Final = 62


def prepare_run(meter: Int64Array) -> None:
    """Call before a fresh reading is judged. Without a skipped number, the run starts at the base."""
    if not meter[SKIPPED_NUMBERS]:
        copy_columns(meter[BASE:], meter[RUN_START:], SAMPLE_SIZE)
        meter[RUN_MIN_TIME_MS] = meter[LAST_TIME_MS]


def record_fresh_number(meter: Int64Array, sequence: int, is_compared: bool) -> None:
    """Call before NEXT_SEQUENCE moves. The reading `is_compared` if its registers met a base."""
    shift = min(sequence + 1 - meter[NEXT_SEQUENCE], TRACKED_NUMBER_COUNT)
    kept_bits = meter[SKIPPED_NUMBERS] & ((1 << (TRACKED_NUMBER_COUNT - shift)) - 1)
    meter[SKIPPED_NUMBERS] = ((kept_bits << shift) | ((1 << shift) - 2)) * (
        is_compared and has_sample(meter, RUN_START)
    )


def record_fresh_replay(meter: Int64Array, time_ms: int) -> None:
    """Such a reading leaves its number unused, and must stay a replay once that has been skipped."""
    if time_ms >= meter[RUN_MIN_TIME_MS]:
        meter[SKIPPED_NUMBERS] = 0


def take_skipped_number(meter: Int64Array, sequence: int, time_ms: int) -> bool:
    """Use up `sequence` if it was skipped, and return whether its reading's time is within the run."""
    age = meter[NEXT_SEQUENCE] - 1 - sequence
    if not (0 < age < TRACKED_NUMBER_COUNT and meter[SKIPPED_NUMBERS] >> age & 1):
        return False
    meter[SKIPPED_NUMBERS] ^= 1 << age
    if meter[IS_SUSPENDED] or meter[REBASE_MS]:
        return False
    return bool(meter[RUN_MIN_TIME_MS] <= time_ms <= meter[LAST_TIME_MS])


def is_within_run(meter: Int64Array, sample: Int64Array) -> bool:
    """Whether `sample` can lie between the run's ends, or follow the last accepted reading."""
    if sample[TIME_MS] > meter[BASE + TIME_MS]:
        return can_follow(meter, meter[BASE:], sample)
    return can_follow(meter, meter[RUN_START:], sample) and can_follow(meter, sample, meter[BASE:])
