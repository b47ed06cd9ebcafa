"""The state's columns: fields with one row per site or per feeder, which grow when one is added.

A column declares itself and its default in its type, as in `Annotated[Int64Array, BY_SITE]`. It may be an
array, a tuple or, by site, packed bytes, at any depth of records, tuples and dictionaries.
"""

from dataclasses import dataclass
from enum import Enum, auto
from functools import cache
from types import NoneType, UnionType
from typing import Annotated, Any, Final, TypeVar, Union, get_args, get_origin

import numpy as np
from msgspec import structs

from gridquorum.protocol.encoding import Record

RecordT = TypeVar("RecordT", bound=Record)


class Axis(Enum):
    SITE = auto()
    FEEDER = auto()


@dataclass(frozen=True)
class Column:
    axis: Axis
    # Fills a new row of an array, or is the new item of a tuple. A new packed row is zero.
    default: Any = 0


BY_SITE: Final = Column(Axis.SITE)
BY_FEEDER: Final = Column(Axis.FEEDER)
PackedBySite = Annotated[bytes, BY_SITE]


def append_rows(record: RecordT, axis: Axis, row_count: int) -> RecordT:
    """Append a default row to every column along `axis`. Each has `row_count` rows so far."""

    def extend_value(value: Any, value_type: Any) -> Any:
        origin, arguments = get_origin(value_type), get_args(value_type)
        if value is None:
            return None
        if isinstance(value, Record):
            return append_rows(value, axis, row_count)
        if origin is Annotated:
            for column in arguments[1:]:
                if isinstance(column, Column) and column.axis == axis:
                    return _append_row(value, column.default, row_count)
        if origin in (Annotated, Union, UnionType):
            return extend_value(value, next(argument for argument in arguments if argument is not NoneType))
        if origin is dict:
            return {key: extend_value(item, arguments[1]) for key, item in value.items()}
        if origin is tuple and arguments[-1] is ...:
            return tuple([extend_value(item, arguments[0]) for item in value])
        return value

    values = {name: extend_value(getattr(record, name), hint) for name, hint in _list_fields(type(record))}
    return structs.replace(record, **values)


@cache
def _list_fields(record_type: type[Record]) -> list[tuple[str, Any]]:
    return [(field.name, field.type) for field in structs.fields(record_type)]


def _append_row(column: Any, default: Any, row_count: int) -> Any:
    if isinstance(column, bytes):
        return column + bytes(len(column) // row_count)
    if isinstance(column, tuple):
        return (*column, default)
    return np.concatenate((column, np.full((1, *column.shape[1:]), default, column.dtype)))
