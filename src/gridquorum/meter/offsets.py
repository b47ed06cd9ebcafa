"""The gateway's part of validation: each register's running sum of the steps that no load can have caused.

A gateway samples far more often than it signs, so it sees a glitch's two steps even where its readings look
plausible. The ledger subtracts an offset only if it returns, so a false one hides no energy.
"""

from collections.abc import Sequence
from typing import Final

from gridquorum.protocol.registers import REGISTER_MODULUS, compute_step_wh, is_within_rating
from gridquorum.protocol.units import HOUR_MS

_ROUNDING_ALLOWANCE_WH: Final = 2


class OffsetTracker:
    def __init__(
        self, rating_w: Sequence[int], resolutions_wh: Sequence[int], max_ages_ms: Sequence[int]
    ) -> None:
        """`rating_w` is by market, and the others are by register."""
        self._ratings_w = [rating_w[register // 2] for register in range(len(resolutions_wh))]
        self._resolutions_wh, self._max_ages_ms = resolutions_wh, max_ages_ms
        self._offsets_wh, self._powers_w = [0] * len(resolutions_wh), [0] * len(resolutions_wh)
        self._last_ms: int | None = None
        self._last_wh: Sequence[int] = ()

    def add_sample(self, time_ms: int, registers_wh: Sequence[int]) -> tuple[int, ...]:
        """Return the offsets. The last possible power stands in for a step that is impossible."""
        elapsed_ms = 0 if self._last_ms is None else max(time_ms - self._last_ms, 0)
        for register, old_wh in enumerate(self._last_wh):
            rating_w, span_ms = self._ratings_w[register], elapsed_ms + self._max_ages_ms[register]
            step_wh = compute_step_wh(old_wh, registers_wh[register], rating_w, span_ms)
            allowance_wh = self._resolutions_wh[register] + _ROUNDING_ALLOWANCE_WH
            if step_wh >= 0 and is_within_rating(step_wh - allowance_wh, rating_w, span_ms):
                self._powers_w[register] = min(step_wh * HOUR_MS // max(elapsed_ms, 1), rating_w)
                continue
            offset_wh = (
                self._offsets_wh[register] + step_wh - self._powers_w[register] * elapsed_ms // HOUR_MS
            )
            self._offsets_wh[register] = max(min(offset_wh, REGISTER_MODULUS), -REGISTER_MODULUS)
        self._last_ms, self._last_wh = time_ms, tuple(registers_wh)
        return tuple(self._offsets_wh)
