"""Detects a data directory that was restored from a copy, and may therefore lack later votes.

A running validator keeps a marker's mtime at a fixed offset before its ctime. No program can set a ctime, so
a copy has another offset: a larger one if it preserves the mtime, and otherwise none. Both times are in one
inode, so a power loss preserves the offset without a sync. So does a snapshot of the whole file system, after
whose rollback the operator must `touch` the marker.
"""

import os
from pathlib import Path
from typing import Final

MARKER_NAME: Final = "last-run"
MTIME_OFFSET_S: Final = 60.0
# Some file systems store whole seconds.
OFFSET_TOLERANCE_S: Final = 1.0


def is_directory_copied(directory: Path) -> bool:
    """False without a marker, as after `validator init` or an earlier release."""
    try:
        status = (directory / MARKER_NAME).stat()
    except FileNotFoundError:
        return False
    return abs(status.st_ctime - status.st_mtime - MTIME_OFFSET_S) > OFFSET_TOLERANCE_S


def update_marker(directory: Path) -> None:
    """Call periodically: rsync would not restore an unchanged marker, and chown changes its ctime."""
    try:
        _set_mtime(directory / MARKER_NAME)
    except (FileNotFoundError, PermissionError):
        temporary_path = directory / f".{MARKER_NAME}"
        temporary_path.touch()
        _set_mtime(temporary_path)
        temporary_path.replace(directory / MARKER_NAME)


def _set_mtime(path: Path) -> None:
    # The ctime comes from the file system's clock, which may be another machine's.
    os.utime(path.parent)
    mtime_s = path.parent.stat().st_ctime - MTIME_OFFSET_S
    os.utime(path, (mtime_s, mtime_s))
