"""Archive segments: compressed files of finalized blocks, each for a fixed range of heights.

A file's name follows from a height, so nothing in memory grows with the history. A file holds chunks, then
their index, then the index's size. A chunk holds the headers, the documents and the bodies of some blocks as
three streams, so that each can be read without decompressing the others.
"""

import re
from collections.abc import Iterable, Iterator
from contextlib import suppress
from typing import Final, NamedTuple, TypeVar
from zlib import crc32

import zstandard
from msgspec import Raw

from gridquorum.protocol.blocks import Batch, FinalizedBlock, Header
from gridquorum.protocol.encoding import Digest, Record, decode, encode
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.envelope import unwrap_payload, wrap_payload
from gridquorum.storage.errors import DamageError

T = TypeVar("T")
Documents = tuple[tuple[bytes, ...], ...]

# Larger chunks compress better, but a read at a random height decompresses a whole one.
MAX_CHUNK_BODY_BYTES: Final = 8 << 20
# In a large district a chunk exceeds that size, since bids compress only against earlier rounds.
MIN_CHUNK_BLOCK_COUNT: Final = 8
MAX_CHUNK_BLOCK_COUNT: Final = 256
COMPRESSION_LEVEL: Final = 3
# The largest window that a decompressor accepts by default; it spans a whole chunk.
WINDOW_LOG: Final = 27
# A file with this suffix says that the operator has moved the segment to other storage.
MOVED_SUFFIX: Final = ".moved"
_TRAILER_SIZE: Final = 4
_SEGMENT_NAME: Final = re.compile(rf"{ARCHIVE_DIRECTORY}/(\d+)-(\d+)\.blocks(\.moved)?")


class CertifiedHeader(NamedTuple):
    header: Header
    certificate: Certificate | None


class _Stream(NamedTuple):
    offset: int
    size: int
    checksum: int


class _Chunk(Record, frozen=True):
    heights: tuple[int, ...]
    headers: _Stream
    documents: _Stream
    bodies: _Stream


def get_segment_heights(height: int, block_count: int) -> range:
    first_height = height - (height - 1) % block_count
    return range(first_height, first_height + block_count)


def get_segment_name(heights: range) -> str:
    return f"{ARCHIVE_DIRECTORY}/{heights[0]:012}-{heights[-1]:012}.blocks"


def list_archive_segments(disk: Disk) -> list[range]:
    """The heights of each segment in ascending order, whether it is present or moved."""
    matches = filter(None, map(_SEGMENT_NAME.fullmatch, disk.list_files(ARCHIVE_DIRECTORY)))
    return list(dict.fromkeys(range(int(match[1]), int(match[2]) + 1) for match in matches))


def write_segment(disk: Disk, name: str, fingerprint: Digest, blocks: Iterable[FinalizedBlock]) -> list[int]:
    """Write and sync a file of ascending blocks, and return their heights."""
    parameters = zstandard.ZstdCompressionParameters.from_level(
        COMPRESSION_LEVEL, window_log=WINDOW_LOG, enable_ldm=True
    )
    compressor = zstandard.ZstdCompressor(compression_params=parameters)
    offset = 0

    def write_stream(items: list[object]) -> _Stream:
        nonlocal offset
        data = compressor.compress(encode(items))
        disk.write(name, offset, data)
        offset += len(data)
        return _Stream(offset - len(data), len(data), crc32(data))

    disk.remove(name)
    chunks = [
        _Chunk(
            tuple(item.block.header.context.height for item in group),
            write_stream([(item.block.header, item.certificate) for item in group]),
            write_stream([item.documents for item in group]),
            write_stream([item.block.batches for item in group]),
        )
        for group in _group_into_chunks(blocks)
    ]
    index = wrap_payload(encode(chunks), fingerprint)
    disk.write(name, offset, index + len(index).to_bytes(_TRAILER_SIZE, "little"))
    disk.sync(name)
    return [height for chunk in chunks for height in chunk.heights]


