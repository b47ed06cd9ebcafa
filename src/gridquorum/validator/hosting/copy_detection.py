"""Detects a data directory that was restored from a copy, and may therefore lack later votes.

A running validator keeps a marker's mtime at a fixed offset before its ctime. No program can set a ctime, so
a copy has another offset: a larger one if it preserves the mtime, and otherwise none. Both times are in one
inode, so a power loss preserves the offset without a sync. So does a snapshot of the whole file system, after
whose rollback the operator must `touch` the marker.

A hard link changes the marker's ctime too. So an empty directory, which cannot be linked, repeats its times.
That directory alone would miss a `cp -R` over the existing files.

`chmod -R` and `chown -R` change both ctimes. So the marker's mtime also has that offset from the birth time
of a witness (`inode_witness.py`). While it does, the directory is no copy, whatever the ctimes are.

A copy that is made just after an update has an offset within the tolerance, and keeps it if its directory is
renamed. Its witness lacks the blocks, but so can an original's after a power loss. The birth times differ:
a new copy's marker is younger than that update, and the witness of an overwritten copy is older.

Those need `fallocate` and birth times, and a copy by hard links shares the marker and its later updates. So a
second empty directory is never updated. Its mtime equals its ctime, but not in a copy that preserves mtimes.
"""

import logging
import os
from contextlib import suppress
from pathlib import Path
from typing import Final

from gridquorum.validator.hosting.inode_witness import read_birth_time_ns, read_witness, replace_witness

MARKER_NAME: Final = "last-run"
MARKER_DIRECTORY_NAME: Final = "last-run.d"
STATIC_DIRECTORY_NAME: Final = "last-run.static"
MTIME_OFFSET_S: Final = 60.0
# Some file systems store whole seconds.
OFFSET_TOLERANCE_S: Final = 1.0
MAX_UPDATE_ATTEMPT_COUNT: Final = 4
_MTIME_OFFSET_NS: Final = round(MTIME_OFFSET_S * 10**9)

_logger = logging.getLogger(__name__)


def is_directory_copied(directory: Path) -> bool:
    """False without a marker, as after `validator init` or an earlier release."""
    try:
        status = (directory / MARKER_NAME).stat()
    except FileNotFoundError:
        return False
    update_time_ns = status.st_mtime_ns + _MTIME_OFFSET_NS
    witness = read_witness(directory)
    if witness and witness.has_blocks:
        if witness.birth_time_ns == update_time_ns:
            return False
    elif _is_marker_younger_than_update(directory) or (
        witness and not _may_be_replayed(directory, witness.birth_time_ns, update_time_ns)
    ):
        return True
    if _has_ctime_after_mtime(directory / STATIC_DIRECTORY_NAME):
        return True
    with suppress(FileNotFoundError):
        directory_status = (directory / MARKER_DIRECTORY_NAME).stat()
        if _has_offset_changed(directory_status):
            return True
        if directory_status.st_mtime_ns == status.st_mtime_ns or _is_later_update(status, directory_status):
            return False
    return _has_offset_changed(status)


def _is_later_update(status: os.stat_result, directory_status: os.stat_result) -> bool:
    """A power loss may keep only the marker's update. A `touch` leads by the offset, and leaves it none."""
    lead_s, offset_s = status.st_mtime - directory_status.st_mtime, status.st_ctime - status.st_mtime
    return 0 < lead_s < MTIME_OFFSET_S - OFFSET_TOLERANCE_S < offset_s


def _has_ctime_after_mtime(path: Path) -> bool:
    with suppress(FileNotFoundError):
        status = path.stat()
        return status.st_ctime_ns > status.st_mtime_ns
    return False


def _is_marker_younger_than_update(directory: Path) -> bool:
    status, birth_time_ns = (directory / MARKER_NAME).stat(), read_birth_time_ns(directory / MARKER_NAME)
    return status.st_mtime_ns + _MTIME_OFFSET_NS < (birth_time_ns or 0) <= status.st_ctime_ns


def _may_be_replayed(directory: Path, witness_time_ns: int | None, update_time_ns: int) -> bool:
    """After a power loss, btrfs replays a later witness without its blocks. Its birth time may be invalid."""
    if witness_time_ns is None:
        return False
    return not (read_birth_time_ns(directory) or 1) <= witness_time_ns < update_time_ns


