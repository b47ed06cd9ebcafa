"""An empty file with two properties that `chmod` and `chown` preserve, and that no restore reproduces.

Its birth time is that of the validator's latest update, since each update replaces the file. And it has
blocks allocated beyond its end, which a copy lacks and an overwrite in place releases.
"""

import ctypes
import os
import struct
from pathlib import Path
from typing import Final

WITNESS_NAME: Final = "last-run.inode"
# More than the blocks that extended attributes can take.
_ALLOCATED_BYTES: Final = 128 << 10
_STAT_BLOCK_BYTES: Final = 512

_libc: Final = ctypes.CDLL(None)
_AT_FDCWD: Final = -100
_FALLOC_FL_KEEP_SIZE: Final = 1
_STATX_BTIME: Final = 0x800
# Of `struct statx`: stx_mask, and the seconds and nanoseconds of stx_btime.
_STATX: Final = struct.Struct("=I76xqI164x")


def replace_witness(directory: Path) -> None:
    """Where the file system cannot allocate the blocks, `read_witness_time_ns` returns None afterwards."""
    temporary_path = directory / f".{WITNESS_NAME}"
    temporary_path.unlink(missing_ok=True)
    with temporary_path.open("xb") as file:
        if hasattr(_libc, "fallocate64"):
            bounds = ctypes.c_int64(0), ctypes.c_int64(_ALLOCATED_BYTES)
            _libc.fallocate64(file.fileno(), _FALLOC_FL_KEEP_SIZE, *bounds)
    temporary_path.replace(directory / WITNESS_NAME)


def read_witness_time_ns(directory: Path) -> int | None:
    """Return the birth time; None if the file is absent or a copy, or the system does not report it."""
    path, buffer = directory / WITNESS_NAME, ctypes.create_string_buffer(_STATX.size)
    try:
        if path.stat().st_blocks * _STAT_BLOCK_BYTES < _ALLOCATED_BYTES:
            return None
    except FileNotFoundError:
        return None
    if not hasattr(_libc, "statx") or _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else None
