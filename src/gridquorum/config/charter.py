"""The charter: what founders agree on besides their cards."""

from pathlib import Path
from typing import Annotated, Any, NamedTuple

import msgspec

from gridquorum.config.identifiers import check_identifier
from gridquorum.config.parameter_table import convert_table, define_table_type
from gridquorum.config.shared_limit_table import SharedLimitTable
from gridquorum.config.times import Timestamp, convert_to_ms
from gridquorum.config.toml_files import read_toml
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.feeder_parents import find_parent_error, store_parents
from gridquorum.protocol.founding_limits import store_limits
from gridquorum.protocol.genesis import Bounds
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.parameters import Currency, MarketParameters
from gridquorum.protocol.stored_parameters import ParameterValues, replace_parameters
from gridquorum.protocol.units import INTERVAL_MS, MARKETS, MAX_POWER_W

_PowerKw = Annotated[float, msgspec.Meta(ge=0, le=MAX_POWER_W // 1000)]


class _FlowLimits(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_draw_kw: _PowerKw
    max_supply_kw: _PowerKw
    # The least to which the feeder's owner may restrict each limit. By default it may not lower it.
    firm_draw_kw: _PowerKw | None = None
    firm_supply_kw: _PowerKw | None = None

    def __post_init__(self) -> None:
        if (self.firm_draw_kw or 0) > self.max_draw_kw or (self.firm_supply_kw or 0) > self.max_supply_kw:
            raise ValueError(
                "`firm_draw_kw` and `firm_supply_kw` must not exceed `max_draw_kw` and `max_supply_kw`"
            )

    def convert_to_bounds(self) -> tuple[Bounds, Bounds | None]:
        limits_kw, firm_kw = (self.max_draw_kw, self.max_supply_kw), (self.firm_draw_kw, self.firm_supply_kw)
        lowest_kw = (limit if firm is None else firm for limit, firm in zip(limits_kw, firm_kw, strict=True))
        bounds, firm_bounds = (Bounds(*(round(1000 * kw) for kw in pair)) for pair in (limits_kw, lowest_kw))
        return bounds, None if firm_kw == (None, None) else firm_bounds


class _Feeder(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    id: str
    parent: str | None = None
    electricity: _FlowLimits | None = None
    heat: _FlowLimits | None = None


class Charter(NamedTuple):
    name: str
    first_interval: int
    # Only those that the file sets.
    parameter_values: ParameterValues
    # Those whose limits and parents are among `parameter_values`.
    feeder_ids: tuple[str, ...] = ()


def read_charter(path: Path) -> Charter:
    table_type = define_table_type()
    fields: list[Any] = [
        ("name", str),
        ("start", Timestamp),
        ("typical_price_per_kwh", Annotated[float, msgspec.Meta(gt=0, le=1e6)] | None, None),
        ("currency", Currency, ""),
        ("feeders", tuple[_Feeder, ...], ()),
        ("shared_limit", SharedLimitTable | None, None),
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
    if file.shared_limit is not None:
        if any(name.startswith("shared_limit.") for name in values):
            raise InputError(f"{path}: set `shared_limit` or `parameters.shared_limit`, not both")
        unit = replace_parameters(MarketParameters(), values).account_unit
        values = file.shared_limit.convert_to_founding_values(unit) | values
    feeder_ids = tuple(feeder.id for feeder in file.feeders)
    for feeder in file.feeders:
        if feeder_ids.count(feeder.id) > 1:
            raise InputError(f"{path}: two `feeders` have the `id` {feeder.id!r}")
        for market in MARKETS:
            if limits := getattr(feeder, market):
                values |= store_limits(feeder.id, market, *limits.convert_to_bounds())
    parents = {feeder.id: feeder.parent for feeder in file.feeders}
    if error := find_parent_error(parents):
        raise InputError(f"{path}, {error}")
    values |= store_parents(parents)
    return Charter(file.name, first_interval, values, feeder_ids)
