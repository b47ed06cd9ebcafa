"""Allocated space in a state directory, for the rare writes without which no queued reading is delivered.

Another program can fill the disk at any time, so space that is merely left free is no reserve.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, ignore_full_disk

# Several files, since a write needs inodes too. Together they hold the proofs of about 50 handovers.
RESERVE_NAMES: Final = tuple(f"reserve.{index}" for index in range(4))
RESERVE_FILE_SIZE: Final = 32 << 10


def allocate_reserve(directory: Path) -> None:
    """Create or complete the reserve, unless it would take over half of the free space."""
    usage = os.statvfs(directory)
    if usage.f_bavail * usage.f_frsize >= 2 * len(RESERVE_NAMES) * RESERVE_FILE_SIZE:
        _allocate_files(directory / name for name in RESERVE_NAMES)


@contextmanager
def release_reserve(directory: Path) -> Iterator[None]:
    """Free the reserve for the enclosed writes, and then allocate what they have left of it."""
    paths = [path for name in RESERVE_NAMES if (path := directory / name).exists()]
    for path in paths:
        path.unlink(missing_ok=True)
    try:
        yield
    finally:
        _allocate_files(paths)


def _allocate_files(paths: Iterable[Path]) -> None:
    with ignore_full_disk():
        for path in paths:
            with open(os.open(path, os.O_WRONLY | os.O_CREAT, PRIVATE_MODE), "wb") as file:
                os.posix_fallocate(file.fileno(), 0, RESERVE_FILE_SIZE)
