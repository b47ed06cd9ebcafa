"""The options that take a meter's four registers."""

from typing import Annotated, Any

import typer

from gridquorum.protocol.errors import InputError
from gridquorum.protocol.registers import REGISTER_MODULUS

RegisterValues = tuple[int, int, int, int]


def _create_option(name: str, subject: str) -> Any:
    text = f"{subject} at --time: electricity drawn and supplied, then heat drawn and supplied."
    return typer.Option(name, metavar="WH WH WH WH", help=text)


OpeningRegisters = Annotated[
    RegisterValues | None, _create_option("--opening-wh", "The new meter's registers")
]
ClosingRegisters = Annotated[
    RegisterValues | None, _create_option("--closing-wh", "The old meter's registers")
]


def check_registers(option: str, registers_wh: RegisterValues | None) -> None:
    if registers_wh and not all(0 <= value_wh < REGISTER_MODULUS for value_wh in registers_wh):
        raise InputError(f"{option} is {registers_wh}; expected four values from 0 to 2^60 - 1")
