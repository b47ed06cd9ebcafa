"""Calls a kernel's machine code, on several threads if its range is long."""

import ctypes
import functools
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from itertools import pairwise
from typing import Any, Final, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels.arguments import Signature, Sum
from gridquorum.kernels.loading import EntryPoint, get_entry_point, register_kernel

FunctionT = TypeVar("FunctionT", bound=Callable[..., None])

# Handing a range to a thread takes about as long as a kernel needs for 200 sites.
MIN_ROW_COUNT_PER_THREAD: Final = 1000

_thread_count = 1
_threads: ThreadPoolExecutor | None = None


def set_thread_count(thread_count: int) -> None:
    """Let each call use this many threads, including its own. No result depends on the number."""
    global _thread_count, _threads
    _threads = ThreadPoolExecutor(thread_count - 1, "kernel") if thread_count > 1 else None
    _thread_count = thread_count


def kernel(function: FunctionT, row_cost: int = 1) -> FunctionT:
    """`row_cost` is the time of a row, in multiples of that for a site's vector."""
    register_kernel(function)
    signature = Signature(function)

    @functools.wraps(function)
    def call_kernel(start: int, stop: int, *arguments: Any) -> None:
        entry_point = get_entry_point(function)
        if _threads is None or (stop - start) * row_cost < 2 * MIN_ROW_COUNT_PER_THREAD:
            _run_range(entry_point, signature, start, stop, arguments)
        else:
            range_count = min(_thread_count, (stop - start) * row_cost // MIN_ROW_COUNT_PER_THREAD)
            checked = _run_range(entry_point, signature, start, stop, arguments, is_run=False)
            limits = [start + (stop - start) * index // range_count for index in range(range_count + 1)]
            _run_ranges(_threads, entry_point, list(pairwise(limits)), signature, checked)

    return cast(FunctionT, call_kernel)


def get_address(array: NDArray[Any]) -> int:
    """For `call_function`."""
    return array.ctypes.data


def call_function(address: int, *arguments: int) -> int:
    """In a kernel: call a C function whose parameters are addresses or integers, and which returns an int."""
    return int(ctypes.CFUNCTYPE(ctypes.c_int, *[ctypes.c_int64] * len(arguments))(address)(*arguments))


def _run_range(
    entry_point: EntryPoint,
    signature: Signature,
    start: int,
    stop: int,
    arguments: Sequence[Any],
    is_run: bool = True,
) -> Sequence[Any]:
    """Return the arguments that the entry point has accepted. Raises ValueError."""
    if entry_point(signature.pack_words(is_run, start, stop, arguments)):
        arguments = signature.convert_arguments(arguments)
        if position := entry_point(signature.pack_words(is_run, start, stop, arguments)):
            raise ValueError(signature.describe_error(position, start, stop, arguments))
    return arguments


def _run_ranges(
    threads: ThreadPoolExecutor,
    entry_point: EntryPoint,
    ranges: Sequence[tuple[int, int]],
    signature: Signature,
    arguments: Sequence[Any],
) -> None:
    sum_indexes = [index for index, declaration in signature.arrays if isinstance(declaration, Sum)]
    calls = []
    for start, stop in ranges[1:]:
        own = [np.zeros_like(value) if i in sum_indexes else value for i, value in enumerate(arguments)]
        run = functools.partial(_run_range, entry_point, signature, start, stop, own)
        calls.append((threads.submit(run), run, own))
    _run_range(entry_point, signature, *ranges[0], arguments)
    for future, run, own in calls[::-1]:
        # The threads may be busy with another caller's long ranges, such as signature checks.
        if future.cancel():
            run()
        else:
            future.result()
        for index in sum_indexes:
            np.add(arguments[index], own[index], out=arguments[index])
