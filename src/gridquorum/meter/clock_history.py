"""Corrects the times of the readings that a gateway has signed before it could ask a validator for the time.

A machine without a hardware clock starts with a wrong time. Its monotonic clock still measures how long ago
each reading was signed. The ledger takes signed times as they are, so a reading must get its true time before
its first submission, and never after it.
"""

from bisect import bisect_right
from pathlib import Path
from typing import Final

import msgspec
from msgspec.structs import replace

from gridquorum.config.disk_reserve import replace_with_reserve
from gridquorum.config.durable_files import sync_directory
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.health.clock import read_boot_id
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS, Reading

# A smaller change of the clock's offset is jitter. Readings are further apart, so they keep their order.
MAX_OFFSET_JITTER_MS: Final = 100
MAX_STEP_COUNT: Final = 1000
_FILE_NAME: Final = "clock_history.json"
_KIND: Final = "clock history"


class _History(msgspec.Struct, frozen=True):
    boot_id: str
    # Of the reading before the first one that this history covers.
    previous_time_ms: int
    # By step of the clock: the next reading's sequence number, and the clock minus the monotonic clock.
    sequences: tuple[int, ...] = ()
    offsets_ms: tuple[int, ...] = ()
    # Once the time is known: the true offset, and the number after the last reading with an old one.
    true_offset_ms: int | None = None
    end_sequence: int = 0


class ClockHistory:
    """The file exists only while its readings have never been submitted."""

    def __init__(self, directory: Path) -> None:
        self._path, self._history = directory / _FILE_NAME, None
        if self._path.exists():
            history = read_versioned_file(self._path, _KIND).decode_content(_History)
            if history.true_offset_ms is not None or history.boot_id == read_boot_id():
                self._history = history

    @property
    def has_correction(self) -> bool:
        """Whether the queue may hold readings that `correct_reading` changes."""
        return self._history is not None and self._history.true_offset_ms is not None

    def record_reading(self, sequence: int, offset_ms: int, previous_time_ms: int) -> None:
        """The reading with `sequence` has the time of a clock with `offset_ms`."""
        history = self._history
        if history is None or len(history.sequences) == MAX_STEP_COUNT:
            history = _History(read_boot_id(), previous_time_ms)
        elif abs(offset_ms - history.offsets_ms[-1]) <= MAX_OFFSET_JITTER_MS:
            return
        sequences, offsets_ms = (*history.sequences, sequence), (*history.offsets_ms, offset_ms)
        self._save_history(replace(history, sequences=sequences, offsets_ms=offsets_ms))

    def record_true_offset(self, offset_ms: int, end_sequence: int) -> None:
        """This is durable, so that a correction that a crash interrupts is repeated with the same result."""
        history = self._history
        if history and any(abs(offset_ms - item) > MAX_CLOCK_SKEW_MS for item in history.offsets_ms):
            self._save_history(replace(history, true_offset_ms=offset_ms, end_sequence=end_sequence))

    def correct_reading(self, reading: Reading) -> Reading | None:
        """Return `reading` with its true time; None if it must be dropped."""
        history = self._history
        if history is None or history.true_offset_ms is None:
            return reading
        step_index = bisect_right(history.sequences, reading.sequence) - 1
        if step_index < 0 or reading.sequence >= history.end_sequence:
            return reading
        time_ms = reading.time_ms + history.true_offset_ms - history.offsets_ms[step_index]
        # Before its predecessor, a reading would look like a rollback. The next one covers its energy.
        return replace(reading, time_ms=time_ms) if time_ms > history.previous_time_ms else None

    def clear_history(self) -> None:
        """The times of all readings so far stand."""
        self._history = None
        if self._path.exists():
            self._path.unlink()
            sync_directory(self._path.parent)

    def _save_history(self, history: _History) -> None:
        replace_with_reserve(self._path.parent, self._path, encode_versioned_file(_KIND, history))
        self._history = history
