"""Lists a directory's finished files in the order of their arrival, while senders add and replace files."""

import contextlib
import itertools
import os
import re
import shutil
import stat
from pathlib import Path
from typing import Final, NamedTuple

from gridquorum.protocol.errors import InputError

_UNFINISHED_SUFFIXES: Final = (".tmp", ".part", "~")
# A file that the agent has renamed has the time of its arrival in its name.
_QUEUED_NAME: Final = re.compile(r".*\.([0-9]+)\.queued", re.DOTALL)
_MAX_KEPT_NAME_LENGTH: Final = 48


class FileVersion(NamedTuple):
    inode: int
    modified_ns: int
    size: int

    @classmethod
    def from_status(cls, status: os.stat_result) -> "FileVersion":
        return cls(status.st_ino, status.st_mtime_ns, status.st_size)


class InboxFile(NamedTuple):
    path: Path
    arrival_ns: int
    version: FileVersion

    @property
    def source(self) -> str:
        """The path as text that can be encoded, although a name can have any bytes."""
        return os.fsencode(self.path).decode(errors="backslashreplace")

    def read_data(self, max_size: int) -> bytes | None:
        """Return None if the sender has changed or removed the file."""
        try:
            with self.path.open("rb") as file:
                data = file.read(max_size)
                return data if FileVersion.from_status(os.fstat(file.fileno())) == self.version else None
        except FileNotFoundError:
            return None
        except OSError as error:
            raise InputError(f"{self.source}: the agent cannot read the file ({error.strerror})") from error

    def remove(self, destination: Path | None = None) -> None:
        """Delete this version or move it to `destination`. A version that has replaced it stays."""
        with contextlib.suppress(FileNotFoundError):
            # The sender can replace the file at any moment, but not under its queued name.
            if self._is_unchanged() and (queued := self.queue())._is_unchanged():
                if destination is None:
                    queued.path.unlink()
                else:
                    _move_file(queued.path, destination)

    def queue(self) -> "InboxFile":
        """Give the file a name that no sender uses."""
        if _QUEUED_NAME.fullmatch(self.path.name):
            return self
        name = f"{self.path.name[:_MAX_KEPT_NAME_LENGTH]}.{self.version.inode}.{self.arrival_ns}.queued"
        return self._replace(path=self.path.rename(self.path.with_name(name)))

    def _is_unchanged(self) -> bool:
        return FileVersion.from_status(self.path.stat()) == self.version


class Inbox:
    def __init__(self, directory: Path) -> None:
        self._directory = directory
        self._versions: dict[Path, FileVersion] = {}

    def scan_files(self) -> list[InboxFile]:
        """Return the files that have not changed since the previous scan, and that no other file precedes."""
        previous, self._versions = self._versions, {}
        files = sorted(self._list_files(), key=_get_order)
        for file in files:
            old, new, path = previous.get(file.path, file.version), file.version, file.path
            is_growing = new.inode == old.inode and new.size > old.size
            if new != old and not is_growing:
                # A sender that keeps replacing the file would otherwise never have it taken.
                with contextlib.suppress(FileNotFoundError):
                    path = file.queue().path
            self._versions[path] = new
        return list(itertools.takewhile(lambda file: previous.get(file.path) == file.version, files))

    def _list_files(self) -> list[InboxFile]:
        files = []
        for path in self._directory.glob("[!.]*"):
            with contextlib.suppress(OSError):
                status, queued = path.stat(), _QUEUED_NAME.fullmatch(path.name)
                if stat.S_ISREG(status.st_mode) and not path.name.endswith(_UNFINISHED_SUFFIXES):
                    # A rename sets the change time, and keeps the modification time.
                    arrival_ns = int(queued[1]) if queued else status.st_ctime_ns
                    files.append(InboxFile(path, arrival_ns, FileVersion.from_status(status)))
        return files


def _move_file(path: Path, destination: Path) -> None:
    """Across file systems this copies. A file that is unreadable or too large for that is deleted."""
    # A copy would write through a link, and fail for a read-only file.
    destination.unlink(missing_ok=True)
    try:
        shutil.move(path, destination)
    except OSError:
        destination.unlink(missing_ok=True)
        path.unlink()


def _get_order(file: InboxFile) -> tuple[int, list[int | str]]:
    """File times have the resolution of a kernel tick. Within one, `override-9` precedes `override-10`."""
    parts = re.split("([0-9]+)", file.path.name)
    name = [int(part) if index % 2 else part for index, part in enumerate(parts)]
    return file.arrival_ns, name
