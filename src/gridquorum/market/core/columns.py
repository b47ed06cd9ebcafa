"""The state's columns: fields with one row per site, feeder or meter, which grow when one is added.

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
    METER = auto()
    # Of the gap checks.
    BALANCE = auto()


@dataclass(frozen=True)
class Column:
    axis: Axis
    # Fills a new row of an array, or is the new item of a tuple. A new packed row is zero.
    default: Any = 0
    # The array's dimension that has the rows.
    dimension: int = 0


BY_SITE: Final = Column(Axis.SITE)
BY_FEEDER: Final = Column(Axis.FEEDER)
BY_METER: Final = Column(Axis.METER)
# For arrays that end with the market.
BY_METER_AND_MARKET: Final = Column(Axis.METER, dimension=-2)
BY_BALANCE_AND_MARKET: Final = Column(Axis.BALANCE, dimension=-2)
PackedBySite = Annotated[bytes, BY_SITE]
# Annotates a field whose record aligns its own rows, so that `add_rows` leaves it as it is.
SELF_ALIGNED: Final = "self-aligned"


def add_rows(record: RecordT, axis: Axis, index: int | None = None) -> RecordT:
    """Add a default row to every column along `axis`: at `index`, or else at its end.

    Packed bytes need the index of their end.
    """

    def extend_value(value: Any, value_type: Any) -> Any:
        if value is None:
            return value
        origin, arguments = get_origin(value_type), get_args(value_type)
        if isinstance(value, Record):
            return add_rows(value, axis, index)
        if origin is Annotated:
            for column in arguments[1:]:
                if isinstance(column, Column) and column.axis == axis:
                    return _add_row(value, column, index)
        if origin in (Annotated, Union, UnionType):
            return extend_value(value, next(argument for argument in arguments if argument is not NoneType))
        if origin is dict:
            return {key: extend_value(item, arguments[1]) for key, item in value.items()}
        if origin is tuple and arguments[-1] is ...:
            return tuple([extend_value(item, arguments[0]) for item in value])
        return value

    fields = _list_column_fields(type(record), axis)
    return structs.replace(
        record, **{name: extend_value(getattr(record, name), hint) for name, hint in fields}
    )


@cache
def _list_column_fields(record_type: type[Record], axis: Axis) -> list[tuple[str, Any]]:
    """The other fields hold a record per site or meter, which are too many to visit for each new row."""
    fields = structs.fields(record_type)
    return [(field.name, field.type) for field in fields if _has_column(field.type, axis, set())]


def _has_column(hint: Any, axis: Axis, visited_types: set[type]) -> bool:
    if isinstance(hint, Column):
        return hint.axis == axis
    parts = get_args(hint)
    if isinstance(hint, type) and issubclass(hint, Record) and hint not in visited_types:
        visited_types.add(hint)
        parts = tuple(field.type for field in structs.fields(hint))
    return SELF_ALIGNED not in parts and any(_has_column(part, axis, visited_types) for part in parts)


def _add_row(values: Any, column: Column, index: int | None) -> Any:
    if isinstance(values, bytes):
        return values + bytes(len(values) // (index or 1))
    if isinstance(values, tuple):
        return (*values, column.default)
    return np.insert(
        values, values.shape[column.dimension] if index is None else index, column.default, column.dimension
    )
