"""The gateway's part of validation: each register's running sum of the steps that no load can have caused.

A gateway samples far more often than it signs, so it sees a glitch's two steps even where its readings look
plausible. A register less its offset therefore keeps following the load. Bills subtract an offset only if it
returns, so a false one hides no energy.
"""

from collections.abc import Sequence
from typing import Final

from gridquorum.protocol.encoding import MAX_COUNTER
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.registers import (
    MAX_GLITCH_MS,
    MAX_SAMPLE_AGE_MS,
    NOT_AVAILABLE_WH,
    ROUNDING_ALLOWANCE_WH,
    compute_step_wh,
    is_within_rating,
)
from gridquorum.protocol.units import HOUR_MS

LastSample = tuple[int, Sequence[int], Sequence[int]]
Jumps = tuple[tuple[int, int, int], ...]

_NEVER_MS: Final = -MAX_COUNTER
# Two changes are opposite if their sum is below this fraction of the first.
_MATCH_DIVISOR: Final = 4


class OffsetTracker:
    def __init__(
        self, rating_w: Sequence[int], resolutions_wh: Sequence[int], max_ages_ms: Sequence[int]
    ) -> None:
        """`rating_w` is by market, and the others are by register."""
        self._ratings_w = [rating_w[register // 2] for register in range(len(resolutions_wh))]
        self._resolutions_wh, self._max_ages_ms = resolutions_wh, max_ages_ms
        self._offsets_wh, self._powers_w = [0] * len(resolutions_wh), [0] * len(resolutions_wh)
        # By register: the time of its latest change.
        self._change_times_ms = [_NEVER_MS] * len(resolutions_wh)
        # By register: the latest change of its offset unless that has undone another, and its time.
        self._jumps = [(0, 0)] * len(resolutions_wh)
        # By register: the time of the sample before that.
        self._origins_ms = [0] * len(resolutions_wh)
        self._last_ms = 0
        self._last_wh: Sequence[int] = ()

    @classmethod
    def from_card(
        cls, card: MeterCard, last_sample: LastSample | None = None, jumps: Jumps = ()
    ) -> "OffsetTracker":
        """Continue from the sample that an earlier process has signed last, and its `list_jumps`."""
        tracker = cls(card.rating_w, card.resolutions_wh, card.max_sample_ages_ms)
        if last_sample:
            tracker._last_ms, tracker._last_wh, tracker._offsets_wh[:] = last_sample
        for register, (jump_wh, origin_age_ms, age_ms) in enumerate(jumps):
            tracker._jumps[register] = jump_wh, tracker._last_ms - age_ms
            tracker._origins_ms[register] = tracker._last_ms - origin_age_ms
        return tracker

    def list_jumps(self, time_ms: int) -> Jumps:
        """Return them as in RegisterHistory, with their ages at `time_ms`."""
        return tuple(
            (jump_wh, time_ms - origin_ms, time_ms - jump_ms)
            for (jump_wh, jump_ms), origin_ms in zip(self._jumps, self._origins_ms, strict=True)
        )

    def find_fall_origin_ms(self) -> int | None:
        """Return the time of the last sample before the latest open fall."""
        return max((self._origins_ms[register] for register in self.find_open_falls()), default=None)

    def forget_registers(self) -> None:
        """A service record has taken effect. The offsets stay, since a change would look like a glitch."""
        self._jumps, self._last_wh = [(0, 0)] * len(self._jumps), ()

    def add_sample(self, time_ms: int, registers_wh: Sequence[int]) -> tuple[int, ...]:
        """Return the offsets. The last possible power stands in for a step that is impossible."""
        values_wh = list(registers_wh)
        for register, old_wh in enumerate(self._last_wh):
            # A failed read adds nothing. A 0 is true if it undoes a jump that was the whole value.
            is_failed = values_wh[register] == 0 and self._jumps[register][0] != old_wh
            if is_failed or values_wh[register] in (old_wh, NOT_AVAILABLE_WH):
                values_wh[register], self._powers_w[register] = old_wh, 0
            elif old_wh != NOT_AVAILABLE_WH:
                self._add_step(register, old_wh, values_wh[register], time_ms)
        self._last_ms, self._last_wh = time_ms, values_wh
        return tuple(self._offsets_wh)

    def find_open_falls(self) -> dict[int, int]:
        """Return by register the size of a recent fall that has not been undone."""
        return {
            register: -jump_wh
            for register, (jump_wh, jump_ms) in enumerate(self._jumps)
            if -jump_wh > self._resolutions_wh[register] + ROUNDING_ALLOWANCE_WH
            and self._last_ms - jump_ms <= MAX_GLITCH_MS
        }

    def _add_step(self, register: int, old_wh: int, new_wh: int, time_ms: int) -> None:
        elapsed_ms, unchanged_ms = max(time_ms - self._last_ms, 0), time_ms - self._change_times_ms[register]
        # A register that has paused and catches up shows real energy, whatever its card says.
        counted_ms = max(elapsed_ms, unchanged_ms if unchanged_ms <= MAX_SAMPLE_AGE_MS else 0)
        rating_w, span_ms = self._ratings_w[register], counted_ms + self._max_ages_ms[register]
        step_wh = compute_step_wh(old_wh, new_wh, rating_w, span_ms)
        allowance_wh = self._resolutions_wh[register] + ROUNDING_ALLOWANCE_WH
        excess_wh = step_wh - self._powers_w[register] * elapsed_ms // HOUR_MS
        jump_wh, jump_ms = self._jumps[register]
        is_return = time_ms - jump_ms <= MAX_GLITCH_MS and _MATCH_DIVISOR * abs(excess_wh + jump_wh) < abs(
            jump_wh
        )
        is_possible = step_wh >= 0 and is_within_rating(step_wh - allowance_wh, rating_w, span_ms)
        # The end of a small dip is within the rating, and only its size identifies it.
        if is_possible and not (is_return and jump_wh < 0):
            self._powers_w[register] = min(step_wh * HOUR_MS // max(counted_ms, 1), rating_w)
        else:
            offset_wh = self._offsets_wh[register] + excess_wh
            self._offsets_wh[register] = max(min(offset_wh, MAX_COUNTER), -MAX_COUNTER)
            self._jumps[register] = 0 if is_return else excess_wh, time_ms
            self._origins_ms[register] = self._last_ms
        # After a fall, the return to the true value is no catching up.
        self._change_times_ms[register] = time_ms if step_wh > 0 else _NEVER_MS
