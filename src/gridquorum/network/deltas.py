"""Compresses each segment of a frame against the previous segment of the same owner, and nothing else.

In a shared zstd stream, a member that can observe the link sees whether its own entry repeats another site's
bid. Here a chunk's size is a sum with one term per segment, which only that segment's owner can influence.

Both ends keep a history, in which the sender gives each owner some pages. A chunk is `_HEADER` and the
segments. A segment starts with 4 bytes, which hold its first page and its size less one. On page 0 its bytes
follow as they are. On any other page its literal range follows, and then its XOR with the history as a tree
of masks: one for every 512 bytes has a bit for each block of 64, a block's mask has a bit for each group of
8, and a group's mask has a bit for each byte. What a set bit stands for follows its mask.
"""

from collections.abc import Callable, Sequence
from struct import Struct
from typing import Annotated, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, kernel
from gridquorum.network.compression import MAX_CONTENT_SIZE, StreamCompressor
from gridquorum.protocol.errors import DecodeError

MAX_SEGMENT_COUNT: Final = 512
PAGE_SIZE: Final = 256
# This holds a relay's bids of a full round at 50,000 sites, twice over.
MAX_PAGE_COUNT: Final = 1 << 14
# The content's size, the history's page count, and the start and the end of the literal range.
_HEADER: Final = Struct(">IHBB")
_SEGMENT_HEADER_SIZE: Final = 4
_SIZE_BIT_COUNT: Final = 18
_GROUP_SIZE, _BLOCK_SIZE, _TREE_SIZE = 8, 64, 512

_Bytes = NDArray[np.uint8]


class Segment(NamedTuple):
    # None if the segment is to have no predecessor, and to be none.
    owner: bytes | None
    data: bytes


def _plan_moves(group_mask: int) -> list[int]:
    """Return how a word of consecutive bytes is spread to the set bits of `group_mask`, without a branch.

    The first three masks have the bytes that take the one 4, 2 and 1 below them. The fourth has the bytes
    that are set. Their number follows.
    """
    targets, masks = [bit for bit in range(_GROUP_SIZE) if group_mask >> bit & 1], [0, 0, 0, 0]
    for source, target in enumerate(targets):
        for step, distance in enumerate((4, 2, 1)):
            if (target - source) & distance:
                masks[step] |= 0xFF << 8 * (target - (target - source) % distance)
        masks[3] |= 0xFF << 8 * target
    return [*masks, len(targets)]


_GROUP_MOVES: Final = np.array([_plan_moves(group_mask) for group_mask in range(256)], np.uint64).view(
    np.int64
)


