"""Converts between Unix milliseconds and the timestamps of messages and files."""

import datetime
from pathlib import Path
from typing import Annotated
from zoneinfo import ZoneInfo, available_timezones

from msgspec import Meta

from gridquorum.config.validation import suggest_name
from gridquorum.protocol.errors import InputError

Timestamp = Annotated[datetime.datetime, Meta(tz=True)]


def format_time(time_ms: int) -> str:
    """Return ISO 8601 in UTC, in whole seconds."""
    return datetime.datetime.fromtimestamp(time_ms // 1000, datetime.UTC).strftime("%Y-%m-%dT%H:%M:%SZ")


def format_offset_time(time_ms: int, timezone: datetime.tzinfo = datetime.UTC) -> str:
    """Return ISO 8601 with a numeric offset, in whole seconds, as tables have it."""
    return datetime.datetime.fromtimestamp(time_ms // 1000, timezone).isoformat()


def convert_to_ms(timestamp: datetime.datetime) -> int:
    return round(timestamp.timestamp() * 1000)


def convert_to_timestamp(time_ms: int) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(time_ms / 1000, datetime.UTC)


def load_timezone(path: Path, name: str) -> ZoneInfo:
    try:
        return ZoneInfo(name)
    except (KeyError, ValueError, OSError):
        suggestion = suggest_name(name, available_timezones())
        raise InputError(f"{path}, `timezone`: {name!r} is not an IANA time zone{suggestion}") from None
