"""The declarations of a kernel's arrays, which keep its unchecked indexing within them."""

import inspect
import operator
import struct
from collections.abc import Callable, Sequence
from typing import Any, Final, get_args

import numpy as np
from numpy.typing import DTypeLike, NDArray

# The axis to which a kernel's `start` and `stop` refer.
RANGE_AXIS: Final = "row"
# An entry point only checks its arguments, or also runs their range. See guards.py for any other mode.
CHECK_MODE, RUN_MODE = range(2)


class Input:
    """An array that the kernel only reads. `axis` is its length, or a name that equally long arrays share."""

    def __init__(self, dtype: DTypeLike, axis: str | int, *row_shape: int) -> None:
        self.dtype, self.axis, self.row_shape = np.dtype(dtype), axis, row_shape

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.dtype}, {self.axis}, {self.row_shape})"

    def convert(self, array: NDArray[Any]) -> NDArray[Any]:
        array = array.astype(self.dtype, "C", "safe", copy=not array.flags.aligned)
        # The entry point compares types by their addresses.
        return array.view(self.dtype, np.ndarray)


class Indexes(Input):
    """An input whose values are indexes along `target_axis`."""

    def __init__(self, axis: str, target_axis: str | int, *lengths: int) -> None:
        super().__init__(np.int64, axis, *lengths)
        self.target_axis = target_axis

    def __repr__(self) -> str:
        return f"{super().__repr__()} into {self.target_axis}"


class Output(Input):
    """An array that overlaps no other argument, and of which different ranges write different parts."""

    def convert(self, array: NDArray[Any]) -> NDArray[Any]:
        if array.dtype != self.dtype or not array.flags.carray:
            raise ValueError(f"an array for {self} has dtype {array.dtype}, or is read-only or strided")
        return super().convert(array)


class Sum(Output):
    """An output to which every range adds. Integer addition makes it independent of the ranges."""


def list_declarations(function: Callable[..., None]) -> list[Input | None]:
    """Return the declaration of each parameter after `start` and `stop`, or None for an integer."""
    parameters = list(inspect.signature(function).parameters.values())[2:]
    return [None if item.annotation is int else get_args(item.annotation)[-1] for item in parameters]


class Signature:
    """The declarations of one kernel, and the words in which its entry point takes the arguments."""

    def __init__(self, function: Callable[..., None]) -> None:
        self.declarations = list_declarations(function)
        self.arrays = [(index, item) for index, item in enumerate(self.declarations) if item]
        # They follow the mode.
        addresses = [id(np.ndarray), *(id(item.dtype) for _, item in self.arrays)]
        self.prefix_count = 1 + len(addresses)
        self._function = function
        self._addresses = struct.pack(f"{len(addresses)}q", *addresses)
        self._pack = struct.Struct(f"q{len(self._addresses)}s{2 + len(self.declarations)}q").pack
        self._converters: list[Callable[[Any], int]] = [
            id if item else operator.index for item in self.declarations
        ]

    def pack_words(self, mode: int, start: int, stop: int, arguments: Sequence[Any]) -> bytes:
        """The result refers to `arguments`, which must outlive it."""
        if len(arguments) != len(self._converters):
            raise ValueError(f"a kernel got {len(arguments)} arguments, not {len(self._converters)}")
        return self._pack(
            mode, self._addresses, start, stop, *map(operator.call, self._converters, arguments)
        )

    def convert_arguments(self, arguments: Sequence[Any]) -> list[Any]:
        """Return them with contiguous inputs of the declared types."""
        pairs = zip(self.declarations, arguments, strict=True)
        return [item.convert(value) if item else value for item, value in pairs]

    def describe_error(self, position: int, start: int, stop: int, arguments: Sequence[Any]) -> str:
        """`position` is what the entry point has returned."""
        names = list(inspect.signature(self._function).parameters)
        arrays = [
            f"`{names[2 + index]}`: {item} has shape {arguments[index].shape}" for index, item in self.arrays
        ]
        return (
            f"`{names[position - 1]}` of {self._function.__name__} has a wrong shape or value; "
            f"the range is from {start} to {stop}; {'; '.join(arrays)}"
        )
