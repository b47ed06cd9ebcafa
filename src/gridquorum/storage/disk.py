"""The file operations that the store needs, and their implementation on a real directory."""

import ctypes
import errno
import fcntl
import os
import shutil
import sys
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from typing import Final, Protocol

from gridquorum.storage.errors import StorageError

# The only subdirectory. It keeps the frequent listings independent of the length of the history.
ARCHIVE_DIRECTORY: Final = "archive"

# A file system reports a wrong checksum as EBADMSG, and damaged metadata as EUCLEAN, which only Linux has.
_DAMAGE_ERRNOS: Final = (errno.ENOENT, errno.EIO, errno.EBADMSG, getattr(errno, "EUCLEAN", errno.EIO))
_PAGE_SIZE: Final = 4096
_SYNC_FILE_RANGE_WRITE: Final = 2
_sync_file_range: Final = getattr(ctypes.CDLL(None), "sync_file_range", None)


def _sync_data(descriptor: int) -> None:
    if sys.platform == "darwin":
        # Its fsync(2) leaves the data in the drive's cache.
        fcntl.fcntl(descriptor, fcntl.F_FULLFSYNC)
    else:
        os.fdatasync(descriptor)


@contextmanager
def _suppress_damage() -> Iterator[None]:
    try:
        yield
    except OSError as error:
        if error.errno not in _DAMAGE_ERRNOS:
            raise


def _read_page(descriptor: int, offset: int) -> bytes:
    with _suppress_damage():
        return os.pread(descriptor, _PAGE_SIZE, offset)
    return bytes(_PAGE_SIZE)


class Disk(Protocol):
    """Names are relative paths. Failures raise OSError. Two threads may work on different files.

    Content is durable after sync; a creation, rename or removal is durable after sync_directory.
    """

    def list_files(self, directory: str = "") -> list[str]:
        """The sorted names of the files in a directory, each with the directory as its prefix."""

    def has_file(self, name: str) -> bool: ...

    def get_size(self, name: str) -> int:
        """0 if the file is absent."""

    def read(self, name: str, offset: int, size: int) -> bytes:
        """Fewer bytes if the file is shorter, absent or unreadable. An unreadable page reads as zeros."""

    def write(self, name: str, offset: int, data: bytes) -> None:
        """Creates the file if it is absent."""

    def start_writeback(self, name: str, offset: int, size: int) -> None:
        """A hint that a sync will follow. It guarantees nothing."""

    def sync(self, name: str) -> None: ...

    def rename(self, source: str, destination: str) -> None:
        """Atomically, within one directory, replacing the destination."""

    def remove(self, name: str) -> None:
        """Does nothing if the file is absent."""

    def sync_directory(self, directory: str = "") -> None: ...


class FileDisk:
    def __init__(self, directory: Path, *, is_owner: bool = True) -> None:
        """The owner creates the directory and locks it. Tools that work beside a live validator do not."""
        self._directory = directory
        self._descriptors: dict[str, int] = {}
        if is_owner:
            try:
                self._take_ownership()
            except OSError as error:
                self.close()
                cause = "another process uses it" if isinstance(error, BlockingIOError) else error.strerror
                raise StorageError(f"cannot open the data directory {directory}: {cause}") from error
        elif not directory.is_dir():
            raise StorageError(f"{directory} is not a directory")

    def close(self) -> None:
        for name in list(self._descriptors):
            self._close_file(name)

    def measure_free_bytes(self) -> int:
        """The archive may be on another file system, and then the fuller one counts."""
        paths = (self._directory, self._directory / ARCHIVE_DIRECTORY)
        return min(shutil.disk_usage(path).free for path in paths if path.exists())

    def list_files(self, directory: str = "") -> list[str]:
        with suppress(FileNotFoundError), os.scandir(self._directory / directory) as entries:
            return sorted(os.path.join(directory, entry.name) for entry in entries if entry.is_file())
        return []

    def has_file(self, name: str) -> bool:
        with _suppress_damage():
            return (self._directory / name).is_file()
        return False

    def get_size(self, name: str) -> int:
        with _suppress_damage():
            return (self._directory / name).stat().st_size
        return 0

    def read(self, name: str, offset: int, size: int) -> bytes:
        with _suppress_damage(), open(self._directory / name, "rb") as file:
            with _suppress_damage():
                file.seek(offset)
                return file.read(size)
            end = min(offset + size, os.fstat(file.fileno()).st_size)
            starts = range(offset - offset % _PAGE_SIZE, end, _PAGE_SIZE)
            data = b"".join(_read_page(file.fileno(), start) for start in starts)
            return data[offset % _PAGE_SIZE :][: max(end - offset, 0)]
        return b""

    def write(self, name: str, offset: int, data: bytes) -> None:
        descriptor, remainder = self._open_file(name), memoryview(data)
        while remainder:
            remainder = remainder[os.pwrite(descriptor, remainder, offset + len(data) - len(remainder)) :]

    def start_writeback(self, name: str, offset: int, size: int) -> None:
        if _sync_file_range is not None:
            # Without a wait flag this consumes no write error, so the following sync still reports it.
            bounds = ctypes.c_int64(offset), ctypes.c_int64(size)
            _sync_file_range(self._open_file(name), *bounds, _SYNC_FILE_RANGE_WRITE)

    def sync(self, name: str) -> None:
        descriptor = self._open_file(name)
        try:
            _sync_data(descriptor)
        except OSError:
            # Linux marks the unwritten pages clean, so a restart would take them for durable data.
            if hasattr(os, "posix_fadvise"):
                os.posix_fadvise(descriptor, 0, 0, os.POSIX_FADV_DONTNEED)
            raise

    def rename(self, source: str, destination: str) -> None:
        self._close_file(source)
        self._close_file(destination)
        os.replace(self._directory / source, self._directory / destination)

    def remove(self, name: str) -> None:
        self._close_file(name)
        (self._directory / name).unlink(missing_ok=True)

    def sync_directory(self, directory: str = "") -> None:
        descriptor = os.open(self._directory / directory, os.O_RDONLY)
        try:
            (_sync_data if sys.platform == "darwin" else os.fsync)(descriptor)
        finally:
            os.close(descriptor)

    def _take_ownership(self) -> None:
        new_directory_count = sum(not path.exists() for path in (self._directory, *self._directory.parents))
        self._directory.mkdir(mode=0o700, parents=True, exist_ok=True)
        self._descriptors[""] = os.open(self._directory, os.O_RDONLY)
        fcntl.flock(self._descriptors[""], fcntl.LOCK_EX | fcntl.LOCK_NB)
        (self._directory / ARCHIVE_DIRECTORY).mkdir(exist_ok=True)
        for level in range(new_directory_count + 1):
            self.sync_directory("../" * level)

    def _open_file(self, name: str) -> int:
        if name not in self._descriptors:
            self._descriptors[name] = os.open(self._directory / name, os.O_WRONLY | os.O_CREAT, 0o600)
        return self._descriptors[name]

    def _close_file(self, name: str) -> None:
        if (descriptor := self._descriptors.pop(name, None)) is not None:
            os.close(descriptor)
