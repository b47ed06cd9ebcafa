"""Formats ledger values as text, CSV cells and JSON."""

import json
from collections.abc import Mapping
from decimal import Decimal
from enum import Enum
from typing import Any, Final

from msgspec import Struct, structs

from gridquorum.protocol.blocks import Header
from gridquorum.protocol.encoding import decode_power_vector, decode_vector64
from gridquorum.protocol.entries import Entry
from gridquorum.protocol.units import PRICE_SCALE

_FORMULA_PREFIXES: Final = ("=", "+", "-", "@")


def escape_cell(text: str) -> str:
    """Keep a spreadsheet from evaluating a member's text as a formula."""
    return f"'{text}" if text.lstrip().startswith(_FORMULA_PREFIXES) or not text[:1].isprintable() else text


def format_decimal(value: int, fraction_digit_count: int) -> str:
    """Return value / 10^fraction_digit_count exactly."""
    return f"{Decimal(value).scaleb(-fraction_digit_count):f}"


def format_block(header: Header, entries: Mapping[int, Entry]) -> str:
    """Return JSON with the header and `entries`, by their index in the block. Prices are in ledger units."""
    fields = {name: value for name, value in structs.asdict(header).items() if name != "outcome_bytes"}
    items = [
        {
            "index": index,
            "signer": item.public_key,
            "type": type(item.payload).__name__,
            "payload": item.payload,
        }
        for index, item in entries.items()
    ]
    return json.dumps(
        _convert({"digest": header.digest, **fields, "outcome": header.outcome, "entries": items})
    )


def _convert(value: Any, name: str = "") -> Any:
    """A vector becomes one list for each market, other bytes become hex, and an enum becomes its name."""
    match value:
        case Struct():
            return _convert(structs.asdict(value))
        case dict():
            return {key: _convert(item, key) for key, item in value.items()}
        case list() | tuple():
            return [_convert(item) for item in value]
        case bytes() if name == "prices":
            return (decode_vector64(value) / PRICE_SCALE).tolist()
        case bytes():
            return decode_power_vector(value).tolist() if name in ("power_w", "shift_w") else value.hex()
        case Enum():
            return value.name.lower()
    return value
