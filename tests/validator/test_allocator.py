"""Each case runs in its own process, since the allocator's settings cannot be undone."""

import multiprocessing
import platform
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import pytest

from gridquorum.simulation.worker.controlled import measure_usage
from gridquorum.validator.hosting.allocator import release_memory, tune_allocator

MIB = 1 << 20


def measure_retained_bytes(buffer_bytes, is_released):
    """Allocate and free 24 MiB on a thread, as a seal does."""
    tune_allocator(site_count=400)
    # Freeing it would raise glibc's default thresholds.
    bytearray(30 * MIB)
    start_bytes = measure_usage().memory_bytes
    with ThreadPoolExecutor(1) as executor:
        executor.submit(lambda: len([b"x" * buffer_bytes for _ in range(24 * MIB // buffer_bytes)])).result()
    if is_released:
        release_memory()
    return measure_usage().memory_bytes - start_bytes


@pytest.mark.skipif(platform.libc_ver()[0] != "glibc", reason="the settings apply to glibc only")
@pytest.mark.parametrize(
    ("buffer_bytes", "is_released", "is_retained"),
    [(8 * MIB, False, False), (MIB, False, True), (MIB, True, False)],
    ids=["archive chunks", "a round's buffers", "a round's buffers after a release"],
)
def test_only_small_buffers_stay_resident_until_a_release(buffer_bytes, is_released, is_retained):
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        retained_bytes = executor.submit(measure_retained_bytes, buffer_bytes, is_released).result()
    assert (retained_bytes > 8 * MIB) == is_retained