def _has_offset_changed(status: os.stat_result) -> bool:
    return abs(status.st_ctime - status.st_mtime - MTIME_OFFSET_S) > OFFSET_TOLERANCE_S


class MarkerUpdater:
    """Keeps the marker current, until a restore beside the running validator has changed it."""

    def __init__(self, directory: Path) -> None:
        self._directory, self._directory_status = directory, directory.stat()
        self._is_overwritten = False
        update_marker(directory)
        self._mtime_ns = self._read_mtime_ns()

    def renew_marker(self) -> None:
        # A backup that has replaced the data directory must count as a copy at the next start.
        if self._is_overwritten or not os.path.samestat(self._directory.stat(), self._directory_status):
            return
        if self._read_mtime_ns() == self._mtime_ns:
            try:
                update_marker(self._directory)
            finally:
                self._mtime_ns = self._read_mtime_ns()
            return
        _logger.warning("another program has changed %s; restart this validator to rejoin", MARKER_NAME)
        (self._directory / MARKER_NAME).touch()
        self._is_overwritten = True

    def _read_mtime_ns(self) -> int | None:
        with suppress(FileNotFoundError):
            return (self._directory / MARKER_NAME).stat().st_mtime_ns
        return None


def update_marker(directory: Path) -> None:
    """Call periodically and after the last vote, so that every earlier backup has another mtime."""
    with suppress(OSError):
        _reset_static_directory(directory / STATIC_DIRECTORY_NAME)
    # A stall between reading the clock and setting an mtime leaves the offset of a copy.
    for _ in range(MAX_UPDATE_ATTEMPT_COUNT):
        has_stalled = any(map(_has_offset_changed, _write_markers(directory)))
        # A new marker is created after its witness, and would count as a copy if that were lost.
        if not has_stalled and not _is_marker_younger_than_update(directory):
            return


def _reset_static_directory(path: Path) -> None:
    """Leave none on a file system that cannot make its mtime equal its ctime."""
    if _has_ctime_after_mtime(path):
        path.rmdir()
    if not path.exists():
        path.mkdir()
        # An inherited ACL may be set after the creation.
        os.utime(path)
        if _has_ctime_after_mtime(path):
            path.rmdir()


def _write_markers(directory: Path) -> list[os.stat_result]:
    """Return the status of the marker, and that of the marker directory if it could be written."""
    # Without a current witness, `is_directory_copied` uses only the ctimes.
    witness = None
    with suppress(OSError):
        replace_witness(directory)
        witness = read_witness(directory)
    witness_time_ns = witness.birth_time_ns if witness else None
    try:
        _set_mtime(directory / MARKER_NAME, witness_time_ns)
    except (FileNotFoundError, PermissionError):
        temporary_path = directory / f".{MARKER_NAME}"
        temporary_path.touch()
        _set_mtime(temporary_path, witness_time_ns)
        temporary_path.replace(directory / MARKER_NAME)
    statuses = [(directory / MARKER_NAME).stat()]
    mtime_ns = statuses[0].st_mtime_ns
    path = directory / MARKER_DIRECTORY_NAME
    try:
        # A crash must not leave a new one without the offset.
        written_path = path if path.exists() else directory / f".{MARKER_DIRECTORY_NAME}"
        written_path.mkdir(exist_ok=True)
        os.utime(written_path, ns=(mtime_ns, mtime_ns))
        if written_path != path:
            written_path.rename(path)
        statuses.append(path.stat())
    except OSError:
        # It may have the offset of a copy. Without it, `is_directory_copied` uses the marker's.
        with suppress(OSError):
            path.rmdir()
    return statuses


def _set_mtime(path: Path, witness_time_ns: int | None) -> None:
    # The ctime comes from the file system's clock, which may be another machine's.
    os.utime(path.parent)
    time_ns = path.parent.stat().st_ctime_ns
    # After a stall the ctime's offset has priority, since a power loss may drop the witness.
    if witness_time_ns is not None and abs(time_ns - witness_time_ns) < OFFSET_TOLERANCE_S * 10**9 / 2:
        time_ns = witness_time_ns
    os.utime(path, ns=(time_ns - _MTIME_OFFSET_NS,) * 2)