def _group_into_chunks(blocks: Iterable[FinalizedBlock]) -> Iterator[list[FinalizedBlock]]:
    group, body_bytes = [], 0
    for finalized in blocks:
        group.append(finalized)
        body_bytes += sum(batch.size for batch in finalized.block.batches)
        is_full = body_bytes >= MAX_CHUNK_BODY_BYTES and len(group) >= MIN_CHUNK_BLOCK_COUNT
        if is_full or len(group) >= MAX_CHUNK_BLOCK_COUNT:
            yield group
            group, body_bytes = [], 0
    if group:
        yield group


class ArchiveReader:
    """Reads raise DamageError if the height is absent or damaged. For one thread."""

    def __init__(self, disk: Disk, fingerprint: Digest, block_count: int) -> None:
        self._disk = disk
        self._fingerprint = fingerprint
        self.block_count = block_count
        self._index: tuple[str, list[_Chunk]] = ("", [])
        # The last stream of each kind.
        self._cache: dict[str, tuple[tuple[str, _Stream], list[Raw]]] = {}

    def is_moved(self, height: int) -> bool:
        return self._disk.get_size(self._get_name(height) + MOVED_SUFFIX) > 0

    def read_header(self, height: int) -> CertifiedHeader:
        return self._read_item(height, "headers", CertifiedHeader)

    def read_documents(self, height: int) -> Documents:
        return self._read_item(height, "documents", Documents)

    def read_batches(self, height: int) -> tuple[Batch, ...]:
        return self._read_item(height, "bodies", tuple[Batch, ...])

    def read_last_height(self, heights: range) -> int:
        """A segment can be sealed before it is finished. Of an unreadable one, only the start is certain."""
        with suppress(DamageError):
            chunks = self._read_index(get_segment_name(heights))
            return max((chunk.heights[-1] for chunk in chunks), default=heights.start)
        return heights.start

    def check_segment(self, heights: range) -> None:
        """Raises DamageError unless the file is intact and holds every height."""
        name = get_segment_name(heights)
        chunks = self._read_index(name)
        if [height for chunk in chunks for height in chunk.heights] != list(heights):
            raise DamageError(f"{name} lacks some of its heights")
        for chunk in chunks:
            for stream in (chunk.headers, chunk.documents, chunk.bodies):
                self._read_stream(name, stream)

    def _get_name(self, height: int) -> str:
        return get_segment_name(get_segment_heights(height, self.block_count))

    def _read_item(self, height: int, kind: str, expected_type: type[T]) -> T:
        name = self._get_name(height)
        if self._index[0] == name:
            # Fails if the file has been sealed again or moved since its index was read.
            with suppress(DamageError):
                return self._read_indexed_item(height, kind, expected_type)
        self._index = (name, self._read_index(name))
        return self._read_indexed_item(height, kind, expected_type)

    def _read_indexed_item(self, height: int, kind: str, expected_type: type[T]) -> T:
        name, chunks = self._index
        chunk = next((item for item in chunks if item.heights[-1] >= height and height in item.heights), None)
        if chunk is None:
            raise DamageError(f"{name} lacks height {height}")
        stream: _Stream = getattr(chunk, kind)
        if kind not in self._cache or self._cache[kind][0] != (name, stream):
            # Freed first, so that two chunks are never in memory at once.
            self._cache.pop(kind, None)
            items = decode(zstandard.decompress(self._read_stream(name, stream)), list[Raw])
            self._cache[kind] = ((name, stream), items)
        return decode(memoryview(self._cache[kind][1][chunk.heights.index(height)]), expected_type)

    def _read_stream(self, name: str, stream: _Stream) -> bytes:
        data = self._disk.read(name, stream.offset, stream.size)
        if crc32(data) != stream.checksum:
            raise DamageError(f"{name} is damaged at offset {stream.offset}")
        return data

    def _read_index(self, name: str) -> list[_Chunk]:
        index_end = max(self._disk.get_size(name) - _TRAILER_SIZE, 0)
        index_size = min(int.from_bytes(self._disk.read(name, index_end, _TRAILER_SIZE), "little"), index_end)
        data = self._disk.read(name, index_end - index_size, index_size)
        return decode(unwrap_payload(data, self._fingerprint, name), list[_Chunk])
