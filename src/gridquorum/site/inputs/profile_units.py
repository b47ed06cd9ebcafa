"""The units of a profile's columns, and how a file's header or its row of units states them."""

import re
import unicodedata
from collections.abc import Mapping
from typing import Final, Literal, NamedTuple

Quantity = Literal["price", "power", "energy", "temperature", "ratio", "irradiance"]
Unit = Literal[
    "per_kwh",
    "cent_per_kwh",
    "per_mwh",
    "w",
    "kw",
    "mw",
    "wh",
    "kwh",
    "mwh",
    "celsius",
    "fahrenheit",
    "kelvin",
    "fraction",
    "percent",
    "w_per_m2",
]


class Conversion(NamedTuple):
    """`factor * value + offset` is a price per kWh, kW, degrees Celsius or a fraction."""

    quantity: Quantity
    factor: float = 1.0
    offset: float = 0.0
    # The result is then kWh, which the row's duration turns into kW unless it is a store's level.
    is_energy: bool = False

    @property
    def is_identity(self) -> bool:
        return self == Conversion(self.quantity)


CONVERSIONS: Final[Mapping[Unit, Conversion]] = {
    "per_kwh": Conversion("price"),
    "cent_per_kwh": Conversion("price", 0.01),
    "per_mwh": Conversion("price", 0.001),
    "w": Conversion("power", 0.001),
    "kw": Conversion("power"),
    "mw": Conversion("power", 1000.0),
    "wh": Conversion("power", 0.001, is_energy=True),
    "kwh": Conversion("power", is_energy=True),
    "mwh": Conversion("power", 1000.0, is_energy=True),
    "celsius": Conversion("temperature"),
    "fahrenheit": Conversion("temperature", 5 / 9, -160 / 9),
    "kelvin": Conversion("temperature", offset=-273.15),
    "fraction": Conversion("ratio"),
    "percent": Conversion("ratio", 0.01),
    "w_per_m2": Conversion("irradiance"),
}


def _compile_patterns(pattern_by_unit: Mapping[Unit, str]) -> Mapping[Unit, re.Pattern[str]]:
    return {unit: re.compile(pattern, re.IGNORECASE) for unit, pattern in pattern_by_unit.items()}


