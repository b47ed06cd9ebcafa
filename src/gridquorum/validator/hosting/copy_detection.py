"""Detects a data directory that was restored from a copy, and may therefore lack later votes.

A running validator keeps a marker's mtime at a fixed offset before its ctime. No program can set a ctime, so
a copy has another offset: a larger one if it preserves the mtime, and otherwise none. Both times are in one
inode, so a power loss preserves the offset without a sync. So does a snapshot of the whole file system, after
whose rollback the operator must `touch` the marker.

A hard link changes the marker's ctime too. So an empty directory, which cannot be linked, repeats its times.
That directory alone would miss a `cp -R` over the existing files.
"""

import os
from contextlib import suppress
from pathlib import Path
from typing import Final

MARKER_NAME: Final = "last-run"
MARKER_DIRECTORY_NAME: Final = "last-run.d"
MTIME_OFFSET_S: Final = 60.0
# Some file systems store whole seconds.
OFFSET_TOLERANCE_S: Final = 1.0
MAX_UPDATE_ATTEMPT_COUNT: Final = 4


def is_directory_copied(directory: Path) -> bool:
    """False without a marker, as after `validator init` or an earlier release."""
    try:
        status = (directory / MARKER_NAME).stat()
    except FileNotFoundError:
        return False
    with suppress(FileNotFoundError):
        directory_status = (directory / MARKER_DIRECTORY_NAME).stat()
        if directory_status.st_mtime_ns == status.st_mtime_ns and not _has_offset_changed(directory_status):
            return False
    return _has_offset_changed(status)


def _has_offset_changed(status: os.stat_result) -> bool:
    return abs(status.st_ctime - status.st_mtime - MTIME_OFFSET_S) > OFFSET_TOLERANCE_S


def update_marker(directory: Path) -> None:
    """Call periodically: rsync would not restore an unchanged marker, and chown changes its ctime."""
    # A stall between reading the clock and setting an mtime leaves the offset of a copy.
    for _ in range(MAX_UPDATE_ATTEMPT_COUNT):
        if not any(map(_has_offset_changed, _write_markers(directory))):
            return


def _write_markers(directory: Path) -> list[os.stat_result]:
    """Return the status of the marker, and that of the marker directory if it could be written."""
    try:
        _set_mtime(directory / MARKER_NAME)
    except (FileNotFoundError, PermissionError):
        temporary_path = directory / f".{MARKER_NAME}"
        temporary_path.touch()
        _set_mtime(temporary_path)
        temporary_path.replace(directory / MARKER_NAME)
    statuses = [(directory / MARKER_NAME).stat()]
    mtime_ns = statuses[0].st_mtime_ns
    # After a failure the mtimes differ, so `is_directory_copied` uses only the marker.
    with suppress(OSError):
        (directory / MARKER_DIRECTORY_NAME).mkdir(exist_ok=True)
        os.utime(directory / MARKER_DIRECTORY_NAME, ns=(mtime_ns, mtime_ns))
        statuses.append((directory / MARKER_DIRECTORY_NAME).stat())
    return statuses


def _set_mtime(path: Path) -> None:
    # The ctime comes from the file system's clock, which may be another machine's.
    os.utime(path.parent)
    mtime_s = path.parent.stat().st_ctime - MTIME_OFFSET_S
    os.utime(path, (mtime_s, mtime_s))
