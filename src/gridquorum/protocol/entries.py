"""Entries: the signed payloads that the ledger orders.

An entry's bytes are the signer's public key, the signature and the encoded payload. Naming the key makes
a signature checkable without any ledger state; whether that key may sign the payload is the market's rule.
"""

from typing import Annotated, Final

import msgspec
from msgspec import Meta

from gridquorum.protocol.encoding import Digest, PublicKey, encode, get_decoder
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.keys import Purpose, SigningKey, is_signature_valid
from gridquorum.protocol.merkle import hash_leaf
from gridquorum.protocol.payloads import Payload

MAX_ENTRY_SIZE: Final = 4096
SIGNATURE_OFFSET: Final = 32
PAYLOAD_OFFSET: Final = 96
LARGE_DISTRICT_SITE_COUNT: Final = 2000
DEFERRAL_MS_PER_SITE: Final = 1
MAX_DEFERRAL_MS: Final = 10_000
decode_payload: Final = get_decoder(Payload)

EntryBytes = Annotated[bytes, Meta(max_length=MAX_ENTRY_SIZE)]


class Entry(msgspec.Struct, frozen=True, gc=False):
    """An entry's bytes with their parsed form. Parsing does not check the signature."""

    data: bytes
    digest: Digest
    public_key: PublicKey
    payload: Payload

    def is_signature_valid(self, district: Digest) -> bool:
        signature, message = self.data[SIGNATURE_OFFSET:PAYLOAD_OFFSET], self.data[PAYLOAD_OFFSET:]
        return is_signature_valid(self.public_key, signature, district, Purpose.ENTRY, message)


def compute_deferral_ms(site_count: int) -> int:
    """Return how long an entry other than a bid waits at its relay for an open solve to end.

    That is longer than a re-solve in a large district, whose readings take seconds to check, and 0 otherwise.
    """
    is_large = site_count >= LARGE_DISTRICT_SITE_COUNT
    return min(DEFERRAL_MS_PER_SITE * site_count, MAX_DEFERRAL_MS) if is_large else 0


def sign_entry(payload: Payload, key: SigningKey, district: Digest) -> Entry:
    message = encode(payload)
    data = key.public_key + key.sign(district, Purpose.ENTRY, message) + message
    return Entry(data, hash_leaf(data), key.public_key, payload)


def parse_entry(data: bytes) -> Entry:
    if len(data) > MAX_ENTRY_SIZE:
        raise DecodeError(f"entry has {len(data)} bytes; the limit is {MAX_ENTRY_SIZE}")
    return Entry(data, hash_leaf(data), data[:SIGNATURE_OFFSET], decode_payload(data[PAYLOAD_OFFSET:]))
