"""An in-memory Disk with seeded faults."""

import errno
import os
import posixpath
from copy import deepcopy


class SimulatedCrash(BaseException):
    """The process died in a disk operation. Call crash() for a power loss, and open the store again."""


class _File:
    def __init__(self):
        self.content = bytearray()
        # For each unsynced write: its offset, its data, the bytes that it replaced and the size before it.
        self.unsynced = []

    def write(self, offset, data):
        self.unsynced.append((offset, data, self.content[offset : offset + len(data)], len(self.content)))
        self.content.extend(bytes(max(offset - len(self.content), 0)))
        self.content[offset : offset + len(data)] = data

    def undo_unsynced(self):
        writes, self.unsynced = self.unsynced, []
        for offset, _, replaced, size in reversed(writes):
            self.content[offset : offset + len(replaced)] = replaced
            del self.content[size:]
        return [(offset, data) for offset, data, _, _ in writes]


class SimulatedDisk:
    def __init__(self, rng):
        self.rng = rng
        self.files = {}
        # Writes, syncs, renames and removals so far.
        self.operation_count = 0
        # While set, every write of data fails with ENOSPC, or every sync with EIO.
        self.is_full = False
        self.is_sync_failing = False
        self._crash_operation = None
        self._durable_files = {}
        # Each change maps names to their new file, or to None, and survives a crash whole or not at all.
        self._unsynced_changes = []

    # Faults.

    def schedule_crash(self, operation_count):
        """Let operation_count more operations succeed, and raise SimulatedCrash at the next. None cancels."""
        self._crash_operation = None if operation_count is None else self.operation_count + operation_count

    def crash(self, surviving_bytes=None):
        """A power loss: each unsynced write and directory change is independently kept, torn or lost.

        With surviving_bytes, only that prefix of each file's unsynced writes survives.
        """
        self._crash_operation = None
        survival_rate = self.rng.choice((0, 0.5, 0.9)) if surviving_bytes is None else 0
        self._apply_changes(
            [change for change in self._unsynced_changes if self.rng.random() < survival_rate]
        )
        self._unsynced_changes = []
        # A file keeps only its newest name.
        names = {id(file): name for name, file in self._durable_files.items()}
        self._durable_files = {name: self._durable_files[name] for name in names.values()}
        self.files = dict(self._durable_files)
        for name in sorted(self.files):
            file, remaining_bytes = self.files[name], surviving_bytes
            for offset, data in file.undo_unsynced():
                if remaining_bytes is None:
                    start, stop = self._draw_surviving_range(len(data), survival_rate)
                else:
                    start, stop = 0, min(remaining_bytes, len(data))
                    remaining_bytes -= stop
                if start < stop:
                    file.write(offset + start, data[start:stop])
            file.unsynced = []

    def flip_bit(self, name=None, offset=None):
        """Damage the given byte, or a random one, and return the file's name."""
        name = name or self.rng.choice([key for key in sorted(self.files) if self.files[key].content])
        content = self.files[name].content
        content[self.rng.randrange(len(content)) if offset is None else offset] ^= 1 << self.rng.randrange(8)
        return name

    def copy(self):
        """An independent disk with the same content and the same rng, to roll back to."""
        return deepcopy(self, {id(self.rng): self.rng})

    def count_unsynced_bytes(self):
        return sum(len(write[1]) for file in self.files.values() for write in file.unsynced)

    # The Disk protocol.

    def list_files(self, directory=""):
        return sorted(name for name in self.files if name.rpartition("/")[0] == directory)

    def has_file(self, name):
        return name in self.files

    def get_size(self, name):
        return len(self.files[name].content) if name in self.files else 0

    def read(self, name, offset, size):
        return bytes(self.files[name].content[offset : offset + size]) if name in self.files else b""

    def write(self, name, offset, data):
        self._begin_operation(errno.ENOSPC if self.is_full and data else None)
        if name not in self.files:
            self.files[name] = _File()
            self._unsynced_changes.append({name: self.files[name]})
        self.files[name].write(offset, data)

    def start_writeback(self, name, offset, size):
        pass

    def sync(self, name):
        self._begin_operation(errno.EIO if self.is_sync_failing else None)
        self.files[name].unsynced = []

    def rename(self, source, destination):
        self._begin_operation()
        self.files[destination] = self.files.pop(source)
        self._unsynced_changes.append({source: None, destination: self.files[destination]})

    def remove(self, name):
        if name in self.files:
            self._begin_operation()
            del self.files[name]
            self._unsynced_changes.append({name: None})

    def sync_directory(self, directory=""):
        self._begin_operation(errno.EIO if self.is_sync_failing else None)
        changes, self._unsynced_changes = self._unsynced_changes, []
        for change in changes:
            if posixpath.dirname(next(iter(change))) == directory:
                self._apply_changes([change])
            else:
                self._unsynced_changes.append(change)

    def _begin_operation(self, error_number=None):
        if self.operation_count == self._crash_operation:
            self._crash_operation = None
            raise SimulatedCrash
        self.operation_count += 1
        if error_number is not None:
            raise OSError(error_number, os.strerror(error_number))

    def _apply_changes(self, changes):
        for change in changes:
            for name, file in change.items():
                self._durable_files.pop(name, None)
                if file is not None:
                    self._durable_files[name] = file

    def _draw_surviving_range(self, size, survival_rate):
        if self.rng.random() >= survival_rate:
            return 0, 0
        cut = self.rng.randrange(size + 1)
        return self.rng.choice(((0, size), (0, size), (0, cut), (cut, size)))
