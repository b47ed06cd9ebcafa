"""Verifies many Ed25519 signatures in one kernel call, optionally eight at a time.

libsodium defines which signatures are valid. A lane function, which has the interface of crypto_mb's
`mbx_ed25519_verify_mb8`, also accepts an unreduced S and points that have small order or a non-canonical
encoding. So only its acceptance counts, and only for an input that can be none of those. libsodium decides
every other input.
"""

from functools import partial
from typing import Annotated, Final, NewType

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels import Input, Output, Sum, call_function, get_address, kernel
from gridquorum.protocol.entries import MAX_ENTRY_SIZE, PAYLOAD_OFFSET, SIGNATURE_OFFSET
from gridquorum.protocol.entry_scanner import ByteArray, EntryData
from gridquorum.protocol.native_functions import get_sodium_address
from gridquorum.protocol.units import Int64Array

# The address of a C function.
LaneFunction = NewType("LaneFunction", int)

NO_LANES: Final = LaneFunction(0)
LANE_COUNT: Final = 8
# A call takes the same time for any number of used lanes, which is more than libsodium needs for one.
MIN_USED_LANE_COUNT: Final = 2
# In lanes, a thread's share then takes at least 1.5 ms. One batch, which is a worker's job, is not shared.
_ROW_COST: Final = 19
_MAX_PREFIX_SIZE: Final = 64
_MESSAGE_SIZE: Final = _MAX_PREFIX_SIZE + MAX_ENTRY_SIZE
_POINT_SIZE: Final = 32
# The rows of the lane function's pointers.
_R, _S, _MESSAGE, _KEY = range(4)
# Its status has this many bits for each lane, which are zero for an acceptance.
_STATUS_BIT_COUNT: Final = 4
_ALL_REJECTED: Final = -1
# The first four bytes of the points of order 8.
_ORDER_8_WORDS: Final = (0x26E8958F, 0xC7176A70)


def verify_items(
    data: ByteArray, starts: Int64Array, sizes: Int64Array, prefix: bytes, lanes: LaneFunction
) -> NDArray[np.bool_]:
    """An item of `data` is a key, a signature, and a message that is signed after `prefix`, as in an entry.

    An item that exceeds `data` or MAX_ENTRY_SIZE is invalid. The checks release the GIL.
    """
    if len(prefix) > _MAX_PREFIX_SIZE:
        raise ValueError(f"`prefix` has {len(prefix)} bytes; the limit is {_MAX_PREFIX_SIZE}")
    is_valid = np.zeros(len(starts), np.bool_)
    _verify_items(
        0,
        len(starts),
        data,
        starts,
        sizes,
        np.frombuffer(prefix, np.uint8),
        np.empty((LANE_COUNT, _MESSAGE_SIZE), np.uint8),
        np.empty((4, LANE_COUNT), np.int64),
        np.empty(LANE_COUNT, np.int32),
        np.empty(LANE_COUNT, np.int64),
        is_valid,
        lanes,
        get_sodium_address("crypto_sign_verify_detached"),
    )
    return is_valid


def verify_item_list(items: list[bytes], prefix: bytes, lanes: LaneFunction) -> list[bool]:
    sizes = np.fromiter(map(len, items), np.int64, len(items))
    data = np.frombuffer(b"".join(items), np.uint8)
    results: list[bool] = verify_items(data, sizes.cumsum() - sizes, sizes, prefix, lanes).tolist()
    return results


def _read_word(data: ByteArray, offset: int) -> int:
    return int(data[offset] << 24 | data[offset + 1] << 16 | data[offset + 2] << 8 | data[offset + 3])


def _is_point_ordinary(data: ByteArray, offset: int) -> bool:
    """False for every small-order or non-canonical encoding, and for about 1 in 2^30 other points.

    y is 0, 1 or -1 for an order up to 4, and below 19 modulo p for a non-canonical encoding.
    """
    first, middle = _read_word(data, offset), _read_word(data, offset + 1)
    return middle != 0 and middle != 0xFFFFFFFF and first != _ORDER_8_WORDS[0] and first != _ORDER_8_WORDS[1]


def _is_item_ordinary(data: ByteArray, start: int) -> bool:
    """The last byte of S shows that it is below 2^252, and so below the group's order."""
    is_reduced = data[start + PAYLOAD_OFFSET - 1] < 0x10
    return (
        is_reduced and _is_point_ordinary(data, start) and _is_point_ordinary(data, start + SIGNATURE_OFFSET)
    )


def _copy_bytes(source: ByteArray, target: ByteArray, size: int) -> None:
    for offset in range(size):
        target[offset] = source[offset]


@partial(kernel, row_cost=_ROW_COST)
def _verify_items(
    start: int,
    stop: int,
    data: EntryData,
    starts: Annotated[Int64Array, Input(np.int64, "row")],
    sizes: Annotated[Int64Array, Input(np.int64, "row")],
    prefix: Annotated[ByteArray, Input(np.uint8, "prefix")],
    # Each range gets its own four buffers.
    messages: Annotated[ByteArray, Sum(np.uint8, LANE_COUNT, _MESSAGE_SIZE)],
    pointers: Annotated[Int64Array, Sum(np.int64, 4, LANE_COUNT)],
    lengths: Annotated[NDArray[np.int32], Sum(np.int32, LANE_COUNT)],
    rows: Annotated[Int64Array, Sum(np.int64, LANE_COUNT)],
    is_valid: Annotated[NDArray[np.bool_], Output(np.bool_, "row")],
    verify_lanes: int,
    verify_one: int,
) -> None:
    count = 0
    for row in range(start, stop):
        item_start, size = starts[row], sizes[row]
        if PAYLOAD_OFFSET <= size <= MAX_ENTRY_SIZE and 0 <= item_start <= len(data) - size:
            _copy_bytes(prefix, messages[count], len(prefix))
            _copy_bytes(
                data[item_start + PAYLOAD_OFFSET :], messages[count, len(prefix) :], size - PAYLOAD_OFFSET
            )
            key = get_address(data) + item_start
            # The following lanes repeat this item until they get their own.
            for lane in range(count, LANE_COUNT):
                pointers[_KEY, lane], pointers[_MESSAGE, lane] = key, get_address(messages[count])
                pointers[_R, lane] = key + SIGNATURE_OFFSET
                pointers[_S, lane] = key + SIGNATURE_OFFSET + _POINT_SIZE
                lengths[lane], rows[lane] = len(prefix) + size - PAYLOAD_OFFSET, row
            count += 1
        if count == LANE_COUNT or row == stop - 1:
            status = _ALL_REJECTED
            if verify_lanes != NO_LANES and count >= MIN_USED_LANE_COUNT:
                status = call_function(
                    verify_lanes,
                    get_address(pointers[_R]),
                    get_address(pointers[_S]),
                    get_address(pointers[_MESSAGE]),
                    get_address(lengths),
                    get_address(pointers[_KEY]),
                )
            for lane in range(count):
                is_accepted = (status >> _STATUS_BIT_COUNT * lane) & (1 << _STATUS_BIT_COUNT) - 1 == 0
                signature, message, key = pointers[_R, lane], pointers[_MESSAGE, lane], pointers[_KEY, lane]
                is_valid[rows[lane]] = (
                    is_accepted and _is_item_ordinary(data, starts[rows[lane]])
                ) or call_function(verify_one, signature, message, lengths[lane], key) == 0
            count = 0
