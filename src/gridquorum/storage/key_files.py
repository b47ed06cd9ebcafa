"""Private key files: one Ed25519 seed in a small JSON document that only its owner can read."""

import os
from pathlib import Path
from typing import Annotated, Final

import msgspec
from msgspec import Meta

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.keys import SigningKey

FORMAT: Final = "gridquorum-key/1"
MAX_FILE_SIZE: Final = 1024
_OWNER_ONLY_MODE: Final = 0o600

_HexKey = Annotated[str, Meta(pattern=r"^[0-9a-f]{64}\Z")]


class _KeyFile(msgspec.Struct, forbid_unknown_fields=True):
    format: str
    # Redundant, so that a damaged seed is noticed.
    public_key: _HexKey
    seed: _HexKey


def write_key_file(path: Path, key: SigningKey, *, is_durable: bool = True) -> None:
    """Never overwrites a file, since a key cannot be recreated."""
    data = msgspec.json.encode(_KeyFile(FORMAT, key.public_key.hex(), key.seed.hex())) + b"\n"
    try:
        with open(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, _OWNER_ONLY_MODE), "wb") as file:
            file.write(data)
        for synced_path in (path, path.parent) if is_durable else ():
            descriptor = os.open(synced_path, os.O_RDONLY)
            try:
                os.fsync(descriptor)
            finally:
                os.close(descriptor)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error


def read_key_file(path: Path) -> SigningKey:
    try:
        with path.open("rb") as file:
            mode, data = os.fstat(file.fileno()).st_mode & 0o777, file.read(MAX_FILE_SIZE)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    try:
        content = msgspec.json.decode(data, type=_KeyFile)
    except (msgspec.MsgspecError, UnicodeDecodeError):
        raise InputError(f"{path}: not a key file of format {FORMAT}") from None
    if content.format != FORMAT:
        raise InputError(f"{path}: the format is {content.format!r}; this release reads {FORMAT}")
    if mode & 0o077:
        raise InputError(f"{path}: mode {mode:04o} exposes the key to other users; run `chmod 600` on it")
    key = SigningKey(bytes.fromhex(content.seed))
    if key.public_key.hex() != content.public_key:
        raise InputError(f"{path}: the file is damaged; `seed` does not match `public_key`")
    return key
