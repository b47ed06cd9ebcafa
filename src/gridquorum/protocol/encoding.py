"""The canonical encoding: MessagePack arrays in field order, and SHA-256 digests of them."""

from collections.abc import Callable
from functools import cache
from hashlib import sha256
from typing import Annotated, Any, Final, TypeVar

import msgspec
import numpy as np
from msgspec import Meta

from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.units import HORIZON, MARKET_COUNT, VECTOR_SHAPE, Int32Array, Int64Array

T = TypeVar("T")

DIGEST_SIZE: Final = 32
ZERO_DIGEST: Final = bytes(DIGEST_SIZE)
_VALUE_COUNT: Final = MARKET_COUNT * HORIZON

Digest = Annotated[bytes, Meta(min_length=DIGEST_SIZE, max_length=DIGEST_SIZE)]
PublicKey = Annotated[bytes, Meta(min_length=32, max_length=32)]
Signature = Annotated[bytes, Meta(min_length=64, max_length=64)]
Index = Annotated[int, Meta(ge=0, lt=1 << 31)]
# Heights, views, sequence numbers and times; far enough below 2^63 that sums of two cannot overflow.
Counter = Annotated[int, Meta(ge=0, lt=1 << 60)]
Name = Annotated[str, Meta(max_length=128)]
# Little-endian arrays of VECTOR_SHAPE.
Vector32 = Annotated[bytes, Meta(min_length=4 * _VALUE_COUNT, max_length=4 * _VALUE_COUNT)]
Vector64 = Annotated[bytes, Meta(min_length=8 * _VALUE_COUNT, max_length=8 * _VALUE_COUNT)]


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


def encode_vector32(vector: Int32Array | Int64Array) -> bytes:
    return vector.astype("<i4", copy=False).tobytes()


def decode_vector32(data: bytes) -> Int32Array:
    return np.frombuffer(data, "<i4").reshape(VECTOR_SHAPE)


def encode_vector64(vector: Int64Array) -> bytes:
    return vector.astype("<i8", copy=False).tobytes()


def decode_vector64(data: bytes) -> Int64Array:
    return np.frombuffer(data, "<i8").reshape(VECTOR_SHAPE)
