"""The options that take an amount of money."""

from decimal import Decimal

from gridquorum.protocol.errors import InputError


def parse_amount_micros(option: str, text: str, digit_count: int, max_micros: int) -> int:
    """`digit_count` is the number of decimals that the district's unit of account resolves."""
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
