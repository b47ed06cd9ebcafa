"""Spans between believed readings that are not billed until a later reading supports them.

- CLOCK_HOLD: all spans of a meter whose clock is not confirmed (`clock_checks.py`).
- BOUNDARY_HOLD: a jump in the reading that ends an interval. If the next reading undoes it, billing it would
  have moved energy between two intervals, and shown a gap in both. It waits for one more interval at most.

The interval waits for a held span as for a missing reading, and is estimated without it.
"""

from collections.abc import Callable, Collection, Sequence
from typing import Final

import numpy as np

from gridquorum.market.metering.advances import BOUNDARY_HOLD, CLOCK_HOLD, CLOCK_STEP_MS, HOLD, NO_HOLD, TAIL
from gridquorum.market.metering.usage import (
    END_MS,
    METER,
    NO_SPANS,
    SPAN_COLUMN_COUNT,
    START_MS,
    STEPS_WH,
    merge_spans,
)
from gridquorum.protocol.encoding import PublicKey, Record
from gridquorum.protocol.units import HORIZON, INTERVAL_MS, Int64Array

# Of one meter. A gateway queues 70 days, and an interval has one merged span and one across its end.
MAX_HELD_SPAN_COUNT: Final = 2 * 70 * HORIZON


class Hold(Record, frozen=True):
    reason: int
    # Not empty. Their METER is the meter's index.
    spans: Int64Array


Holds = dict[PublicKey, Hold]


def pass_advances(
    holds: Holds, advances: Int64Array, held_meters: Sequence[int], get_key: Callable[[int], PublicKey]
) -> tuple[Holds, Int64Array]:
    """Return the spans to bill. `held_meters` are the indexes of the meters whose keys may have a hold."""
    meters = advances[:, METER]
    special_meters = np.union1d(meters[advances[:, HOLD] != NO_HOLD], np.intersect1d(meters, held_meters))
    is_ordinary = ~np.isin(meters, special_meters) & (advances[:, END_MS] > 0)
    holds, batches = dict(holds), [advances[is_ordinary, :SPAN_COLUMN_COUNT]]
    for meter in special_meters.astype(np.int64).tolist():
        hold, spans = _pass_meter_advances(holds.pop(get_key(meter), None), advances[meters == meter])
        holds.update({get_key(meter): hold} if hold else {})
        batches.append(spans)
    return holds, np.concatenate(batches)


def expire_holds(holds: Holds, interval: int, keys: Collection[PublicKey]) -> tuple[Holds, Int64Array]:
    """Return the spans that `interval` bills without support. Only `keys` can still confirm a clock."""
    remaining, batches = {}, [NO_SPANS]
    for key, hold in holds.items():
        if hold.reason == BOUNDARY_HOLD and hold.spans[0, START_MS] < interval * INTERVAL_MS:
            batches.append(hold.spans)
        elif hold.reason == BOUNDARY_HOLD or key in keys:
            remaining[key] = hold
    return remaining, np.concatenate(batches)


def _pass_meter_advances(hold: Hold | None, advances: Int64Array) -> tuple[Hold | None, Int64Array]:
    reason, held = (hold.reason, [hold.spans]) if hold else (NO_HOLD, [])
    billed = [NO_SPANS]
    for advance in advances:
        if advance[CLOCK_STEP_MS]:
            held = [np.concatenate((NO_SPANS, *held))]
            held[0][:, [START_MS, END_MS]] += advance[CLOCK_STEP_MS]
        spans = advance[None, :SPAN_COLUMN_COUNT][: int(advance[END_MS] > 0)]
        if reason == BOUNDARY_HOLD:
            if not len(spans):
                continue
            billed += _resolve_jump(held.pop()[0], advance)
            spans = billed.pop()
        reason = int(advance[HOLD])
        if reason != CLOCK_HOLD:
            billed += held
            held = []
        (billed if reason == NO_HOLD else held).append(spans)
    spans = np.concatenate((NO_SPANS, *held))
    if not len(spans):
        return None, np.concatenate(billed)
    return Hold(reason, merge_spans((spans,))[-MAX_HELD_SPAN_COUNT:]), np.concatenate(billed)


def _resolve_jump(jump: Int64Array, advance: Int64Array) -> list[Int64Array]:
    """Return the two spans up to `advance`. They meet at a refused reading if that has undone `jump`."""
    first, second = jump.copy(), advance[:SPAN_COLUMN_COUNT]
    tail = advance[TAIL : TAIL + SPAN_COLUMN_COUNT].copy()
    first[END_MS], tail[METER] = tail[START_MS], jump[METER]
    first[STEPS_WH] += second[STEPS_WH] - tail[STEPS_WH]
    is_undone = (
        jump[END_MS] == second[START_MS] <= tail[START_MS] < tail[END_MS]
        and (first[STEPS_WH] < jump[STEPS_WH]).any()
        and min(first[STEPS_WH].min(), tail[STEPS_WH].min()) >= 0
    )
    return [first[None], tail[None]] if is_undone else [jump[None], second[None]]
