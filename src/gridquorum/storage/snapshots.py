"""Snapshot files: the market's encoded state at a checkpoint.

The data directory has those for a restart. Its archive directory keeps older ones, from which audits start.
"""

import posixpath
import re
from collections.abc import Callable, Sequence
from contextlib import suppress
from typing import Final

import zstandard

from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.errors import DecodeError
from gridquorum.storage.archive import get_segment_heights
from gridquorum.storage.disk import Disk
from gridquorum.storage.envelope import read_file, replace_file, unwrap_payload, wrap_payload
from gridquorum.storage.errors import DamageError

# The latest, and a spare in case that one is damaged.
KEPT_SNAPSHOT_COUNT: Final = 2
# The first snapshot of each span of this many archive segments is also archived.
SEGMENTS_PER_ARCHIVED_SNAPSHOT: Final = 8
COMPRESSION_LEVEL: Final = 1
# Four times the state of the largest district.
MAX_STATE_BYTES: Final = 4 << 30
_SNAPSHOT_NAME: Final = re.compile(r"(?:\w+/)?snapshot-(\d+)")


def list_snapshot_heights(disk: Disk, directory: str = "") -> list[int]:
    """Highest first."""
    matches = filter(None, map(_SNAPSHOT_NAME.fullmatch, disk.list_files(directory)))
    return sorted((int(match[1]) for match in matches), reverse=True)


def get_snapshot_size(disk: Disk, height: int) -> int:
    return disk.get_size(_get_name(height))


def is_first_of_span(disk: Disk, height: int, archive_block_count: int) -> bool:
    span = SEGMENTS_PER_ARCHIVED_SNAPSHOT * archive_block_count
    return height // span > max(list_snapshot_heights(disk), default=0) // span


def write_snapshot(
    disk: Disk,
    fingerprint: Digest,
    height: int,
    parts: Sequence[bytes | memoryview],
    directory: str = "",
    uses_all_cores: bool = False,
) -> None:
    """The state is the concatenation of `parts`."""
    context = zstandard.ZstdCompressor(COMPRESSION_LEVEL, threads=-1 if uses_all_cores else 0)
    compressor = context.compressobj(sum(map(len, parts)))
    payload = b"".join([*map(compressor.compress, parts), compressor.flush()])
    replace_file(disk, _get_name(height, directory), wrap_payload(payload, fingerprint))


def read_state(disk: Disk, fingerprint: Digest, height: int, directory: str = "") -> bytes | None:
    data = read_compressed_state(disk, fingerprint, height, directory)
    return data and decompress_state(data)


def read_compressed_state(disk: Disk, fingerprint: Digest, height: int, directory: str = "") -> bytes | None:
    name = _get_name(height, directory)
    with suppress(DamageError):
        return unwrap_payload(read_file(disk, name), fingerprint, name)
    return None


def decompress_state(data: bytes, max_size: int = MAX_STATE_BYTES) -> bytes:
    """Raises DecodeError, since `data` may be a peer's."""
    try:
        if not 0 <= (size := zstandard.frame_content_size(data)) <= max_size:
            raise DecodeError(f"the snapshot declares {size} bytes; `max_size` is {max_size}")
        return zstandard.decompress(data)
    except zstandard.ZstdError as error:
        raise DecodeError(f"the snapshot cannot be decompressed: {error}") from error


def prune_snapshots(
    disk: Disk, committed_height: int, archive_block_count: int, is_sealed: Callable[[int], bool]
) -> None:
    """Remove the old snapshots, and any that is ahead of the log.

    A restart without the log needs a snapshot whose block is sealed. The last one of each archive segment
    therefore stays until a later one's block is sealed.
    """
    kept_heights: list[int] = []
    for height in list_snapshot_heights(disk):
        if height <= committed_height and (
            len(kept_heights) < KEPT_SNAPSHOT_COUNT
            or (
                not any(map(is_sealed, kept_heights))
                and kept_heights[-1] not in get_segment_heights(height, archive_block_count)
            )
        ):
            kept_heights.append(height)
        else:
            disk.remove(_get_name(height))


def _get_name(height: int, directory: str = "") -> str:
    return posixpath.join(directory, f"snapshot-{height:012}")
