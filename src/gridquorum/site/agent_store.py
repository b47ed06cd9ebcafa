"""The agent's only durable state: the latest solve in which it may have signed a bid."""

import asyncio
import os
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Final, Protocol

from gridquorum.config.durable_files import PRIVATE_MODE, create_file
from gridquorum.protocol.errors import InputError

_VALUE_SIZE: Final = 8
# Two slots in separate disk blocks are written in turn, so a torn write leaves the other one intact.
_SLOT_SIZE: Final = 4096


class SolveStore(Protocol):
    def read_solve(self) -> int | None:
        """Return the latest durable solve, without I/O."""

    def write_solve(self, solve: int) -> None:
        """Return once `solve` is durable. May be called on another thread."""


class SolveRecorder:
    """Writes to a store on a thread. Agents that share a store must share its recorder."""

    def __init__(self, store: SolveStore) -> None:
        self._store = store
        # One thread keeps the writes in order.
        self._executor = ThreadPoolExecutor(1)
        self._latest: tuple[int, asyncio.Future[None]] | None = None

    def record_solve(self, solve: int) -> asyncio.Future[None]:
        """Return a future that is done when `solve`, or a later one, is durable."""
        if self._latest is None or self._latest[0] < solve:
            loop = asyncio.get_running_loop()
            self._latest = (solve, loop.run_in_executor(self._executor, self._store.write_solve, solve))
        return self._latest[1]


class MemorySolveStore:
    """For simulations in which the store outlives the agent."""

    def __init__(self) -> None:
        self._solve: int | None = None

    def read_solve(self) -> int | None:
        return self._solve

    def write_solve(self, solve: int) -> None:
        self._solve = solve


class FileSolveStore:
    """`create` is separate from opening, so that a lost file never looks like a first start."""

    def __init__(self, path: Path) -> None:
        try:
            data = path.read_bytes()
        except FileNotFoundError as error:
            raise InputError(f"{path}: the agent's solve file is missing") from error
        # A slot holds the solve plus one, so that 0 means none.
        self._value, self._slot = max((_decode_slot(data[slot * _SLOT_SIZE :]), slot) for slot in (0, 1))
        if self._value < 0:
            raise InputError(f"{path}: the agent's solve file is corrupt")
        # O_DSYNC makes the write and its fdatasync one call, so a worker thread takes the GIL less often.
        self._descriptor = os.open(path, os.O_WRONLY | os.O_DSYNC)

    @classmethod
    def create(cls, path: Path) -> "FileSolveStore":
        """Raises FileExistsError rather than reset an existing file."""
        create_file(path, 2 * _encode_slot(0).ljust(_SLOT_SIZE, b"\0"), PRIVATE_MODE)
        return cls(path)

    def read_solve(self) -> int | None:
        return self._value - 1 if self._value else None

    def write_solve(self, solve: int) -> None:
        slot, data = 1 - self._slot, _encode_slot(solve + 1)
        if os.pwrite(self._descriptor, data, slot * _SLOT_SIZE) != len(data):
            raise OSError("short write to the agent's solve file")
        self._value, self._slot = solve + 1, slot

    def close(self) -> None:
        os.close(self._descriptor)


def _encode_slot(value: int) -> bytes:
    data = value.to_bytes(_VALUE_SIZE)
    return data + zlib.crc32(data).to_bytes(4)


def _decode_slot(data: bytes) -> int:
    """Return -1 if the slot is damaged."""
    value = int.from_bytes(data[:_VALUE_SIZE])
    return value if data.startswith(_encode_slot(value)) else -1
