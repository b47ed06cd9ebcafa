"""An empty file with two properties that `chmod` and `chown` preserve, and that no restore reproduces.

Its birth time is that of the validator's latest update, since each update replaces the file. And it has
blocks allocated beyond its end, which a copy lacks and an overwrite in place releases.
"""

import ctypes
import os
import struct
from contextlib import suppress
from pathlib import Path
from typing import Final, NamedTuple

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


class Witness(NamedTuple):
    has_blocks: bool
    # None if the system does not report it.
    birth_time_ns: int | None


def replace_witness(directory: Path) -> None:
    """Leave no witness where the blocks cannot be allocated, since one without them suggests a copy."""
    path, temporary_path = directory / WITNESS_NAME, directory / f".{WITNESS_NAME}"
    with suppress(OSError):
        temporary_path.unlink(missing_ok=True)
        with temporary_path.open("xb") as file:
            if hasattr(_libc, "fallocate64"):
                bounds = ctypes.c_int64(0), ctypes.c_int64(_ALLOCATED_BYTES)
                _libc.fallocate64(file.fileno(), _FALLOC_FL_KEEP_SIZE, *bounds)
        if _has_blocks(temporary_path):
            temporary_path.replace(path)
            return
    path.unlink(missing_ok=True)
    temporary_path.unlink(missing_ok=True)


def read_witness(directory: Path) -> Witness | None:
    try:
        return Witness(_has_blocks(directory / WITNESS_NAME), read_birth_time_ns(directory / WITNESS_NAME))
    except FileNotFoundError:
        return None


def _has_blocks(path: Path) -> bool:
    return path.stat().st_blocks * _STAT_BLOCK_BYTES >= _ALLOCATED_BYTES


def read_birth_time_ns(path: Path) -> int | None:
    buffer = ctypes.create_string_buffer(_STATX.size)
    if not hasattr(_libc, "statx") or _libc.statx(_AT_FDCWD, os.fsencode(path), 0, _STATX_BTIME, buffer):
        return None
    mask, seconds, nanoseconds = _STATX.unpack(buffer.raw)
    return int(seconds * 10**9 + nanoseconds) if mask & _STATX_BTIME else None
