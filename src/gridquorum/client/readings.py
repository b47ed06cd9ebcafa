"""Signed meter readings as text: one Base64 entry per line."""

import base64
from typing import Final, NamedTuple

from gridquorum.protocol.encoding import Digest
from gridquorum.protocol.entries import Entry, parse_entry
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.payloads import Reading

CAUSE_BY_REASON: Final = {
    "IMPLAUSIBLE_REGISTER": (
        "a register has no value, fell, or rose faster than the meter's card allows; pass cumulative Wh, and "
        "check the card's rating, resolutions and update times"
    ),
    "METER_SUSPENDED": (
        "the meter is suspended; rebase it with `gridquorum member exchange-meter`, "
        "or stop it if its site has left and has had its final bill"
    ),
    "FUTURE_READING": "the reading's time is ahead of the ledger's; check this machine's clock",
    "STALE_READING": "the meter's first readings are dated too early; check the meter's clock",
    "REPLAY": (
        "the ledger has a later reading of this meter; if that repeats, check the meter's clock, or run "
        "`gridquorum meter sign --submit` once to renumber its readings"
    ),
    "WRONG_KEY": "the key is not that of an installed meter",
}


class SignedReading(NamedTuple):
    entry: Entry
    reading: Reading


def format_reading(entry: Entry) -> str:
    return base64.b64encode(entry.data).decode()


def parse_reading(location: str, line: str, district: Digest) -> SignedReading:
    try:
        entry = parse_entry(base64.b64decode(line.strip(), validate=True))
    except (ValueError, DecodeError) as error:
        raise InputError(f"{location}: not a line that `gridquorum meter sign` printed ({error})") from error
    if not isinstance(entry.payload, Reading):
        raise InputError(f"{location}: holds a {type(entry.payload).__name__}; expected a Reading")
    if not entry.is_signature_valid(district):
        raise InputError(f"{location}: the signature is invalid, or is for another district's genesis")
    return SignedReading(entry, entry.payload)
