"""The declarations of a kernel's arrays, which keep its unchecked indexing within them."""

import inspect
from collections.abc import Callable, Sequence
from typing import Any, Final, get_args

import numpy as np
from numpy.typing import DTypeLike, NDArray

# The axis to which a kernel's `start` and `stop` refer.
RANGE_AXIS: Final = "row"


class Input:
    """An array that the kernel only reads. `axis` is its length, or a name that equally long arrays share."""

    def __init__(self, dtype: DTypeLike, axis: str | int, *row_shape: int) -> None:
        self.dtype, self.axis, self.row_shape = np.dtype(dtype), axis, row_shape

    def __repr__(self) -> str:
        return f"{type(self).__name__}({self.dtype}, {self.axis}, {self.row_shape})"

    def convert(self, array: NDArray[Any]) -> NDArray[Any]:
        if array.dtype is self.dtype and array.flags.c_contiguous:
            return array
        return array.astype(self.dtype, "C", "safe", copy=False)


class Indexes(Input):
    """An input whose values are indexes along `target_axis`."""

    def __init__(self, axis: str, target_axis: str | int, *lengths: int) -> None:
        super().__init__(np.int64, axis, *lengths)
        self.target_axis = target_axis


class Output(Input):
    """An array that overlaps no other argument, and of which different ranges write different parts."""

    def convert(self, array: NDArray[Any]) -> NDArray[Any]:
        if array.dtype != self.dtype or not array.flags.carray:
            raise ValueError(f"an array for {self} has dtype {array.dtype}, or is read-only or strided")
        return array


class Sum(Output):
    """An output to which every range adds. Integer addition makes it independent of the ranges."""


def list_declarations(function: Callable[..., None]) -> list[Input | None]:
    """Return the declaration of each parameter after `start` and `stop`, or None for an integer."""
    parameters = list(inspect.signature(function).parameters.values())[2:]
    return [None if item.annotation is int else get_args(item.annotation)[-1] for item in parameters]


class Signature:
    """The declarations of one kernel, arranged so that checking a call takes little time."""

    def __init__(self, function: Callable[..., None]) -> None:
        self.declarations = list_declarations(function)
        self.arrays = [(index, item) for index, item in enumerate(self.declarations) if item]
        self._indexes = [(index, item) for index, item in self.arrays if isinstance(item, Indexes)]
        axes = [item.axis for _, item in self.arrays] + [item.target_axis for _, item in self._indexes]
        self._fixed_lengths = {axis: axis for axis in axes if isinstance(axis, int)}

    def check_arguments(self, start: int, stop: int, arguments: Sequence[Any]) -> list[Any]:
        """Return the arguments with contiguous arrays. Raises ValueError if they contradict a declaration."""
        if len(checked := list(arguments)) != len(self.declarations):
            raise ValueError(f"a kernel got {len(checked)} arguments, not {len(self.declarations)}")
        lengths: dict[Any, int] = {**self._fixed_lengths}
        for index, item in self.arrays:
            shape = (value := item.convert(checked[index])).shape
            if lengths.setdefault(item.axis, shape[0]) != shape[0] or shape[1:] != item.row_shape:
                expected_shape = (lengths[item.axis], *item.row_shape)
                raise ValueError(f"an array for {item} has shape {shape}, not {expected_shape}")
            checked[index] = value
        if not 0 <= start <= stop <= lengths[RANGE_AXIS]:
            raise ValueError(f"the range from {start} to {stop} is not within {lengths[RANGE_AXIS]} rows")
        for index, item in self._indexes:
            # A negative index becomes the largest.
            if len(value := checked[index]) and value.view(np.uint64).max() >= lengths[item.target_axis]:
                length = lengths[item.target_axis]
                raise ValueError(f"an index is not within the {length} items of {item.target_axis}")
        return checked
