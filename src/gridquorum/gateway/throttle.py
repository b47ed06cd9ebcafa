"""Limits the gateway's reads from the validators, however many HTTP requests it gets."""

from asyncio import Lock, sleep
from collections.abc import Callable
from time import monotonic
from typing import Final

IDLE_READS_PER_SECOND: Final = 100
# A read occupies a validator's event loop for milliseconds, which could delay its vote in a round.
SOLVE_READS_PER_SECOND: Final = 5


class Throttle:
    def __init__(self, is_solve_open: Callable[[], bool]) -> None:
        self.read_count = 0
        self._is_solve_open = is_solve_open
        self._lock = Lock()
        self._last_read_s = float("-inf")

    async def wait_for_turn(self) -> None:
        """Callers proceed in the order of their arrival."""
        async with self._lock:
            rate = SOLVE_READS_PER_SECOND if self._is_solve_open() else IDLE_READS_PER_SECOND
            await sleep(max(self._last_read_s + 1 / rate - monotonic(), 0))
            self._last_read_s = monotonic()
            self.read_count += 1
