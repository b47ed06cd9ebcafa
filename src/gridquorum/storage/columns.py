"""Stores entries and documents' leaves as delta-coded columns, and rebuilds their exact bytes.

Each item belongs to a track: an entry to its signer's, and a leaf to that of its index in its document.

- A power vector is coded against its track's previous one in the chunk, or else against the track's first
  one in the segment. So a read needs one chunk and the segment's *bases*, and no other chunk.
- A reading's numbers are coded against its track's previous reading in the chunk. That reading's digest,
  which it repeats, is left out. What a sampled reading has after that digest is kept whole.
- Anything else is kept whole.

The format depends on no payload class, since it must outlast them.
"""

from collections.abc import Collection, Iterable
from enum import IntEnum
from functools import cached_property
from math import prod
from typing import Final

import msgspec
import numpy as np
import zstandard

from gridquorum.protocol.encoding import (
    DIGEST_SIZE,
    VECTOR32_SIZE,
    Counter,
    Digest,
    Record,
    decode,
    encode,
    get_decoder,
)
from gridquorum.protocol.entries import PAYLOAD_OFFSET, SIGNATURE_OFFSET
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.keys import SIGNATURE_SIZE
from gridquorum.protocol.merkle import hash_leaf
from gridquorum.protocol.units import HORIZON, VECTOR_SHAPE, Int64Array
from gridquorum.storage.deltas import (
    Matrix,
    PackedRows,
    PackedValues,
    add_predecessors,
    compress_column,
    pack_values,
    subtract_predecessors,
    unpack_values,
)

# MessagePack's header of a Vector32, and of a reading up to its tag.
_VECTOR_HEADER: Final = encode(bytes(VECTOR32_SIZE))[:-VECTOR32_SIZE]
_READING_TAG: Final = 5
_READING_HEADER: Final = encode((_READING_TAG, 0, 0, 0, 0))[:2]
_SAMPLED_HEADER: Final = encode((26, 0, 0, 0, 0, 0, 0))[:2]

_VECTOR_VALUE_COUNT: Final = prod(VECTOR_SHAPE)
# The sequence number, the time and four registers.
_READING_NUMBER_COUNT: Final = 6


class _Kind(IntEnum):
    WHOLE = 0
    VECTOR = 1
    READING = 2
    # A reading whose `previous_digest` is that of its track's previous reading.
    CHAINED_READING = 3
    # The same two with _SAMPLED_HEADER and a remainder.
    SAMPLED_READING = 4
    CHAINED_SAMPLED_READING = 5


_CHAINED_KINDS: Final = (_Kind.CHAINED_READING, _Kind.CHAINED_SAMPLED_READING)


class _ReadingFields(msgspec.Struct, array_like=True):
    """Decoding skips any later fields."""

    tag: int
    sequence: Counter
    time_ms: Counter
    registers_wh: tuple[Counter, Counter, Counter, Counter]
    previous_digest: Digest


_decode_reading: Final = get_decoder(_ReadingFields)


class PackedBases(Record, frozen=True):
    # By track: its public key; empty for a track of leaves.
    keys: list[bytes]
    # By track; 0 for one without vectors.
    vectors: PackedValues


class Columns(Record, frozen=True):
    # One `_Kind` per item, compressed.
    kinds: bytes
    # Compressed: each whole item, and what remains of each payload without its vector or its reading.
    remainders: bytes
    # One value per item that is not whole.
    tracks: PackedValues
    signatures: bytes
    # By vector: the interval of the day at which it was taken to start.
    rotations: PackedValues
    vectors: PackedValues
    reading_numbers: PackedValues
    previous_digests: bytes


