"""The canonical encoding: MessagePack arrays in field order, and SHA-256 digests of them."""

from collections.abc import Callable
from functools import cache
from hashlib import sha256
from typing import Annotated, Any, Final, TypeVar

import msgspec
import numpy as np
from msgspec import Meta

from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, MAX_POWER_W, VECTOR_SHAPE, Int64Array

T = TypeVar("T")

DIGEST_SIZE: Final = 32
ZERO_DIGEST: Final = bytes(DIGEST_SIZE)
_VALUE_COUNT: Final = MARKET_COUNT * HORIZON
VECTOR32_SIZE: Final = 4 * _VALUE_COUNT
MAX_POWER_VECTOR_SIZE: Final = VECTOR32_SIZE + _VALUE_COUNT

Digest = Annotated[bytes, Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
Index = Annotated[int, Meta(ge=0, lt=1 << 31)]
# Heights, views, sequence numbers and times; far enough below 2^63 that sums of two cannot overflow.
MAX_COUNTER: Final = (1 << 60) - 1
Counter = Annotated[int, Meta(ge=0, le=MAX_COUNTER)]
PowerLimit = Annotated[int, Meta(ge=0, le=MAX_POWER_W)]
Name = Annotated[str, Meta(max_length=128)]
# Little-endian arrays of VECTOR_SHAPE.
Vector32 = Annotated[bytes, Meta(min_length=VECTOR32_SIZE, max_length=VECTOR32_SIZE)]
Vector64 = Annotated[bytes, Meta(min_length=8 * _VALUE_COUNT, max_length=8 * _VALUE_COUNT)]
# A Vector32 of low words, then one int8 multiple of 2^32 per value, without trailing zeros. So a vector whose
# values fit int32 is a Vector32.
PowerVector = Annotated[bytes, Meta(min_length=VECTOR32_SIZE, max_length=MAX_POWER_VECTOR_SIZE)]


class Record(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Base of everything that is signed, hashed, stored or sent."""


encode: Final = msgspec.msgpack.Encoder().encode


@cache
def get_decoder(expected_type: Any) -> Callable[[bytes | memoryview], Any]:
    """Keep a union's decoder on a hot path: hashing the union to look it up costs as much as decoding."""
    decode_value = msgspec.msgpack.Decoder(expected_type).decode

    def decode_untrusted(data: bytes | memoryview) -> Any:
        try:
            return decode_value(data)
        except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
            raise DecodeError(str(error)) from error

    return decode_untrusted


def decode(data: bytes | memoryview, expected_type: type[T]) -> T:
    """Decode untrusted bytes. DecodeError is the only error that invalid input raises."""
    value: T = decode_union(data, expected_type)
    return value


def decode_union(data: bytes | memoryview, expected_union: Any) -> Any:
    """Like decode, for a union of tagged records, which a type checker cannot pass as a type."""
    return get_decoder(expected_union)(data)


def hash_bytes(data: bytes) -> bytes:
    return sha256(data).digest()


def hash_record(purpose: bytes, value: object) -> bytes:
    """Hash a value under a purpose, so that records of different types never share a digest."""
    return hash_bytes(encode((purpose, value)))


def encode_vector32(vector: Int64Array) -> bytes:
    return vector.astype("<i4", copy=False).tobytes()


def decode_vector32(data: bytes) -> Int64Array:
    return np.frombuffer(data, "<i4").astype(np.int64).reshape(VECTOR_SHAPE)


def encode_power_vector(power_w: Int64Array) -> bytes:
    """The magnitudes must be below 2^38."""
    low_words = power_w.astype("<i4")
    high_bytes: bytes = ((power_w.astype(np.int64, copy=False) - low_words) >> 32).astype(np.int8).tobytes()
    return low_words.tobytes() + high_bytes.rstrip(b"\0")


def decode_power_vector(data: bytes) -> Int64Array:
    """A value beyond MAX_POWER_W decodes as the next one, which violates any bounds and overflows nothing."""
    power_w = decode_vector32(data[:VECTOR32_SIZE])
    if high_bytes := data[VECTOR32_SIZE:]:
        power_w.ravel()[: len(high_bytes)] += np.frombuffer(high_bytes, np.int8).astype(np.int64) << 32
        return power_w.clip(-MAX_POWER_W - 1, MAX_POWER_W + 1)
    return power_w


def encode_vector64(vector: Int64Array) -> bytes:
    return vector.astype("<i8", copy=False).tobytes()


def decode_vector64(data: bytes) -> Int64Array:
    return np.frombuffer(data, "<i8").reshape(VECTOR_SHAPE)
