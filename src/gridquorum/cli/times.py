"""The options that take a time."""

import contextlib
import datetime
import time

from gridquorum.protocol.errors import InputError


def get_time_ms() -> int:
    return time.time_ns() // 1_000_000


def parse_past_time_ms(text: str) -> int:
    from gridquorum.protocol.payloads import MAX_CLOCK_SKEW_MS

    if not 0 <= (time_ms := parse_time_ms("--time", text)) <= get_time_ms() + MAX_CLOCK_SKEW_MS:
        raise InputError(f"--time {text!r}: must be between 1970 and now")
    return time_ms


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
