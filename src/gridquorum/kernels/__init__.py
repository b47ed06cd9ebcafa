"""Kernels: loops over arrays that are written in Python, and run as machine code without the GIL.

    @kernel
    def _double_rows(start: int, stop: int, values: Rows, doubled: NewRows) -> None:
        for row in range(start, stop):
            ...

    _double_rows(0, len(values), values, doubled)

A kernel takes a range, integers, and arrays whose annotations have an `Input`, `Output`, `Sum` or `Indexes`.
It may call plain functions, but cannot allocate, raise or return. Its indexing is unchecked, so its entry
point checks the arrays against the annotations. Threads share a long range, in many parts.

Numba compiles all kernels in a child process, and the result is cached. Other processes need only llvmlite,
which saves each of them 1.4 s and 70 MB (journal/kernels.md).
"""

from gridquorum.kernels.arguments import Indexes, Input, Output, Sum
from gridquorum.kernels.calls import call_function, get_address, kernel, set_thread_count
from gridquorum.kernels.loading import load_kernels

__all__ = [
    "Indexes",
    "Input",
    "Output",
    "Sum",
    "call_function",
    "get_address",
    "kernel",
    "load_kernels",
    "set_thread_count",
]
