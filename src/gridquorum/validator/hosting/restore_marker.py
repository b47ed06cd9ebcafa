"""The file by which an owner declares that a data directory was restored, and may lack later votes."""

import shutil
from contextlib import suppress
from pathlib import Path
from typing import Final

from gridquorum.config.durable_files import PRIVATE_MODE, sync_directory
from gridquorum.storage.errors import StorageError

MARKER_NAME: Final = "last-run"
# Release 0.3.0 always kept the marker, and set its mtime and this directory's to a minute ago.
_EARLIER_DIRECTORY_NAME: Final = "last-run.d"
_EARLIER_MIN_AGE_S: Final = 59


def is_restore_declared(directory: Path) -> bool:
    """Whether the marker exists, other than as release 0.3.0 has left it."""
    if not (path := directory / MARKER_NAME).exists():
        return False
    with suppress(FileNotFoundError):
        marker, earlier = path.stat(), (directory / _EARLIER_DIRECTORY_NAME).stat()
        lead_s, age_s = marker.st_mtime - earlier.st_mtime, marker.st_ctime - marker.st_mtime
        return not lead_s < _EARLIER_MIN_AGE_S <= age_s
    return True


def declare_restore(directory: Path) -> bool:
    """Return whether the marker is new. The directory may be absent in the middle of a restore."""
    try:
        with suppress(FileExistsError, FileNotFoundError):
            (directory / MARKER_NAME).touch(PRIVATE_MODE, exist_ok=False)
            sync_directory(directory)
            return True
    except OSError as error:
        raise StorageError(f"cannot write {MARKER_NAME}: {error.strerror}") from error
    return False


def remove_restore_marker(directory: Path) -> None:
    """Also removes the files that release 0.3.0 kept beside it. The marker must not outlast those."""
    try:
        for path in sorted(directory.glob(f"{MARKER_NAME}*")):
            shutil.rmtree(path) if path.is_dir() else path.unlink()
            sync_directory(directory)
    except OSError as error:
        raise StorageError(f"cannot remove {MARKER_NAME}: {error.strerror}") from error
