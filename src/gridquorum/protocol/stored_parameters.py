"""How a genesis and a ledger store parameters, independently of the fields that `MarketParameters` has today.

A parameter's name is its path, such as `metering.feeder_loss_ppm`. A release may add, move and remove fields:
a stored name that it lacks has no effect, and a field without a stored value has its default. Defaults are
therefore permanent. A parameter whose default, unit or meaning changes needs a new name.
"""

from collections.abc import Iterator, Mapping
from typing import Any, Final, TypeVar

import msgspec
from msgspec import structs

from gridquorum.protocol.encoding import Record
from gridquorum.protocol.errors import DecodeError
from gridquorum.protocol.parameters import RENAMED_PARAMETERS, MarketParameters

RecordT = TypeVar("RecordT", bound=Record)

ParameterValue = int | bool | str | tuple[int, ...]
ParameterValues = dict[str, ParameterValue]
# The values of `_POSITIONAL_DEFAULTS`, then a map of the other parameters if any differs from its default.
StoredParameters = tuple[int | tuple[int, ...] | ParameterValues, ...]

# The layout of the first release. It is permanent, since fingerprints cover it.
_POSITIONAL_DEFAULTS: Final[dict[str, Any]] = {
    "balance_tolerance_w": 10_000,
    "min_round_count": 0,
    "checkpoint_block_count": 128,
    "roll_delay_ms": 3_000,
    "solve_timeout_ms": 60_000,
    "grace_ms": 2_000,
    "min_solve_spacing_ms": 60_000,
    "starting_prices": (2_516_582, 838_860),
    "cold_level": 1 << 17,
    "warm_level": 1 << 16,
    "infeasible_price": 1 << 32,
    "metering": {
        "meter_tolerance_ppm": 15_000,
        "meter_noise_ppm": 3_000,
        "feeder_loss_ppm": 0,
        "drift_threshold_ppm": 5_000,
        "drift_solve_spacing_ms": 300_000,
        "shift_cap_ppm": 50_000,
        "meter_shift_cap_ppm": 20_000,
        "min_meter_shift_cap_w": 100_000,
        "deviation_adder_micros_per_kwh": 30_000,
        "deposit_micros_per_kw": 1_000_000,
    },
    "account_unit_exponent": 0,
}


def flatten_table(table: Mapping[str, Any] | Record, prefix: str = "") -> Iterator[tuple[str, Any]]:
    """Yield the path and the value of each leaf."""
    for key, value in (structs.asdict(table) if isinstance(table, Record) else table).items():
        if isinstance(value, Record | Mapping):
            yield from flatten_table(value, f"{prefix}{key}.")
        else:
            yield prefix + key, value


def get_current_name(name: str) -> str:
    return RENAMED_PARAMETERS.get(name, name)


DEFAULT_VALUES: Final[ParameterValues] = dict(flatten_table(MarketParameters()))
# Charters may still set these. They enter the fingerprint and have no effect.
RETIRED_DEFAULTS: Final[ParameterValues] = {
    name: default
    for name, default in flatten_table(_POSITIONAL_DEFAULTS)
    if get_current_name(name) not in DEFAULT_VALUES
}


def store_parameters(parameters: MarketParameters | ParameterValues) -> StoredParameters:
    given = parameters if isinstance(parameters, dict) else dict(flatten_table(parameters))
    values: dict[str, Any] = RETIRED_DEFAULTS | DEFAULT_VALUES | given

    def pop_values(layout: dict[str, Any], prefix: str) -> tuple[Any, ...]:
        return tuple(
            pop_values(item, f"{key}.")
            if isinstance(item, dict)
            else values.pop(get_current_name(prefix + key))
            for key, item in layout.items()
        )

    positional = pop_values(_POSITIONAL_DEFAULTS, "")
    named = {name: value for name, value in sorted(values.items()) if value != DEFAULT_VALUES.get(name)}
    return (*positional, named) if named else positional


def load_parameters(stored: StoredParameters) -> MarketParameters:
    """Raises DecodeError if `stored` has another layout, or a value is outside its field's range."""
    *positional, named = stored if stored and isinstance(stored[-1], dict) else (*stored, {})
    table: dict[str, Any] = {}
    try:
        for (key, default), value in zip(_POSITIONAL_DEFAULTS.items(), positional, strict=True):
            table[key] = dict(zip(default, value, strict=True)) if isinstance(default, dict) else value  # type: ignore[arg-type]
    except (TypeError, ValueError) as error:
        raise DecodeError("the stored parameters have an unknown layout") from error
    return replace_parameters(MarketParameters(), dict(flatten_table(table | named)))  # type: ignore[operator]


def replace_parameters(parameters: MarketParameters, values: ParameterValues) -> MarketParameters:
    """Raises DecodeError if a value is outside its field's range."""
    return _replace_fields(parameters, {get_current_name(name): value for name, value in values.items()}, "")


def _replace_fields(record: RecordT, values: ParameterValues, prefix: str) -> RecordT:
    changes: dict[str, Any] = {}
    for field in structs.fields(record):
        name, value = prefix + field.name, getattr(record, field.name)
        if isinstance(value, Record):
            changes[field.name] = _replace_fields(value, values, f"{name}.")
        elif name in values:
            try:
                changes[field.name] = msgspec.convert(values[name], field.type)
            except msgspec.ValidationError as error:
                raise DecodeError(f"parameter `{name}`: {error}") from error
    return structs.replace(record, **changes)
