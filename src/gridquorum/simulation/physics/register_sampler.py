"""What a gateway reads from a meter whose registers are coarse, or whose values are older than they seem."""

from collections import deque
from collections.abc import Sequence
from typing import Final

import numpy as np

from gridquorum.protocol.genesis import MeterCard
from gridquorum.simulation.scenario import MAX_SIMULATED_AGE_MS

SAMPLE_PERIOD_MS: Final = 1000


class RegisterSampler:
    """It has the resolutions of `card`, and random ages up to that card's least one."""

    def __init__(self, card: MeterCard, generator: np.random.Generator) -> None:
        self._resolutions_wh, self._max_age_ms = card.resolutions_wh, min(card.max_sample_ages_ms)
        self._generator, self._phase_ms = generator, int(generator.integers(SAMPLE_PERIOD_MS))
        # The time and the true registers of each recent sample.
        self._history: deque[tuple[float, ...]] = deque(maxlen=MAX_SIMULATED_AGE_MS // SAMPLE_PERIOD_MS + 2)
        self._value_time_ms = 0.0

    def get_next_time_ms(self, time_ms: int) -> int:
        return time_ms + 1 + (self._phase_ms - time_ms - 1) % SAMPLE_PERIOD_MS

    def read_registers(self, time_ms: int, true_wh: Sequence[float]) -> list[float]:
        self._history.append((time_ms, *true_wh))
        age_ms = self._generator.uniform(0, self._max_age_ms)
        self._value_time_ms = max(self._value_time_ms, time_ms - age_ms)
        times_ms, *columns_wh = zip(*self._history, strict=True)
        return [
            float(np.interp(self._value_time_ms, times_ms, column_wh)) // resolution_wh * resolution_wh
            for column_wh, resolution_wh in zip(columns_wh, self._resolutions_wh, strict=True)
        ]
