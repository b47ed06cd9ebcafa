"""Private keys: one per file, readable by its owner alone, and never overwritten."""

import stat
from enum import StrEnum
from pathlib import Path
from typing import Annotated, Final

import msgspec

from gridquorum.config.durable_files import PRIVATE_MODE, create_directory, create_file
from gridquorum.config.versioned_files import encode_versioned_file, read_versioned_file
from gridquorum.protocol.encoding import PublicKey
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.keys import SEED_SIZE, SigningKey

_KIND: Final = "private key"


class KeyRole(StrEnum):
    OWNER = "owner"
    BIDDING = "bidding"
    METER = "meter"
    SIGNING = "signing"
    TLS = "tls"
    AUDITOR = "auditor"

    @property
    def file_name(self) -> str:
        return f"{self}.key"


class _StoredKey(msgspec.Struct, frozen=True):
    role: KeyRole
    # Detects a damaged seed, since any 32 bytes are a valid one.
    public_key: PublicKey
    seed: Annotated[bytes, msgspec.Meta(min_length=SEED_SIZE, max_length=SEED_SIZE)]


def encode_key_file(key: SigningKey, role: KeyRole) -> bytes:
    return encode_versioned_file(_KIND, _StoredKey(role, key.public_key, key.seed))


def write_key_file(path: Path, key: SigningKey, role: KeyRole) -> None:
    try:
        create_directory(path.parent)
        # No service may read an owner key.
        create_file(path, encode_key_file(key, role), PRIVATE_MODE, inherits_owner=role != KeyRole.OWNER)
    except FileExistsError as error:
        raise InputError(
            f"{error.filename2 or error.filename}: exists; a key is never overwritten"
        ) from error
    except OSError as error:
        raise InputError(f"{path}: cannot write the key: {error.strerror}") from error


def read_key_file(path: Path, role: KeyRole | None = None) -> SigningKey:
    """Without `role`, accept any key with which a client can connect."""
    stored = read_versioned_file(path, _KIND).decode_content(_StoredKey)
    check_private_file(path)
    if role is not None and stored.role != role:
        raise InputError(f"{path}: holds the {stored.role} key; expected the {role} key ({role.file_name})")
    if role is None and stored.role in (KeyRole.SIGNING, KeyRole.TLS):
        raise InputError(f"{path}: only `validator run` uses a {stored.role} key; pass --key with owner.key")
    key = SigningKey(stored.seed)
    if key.public_key != stored.public_key:
        raise InputError(f"{path}: the private key is damaged; restore a copy")
    return key


def ensure_key_file(directory: Path, role: KeyRole) -> SigningKey:
    """Return the directory's key of `role`, which is generated if there is none."""
    path = directory / role.file_name
    if not path.exists():
        write_key_file(path, SigningKey.generate(), role)
    return read_key_file(path, role)


def check_private_file(path: Path) -> None:
    mode = stat.S_IMODE(path.stat().st_mode)
    if mode & (stat.S_IRWXG | stat.S_IRWXO):
        raise InputError(f"{path}: mode {mode:04o} gives other users access; run `chmod 600 {path}`")
