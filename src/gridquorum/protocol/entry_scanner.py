"""Finds and hashes the entries in a batch's bytes, and reads the fields of bids and readings.

It knows the encoding that `encode` gives those two payloads. Any other entry is UNKNOWN, and left to msgspec.
"""

from typing import Annotated, Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, call_function, get_address, kernel
from gridquorum.protocol.encoding import DIGEST_SIZE, MAX_POWER_VECTOR_SIZE, VECTOR32_SIZE
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, PAYLOAD_OFFSET
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.native_functions import SHA256_CONTEXT_SIZE, get_sha256_addresses
from gridquorum.protocol.payloads import NO_POWER_BOUNDS
from gridquorum.protocol.units import Int64Array

ByteArray = NDArray[np.uint8]

# The columns of an entry's row. Its field is a bid's vector, or a reading's previous digest.
START, SIZE, KIND, FIELD_OFFSET, FIELD_SIZE, FIRST_NUMBER = range(6)
SITE, SOLVE, ROUND, VIEW, HAS_NOTICE, IS_RELAXED = range(FIRST_NUMBER, FIRST_NUMBER + 6)
# A reading has six numbers before these.
OFFSETS_WH, POWER_BOUNDS_W, COLUMN_COUNT = range(FIRST_NUMBER + 6, FIRST_NUMBER + 15, 4)
# An entry's KIND is its payload's tag, except that every type of reading is a READING.
UNKNOWN, BID, READING = 0, 1, 5
_SAMPLED_READING: Final = 26

# MessagePack's type bytes.
_FIXARRAY, _ARRAY16, _ARRAY32, _BIN8, _BIN16 = 0x90, 0xDC, 0xDD, 0xC4, 0xC5
_FALSE, _TRUE, _UINT8, _UINT64 = 0xC2, 0xC3, 0xCC, 0xCF
_INT8, _INT64, _NEGATIVE_FIXINT = 0xD0, 0xD3, 0xE0

EntryData = Annotated[ByteArray, Input(np.uint8, "byte")]


def scan_entries(data: ByteArray) -> tuple[Int64Array, bytes, int]:
    """Return the rows, the digests and the number of UNKNOWN entries of an encoded array of entries.

    Raises DecodeError for any encoding but the shortest, so that equal batches have equal bytes.
    """
    count, offset = _read_array_header(data[:5].tobytes())
    if count * PAYLOAD_OFFSET > len(data):
        raise DecodeError(f"{len(data)} bytes cannot hold {count} entries")
    rows, result = np.zeros((count, COLUMN_COUNT), np.int64), np.empty(1, np.int64)
    # The digests, a hash context, and the zero that precedes a leaf.
    output = np.zeros(count * DIGEST_SIZE + SHA256_CONTEXT_SIZE + 1, np.uint8)
    _scan_entries(0, 1, data, offset, rows, output, result, *get_sha256_addresses())
    if (unknown_count := result.item()) < 0:
        raise DecodeError(f"entries are not canonical byte strings of at most {MAX_ENTRY_SIZE} bytes each")
    return rows, output[: count * DIGEST_SIZE].tobytes(), unknown_count


def _read_array_header(header: bytes) -> tuple[int, int]:
    """Return the array's length, and the offset of its first item."""
    if header and _FIXARRAY <= header[0] < _FIXARRAY + 16:
        return header[0] - _FIXARRAY, 1
    for type_byte, end, min_count in ((_ARRAY16, 3, 16), (_ARRAY32, 5, 1 << 16)):
        if len(header) >= end and header[0] == type_byte and int.from_bytes(header[1:end]) >= min_count:
            return int.from_bytes(header[1:end]), end
    raise DecodeError("entries do not begin with the canonical header of an array")


def _read_number(data: ByteArray, offset: int, end: int, bit_count: int) -> tuple[int, int]:
    """Return an unsigned integer of at most `bit_count` bits and the offset after it, or one past `end`."""
    if offset >= end:
        return 0, end + 1
    first = np.int64(data[offset])
    if first < 0x80:
        return first, offset + 1  # type: ignore[return-value]
    stop = offset + 1 + (1 << ((first - _UINT8) & 3))
    if first < _UINT8 or first > _UINT64 or stop > end:
        return 0, end + 1
    value = 0
    for index in range(offset + 1, stop):
        value = (value << 8) | data[index]
    return value, stop if value >> bit_count == 0 else end + 1  # type: ignore[return-value]


def _read_signed_number(data: ByteArray, offset: int, end: int) -> tuple[int, int]:
    """Like `_read_number`, for a magnitude of at most 60 bits."""
    if offset >= end or data[offset] < _INT8:
        return _read_number(data, offset, end, 60)
    first = np.int64(data[offset])
    if first >= _NEGATIVE_FIXINT:
        return first - 256, offset + 1  # type: ignore[return-value]
    stop = offset + 1 + (1 << ((first - _INT8) & 3))
    if first > _INT64 or stop > end or data[offset + 1] < 0x80:
        return 0, end + 1
    value = -1
    for index in range(offset + 1, stop):
        value = (value << 8) | data[index]
    return value, stop if value > -(1 << 60) else end + 1  # type: ignore[return-value]


