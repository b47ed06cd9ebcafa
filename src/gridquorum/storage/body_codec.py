"""A byte-exact transform that makes the bodies of consecutive blocks compress well.

A long entry ends with a power vector, which changes little between a signer's rounds. The vectors are cut
off, sorted by signer, replaced by their differences and split into byte planes. No payload is parsed, so
malformed entries survive unchanged.
"""

from collections.abc import Sequence
from math import prod
from typing import Final

import numpy as np
from msgspec import Raw
from numpy.typing import NDArray

from gridquorum.protocol.blocks import Batch
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.units import VECTOR_SHAPE

_VALUE_COUNT: Final = prod(VECTOR_SHAPE)
_VECTOR_SIZE: Final = 4 * _VALUE_COUNT
_KEY_SIZE: Final = 32
_NO_ROW: Final = -1

# Relay, sequence, forged indexes, the entries without their vectors, and the row of each one's vector.
_StrippedBatch = tuple[int, int, tuple[int, ...], list[bytes], list[int]]


def encode_bodies(bodies: Sequence[tuple[Batch, ...]]) -> list[bytes]:
    """The parts differ in their statistics, so compress each by itself."""
    entries = (entry for body in bodies for batch in body for entry in batch.entry_bytes)
    by_signer: dict[bytes, list[bytes]] = {}
    for entry in entries:
        if len(entry) >= _KEY_SIZE + _VECTOR_SIZE:
            by_signer.setdefault(entry[:_KEY_SIZE], []).append(entry)
    rows: dict[bytes, int] = {}
    for signer_entries in by_signer.values():
        for entry in signer_entries:
            rows.setdefault(entry, len(rows))
    stripped_bodies = [Raw(encode([_strip_batch(batch, rows) for batch in body])) for body in bodies]
    vectors = np.frombuffer(b"".join([entry[-_VECTOR_SIZE:] for entry in rows]), "<i4")
    return [encode(stripped_bodies), *_encode_vectors(vectors.reshape(-1, _VALUE_COUNT))]


class DecodedBodies:
    """Rebuilds the entries of a body only when it is asked for."""

    def __init__(self, parts: Sequence[bytes]) -> None:
        self._stripped_bodies = decode(parts[0], list[Raw])
        self._vectors = _decode_vectors(parts[1:]).tobytes()

    def __getitem__(self, index: int) -> tuple[Batch, ...]:
        stripped_batches = decode(memoryview(self._stripped_bodies[index]), list[_StrippedBatch])
        return tuple(
            Batch(relay, sequence, tuple(map(self._restore_entry, prefixes, rows)), forged_indexes)
            for relay, sequence, forged_indexes, prefixes, rows in stripped_batches
        )

    def _restore_entry(self, prefix: bytes, row: int) -> bytes:
        if row == _NO_ROW:
            return prefix
        return prefix + self._vectors[row * _VECTOR_SIZE : (row + 1) * _VECTOR_SIZE]


def _strip_batch(batch: Batch, rows: dict[bytes, int]) -> _StrippedBatch:
    prefixes = [entry[:-_VECTOR_SIZE] if entry in rows else entry for entry in batch.entry_bytes]
    entry_rows = [rows.get(entry, _NO_ROW) for entry in batch.entry_bytes]
    return batch.relay, batch.sequence, batch.forged_indexes, prefixes, entry_rows


def _encode_vectors(vectors: NDArray[np.int32]) -> list[bytes]:
    # Differences wrap modulo 2^32, and so does the cumulative sum that undoes them.
    differences = vectors.copy()
    differences[1:] -= vectors[:-1]
    zigzag = ((differences << 1) ^ (differences >> 31)).astype("<i4", copy=False)
    return [np.ascontiguousarray(plane).tobytes() for plane in zigzag.view(np.uint8).reshape(-1, 4).T]


def _decode_vectors(planes: Sequence[bytes]) -> NDArray[np.uint32]:
    interleaved = np.stack([np.frombuffer(plane, np.uint8) for plane in planes], axis=1)
    zigzag = interleaved.view("<u4").reshape(-1, _VALUE_COUNT)
    differences = (zigzag >> 1) ^ -(zigzag & 1)
    return np.cumsum(differences, axis=0, dtype=np.uint32).astype("<u4", copy=False)
