"""What an entry takes of its relay's window. All windows together then bound a block's execution time.

The weight in `limits.py` follows from the type alone, since every pool must arrive at the same one. A window
is its relay's own, so it can also count what depends on the state. `benchmarks.block_work` checks the costs.
"""

from typing import Final, NamedTuple, cast

from gridquorum import market
from gridquorum.market.metering.meter_table import BASE, NO_SAMPLE_MS, TIME_MS
from gridquorum.protocol.cases import Dispute, MeteredService, MeterService, Ruling
from gridquorum.protocol.changes import Proposal
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.payloads import (
    BoundsChange,
    Fallback,
    FeederRestriction,
    ProposalApproval,
    Reading,
    SolveRequest,
)
from gridquorum.protocol.payments import PaymentBatch, Tariff, UtilityInvoice
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.validator.limits import Limits, get_entry_weight


class _Cost(NamedTuple):
    fixed_ns: int
    per_site_ns: int = 0


_COSTS: Final[dict[type, _Cost]] = {
    **dict.fromkeys((Fallback, BoundsChange), _Cost(50_000)),
    SolveRequest: _Cost(50_000, 1),
    FeederRestriction: _Cost(500_000, 5),
    Tariff: _Cost(8_000_000),
    **dict.fromkeys((Dispute, Ruling), _Cost(100_000, 20)),
    **dict.fromkeys((PaymentBatch, UtilityInvoice), _Cost(500_000, 100)),
    **dict.fromkeys((Proposal, ProposalApproval), _Cost(1_000_000, 500)),
    **dict.fromkeys((MeterService, MeteredService), _Cost(500_000, 900)),
}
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
        if (cost := _COSTS.get(type(entry.payload))) is None:
            return get_entry_weight(entry)
        time_ns = cost.fixed_ns + cost.per_site_ns * self._limits.site_count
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