def _count_pages(size: int) -> int:
    return -(-size // PAGE_SIZE)


def _count_new_pages(content_size: int) -> int:
    """Return the most that one chunk adds to a history."""
    return _count_pages(content_size) + MAX_SEGMENT_COUNT


def _extend_history(history: _Bytes, page_count: int) -> _Bytes:
    if page_count * PAGE_SIZE <= len(history):
        return history
    extended = np.zeros(PAGE_SIZE << (page_count - 1).bit_length(), np.uint8)
    extended[: len(history)] = history
    return extended


class DeltaCompressor(StreamCompressor):
    is_delta = True

    def __init__(
        self, split_content: Callable[[bytes], Sequence[Segment]], literal_range: range = range(0)
    ) -> None:
        """`split_content` returns at most MAX_SEGMENT_COUNT segments, which concatenate to the content.

        The bytes of each segment in `literal_range`, which ends below 256, are expected never to repeat.
        """
        super().__init__()
        self._split_content = split_content
        self._literal_range = literal_range.start, literal_range.stop
        self._restart_stream()

    def _restart_stream(self) -> None:
        self._history: _Bytes = np.zeros(0, np.uint8)
        self._page_count = 1
        # By owner, the first page and the size of its pages.
        self._allocations: dict[bytes, tuple[int, int]] = {}

    def _is_stream_full(self) -> bool:
        return self._page_count + _count_new_pages(MAX_CONTENT_SIZE) > MAX_PAGE_COUNT

    def _compress_content(self, content: bytes) -> bytes:
        segments = [
            (0 if owner is None else self._allocate_pages(owner, len(data)), len(data))
            for owner, data in self._split_content(content)
            if data
        ]
        self._history = _extend_history(self._history, self._page_count)
        # The masks add less than a quarter, and three bytes to a short segment.
        chunk = np.empty(len(content) * 5 // 4 + (_SEGMENT_HEADER_SIZE + 4) * len(segments), np.uint8)
        arrays = np.array(segments, np.int64), np.frombuffer(content, np.uint8), self._history, chunk
        _write_delta(0, 1, *arrays, size := np.zeros(1, np.int64), *self._literal_range)
        if not size.item():
            raise ValueError(f"the segments do not add up to the {len(content)} bytes of `content`")
        header = _HEADER.pack(len(content), self._page_count, *self._literal_range)
        return header + chunk[: size.item()].tobytes()

    def _allocate_pages(self, owner: bytes, size: int) -> int:
        page, capacity = self._allocations.get(owner, (0, 0))
        if size > capacity:
            page, self._page_count = self._page_count, self._page_count + _count_pages(size)
            self._allocations[owner] = page, PAGE_SIZE * _count_pages(size)
        return page


class DeltaDecompressor:
    def __init__(self) -> None:
        self._is_complete = np.zeros(1, np.bool_)
        self.restart_stream()

    def restart_stream(self) -> None:
        self._history: _Bytes = np.zeros(0, np.uint8)
        self._page_count = 1

    def decompress(self, data: bytes, suffix: bytes) -> bytes:
        """Return the chunk's content, followed by `suffix`."""
        if len(data) < _HEADER.size:
            raise DecodeError(f"a delta of {len(data)} bytes has no header")
        size, page_count, literal_start, literal_end = _HEADER.unpack_from(data)
        if size > MAX_CONTENT_SIZE:
            raise DecodeError(f"a delta expands to more than {MAX_CONTENT_SIZE} bytes")
        if page_count != self._page_count:
            self._set_page_count(page_count, size)
        chunk, content = np.frombuffer(data, np.uint8, -1, _HEADER.size), np.empty(size, np.uint8)
        is_complete = self._is_complete
        _apply_delta(0, 1, chunk, self._history, content, is_complete, page_count, literal_start, literal_end)
        if not is_complete:
            raise DecodeError(f"a delta's segments do not match its {size} bytes and its {page_count} pages")
        return b"".join((content.data, suffix))

    def _set_page_count(self, page_count: int, content_size: int) -> None:
        max_count = min(self._page_count + _count_new_pages(content_size), MAX_PAGE_COUNT)
        if not self._page_count <= page_count <= max_count:
            raise DecodeError(f"a stream of deltas goes from {self._page_count} to {page_count} pages")
        self._history, self._page_count = _extend_history(self._history, page_count), page_count


def _copy_bytes(source: _Bytes, target: _Bytes) -> int:
    """Return the number of bytes, which is that of the shorter array."""
    size = min(len(source), len(target))
    for index in range(size):
        target[index] = source[index]
    return size


def _write_tree(segment: _Bytes, previous: _Bytes, start: int, chunk: _Bytes, offset: int) -> int:
    """Write the changes of `_TREE_SIZE` bytes from `start` on, and return the offset after them."""
    tree_offset, tree_mask, offset = offset, 0, offset + 1
    for block in range(8):
        block_offset, block_mask, offset = offset, 0, offset + 1
        for group in range(8):
            first = start + _BLOCK_SIZE * block + _GROUP_SIZE * group
            group_offset, group_mask, offset = offset, 0, offset + 1
            for bit in range(min(_GROUP_SIZE, len(segment) - first)):
                if segment[first + bit] != previous[first + bit]:
                    chunk[offset] = segment[first + bit] ^ previous[first + bit]
                    offset, group_mask = offset + 1, group_mask | 1 << bit
            if group_mask:
                chunk[group_offset], block_mask = group_mask, block_mask | 1 << group
            else:
                offset = group_offset
        if block_mask:
            chunk[block_offset], tree_mask = block_mask, tree_mask | 1 << block
        else:
            offset = block_offset
    chunk[tree_offset] = tree_mask
    return offset


@kernel
def _write_delta(
    start: int,
    stop: int,
    segments: Annotated[NDArray[np.int64], Input(np.int64, "segment", 2)],
    content: Annotated[_Bytes, Input(np.uint8, "content byte")],
    history: Annotated[_Bytes, Output(np.uint8, "history byte")],
    chunk: Annotated[_Bytes, Output(np.uint8, "chunk byte")],
    chunk_size: Annotated[NDArray[np.int64], Output(np.int64, "row")],
    literal_start: int,
    literal_end: int,
) -> None:
    """`segments` has pages and sizes. The range has one row: the chunk's size, which stays 0 on an error."""
    offset = position = 0
    for index in range(len(segments)):
        page, size = segments[index, 0], segments[index, 1]
        segment, previous = content[position:][:size], history[PAGE_SIZE * page :][:size]
        if len(segment) != size or (page > 0 and len(previous) != size):
            return
        position += size
        for byte in range(_SEGMENT_HEADER_SIZE):
            chunk[offset + byte] = (page << _SIZE_BIT_COUNT | size - 1) >> 8 * byte & 0xFF
        offset += _SEGMENT_HEADER_SIZE
        if page == 0:
            offset += _copy_bytes(segment, chunk[offset:])
            continue
        offset += _copy_bytes(segment[literal_start:literal_end], chunk[offset:])
        _copy_bytes(segment[literal_start:literal_end], previous[literal_start:literal_end])
        for tree_start in range(0, size, _TREE_SIZE):
            offset = _write_tree(segment, previous, tree_start, chunk, offset)
        _copy_bytes(segment, previous)
    chunk_size[0] = offset if position == len(content) else 0


def _read_byte(chunk: _Bytes, offset: int) -> int:
    """Beyond the end it is 0. The caller checks its offset afterwards."""
    return np.int64(chunk[offset]) if offset < len(chunk) else 0  # type: ignore[return-value]


def _read_word(data: _Bytes, offset: int) -> int:
    word, part = 0, data[offset:]
    for byte in range(_GROUP_SIZE):
        word |= np.int64(part[byte]) << 8 * byte  # type: ignore[assignment]
    return word


def _apply_group(chunk: _Bytes, offset: int, segment: _Bytes, first: int) -> int:
    """Return the offset after the group's mask and bytes."""
    if offset + 1 + _GROUP_SIZE > len(chunk) or first + _GROUP_SIZE > len(segment):
        group_mask, offset = _read_byte(chunk, offset), offset + 1
        for bit in range(_GROUP_SIZE):
            is_set = group_mask >> bit & 1
            if first + bit < len(segment):
                segment[first + bit] ^= is_set * _read_byte(chunk, offset)
            offset += is_set
        return offset
    moves, word, group = _GROUP_MOVES[chunk[offset]], _read_word(chunk, offset + 1), segment[first:]
    for step in range(3):
        word ^= (word ^ word << (32 >> step)) & moves[step]
    word = word & moves[3] ^ _read_word(segment, first)
    for byte in range(_GROUP_SIZE):
        group[byte] = word >> 8 * byte & 0xFF
    return offset + 1 + moves[4]  # type: ignore[no-any-return]


def _apply_tree(chunk: _Bytes, offset: int, segment: _Bytes, start: int) -> int:
    """Return the offset after the tree. A change beyond `segment` is ignored."""
    tree_mask, offset = _read_byte(chunk, offset), offset + 1
    for block in range(8):
        if tree_mask >> block & 1:
            block_mask, offset = _read_byte(chunk, offset), offset + 1
            for group in range(8):
                if block_mask >> group & 1:
                    offset = _apply_group(
                        chunk, offset, segment, start + _BLOCK_SIZE * block + _GROUP_SIZE * group
                    )
    return offset


@kernel
def _apply_delta(
    start: int,
    stop: int,
    chunk: Annotated[_Bytes, Input(np.uint8, "chunk byte")],
    history: Annotated[_Bytes, Output(np.uint8, "history byte")],
    content: Annotated[_Bytes, Output(np.uint8, "content byte")],
    is_complete: Annotated[NDArray[np.bool_], Output(np.bool_, "row")],
    page_count: int,
    literal_start: int,
    literal_end: int,
) -> None:
    """The range has one row, for whether the segments use up `chunk` and fill `content` exactly."""
    is_complete[0], offset, position = False, 0, 0
    while offset < len(chunk):
        word = 0
        for byte in range(_SEGMENT_HEADER_SIZE):
            word |= _read_byte(chunk, offset + byte) << 8 * byte
        page, size = word >> _SIZE_BIT_COUNT, (word & (1 << _SIZE_BIT_COUNT) - 1) + 1
        offset += _SEGMENT_HEADER_SIZE
        if size > len(content) - position:
            return
        if page == 0:
            _copy_bytes(chunk[offset:], content[position:][:size])
            offset += size
        else:
            segment = history[PAGE_SIZE * page : PAGE_SIZE * page_count][:size]
            if len(segment) != size:
                return
            _copy_bytes(chunk[offset:], segment[literal_start:literal_end])
            offset += len(segment[literal_start:literal_end])
            for tree_start in range(0, size, _TREE_SIZE):
                offset = _apply_tree(chunk, offset, segment, tree_start)
            _copy_bytes(segment, content[position:])
        position += size
    is_complete[0] = offset == len(chunk) and position == len(content)
