"""What an entry takes of its relay's window. All windows together then bound a block's execution time.

The charge in `limits.py` follows from the type and the sites alone, since voters must agree on it. A window
is its relay's own, so it can also count what depends on the state. `benchmarks.block_work` checks the costs.
"""

from typing import Final, cast

from gridquorum import market
from gridquorum.market.metering.meter_table import BASE, NO_SAMPLE_MS, TIME_MS
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import (
    Reading,
)
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.limits import Limits, get_entry_weight

# For each interval between a reading and its predecessor.
_SPAN_PART_NS: Final = 1_000


class EntryCosts:
    def __init__(self, limits: Limits) -> None:
        self._limits = limits
        # By meter number: the time of its last queued reading, which the state may not have yet.
        self._last_times_ms: dict[int, int] = {}

    def estimate_weight(self, entry: Entry, state: market.State, is_pending_reading: bool) -> int:
        """A pending reading is correctly signed, and can still take effect."""
        if is_pending_reading:
            return 1 + _SPAN_PART_NS * self._count_span_parts(entry, state) // self._limits.weight_unit_ns
        time_ns = self._limits.estimate_cost_ns(type(entry.payload))
        return max(get_entry_weight(entry), time_ns // self._limits.weight_unit_ns)

    def record_reading(self, entry: Entry, state: market.State) -> None:
        """The relay has queued this pending reading."""
        if (meter := state.metering.meter_by_key.get(entry.public_key)) is not None:
            self._last_times_ms[state.roster.meter_numbers.item(meter)] = cast(Reading, entry.payload).time_ms

    def _count_span_parts(self, entry: Entry, state: market.State) -> int:
        """Neither a retired meter's reading nor a meter's first one has a span to divide."""
        if (meter := state.metering.meter_by_key.get(entry.public_key)) is None:
            return 0
        time_ms, start_ms = (
            cast(Reading, entry.payload).time_ms,
            state.metering.table.item(meter, BASE + TIME_MS),
        )
        last_ms = self._last_times_ms.get(state.roster.meter_numbers.item(meter), NO_SAMPLE_MS)
        if (start_ms := max(start_ms, last_ms) if last_ms <= time_ms else start_ms) == NO_SAMPLE_MS:
            return 0
        # The intervals of a halt have no rows, and are one part.
        days = state.settlement.days
        max_count = days.next_interval - days.first_open_interval + len(state.settlement.positions)
        return min(max(time_ms // INTERVAL_MS - start_ms // INTERVAL_MS, 0), max_count)
