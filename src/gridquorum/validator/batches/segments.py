"""Splits a batch's frame for compression, so that no key's entries affect the size of another's."""

from typing import Final

import msgspec
from msgspec import Raw

from gridquorum.network.deltas import DeltaCompressor, Segment
from gridquorum.protocol.encoding import VECTOR32_SIZE, encode
from gridquorum.protocol.entries import PAYLOAD_OFFSET, SIGNATURE_OFFSET

_decode_frame: Final = msgspec.msgpack.Decoder(tuple[int, tuple[Raw, Raw, list[bytes], set[int]], Raw]).decode


def create_batch_compressor() -> DeltaCompressor:
    header_size = len(encode(bytes(VECTOR32_SIZE))) - VECTOR32_SIZE
    signature_range = range(header_size + SIGNATURE_OFFSET, header_size + PAYLOAD_OFFSET)
    return DeltaCompressor(_split_batch_prefix, signature_range)


def _split_batch_prefix(prefix: bytes) -> list[Segment]:
    """`prefix` is an encoded BatchMessage without its tags. Each entry is a segment of its signer.

    Anyone can submit a forged entry under a site's key, so such an entry has no owner.
    """
    _, (_, _, entries, forged_indexes), _ = _decode_frame(prefix + encode(None))
    segments = [
        Segment(None if index in forged_indexes else entry[:SIGNATURE_OFFSET], encode(entry))
        for index, entry in enumerate(entries)
    ]
    start, _, end = prefix.partition(b"".join([segment.data for segment in segments]))
    return [Segment(None, start), *segments, Segment(None, end)]
