"""Compresses each segment of a frame against the previous segment of the same owner, and nothing else.

In a shared zstd stream, a member that can observe the link sees whether its own entry repeats another site's
bid. Here a chunk's size is a sum with one term per segment, which only that segment's owner can influence.

A chunk has the XOR of the segments with their predecessors: its nonzero bytes, a bit for each byte of the
nonzero groups of 8 bytes, and a bit for each group.
"""

from collections.abc import Callable, Sequence
from itertools import accumulate
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec import Meta

from gridquorum.network.compression import MAX_CONTENT_SIZE, StreamCompressor
from gridquorum.protocol.encoding import Index, Record, decode, encode
from gridquorum.protocol.errors import DecodeError

MAX_SEGMENT_COUNT: Final = 512
# These hold a relay's bids of a full round at 50,000 sites, three times over.
MAX_HISTORY_BYTES: Final = 4 << 20
MAX_SLOT_COUNT: Final = 8192
_GROUP_SIZE: Final = 8


class Segment(NamedTuple):
    # None if the segment is to have no predecessor, and to be none.
    owner: bytes | None
    data: bytes


class _Delta(Record, frozen=True):
    # By segment. The sender gives each owner a slot.
    slots: Annotated[tuple[Index | None, ...], Meta(max_length=MAX_SEGMENT_COUNT)]
    sizes: Annotated[tuple[Index, ...], Meta(max_length=MAX_SEGMENT_COUNT)]
    group_bits: bytes
    byte_bits: bytes
    values: bytes


def _pad_size(size: int) -> int:
    """No group has bytes of two segments."""
    return size + -size % _GROUP_SIZE


class _History:
    """The latest segment in each slot. Both ends of a stream hold the same."""

    def __init__(self) -> None:
        self.size = 0
        self.segments: dict[int | None, bytes] = {}

    def join_predecessors(self, slots: Sequence[int | None], sizes: Sequence[int]) -> bytes:
        pairs = zip(slots, sizes, strict=True)
        return b"".join(
            [self.segments.get(slot, b"")[:size].ljust(_pad_size(size), b"\0") for slot, size in pairs]
        )

    def store(self, slots: Sequence[int | None], segments: Sequence[bytes]) -> None:
        for slot, segment in zip(slots, segments, strict=True):
            if slot is not None:
                self.size += len(segment) - len(self.segments.get(slot, b""))
                self.segments[slot] = segment


class DeltaCompressor(StreamCompressor):
    is_delta = True

    def __init__(self, split_content: Callable[[bytes], Sequence[Segment]]) -> None:
        """`split_content` returns at most MAX_SEGMENT_COUNT segments, which concatenate to the content."""
        super().__init__()
        self._split_content = split_content
        self._restart_stream()

    def _restart_stream(self) -> None:
        self._history = _History()
        self._slots: dict[bytes, int] = {}

    def _is_stream_full(self) -> bool:
        return (
            self._history.size + MAX_CONTENT_SIZE > MAX_HISTORY_BYTES
            or len(self._slots) + MAX_SEGMENT_COUNT > MAX_SLOT_COUNT
        )

    def _compress_content(self, content: bytes) -> bytes:
        owners, segments = zip(*self._split_content(content), strict=True)
        slots = tuple(
            None if owner is None else self._slots.setdefault(owner, len(self._slots)) for owner in owners
        )
        sizes = tuple(map(len, segments))
        padded = b"".join([segment.ljust(_pad_size(len(segment)), b"\0") for segment in segments])
        predecessors = self._history.join_predecessors(slots, sizes)
        self._history.store(slots, segments)
        groups = np.frombuffer(padded, np.uint64) ^ np.frombuffer(predecessors, np.uint64)
        values = groups[is_group_set := groups != 0].view(np.uint8)
        group_bits, byte_bits = np.packbits(is_group_set).tobytes(), np.packbits(values).tobytes()
        return encode(_Delta(slots, sizes, group_bits, byte_bits, values[values != 0].tobytes()))


class DeltaDecompressor:
    def __init__(self) -> None:
        self.restart_stream()

    def restart_stream(self) -> None:
        self._history = _History()

    def decompress(self, data: bytes, suffix: bytes) -> bytes:
        """Return the chunk's content, followed by `suffix`."""
        delta, history = decode(data, _Delta), self._history
        if len(delta.slots) != len(delta.sizes) or sum(delta.sizes) > MAX_CONTENT_SIZE:
            raise DecodeError(f"a delta lacks a slot, or expands to more than {MAX_CONTENT_SIZE} bytes")
        groups = np.frombuffer(history.join_predecessors(delta.slots, delta.sizes), np.uint64).copy()
        is_group_set = _unpack_bits(delta.group_bits, len(groups))
        is_byte_set = _unpack_bits(delta.byte_bits, _GROUP_SIZE * int(np.count_nonzero(is_group_set)))
        if np.count_nonzero(is_byte_set) != len(delta.values):
            raise DecodeError(f"a delta's bits do not match its {len(delta.values)} values")
        values = np.zeros(len(is_byte_set), np.uint8)
        values[is_byte_set] = np.frombuffer(delta.values, np.uint8)
        groups[is_group_set] ^= values.view(np.uint64)
        padded, starts = groups.tobytes(), accumulate(map(_pad_size, delta.sizes), initial=0)
        segments = [padded[start : start + size] for start, size in zip(starts, delta.sizes, strict=False)]
        history.store(delta.slots, segments)
        if history.size > MAX_HISTORY_BYTES or len(history.segments) > MAX_SLOT_COUNT:
            raise DecodeError(f"a stream of deltas has {history.size} bytes in {len(history.segments)} slots")
        return b"".join([*segments, suffix])


def _unpack_bits(data: bytes, count: int) -> np.typing.NDArray[np.bool_]:
    if len(data) != -(-count // 8):
        raise DecodeError(f"a delta has {len(data)} bytes for {count} bits")
    return np.unpackbits(np.frombuffer(data, np.uint8), count=count).view(np.bool_)
