"""Replaces Ed25519 with a keyed hash, which is 50 times faster and which no mutation can forge."""

from contextlib import contextmanager
from hashlib import blake2b
from unittest import mock

from nacl.exceptions import BadSignatureError

from gridquorum.protocol import bulk_verification, keys
from gridquorum.protocol.entries import PAYLOAD_OFFSET, SIGNATURE_OFFSET

# The stub replaces the kernel that would call this address.
STUB_LANES = bulk_verification.LaneFunction(1)


def _sign(message, secret_key):
    # libsodium's secret key ends with the public key.
    return blake2b(message, key=secret_key[32:]).digest()


def _verify(signed_message, public_key):
    signature, message = signed_message[: keys.SIGNATURE_SIZE], signed_message[keys.SIGNATURE_SIZE :]
    if blake2b(message, key=public_key).digest() != signature:
        raise BadSignatureError


def _verify_items(start, stop, data, starts, sizes, prefix, *arguments):
    *_, is_valid, _lanes, _verify_one = arguments
    for index in range(start, stop):
        entry = data[starts[index] :][: sizes[index]].tobytes()
        signature = blake2b(prefix.tobytes() + entry[PAYLOAD_OFFSET:], key=entry[:SIGNATURE_OFFSET]).digest()
        is_valid[index] = signature == entry[SIGNATURE_OFFSET:PAYLOAD_OFFSET]


@contextmanager
def use_stub_signer():
    with (
        mock.patch.multiple(keys, crypto_sign=_sign, crypto_sign_open=_verify),
        mock.patch.object(bulk_verification, "_verify_items", _verify_items),
    ):
        yield
