"""Accepts the step of a new meter's clock, which shows that its earlier readings have too early times.

The rows stand in until a meter's first reading, so that reading's time decides how much is billed. No reading
is taken after its arrival, so only a meter whose readings have all been late can move them.
"""

from collections.abc import Mapping

import numpy as np
from msgspec.structs import replace

from gridquorum.market.metering.installations import NEVER_MS, Installations
from gridquorum.market.metering.usage import END_MS, START_MS, STEPS_WH
from gridquorum.market.settlement.open_days import OpenDays
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, MIN_CLOCK_STEP_MS
from gridquorum.protocol.units import HOUR_MS, Int64Array


def record_clock_steps(
    old: OpenDays,
    installations: Int64Array,
    times_ms: Int64Array,
    spans: Int64Array,
    steps_ms: Mapping[int, int],
    block_ms: int,
) -> OpenDays:
    """The arrays are by reading, and `old` lacks these readings. `steps_ms` is by index into the arrays."""
    is_late = (old.reported_until_ms[installations] == 0) | np.isin(installations, list(old.min_delays_ms))
    table = old.installations
    if steps_ms:
        table = replace(table, clock_steps_ms=table.clock_steps_ms.copy())
    for row in sorted(steps_ms, key=times_ms.item):
        installation, step_ms = installations.item(row), steps_ms[row]
        delay_ms = min(old.min_delays_ms.get(installation, NEVER_MS), block_ms - spans.item(row, START_MS))
        if step_ms == 0:
            table.clock_steps_ms[installation] = 0
        elif (
            is_late[row]
            and step_ms <= delay_ms + MAX_CLOCK_SKEW_MS
            and _can_shorten_span(table, installation, spans[row], step_ms)
        ):
            table.clock_steps_ms[installation] = times_ms[row], step_ms
    if not is_late.any():
        return replace(old, installations=table)
    delays_ms = np.full(len(old.reported_until_ms), NEVER_MS)
    delays_ms[list(old.min_delays_ms)] = list(old.min_delays_ms.values())
    np.minimum.at(delays_ms, installations[is_late], block_ms - times_ms[is_late])
    late = np.flatnonzero((delays_ms >= MIN_CLOCK_STEP_MS) & (delays_ms != NEVER_MS))
    min_delays_ms = dict(zip(late.tolist(), delays_ms[late].tolist(), strict=True))
    return replace(old, installations=table, min_delays_ms=min_delays_ms)


def _can_shorten_span(table: Installations, installation: int, span: Int64Array, step_ms: int) -> bool:
    """A final run would take energy beyond the rating for a glitch. An installation has at most one step."""
    length_ms = span.item(END_MS) - span.item(START_MS) - step_ms
    limits_wh = [
        rating_w * length_ms // HOUR_MS for rating_w in table.ratings_w[installation].repeat(2).tolist()
    ]
    excesses_wh = span[STEPS_WH] - table.resolutions_wh[installation].ravel()
    is_possible = all(excess <= limit for excess, limit in zip(excesses_wh.tolist(), limits_wh, strict=True))
    return length_ms > 0 and is_possible and not table.clock_steps_ms[installation].any()
