"""Converts between Unix milliseconds and the timestamps of messages and files."""

import datetime
from pathlib import Path
from typing import Annotated, Final
from zoneinfo import ZoneInfo, available_timezones

from msgspec import Meta

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError

Timestamp = Annotated[datetime.datetime, Meta(tz=True)]
# Programs write "never" as the first or the last `datetime`. Those two days are not valid in every time zone.
_MIN_TIME_MS: Final = int(datetime.datetime(1, 1, 3, tzinfo=datetime.UTC).timestamp()) * 1000
_MAX_TIME_MS: Final = int(datetime.datetime(9999, 12, 29, tzinfo=datetime.UTC).timestamp()) * 1000


def format_time(time_ms: int) -> str:
    """Return ISO 8601 in UTC, in whole seconds."""
    return convert_to_timestamp(time_ms // 1000 * 1000).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_offset_time(time_ms: int, timezone: datetime.tzinfo = datetime.UTC) -> str:
    """Return ISO 8601 with a numeric offset, in whole seconds, as tables have it."""
    return datetime.datetime.fromtimestamp(time_ms // 1000, timezone).isoformat()


def convert_to_ms(timestamp: datetime.datetime) -> int:
    return round(timestamp.timestamp() * 1000)


def convert_to_timestamp(time_ms: int) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(min(max(time_ms, _MIN_TIME_MS), _MAX_TIME_MS) / 1000, datetime.UTC)


def load_timezone(path: Path, name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        suggestion = suggest_name(name, available_timezones())
        raise InputError(f"{path}, `timezone`: {name!r} is not an IANA time zone{suggestion}") from None
