"""A versioned file that changes often, stored so that it wears a flash card little.

The file itself is the *base*. A later content is compressed with the base as its dictionary, and overwrites
the older of two slots. A slot's checksum covers the base and its nonce, so a reader ignores a torn slot, and
those of every earlier base. It takes the later valid slot, or else the base.
"""

import secrets
from contextlib import suppress
from hashlib import sha256
from pathlib import Path
from typing import Final

import msgspec
import zstandard

from gridquorum.config.durable_files import PRIVATE_MODE, create_file, read_slot, replace_file, write_slot
from gridquorum.config.versioned_files import VersionedFile, encode_versioned_file, read_versioned_file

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
        self._digest = sha256(nonce + content).digest()

    def compute_checksum(self, body: bytes) -> bytes:
        return sha256(self._digest + body).digest()[:_CHECKSUM_SIZE]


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
            nonce = secrets.token_bytes(_NONCE_SIZE)
            data = encode_versioned_file(self._kind, msgspec.Raw(content), nonce)
            replace_file(self._path, data, PRIVATE_MODE)
            self._base, self._excess_size = _Base(nonce, content), 0
        else:
            self._write_delta(self._base, content)
        self._content = content

    def _write_delta(self, base: _Base, content: bytes) -> None:
        delta = zstandard.ZstdCompressor(COMPRESSION_LEVEL, base.dictionary).compress(content)
        body = self._delta_count.to_bytes(_NUMBER_SIZE) + delta
        path = _list_slot_paths(self._path)[self._delta_count % 2]
        if not path.exists():
            create_file(path, b"", PRIVATE_MODE)
        write_slot(path, data := base.compute_checksum(body) + body)
        self._delta_count += 1
        self._excess_size += len(data) // PAGE_SIZE * PAGE_SIZE


def read_delta_file(path: Path, kind: str) -> VersionedFile:
    file = read_versioned_file(path, kind)
    base, bodies = _Base(file.nonce, bytes(file.content)), []
    for slot_path in _list_slot_paths(path):
        with suppress(FileNotFoundError):
            data = read_slot(slot_path)
            if data[:_CHECKSUM_SIZE] == base.compute_checksum(data[_CHECKSUM_SIZE:]):
                bodies.append(data[_CHECKSUM_SIZE:])
    if not bodies:
        return file
    content = zstandard.ZstdDecompressor(base.dictionary).decompress(max(bodies)[_NUMBER_SIZE:])
    return file._replace(content=msgspec.Raw(content))


def _list_slot_paths(path: Path) -> list[Path]:
    return [path.with_suffix(f".delta.{slot}") for slot in (0, 1)]
