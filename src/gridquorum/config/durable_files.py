"""Writes a whole file atomically and durably, and locks a directory against other processes."""

import errno
import fcntl
import os
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final

from gridquorum.protocol.errors import InputError, ServiceError

PRIVATE_MODE: Final = 0o600
PUBLIC_MODE: Final = 0o644
_SLOT_LENGTH_SIZE: Final = 4


def create_file(path: Path, data: bytes, mode: int, *, inherits_owner: bool = True) -> None:
    """Raises FileExistsError rather than overwrite `path`."""
    _write_file(path, data, mode, os.link, inherits_owner)


def replace_file(path: Path, data: bytes, mode: int) -> None:
    _write_file(path, data, mode, os.replace)


def encode_slot(data: bytes) -> bytes:
    return len(data).to_bytes(_SLOT_LENGTH_SIZE) + data


def write_slot(path: Path, data: bytes) -> None:
    """Overwrite an existing file durably, but not atomically. That costs a disk far fewer writes."""
    with open(os.open(path, os.O_WRONLY | os.O_DSYNC), "wb") as file:
        file.write(encode_slot(data))


def read_slot(path: Path) -> bytes:
    """The caller must check the result, since a power loss may have torn the write."""
    data = path.read_bytes()
    return data[_SLOT_LENGTH_SIZE:][: int.from_bytes(data[:_SLOT_LENGTH_SIZE])]


def is_full_disk_error(error: BaseException) -> bool:
    return isinstance(error, OSError) and error.errno in (errno.ENOSPC, errno.EDQUOT)


@contextmanager
def ignore_full_disk() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if not is_full_disk_error(error):
            raise


def check_directory_owner(directory: Path) -> None:
    """Another user's files, such as root's, would be unreadable for the service that owns `directory`."""
    if directory.stat().st_uid != os.geteuid():
        raise InputError(f"{directory}: run this as the user that owns the directory")


def create_directory(directory: Path, mode: int = 0o777) -> None:
    """Also creates missing parents. Each new directory takes its parent's owner."""
    missing = [path for path in (directory, *directory.parents) if not path.exists()]
    directory.mkdir(mode, parents=True, exist_ok=True)
    for path in reversed(missing):
        copy_owner(path.parent, path)


def copy_owner(source: Path, destination: Path) -> None:
    """Root runs commands such as `init`, whose files a service's user must open. A no-op for other users."""
    if os.geteuid() == 0:
        status = source.stat()
        # In a container, root may lack the right.
        with suppress(OSError):
            os.chown(destination, status.st_uid, status.st_gid, follow_symlinks=False)


def _write_file(
    path: Path, data: bytes, mode: int, publish: Callable[[str, Path], None], inherits_owner: bool = True
) -> None:
    try:
        descriptor, temporary_name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    except OSError as error:
        error.filename = str(path)  # The temporary name means nothing to the user.
        raise
    try:
        with open(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
            if inherits_owner:
                copy_owner(path if path.exists() else path.parent, Path(temporary_name))
            file.write(data)
            file.flush()
            os.fsync(descriptor)
        publish(temporary_name, path)
    finally:
        Path(temporary_name).unlink(missing_ok=True)
    sync_directory(path.parent)


def sync_directory(directory: Path) -> None:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        os.fsync(descriptor)
    finally:
        os.close(descriptor)


@contextmanager
def lock_directory(directory: Path) -> Iterator[None]:
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        try:
            fcntl.flock(descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError as error:
            raise ServiceError(
                f"{directory}: another process uses the directory; stop that one first"
            ) from error
        yield
    finally:
        os.close(descriptor)
