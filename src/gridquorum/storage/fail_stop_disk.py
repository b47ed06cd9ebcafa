"""A disk that refuses everything after its first error, since a retried sync can falsely succeed."""

import errno
from collections.abc import Callable
from typing import TypeVar

from gridquorum.storage.disk import Disk
from gridquorum.storage.errors import StorageError

T = TypeVar("T")


class FailStopDisk:
    def __init__(self, disk: Disk) -> None:
        self._disk = disk
        self._failure: str | None = None

    def check_usable(self) -> None:
        if self._failure is not None:
            raise StorageError(self._failure)

    def list_files(self, directory: str = "") -> list[str]:
        return self._call("list", self._disk.list_files, directory)

    def has_file(self, name: str) -> bool:
        return self._call("inspect", self._disk.has_file, name)

    def get_size(self, name: str) -> int:
        return self._call("inspect", self._disk.get_size, name)

    def read(self, name: str, offset: int, size: int) -> bytes:
        return self._call("read", self._disk.read, name, offset, size)

    def write(self, name: str, offset: int, data: bytes) -> None:
        self._call("write", self._disk.write, name, offset, data)

    def start_writeback(self, name: str, offset: int, size: int) -> None:
        self._call("write", self._disk.start_writeback, name, offset, size)

    def sync(self, name: str) -> None:
        self._call("sync", self._disk.sync, name)

    def rename(self, source: str, destination: str) -> None:
        self._call("rename", self._disk.rename, source, destination)

    def remove(self, name: str) -> None:
        self._call("remove", self._disk.remove, name)

    def sync_directory(self, directory: str = "") -> None:
        self._call("sync", self._disk.sync_directory, directory)

    def _call(self, verb: str, operation: Callable[..., T], name: str, *arguments: object) -> T:
        self.check_usable()
        try:
            return operation(name, *arguments)
        except OSError as error:
            cause = "the disk is full" if error.errno in (errno.ENOSPC, errno.EDQUOT) else error.strerror
            self._failure = f"cannot {verb} {name or 'the data directory'}: {cause}"
            raise StorageError(self._failure) from error
