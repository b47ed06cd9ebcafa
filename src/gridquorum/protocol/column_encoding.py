"""Encodes and hashes many records at once, from one column per field. The bytes are those of `encode`."""

from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass
from functools import partial
from typing import Annotated, Any, Final

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, Sum, call_function, get_address, kernel
from gridquorum.protocol.encoding import DIGEST_SIZE, MAX_POWER_VECTOR_SIZE, VECTOR32_SIZE, encode
from gridquorum.protocol.merkle import GROUP_PREFIX, GROUP_SIZE, LEAF_PREFIX, SUBTREE_LEAF_COUNT, hash_groups
from gridquorum.protocol.native_functions import SHA256_CONTEXT_SIZE, get_sha256_addresses
from gridquorum.protocol.units import Int64Array

ByteArray = NDArray[np.uint8]

# MessagePack's type bytes.
_FIXARRAY, _BIN8, _BIN16, _UINT8 = 0x90, 0xC4, 0xC5, 0xCC
_MAX_NUMBER_SIZE: Final = 9
_MAX_VECTOR_SIZE: Final = 3 + MAX_POWER_VECTOR_SIZE
_VALUE_COUNT: Final = VECTOR32_SIZE // 4
# Fewer take less time than a kernel's call.
_MIN_KERNEL_GROUP_COUNT: Final = 32

# Each row is written at its offset, which then advances.
_Offsets = Annotated[Int64Array, Output(np.int64, "row")]
_Buffer = Annotated[ByteArray, Output(np.uint8, "buffer")]
_RowValues = Annotated[Int64Array, Input(np.int64, "row")]
_Prefix = Annotated[ByteArray, Input(np.uint8, "prefix")]


@dataclass(frozen=True, eq=False)
class Encoded(Sequence[bytes]):
    """Byte strings in one buffer. As a column, each is written as it is, after `prefix`."""

    data: ByteArray
    starts: Int64Array
    ends: Int64Array
    prefix: bytes = b""

    @classmethod
    def from_bytes(cls, items: Sequence[bytes]) -> "Encoded":
        sizes = np.fromiter(map(len, items), np.int64, len(items))
        return cls(np.frombuffer(b"".join(items), np.uint8), sizes.cumsum() - sizes, sizes.cumsum())

    @classmethod
    def from_values(cls, values: Iterable[Any]) -> "Encoded":
        return cls.from_bytes(list(map(encode, values)))

    @classmethod
    def from_rows(cls, rows: ByteArray) -> "Encoded":
        """Each row, of fewer than 256 bytes, becomes a byte string."""
        size = rows[0].size
        starts = np.arange(0, rows.size, size)
        return cls(rows.reshape(-1), starts, starts + size, bytes((_BIN8, size)))

    def __len__(self) -> int:
        return len(self.starts)

    def __getitem__(self, index: int) -> bytes:  # type: ignore[override]
        return self.data[self.starts[index] : self.ends[index]].tobytes()

    def __iter__(self) -> Iterator[bytes]:
        slices = map(slice, self.starts.tolist(), self.ends.tolist())
        return map(memoryview.tobytes, map(self.data.data.__getitem__, slices))

    def select(self, indexes: Int64Array) -> "Encoded":
        return Encoded(self.data, self.starts[indexes], self.ends[indexes], self.prefix)

    def get_max_sizes(self) -> Int64Array | int:
        return self.ends - self.starts + len(self.prefix)

    def write(self, offsets: Int64Array, buffer: ByteArray) -> None:
        prefix = np.frombuffer(self.prefix, np.uint8)
        _write_slices(0, len(offsets), prefix, self.data, self.starts, self.ends, offsets, buffer)


@dataclass(frozen=True, eq=False)
class Numbers:
    """Non-negative integers. `array_lengths` has those of the records and tuples that begin with each."""

    values: Int64Array
    array_lengths: Sequence[int] = ()

    def __len__(self) -> int:
        return len(self.values)

    def get_max_sizes(self) -> Int64Array | int:
        return _MAX_NUMBER_SIZE + len(self.array_lengths)

    def write(self, offsets: Int64Array, buffer: ByteArray) -> None:
        prefix = np.array([_FIXARRAY + length for length in self.array_lengths], np.uint8)
        _write_numbers(0, len(offsets), prefix, self.values, offsets, buffer)


@dataclass(frozen=True, eq=False)
class PowerVectors:
    power_w: Int64Array

    def __len__(self) -> int:
        return len(self.power_w)

    def get_max_sizes(self) -> Int64Array | int:
        return _MAX_VECTOR_SIZE

    def write(self, offsets: Int64Array, buffer: ByteArray) -> None:
        _write_vectors(0, len(offsets), self.power_w.reshape(-1, _VALUE_COUNT), offsets, buffer)


def join_columns(*columns: Encoded | Numbers | PowerVectors) -> Encoded:
    """Return the concatenation of each row's values."""
    sizes = np.zeros(len(columns[0]), np.int64)
    for column in columns:
        sizes += column.get_max_sizes()
    starts, buffer = sizes.cumsum() - sizes, np.empty(sizes.sum(), np.uint8)
    ends = starts.copy()
    for column in columns:
        column.write(ends, buffer)
    return Encoded(buffer, starts, ends)


