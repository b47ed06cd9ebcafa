"""Appends frames to the write-ahead log, and starts and recycles its segments."""

import os
import threading
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from typing import Final

from gridquorum.protocol.encoding import Digest
from gridquorum.storage.disk import Disk
from gridquorum.storage.envelope import wrap_payload
from gridquorum.storage.frames import (
    FRAME_OVERHEAD_BYTES,
    SALT_SIZE,
    FrameKind,
    Location,
    Segment,
    encode_frame,
    list_segments,
    split_frame,
)

# Dropped segments are overwritten instead of deleted: a sync of allocated blocks needs no journal commit.
MAX_SPARE_COUNT: Final = 4
SPARE_NAMES: Final = tuple(f"spare-{index}" for index in range(MAX_SPARE_COUNT))


class _ReservedFrame:
    """A frame that has its position, and is written by the first thread that needs it."""

    def __init__(self, disk: Disk, name: str, offset: int, pieces: Iterator[tuple[int, bytes]]) -> None:
        self._disk, self._name, self._offset, self._pieces = disk, name, offset, pieces
        self._lock = threading.Lock()

    def write(self) -> None:
        with self._lock:
            for offset, piece in self._pieces:
                self._disk.write(self._name, self._offset + offset, piece)
                if offset:
                    self._disk.start_writeback(self._name, self._offset + offset, len(piece))


class Log:
    def __init__(
        self, disk: Disk, fingerprint: Digest, segments: list[Segment], position: int, segment_bytes: int
    ) -> None:
        """Continue a durable log at position, in a new segment, so that a torn tail never resurfaces."""
        self._disk = disk
        self._fingerprint = fingerprint
        self._segment_bytes = segment_bytes
        # Shared with the readers, and therefore changed in place.
        self.segments = segments
        self.position = self.synced_position = position
        # Up to where the sync that runs on another thread makes the log durable.
        self.syncing_position: int | None = None
        self._sync_lock = threading.Lock()
        self._is_dirty = False
        self._reserved: _ReservedFrame | None = None
        self._reserved_position = 0
        self._start_segment()

    def append(self, kind: FrameKind, payload: bytes) -> Location:
        self._prepare_append()
        return self._write_frame(kind, payload)

    def reserve(self, kind: FrameKind, parts: Sequence[bytes | memoryview]) -> Location:
        """Append a frame that `write_reserved` writes. Until then it reads as the start of a torn tail."""
        self.write_reserved()
        self._prepare_append()
        segment, location = (
            self.segments[-1],
            Location(self.position, FRAME_OVERHEAD_BYTES + sum(map(len, parts))),
        )
        pieces = split_frame(segment, kind, self.synced_position, parts)
        self._reserved = _ReservedFrame(self._disk, segment.name, self.position - segment.start, pieces)
        self._reserved_position = self.position
        self.position += location.size
        return location

    def write_reserved(self, position: int | None = None) -> None:
        """Safe on any thread. With `position`, a frame that is reserved elsewhere is not awaited."""
        if self._reserved and position in (None, self._reserved_position):
            self._reserved.write()

    def sync(self) -> None:
        if self._is_dirty or self.syncing_position is not None:
            self._sync_segment(self.segments[-1].name)
            self._is_dirty = False
            self._record_sync(self.position)

    def start_sync(self) -> Callable[[], None]:
        self.syncing_position, self._is_dirty = self.position, False
        return partial(self._sync_segment, self.segments[-1].name)

    def finish_sync(self) -> None:
        position, self.syncing_position = self.syncing_position, None
        if position is not None and position > self.synced_position:
            self._record_sync(position)

    def is_overwritten(self) -> bool:
        """Whether the file of the current segment's name lacks the latest frame, as after a restore."""
        segment, (position, frame) = self.segments[-1], self._latest_frame
        return self._disk.read(segment.name, position - segment.start, len(frame)) != frame

    def find_segment_start(self, position: int) -> int:
        starts = [segment.start for segment in self.segments]
        return max((start for start in starts if start <= position), default=starts[0])

    def drop_segments(self, log_start: int) -> None:
        """The durable manifest must already begin the log at log_start."""
        self.segments[:] = [segment for segment in self.segments if segment.start >= log_start]
        names = self._disk.list_files()
        free_names = [name for name in SPARE_NAMES if name not in names]
        for segment in list_segments(self._disk):
            if segment.start < log_start and free_names:
                self._disk.rename(segment.name, free_names.pop())
            elif segment.start < log_start:
                self._disk.remove(segment.name)

    def _prepare_append(self) -> None:
        if self.position - self.segments[-1].start >= self._segment_bytes:
            self._sync_segment(self.segments[-1].name)
            self._start_segment()
        self._is_dirty = True

    def _sync_segment(self, name: str) -> None:
        self.write_reserved()
        # Of two concurrent syncs of one file, Linux reports a write error to only one.
        with self._sync_lock:
            self._disk.sync(name)

    def _record_sync(self, position: int) -> None:
        self.synced_position = position
        self._write_frame(FrameKind.SYNCED, b"")

    def _write_frame(self, kind: FrameKind, payload: bytes) -> Location:
        segment = self.segments[-1]
        frame = encode_frame(segment, kind, self.synced_position, payload)
        self._disk.write(segment.name, self.position - segment.start, frame)
        location, self._latest_frame = Location(self.position, len(frame)), (self.position, frame)
        self.position += len(frame)
        return location

    def _start_segment(self) -> None:
        disk, segment = self._disk, Segment(self.position, os.urandom(SALT_SIZE))
        spare_name = max(SPARE_NAMES, key=disk.get_size)
        frame = encode_frame(segment, FrameKind.START, segment.start, wrap_payload(b"", self._fingerprint))
        # A segment gets its name only with a durable first frame, so one without that frame is damaged.
        disk.write(spare_name, 0, frame)
        disk.sync(spare_name)
        disk.rename(spare_name, segment.name)
        disk.sync_directory()
        if self.segments:
            self._write_frame(FrameKind.CONTINUED, b"")
        self.segments.append(segment)
        self._latest_frame = segment.start, frame
        self.position = self.synced_position = segment.start + len(frame)
