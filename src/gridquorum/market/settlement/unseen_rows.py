"""A halt just after a schedule's confirmation may keep the sites from learning that it binds.

The blocks are the same whether or not they have seen it, and only some may have. So the rows bind, but nobody
pays a fee in the intervals that begin during that halt. A site that follows its old row then pays as if that
still bound, since the new trade and its deviation have the same price.
"""

from typing import Final

from msgspec.structs import replace

from gridquorum.market.settlement.settlement import Settlement
from gridquorum.protocol.units import INTERVAL_MS

# Blocks may be notarized for this long after the confirming one, without making it final.
FINALITY_TIMEOUT_MS: Final = 10_000
# Faulty leaders alone cannot keep this much of an interval without a block.
MIN_HALT_MS: Final = 60_000


def waive_unseen_rows(settlement: Settlement, confirmation_ms: int, last_ms: int, time_ms: int) -> Settlement:
    """Apply the gap between the blocks at `last_ms` and at `time_ms`."""
    intervals = range(last_ms // INTERVAL_MS + 1, (time_ms - MIN_HALT_MS) // INTERVAL_MS + 1)
    if not intervals or last_ms > confirmation_ms + FINALITY_TIMEOUT_MS:
        return settlement
    positions = {
        interval: replace(item, is_fee_waived=True) if interval in intervals else item
        for interval, item in settlement.positions.items()
    }
    return replace(settlement, positions=positions)
