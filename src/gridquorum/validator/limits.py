"""Bounds on what one relay or client can make a validator hold or check."""

from collections.abc import Hashable
from typing import Final, Generic, TypeVar

KeyT = TypeVar("KeyT", bound=Hashable)
ValueT = TypeVar("ValueT")

# Budgets refill by one tick per finalized block and per TICK_MS, so they follow the pace of the rounds.
TICK_MS: Final = 100


class Budget:
    """A token bucket over any increasing clock."""

    def __init__(self, rate: float, capacity: float) -> None:
        self._rate = rate
        self._capacity = capacity
        self._level = capacity
        self._updated = float("-inf")

    def get_level(self, now: float) -> float:
        if now > self._updated:
            self._level = min(self._level + (now - self._updated) * self._rate, self._capacity)
            self._updated = now
        return self._level

    def try_spend(self, amount: float, now: float) -> bool:
        if self.get_level(now) < amount:
            return False
        self._level -= amount
        return True

    def charge(self, amount: float) -> None:
        """Spend an amount that was not known in advance; the level may become negative."""
        self._level -= amount


class BoundedMap(dict[KeyT, ValueT], Generic[KeyT, ValueT]):
    """A dict whose put evicts the oldest item beyond a capacity."""

    def __init__(self, capacity: int) -> None:
        super().__init__()
        self._capacity = capacity

    def put(self, key: KeyT, value: ValueT) -> None:
        self[key] = value
        if len(self) > self._capacity:
            del self[next(iter(self))]


class Limits:
    """Limits that depend on the district's size."""

    def __init__(self, site_count: int, validator_count: int) -> None:
        # Four times an even share, for sites that fail over and for meters.
        self.relay_entries_per_tick = 4 * -(-site_count // validator_count) + 16
        self.relay_entry_burst = site_count + 256
        self.max_pool_bytes_per_relay = 2048 * self.relay_entry_burst
        self.max_block_bytes = 2048 * site_count + (2 << 20)
        # A snapshot, or a sync response of several blocks, travels in one frame.
        self.max_peer_frame_bytes = 32_768 * site_count + (32 << 20)

    def create_relay_budget(self, burst_factor: int) -> Budget:
        return Budget(self.relay_entries_per_tick, burst_factor * self.relay_entry_burst)