_DEGREES: Final = r"(?:[°º˚]|deg(?:rees?)?\.?|(?<![a-z])grad)[ _]*"
_CELSIUS_NAME: Final = re.compile(rf"celsius|℃|{_DEGREES}c(?![a-z])|[(\[{{]o?c[)\]}}]|_c$", re.IGNORECASE)
# These are certain wherever they stand in a column's name.
_NAME_PATTERNS: Final = _compile_patterns(
    {
        "per_mwh": r"/ ?mwh",
        # `GBp` is pence, and `GBP` pounds.
        "cent_per_kwh": r"((?<![a-z])((euro?|usd?)?(ct|cents?)|c|p|rp|pence|øre|öre)|¢"
        r"|(?-i:GBp|USc|Ct|Cents?))[.€]? ?/ ?kwh",
        "fahrenheit": rf"fahrenheit|℉|{_DEGREES}f(?![a-z])",
        "kelvin": rf"kelvin|{_DEGREES}k(?![a-z])",
    }
)
# These must be a whole cell of the row of units.
_CELL_PATTERNS: Final = _compile_patterns(
    {
        "per_kwh": r"(?:[a-z]{3}|euro|kr|fr|[$€£¥])\.? ?/ ?kwh",
        "w": r"w(?:[ _]?(?:el|th))?",
        "kw": r"kw(?:[ _]?(?:el|th))?",
        # `mW` would be a billion times less.
        "mw": r"(?!(?-i:mW))mw(?:[ _]?(?:el|th))?",
        "wh": r"wh(?:[ _]?(?:el|th))?",
        "kwh": r"kwh(?:[ _]?(?:el|th))?",
        "mwh": r"(?!(?-i:mWh))mwh(?:[ _]?(?:el|th))?",
        "celsius": rf"(?:{_DEGREES}|o)?c(?:elsius)?",
        "fahrenheit": r"o?f",
        "kelvin": r"k",
        "fraction": r"p\.?u\.?|per[ _-]unit|fraction|kw ?/ ?kwp?",
        "percent": r"%|percent",
        "w_per_m2": r"w ?(?:/ ?m\^?2|m\^?[-\N{MINUS SIGN}]2)",
    }
)
# Units in which fuel and heat are metered and priced.
_FUEL_UNITS: Final = r"(?:k|mm?)?btuh?|d?therms?|dth|[kmg]j|n?m[3³]|[cm]cf|gal(?:lons?)?|lit(?:re|er)s?"
# These suggest a unit, but may mean something else, so the user must declare it.
_SUGGESTIVE_NAME_PATTERNS: Final[Mapping[Quantity, re.Pattern[str]]] = {
    "power": re.compile(
        r"(?<![a-z/])wh(?![a-z])|(?<!/)[km]wh"
        r"|(?<![a-z])watts?(?![a-z])|(?-i:(?<=[a-z])(?:MW(?![a-z])|W$))"
        rf"|(?<![a-z/])(?:[mg]w(?:el?|th)?|gwh|[km]var?|amp(?:ere)?s|{_FUEL_UNITS})(?![a-z])"
        # Elsewhere in a name, these letters may be a label, as in `W wing` or `hp` for a heat pump.
        r"|(?<![^\W_])(?<!/)w$|(?<=[(\[])(?:w|va|var|a|l|kg|hp|tons?)(?=[)\]])",
        re.IGNORECASE,
    ),
    "energy": re.compile(
        rf"(?<![a-z])(?:[mg]?wh|{_FUEL_UNITS}|pct|percent|soc(?!.*kwh))(?![a-z])|(?-i:MWh)|%", re.IGNORECASE
    ),
    "price": re.compile(
        r"mwh|(?<![a-z])(c€|((euro?|usd?)?(ct|cents?)|pence|gbx|rappen|øre|öre|(?-i:GBp|USc))(?![a-z]))"
        r"|(?-i:(?<=[a-z])(Ct|Cents?|Pence)(?![a-z]))|¢"
        rf"|(?:/ ?|(?<![a-z])per[\s_-]*)(?:{_FUEL_UNITS}|g?wh|l|kg|t|tonnes?)(?![a-z])|(?<![a-z])mills(?=/)"
        # Elsewhere in a name, these letters may be a label, as in `zone_c` or the quantile `p50`.
        r"|(?<![a-z])(p|c|rp|ore|gr)[\s_./-]*(per[\s_-]*)?kwh|(?<=[(\[])(?-i:p|c)(?=[)\]])",
        re.IGNORECASE,
    ),
    "temperature": re.compile(
        r"(?:(?<=[\W_])|(?<=temp)|(?<=tmp)|(?-i:(?<=[a-z])(?=[FK])))(?:fahr|[fk])(?![^\W_])",
        re.IGNORECASE,
    ),
}
_PERCENT_NAME: Final = re.compile(
    r"%|(?:(?<![a-z])(?:pct|per ?cent|prozent)|(?-i:Pct|Percent))(?!ile?|l\b)", re.IGNORECASE
)
_KILOWATT_NAME: Final = re.compile(r"(?<![a-z])kw(?![a-z])|(?-i:(?<=[a-z])K[wW](?![a-z]))", re.IGNORECASE)
# Weather services and controllers store temperatures as whole tenths.
_TENTHS_NAME: Final = re.compile(r"tenths|(?<![\d.])(?:0[.,]1|1/10)(?!\d)|(?<![a-z])x10(?!\d)", re.IGNORECASE)
_NO_UNIT: Final = ("", "-", "\N{EN DASH}", "1")


def find_named_unit(column_name: str) -> Unit | None:
    """Return the unit in a name such as `Price [EUR/MWh]` or `temp_degF`."""
    unit = next((unit for unit, pattern in _NAME_PATTERNS.items() if pattern.search(column_name)), None)
    # A name with two temperature scales only suggests the other one.
    is_temperature = unit is not None and CONVERSIONS[unit].quantity == "temperature"
    return None if is_temperature and names_celsius(column_name) else unit


def find_fahrenheit(text: str) -> str | None:
    """Return the first mention of that scale in `text`."""
    return match.group() if (match := _NAME_PATTERNS["fahrenheit"].search(text)) else None


def names_celsius(column_name: str) -> bool:
    return _CELSIUS_NAME.search(column_name) is not None


def names_percent(column_name: str) -> bool:
    """A name such as `P90 % (kW)` states its unit, and the percentage is a label."""
    return bool(_PERCENT_NAME.search(column_name)) and not _KILOWATT_NAME.search(column_name)


def find_suggested_unit(column_name: str, quantity: Quantity) -> str | None:
    """Return the part of a name that suggests another unit of `quantity` than the product's own."""
    if quantity == "temperature" and (match := _TENTHS_NAME.search(column_name)):
        return match.group()
    if quantity == "power" and _KILOWATT_NAME.search(column_name) and "kwh" not in column_name.lower():
        return None
    if quantity == "temperature" and names_celsius(column_name):
        return find_fahrenheit(column_name)
    pattern = _SUGGESTIVE_NAME_PATTERNS.get(quantity)
    return match.group() if pattern and (match := pattern.search(column_name)) else None


def parse_unit(cell: str) -> Unit | None:
    """Parse a cell of a row of units. Raise a ValueError if it holds anything else."""
    text = unicodedata.normalize("NFKC", cell).strip(" ()[]").removeprefix("in ")
    if text in _NO_UNIT:
        return None
    whole_units = (unit for unit, pattern in _CELL_PATTERNS.items() if pattern.fullmatch(text))
    if unit := find_named_unit(cell) or next(whole_units, None):
        return unit
    raise ValueError("unknown unit")
