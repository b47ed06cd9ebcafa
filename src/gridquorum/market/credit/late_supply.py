"""Supply that a correction has sold for a time at which the site could not yet know its result.

A correction's rows assume new set-points at `start_ms`, however long the solve takes. Trading the resulting
deviation back is no withdrawal of supply.
"""

from msgspec.structs import replace

from gridquorum.market.core.schedule import RESPONSE_MS, Correction
from gridquorum.market.credit.ranges import Credit
from gridquorum.protocol.units import INTERVAL_MS, Int64Array


def record_late_supply(credit: Credit, correction: Correction, row_w: Int64Array, time_ms: int) -> Credit:
    """`time_ms` is that of the block after the confirming one, whose finality a halt may have delayed."""
    if (redispatch := credit.redispatches.get(correction.interval)) is None:
        return credit
    rest_ms = (correction.interval + 1) * INTERVAL_MS - correction.start_ms
    delay_ms = min(max(time_ms + RESPONSE_MS - correction.start_ms, 0), rest_ms)
    late_w = redispatch.late_w + (correction.expected_w - row_w).clip(0) * delay_ms // rest_ms
    return replace(
        credit, redispatches=credit.redispatches | {correction.interval: replace(redispatch, late_w=late_w)}
    )