def hash_leaves(leaves: Encoded) -> bytes:
    """Return the concatenated results of `hash_leaf`."""
    return _hash_items(LEAF_PREFIX, leaves)


def hash_level(level: bytes) -> bytes:
    """A LevelHasher for large trees."""
    if len(level) < _MIN_KERNEL_GROUP_COUNT * GROUP_SIZE:
        return hash_groups(level)
    starts = np.arange(0, len(level), GROUP_SIZE)
    return _hash_items(GROUP_PREFIX, Encoded(np.frombuffer(level, np.uint8), starts, starts + GROUP_SIZE))


def hash_subtrees(leaves: Sequence[bytes]) -> bytes:
    """Return the digests of the tree's subtrees; none if it has only one."""
    if len(leaves) <= SUBTREE_LEAF_COUNT:
        return b""
    return hash_level(hash_level(hash_leaves(Encoded.from_bytes(leaves))))


def _hash_items(prefix: bytes, items: Encoded) -> bytes:
    digests, context = np.empty((len(items), DIGEST_SIZE), np.uint8), np.empty(SHA256_CONTEXT_SIZE, np.uint8)
    arrays = np.frombuffer(prefix, np.uint8), items.data, items.starts, items.ends, context, digests
    _hash_slices(0, len(items), *arrays, *get_sha256_addresses())
    return digests.tobytes()


@partial(kernel, row_cost=1 / 8)
def _write_slices(
    start: int,
    stop: int,
    prefix: _Prefix,
    data: Annotated[ByteArray, Input(np.uint8, "byte")],
    starts: _RowValues,
    ends: _RowValues,
    offsets: _Offsets,
    buffer: _Buffer,
) -> None:
    for row in range(start, stop):
        offsets[row] += _copy_bytes(prefix, buffer[offsets[row] :])
        offsets[row] += _copy_bytes(data[starts[row] : ends[row]], buffer[offsets[row] :])


@partial(kernel, row_cost=1 / 16)
def _write_numbers(
    start: int, stop: int, prefix: _Prefix, values: _RowValues, offsets: _Offsets, buffer: _Buffer
) -> None:
    for row in range(start, stop):
        offsets[row] += _copy_bytes(prefix, buffer[offsets[row] :])
        value, target = values[row], buffer[offsets[row] :]
        if len(target) >= _MAX_NUMBER_SIZE:
            exponent = (value >> 8 > 0) + (value >> 16 > 0) + (value >> 32 > 0)
            size = (value >> 7 > 0) << exponent
            target[0] = _UINT8 + exponent if size else value
            for index in range(size):
                target[size - index] = value >> 8 * index & 255
            offsets[row] += 1 + size


@kernel
def _write_vectors(
    start: int,
    stop: int,
    power_w: Annotated[Int64Array, Input(np.int64, "row", _VALUE_COUNT)],
    offsets: _Offsets,
    buffer: _Buffer,
) -> None:
    for row in range(start, stop):
        target, size = buffer[offsets[row] :], VECTOR32_SIZE
        if len(target) < _MAX_VECTOR_SIZE:
            continue
        high_bits = 0
        for index in range(_VALUE_COUNT):
            high_bits |= _get_high_word(power_w[row, index])
            for byte in range(4):
                target[3 + 4 * index + byte] = power_w[row, index] >> 8 * byte & 255
        for index in range(_VALUE_COUNT * (high_bits != 0)):
            high_word = _get_high_word(power_w[row, index])
            target[3 + VECTOR32_SIZE + index] = high_word & 255
            size = VECTOR32_SIZE + index + 1 if high_word else size
        target[0], target[1], target[2] = _BIN16, size >> 8, size & 255
        offsets[row] += 3 + size


@partial(kernel, row_cost=2)
def _hash_slices(
    start: int,
    stop: int,
    prefix: _Prefix,
    data: Annotated[ByteArray, Input(np.uint8, "byte")],
    starts: _RowValues,
    ends: _RowValues,
    # Each thread gets its own.
    context: Annotated[ByteArray, Sum(np.uint8, SHA256_CONTEXT_SIZE)],
    digests: Annotated[ByteArray, Output(np.uint8, "row", DIGEST_SIZE)],
    init_hash: int,
    update_hash: int,
    finish_hash: int,
) -> None:
    for row in range(start, stop):
        leaf, address = data[starts[row] : ends[row]], get_address(context)
        call_function(init_hash, address)
        call_function(update_hash, address, get_address(prefix), len(prefix))
        call_function(update_hash, address, get_address(leaf), len(leaf))
        call_function(finish_hash, get_address(digests[row]), address)


def _copy_bytes(source: ByteArray, target: ByteArray) -> int:
    size = min(len(source), len(target))
    for index in range(size):
        target[index] = source[index]
    return size


def _get_high_word(value_w: int) -> int:
    """Return the multiple of 2^32 that the value has beyond its signed low word."""
    return (value_w + (1 << 31)) >> 32
