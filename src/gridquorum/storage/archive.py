"""Archive segments: compressed files of finalized blocks, each for a fixed range of heights.

A file's name follows from a height, so nothing in memory grows with the history. A file holds chunks, then
the bases of their delta coding, their index, and the index's size. A chunk holds the headers, the documents
and the bodies of some blocks as three streams, so that each can be read without decoding the others.
"""

import re
from collections.abc import Callable, Collection, Iterable, Iterator
from contextlib import suppress
from typing import Any, Final, NamedTuple, TypeVar
from zlib import crc32

from gridquorum.protocol.blocks import Batch, FinalizedBlock
from gridquorum.protocol.encoding import Digest, decode, encode
from gridquorum.protocol.rules import FIRST_RULES_VERSION
from gridquorum.storage.chunks import (
    BodyStream,
    CertifiedHeader,
    ChunkWriter,
    Documents,
    DocumentStream,
    Inclusions,
    PlainStream,
    decode_bases,
)
from gridquorum.storage.columns import Bases, UnpackedBases
from gridquorum.storage.disk import ARCHIVE_DIRECTORY, Disk
from gridquorum.storage.envelope import unwrap_payload, wrap_payload
from gridquorum.storage.errors import DamageError
from gridquorum.storage.height_set import HeightSet

T = TypeVar("T")
_Batches = tuple[Batch, ...]

# A file with this suffix says that the operator has moved the segment to other storage.
MOVED_SUFFIX: Final = ".moved"
_TRAILER_SIZE: Final = 4
_SEGMENT_NAME: Final = re.compile(rf"{ARCHIVE_DIRECTORY}/(\d+)-(\d+)\.blocks(\.moved)?")
# Such a file in the data directory tells a running validator that the operator has restored a segment.
_NOTICE_NAME: Final = re.compile(r"restored-(\d+)-(\d+)")


class _Stream(NamedTuple):
    offset: int
    size: int
    checksum: int


class _Chunk(NamedTuple):
    heights: tuple[int, ...]
    headers: _Stream
    documents: _Stream
    bodies: _Stream
    # The same for all columnar chunks of a file, and None for any other.
    bases: _Stream | None = None


def get_segment_heights(height: int, block_count: int) -> range:
    first_height = height - (height - 1) % block_count
    return range(first_height, first_height + block_count)


def get_segment_name(heights: range) -> str:
    return f"{ARCHIVE_DIRECTORY}/{heights[0]:012}-{heights[-1]:012}.blocks"


def list_archive_segments(disk: Disk) -> list[range]:
    """The heights of each segment in ascending order, whether it is present or moved."""
    return _parse_names(_SEGMENT_NAME, disk.list_files(ARCHIVE_DIRECTORY))


def get_notice_name(heights: range) -> str:
    return f"restored-{heights[0]:012}-{heights[-1]:012}"


def list_restored_segments(disk: Disk) -> list[range]:
    return _parse_names(_NOTICE_NAME, disk.list_files())


def _parse_names(pattern: re.Pattern[str], names: list[str]) -> list[range]:
    matches = filter(None, map(pattern.fullmatch, names))
    return list(dict.fromkeys(range(int(match[1]), int(match[2]) + 1) for match in matches))


def write_segment(disk: Disk, name: str, fingerprint: Digest, blocks: Iterable[FinalizedBlock]) -> list[int]:
    """Write and sync a file of ascending blocks, and return their heights."""
    offset, bases = 0, Bases()

    def write_stream(data: bytes) -> _Stream:
        nonlocal offset
        disk.write(name, offset, data)
        offset += len(data)
        return _Stream(offset - len(data), len(data), crc32(data))

    disk.remove(name)
    chunks, columnar_indexes = list[_Chunk](), []
    for writer in _fill_chunks(blocks, bases):
        if writer.is_columnar:
            columnar_indexes.append(len(chunks))
        chunks.append(_Chunk(tuple(writer.heights), *map(write_stream, writer.encode_streams())))
    bases_stream = write_stream(encode(bases.pack())) if columnar_indexes else None
    for chunk_index in columnar_indexes:
        chunks[chunk_index] = chunks[chunk_index]._replace(bases=bases_stream)
    # Release 0.1.0 reads only chunks without the last field.
    index = wrap_payload(encode([chunk if chunk.bases else chunk[:-1] for chunk in chunks]), fingerprint)
    disk.write(name, offset, index + len(index).to_bytes(_TRAILER_SIZE, "little"))
    disk.sync(name)
    return [height for chunk in chunks for height in chunk.heights]


def _fill_chunks(blocks: Iterable[FinalizedBlock], bases: Bases) -> Iterator[ChunkWriter]:
    writer = None
    for finalized in blocks:
        is_columnar = finalized.block.header.rules_version > FIRST_RULES_VERSION
        if writer and (writer.is_full or writer.is_columnar != is_columnar):
            yield writer
            writer = None
        writer = writer or ChunkWriter(bases, is_columnar)
        writer.add_block(finalized)
    if writer:
        yield writer


