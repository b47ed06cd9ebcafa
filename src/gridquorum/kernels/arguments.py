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
        return array.astype(self.dtype, "C", "safe", copy=False)


class Indexes(Input):
    """An input whose values are indexes along `target_axis`."""

    def __init__(self, axis: str, target_axis: str) -> None:
        super().__init__(np.int64, axis)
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


def check_arguments(
    declarations: Sequence[Input | None], start: int, stop: int, arguments: Sequence[Any]
) -> list[Any]:
    """Return the arguments with contiguous arrays. Raises ValueError if they contradict `declarations`."""
    checked: list[Any] = []
    lengths: dict[str | int, int] = {}
    for declaration, value in zip(declarations, arguments, strict=True):
        if declaration is not None:
            value = declaration.convert(value)
            axis = declaration.axis
            shape = (
                axis if isinstance(axis, int) else lengths.setdefault(axis, len(value)),
                *declaration.row_shape,
            )
            if value.shape != shape:
                raise ValueError(f"an array for {declaration} has shape {value.shape}, not {shape}")
        checked.append(value)
    if not 0 <= start <= stop <= lengths[RANGE_AXIS]:
        raise ValueError(f"the range from {start} to {stop} is not within {lengths[RANGE_AXIS]} rows")
    for declaration, value in zip(declarations, checked, strict=True):
        if not isinstance(declaration, Indexes) or not len(value):
            continue
        # A negative index becomes the largest.
        if value.view(np.uint64).max() >= (length := lengths[declaration.target_axis]):
            raise ValueError(f"an index is not within the {length} items of {declaration.target_axis}")
    return checked
