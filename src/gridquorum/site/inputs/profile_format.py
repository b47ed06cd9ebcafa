"""What a user may declare about a profile file whose own header does not say it."""

import re
import unicodedata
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
    # `GBp` is pence, and `GBP` pounds.
    "cent_per_kwh": re.compile(
        r"((?<![a-z])((euro?|usd?)?(ct|cents?)|c|p|rp|pence|øre|öre)|¢|(?-i:GBp|USc|Ct|Cents?))[.€]? ?/ ?kwh",
        re.IGNORECASE,
    ),
}


def normalize_name(name: str) -> str:
    """Column names match without regard to letter case and spacing."""
    return re.sub(r"[\s_]+", "_", unicodedata.normalize("NFKC", name).strip().casefold())


class ProfileFormat(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    time_column: Name | None = None
    time_marks: Literal["start", "end"] | None = None
    date_order: DateOrder | None = None
    # Of the times that have no offset.
    timezone: Name | None = None
    # By column name.
    units: dict[str, Unit] = {}

    def get_unit(self, header_name: str) -> Unit | None:
        """A price's unit may also be in its column's name, as in `Price [EUR/MWh]`."""
        key = normalize_name(header_name)
        declared_units = [unit for name, unit in self.units.items() if normalize_name(name) == key]
        named_units = [unit for unit, pattern in _PRICE_UNIT_PATTERNS.items() if pattern.search(header_name)]
        return self.units.get(header_name) or next(iter(declared_units + named_units), None)


class ProfileSource(ProfileFormat, frozen=True, kw_only=True):
    path: str
