"""Authenticators: beside its signature, a bid carries one MAC for each validator, and a vote one for each
site.

A MAC costs about a hundredth of a signature check, but convinces only the party that shares its key.
"""

from collections.abc import Iterable, Sequence
from hashlib import blake2b
from hmac import compare_digest
from typing import Annotated, Final

import numpy as np
from msgspec import Meta

from gridquorum.protocol.encoding import Digest, PublicKey, hash_record
from gridquorum.protocol.keys import SigningKey
from gridquorum.protocol.votes import MAX_VALIDATOR_COUNT, Certificate, Statement

TAG_SIZE: Final = 16
# Each guess at a vote's tag takes a message to the site, and a forged block needs f + 1 right ones at once.
VOTE_TAG_SIZE: Final = 8
MAC_KEY_SIZE: Final = 32

# One tag per validator, in order; or empty.
Authenticator = Annotated[bytes, Meta(max_length=TAG_SIZE * MAX_VALIDATOR_COUNT)]


def derive_mac_key(own_key: SigningKey, remote_key: PublicKey, district: Digest) -> bytes:
    """Both ends derive the same key. Raises VerificationError if `remote_key` is not a valid public key."""
    return hash_mac_key(own_key.derive_shared_secret(remote_key), (own_key.public_key, remote_key), district)


def hash_mac_key(shared_secret: bytes, public_keys: tuple[PublicKey, PublicKey], district: Digest) -> bytes:
    return hash_record(b"mac key", (district, sorted(public_keys), shared_secret))


class MacKey:
    """A tag is the keyed BLAKE2b of an entry's digest, or of a statement's."""

    __slots__ = ("_state",)

    def __init__(self, own_key: SigningKey, remote_key: PublicKey, district: Digest) -> None:
        self._state = blake2b(key=derive_mac_key(own_key, remote_key, district), digest_size=TAG_SIZE)

    def compute_tag(self, entry_digest: Digest) -> bytes:
        state = self._state.copy()
        state.update(entry_digest)
        return state.digest()

    def is_vote_tag_valid(self, statement_digest: Digest, tag: bytes) -> bool:
        return compare_digest(self.compute_tag(statement_digest)[:VOTE_TAG_SIZE], tag)


def create_authenticator(mac_keys: Iterable[MacKey], entry_digest: Digest) -> bytes:
    return b"".join([mac_key.compute_tag(entry_digest) for mac_key in mac_keys])


def hash_statement(statement: Statement) -> Digest:
    return hash_record(b"vote tag", statement)


def find_attesters(mac_keys: Sequence[MacKey], certificate: Certificate, tags: bytes) -> set[int]:
    """Return the signers whose vote has a valid tag. `mac_keys` must be those of the certificate's epoch."""
    digest, starts = hash_statement(certificate.statement), range(0, len(tags), VOTE_TAG_SIZE)
    return {
        signer
        for signer, start in zip(certificate.signers, starts, strict=False)
        if signer < len(mac_keys)
        and mac_keys[signer].is_vote_tag_valid(digest, tags[start : start + VOTE_TAG_SIZE])
    }


def split_tags(authenticators: Sequence[bytes], validator_count: int) -> list[bytes]:
    """Return each validator's tags: zeros for a short authenticator, and nothing if all are empty."""
    if not any(authenticators):
        return [b""] * validator_count
    size = TAG_SIZE * validator_count
    data = b"".join([authenticator[:size].ljust(size, b"\0") for authenticator in authenticators])
    tags = np.frombuffer(data, f"V{TAG_SIZE}").reshape(-1, validator_count)
    return [column.tobytes() for column in tags.T]
