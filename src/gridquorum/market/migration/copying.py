"""Decodes the records of a frozen layout, and copies them into those of a later one, field by field."""

from collections.abc import Callable
from enum import IntEnum
from functools import cache, partial
from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, Union, get_args, get_origin, get_type_hints

import msgspec
import numpy as np
from numpy.typing import NDArray

from gridquorum.protocol.encoding import decode
from gridquorum.protocol.errors import DecodeError

T = TypeVar("T")

Array = NDArray[Any]
# Values by the name of a field of the later record.
Fields = dict[str, Any]
_Converter = Callable[[Any], Any]


class Layout(msgspec.Struct, frozen=True, array_like=True, forbid_unknown_fields=True):
    """Base of the records that describe an earlier release's state."""


class LayoutMismatchError(TypeError):
    """A record has changed, and the migration does not say how."""


def decode_layout(data: bytes, layout: type[T]) -> T:
    def decode_array(_: Any, value: Any) -> Array:
        dtype, shape, buffer = value
        return np.frombuffer(buffer, dtype).reshape(shape)

    try:
        return msgspec.msgpack.decode(data, type=layout, dec_hook=decode_array)
    except (msgspec.MsgspecError, UnicodeDecodeError, RecursionError) as error:
        raise DecodeError(f"the snapshot is malformed: {error}") from error


def unpack_array(data: bytes, *row_shape: int) -> Array:
    """Return the values of a `packed_` field. The first dimension follows from the length of `data`."""
    return np.frombuffer(data, "<i8").reshape(-1, *row_shape)


def copy_record(old: Layout, new_type: Callable[..., T], /, **overrides: Any) -> T:
    """Give each field without an override the value of `old`'s field of that name, also in nested records.

    Raises LayoutMismatchError if such a field is new or has another type. That depends on the types alone, so
    any state shows it, also one without an instance of the nested record. Only a frozen `new_type` may use
    its defaults, since a default of today's records need not suit a running district.
    """
    converters = _create_field_converters(type(old), new_type, frozenset(overrides))
    return new_type(
        **{name: convert(getattr(old, name)) for name, convert in converters.items()}, **overrides
    )


def copy_fields(old: Layout, new_type: Any, *names: str) -> Fields:
    """Return as overrides the fields of `old` that have moved to `new_type`, which copies another record."""
    old_hints, new_hints = get_type_hints(type(old)), get_type_hints(new_type)
    return {name: _create_converter(old_hints[name], new_hints[name])(getattr(old, name)) for name in names}


@cache
def _create_field_converters(
    old_type: Any, new_type: Any, overridden: frozenset[str], enclosing_types: tuple[Any, ...] = ()
) -> dict[str, _Converter]:
    old_hints, converters = get_type_hints(old_type), {}
    for name, hint in get_type_hints(new_type).items():
        path = f"{new_type.__name__}.{name}"
        if name in overridden or (name not in old_hints and issubclass(new_type, Layout)):
            continue
        if name not in old_hints:
            raise LayoutMismatchError(f"{path} is new, and needs an override in the last migration step")
        try:
            converters[name] = _create_converter(old_hints[name], hint, (*enclosing_types, old_type))
        except LayoutMismatchError as error:
            raise LayoutMismatchError(f"{path}: {error}") from None
    return converters


def _create_converter(old_type: Any, new_type: Any, enclosing_types: tuple[Any, ...] = ()) -> _Converter:
    """`enclosing_types` ends the check of a record that contains itself."""
    create_nested = partial(_create_converter, enclosing_types=enclosing_types)
    origin, old_arguments, new_arguments = get_origin(new_type), get_args(old_type), get_args(new_type)
    if origin is Annotated:
        return create_nested(old_type, new_arguments[0])
    if old_type is msgspec.Raw and new_type is not msgspec.Raw:
        return lambda value: decode(bytes(value), new_type)
    if old_type == new_type or origin is get_origin(old_type) is np.ndarray:
        return lambda value: value
    if origin in (Union, UnionType):
        if old_type is NoneType and NoneType in new_arguments:
            return lambda value: None
        if new_arguments[1:] == (NoneType,):
            is_optional = old_arguments[1:] == (NoneType,)
            convert = create_nested(old_arguments[0] if is_optional else old_type, new_arguments[0])
            return lambda value: None if value is None else convert(value)
    elif origin is get_origin(old_type) is dict:
        convert_key, convert = map(create_nested, old_arguments, new_arguments)
        return lambda value: {convert_key(key): convert(item) for key, item in value.items()}
    elif origin is get_origin(old_type) is tuple and old_arguments[1:] == new_arguments[1:] == (...,):
        convert = create_nested(old_arguments[0], new_arguments[0])
        return lambda value: tuple(map(convert, value))
    elif origin is get_origin(old_type) is tuple and len(old_arguments) == len(new_arguments):
        converters = list(map(create_nested, old_arguments, new_arguments))
        return lambda value: tuple(convert(item) for convert, item in zip(converters, value, strict=True))
    elif isinstance(old_type, type) and isinstance(new_type, type):
        if old_type is int and issubclass(new_type, IntEnum):
            return new_type
        if issubclass(old_type, Layout) and issubclass(new_type, msgspec.Struct | tuple):
            if old_type not in enclosing_types:
                _create_field_converters(old_type, new_type, frozenset(), enclosing_types)
            return lambda value: copy_record(value, new_type)
    raise LayoutMismatchError(
        f"{old_type} has become {new_type}, and needs an override in the last migration step"
    )
