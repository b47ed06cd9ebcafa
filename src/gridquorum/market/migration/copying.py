"""Copies the records of an earlier state into today's, field by field."""

from types import NoneType, UnionType
from typing import Annotated, Any, TypeVar, Union, get_args, get_origin

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from gridquorum.protocol.encoding import Record

RecordT = TypeVar("RecordT", bound=Record)

Array = NDArray[Any]
# Values by the name of a field of today's record.
Fields = dict[str, Any]


class Layout(Record, frozen=True):
    """Base of the records that describe an earlier release's state."""


def copy_record(old: Layout, new_type: type[RecordT], **overrides: Any) -> RecordT:
    """A field without an override gets the value of `old`'s field of that name, or else its default."""
    values = {
        field.name: _copy_value(getattr(old, field.name), field.type)
        for field in structs.fields(new_type)
        if field.name in old.__struct_fields__ and field.name not in overrides
    }
    return new_type(**values, **overrides)


def _copy_value(value: Any, new_type: Any) -> Any:
    origin, arguments = get_origin(new_type), get_args(new_type)
    if value is None:
        return None
    if origin in (Annotated, Union, UnionType):
        return _copy_value(value, next(argument for argument in arguments if argument is not NoneType))
    if isinstance(value, Layout):
        return copy_record(value, new_type)
    if origin is dict:
        return {key: _copy_value(item, arguments[1]) for key, item in value.items()}
    if origin is tuple and arguments[-1] is ...:
        return tuple(_copy_value(item, arguments[0]) for item in value)
    if isinstance(value, np.ndarray) and value.dtype == np.int32:  # Powers were int32 under rules 1.
        return value.astype(np.int64)
    return value
