"""Authenticators: beside its signature, a bid carries one MAC for each validator.

A MAC costs about a hundredth of a signature check, but convinces only the validator that shares its key.
"""

from collections.abc import Iterable
from hashlib import blake2s
from typing import Annotated, Final

from msgspec import Meta

from gridquorum.protocol.encoding import Digest, PublicKey, hash_record
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT

TAG_SIZE: Final = 16

# One tag per validator, in order; or empty.
Authenticator = Annotated[bytes, Meta(max_length=TAG_SIZE * MAX_VALIDATOR_COUNT)]


class MacKey:
    """Shared by one site and one validator, who each derive it from the other's public key."""

    def __init__(self, own_key: SigningKey, remote_key: PublicKey, district: Digest) -> None:
        """Raises VerificationError if remote_key is not a valid public key."""
        public_keys = sorted((own_key.public_key, remote_key))
        key = hash_record(b"mac key", (district, public_keys, own_key.derive_shared_secret(remote_key)))
        self._state = blake2s(key=key, digest_size=TAG_SIZE)

    def compute_tag(self, entry_digest: Digest) -> bytes:
        state = self._state.copy()
        state.update(entry_digest)
        return state.digest()


def create_authenticator(mac_keys: Iterable[MacKey], entry_digest: Digest) -> bytes:
    return b"".join([mac_key.compute_tag(entry_digest) for mac_key in mac_keys])


def get_tag(tags: bytes, index: int) -> bytes:
    """A tag of zeros if tags is too short."""
    return tags[index * TAG_SIZE : (index + 1) * TAG_SIZE].ljust(TAG_SIZE, b"\0")
