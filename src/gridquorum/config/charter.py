"""The charter: what founders agree on besides their cards."""

from pathlib import Path
from typing import Annotated, Any, Final, NamedTuple, TypeVar

import msgspec
import tomli_w
from msgspec import structs

from gridquorum.config.identifiers import check_identifier
from gridquorum.config.times import Timestamp, convert_to_ms
from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.encoding import Record
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.units import INTERVAL_MS

RecordT = TypeVar("RecordT", bound=Record)

# No parameter can change after the founding, so these refuse seconds typed as milliseconds, and kW as W.
# A roll solve must also end within its interval.
_RANGE_BY_PARAMETER: Final = {
    "balance_tolerance_w": msgspec.Meta(ge=100, le=2**31),
    "min_round_count": msgspec.Meta(ge=0, le=1000),
    "roll_delay_ms": msgspec.Meta(ge=500, le=INTERVAL_MS // 3),
    "solve_timeout_ms": msgspec.Meta(ge=5000, le=INTERVAL_MS // 2),
    "grace_ms": msgspec.Meta(ge=500, le=INTERVAL_MS // 2),
}


class Charter(NamedTuple):
    name: str
    first_interval: int
    parameters: MarketParameters


def _define_table(defaults: Record) -> type[msgspec.Struct]:
    """A record is encoded as an array. This type has the same fields, as a TOML table's optional keys."""
    fields = []
    for field in structs.fields(defaults):
        default = getattr(defaults, field.name)
        field_type = field.type
        if isinstance(default, Record):
            field_type = _define_table(default)
            default = field_type()
        elif field.name in _RANGE_BY_PARAMETER:
            field_type = Annotated[int, _RANGE_BY_PARAMETER[field.name]]
        fields.append((field.name, field_type, default))
    return msgspec.defstruct(type(defaults).__name__, fields, frozen=True, forbid_unknown_fields=True)


def _convert_table(table: msgspec.Struct, defaults: RecordT) -> RecordT:
    values = {
        name: _convert_table(value, getattr(defaults, name)) if isinstance(value, msgspec.Struct) else value
        for name, value in structs.asdict(table).items()
    }
    return structs.replace(defaults, **values)


def format_parameters(parameters: MarketParameters) -> str:
    """Return them as a charter's tables."""
    return tomli_w.dumps({"parameters": _convert_to_table(parameters)})


def _convert_to_table(record: Record) -> dict[str, Any]:
    items = structs.asdict(record).items()
    return {name: _convert_to_table(value) if isinstance(value, Record) else value for name, value in items}


def read_charter(path: Path) -> Charter:
    table_type = _define_table(MarketParameters())
    fields: list[Any] = [
        ("name", str),
        ("start", Timestamp),
        ("typical_price_per_kwh", Annotated[float, msgspec.Meta(gt=0, le=1e6)] | None, None),
        ("parameters", table_type, table_type()),
    ]
    file: Any = read_toml(path, msgspec.defstruct("CharterFile", fields, forbid_unknown_fields=True))
    check_identifier(str(path), "name", file.name)
    first_interval, remainder_ms = divmod(convert_to_ms(file.start), INTERVAL_MS)
    if remainder_ms or first_interval < 1:
        raise InputError(f"{path}, `start`: {file.start.isoformat()} must be on a 15-minute boundary")
    parameters = _convert_table(file.parameters, MarketParameters())
    if file.typical_price_per_kwh is not None:
        if parameters.account_unit_exponent:
            raise InputError(f"{path}: set `typical_price_per_kwh` or `account_unit_exponent`, not both")
        unit = AccountUnit.from_typical_price(file.typical_price_per_kwh)
        parameters = structs.replace(parameters, account_unit_exponent=unit.exponent)
    return Charter(file.name, first_interval, parameters)
