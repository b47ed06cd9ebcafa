"""The options that take a time."""

import contextlib
import datetime
import time
from typing import Annotated, Final

import typer

from gridquorum.protocol.errors import InputError

MAX_INTERVAL: Final = 1 << 40
_TIME_HELP: Final = "an ISO 8601 time with an offset, or a date in UTC"

PeriodStart = Annotated[str | None, typer.Option("--from", help=f"The period's start: {_TIME_HELP}.")]
PeriodEnd = Annotated[str | None, typer.Option("--until", help=f"Its exclusive end: {_TIME_HELP}.")]


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def parse_past_time_ms(text: str) -> int:
    from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS

    if not 0 <= (time_ms := parse_time_ms("--time", text)) <= get_time_ms() + MAX_CLOCK_SKEW_MS:
        raise InputError(f"--time {text!r}: must be between 1970 and now")
    return time_ms


def parse_period(start: str | None, end: str | None) -> range:
    """Return the intervals that begin within it."""
    period = range(parse_interval("--from", start, 0), parse_interval("--until", end, MAX_INTERVAL))
    if not period:
        raise InputError(f"no interval begins between --from {start} and --until {end}")
    return period


def parse_interval(option: str, text: str | None, default: int) -> int:
    """Return the first interval that begins at or after a time, or a date in UTC."""
    from gridquorum.protocol.units import INTERVAL_MS

    if text is None:
        return default
    with contextlib.suppress(ValueError):
        text = f"{datetime.date.fromisoformat(text)}T00:00Z"
    return -(-parse_time_ms(option, text) // INTERVAL_MS)


def parse_time_ms(option: str, text: str) -> int:
    from gridquorum.config.times import convert_to_ms

    try:
        timestamp = datetime.datetime.fromisoformat(text)
    except ValueError:
        raise InputError(f"{option} is {text!r}; expected ISO 8601, such as 2027-01-11T07:30:00Z") from None
    if timestamp.tzinfo is None:
        raise InputError(f"{option} is {text!r}, which has no offset; append one, such as Z or +01:00")
    return convert_to_ms(timestamp)