class Bases:
    """A segment's tracks, as they are written."""

    def __init__(self) -> None:
        # By public key, or by a leaf's index.
        self.tracks: dict[bytes | int, int] = {}
        self._vectors = np.zeros((0, *VECTOR_SHAPE), "<i4")
        self._has_vector = np.zeros(0, np.bool_)

    def add_vectors(self, vectors: Matrix, tracks: Int64Array) -> Matrix:
        """Adopt the first vector of each track that has none, and return the base vectors by track."""
        if new_count := len(self.tracks) - len(self._vectors):
            self._vectors = np.pad(self._vectors, ((0, new_count), (0, 0), (0, 0)))
            self._has_vector = np.pad(self._has_vector, (0, new_count))
        distinct_tracks, first_indexes = np.unique(tracks, return_index=True)
        is_new = ~self._has_vector[distinct_tracks]
        self._vectors[distinct_tracks[is_new]] = vectors[first_indexes[is_new]]
        self._has_vector[distinct_tracks] = True
        return self._vectors

    def pack(self) -> PackedBases:
        keys = [key if isinstance(key, bytes) else b"" for key in self.tracks]
        return PackedBases(keys, pack_values(np.diff(self._vectors, prepend=np.int32(0))))


class UnpackedBases:
    def __init__(self, packed: PackedBases) -> None:
        self.keys = packed.keys
        self._differences = PackedRows(packed.vectors, len(self.keys), _VECTOR_VALUE_COUNT)

    def read_vectors(self, tracks: Int64Array) -> Matrix:
        differences = self._differences.read_rows(tracks).reshape(-1, *VECTOR_SHAPE)
        return np.cumsum(differences, -1, out=differences)

    def find_tracks(self, keys: Iterable[bytes]) -> list[int]:
        return [self.keys.index(key) for key in keys if key in self.keys]


class ColumnWriter:
    """Collects one chunk's entries or, without `is_signed`, its leaves."""

    def __init__(self, bases: Bases, is_signed: bool) -> None:
        self._bases = bases
        self._payload_offset = PAYLOAD_OFFSET if is_signed else 0
        self._kinds = bytearray()
        self._remainders: list[bytes] = []
        self._tracks: list[int] = []
        self._signatures, self._vectors, self._previous_digests = bytearray(), bytearray(), bytearray()
        self._rotations = bytearray()
        self._reading_numbers: list[int] = []
        self._last_digests: dict[int, Digest] = {}

    def add_items(self, items: Iterable[bytes], first_interval: int) -> None:
        """`first_interval` is that of the items' vectors. A wrong one only makes them compress less."""
        offset, tracks = self._payload_offset, self._bases.tracks
        for index, item in enumerate(items):
            payload = item[offset:]
            vector_start = payload.find(_VECTOR_HEADER) + len(_VECTOR_HEADER)
            has_vector = len(_VECTOR_HEADER) <= vector_start <= len(payload) - VECTOR32_SIZE
            reading = _parse_reading(payload) if offset and not has_vector else None
            if not (has_vector or reading):
                self._kinds.append(_Kind.WHOLE)
                self._remainders.append(item)
                continue
            track = tracks.setdefault(item[:SIGNATURE_OFFSET] if offset else index, len(tracks))
            self._tracks.append(track)
            self._signatures += item[SIGNATURE_OFFSET:offset]
            if reading:
                self._add_reading(track, hash_leaf(item), *reading)
            else:
                vector_end = vector_start + VECTOR32_SIZE
                self._kinds.append(_Kind.VECTOR)
                self._remainders.append(payload[:vector_start] + payload[vector_end:])
                self._vectors += payload[vector_start:vector_end]
                self._rotations.append(first_interval % HORIZON)

    def pack(self) -> Columns:
        tracks, rotations = np.array(self._tracks, "<i4"), np.array(self._rotations, np.int8)
        vector_tracks, reading_tracks = _split_tracks(tracks, self._kinds)
        vectors = np.frombuffer(self._vectors, "<i4").reshape(-1, *VECTOR_SHAPE)
        _rotate_vectors(vectors, rotations)
        base_vectors = self._bases.add_vectors(vectors, vector_tracks)
        numbers = np.array(self._reading_numbers, "<i8").reshape(-1, _READING_NUMBER_COUNT)
        return Columns(
            compress_column(bytes(self._kinds)),
            compress_column(encode(self._remainders)),
            pack_values(tracks),
            bytes(self._signatures),
            pack_values(rotations),
            pack_values(subtract_predecessors(vectors, vector_tracks, base_vectors)),
            pack_values(subtract_predecessors(numbers, reading_tracks).T),
            bytes(self._previous_digests),
        )

    def _add_reading(
        self, track: int, digest: Digest, numbers: tuple[int, ...], previous: Digest, remainder: bytes
    ) -> None:
        is_chained = self._last_digests.get(track) == previous
        self._kinds.append((_Kind.SAMPLED_READING if remainder else _Kind.READING) + is_chained)
        self._remainders += [remainder] if remainder else []
        self._previous_digests += b"" if is_chained else previous
        self._reading_numbers += numbers
        self._last_digests[track] = digest


