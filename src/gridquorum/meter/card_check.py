"""Warns of a register that is coarser or slower than its card says, since its steps start needless solves."""

import logging
from collections.abc import Sequence
from typing import Final

from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import REGISTER_COUNT, REGISTER_NAMES, ROUNDING_ALLOWANCE_WH

# No load pauses and then pulses for a single sample this many times in a row.
MIN_MISMATCH_COUNT: Final = 8

_logger: Final = logging.getLogger(__name__)


class CardCheck:
    def __init__(self, card: MeterCard) -> None:
        self._card = card
        # By register: its value, the times of the first and the last sample with it, and the consecutive
        # changes that the card does not explain.
        self._states = [(-1, 0, 0, 0)] * REGISTER_COUNT

    def add_sample(self, time_ms: int, registers_wh: Sequence[int]) -> None:
        for register, value_wh in enumerate(registers_wh):
            old_wh, first_ms, last_ms, count = self._states[register]
            if value_wh == old_wh:
                self._states[register] = old_wh, first_ms, time_ms, count
                continue
            is_large = value_wh - old_wh > 2 * self._card.resolutions_wh[register] + ROUNDING_ALLOWANCE_WH
            is_mismatch = is_large and last_ms - first_ms > self._card.max_sample_ages_ms[register]
            # The count stays beyond its limit, so that each register is reported once.
            count = count + 1 if is_mismatch or count >= MIN_MISMATCH_COUNT else 0
            self._states[register] = value_wh, time_ms, time_ms, count
            if count == MIN_MISMATCH_COUNT:
                _logger.warning(
                    "`%s` stands still for %.0f s and then advances by %d Wh, which its card does not allow; "
                    "state its resolution or its update time with `gridquorum card meter`",
                    REGISTER_NAMES[register],
                    (time_ms - first_ms) / 1000,
                    value_wh - old_wh,
                )
