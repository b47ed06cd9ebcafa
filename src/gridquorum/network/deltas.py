"""Compresses each segment of a frame against the previous segment of the same owner, and nothing else.

In a shared zstd stream, a member that can observe the link sees whether its own entry repeats another site's
bid. Here a chunk's size is a sum with one term per segment, which only that segment's owner can influence.

A chunk has the XOR of the segments with their predecessors: its nonzero bytes, a bit for each byte of the
nonzero groups of 8 bytes, and a bit for each group.
"""

from collections.abc import Callable, Sequence
from itertools import accumulate, pairwise
from typing import Annotated, Final, NamedTuple

import numpy as np
from msgspec import Meta
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, kernel
from gridquorum.network.compression import MAX_CONTENT_SIZE, StreamCompressor
from gridquorum.protocol.encoding import Index, Record, encode, get_decoder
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


_decode_delta: Final[Callable[[bytes], _Delta]] = get_decoder(_Delta)


def _join_groups(segments: Sequence[bytes]) -> NDArray[np.uint64]:
    """No group has bytes of two segments."""
    padded = [segment.ljust(len(segment) + -len(segment) % _GROUP_SIZE, b"\0") for segment in segments]
    return np.frombuffer(b"".join(padded), np.uint64)


class _History:
    """The latest segment in each slot. Both ends of a stream hold the same."""

    def __init__(self) -> None:
        self.size = 0
        self.segments: dict[int | None, bytes] = {}

    def list_predecessors(self, slots: Sequence[int | None], sizes: Sequence[int]) -> list[bytes]:
        """Each is cut or padded to its successor's size."""
        pairs = zip(slots, sizes, strict=True)
        return [self.segments.get(slot, b"")[:size].ljust(size, b"\0") for slot, size in pairs]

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
        groups = _join_groups(segments) ^ _join_groups(self._history.list_predecessors(slots, sizes))
        self._history.store(slots, segments)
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
        delta, history = _decode_delta(data), self._history
        if len(delta.slots) != len(delta.sizes) or sum(delta.sizes) > MAX_CONTENT_SIZE:
            raise DecodeError(f"a delta lacks a slot, or expands to more than {MAX_CONTENT_SIZE} bytes")
        buffer = bytearray().join([*history.list_predecessors(delta.slots, delta.sizes), suffix])
        bits = np.frombuffer(b"".join((delta.group_bits, delta.byte_bits, delta.values)), np.uint8)
        byte_bits_start, values_start = len(delta.group_bits), len(bits) - len(delta.values)
        sizes, content = np.array(delta.sizes, np.int64), np.frombuffer(buffer, np.uint8)
        is_complete = np.zeros(1, np.bool_)
        _apply_delta(0, 1, sizes, bits, byte_bits_start, values_start, content, is_complete)
        if not is_complete.item():
            raise DecodeError(f"a delta's bits do not match its sizes and its {len(delta.values)} values")
        frame, ends = bytes(buffer), accumulate(delta.sizes, initial=0)
        history.store(delta.slots, [frame[start:end] for start, end in pairwise(ends)])
        if history.size > MAX_HISTORY_BYTES or len(history.segments) > MAX_SLOT_COUNT:
            raise DecodeError(f"a stream of deltas has {history.size} bytes in {len(history.segments)} slots")
        return frame


@kernel
def _apply_delta(
    start: int,
    stop: int,
    sizes: Annotated[NDArray[np.int64], Input(np.int64, "segment")],
    bits: Annotated[NDArray[np.uint8], Input(np.uint8, "delta byte")],
    byte_bits_start: int,
    values_start: int,
    content: Annotated[NDArray[np.uint8], Output(np.uint8, "content byte")],
    is_complete: Annotated[NDArray[np.bool_], Output(np.bool_, "row")],
) -> None:
    """XOR the values into the segments at the start of `content`. The range has one row, for the result.

    `bits` has the group bits, the byte bits and the values, each of which must be used up exactly.
    """
    group, mask_index, value_index, segment_start = 0, byte_bits_start, values_start, 0
    for size in sizes:
        segment = content[segment_start : segment_start + size]
        segment_start += size
        for group_start in range(0, len(segment), _GROUP_SIZE):
            if group >> 3 >= byte_bits_start:
                return
            if bits[group >> 3] & (0x80 >> (group & 7)):
                if mask_index >= values_start:
                    return
                for offset in range(_GROUP_SIZE):
                    if bits[mask_index] & (0x80 >> offset):
                        if value_index >= len(bits):
                            return
                        if group_start + offset < len(segment):
                            segment[group_start + offset] ^= bits[value_index]
                        value_index += 1
                mask_index += 1
            group += 1
    is_complete[0] = (
        (group + 7) >> 3 == byte_bits_start and mask_index == values_start and value_index == len(bits)
    )
