"""The content of an archive chunk: the headers, the documents and the bodies of consecutive blocks.

Blocks of rules version 1 keep the format of release 0.1.0, plain zstd, because a validator may return to that
release until a later block is finalized. Chunks of later blocks are columnar.
"""

from collections.abc import Collection, Iterable, Iterator
from contextlib import contextmanager
from itertools import accumulate, islice
from typing import Final, Generic, NamedTuple, TypeVar

import zstandard
from msgspec import Raw
from msgspec.structs import replace

from gridquorum.protocol.blocks import Batch, FinalizedBlock, Header
from gridquorum.protocol.column_encoding import hash_subtrees
from gridquorum.protocol.encoding import Counter, Index, Record, decode, encode
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.merkle import Inclusion, prove_leaf
from gridquorum.protocol.units import INTERVAL_MS
from gridquorum.protocol.votes import Certificate
from gridquorum.storage.columns import Bases, ColumnReader, Columns, ColumnWriter, PackedBases, UnpackedBases
from gridquorum.storage.deltas import COMPRESSION_LEVEL

T = TypeVar("T")
Documents = tuple[tuple[bytes, ...], ...]
# None if the tree has no stored subtree digests, so that it must be read whole.
Inclusions = tuple[Inclusion, ...] | None

# Larger chunks compress better, but a read at a random height unpacks a whole one. Within these limits a
# chunk holds about five minutes of readings, so that most of them follow their predecessor.
MIN_CHUNK_BYTES: Final = 8 << 20
MAX_CHUNK_BYTES: Final = 32 << 20
CHUNK_BYTES_PER_TRACK: Final = 300
MAX_CHUNK_BLOCK_COUNT: Final = 256
# The largest window that a decompressor accepts by default; it spans a whole chunk.
WINDOW_LOG: Final = 27


class _Group(Record, frozen=True):
    """A document without its leaves, or a batch without its entries."""

    item_count: Index
    relay: Index = 0
    sequence: Counter = 0
    forged_indexes: tuple[Index, ...] = ()
    # Of the document's tree; in a block's first batch, of the tree of all its entries.
    subtree_digests: bytes = b""


class CertifiedHeader(NamedTuple):
    header: Header
    certificate: Certificate | None


class ChunkWriter:
    """Takes one block at a time, so that a sealing thread can yield between them."""

    def __init__(self, bases: Bases, is_columnar: bool) -> None:
        self.heights: list[int] = []
        self.is_columnar = is_columnar
        self._bases = bases
        self._size = 0
        self._headers: list[CertifiedHeader] = []
        self._documents: list[object] = []
        self._bodies: list[object] = []
        self._leaves, self._entries = ColumnWriter(bases, False), ColumnWriter(bases, True)

    @property
    def is_full(self) -> bool:
        max_size = min(max(CHUNK_BYTES_PER_TRACK * len(self._bases.tracks), MIN_CHUNK_BYTES), MAX_CHUNK_BYTES)
        return self._size >= max_size or len(self.heights) >= MAX_CHUNK_BLOCK_COUNT

    def add_block(self, finalized: FinalizedBlock) -> None:
        header, batches, documents = finalized.block.header, finalized.block.batches, finalized.documents
        self.heights.append(header.context.height)
        self._headers.append(CertifiedHeader(header, finalized.certificate))
        self._size += sum(batch.size for batch in batches) + sum(sum(map(len, item)) for item in documents)
        if not self.is_columnar:
            self._documents.append(documents)
            self._bodies.append(batches)
            return
        self._documents.append([_Group(len(item), subtree_digests=hash_subtrees(item)) for item in documents])
        groups = [
            _Group(len(batch.entry_bytes), batch.relay, batch.sequence, batch.forged_indexes)
            for batch in batches
        ]
        digests = hash_subtrees([entry for batch in batches for entry in batch.entry_bytes])
        self._bodies.append([*(replace(group, subtree_digests=digests) for group in groups[:1]), *groups[1:]])
        # A plan starts with the interval after the one in which it is made.
        first_interval = header.context.time_ms // INTERVAL_MS + 1
        for leaves in documents:
            self._leaves.add_items(leaves, first_interval)
        for batch in batches:
            self._entries.add_items(batch.entry_bytes, first_interval)

    def encode_streams(self) -> list[bytes]:
        """Return the headers, the documents and the bodies."""
        parameters = zstandard.ZstdCompressionParameters.from_level(
            COMPRESSION_LEVEL, window_log=WINDOW_LOG, enable_ldm=True
        )
        compressor = zstandard.ZstdCompressor(compression_params=parameters)
        headers, documents, bodies = (
            compressor.compress(encode(items)) for items in (self._headers, self._documents, self._bodies)
        )
        if self.is_columnar:
            return [headers, encode((documents, self._leaves.pack())), encode((bodies, self._entries.pack()))]
        return [headers, documents, bodies]