class ColumnReader:
    """Rebuilds only the items that are read. Inconsistent columns raise LookupError or ValueError."""

    def __init__(self, columns: Columns, bases: UnpackedBases) -> None:
        self._columns, self._bases = columns, bases
        self._kinds = zstandard.decompress(columns.kinds)
        self._remainders = decode(zstandard.decompress(columns.remainders), list[bytes])
        kinds = np.frombuffer(self._kinds, np.uint8)
        # By item, and then by kind: the number of earlier items.
        is_kind = kinds[:, None] == np.arange(len(_Kind))
        self._counts = is_kind.cumsum(0, np.int32) - is_kind
        self._tracks = unpack_values(columns.tracks, len(kinds) - self._kinds.count(_Kind.WHOLE))
        self._vector_tracks, reading_tracks = _split_tracks(self._tracks, self._kinds)
        vector_count = len(self._vector_tracks)
        self._rotations = unpack_values(columns.rotations, vector_count)
        # Its pages take memory only once they are written.
        self._vectors = np.empty((vector_count, *VECTOR_SHAPE), "<i4")
        self._is_track_loaded = np.zeros(len(bases.keys), np.bool_)
        deltas = unpack_values(columns.reading_numbers, _READING_NUMBER_COUNT * len(reading_tracks))
        deltas = deltas.reshape(_READING_NUMBER_COUNT, -1).T
        self._reading_numbers = add_predecessors(deltas, reading_tracks)
        # By item: for a reading, the index of its track's previous one.
        self._predecessors, indexes = np.full(len(kinds), -1), np.flatnonzero(kinds >= _Kind.READING)
        indexes = indexes[np.argsort(reading_tracks, kind="stable")]
        self._predecessors[indexes[1:]] = indexes[:-1]
        self._digests: dict[int, Digest] = {}

    def read_items(self, indexes: range) -> tuple[bytes, ...]:
        is_vector = np.frombuffer(self._kinds, np.uint8)[indexes.start : indexes.stop] == _Kind.VECTOR
        tracks = self._vector_tracks[self._counts[indexes.start : indexes.stop, _Kind.VECTOR][is_vector]]
        if not (is_loaded := self._is_track_loaded[tracks]).all():
            self._load_tracks(np.unique(tracks[~is_loaded]))
        return tuple(map(self._read_item, indexes))

    def find_entries(self, indexes: range, keys: Collection[bytes]) -> list[int]:
        """Return those of `indexes` whose signer is one of `keys`."""
        span = np.arange(indexes.start, indexes.stop)
        is_whole = np.frombuffer(self._kinds, np.uint8)[span] == _Kind.WHOLE
        whole, tracked = span[is_whole].tolist(), span[~is_whole]
        tracks = self._tracks[tracked - self._counts[tracked, _Kind.WHOLE]]
        found: list[int] = tracked[np.isin(tracks, self._bases.find_tracks(keys))].tolist()
        return sorted(found + [index for index in whole if self._read_item(index)[:SIGNATURE_OFFSET] in keys])

    @cached_property
    def _vector_deltas(self) -> PackedRows:
        return PackedRows(self._columns.vectors, len(self._vectors), _VECTOR_VALUE_COUNT)

    def _load_tracks(self, tracks: Int64Array) -> None:
        """Rebuild all vectors of `tracks`, which ascend."""
        indexes = np.flatnonzero(np.isin(self._vector_tracks, tracks))
        rows = np.flatnonzero(np.isin(np.sort(self._vector_tracks), tracks))
        deltas = self._vector_deltas.read_rows(rows).reshape(-1, *VECTOR_SHAPE)
        positions = np.searchsorted(tracks, self._vector_tracks[indexes])
        vectors = add_predecessors(deltas, positions, self._bases.read_vectors(tracks))
        _rotate_vectors(vectors, -self._rotations[indexes])
        self._vectors[indexes], self._is_track_loaded[tracks] = vectors, True

    def _read_item(self, index: int) -> bytes:
        missing_indexes = [index]
        while self._kinds[index] in _CHAINED_KINDS:
            if (index := self._predecessors.item(index)) < 0:
                raise LookupError("a chained reading has no predecessor")
            if index in self._digests:
                break
            missing_indexes.append(index)
        return [self._build_item(index) for index in reversed(missing_indexes)][-1]

    def _build_item(self, index: int) -> bytes:
        """A chained reading's predecessor must have been built."""
        kind, columns = self._kinds[index], self._columns
        counts: list[int] = self._counts[index].tolist()
        whole_count, vector_count, *reading_counts = counts
        remainder_index = whole_count + vector_count + sum(counts[_Kind.SAMPLED_READING :])
        unchained_count = counts[_Kind.READING] + counts[_Kind.SAMPLED_READING]
        if kind == _Kind.WHOLE:
            return self._remainders[remainder_index]
        start = (index - whole_count) * SIGNATURE_SIZE
        key: bytes = self._bases.keys[self._tracks.item(index - whole_count)]
        prefix = key + columns.signatures[start : start + SIGNATURE_SIZE]
        if kind == _Kind.VECTOR:
            head, header, tail = self._remainders[remainder_index].partition(_VECTOR_HEADER)
            return b"".join((prefix, head, header, self._vectors[vector_count].tobytes(), tail))
        if kind in _CHAINED_KINDS:
            previous = self._digests[self._predecessors.item(index)]
        else:
            previous = columns.previous_digests[
                unchained_count * DIGEST_SIZE : (unchained_count + 1) * DIGEST_SIZE
            ]
        sequence, time_ms, *registers_wh = self._reading_numbers[sum(reading_counts)].tolist()
        payload = encode((_READING_TAG, sequence, time_ms, registers_wh, previous))
        if kind >= _Kind.SAMPLED_READING:
            payload = _SAMPLED_HEADER + payload[len(_READING_HEADER) :] + self._remainders[remainder_index]
        item = prefix + payload
        self._digests[index] = hash_leaf(item)
        return item


