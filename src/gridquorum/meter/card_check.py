"""Warns of a register that is coarser or slower than its card says, whose steps start solves and cases."""

import logging
import math
from collections.abc import Sequence
from typing import Final, NamedTuple

from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import REGISTER_COUNT, REGISTER_NAMES, ROUNDING_ALLOWANCE_WH

# No load pauses and then pulses for a single sample this many times in a row.
MIN_MISMATCH_COUNT: Final = 8
# Samples that are minutes apart show no pause. So many steps of a fine register have such a common divisor,
# in units of the card's resolution, with a probability of 3 in 100,000.
MIN_STEP_COUNT, MIN_DIVISOR = 5, 10

_ADVICE: Final = (
    "which its card does not allow; state its resolution or its update time with `gridquorum card meter`"
)

_logger: Final = logging.getLogger(__name__)


class _RegisterState(NamedTuple):
    # Its value, and the times of the first and the last sample with that.
    value_wh: int = -1
    first_ms: int = 0
    last_ms: int = 0
    # The consecutive changes that the card does not explain. From MIN_MISMATCH_COUNT on, it stays.
    mismatch_count: int = 0
    # The latest of those: its pause and its step.
    pause_ms: int = 0
    pulse_wh: int = 0
    # Of all its advances.
    step_count: int = 0
    divisor_wh: int = 0
    max_step_wh: int = 0


class CardCheck:
    def __init__(self, card: MeterCard, states: Sequence[Sequence[int]] = ()) -> None:
        """`states` is an earlier process's."""
        self._card = card
        self.states = tuple(map(_RegisterState._make, states)) or (_RegisterState(),) * REGISTER_COUNT
        self._reported_registers: set[int] = set()

    def add_sample(self, time_ms: int, registers_wh: Sequence[int]) -> None:
        """Log each register's mismatch once."""
        self.record_sample(time_ms, registers_wh)
        for register, message in self.describe_mismatches().items():
            if register not in self._reported_registers:
                self._reported_registers.add(register)
                _logger.warning("%s", message)

    def record_sample(self, time_ms: int, registers_wh: Sequence[int]) -> None:
        self.states = tuple(
            self._advance_state(register, time_ms, value_wh) for register, value_wh in enumerate(registers_wh)
        )

    def describe_mismatches(self) -> dict[int, str]:
        """Return by register how it contradicts the card."""
        messages = {}
        for register, (name, state) in enumerate(zip(REGISTER_NAMES, self.states, strict=True)):
            is_coarse = (
                MIN_DIVISOR * self._card.resolutions_wh[register] <= state.divisor_wh < state.max_step_wh
            )
            if state.mismatch_count >= MIN_MISMATCH_COUNT and self._is_pulse(
                register, state.pause_ms, state.pulse_wh
            ):
                messages[register] = (
                    f"`{name}` stands still for {state.pause_ms / 1000:.0f} s and then advances by "
                    f"{state.pulse_wh} Wh, {_ADVICE}"
                )
            elif is_coarse and state.step_count >= MIN_STEP_COUNT:
                messages[register] = (
                    f"`{name}` advances only in multiples of {state.divisor_wh} Wh, {_ADVICE}"
                )
        return messages

    def _advance_state(self, register: int, time_ms: int, value_wh: int) -> _RegisterState:
        old = self.states[register]
        if value_wh == old.value_wh:
            return old._replace(last_ms=time_ms)
        state, step_wh = (
            old._replace(value_wh=value_wh, first_ms=time_ms, last_ms=time_ms),
            value_wh - old.value_wh,
        )
        if old.value_wh >= 0 and step_wh > 0:
            state = state._replace(
                step_count=old.step_count + 1,
                divisor_wh=math.gcd(old.divisor_wh, step_wh),
                max_step_wh=max(old.max_step_wh, step_wh),
            )
        if self._is_pulse(register, pause_ms := old.last_ms - old.first_ms, step_wh):
            return state._replace(mismatch_count=old.mismatch_count + 1, pause_ms=pause_ms, pulse_wh=step_wh)
        return state if old.mismatch_count >= MIN_MISMATCH_COUNT else state._replace(mismatch_count=0)

    def _is_pulse(self, register: int, pause_ms: int, step_wh: int) -> bool:
        is_large = step_wh > 2 * self._card.resolutions_wh[register] + ROUNDING_ALLOWANCE_WH
        return is_large and pause_ms > self._card.max_sample_ages_ms[register]
