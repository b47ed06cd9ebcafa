"""Keeps glibc's heap from staying at the peak of a seal or an archive read (journal/soak.md)."""

import ctypes
import gc
from typing import Final

# Above a round's largest buffer, which would otherwise be page-faulted in every round.
MMAP_THRESHOLD_BYTES_PER_SITE: Final = 10 << 10
MIN_MMAP_THRESHOLD_BYTES: Final = 4 << 20
# The largest value that `mallopt` accepts.
MAX_MMAP_THRESHOLD_BYTES: Final = 32 << 20
# Where one array of the exchange exceeds that, nothing is mapped separately.
ARRAY_BYTES_PER_SITE: Final = 1536
# Above what a round frees, for the same reason.
TRIM_THRESHOLD_BYTES_PER_SITE: Final = 32 << 10
MIN_TRIM_THRESHOLD_BYTES: Final = 64 << 20

_MAX_OPTION_VALUE: Final = (1 << 31) - 1
_M_TRIM_THRESHOLD: Final = -1
_M_MMAP_THRESHOLD: Final = -3
_M_MMAP_MAX: Final = -4
_M_ARENA_MAX: Final = -8
_libc: Final = ctypes.CDLL(None)
_IS_GLIBC: Final = hasattr(_libc, "gnu_get_libc_version")


def tune_allocator(site_count: int) -> None:
    """Call before any thread starts, such as the event loop's resolver, and gets an arena."""
    if _IS_GLIBC:
        # By default the threshold rises to the largest buffer freed so far, and later ones fragment the heap.
        threshold_bytes = max(MMAP_THRESHOLD_BYTES_PER_SITE * site_count, MIN_MMAP_THRESHOLD_BYTES)
        _libc.mallopt(_M_MMAP_THRESHOLD, min(threshold_bytes, MAX_MMAP_THRESHOLD_BYTES))
        if site_count * ARRAY_BYTES_PER_SITE > MAX_MMAP_THRESHOLD_BYTES:
            _libc.mallopt(_M_MMAP_MAX, 0)
        trim_bytes = max(TRIM_THRESHOLD_BYTES_PER_SITE * site_count, MIN_TRIM_THRESHOLD_BYTES)
        _libc.mallopt(_M_TRIM_THRESHOLD, min(trim_bytes, _MAX_OPTION_VALUE))
        # `malloc_trim` does not shrink the top of a thread's own arena.
        _libc.mallopt(_M_ARENA_MAX, 1)


def release_memory() -> None:
    """Return unused memory to the kernel. It takes about 15 ms, so call it between solves."""
    # With the thresholds of `tune_runtime`, no full collection would start for months.
    gc.collect()
    if _IS_GLIBC:
        _libc.malloc_trim(ctypes.c_size_t(0))
