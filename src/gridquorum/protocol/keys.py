"""Ed25519 keys and signatures.

Libraries disagree on Ed25519's edge cases, and validators that disagree on a signature would split, so
libsodium defines which are valid. `bulk_verification.py` keeps a faster verifier to that definition.
"""

import os
from enum import Enum

from nacl.bindings import (
    crypto_core_ed25519_is_valid_point,
    crypto_scalarmult,
    crypto_sign,
    crypto_sign_ed25519_pk_to_curve25519,
    crypto_sign_ed25519_sk_to_curve25519,
    crypto_sign_open,
    crypto_sign_seed_keypair,
)
from nacl.exceptions import BadSignatureError, CryptoError

from gridquorum.protocol.encoding import Digest, PublicKey, Signature
from gridquorum.protocol.errors import VerificationError

SEED_SIZE = 32
SIGNATURE_SIZE = 64


class Purpose(bytes, Enum):
    """What a signature is for. All values have one length, so the signed bytes parse one way."""

    CARD = b"gridquorum/1/card"
    ENTRY = b"gridquorum/1/ntry"
    VOTE = b"gridquorum/1/vote"
    PROPOSAL = b"gridquorum/1/prop"
    HANDSHAKE = b"gridquorum/1/auth"


class SigningKey:
    def __init__(self, seed: bytes) -> None:
        self.seed = seed
        self.public_key, self._secret_key = crypto_sign_seed_keypair(seed)

    @classmethod
    def generate(cls) -> "SigningKey":
        return cls(os.urandom(SEED_SIZE))

    def sign(self, district: Digest, purpose: Purpose, message: bytes) -> Signature:
        return crypto_sign(purpose + district + message, self._secret_key)[:SIGNATURE_SIZE]

    def derive_shared_secret(self, remote_key: PublicKey) -> bytes:
        """X25519 on the two keys' Montgomery forms. Hash the result before using it as a key."""
        try:
            remote_point = crypto_sign_ed25519_pk_to_curve25519(remote_key)
            return crypto_scalarmult(crypto_sign_ed25519_sk_to_curve25519(self._secret_key), remote_point)
        except CryptoError as error:
            raise VerificationError(f"{remote_key.hex()} is not a valid public key") from error


def is_key_valid(public_key: PublicKey) -> bool:
    """Anyone can sign for a key of small order."""
    return crypto_core_ed25519_is_valid_point(public_key)


def is_signature_valid(
    public_key: PublicKey, signature: Signature, district: Digest, purpose: Purpose, message: bytes
) -> bool:
    try:
        crypto_sign_open(signature + purpose + district + message, public_key)
    except BadSignatureError:
        return False
    return True
