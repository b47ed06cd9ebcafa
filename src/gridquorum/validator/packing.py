"""Compresses a batch for its broadcast, which is most of what a validator sends.

A vector's high bytes are nearly constant. Grouping every fourth byte turns them into runs, whatever the
vector's alignment, and that halves a batch; zstd alone saves a third at twice the cost.
"""

from typing import Final

import numpy as np
import zstandard

from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, Batch
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.entries import MAX_ENTRY_SIZE
from gridquorum.protocol.errors import DecodeError

MAX_BATCH_SIZE: Final = MAX_BATCH_ENTRY_COUNT * (MAX_ENTRY_SIZE + 16)
_VALUE_SIZE: Final = 4

_compress: Final = zstandard.ZstdCompressor(level=-1).compress
_decompress: Final = zstandard.ZstdDecompressor().decompress


def pack_batch(batch: Batch) -> bytes:
    return _compress(_split_planes(encode(batch)))


def unpack_batch(packed: bytes) -> Batch:
    try:
        # The decompressor allocates whatever size the frame declares.
        if not 0 < (size := zstandard.frame_content_size(packed)) <= MAX_BATCH_SIZE:
            raise DecodeError(f"a packed batch declares {size} bytes; the limit is {MAX_BATCH_SIZE}")
        planes = _decompress(packed)
    except zstandard.ZstdError as error:
        raise DecodeError(f"a packed batch is invalid: {error}") from error
    return decode(_join_planes(planes), Batch)


def _split_planes(data: bytes) -> bytes:
    size = len(data) - len(data) % _VALUE_SIZE
    return np.frombuffer(data, np.uint8, size).reshape(-1, _VALUE_SIZE).T.tobytes() + data[size:]


def _join_planes(data: bytes) -> bytes:
    """One copy per plane, because numpy would run a transposition's inner loop over 4 bytes at a time."""
    size = len(data) - len(data) % _VALUE_SIZE
    planes, joined = np.frombuffer(data, np.uint8), np.empty(size, np.uint8)
    for offset, plane in enumerate(planes[:size].reshape(_VALUE_SIZE, -1)):
        joined[offset::_VALUE_SIZE] = plane
    return joined.tobytes() + data[size:]
