"""The kinds of input that a live agent accepts, and its status."""

from enum import StrEnum
from typing import Final

import msgspec

# A month of quarter-hourly rows with 100 columns has 2 MiB.
MAX_INPUT_BYTES: Final = 4 << 20
# The key in `input_errors` of a file whose name has no kind. Any accepted input removes it.
MISNAMED_FILE_KEY: Final = "file"


class InputKind(StrEnum):
    FORECAST = "forecast"
    HISTORY = "history"
    READING = "reading"
    STATE = "state"
    OVERRIDE = "override"


class Status(msgspec.Struct, frozen=True):
    site: str
    is_connected: bool
    height: int
    # Of the latest schedule that the site holds.
    solve: int | None
    schedule_expires: str | None
    forecast_expires: str | None
    queued_reading_count: int
    # The latest error of each kind of input, until a good input of that kind arrives.
    input_errors: dict[str, str]
    # Where the plan sheds a load, and where the latest bill shows the meter far from the schedule.
    warnings: list[str]
    # Of the ledger, the connection and the clock, by code.
    problems: dict[str, str]
