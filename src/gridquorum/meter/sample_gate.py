"""Delays samples for the moment in which the gateway's time is being checked, so none gets a wrong one."""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Sequence
from typing import Final

from gridquorum.client import DistrictMonitor
from gridquorum.protocol.errors import InputError

# Registers are cumulative, so dropping the oldest sample loses no energy.
MAX_DELAYED_SAMPLE_COUNT: Final = 64
RELEASE_POLL_S: Final = 0.1

SampleHandler = Callable[[int | None, Sequence[int]], None]

_logger: Final = logging.getLogger(__name__)


class SampleGate:
    def __init__(self, monitor: DistrictMonitor, handle_sample: SampleHandler) -> None:
        self._monitor, self._handle_sample = monitor, handle_sample
        # Each with its monotonic time of arrival.
        self._delayed: deque[tuple[float, int | None, Sequence[int]]] = deque(maxlen=MAX_DELAYED_SAMPLE_COUNT)
        self._is_refusing = False

    def add_sample(self, time_ms: int | None, registers_wh: Sequence[int]) -> None:
        if self._monitor.is_time_checked:
            self._release_samples()
            self._handle_sample(time_ms, registers_wh)
        else:
            self._delayed.append((self._monitor.get_monotonic_ms(), time_ms, registers_wh))

    def add_sample_or_warn(self, time_ms: int | None, registers_wh: Sequence[int]) -> None:
        """For a source that cannot be told of a refusal. A lasting cause is logged once."""
        try:
            self.add_sample(time_ms, registers_wh)
            self._is_refusing = False
        except InputError as error:
            if not self._is_refusing:
                _logger.warning("refusing samples: %s", error)
            self._is_refusing = True

    async def run(self) -> None:
        """Run until cancelled."""
        while True:
            await asyncio.sleep(RELEASE_POLL_S)
            if self._delayed and self._monitor.is_time_checked:
                self._release_samples()

    def _release_samples(self) -> None:
        while self._delayed:
            arrival_ms, time_ms, registers_wh = self._delayed.popleft()
            if time_ms is None:
                time_ms = self._monitor.get_time_ms() - round(self._monitor.get_monotonic_ms() - arrival_ms)
            try:
                self._handle_sample(time_ms, registers_wh)
            except InputError as error:
                _logger.warning("refused a sample: %s", error)
