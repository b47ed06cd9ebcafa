"""A wall clock that follows a large step only on evidence.

The monotonic clock shows every step of the wall clock. A step of up to MAX_CLOCK_STEP_MS is followed at
once. A larger one is subtracted until one of these holds:

- The wall clock steps back.
- Enough validators to include an honest one have the wall clock's time (`confirm_wall_clock`).
- The step has lasted for 1 / HOLD_DIVISOR of its size. The larger the possible damage, the longer the hold.
- The time before the step was impossible, as after a boot without a hardware clock.

A file carries the state across a restart. journal/clocks.md has the alternatives.
"""

import contextlib
import time
from collections.abc import Callable, Iterable
from functools import partial
from pathlib import Path
from typing import Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, replace_file
from gridquorum.health.problems import Problem, ProblemCode, format_duration
from gridquorum.network import Clock, SystemClock
from gridquorum.protocol.units import DAY_MS, MAX_CLOCK_STEP_MS

HOLD_DIVISOR: Final = 12
# Two clocks that differ by no more than this agree. Half of the skew at which a validator refuses to vote.
CLOCK_TOLERANCE_MS: Final = 1000
# A clock that is earlier than the district's start by more than this has never been set.
MAX_FOUNDING_LEAD_MS: Final = 365 * DAY_MS
CLOCK_FILE_NAME: Final = "clock.json"

_BOOT_ID_PATH: Final = Path("/proc/sys/kernel/random/boot_id")


def read_boot_id() -> str:
    """Monotonic times are comparable only under one such ID."""
    return _BOOT_ID_PATH.read_text().strip()


class BootClock(SystemClock):
    """Its monotonic time includes suspends, which would otherwise look like steps of the wall clock."""

    def get_monotonic_ms(self) -> float:
        return time.clock_gettime(time.CLOCK_BOOTTIME) * 1000


class _SavedState(msgspec.Struct, frozen=True):
    boot_id: str
    time_ms: int
    wall_offset_ms: float
    held_step_ms: int
    hold_start_ms: float
    district_skew_ms: int | None = None


class GuardedClock:
    def __init__(self, source: Clock, path: Path, start_ms: int) -> None:
        """`start_ms` is the start of the district's first interval, which may be in the future."""
        self._source, self._path = source, path
        # A time that is known to have passed.
        self._min_time_ms = start_ms - MAX_FOUNDING_LEAD_MS
        self._boot_id = read_boot_id()
        # The sum of the steps that are not followed, and the monotonic time of the latest.
        self._held_step_ms, self._hold_start_ms = 0, source.get_monotonic_ms()
        # The wall clock minus the monotonic clock, which only a step changes.
        self._wall_offset_ms = source.get_time_ms() - self._hold_start_ms
        # A validator's lead over the median of all validators' clocks, which it needs after a restart.
        self.district_skew_ms: int | None = None
        self._saved: _SavedState | None = None
        # Without a readable file, the wall clock is the only evidence.
        with contextlib.suppress(FileNotFoundError, msgspec.DecodeError):
            self._restore_state(msgspec.json.decode(path.read_bytes(), type=_SavedState))

    def get_monotonic_ms(self) -> float:
        return self._source.get_monotonic_ms()

    def get_time_ms(self) -> int:
        wall_ms, now_ms = self._source.get_time_ms(), self._source.get_monotonic_ms()
        previous_time_ms = now_ms + self._wall_offset_ms - self._held_step_ms
        step_ms, self._wall_offset_ms = wall_ms - now_ms - self._wall_offset_ms, wall_ms - now_ms
        if abs(step_ms) > MAX_CLOCK_STEP_MS:
            self._held_step_ms, self._hold_start_ms = self._held_step_ms + round(step_ms), now_ms
        if self._held_step_ms and (
            abs(self._held_step_ms) <= MAX_CLOCK_STEP_MS
            or now_ms >= self._hold_end_ms
            or (self._held_step_ms > 0 and previous_time_ms < self._min_time_ms - MAX_CLOCK_STEP_MS)
        ):
            self._held_step_ms = 0
        return wall_ms - self._held_step_ms

    def confirm_wall_clock(self, times_ms: Iterable[int], min_count: int = 1) -> None:
        """Follow a held step if at least `min_count` of the validators' `times_ms` have taken it."""
        time_ms = self.get_time_ms()
        max_difference_ms = min(abs(self._held_step_ms) / 2, MAX_CLOCK_STEP_MS)
        if (
            sum(abs(time_ms + self._held_step_ms - item) <= max_difference_ms for item in times_ms)
            >= min_count
        ):
            self._held_step_ms = 0

    def set_district_skew(self, skew_ms: int) -> None:
        """A change within the tolerance is not worth a write."""
        if self.district_skew_ms is None or abs(skew_ms - self.district_skew_ms) > CLOCK_TOLERANCE_MS:
            self.district_skew_ms = skew_ms

    def save_state(self) -> None:
        """Call periodically. It writes only after a step, or a change of `district_skew_ms`."""
        if write_state := self.prepare_write():
            write_state()

    def prepare_write(self) -> Callable[[], None] | None:
        """Return the write that `save_state` would do, which the caller must run, on any thread."""
        state = _SavedState(
            self._boot_id,
            self.get_time_ms(),
            self._wall_offset_ms,
            self._held_step_ms,
            self._hold_start_ms,
            self.district_skew_ms,
        )
        if (
            self._saved is None
            or self._saved.held_step_ms != state.held_step_ms
            or self._saved.district_skew_ms != state.district_skew_ms
            or abs(self._saved.wall_offset_ms - state.wall_offset_ms) > CLOCK_TOLERANCE_MS
        ):
            self._saved = state
            return partial(replace_file, self._path, msgspec.json.encode(state), PRIVATE_MODE)
        return None

    def find_problems(self, skew_ms: int | None) -> list[Problem]:
        """`skew_ms` is this clock's time minus the validators' median; None if that is unknown."""
        self.get_time_ms()
        problems = []
        if step_ms := self._held_step_ms:
            remaining = format_duration(self._hold_end_ms - self.get_monotonic_ms())
            cause = (
                f"the wall clock stepped {format_duration(step_ms)} {'ahead' if step_ms > 0 else 'back'}, "
                f"which this service ignores for another {remaining} unless the validators confirm it"
            )
            problems.append(Problem(ProblemCode.CLOCK_STEP, cause))
        if skew_ms is not None and abs(skew_ms) > CLOCK_TOLERANCE_MS:
            cause = (
                f"this clock is {format_duration(skew_ms)} {'ahead of' if skew_ms > 0 else 'behind'} the "
                "validators' median time, which this service uses instead"
            )
            problems.append(Problem(ProblemCode.CLOCK_SKEW, cause))
        return problems

    @property
    def _hold_end_ms(self) -> float:
        return self._hold_start_ms + abs(self._held_step_ms) / HOLD_DIVISOR

    def _restore_state(self, saved: _SavedState) -> None:
        self.district_skew_ms = saved.district_skew_ms
        if saved.boot_id == self._boot_id:
            self._wall_offset_ms, self._held_step_ms = saved.wall_offset_ms, saved.held_step_ms
            self._hold_start_ms = saved.hold_start_ms
            return
        # A reboot can take any time. A step ahead stays held if it still fits, since a time that is too
        # early does no lasting damage.
        self._min_time_ms = max(self._min_time_ms, saved.time_ms)
        if 0 < saved.held_step_ms <= self._source.get_time_ms() - saved.time_ms:
            self._held_step_ms = saved.held_step_ms
