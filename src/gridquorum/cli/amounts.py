"""The options that take an amount of money."""

import re
from decimal import Decimal
from typing import Final

from gridquorum.protocol.errors import InputError

# Many locales write thousands this way.
_AMBIGUOUS_PATTERN: Final = re.compile(r"\+?[1-9]\d{0,2}\.\d{3}")


def parse_signed_amount_micros(option: str, text: str, digit_count: int, max_micros: int) -> int:
    sign = -1 if (text := text.strip()).startswith("-") else 1
    return sign * parse_amount_micros(option, text.removeprefix("-"), digit_count, max_micros)


def parse_amount_micros(option: str, text: str, digit_count: int, max_micros: int) -> int:
    """`digit_count` is the number of decimals that the district's unit of account resolves."""
    if _AMBIGUOUS_PATTERN.fullmatch(text := text.strip()):
        raise InputError(
            f"{option} is {text!r}, whose point may separate thousands or decimals; "
            f"write {text.replace('.', '')} or {text}0"
        )
    try:
        micros = Decimal(text).scaleb(digit_count)
        if 0 <= micros <= max_micros and micros == int(micros):
            return int(micros)
    except ArithmeticError:
        pass
    raise InputError(
        f"{option} is {text!r}; expected an amount with at most {digit_count} decimals, such as 1250.40, "
        f"from 0 to {Decimal(max_micros).scaleb(-digit_count):.0f}"
    )
