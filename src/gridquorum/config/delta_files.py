"""A versioned file that changes often, stored so that it wears a flash card little.

The file itself is the *base*. A later content is compressed with the base as its dictionary, and overwrites
two slots, one after the other. A slot has a checksum, and a digest of its base and that one's nonce. A reader
takes the later intact slot of the current base, or else the base. Both slots are intact before a base is
written, so a power loss tears at most one, and a completed write survives the damage of either. Any other
damage is an error, since the base may be far older.
"""

import secrets
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Final

import msgspec
import zstandard

from gridquorum.config.durable_files import PRIVATE_MODE, encode_slot, read_slot, replace_file, write_slot
from gridquorum.config.versioned_files import VersionedFile, encode_versioned_file, read_versioned_file
from gridquorum.protocol.errors import InputError

# A disk writes no less, so a smaller delta would save nothing.
PAGE_SIZE: Final = 4096
# The base is renewed once the deltas' further pages have cost this many times its size.
MAX_EXCESS_FACTOR: Final = 2
COMPRESSION_LEVEL: Final = 9
_NONCE_SIZE: Final = 16
_CHECKSUM_SIZE: Final = 16
_NUMBER_SIZE: Final = 8


class _Base:
    def __init__(self, nonce: bytes, content: bytes) -> None:
        self.size = len(content)
        self.dictionary = zstandard.ZstdCompressionDict(content, zstandard.DICT_TYPE_RAWCONTENT)
        self.digest = _compute_checksum(nonce + content)


class DeltaFileWriter:
    """Its first write is a base. Nothing else may write to the file while it is in use."""

    def __init__(self, path: Path, kind: str) -> None:
        self._path, self._kind = path, kind
        self._base: _Base | None = None
        self._content = b""
        self._delta_count = self._excess_size = 0

    def write_content(self, content: bytes) -> None:
        """Return once `content`, which is JSON, is durable."""
        if content == self._content:
            return
        if self._base is None or self._excess_size > MAX_EXCESS_FACTOR * self._base.size:
            for slot_path in _list_slot_paths(self._path):
                if _read_body(slot_path) is None:
                    replace_file(slot_path, encode_slot(_compute_checksum(b"")), PRIVATE_MODE)
            nonce = _append_checksum(secrets.token_bytes(_NONCE_SIZE), content)
            data = encode_versioned_file(self._kind, msgspec.Raw(content), nonce)
            replace_file(self._path, data, PRIVATE_MODE)
            self._base, self._excess_size = _Base(nonce, content), 0
        else:
            self._write_delta(self._base, content)
        self._content = content

    def _write_delta(self, base: _Base, content: bytes) -> None:
        delta = zstandard.ZstdCompressor(COMPRESSION_LEVEL, base.dictionary).compress(content)
        body = base.digest + self._delta_count.to_bytes(_NUMBER_SIZE) + delta
        data = _compute_checksum(body) + body
        for slot_path in _list_slot_paths(self._path):
            write_slot(slot_path, data)
            self._excess_size += len(data) // PAGE_SIZE * PAGE_SIZE
        self._delta_count += 1


def read_delta_file(path: Path, kind: str) -> VersionedFile:
    file = read_versioned_file(path, kind)
    # An earlier release wrote no nonce, and no slots.
    if not file.nonce:
        return file
    base, slot_paths = _Base(file.nonce, bytes(file.content)), _list_slot_paths(path)
    remedy = f"restore a copy of the whole directory, since {path.name} alone is outdated"
    # No slot would match a damaged base. Release 0.4.0 wrote no checksum after the random bytes.
    prefix = file.nonce[:_NONCE_SIZE]
    if file.nonce not in (prefix, _append_checksum(prefix, bytes(file.content))):
        raise InputError(f"{path}: the file is damaged; restore a copy of the whole directory")
    if missing_paths := [slot_path for slot_path in slot_paths if not slot_path.exists()]:
        raise InputError(f"{missing_paths[0]}: the file is missing; {remedy}")
    if not (bodies := [body for body in map(_read_body, slot_paths) if body is not None]):
        raise InputError(f"{slot_paths[0]} and {slot_paths[1].name} are both damaged; {remedy}")
    if not (deltas := [body[_CHECKSUM_SIZE:] for body in bodies if body.startswith(base.digest)]):
        return file
    content = zstandard.ZstdDecompressor(base.dictionary).decompress(max(deltas)[_NUMBER_SIZE:])
    return file._replace(content=msgspec.Raw(content))


def _read_body(slot_path: Path) -> bytes | None:
    """Return None if the slot is missing or torn."""
    with suppress(FileNotFoundError):
        data = read_slot(slot_path)
        if data[:_CHECKSUM_SIZE] == _compute_checksum(body := data[_CHECKSUM_SIZE:]):
            return body
    return None


def _append_checksum(random_bytes: bytes, content: bytes) -> bytes:
    return random_bytes + _compute_checksum(random_bytes + content)


def _compute_checksum(data: bytes) -> bytes:
    return sha256(data).digest()[:_CHECKSUM_SIZE]


def _list_slot_paths(path: Path) -> list[Path]:
    return [path.with_suffix(f".delta.{slot}") for slot in (0, 1)]