def _parse_reading(payload: bytes) -> tuple[tuple[int, ...], Digest, bytes] | None:
    """Return its numbers, `previous_digest` and remainder, if encoding those gives `payload` again."""
    if not payload.startswith((_READING_HEADER, _SAMPLED_HEADER)):
        return None
    try:
        fields = _decode_reading(payload)
    except DecodeError:
        return None
    if not payload.startswith((head := encode(fields))[1:], 1):
        return None
    return (
        (fields.sequence, fields.time_ms, *fields.registers_wh),
        fields.previous_digest,
        payload[len(head) :],
    )


def _split_tracks(tracks: Matrix, kinds: bytes | bytearray) -> tuple[Int64Array, Int64Array]:
    """Return the tracks of the vectors, and those of the readings."""
    is_vector = np.frombuffer(kinds.replace(bytes([_Kind.WHOLE]), b""), np.uint8) == _Kind.VECTOR
    return tracks[is_vector].astype(np.int64), tracks[~is_vector].astype(np.int64)


def _rotate_vectors(vectors: Matrix, rotations: Matrix) -> None:
    """Indexed by the time of day, a plan differs little from the one before it."""
    for rotation in np.unique(rotations).tolist():
        is_selected = rotations == rotation
        vectors[is_selected] = np.roll(vectors[is_selected], rotation, -1)