def _scan_bid(data: ByteArray, start: int, end: int, row: Int64Array) -> bool:
    row[SITE], offset = _read_number(data, start + PAYLOAD_OFFSET + 2, end, 31)
    row[SOLVE], offset = _read_number(data, offset, end, 60)
    row[ROUND], offset = _read_number(data, offset, end, 60)
    if offset + 3 > end or data[offset] != _BIN16:
        return False
    row[FIELD_OFFSET], row[FIELD_SIZE] = offset + 3 - start, 256 * data[offset + 1] + data[offset + 2]
    offset += 3 + row[FIELD_SIZE]
    # The notice, the view and the relaxed flag follow, unless the encoder has omitted them.
    optional_count = np.int64(data[start + PAYLOAD_OFFSET]) - (_FIXARRAY + 5)
    if optional_count > 0:
        if offset >= end or not _FALSE <= data[offset] <= _TRUE:
            return False
        row[HAS_NOTICE], offset = data[offset] - _FALSE, offset + 1
    if optional_count > 1:
        row[VIEW], offset = _read_number(data, offset, end, 60)
    if optional_count > 2:
        if offset >= end or not _FALSE <= data[offset] <= _TRUE:
            return False
        row[IS_RELAXED], offset = data[offset] - _FALSE, offset + 1
    if offset != end or not 0 <= optional_count <= 3:
        return False
    return bool(row[FIELD_SIZE] >= VECTOR32_SIZE and row[FIELD_SIZE] <= MAX_POWER_VECTOR_SIZE)


def _scan_reading(data: ByteArray, start: int, end: int, row: Int64Array) -> bool:
    row[FIRST_NUMBER], offset = _read_number(data, start + PAYLOAD_OFFSET + 2, end, 60)
    row[FIRST_NUMBER + 1], offset = _read_number(data, offset, end, 60)
    if offset >= end or data[offset] != _FIXARRAY + 4:
        return False
    offset += 1
    for column in range(FIRST_NUMBER + 2, OFFSETS_WH):
        row[column], offset = _read_number(data, offset, end, 60)
    row[FIELD_OFFSET], row[FIELD_SIZE] = offset + 2 - start, DIGEST_SIZE
    if offset + 2 + DIGEST_SIZE > end or data[offset] != _BIN8 or data[offset + 1] != DIGEST_SIZE:
        return False
    offset += 2 + DIGEST_SIZE
    if data[start + PAYLOAD_OFFSET + 1] == READING:
        row[POWER_BOUNDS_W], row[POWER_BOUNDS_W + 1] = NO_POWER_BOUNDS[0], NO_POWER_BOUNDS[1]
        row[POWER_BOUNDS_W + 2], row[POWER_BOUNDS_W + 3] = NO_POWER_BOUNDS[2], NO_POWER_BOUNDS[3]
        return bool(offset == end)
    for first_column in range(OFFSETS_WH, COLUMN_COUNT, 4):
        if offset >= end or data[offset] != _FIXARRAY + 4:
            return False
        offset += 1
        for column in range(first_column, first_column + 4):
            row[column], offset = _read_signed_number(data, offset, end)
    return bool(offset == end)


def _scan_payload(data: ByteArray, start: int, end: int, row: Int64Array) -> int:
    if end - start >= PAYLOAD_OFFSET + 2:
        header, tag = data[start + PAYLOAD_OFFSET], data[start + PAYLOAD_OFFSET + 1]
        if tag == BID and _scan_bid(data, start, end, row):
            return BID
        is_plain = header == _FIXARRAY + 5 and tag == READING
        is_sampled = header == _FIXARRAY + 7 and tag == _SAMPLED_READING
        if (is_plain or is_sampled) and _scan_reading(data, start, end, row):
            return READING
    return UNKNOWN


def _find_byte_string(data: ByteArray, offset: int) -> tuple[int, int]:
    """Return its start and its size, which is 0 unless it may be an entry."""
    start = size = 0
    if offset + 3 <= len(data):
        if data[offset] == _BIN8:
            start, size = offset + 2, size + data[offset + 1]
        elif data[offset] == _BIN16 and data[offset + 1] > 0:
            start, size = offset + 3, 256 * data[offset + 1] + data[offset + 2]
    return start, size if size <= MAX_ENTRY_SIZE and start + size <= len(data) else 0


@kernel
def _scan_entries(
    start: int,
    stop: int,
    data: EntryData,
    offset: int,
    rows: Annotated[Int64Array, Output(np.int64, "entry", COLUMN_COUNT)],
    output: Annotated[ByteArray, Output(np.uint8, "output")],
    result: Annotated[Int64Array, Output(np.int64, "row")],
    init_hash: int,
    update_hash: int,
    finish_hash: int,
) -> None:
    """Each entry starts where the previous one ends, so the range has one row: the result, or else -1."""
    context, unknown_count = get_address(output) + len(rows) * DIGEST_SIZE, 0
    for index in range(len(rows)):
        entry_start, size = _find_byte_string(data, offset)
        if size == 0:
            offset = -1
            break
        row, offset = rows[index], entry_start + size
        row[START], row[SIZE], row[KIND] = entry_start, size, _scan_payload(data, entry_start, offset, row)
        unknown_count += row[KIND] == UNKNOWN
        call_function(init_hash, context)
        call_function(update_hash, context, context + SHA256_CONTEXT_SIZE, 1)
        call_function(update_hash, context, get_address(data) + entry_start, size)
        call_function(finish_hash, get_address(output) + index * DIGEST_SIZE, context)
    result[0] = unknown_count if offset == len(data) else -1
