"""The `[shared_limit]` table of a charter or a scenario."""

from typing import Annotated

import msgspec

from gridquorum.protocol.bills import MICROS_PER_CURRENCY
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.money import AccountUnit
from gridquorum.protocol.parameters import MarketParameters
from gridquorum.protocol.payments import MAX_PRICE_MICROS_PER_KWH
from gridquorum.protocol.stored_parameters import ParameterValues
from gridquorum.protocol.units import HEAT, MAX_POWER_W

_PowerKw = Annotated[float, msgspec.Meta(ge=0, le=MAX_POWER_W // 1000)]


class SharedLimitTable(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    max_import_kw: _PowerKw
    max_export_kw: _PowerKw
    # With 0, no plan passes the limits.
    excess_price_per_kwh: Annotated[float, msgspec.Meta(ge=0, le=1e9)] = 0.0

    def __post_init__(self) -> None:
        if max(self.max_import_kw, self.max_export_kw) < 0.001:
            raise ValueError("`max_import_kw` or `max_export_kw` must be above 0")

    @classmethod
    def from_parameters(cls, parameters: MarketParameters) -> "SharedLimitTable":
        limit = parameters.shared_limit
        price = limit.excess_price_micros_per_kwh * parameters.account_unit.value / MICROS_PER_CURRENCY
        return cls(limit.max_import_w / 1000, limit.max_export_w / 1000, price)

    def convert_to_values(self, unit: AccountUnit) -> ParameterValues:
        price_micros = round(self.excess_price_per_kwh * MICROS_PER_CURRENCY / unit.value)
        if self.excess_price_per_kwh and not 0 < price_micros <= MAX_PRICE_MICROS_PER_KWH:
            raise InputError(
                f"`excess_price_per_kwh` = {self.excess_price_per_kwh:g} is out of range for a district "
                f"whose unit of account is {unit.value:g}"
            )
        return {
            "shared_limit.max_import_w": round(1000 * self.max_import_kw),
            "shared_limit.max_export_w": round(1000 * self.max_export_kw),
            "shared_limit.excess_price_micros_per_kwh": price_micros,
        }

    def convert_to_founding_values(self, unit: AccountUnit) -> ParameterValues:
        """Until the limit binds, electricity has no price in the district."""
        starting_prices = 0, MarketParameters().starting_prices[HEAT]
        return self.convert_to_values(unit) | {"starting_prices": starting_prices}
