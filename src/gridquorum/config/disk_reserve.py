"""Allocated files in a state directory, for the rare writes without which no queued reading is delivered.

Another program can take any block that is freed. So on a full disk a reserve file is overwritten and renamed,
and the file that it supersedes takes its place in the reserve.
"""

import os
import threading
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import (
    PRIVATE_MODE,
    ignore_full_disk,
    is_full_disk_error,
    replace_file,
    sync_directory,
)

# Several files, since a write needs an inode too. Together they hold the proofs of about 50 handovers.
RESERVE_NAMES: Final = tuple(f"reserve.{index}" for index in range(4))
RESERVE_FILE_SIZE: Final = 32 << 10
# A second link keeps a replaced file's blocks. After a crash it may still name the file in use.
_LINK_NAME: Final = "reserve.link"
# The unit of `st_blocks`.
_SECTOR_SIZE: Final = 512
# The usual unit of allocation.
_BLOCK_SIZE: Final = 4096

# The event loop and the disk thread both write.
_lock: Final = threading.Lock()


def allocate_reserve(directory: Path) -> None:
    """Create or complete the reserve, unless it would take over half of the free space."""
    usage = os.statvfs(directory)
    if usage.f_bavail * usage.f_frsize < 2 * len(RESERVE_NAMES) * RESERVE_FILE_SIZE:
        return
    with _lock, ignore_full_disk():
        for name in RESERVE_NAMES:
            with open(os.open(directory / name, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE), "wb") as file:
                os.posix_fallocate(file.fileno(), 0, RESERVE_FILE_SIZE)


def replace_with_reserve(directory: Path, path: Path, data: bytes) -> None:
    """As `replace_file`. If the disk is full, a file of the reserve in `directory` becomes `path`."""
    try:
        replace_file(path, data, PRIVATE_MODE)
    except OSError as error:
        with _lock:
            if not is_full_disk_error(error) or not (spare_path := _select_spare(directory, len(data))):
                raise
            _replace_with_spare(spare_path, path, data)


def remove_into_reserve(directory: Path, path: Path) -> None:
    """Remove `path`. The reserve in `directory` keeps its blocks if it lacks a file."""
    with _lock:
        spare_path = min((directory / name for name in RESERVE_NAMES), key=_get_capacity)
        if _get_capacity(spare_path):
            path.unlink()
        else:
            os.replace(path, spare_path)
            # Otherwise a power loss could restore `path` after the spare is overwritten.
            sync_directory(path.parent)


def _get_capacity(path: Path) -> int:
    return _SECTOR_SIZE * path.stat().st_blocks if path.exists() else 0


def _select_spare(directory: Path, size: int) -> Path | None:
    """Return the smallest file that holds `size` bytes. Without one, the largest gets the others' blocks."""
    paths = sorted(filter(Path.exists, (directory / name for name in RESERVE_NAMES)), key=_get_capacity)
    if spare_path := next((path for path in paths if _get_capacity(path) >= size), None):
        return spare_path
    for path in paths[:-1]:
        path.unlink()
    return paths[-1] if paths else None


def _replace_with_spare(spare_path: Path, path: Path, data: bytes) -> None:
    with spare_path.open("r+b") as file:
        file.write(data)
        file.truncate()
        os.fsync(file.fileno())
    link_path = spare_path.with_name(_LINK_NAME)
    link_path.unlink(missing_ok=True)
    if path.exists():
        with ignore_full_disk():
            os.link(path, link_path)
    _rename_spare(spare_path, path)
    sync_directory(path.parent)
    if link_path.exists():
        os.replace(link_path, spare_path)
    sync_directory(spare_path.parent)


def _rename_spare(spare_path: Path, path: Path) -> None:
    """If the directory of `path` must grow, the other reserve files release one block for each attempt."""
    others = [spare_path.with_name(name) for name in RESERVE_NAMES if name != spare_path.name]
    while True:
        try:
            os.replace(spare_path, path)
            return
        except OSError as error:
            largest_path = max(others, key=_get_size)
            if not is_full_disk_error(error) or _get_size(largest_path) <= _BLOCK_SIZE:
                raise
            os.truncate(largest_path, _get_size(largest_path) - _BLOCK_SIZE)


def _get_size(path: Path) -> int:
    return path.stat().st_size if path.exists() else 0