class ArchiveReader:
    """Reads raise DamageError if the height is absent or damaged. For one thread."""

    def __init__(self, disk: Disk, fingerprint: Digest, block_count: int) -> None:
        self._disk = disk
        self._fingerprint = fingerprint
        self.block_count = block_count
        self._index: tuple[str, list[_Chunk]] = ("", [])
        # The last stream of each kind, decoded.
        self._cache: dict[str, tuple[tuple[str, _Stream], Any]] = {}

    def is_moved(self, height: int) -> bool:
        return self._disk.has_file(self._get_name(height) + MOVED_SUFFIX)

    def find_last_moved_height(self) -> int:
        """Return 0 if no segment has been moved."""
        heights = (segment[-1] for segment in list_archive_segments(self._disk))
        return max(filter(self.is_moved, heights), default=0)

    def has_segment(self, height: int) -> bool:
        return self._disk.has_file(self._get_name(height))

    def read_header(self, height: int) -> CertifiedHeader:
        return self._read_item(height, self._read_header)

    def read_documents(self, height: int) -> Documents:
        return self._read_item(height, lambda chunk, index: self._load_documents(chunk).read_item(index))

    def read_batches(self, height: int) -> tuple[Batch, ...]:
        return self._read_item(height, lambda chunk, index: self._load_bodies(chunk).read_item(index))

    def prove_leaves(self, height: int, document: int, leaf_indexes: Collection[int]) -> Inclusions:
        def prove(chunk: _Chunk, index: int) -> Inclusions:
            stream = self._load_documents(chunk)
            return (
                None
                if isinstance(stream, PlainStream)
                else stream.prove_leaves(index, document, leaf_indexes)
            )

        return self._read_item(height, prove)

    def prove_entries(self, height: int, keys: Collection[bytes]) -> Inclusions:
        def prove(chunk: _Chunk, index: int) -> Inclusions:
            stream = self._load_bodies(chunk)
            return None if isinstance(stream, PlainStream) else stream.prove_entries(index, keys)

        return self._read_item(height, prove)

    def read_heights(self, heights: range) -> list[int]:
        """Return those that the segment holds. It can be sealed before it is finished, or with gaps."""
        return [height for chunk in self._read_index(get_segment_name(heights)) for height in chunk.heights]

    def read_height_set(self, heights: range) -> HeightSet:
        """Like `read_heights`, but an unreadable segment holds none."""
        with suppress(DamageError):
            return HeightSet.from_heights(self.read_heights(heights))
        return HeightSet()

    def check_segment(self, heights: range) -> None:
        """Raises DamageError unless the file is intact and holds every height."""
        name = get_segment_name(heights)
        chunks = self._read_index(name)
        if [height for chunk in chunks for height in chunk.heights] != list(heights):
            raise DamageError(f"{name} lacks some of its heights")
        streams = {stream for chunk in chunks for stream in chunk[1:] if stream}
        for stream in sorted(streams):
            self._read_stream(name, stream)

    def list_damaged_heights(self, heights: range, pause: Callable[[], None]) -> list[int]:
        """Return those of the segment that are absent or damaged. `pause` is called before each chunk."""
        name, chunks, damaged_heights = get_segment_name(heights), list[_Chunk](), set(heights)
        with suppress(DamageError):
            chunks = self._read_index(name)
        intact_streams: set[_Stream] = set()
        for chunk in chunks:
            pause()
            with suppress(DamageError):
                for stream in chunk[1:]:
                    if stream and stream not in intact_streams:
                        self._read_stream(name, stream)
                        intact_streams.add(stream)
                damaged_heights.difference_update(chunk.heights)
        return sorted(damaged_heights)

    def _get_name(self, height: int) -> str:
        return get_segment_name(get_segment_heights(height, self.block_count))

    def _read_item(self, height: int, read_item: Callable[[_Chunk, int], T]) -> T:
        name = self._get_name(height)
        if self._index[0] == name:
            # Fails if the file has been sealed again or moved since its index was read.
            with suppress(DamageError):
                return read_item(*self._find_chunk(height))
        self._index = (name, self._read_index(name))
        return read_item(*self._find_chunk(height))

    def _find_chunk(self, height: int) -> tuple[_Chunk, int]:
        name, chunks = self._index
        chunk = next((item for item in chunks if item.heights[-1] >= height and height in item.heights), None)
        if chunk is None:
            raise DamageError(f"{name} lacks height {height}")
        return chunk, chunk.heights.index(height)

    def _read_header(self, chunk: _Chunk, index: int) -> CertifiedHeader:
        return self._load_stream(
            "headers", chunk.headers, lambda data: PlainStream(data, CertifiedHeader)
        ).read_item(index)

    def _load_documents(self, chunk: _Chunk) -> DocumentStream | PlainStream[Documents]:
        def decode_stream(data: bytes) -> DocumentStream | PlainStream[Documents]:
            return (
                DocumentStream(data, self._load_bases(chunk.bases))
                if chunk.bases
                else PlainStream(data, Documents)
            )

        return self._load_stream("documents", chunk.documents, decode_stream)

    def _load_bodies(self, chunk: _Chunk) -> BodyStream | PlainStream[_Batches]:
        def decode_stream(data: bytes) -> BodyStream | PlainStream[_Batches]:
            return (
                BodyStream(data, self._load_bases(chunk.bases))
                if chunk.bases
                else PlainStream(data, _Batches)
            )

        return self._load_stream("bodies", chunk.bodies, decode_stream)

    def _load_bases(self, stream: _Stream) -> UnpackedBases:
        return self._load_stream("bases", stream, decode_bases)

    def _load_stream(self, kind: str, stream: _Stream, decode_stream: Callable[[bytes], T]) -> T:
        name = self._index[0]
        if kind not in self._cache or self._cache[kind][0] != (name, stream):
            # Freed first, so that two chunks are never in memory at once.
            self._cache.pop(kind, None)
            self._cache[kind] = ((name, stream), decode_stream(self._read_stream(name, stream)))
        value: T = self._cache[kind][1]
        return value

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
