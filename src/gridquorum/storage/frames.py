"""The format of the log: segments of checksummed frames, addressed by one ever-growing position.

A log frame is the segment's random salt (8 bytes), a checksum (4), the kind (1), the payload's size (4), the
log position that was durable before the write (8) and the payload. Integers are little-endian, and payloads
use the ledger's MessagePack encoding. A body is written once; block and commit frames refer to its position.

Each sync is followed by a marker frame, which is not itself synced. If a power loss drops the marker and the
frames of that last sync are damaged too, the damage looks like a torn tail. Like a restored backup, it is
caught only when the validator asks its peers for its latest votes.
"""

import re
import struct
from bisect import bisect_right
from collections.abc import Iterator, Sequence
from enum import IntEnum
from typing import Final, NamedTuple
from zlib import crc32

from gridquorum.storage.disk import Disk
from gridquorum.storage.errors import DamageError

SALT_SIZE: Final = 8
_SEGMENT_NAME: Final = re.compile(r"log-(\d{20})-([0-9a-f]{16})")
# The segment's salt, and the checksum of the fields and the payload.
_PREFIX: Final = struct.Struct(f"<{SALT_SIZE}sI")
# The kind, the payload's size, and the position up to which the log was durable before this write.
_FIELDS: Final = struct.Struct("<BIQ")
FRAME_OVERHEAD_BYTES: Final = _PREFIX.size + _FIELDS.size
# A piece stays in the processor's cache from its copy to its write.
_PIECE_BYTES: Final = 1 << 20
# `skim_frames` leaves out a body of this size, and otherwise reads at least this much at a time.
MIN_SKIPPED_BODY_BYTES: Final = 128 << 10
_MIN_READ_BYTES: Final = 16 << 10


class FrameKind(IntEnum):
    # Opens each segment with the format version and the district.
    START = 0
    # Follows each sync, so that damage to the frames before it cannot pass for a torn tail.
    SYNCED = 1
    # Follows a segment's last frame once its successor exists, so that the loss of that file shows.
    CONTINUED = 2
    VOTE = 3
    CERTIFICATE = 4
    BATCHES = 5
    BLOCK = 6
    DOCUMENTS = 7
    COMMIT = 8


class Location(NamedTuple):
    position: int
    size: int


class Frame(NamedTuple):
    kind: int
    location: Location
    synced_position: int
    payload: memoryview


class Segment(NamedTuple):
    start: int
    # Random, so that neither a recycled file's old frames nor bytes inside an entry can pass for a frame.
    salt: bytes

    @property
    def name(self) -> str:
        return f"log-{self.start:020}-{self.salt.hex()}"


def list_segments(disk: Disk) -> list[Segment]:
    matches = filter(None, map(_SEGMENT_NAME.fullmatch, disk.list_files()))
    return [Segment(int(match[1]), bytes.fromhex(match[2])) for match in matches]


def encode_frame(segment: Segment, kind: FrameKind, synced_position: int, payload: bytes) -> bytes:
    fields = _FIELDS.pack(kind, len(payload), synced_position)
    return b"".join((_PREFIX.pack(segment.salt, crc32(payload, crc32(fields))), fields, payload))


def split_frame(
    segment: Segment, kind: FrameKind, synced_position: int, parts: Sequence[bytes | memoryview]
) -> Iterator[tuple[int, bytes]]:
    """Yield the frame whose payload is `parts` in pieces, each with its offset. The checksum comes last."""
    fields = _FIELDS.pack(kind, sum(map(len, parts)), synced_position)
    checksum, offset, first, size = crc32(fields), FRAME_OVERHEAD_BYTES, 0, 0
    for end, part in enumerate(parts, 1):
        size += len(part)
        if size >= _PIECE_BYTES or end == len(parts):
            piece = b"".join(parts[first:end])
            checksum = crc32(piece, checksum)
            yield offset, piece
            offset, first, size = offset + size, end, 0
    yield 0, _PREFIX.pack(segment.salt, checksum) + fields


def split_payload(payload: bytes) -> list[memoryview]:
    """Return parts for `split_frame`, each of which fills a piece."""
    view = memoryview(payload)
    return [view[start : start + _PIECE_BYTES] for start in range(0, len(payload), _PIECE_BYTES)]


def scan_frames(segment: Segment, data: bytes) -> Iterator[Frame]:
    """Every intact frame of a segment's content, also those after damage."""
    offset = 0
    while (offset := data.find(segment.salt, offset)) >= 0:
        frame = _parse_frame(memoryview(data)[offset:], segment.start + offset)
        # The checksum omits the salt, so a write that is torn after it can revive a recycled file's frame.
        if frame and frame.synced_position < segment.start:
            frame = None
        offset += frame.location.size if frame else 1
        if frame:
            yield frame


def skim_frames(disk: Disk, segment: Segment, end: int) -> list[Frame] | None:
    """Return the frames up to position `end`, or None if anything is irregular.

    A large body is not read, and has an empty payload. Its checksum is verified when its block is read.
    """
    frames, position, data = list[Frame](), segment.start, memoryview(b"")
    while position < end:
        if len(data) < FRAME_OVERHEAD_BYTES:
            data = memoryview(disk.read(segment.name, position - segment.start, _MIN_READ_BYTES))
        if len(data) < FRAME_OVERHEAD_BYTES or data[:SALT_SIZE] != segment.salt:
            return None
        kind, payload_size, synced_position = _FIELDS.unpack_from(data, _PREFIX.size)
        size = FRAME_OVERHEAD_BYTES + payload_size
        if position + size > end or synced_position < segment.start:
            return None
        frame: Frame | None
        if kind == FrameKind.BATCHES and payload_size >= MIN_SKIPPED_BODY_BYTES:
            frame = Frame(kind, Location(position, size), synced_position, memoryview(b""))
        else:
            if len(data) < size:
                data = memoryview(disk.read(segment.name, position - segment.start, size + _MIN_READ_BYTES))
            frame = _parse_frame(data, position)
        if frame is None:
            return None
        frames.append(frame)
        position, data = position + size, data[size:]
    return frames


def read_payload(disk: Disk, segments: Sequence[Segment], location: Location) -> memoryview:
    index = bisect_right(segments, location.position, key=lambda segment: segment.start) - 1
    if index >= 0:
        segment = segments[index]
        data = disk.read(segment.name, location.position - segment.start, location.size)
        if data.startswith(segment.salt) and (frame := _parse_frame(memoryview(data), location.position)):
            return frame.payload
    raise DamageError(f"the log frame at position {location.position} is missing or damaged")


def _parse_frame(data: memoryview, position: int) -> Frame | None:
    if len(data) < FRAME_OVERHEAD_BYTES:
        return None
    _, checksum = _PREFIX.unpack_from(data)
    kind, payload_size, synced_position = _FIELDS.unpack_from(data, _PREFIX.size)
    size = FRAME_OVERHEAD_BYTES + payload_size
    if size > len(data) or crc32(data[_PREFIX.size : size]) != checksum:
        return None
    return Frame(kind, Location(position, size), synced_position, data[FRAME_OVERHEAD_BYTES:size])
