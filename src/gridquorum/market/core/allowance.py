"""A token bucket whose whole state is the time at which it is full again."""

from typing import NamedTuple


class Allowance(NamedTuple):
    """It permits `burst_count` uses at once, and then one in each `period_ms`."""

    burst_count: int
    period_ms: int

    def try_spend(self, debt_end_ms: int, time_ms: int) -> tuple[int, bool]:
        """Return the new `debt_end_ms`, and whether the use is permitted. Otherwise it costs nothing."""
        end_ms = max(debt_end_ms, time_ms) + self.period_ms
        is_permitted = end_ms <= time_ms + self.burst_count * self.period_ms
        return end_ms if is_permitted else debt_end_ms, is_permitted
