"""What a user may declare about a profile file whose own header does not say it."""

import re
from collections.abc import Mapping
from typing import Final, Literal

import msgspec

from gridquorum.site.specification import Name

Unit = Literal["per_kwh", "cent_per_kwh", "per_mwh", "w", "kw", "mw", "wh", "kwh", "mwh"]
DateOrder = Literal["day_first", "month_first"]

# To a price per kWh, to kW or to kWh.
UNIT_FACTORS: Final[Mapping[Unit, float]] = {
    "per_kwh": 1.0,
    "cent_per_kwh": 0.01,
    "per_mwh": 0.001,
    "w": 0.001,
    "kw": 1.0,
    "mw": 1000.0,
    "wh": 0.001,
    "kwh": 1.0,
    "mwh": 1000.0,
}
ENERGY_UNITS: Final = ("wh", "kwh", "mwh")
_PRICE_UNIT_PATTERNS: Final[Mapping[Unit, re.Pattern[str]]] = {
    "per_mwh": re.compile(r"/ ?mwh", re.IGNORECASE),
    "cent_per_kwh": re.compile(r"(\b(c|ct|cents?|p|pence|øre|öre|rp)|¢)\.? ?/ ?kwh", re.IGNORECASE),
}


class ProfileFormat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    time_column: Name | None = None
    time_marks: Literal["start", "end"] | None = None
    date_order: DateOrder | None = None
    # Of the times that have no offset.
    timezone: Name | None = None
    # By column name.
    units: dict[str, Unit] = {}

    def get_unit(self, column_name: str) -> Unit | None:
        """A price's unit may also be in its column's name, as in `Price [EUR/MWh]`."""
        named_units = (unit for unit, pattern in _PRICE_UNIT_PATTERNS.items() if pattern.search(column_name))
        return self.units.get(column_name) or next(named_units, None)


class ProfileSource(ProfileFormat, frozen=True, kw_only=True):
    path: str
