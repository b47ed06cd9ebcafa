"""`SigningKey.derive_shared_secret` for many keys, on all of the kernels' threads."""

from collections.abc import Sequence
from functools import partial
from typing import Annotated, Final

import numpy as np
from nacl.bindings import crypto_scalarmult_BYTES, crypto_sign_ed25519_sk_to_curve25519

from gridquorum.kernels import Input, Output, call_function, get_address, kernel
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.entry_scanner import ByteArray
from gridquorum.protocol.entry_table import BoolArray
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.native_functions import get_sodium_address

_POINT_SIZE: Final = crypto_scalarmult_BYTES
_ROW_COST: Final = 64


def derive_shared_secrets(own_key: SigningKey, remote_keys: Sequence[PublicKey]) -> list[bytes | None]:
    """The secret of an invalid key is None."""
    keys = np.frombuffer(b"".join(remote_keys), np.uint8).reshape(-1, _POINT_SIZE)
    scalar = crypto_sign_ed25519_sk_to_curve25519(own_key.seed + own_key.public_key)
    points, secrets, is_valid = np.empty_like(keys), np.empty_like(keys), np.empty(len(keys), np.bool_)
    functions = map(get_sodium_address, ("crypto_sign_ed25519_pk_to_curve25519", "crypto_scalarmult"))
    _multiply_keys(0, len(keys), keys, np.frombuffer(scalar, np.uint8), points, secrets, is_valid, *functions)
    return [secret.tobytes() if valid else None for secret, valid in zip(secrets, is_valid, strict=True)]


@partial(kernel, row_cost=_ROW_COST)
def _multiply_keys(
    start: int,
    stop: int,
    keys: Annotated[ByteArray, Input(np.uint8, "row", _POINT_SIZE)],
    scalar: Annotated[ByteArray, Input(np.uint8, _POINT_SIZE)],
    points: Annotated[ByteArray, Output(np.uint8, "row", _POINT_SIZE)],
    secrets: Annotated[ByteArray, Output(np.uint8, "row", _POINT_SIZE)],
    is_valid: Annotated[BoolArray, Output(np.bool_, "row")],
    convert_key: int,
    multiply_point: int,
) -> None:
    for row in range(start, stop):
        point = get_address(points[row])
        is_valid[row] = (
            call_function(convert_key, point, get_address(keys[row])) == 0
            and call_function(multiply_point, get_address(secrets[row]), get_address(scalar), point) == 0
        )
