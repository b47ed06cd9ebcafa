"""Checks the lines of `gridquorum meter sign` that a site's agent relays."""

from typing import Final

import webencodings

from gridquorum.client.readings import SignedReading, parse_reading
from gridquorum.protocol.errors import InputError
from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS
from gridquorum.site.live.config import SiteSetup

MAX_READING_COUNT_PER_INPUT: Final = 1500


def parse_readings(setup: SiteSetup, source: str, data: bytes, time_ms: int) -> list[SignedReading]:
    lines = enumerate(webencodings.decode(data, "utf-8", "replace")[0].splitlines(), start=1)
    line_by_number = {number: line for number, line in lines if line.strip()}
    if not 1 <= (count := len(line_by_number)) <= MAX_READING_COUNT_PER_INPUT:
        raise InputError(f"{source}: has {count:,} readings; expected 1 to {MAX_READING_COUNT_PER_INPUT:,}")
    return [_parse_line(setup, f"{source}, line {n}", line, time_ms) for n, line in line_by_number.items()]


def _parse_line(setup: SiteSetup, location: str, line: str, time_ms: int) -> SignedReading:
    signed = parse_reading(location, line, setup.genesis.fingerprint)
    if signed.entry.public_key not in setup.meter_keys:
        raise InputError(f"{location}: not signed by this site's meter; after an exchange, set `meter_card`")
    if (lead_ms := signed.reading.time_ms - time_ms) > MAX_CLOCK_SKEW_MS:
        raise InputError(
            f"{location}: the reading is {lead_ms / 1000:,.0f} s ahead of the agent's time; check both clocks"
        )
    return signed
