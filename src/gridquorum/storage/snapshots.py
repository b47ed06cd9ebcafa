"""Snapshot files: the market's encoded state at a checkpoint."""

import re
from contextlib import suppress
from typing import Final

import zstandard

from gridquorum.protocol.encoding import Digest
from gridquorum.storage.disk import Disk
from gridquorum.storage.envelope import read_file, replace_file, unwrap_payload, wrap_payload
from gridquorum.storage.errors import DamageError

# The latest, and a spare in case that one is damaged.
KEPT_SNAPSHOT_COUNT: Final = 2
COMPRESSION_LEVEL: Final = 1
_SNAPSHOT_NAME: Final = re.compile(r"snapshot-(\d+)")


def list_snapshot_heights(disk: Disk) -> list[int]:
    """Highest first."""
    matches = filter(None, map(_SNAPSHOT_NAME.fullmatch, disk.list_files()))
    return sorted((int(match[1]) for match in matches), reverse=True)


def write_snapshot(disk: Disk, fingerprint: Digest, height: int, state_bytes: bytes) -> None:
    payload = zstandard.compress(state_bytes, COMPRESSION_LEVEL)
    replace_file(disk, _get_name(height), wrap_payload(payload, fingerprint))


def read_state(disk: Disk, fingerprint: Digest, height: int) -> bytes | None:
    name = _get_name(height)
    with suppress(DamageError):
        return zstandard.decompress(unwrap_payload(read_file(disk, name), fingerprint, name))
    return None


def prune_snapshots(disk: Disk, committed_height: int) -> None:
    """Remove the old snapshots, and any that is ahead of the log."""
    heights = list_snapshot_heights(disk)
    kept_heights = [height for height in heights if height <= committed_height][:KEPT_SNAPSHOT_COUNT]
    for height in heights:
        if height not in kept_heights:
            disk.remove(_get_name(height))


def _get_name(height: int) -> str:
    return f"snapshot-{height:012}"
