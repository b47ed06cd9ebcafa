"""Calls a kernel's machine code, on several threads if its range is long."""

import ctypes
import functools
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import Any, Final, TypeVar, cast

import numpy as np
from numpy.typing import NDArray

from gridquorum.kernels.arguments import CHECK_MODE, RUN_MODE, Signature, Sum
from gridquorum.kernels.loading import EntryPoint, get_entry_point, register_kernel

FunctionT = TypeVar("FunctionT", bound=Callable[..., None])

# About a millisecond. Waking a thread takes a tenth of that, and far more if its core is in demand.
MIN_ROW_COUNT_PER_THREAD: Final = 2500
# A call ends at most one step after its threads have run out of rows.
STEP_COUNT_PER_THREAD: Final = 8
# A longer step is a multiple of this, which fills the lanes of signature checks.
_STEP_ALIGNMENT: Final = 8

_thread_count = 1
_threads: ThreadPoolExecutor | None = None


def set_thread_count(thread_count: int) -> None:
    """Let each call use this many threads, including its own. No result depends on the number."""
    global _thread_count, _threads
    _threads = ThreadPoolExecutor(thread_count - 1, "kernel") if thread_count > 1 else None
    _thread_count = thread_count


def kernel(function: FunctionT, row_cost: float = 1) -> FunctionT:
    """`row_cost` is the time of a row, in multiples of that for a site's vector."""
    register_kernel(function)
    signature = Signature(function)

    @functools.wraps(function)
    def call_kernel(start: int, stop: int, *arguments: Any) -> None:
        entry_point = get_entry_point(function)
        if _threads is None or (stop - start) * row_cost < 2 * MIN_ROW_COUNT_PER_THREAD:
            _run_range(entry_point, signature, start, stop, arguments)
        else:
            thread_count = min(_thread_count, int((stop - start) * row_cost) // MIN_ROW_COUNT_PER_THREAD)
            checked = _run_range(entry_point, signature, start, stop, arguments, CHECK_MODE)
            _share_range(_threads, thread_count, entry_point, signature, start, stop, checked)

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
    mode: int = RUN_MODE,
) -> Sequence[Any]:
    """Return the arguments that the entry point has accepted. Raises ValueError."""
    if entry_point(signature.pack_words(mode, start, stop, arguments)):
        arguments = signature.convert_arguments(arguments)
        if position := entry_point(signature.pack_words(mode, start, stop, arguments)):
            raise ValueError(signature.describe_error(position, start, stop, arguments))
    return arguments


def _share_range(
    threads: ThreadPoolExecutor,
    thread_count: int,
    entry_point: EntryPoint,
    signature: Signature,
    start: int,
    stop: int,
    arguments: Sequence[Any],
) -> None:
    step = -(-(stop - start) // (STEP_COUNT_PER_THREAD * thread_count))
    cursor = np.array((start, step + -step % _STEP_ALIGNMENT * (step > _STEP_ALIGNMENT)), np.int64)

    def run(own_arguments: Sequence[Any]) -> None:
        _run_range(entry_point, signature, start, stop, own_arguments, get_address(cursor))

    sum_indexes = [index for index, declaration in signature.arrays if isinstance(declaration, Sum)]
    calls = []
    for _ in range(thread_count - 1):
        own = [np.zeros_like(value) if i in sum_indexes else value for i, value in enumerate(arguments)]
        calls.append((threads.submit(run, own), own))
    run(arguments)
    # The threads may be busy with another caller's long ranges, such as signature checks.
    for future, own in [(future, own) for future, own in calls if not future.cancel()]:
        future.result()
        for index in sum_indexes:
            np.add(arguments[index], own[index], out=arguments[index])
