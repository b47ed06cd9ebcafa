"""The intervals whose readings one run examines."""

from typing import NamedTuple

from gridquorum.market.metering.validation import MAX_GLITCH_INTERVAL_COUNT
from gridquorum.protocol.units import INTERVAL_MS


class Window(NamedTuple):
    """The intervals that are billed, and after them those that show whether a glitch has ended."""

    first_interval: int
    billed_count: int
    lookahead_count: int = MAX_GLITCH_INTERVAL_COUNT

    @property
    def indexes(self) -> range:
        return range(self.billed_count + self.lookahead_count)

    @property
    def start_ms(self) -> int:
        return self.first_interval * INTERVAL_MS

    @property
    def end_ms(self) -> int:
        """The end of the billed intervals."""
        return (self.first_interval + self.billed_count) * INTERVAL_MS
