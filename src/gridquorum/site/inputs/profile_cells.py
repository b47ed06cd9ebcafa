"""Parses the numbers of a profile file. A ValueError's message says what is wrong with the cell."""

import re
import unicodedata
from collections.abc import Iterable
from contextlib import suppress

from gridquorum.config.text_files import quote_cell
from gridquorum.site.specification import MAX_MAGNITUDE

# What exports write for a missing number, such as -999 or 9999.9.
MISSING_VALUE_CODES = [
    sign * code
    for sign in (1, -1)
    for code in (MAX_MAGNITUDE, *(float(f"{'9' * n}.{'9' * m}") for n in range(3, 10) for m in range(4)))
]

_UNSIGNED_NUMBER = re.compile(r"(\d+\.?\d*|\.\d+)([eE][+-]?\d+)?")
_DIGIT_OR_ERROR = re.compile(r"[\d#]|err|fehler|^\W*inf", re.IGNORECASE)
_MARK_NAMES = {".": "point", ",": "comma"}
# A mark that cannot be a thousands separator: not three digits after it, or no valid group before it, or
# groups with the other mark before it.
_CERTAIN_DECIMAL_MARK = re.compile(
    r"[.,](?:(?=\d)(?!\d{3}(?!\d))|(?<=\d{4}.)|(?<=(?<![\d.,])0.))"
    r"|(?<=\d\.\d{3}),|(?<=\d,\d{3})\."
)
_AMBIGUOUS_MARK = re.compile(r"(?<![\d.,])[1-9]\d{0,2}[.,]\d{3}(?![\d.,eE])")
# Thousands separators count only where they cannot be a decimal mark.
_GROUPED_INTEGER_PART = {
    ".": re.compile(r"[1-9]\d{0,2}((,\d{3})+(?=\.)|([ ']\d{3})+)"),
    ",": re.compile(r"[1-9]\d{0,2}((\.\d{3})+(?=,)|([ ']\d{3})+)"),
}


def find_decimal_mark(text: str) -> str | None:
    """Return the first point or comma in `text` that can only be a decimal mark."""
    match = _CERTAIN_DECIMAL_MARK.search(text)
    return match.group() if match else None


def choose_decimal_mark(cells: Iterable[str]) -> str | None:
    """Return the mark of the first number that settles it. A remark with a date settles nothing."""
    for cell in cells:
        if mark := find_decimal_mark(cell):
            with suppress(ValueError):
                parse_number(cell, mark)
                return mark
    return None


def has_ambiguous_mark(text: str) -> bool:
    """Whether `text` has a number such as 1.250, which another decimal mark makes a thousand times larger."""
    return _AMBIGUOUS_MARK.search(text) is not None


def is_placeholder(cell: str) -> bool:
    """Whether it is what exports write for a value that is not known yet, unlike an error such as `#REF!`."""
    return _DIGIT_OR_ERROR.search(cell) is None


def parse_number(cell: str, decimal_mark: str | None) -> float:
    """Parse a number as a spreadsheet formats it. `decimal_mark` is None if the file does not settle it."""
    text = unicodedata.normalize("NFKC", cell).replace("\N{MINUS SIGN}", "-")
    # A cent sign changes the scale, so it is refused with every other unit.
    text = "".join(char for char in text if char not in "$€£¥").strip()
    if not text:
        raise ValueError("the cell is empty")
    sign = -1 if text.startswith("-") else 1
    divisor = 100 if text.endswith("%") else 1
    text = (text[1:] if text[0] in "+-" else text).removesuffix("%").strip()
    if decimal_mark and (match := _GROUPED_INTEGER_PART[decimal_mark].match(text)):
        text = re.sub(r"\D", "", match.group()) + text[match.end() :]
    if not _UNSIGNED_NUMBER.fullmatch(text.replace(",", ".")):
        raise ValueError(f"{quote_cell(cell)} is not a number")
    for mark, mark_name in _MARK_NAMES.items():
        if mark in text and decimal_mark is None:
            raise ValueError(
                f"the {mark_name} in {quote_cell(cell)} could be a decimal mark or a thousands separator; "
                "remove the separator or add a fourth decimal"
            )
        if mark in text and decimal_mark and mark != decimal_mark:
            raise ValueError(
                f"{quote_cell(cell)} has a {mark_name}, but the file's decimal mark is a "
                f"{_MARK_NAMES[decimal_mark]}; use one decimal mark and no thousands separator"
            )
    value = sign * float(text.replace(",", ".")) / divisor
    if abs(value) > MAX_MAGNITUDE:
        raise ValueError(f"{quote_cell(cell)} exceeds the largest magnitude, {MAX_MAGNITUDE:g}")
    return value
