"""Finds the units that a profile file states for its columns: in names, a row, a column or a title."""

import re
from collections.abc import Mapping, Sequence
from contextlib import suppress
from typing import Final, NamedTuple

from gridquorum.config.text_files import quote_cell
from gridquorum.protocol.errors import InputError
from gridquorum.site.inputs.profile_format import ProfileFormat, normalize_name
from gridquorum.site.inputs.profile_units import CONVERSIONS, Unit, find_named_unit, parse_unit

_UNIT_COLUMN: Final = re.compile(
    r"(?:(?:value|wert|measurement)_|(.+)_)?(?:units?|uom|(?:ma(?:ss|ß))?einheit|eenheid|unité)(?:_of_measure\w*)?"
)
# A title's other units, such as `W` or `%`, are as likely to be words or labels.
_TITLE_UNIT: Final = re.compile(
    r"(?P<mark>\bin |\b(?:units?|einheit|eenheid)\W+)?(?<![^\W\d])"
    r"(?P<unit>(?:[^\W\d]+|[€$£¢])\.? ?(?:/|\bper) ?[km]wh|[km]wh|(?-i:Wh)|[km]w)\b",
    re.IGNORECASE,
)
# After the unit of a total or a rating, as in `Total in kWh;4800`. A date is no such figure.
_FOLLOWING_FIGURE: Final = re.compile(r"[)\]\"\s:;,=|]+(?!\d+[-./]\d+[-./]\d)[-+]?\d")
# Without `in` or `unit`, a unit must end a title of one cell that has no number.
_PLAIN_TITLE_START: Final = re.compile(r"(?!.*(?:total|summe|annual|jahres))[^\d;,|\t]*", re.IGNORECASE)
_PLAIN_TITLE_END: Final = re.compile(r"(?:/ ?15 ?min)?[)\].\"\s;,|]*")
_TITLE_UNITS: Final = ("wh", "kwh", "mwh", "kw", "mw", "per_mwh", "cent_per_kwh")
_UNIT_SUFFIX: Final = re.compile(r"(?:_?(?:[km]?wh?|eur|usd|gbp|chf|ct|cent|per|in|m2|pct|percent))+")


class Statement(NamedTuple):
    """A cell that states a unit."""

    location: str
    cell: str
    # The normalized name of its column; None if the file does not say which one it concerns.
    column_key: str | None = None
    is_title: bool = False


def find_unit_columns(header: Sequence[str], value_indexes: Mapping[str, int]) -> dict[int, str | None]:
    """Return by index each column of units, with the `column_key` of its statements."""
    matches = {index: _UNIT_COLUMN.fullmatch(normalize_name(name)) for index, name in enumerate(header)}
    return {
        index: match[1] for index, match in matches.items() if match and index not in value_indexes.values()
    }


def list_title_statements(source: str, lines: Sequence[str]) -> list[Statement]:
    statements = []
    for number, line in enumerate(lines, start=1):
        for match in _TITLE_UNIT.finditer(line):
            text, end = re.sub(r"(?i) ?\bper ?", "/", match["unit"]), match.end()
            if match["mark"]:
                is_stated = not _FOLLOWING_FIGURE.match(line, end)
            else:
                is_stated = bool(
                    _PLAIN_TITLE_START.fullmatch(line, 0, match.start())
                    and _PLAIN_TITLE_END.fullmatch(line, end)
                )
            if is_stated and _parse_cell(text) in _TITLE_UNITS:
                statements.append(Statement(f"{source}, line {number}", text, is_title=True))
    # Values are in kW by default, so that unit matters only as a contradiction.
    return statements if any(_parse_cell(item.cell) != "kw" for item in statements) else []


def choose_unit(
    layout: ProfileFormat, name: str, statements: Sequence[Statement], column_count: int
) -> tuple[Unit | None, bool]:
    """Return the unit of `name`, one of `column_count` columns of numbers, and whether the file states it."""
    if (declared := layout.get_unit(name)) is None:
        return (unit := _find_stated_unit(name, statements, column_count)), unit is not None
    if layout.is_shared:
        # The declaration has seen the name. It also settles what the file leaves unclear, as a title does.
        statements = [item for item in statements if not item.is_title]
        with suppress(InputError):
            if (unit := _find_stated_unit(name, statements, column_count)) not in (
                None,
                find_named_unit(name),
            ):
                return unit, True
    return declared, False


def is_name_with_unit(header_name: str, name: str) -> bool:
    """Whether `header_name` is `name` followed by a unit, in any spelling."""
    stem, bracket, _ = header_name.replace("[", "(").partition("(")
    stem_key, header_key, key = (
        "_".join(re.findall(r"[^\W_]+", normalize_name(item))) for item in (stem, header_name, name)
    )
    if bracket and stem_key == key:
        text = header_name[len(stem) :]
        return any(map(_parse_cell, (text, *text.split())))
    return header_key.startswith(f"{key}_") and _UNIT_SUFFIX.fullmatch(header_key[len(key) :]) is not None


def _parse_cell(cell: str) -> Unit | None:
    with suppress(ValueError):
        return parse_unit(cell)
    return None


def _find_stated_unit(name: str, statements: Sequence[Statement], column_count: int) -> Unit | None:
    unit, source = find_named_unit(name), "the name"
    own = [item for item in statements if item.column_key == normalize_name(name)]
    has_own_unit = unit or any(_parse_cell(item.cell) for item in own)
    for item in own + [item for item in statements if item.column_key is None and not has_own_unit]:
        location, cell = f"{item.location}, column {name!r}", quote_cell(item.cell)
        try:
            stated = parse_unit(item.cell)
        except ValueError:
            raise InputError(
                f"{location}: the cell {cell} is not a known unit; declare the column's `units`, or remove it"
            ) from None
        if stated and item.column_key is None and column_count > 1:
            # The checks of the devices know which columns are temperatures.
            if CONVERSIONS[stated].quantity == "temperature":
                continue
            raise InputError(
                f"{location}: it is unclear which column has the unit {cell}; declare its `units`"
            )
        if stated and unit and stated != unit:
            raise InputError(f"{location}: {cell} contradicts the unit in {source}; declare its `units`")
        if stated and not unit:
            unit, source = stated, item.location.rpartition(", ")[2]
    return unit
