"""The charter: what founders agree on besides their cards."""

from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from gridquorum.config.identifiers import check_identifier
from gridquorum.config.parameter_table import convert_table, define_table_type
from gridquorum.config.times import Timestamp, convert_to_ms
from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.parameters import Currency
from gridquorum.protocol.stored_parameters import ParameterValues
from gridquorum.protocol.units import INTERVAL_MS


class Charter(NamedTuple):
    name: str
    first_interval: int
    # Only those that the file sets.
    parameter_values: ParameterValues


def read_charter(path: Path) -> Charter:
    table_type = define_table_type()
    fields: list[Any] = [
        ("name", str),
        ("start", Timestamp),
        ("typical_price_per_kwh", Annotated[float, msgspec.Meta(gt=0, le=1e6)] | None, None),
        ("currency", Currency, ""),
        ("parameters", table_type, table_type()),
    ]
    file: Any = read_toml(path, msgspec.defstruct("CharterFile", fields, forbid_unknown_fields=True))
    check_identifier(str(path), "name", file.name)
    first_interval, remainder_ms = divmod(convert_to_ms(file.start), INTERVAL_MS)
    if remainder_ms or first_interval < 1:
        raise InputError(f"{path}, `start`: {file.start.isoformat()} must be on a 15-minute boundary")
    values = convert_table(str(path), file.parameters)
    if file.currency:
        values["currency"] = file.currency
    if file.typical_price_per_kwh is not None:
        if values.get("account_unit_exponent"):
            raise InputError(f"{path}: set `typical_price_per_kwh` or `account_unit_exponent`, not both")
        unit = AccountUnit.from_typical_price(file.typical_price_per_kwh)
        values["account_unit_exponent"] = unit.exponent
        values.setdefault(
            "billing.price_cap_micros_per_kwh", unit.compute_price_cap(file.typical_price_per_kwh)
        )
    return Charter(file.name, first_interval, values)
