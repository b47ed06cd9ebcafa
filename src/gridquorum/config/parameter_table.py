"""The `[parameters]` table of a TOML file, in the units that the manual gives."""

import math
from collections.abc import Iterator
from fractions import Fraction
from itertools import count
from pathlib import Path
from typing import Annotated, Any, Final, get_args, get_origin

import msgspec
import tomli_w
from msgspec import UNSET, Meta, UnsetType, structs

from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.parameters import RENAMED_PARAMETERS, FixedPoint, MarketParameters
from gridquorum.protocol.stored_parameters import (
    DEFAULT_VALUES,
    RETIRED_DEFAULTS,
    ParameterValues,
    flatten_table,
    get_current_name,
    replace_parameters,
)
from gridquorum.protocol.units import INTERVAL_MS

# These refuse seconds typed as milliseconds, and kW as W. A roll solve must also end within its interval.
# The ledger's own ranges are wider, for tests and benchmarks.
_RANGE_BY_PARAMETER: Final = {
    "balance_tolerance_w": Meta(ge=100, le=2**31),
    "min_round_count": Meta(ge=0, le=1000),
    "roll_delay_ms": Meta(ge=500, le=INTERVAL_MS // 3),
    "solve_timeout_ms": Meta(ge=5000, le=INTERVAL_MS // 2),
    "grace_ms": Meta(ge=500, le=INTERVAL_MS // 2),
}
# A smaller amount, other than 0, was typed in whole units.
_MIN_MICROS: Final = 100


def _list_field_types(record: Record, prefix: str = "") -> Iterator[tuple[str, Any]]:
    for field in structs.fields(record):
        if isinstance(value := getattr(record, field.name), Record):
            yield from _list_field_types(value, f"{prefix}{field.name}.")
        else:
            yield prefix + field.name, field.type


def _find_fixed_point(field_type: Any) -> FixedPoint | None:
    if isinstance(field_type, FixedPoint):
        return field_type
    return next(filter(None, map(_find_fixed_point, get_args(field_type))), None)


_TYPE_BY_NAME: Final = dict(_list_field_types(MarketParameters()))


def define_table_type() -> type[msgspec.Struct]:
    """Return a type with an optional key for every current, renamed and retired parameter."""
    names = [*RETIRED_DEFAULTS, *RENAMED_PARAMETERS, *DEFAULT_VALUES]
    return _define_struct(_nest_values({name: _get_key_type(get_current_name(name)) for name in names}))


def _get_key_type(name: str) -> Any:
    if name in RETIRED_DEFAULTS:
        return int | float | tuple[int | float, ...]
    field_type = _TYPE_BY_NAME[name]
    if _find_fixed_point(field_type):
        return tuple[int | float, int | float] if get_origin(field_type) is tuple else int | float
    return Annotated[int, _RANGE_BY_PARAMETER[name]] if name in _RANGE_BY_PARAMETER else field_type


def _define_struct(types: dict[str, Any]) -> type[msgspec.Struct]:
    fields: list[Any] = [
        (key, (_define_struct(item) if isinstance(item, dict) else item) | UnsetType, UNSET)
        for key, item in types.items()
    ]
    return msgspec.defstruct("Parameters", fields, frozen=True, forbid_unknown_fields=True)


def _nest_values(values: dict[str, Any]) -> dict[str, Any]:
    root: dict[str, Any] = {}
    for name, value in values.items():
        *table_keys, key = name.split(".")
        table = root
        for table_key in table_keys:
            table = table.setdefault(table_key, {})
        table[key] = value
    return root


def convert_table(source: str, table: msgspec.Struct) -> ParameterValues:
    """Return the values that an instance of `define_table_type()` sets, in ledger units by current name."""
    values: ParameterValues = {}
    for key, value in flatten_table(msgspec.to_builtins(table)):
        name = get_current_name(key)
        if name in values:
            raise InputError(f"{source}: `{name}` is set twice, once under its earlier name")
        if name in RETIRED_DEFAULTS:
            is_storable = type(value) is int and type(RETIRED_DEFAULTS[name]) is int and 0 <= value < 1 << 60
            values[name] = value if is_storable else RETIRED_DEFAULTS[name]
        elif (scale := _find_fixed_point(_TYPE_BY_NAME[name])) is None:
            if "_micros_" in name and 0 < value < _MIN_MICROS:
                raise InputError(
                    f"{source}, `{key}`: the unit is a millionth of the unit of account; "
                    f"for {value} units, write {value * 1_000_000}"
                )
            values[name] = value
        elif isinstance(value, tuple):
            values[name] = tuple(_parse_fixed_point(f"{source}, `{key}`", item, scale) for item in value)
        else:
            values[name] = _parse_fixed_point(f"{source}, `{key}`", value, scale)
    try:
        replace_parameters(MarketParameters(), values)
    except DecodeError as error:
        raise InputError(f"{source}: {error}") from error
    return values


def check_parameter_ranges(source: str, parameters: MarketParameters) -> None:
    """Apply the ranges of a `[parameters]` table to values that were not read from one."""
    for name in _RANGE_BY_PARAMETER:
        try:
            msgspec.convert(value := getattr(parameters, name), _get_key_type(name))
        except msgspec.ValidationError as error:
            raise InputError(f"{source}, `{name}` = {value}: {error}") from error


def _parse_fixed_point(location: str, number: float, scale: FixedPoint) -> int:
    """Release 0.1.0 printed and read the ledger's integers. Those beyond the documented range still count."""
    if scale.minimum <= number <= scale.maximum:
        return math.floor(Fraction(str(number)) * (1 << scale.bits))
    if isinstance(number, int) and scale.minimum <= number / 2**scale.bits <= scale.maximum:
        return number
    raise InputError(
        f"{location}: {number} is not between {scale.minimum:g} and {scale.maximum:g} {scale.unit}"
    )


def _format_fixed_point(value: int, scale: FixedPoint) -> float:
    """Return the shortest decimal that is parsed as `value`."""
    exact = Fraction(value, 2**scale.bits)
    decimals = (Fraction(math.ceil(exact * 10**digits), 10**digits) for digits in count())
    return float(next(decimal for decimal in decimals if math.floor(decimal * 2**scale.bits) == value))


def format_parameters(values: ParameterValues) -> str:
    """Return them as a charter's tables."""
    return tomli_w.dumps({"parameters": _nest_values(convert_to_file_units(values))})


def convert_to_file_units(values: ParameterValues) -> dict[str, Any]:
    table: dict[str, Any] = dict(values)
    for name, value in table.items():
        if scale := _find_fixed_point(_TYPE_BY_NAME.get(name)):
            items = [
                _format_fixed_point(item, scale) for item in (value if isinstance(value, tuple) else [value])
            ]
            table[name] = items if isinstance(value, tuple) else items[0]
    return table


def read_parameter_file(path: Path) -> ParameterValues:
    file_type = msgspec.defstruct(
        "ParameterFile", [("parameters", define_table_type())], forbid_unknown_fields=True
    )
    file: Any = read_toml(path, file_type)
    return convert_table(str(path), file.parameters)