class PlainStream(Generic[T]):
    def __init__(self, data: bytes, item_type: type[T]) -> None:
        self._item_type = item_type
        with _convert_errors():
            self._items = decode(zstandard.decompress(data), list[Raw])

    def read_item(self, index: int) -> T:
        """Return that of the chunk's block with this `index`."""
        with _convert_errors():
            return decode(memoryview(self._items[index]), self._item_type)


class _ColumnarStream:
    def __init__(self, data: bytes, bases: UnpackedBases) -> None:
        with _convert_errors():
            outline, columns = decode(data, tuple[bytes, Columns])
            self._groups = decode(zstandard.decompress(outline), list[list[_Group]])
            self._reader = ColumnReader(columns, bases)
        self._starts = [0, *accumulate(sum(group.item_count for group in groups) for groups in self._groups)]

    def _read_groups(self, index: int) -> Iterator[tuple[_Group, tuple[bytes, ...]]]:
        with _convert_errors():
            items = iter(self._reader.read_items(self._get_span(index)))
            for group in self._groups[index]:
                yield group, tuple(islice(items, group.item_count))

    def _get_span(self, index: int) -> range:
        return range(self._starts[index], self._starts[index + 1])

    def _prove_items(self, span: range, indexes: Iterable[int], digests: bytes) -> Inclusions:
        if not digests:
            return None

        def read_leaves(part: slice) -> tuple[bytes, ...]:
            return self._reader.read_items(span[part])

        return tuple(prove_leaf(index, read_leaves, digests) for index in indexes if index < len(span))


class DocumentStream(_ColumnarStream):
    def read_item(self, index: int) -> Documents:
        return tuple(leaves for _, leaves in self._read_groups(index))

    def prove_leaves(self, index: int, document: int, leaf_indexes: Iterable[int]) -> Inclusions:
        with _convert_errors():
            *earlier_groups, group = self._groups[index][: document + 1]
            start = sum(item.item_count for item in earlier_groups)
            span = self._get_span(index)[start : start + group.item_count]
            return self._prove_items(span, leaf_indexes, group.subtree_digests)


class BodyStream(_ColumnarStream):
    def read_item(self, index: int) -> tuple[Batch, ...]:
        return tuple(
            Batch(group.relay, group.sequence, entries, group.forged_indexes)
            for group, entries in self._read_groups(index)
        )

    def prove_entries(self, index: int, keys: Collection[bytes]) -> Inclusions:
        with _convert_errors():
            span = self._get_span(index)
            if not (span and (digests := self._groups[index][0].subtree_digests)):
                return None
            indexes = [item - span.start for item in self._reader.find_entries(span, keys)]
            return self._prove_items(span, indexes, digests)


def decode_bases(data: bytes) -> UnpackedBases:
    with _convert_errors():
        return UnpackedBases(decode(data, PackedBases))


@contextmanager
def _convert_errors() -> Iterator[None]:
    """A stream has passed its checksum, so only a forged one is inconsistent."""
    try:
        yield
    except (zstandard.ZstdError, LookupError, TypeError, ValueError) as error:
        raise DecodeError(f"an archive stream is inconsistent: {error!r}") from error
