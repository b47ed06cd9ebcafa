"""The checksummed, versioned wrapper of stored values, and the atomic replacement of a file."""

import posixpath
import struct
from typing import Final
from zlib import crc32

from gridquorum.protocol.encoding import Digest
from gridquorum.storage.disk import Disk
from gridquorum.storage.errors import DamageError, StorageError

FORMAT_VERSION: Final = 1
TEMPORARY_SUFFIX: Final = ".tmp"

# Version and district; the payload and the checksum of both follow. Later versions must keep this layout.
_PREFIX: Final = struct.Struct("<I32s")
_CHECKSUM_SIZE: Final = 4


def wrap_payload(payload: bytes, fingerprint: Digest) -> bytes:
    content = _PREFIX.pack(FORMAT_VERSION, fingerprint) + payload
    return content + _compute_checksum(content)


def unwrap_payload(data: bytes, fingerprint: Digest, name: str) -> bytes:
    content = data[:-_CHECKSUM_SIZE]
    if len(content) < _PREFIX.size or _compute_checksum(content) != data[-_CHECKSUM_SIZE:]:
        raise DamageError(f"{name} is missing, truncated or damaged")
    version, district = _PREFIX.unpack_from(content)
    if version != FORMAT_VERSION:
        raise StorageError(f"{name} has format version {version}; this release reads {FORMAT_VERSION}")
    if district != fingerprint:
        raise StorageError(
            f"{name} belongs to district {district.hex()[:16]}, not to district {fingerprint.hex()[:16]}"
        )
    return content[_PREFIX.size :]


def read_file(disk: Disk, name: str) -> bytes:
    return disk.read(name, 0, disk.get_size(name))


def replace_file(disk: Disk, name: str, data: bytes) -> None:
    """Durable on return. A crash leaves the old content or the new."""
    temporary_name = name + TEMPORARY_SUFFIX
    disk.remove(temporary_name)
    disk.write(temporary_name, 0, data)
    disk.sync(temporary_name)
    disk.rename(temporary_name, name)
    disk.sync_directory(posixpath.dirname(name))


def _compute_checksum(content: bytes) -> bytes:
    return crc32(content).to_bytes(_CHECKSUM_SIZE, "little")
