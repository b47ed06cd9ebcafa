"""Shrinks a page of finalized blocks for the wire, so that it costs no more than its live batches did.

An entry travels as the bytes in which it differs from its signer's entry in an earlier block. No other key's
entries affect its size, which an observer of the link could otherwise use to test a guess of a bid.
"""

from collections.abc import Callable, Iterable, Sequence
from itertools import accumulate, islice, pairwise
from typing import Annotated, Final

import numpy as np
from msgspec import Meta
from msgspec.structs import replace
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, kernel
from gridquorum.protocol.blocks import MAX_BATCH_ENTRY_COUNT, MAX_BLOCK_BATCH_COUNT, Batch, Block, Context
from gridquorum.protocol.encoding import Counter, Index, Record
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, SIGNATURE_OFFSET
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.units import Int64Array
from gridquorum.validator.messages import MAX_SYNC_BLOCK_COUNT, HistoryResponse, SyncResponse

# A smaller response is sent as it is.
MIN_PACKED_FRAME_BYTES: Final = 16 << 10

Response = SyncResponse | HistoryResponse
_Bytes = NDArray[np.uint8]


class _PackedBatch(Record, frozen=True):
    relay: Index
    sequence: Counter
    # By entry: the index of its predecessor among the page's entries, or else its negated size.
    sources: Annotated[
        tuple[Annotated[int, Meta(ge=-MAX_ENTRY_SIZE)], ...], Meta(max_length=MAX_BATCH_ENTRY_COUNT)
    ]
    forged_indexes: Annotated[tuple[Index, ...], Meta(max_length=MAX_BATCH_ENTRY_COUNT)]


class _PackedBody(Record, frozen=True):
    batches: Annotated[tuple[_PackedBatch, ...], Meta(max_length=MAX_BLOCK_BATCH_COUNT)]
    # Of the entries XOR their predecessors: the nonzero bytes, and a bit mask of those in the same form.
    values: bytes
    mask_values: bytes
    mask_mask: bytes


class PackedResponse(Record, frozen=True, tag=40):
    # Its finalized blocks have no batches.
    response: Response
    bodies: Annotated[tuple[_PackedBody, ...], Meta(max_length=MAX_SYNC_BLOCK_COUNT)]
    # Whether the page's entries begin with those of its first block's parent, which the receiver holds.
    has_parent: bool


def pack_response(response: Response, parent: Block | None) -> PackedResponse:
    entries: list[bytes] = []
    # By signer and size, the index of the latest entry.
    indexes: dict[tuple[bytes, int], int] = {}

    def add_entries(block: Block) -> None:
        for batch in block.batches:
            for index, entry in enumerate(batch.entry_bytes):
                # Anyone can submit a forged entry under a site's key.
                if index not in batch.forged_indexes:
                    indexes[entry[:SIGNATURE_OFFSET], len(entry)] = len(entries)
                entries.append(entry)

    def pack_batch(batch: Batch) -> _PackedBatch:
        sources = [
            -len(entry)
            if index in batch.forged_indexes
            else indexes.get((entry[:SIGNATURE_OFFSET], len(entry)), -len(entry))
            for index, entry in enumerate(batch.entry_bytes)
        ]
        return _PackedBatch(batch.relay, batch.sequence, tuple(sources), batch.forged_indexes)

    if parent:
        add_entries(parent)
    bodies = []
    for finalized in response.finalized_blocks:
        batches = tuple(map(pack_batch, finalized.block.batches))
        predecessors = _join_bytes(_list_predecessors(batches, entries))
        values, mask = _remove_zeros(_join_bytes(_list_entries(finalized.block)) ^ predecessors)
        mask_values, mask_mask = _remove_zeros(mask)
        bodies.append(_PackedBody(batches, values, mask_values, mask_mask.tobytes()))
        add_entries(finalized.block)
    return PackedResponse(_replace_batches(response, [()] * len(bodies)), tuple(bodies), parent is not None)


