"""Writes a whole file atomically and durably, and locks a directory against other processes."""

import fcntl
import os
import tempfile
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Final

from gridquorum.protocol.errors import ServiceError

PRIVATE_MODE: Final = 0o600
PUBLIC_MODE: Final = 0o644


def create_file(path: Path, data: bytes, mode: int) -> None:
    """Raises FileExistsError rather than overwrite `path`."""
    _write_file(path, data, mode, os.link)


def replace_file(path: Path, data: bytes, mode: int) -> None:
    _write_file(path, data, mode, os.replace)


def _write_file(path: Path, data: bytes, mode: int, publish: Callable[[str, Path], None]) -> None:
    try:
        descriptor, temporary_name = tempfile.mkstemp(prefix=f".{path.name}.", dir=path.parent)
    except OSError as error:
        error.filename = str(path)  # The temporary name means nothing to the user.
        raise
    try:
        with open(descriptor, "wb") as file:
            os.fchmod(descriptor, mode)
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
