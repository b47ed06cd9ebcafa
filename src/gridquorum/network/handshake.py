"""The messages by which a dialer proves its key inside TLS.

1. The listener sends its rules version, its district and a fresh nonce.
2. The dialer signs the nonce together with the pinned key of the listener. A dishonest validator therefore
   cannot pass the response on to another validator.
3. The listener sends its verdict.
"""

from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Digest, PublicKey, Record, Signature, decode, encode
from gridquorum.protocol.keys import Purpose, SigningKey, is_signature_valid
from gridquorum.protocol.rules import RULES_VERSION, describe_rules

# The version precedes the encoded challenge, so that it stays readable when the encoding changes.
_VERSION_SIZE: Final = 2


class HandshakeError(Exception):
    """The remote end is not the expected validator, or did not accept the dialer."""

    def __init__(self, message: str, rules_version: int | None = None, is_key_refused: bool = False) -> None:
        """`rules_version` is the remote end's, if that differs from this process's."""
        super().__init__(message)
        self.rules_version, self.is_key_refused = rules_version, is_key_refused


class _Challenge(Record, frozen=True):
    district: Digest
    nonce: Digest


class _Response(Record, frozen=True):
    key: PublicKey
    signature: Signature


class Verdict(Record, frozen=True):
    refusal_cause: Annotated[str, Meta(max_length=256)] | None


def encode_challenge(district: Digest, nonce: bytes) -> bytes:
    return RULES_VERSION.to_bytes(_VERSION_SIZE) + encode(_Challenge(district, nonce))


def answer_challenge(frame: bytes, key: SigningKey, district: Digest, server_key: PublicKey) -> bytes:
    if (version := int.from_bytes(frame[:_VERSION_SIZE])) != RULES_VERSION:
        outdated = "this process" if version > RULES_VERSION else "that validator"
        raise HandshakeError(
            f"it runs {describe_rules(version)}, and this process runs {describe_rules(RULES_VERSION)}; "
            f"once the district upgrades, {outdated} needs the later release",
            version,
        )
    challenge = decode(frame[_VERSION_SIZE:], _Challenge)
    if challenge.district != district:
        raise HandshakeError(f"its district is {challenge.district.hex()}, expected {district.hex()}")
    signature = key.sign(district, Purpose.HANDSHAKE, challenge.nonce + server_key)
    return encode(_Response(key.public_key, signature))


def verify_response(frame: bytes, district: Digest, nonce: bytes, server_key: PublicKey) -> PublicKey | None:
    """Return the dialer's key, or None if its signature is invalid."""
    response = decode(frame, _Response)
    if is_signature_valid(response.key, response.signature, district, Purpose.HANDSHAKE, nonce + server_key):
        return response.key
    return None