def unpack_response(
    packed: PackedResponse, find_parent: Callable[[Context], Block | None], max_bytes: int
) -> Response:
    """Raises DecodeError. The result has no finalized blocks if their parent is needed, but not found."""
    response, entries = packed.response, list[bytes]()
    if len(packed.bodies) != len(blocks := response.finalized_blocks):
        raise DecodeError(f"a packed page has {len(packed.bodies)} bodies for {len(blocks)} blocks")
    if packed.has_parent:
        if not blocks or (parent := find_parent(blocks[0].block.header.context)) is None:
            return replace(response, finalized_blocks=())
        entries += _list_entries(parent)
    if (size := 64 * sum(len(body.mask_mask) for body in packed.bodies)) > max_bytes:
        raise DecodeError(f"a packed page expands to {size} bytes; `max_bytes` is {max_bytes}")
    return _replace_batches(response, [_unpack_body(body, entries) for body in packed.bodies])


def _unpack_body(body: _PackedBody, entries: list[bytes]) -> tuple[Batch, ...]:
    """Append the block's entries to `entries`."""
    sources = [source for batch in body.batches for source in batch.sources]
    if len(sources) > 2 * len(body.mask_mask):
        raise DecodeError(f"a packed block's mask is too short for the keys of {len(sources)} entries")
    if max(sources, default=-1) >= len(entries):
        raise DecodeError(f"a packed block refers to entry {max(sources)} of {len(entries)}")
    offsets = [0, *accumulate(-source if source < 0 else len(entries[source]) for source in sources)]
    mask = _insert_zeros(body.mask_values, _join_bytes([body.mask_mask]), -(-offsets[-1] // 8))
    changes = _insert_zeros(body.values, mask, offsets[-1])
    data = (changes ^ _join_bytes(_list_predecessors(body.batches, entries))).tobytes()
    new_entries = [data[start:end] for start, end in pairwise(offsets)]
    entries += new_entries
    remaining = iter(new_entries)
    return tuple(
        Batch(batch.relay, batch.sequence, tuple(islice(remaining, len(batch.sources))), batch.forged_indexes)
        for batch in body.batches
    )


def _remove_zeros(data: _Bytes) -> tuple[bytes, _Bytes]:
    """Return the nonzero bytes, and their bit mask."""
    values, count = np.empty_like(data), np.zeros(1, np.int64)
    _gather_nonzero_bytes(0, 1, data, values, count)
    return values[: count.item()].tobytes(), np.packbits(data)


def _insert_zeros(values: bytes, mask: _Bytes, size: int) -> _Bytes:
    data = np.unpackbits(mask)[:size]
    if len(data) != size or np.count_nonzero(data) != len(values):
        raise DecodeError(f"a packed block's mask does not select {len(values)} of {size} bytes")
    _scatter_bytes(0, 1, _join_bytes([values, bytes(1)]), data, np.zeros(1, np.int64))
    return data


# Neither loop branches on the data. A boolean index of NumPy does, and takes five times as long.
@kernel
def _gather_nonzero_bytes(
    start: int,
    stop: int,
    data: Annotated[_Bytes, Input(np.uint8, "byte")],
    values: Annotated[_Bytes, Output(np.uint8, "byte")],
    value_count: Annotated[Int64Array, Output(np.int64, "row")],
) -> None:
    """The range has one row."""
    count = 0
    for index in range(len(data)):
        values[count] = data[index]
        count += data[index] != 0
    value_count[0] = count


@kernel
def _scatter_bytes(
    start: int,
    stop: int,
    values: Annotated[_Bytes, Input(np.uint8, "value")],
    bits: Annotated[_Bytes, Output(np.uint8, "byte")],
    value_count: Annotated[Int64Array, Output(np.int64, "row")],
) -> None:
    """Replace each 1 of `bits` by the next of `values`, which must have one element more than that needs."""
    count = 0
    for index in range(len(bits)):
        is_set = bits[index] != 0
        bits[index] = is_set * values[count]
        count += is_set
    value_count[0] = count


def _list_entries(block: Block) -> list[bytes]:
    return [entry for batch in block.batches for entry in batch.entry_bytes]


def _list_predecessors(batches: Iterable[_PackedBatch], entries: Sequence[bytes]) -> list[bytes]:
    return [bytes(-item) if item < 0 else entries[item] for batch in batches for item in batch.sources]


def _join_bytes(parts: list[bytes]) -> _Bytes:
    return np.frombuffer(b"".join(parts), np.uint8)


def _replace_batches(response: Response, bodies: list[tuple[Batch, ...]]) -> Response:
    blocks = zip(response.finalized_blocks, bodies, strict=True)
    replaced = tuple(replace(item, block=Block(item.block.header, batches)) for item, batches in blocks)
    return replace(response, finalized_blocks=replaced)
